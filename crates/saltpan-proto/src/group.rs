//! Groups: the inner nodes of the catalog's tree.

use serde::{Deserialize, Serialize};

use crate::{Access, ArrayId, User, Version};

/// The bit of a group's mode that lets only a child's owner remove or rename it, as in `/tmp`.
pub const STICKY: u16 = 0o1000;

/// How an array or a group got its parent and the last part of its name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// When it did.
    pub at: Version,
    /// None if it was made there, or an operator moved it.
    pub mover: Option<Mover>,
}

/// A user who has moved an array or a group. That needs no right to read what is moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mover {
    /// The user id.
    pub uid: u32,
    /// The Unix group of what was moved, if the user was in it. Their other groups are not recorded.
    pub gid: Option<u32>,
}

impl Mover {
    /// None for an operator.
    pub fn of(user: &User, moved: Access) -> Option<Self> {
        let gid = user.gids.contains(&moved.group).then_some(moved.group);
        (!user.operator).then_some(Self { uid: user.uid, gid })
    }

    /// Whether this much shows that the user may read an array, or could allow themselves to.
    pub fn may_read(self, array: Access) -> bool {
        self.has(0o4, array)
    }

    /// Likewise for replacing all that an array or a group holds.
    pub fn may_overwrite(self, node: Access) -> bool {
        self.uid == node.owner || (self.has(0o2, node) && !node.is_sticky())
    }

    fn has(self, bit: u16, node: Access) -> bool {
        let needed = if self.gid == Some(node.group) { bit << 3 } else { bit << 3 | bit };
        self.uid == node.owner || node.mode & needed == needed
    }
}

impl Placement {
    /// The users whose moves gave an array or a group its name. `lineage` has its own placement, and then
    /// those of the groups above it, outwards. A group's move counts only for what was under it by then.
    pub fn movers(lineage: impl IntoIterator<Item = Self>) -> impl Iterator<Item = Mover> {
        let mut under_since = Version::default();
        lineage.into_iter().filter_map(move |Self { at, mover }| {
            under_since = at.max(under_since);
            mover.filter(|_| at == under_since)
        })
    }
}

/// A user who has taken a name that had become free, as anyone can.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Usurper {
    /// With an array or a group of their own.
    Owner(u32),
    /// By moving another user's there.
    Mover(u32),
}

impl Usurper {
    /// `None` if a name that user `follower` follows still stands for the same dataset: it has the same id as
    /// `earlier`, or has that owner or the follower and was put there by users who could have overwritten it.
    pub fn of(
        follower: u32,
        (earlier_id, earlier): (ArrayId, Access),
        (id, access): (ArrayId, Access),
        movers: impl IntoIterator<Item = Mover>,
    ) -> Option<Self> {
        if id == earlier_id {
            return None;
        } else if ![earlier.owner, follower].contains(&access.owner) {
            return Some(Self::Owner(access.owner));
        }
        let mut movers = movers.into_iter();
        movers
            .find(|it| it.uid != follower && !it.may_overwrite(earlier))
            .map(|it| Self::Mover(it.uid))
    }
}

/// A group at one version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupInfo {
    /// Its identity. No array has the same. A write range of this id is the group's lock.
    pub id: ArrayId,
    /// Parts separated by `/`.
    pub name: String,
    /// Who may add, remove and rename its children, and change its attributes.
    pub access: Access,
    /// A JSON object. The pool does not interpret it.
    pub attrs: String,
    /// Likewise: its dimensions, and how a file kept it.
    pub layout: String,
    /// Orders it among the children of its parent.
    pub position: u64,
    /// When its name, attributes, layout, permissions or set of children last changed.
    pub version: Version,
    /// When it was made, in seconds since 1970.
    pub modified_s: u64,
    /// An upgrade found arrays of several owners under this name, and no operator has yet said whose
    /// it is, by changing its owner or mode.
    pub unsettled: bool,
    /// An upgrade could not tell whether the snapshot was taken of this whole group.
    pub uncertain: bool,
    /// How it came to be in its parent.
    #[serde(default)]
    pub placement: Placement,
}

impl GroupInfo {
    /// Whether it may hold several users' things, and so is no part of a dataset that lies in it.
    pub fn is_folder(&self) -> bool {
        self.access.is_sticky() || self.unsettled
    }

    /// How long its texts are together.
    pub fn text_bytes(&self) -> usize {
        self.name.len() + self.attrs.len() + self.layout.len()
    }

    /// What it is sorted by among arrays, so that it comes just before all that is under it.
    pub fn sort_key(&self) -> String {
        format!("{}/", self.name)
    }
}
