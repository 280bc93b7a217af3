//! A node's named metrics, which `status`, `top` and the Prometheus page all read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use saltpan_proto::status::Counters;

/// One metric. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Counter(Arc<AtomicU64>);

impl Counter {
    /// Adds to a running total.
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }

    /// Takes back what was added.
    pub fn sub(&self, amount: u64) {
        self.0.fetch_sub(amount, Ordering::Relaxed);
    }

    /// Sets a level.
    pub fn set(&self, level: u64) {
        self.0.store(level, Ordering::Relaxed);
    }

    /// Its value now.
    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// All the metrics of one node. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Metrics(Arc<Mutex<BTreeMap<&'static str, Counter>>>);

impl Metrics {
    /// The metric of this name, which starts at zero. A unit ends the name: `flash_read_bytes`.
    pub fn counter(&self, name: &'static str) -> Counter {
        self.0.lock().entry(name).or_default().clone()
    }

    /// Every metric now.
    pub fn read(&self) -> Counters {
        self.0.lock().iter().map(|(&name, counter)| (name.to_owned(), counter.get())).collect()
    }
}
