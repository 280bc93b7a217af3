//! Which groups each user was in when they changed the catalog, as the kernel told their node.
//!
//! An array has only one group, so it does not show that its owner is in the one that shares a dataset.
//! This does. It grants no access, and says no more than the owner could have shown then with `chown`.

use std::collections::BTreeMap;

use saltpan_proto::{ArrayId, User, Version};
use serde::{Deserialize, Serialize};

use crate::Directory;
use crate::footprint::MEMBER_CHANGE_BYTES;

/// Nobody pays for these records, so there are no more than this for one user,
const MAX_PER_USER: usize = 256;
/// and this many in all.
const MAX_RECORDS: usize = 128 << 10;
const STILL_IN: Version = Version(u64::MAX);

/// For each user and a group that they have had, the first of their changes since that lacked it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Groups(BTreeMap<(u32, u32), Version>);

impl Groups {
    /// Notes a change that `user` makes at `version`.
    pub fn note(&mut self, user: &User, version: Version) {
        let (gids, mut count) = (&user.gids[..user.gids.len().min(MAX_PER_USER)], 0);
        for (&(_, gid), left_at) in self.0.range_mut((user.uid, 0)..=(user.uid, u32::MAX)) {
            *left_at = if gids.contains(&gid) { STILL_IN } else { version.min(*left_at) };
            count += 1;
        }
        for &gid in gids {
            if count < MAX_PER_USER && self.0.len() < MAX_RECORDS {
                count += usize::from(self.0.insert((user.uid, gid), STILL_IN).is_none());
            }
        }
    }

    /// Whether a user was in a group at `version`, as their last change by then shows, or at a later change.
    pub fn was_in(&self, uid: u32, gid: u32, version: Version) -> bool {
        self.0.get(&(uid, gid)).is_some_and(|&left_at| version < left_at)
    }

    /// Whether a user was in some group at `from` that they had left by `until`.
    fn has_left_any(&self, uid: u32, from: Version, until: Version) -> bool {
        self.0
            .range((uid, 0)..=(uid, u32::MAX))
            .any(|(_, &left_at)| from < left_at && left_at <= until)
    }
}

/// An array's last change from before its owner left a group, if it has had another since. A snapshot
/// from between the two still shows what a member did. By array and the later change, it has the owner
/// and the earlier change. That owner pays.
pub(crate) type MemberChanges = BTreeMap<(ArrayId, Version), (u32, Version)>;

impl Directory {
    /// See [`Query::OfMembers`](saltpan_proto::directory::Query::OfMembers).
    pub(crate) fn of_members(
        &self,
        group: u32,
        arrays: &[(ArrayId, u32)],
        at: Option<Version>,
    ) -> Vec<ArrayId> {
        let is_of_member = |&&(id, owner): &&(ArrayId, u32)| {
            let array = self.arrays.get(id).filter(|it| it.access.owner == owner);
            let last = array.map_or(self.version, |it| it.last_catalog_change);
            let at = at.unwrap_or(self.version);
            // What a snapshot shows is no later than any change that was still the last after it.
            let mut later = self.member_changes.range((id, at)..=(id, Version(u64::MAX)));
            let kept = later.find(|&(&(_, until), &(uid, _))| at < until && uid == owner);
            let kept = kept.map_or(last, |(_, &(_, changed))| changed);
            self.groups.was_in(owner, group, kept.min(at))
        };
        arrays.iter().filter(is_of_member).map(|&(id, _)| id).collect()
    }

    /// Must come before an array gets another name, attributes or permissions.
    pub(crate) fn keep_member_change(&mut self, id: ArrayId) {
        let Some(array) = self.arrays.get(id) else { return };
        let (owner, changed) = (array.access.owner, array.last_catalog_change);
        if self.groups.has_left_any(owner, changed, self.version) {
            self.member_changes.insert((id, self.version), (owner, changed));
            self.recharge_snapshot(owner, 0, MEMBER_CHANGE_BYTES);
            // A group that was joined again needs none. So there is at most one for each group.
            self.retain_member_changes(id, Groups::has_left_any);
        }
    }

    /// For an array of which no version is left.
    pub(crate) fn forget_member_changes(&mut self, id: ArrayId) {
        self.retain_member_changes(id, |_, _, _, _| false);
    }

    fn retain_member_changes(
        &mut self,
        id: ArrayId,
        is_needed: fn(&Groups, u32, Version, Version) -> bool,
    ) {
        let unneeded = self.member_changes.extract_if(
            (id, Version(0))..=(id, Version(u64::MAX)),
            |&(_, until), &mut (owner, changed)| !is_needed(&self.groups, owner, changed, until),
        );
        for (_, (owner, _)) in Vec::from_iter(unneeded) {
            self.recharge_snapshot(owner, MEMBER_CHANGE_BYTES, 0);
        }
    }
}
