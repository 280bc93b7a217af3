//! What `replay` and `settling` both do to the directory.

use super::records::{Other, Record};
use crate::Directory;
use crate::snapshot::Snapshot;

impl Directory {
    /// Repeats past changes that had room when they were first made, and must not be refused now.
    pub(super) fn without_limits<T>(&mut self, change: impl FnOnce(&mut Self) -> T) -> T {
        const AMPLE_BYTES: u64 = 1 << 56;
        let room_bytes = std::mem::replace(&mut self.nodes.room_bytes, AMPLE_BYTES);
        let flash_bytes = std::mem::replace(&mut self.nodes.flash_bytes, AMPLE_BYTES);
        let quotas = std::mem::take(&mut self.nodes.membership.quotas);
        let group_quotas = std::mem::take(&mut self.catalog.group_quotas);
        let result = change(self);
        (self.nodes.room_bytes, self.nodes.flash_bytes) = (room_bytes, flash_bytes);
        (self.nodes.membership.quotas, self.catalog.group_quotas) = (quotas, group_quotas);
        result
    }

    /// Opens a doubt, and keeps the versions that either decision needs.
    pub(super) fn open_doubt(&mut self, record: Record) {
        let own = record.own_snapshots().filter_map(|it| self.catalog.snapshots.get(it).cloned());
        Vec::from_iter(own).iter().for_each(|snapshot| self.keep_version_of(snapshot));
        record.deleted().for_each(|snapshot| self.keep_version_of(snapshot));
        self.arrays.doubts.insert(record);
    }

    /// What deleting a snapshot is about to do.
    pub(super) fn deletion_of(&self, name: &str) -> Option<Other> {
        let snapshot = Snapshot::clone(self.catalog.snapshots.get(name)?);
        let purged = self.purged.get(name).cloned().unwrap_or_default();
        Some(Other::DeletedSnapshot { snapshot, purged })
    }

    /// What setting a user's quota is about to do.
    pub(super) fn quota_change_of(&self, uid: u32) -> Other {
        Other::Quota { uid, old_bytes: self.membership().quotas.get(&uid).copied() }
    }

    /// Likewise for a Unix group.
    pub(super) fn group_quota_change_of(&self, gid: u32) -> Other {
        Other::GroupQuota { gid, old_bytes: self.catalog.group_quotas.get(&gid).copied() }
    }

    /// Has a snapshot's arrays keep its version. Each one's owner pays, so no purge takes it away.
    pub(super) fn keep_version_of(&mut self, snapshot: &Snapshot) {
        self.free_discarded_at(snapshot.version);
        for info in snapshot.arrays.iter() {
            self.arrays
                .update(info.id, |it| _ = it.snapshots.insert(snapshot.version, it.access.owner));
        }
    }
}
