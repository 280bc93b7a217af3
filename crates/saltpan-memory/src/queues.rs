//! The eviction queues: blocks that are not pinned, ordered so that a victim is found quickly.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use saltpan_proto::BLOCK_BYTES;

use crate::block::EntryId;
use crate::frequency::{FrequentQueue, Rank};
use crate::predictor::{Direction, ReusePredictor, ScanId};
use crate::scan::{EvictionCost, Scan};

/// Scans cannot take this fraction of the cache from blocks that were read once, at random.
pub(crate) const RANDOM_SHARE: u64 = 32;
/// Frequent blocks cannot take this fraction from those.
const RANDOM_SHARE_BESIDE_FREQUENT: u64 = 8;
/// Scans cannot take this fraction from frequent blocks, while those are being hit.
const FREQUENT_SHARE: u64 = 2;
/// How many closed ranges are remembered, so that a repeated transaction is recognised.
const MAX_CLOSED_SCANS: usize = 128;
/// Choosing a victim looks at every scan.
const MAX_SCANS: usize = 1024;
/// How many blocks are sampled from each end of a queue.
const FEW: usize = 6;

/// The queue that an unpinned block is in, and its position there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Queue {
    Dead,
    Remote {
        until: Duration,
    },
    /// Small and random reads, in LRU order.
    Random {
        used_at: Duration,
    },
    Frequent(Rank),
    Scan {
        scan: ScanId,
        tick: u64,
        copied: bool,
    },
}

#[derive(Default)]
pub(crate) struct EvictionQueues {
    dead: BTreeSet<EntryId>,
    /// Other nodes' blocks by expiry time, with their sizes.
    remote: BTreeMap<(Duration, EntryId), u64>,
    /// The size of those that are wanted until `remote_counted_at` or later.
    remote_bytes: u64,
    remote_counted_at: Duration,
    random: BTreeSet<(Duration, EntryId)>,
    random_bytes: u64,
    pub frequent: FrequentQueue,
    scans: BTreeMap<ScanId, Scan>,
    next_scan: u64,
}

impl EvictionQueues {
    pub fn put(&mut self, id: EntryId, queue: Queue, bytes: u64) {
        match queue {
            Queue::Dead => self.dead.insert(id),
            Queue::Remote { until } => {
                self.remote_bytes += if until >= self.remote_counted_at { bytes } else { 0 };
                self.remote.insert((until, id), bytes).is_none()
            }
            Queue::Random { used_at } => {
                self.random_bytes += bytes;
                self.random.insert((used_at, id))
            }
            Queue::Frequent(rank) => self.frequent.put(id, rank, bytes),
            Queue::Scan { scan, tick, copied } => match self.scans.get_mut(&scan) {
                Some(scan) => scan.idle_set(copied).insert((tick, id)),
                None => self.dead.insert(id),
            },
        };
    }

    /// Undoes a `put` with the same arguments.
    pub fn take(&mut self, id: EntryId, queue: Queue, bytes: u64) {
        match queue {
            Queue::Dead => self.dead.remove(&id),
            Queue::Remote { until } => {
                self.remote_bytes -= if until >= self.remote_counted_at { bytes } else { 0 };
                self.remote.remove(&(until, id)).is_some()
            }
            Queue::Random { used_at } => {
                self.random_bytes -= bytes;
                self.random.remove(&(used_at, id))
            }
            Queue::Frequent(rank) => self.frequent.take(id, rank, bytes),
            Queue::Scan { scan, tick, copied } => match self.scans.get_mut(&scan) {
                Some(scan) => scan.idle_set(copied).remove(&(tick, id)),
                None => self.dead.remove(&id),
            },
        };
    }

    /// The least valuable block.
    pub fn victim(&self, now: Duration, capacity_bytes: u64) -> Option<(EvictionCost, EntryId)> {
        let dead = self.dead.first().map(|&id| (EvictionCost::Dead, id));
        let remote =
            || self.remote.keys().next().map(|&(until, id)| (EvictionCost::Remote(until), id));
        dead.or_else(remote).or_else(|| self.own_victim(now, capacity_bytes))
    }

    /// The idle blocks that nobody expects to use, or that have a copy.
    pub fn cheap(&self, now: Duration) -> impl Iterator<Item = EntryId> {
        let remote = self.remote.keys().map(|&(_, id)| id);
        let on_scans = self.scans.values().flat_map(move |scan| scan.cheap(now));
        self.dead.iter().copied().chain(remote).chain(on_scans)
    }

    /// A few of the idle blocks that nobody expects to use, from each queue.
    pub fn cold_samples(&self, now: Duration) -> impl Iterator<Item = EntryId> {
        let on_scans = self.scans.values().flat_map(move |scan| scan.cold(now));
        // Only the older half, since the rest may well be read again.
        let random = self.random.iter().take(FEW.min(self.random.len() / 2)).map(|&(_, id)| id);
        both_ends(self.dead.iter().copied()).chain(random).chain(on_scans.flat_map(both_ends))
    }

