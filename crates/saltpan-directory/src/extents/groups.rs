//! Which members each parity group still has.
//!
//! A group has no record of its own. Every member's descriptor lists all the group's shards, alike,
//! and they are needed for as long as any member is there.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::{ExtentId, Group};

use crate::sets::set_member;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Groups {
    members: BTreeMap<ExtentId, BTreeSet<ExtentId>>,
    /// The members of groups that have lost at least half of theirs.
    sparse: BTreeSet<ExtentId>,
    dead_bytes: u64,
}

impl Groups {
    /// Adds or removes the member `id`. True if the group comes or goes with it.
    pub(super) fn count(&mut self, id: ExtentId, group: &Group, add: bool) -> bool {
        let members = self.members.entry(group.id).or_default();
        set_member(members, id, add);
        let is_only = members.len() == usize::from(add);
        let is_sparse = 2 * members.len() <= group.member_bytes.len();
        self.sparse.remove(&id);
        members.iter().for_each(|&member| set_member(&mut self.sparse, member, is_sparse));
        if members.is_empty() {
            self.members.remove(&group.id);
        }

        let own = u64::from(group.member_bytes[usize::from(group.position)]);
        let all: u64 = group.member_bytes.iter().copied().map(u64::from).sum();
        let arriving = if is_only { all } else { 0 };
        self.dead_bytes =
            if add { self.dead_bytes + arriving - own } else { self.dead_bytes + own - arriving };
        is_only
    }

    pub fn members(&self, group: ExtentId) -> impl Iterator<Item = ExtentId> {
        self.members.get(&group).into_iter().flatten().copied()
    }

    /// Extents whose groups are mostly dead.
    pub fn sparse(&self) -> &BTreeSet<ExtentId> {
        &self.sparse
    }

    /// The stored size of the members that are kept only for the sake of the others.
    pub fn dead_bytes(&self) -> u64 {
        self.dead_bytes
    }
}
