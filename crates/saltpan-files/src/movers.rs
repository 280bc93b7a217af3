//! Who has had a hand in where an array or a group is. No I/O.
//!
//! Moving one, or a group above it, needs no right to it. So where a user's rights are lent to others, a
//! place says nothing of that user's will unless all who chose it could have done as much with no move: have
//! copied what is there now, or overwritten what was there before. The server, the mount and exports ask here.

use std::collections::HashMap;

use saltpan_client::{Access, ArrayInfo, Listing};
use saltpan_proto::{ArrayId, Mover, Placement, Usurper};

use crate::paths::parent;

/// An array or a group, with the other users whose moves gave it its name.
#[derive(Clone)]
pub struct Placed {
    pub(crate) access: Access,
    movers: Vec<Mover>,
}

impl Placed {
    /// `lineage` is as for [`Placement::movers`].
    pub fn new(access: Access, lineage: impl IntoIterator<Item = Placement>) -> Self {
        Self {
            access,
            movers: Placement::movers(lineage).filter(|it| it.uid != own_uid()).collect(),
        }
    }

    /// One of them who may not read it.
    pub(crate) fn stranger(&self) -> Option<u32> {
        self.movers.iter().find(|it| !it.may_read(self.access)).map(|it| it.uid)
    }

    /// Who has taken the name from the `earlier` array or group, if this one has the id `own_id`.
    pub(crate) fn usurper(&self, own_id: ArrayId, earlier: (ArrayId, Access)) -> Option<Usurper> {
        Usurper::of(own_uid(), earlier, (own_id, self.access), self.movers.iter().copied())
    }

    /// Whether its dimensions or attributes may bring in an array that was not asked for. Whoever can
    /// change them, or has moved either, could have it name any. So each of those users must be able to
    /// read the one that is `named`.
    pub fn may_bring_in(&self, named: &Self) -> bool {
        let mut movers = self.movers.iter().chain(&named.movers);
        let (naming, named) = (self.access, named.access);
        let is_public = named.mode & 0o044 == 0o044;
        let group_reads = is_public || (naming.group == named.group && named.mode & 0o040 != 0);
        // An owner is in their array's Unix group, unless an operator has chosen otherwise.
        let trusted = [0, own_uid(), named.owner];
        let is_for_trusted = trusted.contains(&naming.owner) && naming.mode & 0o020 == 0;
        (group_reads || is_for_trusted)
            && (is_public || naming.mode & 0o002 == 0)
            && movers.all(|it| it.may_read(named))
    }
}

/// The placements of a listing's groups, by name.
pub(crate) struct Movers<'a>(HashMap<&'a str, Placement>);

impl<'a> Movers<'a> {
    pub(crate) fn of(tree: &'a Listing) -> Self {
        let groups = tree.groups.iter().chain(&tree.ancestors);
        Self(groups.map(|it| (it.name.as_str(), it.placement)).collect())
    }

    pub(crate) fn array(&self, array: &ArrayInfo) -> Placed {
        self.placed(&array.spec.name, array.access, array.placement)
    }

    pub(crate) fn placed(&self, name: &str, access: Access, own: Placement) -> Placed {
        let above = std::iter::successors(Some(parent(name)), |&it| Some(parent(it)));
        let above = above.take_while(|it| !it.is_empty()).filter_map(|it| self.0.get(it));
        Placed::new(access, [own].into_iter().chain(above.copied()))
    }
}

fn own_uid() -> u32 {
    rustix::process::geteuid().as_raw()
}
