//! Accesses that a program has announced, since they follow no stride: the points of a fancy index.

use std::collections::VecDeque;
use std::ops::Range;

use saltpan_proto::PAGE_BYTES;

use crate::residency::Runs;

/// Runs of one length, in the order in which they will be touched. It is only a hint.
#[derive(Default)]
pub struct Forecast {
    /// The offset of each run.
    starts: VecDeque<u64>,
    run_bytes: u64,
}

impl Forecast {
    /// For runs that start at these offsets of a view.
    pub fn new(starts: impl Iterator<Item = u64>, run_bytes: u64) -> Self {
        Self { starts: starts.collect(), run_bytes }
    }

    /// Moves on to the run of a fault, and returns about `most_bytes` of pages from there on. A fault
    /// that was not announced ends the forecast.
    pub(crate) fn advance(&mut self, offset: u64, most_bytes: u64, view: &Range<u64>) -> Runs {
        let run_bytes = self.run_bytes;
        let pages = move |start: u64| {
            let end = (start + run_bytes).next_multiple_of(PAGE_BYTES);
            (start - start % PAGE_BYTES).max(view.start)..end.min(view.end)
        };
        let reached = self.starts.iter().position(|&start| pages(start).contains(&offset));
        self.starts.drain(..reached.unwrap_or(self.starts.len()));
        let count = (most_bytes / run_bytes.max(PAGE_BYTES)).max(1);
        let mut runs: Runs = self.starts.iter().take(count as usize).copied().map(pages).collect();
        runs.retain(|run| !run.is_empty());
        runs.sort_unstable_by_key(|run| run.start);
        runs.dedup_by(|next, run| {
            let touches = next.start <= run.end;
            run.end = if touches { next.end.max(run.end) } else { run.end };
            touches
        });
        runs
    }
}
