//! Which shards are worth caching. Pure.
//!
//! A cached shard costs a write to this node's flash, and saves a transfer if it is read. So a new stripe
//! pays only while both hold: the node reads back what it writes, and not from memory; and shards
//! wait longer for the network than for its flash. Caching lengthens the flash's queue, so the
//! share of stripes that are cached settles where both are busy.
//!
//! Another node's shard also costs one more transfer. It pays only while remote reads take longer than
//! local ones, and once sweeps have fetched a good part of it.

use std::collections::BTreeMap;
use std::time::Duration;

use saltpan_proto::{BLOCK_BYTES, ShardName};

use crate::calls::SMALL_BYTES;

/// At least this part of what is written must be read back.
const MIN_READ_BACK: f64 = 0.2;
/// The network must be this many times slower. On one machine both times are partly waiting for
/// a processor, which caching does not shorten.
const MIN_SLOWDOWN: f64 = 2.0;
/// The weight of a new time in the averages. A disk that is the limit has lulls of dozens of shards.
const SMOOTHING: f64 = 1.0 / 128.0;
/// What is left of the time of local reads after each remote one. A node that reads nothing locally
/// thus tries caching again in the end, and so learns whether its flash is still slow.
const LOCAL_READ_FADING: f64 = 1.0 - 1.0 / 1024.0;
const MAX_COUNTED_SHARDS: usize = 4096;

pub(crate) struct CachePolicy {
    /// Past reads and writes count half once this many bytes have been written since.
    half_life_bytes: f64,
    written_bytes: f64,
    read_back_bytes: f64,
    /// What a shard takes, with its time in queues.
    network_s: f64,
    flash_s: f64,
    /// Likewise for a read of up to a block.
    remote_read_s: f64,
    local_read_s: f64,
    /// How much sweeps have fetched of each shard since it was last found worth caching.
    reread_bytes: BTreeMap<ShardName, u64>,
}

impl CachePolicy {
    /// A sweep reads part of its data from memory, so the past must be remembered for that long.
    pub fn new(memory_bytes: u64) -> Self {
        Self {
            half_life_bytes: memory_bytes as f64,
            written_bytes: 0.0,
            read_back_bytes: 0.0,
            network_s: 0.0,
            flash_s: 0.0,
            remote_read_s: 0.0,
            local_read_s: 0.0,
            reread_bytes: BTreeMap::new(),
        }
    }

    /// Notes a new stripe, and says whether to cache it.
    pub fn handle_stripe(&mut self, bytes: u64) -> bool {
        let decay = (-(bytes as f64) / self.half_life_bytes).exp2();
        self.written_bytes = self.written_bytes * decay + bytes as f64;
        self.read_back_bytes *= decay;
        self.read_back_bytes > MIN_READ_BACK * self.written_bytes && self.is_network_bound()
    }

    /// Whether it is worth spending flash writes to spare the network.
    pub fn is_network_bound(&self) -> bool {
        self.network_s > MIN_SLOWDOWN * self.flash_s
    }

    /// Notes a read of a stripe that this node wrote.
    pub fn handle_read_back(&mut self, bytes: u64) {
        // Bounded, or a long analysis would vouch for the writes of the next job.
        self.read_back_bytes = self.half_life_bytes.min(self.read_back_bytes + bytes as f64);
    }

    /// Notes how long a large shard took to reach another node.
    pub fn handle_transfer(&mut self, took: Duration) {
        self.network_s += SMOOTHING * (took.as_secs_f64() - self.network_s);
    }

    /// Notes how long this node's flash took to store a large shard.
    pub fn handle_flash_write(&mut self, took: Duration) {
        self.flash_s += SMOOTHING * (took.as_secs_f64() - self.flash_s);
    }

    pub fn handle_remote_read(&mut self, took: Duration, bytes: u64) {
        self.remote_read_s += SMOOTHING * (block_s(took, bytes) - self.remote_read_s);
        self.local_read_s *= LOCAL_READ_FADING;
    }

    pub fn handle_local_read(&mut self, took: Duration, bytes: u64) {
        self.local_read_s += SMOOTHING * (block_s(took, bytes) - self.local_read_s);
    }

    /// Notes that a sweep has fetched `bytes` of another node's shard and will again, and says whether
    /// to cache the shard.
    pub fn handle_reread(&mut self, name: ShardName, bytes: u64, shard_bytes: u64) -> bool {
        if shard_bytes <= SMALL_BYTES || self.remote_read_s <= MIN_SLOWDOWN * self.local_read_s {
            return false;
        }
        let so_far = self.reread_bytes.remove(&name).unwrap_or(0) + bytes;
        let pays = 2 * so_far > shard_bytes;
        if !pays {
            if self.reread_bytes.len() == MAX_COUNTED_SHARDS {
                self.reread_bytes.clear();
            }
            self.reread_bytes.insert(name, so_far);
        }
        pays
    }
}

fn block_s(took: Duration, bytes: u64) -> f64 {
    took.as_secs_f64() / bytes.div_ceil(BLOCK_BYTES) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The percentage of 1,000 stripes that are cached, where the flash's time depends on the last choice.
    fn cached(
        policy: &mut CachePolicy,
        read_back: u64,
        network_ms: u64,
        flash_ms: [u64; 2],
    ) -> usize {
        let stripe = |_: &u32| {
            policy.handle_read_back(read_back);
            policy.handle_transfer(Duration::from_millis(network_ms));
            let is_cached = policy.handle_stripe(100);
            policy.handle_flash_write(Duration::from_millis(flash_ms[usize::from(is_cached)]));
            is_cached
        };
        (0..1000).filter(stripe).count() / 10
    }

    #[test]
    fn it_caches_only_what_is_read_back_and_only_as_much_as_the_flash_has_time_for() {
        let policy = &mut CachePolicy::new(1000);
        assert_eq!(cached(policy, 0, 50, [5, 5]), 0);
        assert!(cached(policy, 70, 50, [5, 5]) >= 99);
        assert!((40..60).contains(&cached(policy, 70, 50, [5, 45])));
        assert!(cached(policy, 70, 5, [50, 50]) <= 1);
        assert!(cached(policy, 0, 50, [5, 5]) <= 3);
    }

    #[test]
    fn a_shard_that_is_swept_is_cached_once_most_of_it_has_come_over_a_slow_network() {
        let name =
            ShardName { extent: saltpan_proto::SeriesId([1; 3]).extent(0), data: 6, index: 0 };
        let cached_at = |remote_ms, local_ms| {
            let mut policy = CachePolicy::new(1000);
            Vec::from_iter((1..=10).filter(|_| {
                policy.handle_local_read(Duration::from_millis(local_ms), BLOCK_BYTES);
                policy.handle_remote_read(Duration::from_millis(remote_ms), BLOCK_BYTES);
                policy.handle_reread(name, BLOCK_BYTES, 10 * BLOCK_BYTES)
            }))
        };
        assert_eq!(cached_at(9, 2), [6]);
        assert!(cached_at(3, 2).is_empty());
    }
}
