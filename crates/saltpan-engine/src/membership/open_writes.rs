//! What this node's uncommitted transactions have put on other nodes. The directory knows nothing of those
//! shards, so a drain has to hear of them from here.

use std::sync::Weak;

use parking_lot::Mutex;
use saltpan_proto::Version;
use saltpan_proto::directory::Membership;

/// A transaction that places shards.
pub(crate) trait OpenWrite: Send + Sync {
    /// It needs no node whose drain began by this version, which is at most that of `membership`.
    fn topped_up_for(&self, membership: &Membership) -> Version;

    /// Whether it has yet to replace a holder that went away, or to confirm one that has restarted.
    fn lacks_holders(&self, membership: &Membership) -> bool;
}

#[derive(Default)]
pub(crate) struct OpenWrites(Mutex<Vec<Weak<dyn OpenWrite>>>);

impl OpenWrites {
    /// Must come before its first placement.
    pub fn insert(&self, write: Weak<dyn OpenWrite>) {
        self.0.lock().push(write);
    }

    /// How many [lack holders](OpenWrite::lacks_holders).
    pub fn under_protected(&self, membership: &Membership) -> usize {
        let writes: Vec<_> = self.0.lock().iter().filter_map(Weak::upgrade).collect();
        writes.iter().filter(|it| it.lacks_holders(membership)).count()
    }

    /// The least of all. Also forgets those that have gone.
    pub fn topped_up_for(&self, membership: &Membership) -> Version {
        let mut all = self.0.lock();
        all.retain(|write| write.strong_count() > 0);
        let writes: Vec<_> = all.iter().filter_map(Weak::upgrade).collect();
        drop(all);
        writes.iter().map(|it| it.topped_up_for(membership)).fold(membership.changed, Version::min)
    }
}
