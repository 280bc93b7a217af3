//! The pager's part of a job's account.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use crate::{Counters, lock};

const REPORT_EVERY: Duration = Duration::from_millis(20);

/// What a connection's views have cost its program.
#[derive(Default)]
pub(crate) struct Stalls {
    faults: AtomicU64,
    /// Faults on pages that had been evicted a short while before.
    refaults: AtomicU64,
    stalled_ns: AtomicU64,
    /// Until when waits have been counted for the node, and how much it has not been told.
    unreported: Mutex<(Option<Instant>, Duration)>,
}

impl Stalls {
    pub(super) fn count_fault(&self, refault: bool) {
        self.faults.fetch_add(1, Ordering::Relaxed);
        self.refaults.fetch_add(refault.into(), Ordering::Relaxed);
    }

    /// Takes in a wait that has just ended. Now and then returns for how much longer any thread has
    /// waited, for the node's status.
    pub(super) fn count_wait(&self, wait: Range<Instant>) -> Option<Duration> {
        self.stalled_ns.fetch_add((wait.end - wait.start).as_nanos() as u64, Ordering::Relaxed);
        let (counted_until, unreported) = &mut *lock(&self.unreported);
        let start = counted_until.replace(wait.end).map_or(wait.start, |at| at.max(wait.start));
        *unreported += wait.end.saturating_duration_since(start);
        (*unreported >= REPORT_EVERY).then(|| std::mem::take(unreported))
    }

    pub(crate) fn add_to(&self, counters: &mut Counters) {
        let read = |counter: &AtomicU64| counter.load(Ordering::Relaxed);
        counters.insert("faults".into(), read(&self.faults));
        counters.insert("refaults".into(), read(&self.refaults));
        counters.insert("stalled_us".into(), read(&self.stalled_ns) / 1000);
    }
}
