//! What a whole directory weighs, and whether that fits the voters.

use crate::Directory;
use crate::catalog::weight_of_schedule;
use crate::footprint::weight_with_purged;
use crate::rules::shares::Shares;

/// How far a directory is too large for its voters.
pub struct Overflow {
    /// What the smallest node that may vote has for it.
    pub room_bytes: u64,
    /// About the least room in which nobody is at their limit.
    pub needed_bytes: u64,
    /// The user who holds most.
    pub uid: u32,
    /// How much that is.
    pub held_bytes: u64,
}

impl Directory {
    /// None if its memory keeps nobody from writing, or from taking a backup.
    pub fn overflow(&self) -> Option<Overflow> {
        let (mut nodes, usage) = (self.nodes.clone(), &self.arrays.usage);
        let (held_bytes, uid) =
            usage.users().map(|it| (usage.total_of(it).memory_bytes, it)).max()?;
        while !(Shares { nodes: &nodes, ..self.shares() }).has_memory_for_all() {
            nodes.room_bytes += nodes.room_bytes / 64 + (1 << 20);
        }
        let (room_bytes, needed_bytes) = (self.nodes.room_bytes, nodes.room_bytes);
        (needed_bytes > room_bytes).then_some(Overflow {
            room_bytes,
            needed_bytes,
            uid,
            held_bytes,
        })
    }

    /// Works out anew what each user pays, which depends on how names and attributes are stored.
    pub fn recount(&mut self) {
        self.arrays.recount();
        self.catalog.snapshot_bytes = 0;
        let named = self.catalog.snapshots.values().map(|it| (&**it, self.purged.get(&it.name)));
        let unfinished = self.catalog.unfinished.iter().map(|it| (&it.snapshot, Some(&it.purged)));
        let discarded = self.catalog.discarded.iter().map(|it| (&it.snapshot, None));
        let charges =
            Vec::from_iter(named.chain(unfinished).chain(discarded).map(|(snapshot, purged)| {
                (snapshot.owner, weight_with_purged(snapshot, purged.into_iter().flatten()))
            }));
        charges.into_iter().for_each(|(owner, bytes)| self.recharge_snapshot(owner, 0, bytes));
        for ((owner, prefix), schedule) in self.catalog.schedules.clone() {
            self.recharge_snapshot(owner, 0, weight_of_schedule(&prefix, &schedule));
        }
    }
}
