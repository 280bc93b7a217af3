//! Where bytes came from and went, for one connection and for the whole node.

use std::sync::Arc;
use std::time::Instant;

use futures::FutureExt;
use parking_lot::Mutex;
use saltpan_proto::job::ArrayUse;
use saltpan_proto::status::Counters;
use saltpan_runtime::{Counter, Metrics};

/// One counter of an [`Account`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Metric {
    MemoryHitBytes,
    PeerMemoryHitBytes,
    FlashCacheHitBytes,
    LocalFlashHitBytes,
    PeerFlashHitBytes,
    ZeroBytes,
    StoredBytes,
    PrefetchedBlocks,
    PrefetchWastedBlocks,
    PrefetchDeclinedBlocks,
}

/// In the order of [`Metric`].
const NAMES: [&str; 10] = [
    "hit_memory_bytes",
    "hit_peer_memory_bytes",
    "hit_flash_cache_bytes",
    "hit_local_flash_bytes",
    "hit_peer_flash_bytes",
    "hit_zeros_bytes",
    "program_written_bytes",
    "prefetched_blocks",
    "prefetch_wasted_blocks",
    "prefetch_declined_blocks",
];

#[derive(Default)]
pub(crate) struct Account {
    counters: [Counter; NAMES.len()],
    node: Option<Arc<Account>>,
    /// These are a connection's only. A program could make them wrap round, which harms only its own.
    pub declared_bytes: Counter,
    pub stalled_us: Counter,
    pub begins: CallTimer,
    pub ends: CallTimer,
    /// What it has declared since its job's record last took this.
    pub arrays: Mutex<ArrayUse>,
}

impl Account {
    pub fn of_node(metrics: &Metrics) -> Self {
        Self { counters: NAMES.map(|name| metrics.counter(name)), ..Self::default() }
    }

    /// An account whose entries also go to the node's.
    pub fn of_connection(node: Arc<Account>) -> Self {
        Self { node: Some(node), ..Self::default() }
    }

    pub fn add(&self, metric: Metric, amount: u64) {
        self.counters[metric as usize].add(amount);
        if let Some(node) = &self.node {
            node.add(metric, amount);
        }
    }

    /// The bytes from all tiers.
    pub fn fetched_bytes(&self) -> u64 {
        let hits = NAMES.iter().zip(&self.counters).filter(|(name, _)| name.starts_with("hit_"));
        hits.map(|(_, bytes)| bytes.get()).sum()
    }

    pub fn get(&self, metric: Metric) -> u64 {
        self.counters[metric as usize].get()
    }

    pub fn has_begun(&self) -> bool {
        self.begins.calls.get() > 0
    }

    /// Also the counters that only a connection has.
    pub fn read_for_job(&self) -> Counters {
        let Self { declared_bytes, stalled_us, begins, ends, .. } = self;
        let own = [
            ("declared_bytes", declared_bytes),
            ("stalled_us", stalled_us),
            ("transactions", &begins.calls),
            ("begin_us", &begins.us),
            ("commits", &ends.calls),
            ("end_us", &ends.us),
        ];
        self.read().into_iter().chain(own.map(|(name, it)| (name.into(), it.get()))).collect()
    }

    pub fn read(&self) -> Counters {
        NAMES.iter().zip(&self.counters).map(|(&name, count)| (name.into(), count.get())).collect()
    }
}

/// How many calls of one kind were made, and how long they took.
#[derive(Default)]
pub(crate) struct CallTimer {
    calls: Counter,
    us: Counter,
}

impl CallTimer {
    pub fn time<F: Future>(&self, call: F) -> impl Future<Output = F::Output> + use<F> {
        let (us, started) = (self.us.clone(), Instant::now());
        self.calls.add(1);
        call.inspect(move |_| us.add(started.elapsed().as_micros() as u64))
    }
}
