//! The pager's part of a job's account.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use crate::Counters;

/// What a connection's views have cost its program.
#[derive(Default)]
pub(crate) struct Stalls {
    faults: AtomicU64,
    /// Faults on blocks that had been evicted a short while before.
    refaults: AtomicU64,
    stalled_ns: AtomicU64,
}

impl Stalls {
    pub(super) fn count_fault(&self, refault: bool) {
        self.faults.fetch_add(1, Ordering::Relaxed);
        self.refaults.fetch_add(refault.into(), Ordering::Relaxed);
    }

    pub(super) fn count_wait(&self, stalled: Duration) {
        self.stalled_ns.fetch_add(stalled.as_nanos() as u64, Ordering::Relaxed);
    }

    pub(crate) fn add_to(&self, counters: &mut Counters) {
        let read = |counter: &AtomicU64| counter.load(Ordering::Relaxed);
        counters.insert("faults".into(), read(&self.faults));
        counters.insert("refaults".into(), read(&self.refaults));
        counters.insert("stalled_us".into(), read(&self.stalled_ns) / 1000);
    }
}

/// Adds up the time in which any thread waits, for the node's status.
#[derive(Default)]
pub(super) struct StallClock {
    counted_until: Option<Instant>,
    unreported: Duration,
}

impl StallClock {
    /// Takes in a wait that has just ended. Now and then returns the time that is to be reported.
    pub(super) fn handle_wait(&mut self, wait: Range<Instant>) -> Option<Duration> {
        const REPORT_EVERY: Duration = Duration::from_millis(20);
        let start =
            self.counted_until.replace(wait.end).map_or(wait.start, |at| at.max(wait.start));
        self.unreported += wait.end.saturating_duration_since(start);
        (self.unreported >= REPORT_EVERY).then(|| std::mem::take(&mut self.unreported))
    }
}