    /// The block that a new block of another node would evict: never one that somebody expects to use.
    pub fn victim_for_remote(&self, now: Duration, capacity_bytes: u64) -> Option<EntryId> {
        match self.victim(now, capacity_bytes)? {
            (EvictionCost::Dead, id) => Some(id),
            (EvictionCost::Remote(until), id) if until <= now => Some(id),
            _ => match self.own_victim(now, capacity_bytes)? {
                (EvictionCost::Cold(_), id) => Some(id),
                _ => None,
            },
        }
    }

    fn own_victim(&self, now: Duration, capacity_bytes: u64) -> Option<(EvictionCost, EntryId)> {
        let is_over_share = self.frequent.bytes() > capacity_bytes / FREQUENT_SHARE;
        let frequent = self.frequent.victim().map(|id| match self.frequent.idle_since() {
            Some(used_at) => (EvictionCost::Cold(used_at), id),
            None if is_over_share => (EvictionCost::Frequent, id),
            None => (EvictionCost::Imminent, id),
        });
        let share = if is_over_share { RANDOM_SHARE_BESIDE_FREQUENT } else { RANDOM_SHARE };
        let random = self.random.first().map(|&(used_at, id)| {
            let is_over_share = self.random_bytes > capacity_bytes / share;
            (if is_over_share { EvictionCost::Cold(used_at) } else { EvictionCost::Imminent }, id)
        });
        self.scans.values().filter_map(|scan| scan.victim(now)).chain(random).chain(frequent).min()
    }

    /// The memory of other nodes' blocks whose time to live has not passed.
    pub fn remote_bytes(&mut self, now: Duration) -> u64 {
        if now > self.remote_counted_at {
            let lapsed = (self.remote_counted_at, EntryId::FIRST)..(now, EntryId::FIRST);
            self.remote_bytes -= self.remote.range(lapsed).map(|(_, bytes)| bytes).sum::<u64>();
            self.remote_counted_at = now;
        }
        self.remote_bytes
    }

    /// The memory that would hold everything that is expected to be used again.
    pub fn working_set_bytes(&self, now: Duration) -> u64 {
        let (mut read, mut written, mut being_written) = (0u64, 0u64, 0u64);
        for Scan { predictor, .. } in self.scans.values() {
            let sum = match predictor.direction() {
                Direction::Reading => &mut read,
                Direction::Writing if predictor.is_open() => &mut being_written,
                Direction::Writing => &mut written,
            };
            *sum = sum.saturating_add(predictor.working_set_blocks(now));
        }
        // What has been written is expected to be read, so those are most likely the same blocks.
        read.max(written).saturating_add(being_written).saturating_mul(BLOCK_BYTES)
    }

    pub fn scan(&self, scan: ScanId) -> Option<&Scan> {
        self.scans.get(&scan)
    }

    pub fn scan_mut(&mut self, scan: ScanId) -> Option<&mut Scan> {
        self.scans.get_mut(&scan)
    }

    /// Resumes the closed scan of this identity, or makes a new one. The caller opens it.
    pub fn find_scan(
        &mut self,
        identity: u64,
        direction: Direction,
        blocks: u64,
    ) -> Option<ScanId> {
        let resumed = self.scans.iter().find(|(_, scan)| {
            let predictor = &scan.predictor;
            scan.identity == identity && predictor.direction() == direction && !predictor.is_open()
        });
        if let Some((&id, _)) = resumed {
            return Some(id);
        } else if self.scans.len() >= MAX_SCANS {
            return None;
        }
        let id = ScanId(self.next_scan);
        self.next_scan += 1;
        self.scans.insert(id, Scan::new(identity, ReusePredictor::new(direction, blocks)));
        Some(id)
    }

    /// The closed scan that was idle longest, if too many are remembered.
    pub fn stalest_closed_scan(&self) -> Option<ScanId> {
        let closed = || self.scans.iter().filter(|(_, scan)| !scan.predictor.is_open());
        let oldest = || closed().min_by_key(|(_, scan)| scan.predictor.visited_at());
        (closed().count() > MAX_CLOSED_SCANS).then(oldest).flatten().map(|(&id, _)| id)
    }

    /// Forgets a scan. Its blocks stay cached, and are the first to be evicted.
    pub fn remove_scan(&mut self, scan: ScanId) {
        self.dead.extend(self.scans.remove(&scan).into_iter().flat_map(Scan::into_idle));
    }
}

/// The oldest few, and then the newest few.
fn both_ends(
    ids: impl DoubleEndedIterator<Item = EntryId> + Clone,
) -> impl Iterator<Item = EntryId> {
    ids.clone().take(FEW).chain(ids.rev().take(FEW))
}
