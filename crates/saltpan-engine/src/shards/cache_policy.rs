//! Whether a writer should cache its next stripe. Pure.
//!
//! A cached shard costs a write to this node's flash, and saves a transfer if it is read back. So it
//! pays only while both hold: the node reads back what it writes, and not from memory; and shards
//! wait longer for the network than for its flash. Caching lengthens the flash's queue, so the
//! share of stripes that are cached settles where both are busy.

use std::time::Duration;

/// At least this part of what is written must be read back.
const MIN_READ_BACK: f64 = 0.2;
/// The network must be this many times slower. On one machine both times are partly waiting for
/// a processor, which caching does not shorten.
const MIN_SLOWDOWN: f64 = 2.0;
/// The weight of a new time in the averages. A disk that is the limit has lulls of dozens of shards.
const SMOOTHING: f64 = 1.0 / 128.0;

pub(crate) struct CachePolicy {
    /// Past reads and writes count half once this many bytes have been written since.
    half_life_bytes: f64,
    written_bytes: f64,
    read_back_bytes: f64,
    /// What a shard takes, with its time in queues.
    network_s: f64,
    flash_s: f64,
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
}
