//! The queue of blocks that are read often, in no order that could be predicted.
//!
//! As in W-TinyLFU, a block starts in an LRU queue, and moves here only if it has been read more
//! often than the block that it would displace. Reads are counted also while a block is not cached.
//! Time is the volume that passes through the cache, in units of its capacity.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use crate::block::EntryId;

/// Counts halve in this time.
const HALF_LIFE: f64 = 32.0;
/// Reads of one block that are closer than this count as one: LRU would serve them.
const CORRELATED_WITHIN: f64 = 0.5;
/// With no hit for this long, the queue's job has ended. An eviction marks it full for as long.
const RECENT: f64 = 4.0;
/// A block must have been read this much more often than its victim. Blocks that are all equally
/// popular would otherwise displace each other just before their next use.
const ADMISSION_MARGIN: f64 = 1.3;
/// Any smaller block costs as much to fetch as this one, so it is worth more for its size.
const SMALLEST_COSTLY_BYTES: f64 = (256 << 10) as f64;
/// The history has room for one block in so many bytes of the cache, twice over.
const BYTES_PER_RECORD: u64 = 16 << 10;
const RECORDS: (u64, u64) = (4 << 10, 1 << 20);

/// The logarithm of a block's value. Ranks that were given at different times can be compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank(i64);

#[derive(Clone, Copy)]
struct Record {
    count: f64,
    at: f64,
}

#[derive(Default)]
pub(crate) struct FrequentQueue {
    blocks: BTreeSet<(Rank, EntryId)>,
    bytes: u64,
    /// By a hash of the content. When the newer generation is full, the older one is dropped.
    history: [HashMap<u64, Record>; 2],
    clock: f64,
    last_hit: (f64, Duration),
    /// It has lost a block that was still expected, so a new one must outrank another until then.
    full_until: f64,
    reuse_until: f64,
}

impl FrequentQueue {
    pub fn put(&mut self, id: EntryId, rank: Rank, bytes: u64) -> bool {
        self.bytes += bytes;
        self.blocks.insert((rank, id))
    }

    pub fn take(&mut self, id: EntryId, rank: Rank, bytes: u64) -> bool {
        self.bytes -= bytes;
        self.blocks.remove(&(rank, id))
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Its least valuable block.
    pub fn victim(&self) -> Option<EntryId> {
        self.blocks.first().map(|&(_, id)| id)
    }

    /// When it was last hit, if that is so long ago that its blocks are no longer expected.
    pub fn idle_since(&self) -> Option<Duration> {
        (self.clock > self.last_hit.0 + RECENT).then_some(self.last_hit.1)
    }

    /// Whether some large block has lately been read again, after more time than LRU could bridge.
    pub fn has_seen_reuse(&self) -> bool {
        self.clock < self.reuse_until
    }

    pub fn handle_eviction(&mut self) {
        if self.idle_since().is_none() {
            self.full_until = self.clock + RECENT;
        }
    }

    /// Lets time pass for a block that enters the cache, or that a scan visits.
    pub fn advance(&mut self, bytes: u64, capacity_bytes: u64) {
        self.clock += bytes as f64 / capacity_bytes.max(bytes) as f64;
    }

    /// Counts a read of a block, and gives its rank if it now belongs in this queue.
    pub fn handle_read(
        &mut self,
        now: Duration,
        (content, bytes): (u128, u64),
        is_member: bool,
        capacity_bytes: u64,
    ) -> Option<Rank> {
        let Record { count, at } = self.count(content as u64, capacity_bytes);
        let weight = (SMALLEST_COSTLY_BYTES / bytes as f64).max(1.0);
        let rank = |count: f64| Rank((((count * weight).log2() + at / HALF_LIFE) * 1024.0) as i64);
        let outranks = |&(least, _): &(Rank, _)| rank((count - 1.0) / ADMISSION_MARGIN) > least;
        let is_admitted = count > 1.0
            && (self.clock >= self.full_until || self.blocks.first().is_none_or(outranks));
        if count > 1.0 && weight == 1.0 {
            self.reuse_until = self.clock + RECENT;
        }
        if is_member || (is_admitted && self.blocks.is_empty()) {
            self.last_hit = (self.clock, now);
        }
        (is_member || is_admitted).then(|| rank(count))
    }

    fn count(&mut self, key: u64, capacity_bytes: u64) -> Record {
        let [newer, older] = &mut self.history;
        let record = match newer.get(&key).copied().or_else(|| older.remove(&key)) {
            Some(last) if self.clock < last.at + CORRELATED_WITHIN => last,
            last => {
                let decayed = |it: Record| it.count * ((it.at - self.clock) / HALF_LIFE).exp2();
                Record { count: 1.0 + last.map_or(0.0, decayed), at: self.clock }
            }
        };
        if newer.len() as u64 >= (capacity_bytes / BYTES_PER_RECORD).clamp(RECORDS.0, RECORDS.1) {
            std::mem::swap(newer, older);
            newer.clear();
        }
        newer.insert(key, record);
        record
    }
}
