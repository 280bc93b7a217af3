//! Compaction of an open transaction's own extents.
//!
//! An extent is freed once all of it has been overwritten, so one live page can hold megabytes. A
//! program that stores the same pages many times would fill the flash with such extents. So their live
//! bytes are written again, as in a log-structured file system. Each write moves no more than its own
//! size, which keeps end calls short.
//!
//! A sweep that goes backwards makes each block an entry of the map. Once those are many for the
//! directory, they are written again in the same way, in ascending order.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use saltpan_proto::BLOCK_BYTES;

use super::open_extent::OpenExtent;

/// Extents may hold this many times the live bytes. So two passes in different orders move nothing.
const MOST_HELD_PER_LIVE: u64 = 3;
/// And this much more.
const SLACK_BYTES: u64 = 32 * BLOCK_BYTES;

/// A run of a backward sweep is at most this long. A longer one is worth its entry.
const MOST_BACKWARD_BYTES: u64 = 16 * BLOCK_BYTES;
/// The directory has shorter ones compacted.
const LEAST_BACKWARD_BYTES: u64 = BLOCK_BYTES / 16;
/// So many may always lie backwards. Any more, once in order, are a run that is not moved again.
pub(super) const ASSURED_BACKWARD_RUNS: u64 = MOST_BACKWARD_BYTES / LEAST_BACKWARD_BYTES;

/// A live run, with its extent.
type Run = (Range<u64>, Arc<OpenExtent>);
/// In order.
type Stored = Vec<Run>;

/// Says which runs of a write set to move.
#[derive(Default)]
pub(super) struct Compaction {
    /// Since the last look for sparse extents, and how many bytes were live then.
    written_bytes: u64,
    live_bytes: u64,
    /// Since the last look for backward runs, and how many runs were stored then.
    writes: u64,
    runs: u64,
    /// The runs that were found, each within a block's length. The last goes first.
    backlog: Vec<Range<u64>>,
}

impl Compaction {
    /// Takes in a write of some bytes, and returns about as many to move, of the runs that are `stored`.
    /// It looks at them less often as they grow, up to `most_live_bytes`. About `most_backward` of them
    /// may lie in the wrong order.
    pub fn handle_write(
        &mut self,
        bytes: u64,
        most_live_bytes: u64,
        most_backward: u64,
        stored: impl Fn() -> Stored,
    ) -> Vec<Range<u64>> {
        self.written_bytes += bytes;
        self.writes += u64::from(bytes >= LEAST_BACKWARD_BYTES);
        let look_after = SLACK_BYTES + self.live_bytes.min(most_live_bytes) / 2;
        if self.backlog.is_empty() && self.written_bytes > look_after {
            self.find_sparse(&stored());
        }
        if self.backlog.is_empty() && self.writes > most_backward.max(self.runs) / 4 {
            self.find_backward(&stored(), most_backward);
        }
        let (mut runs, mut left) = (Vec::new(), bytes);
        while left > 0
            && let Some(run) = self.backlog.pop()
        {
            left = left.saturating_sub(run.end - run.start);
            runs.push(run);
        }
        runs
    }

    fn find_sparse(&mut self, stored: &Stored) {
        // Each extent's live bytes, and all that it holds. One that is on its way counts as empty.
        let mut extents = BTreeMap::new();
        for (run, extent) in stored {
            let new = || (0, extent.placed().map_or(0, |placed| placed.extent.len));
            extents.entry(extent.id()).or_insert_with(new).0 += run.end - run.start;
        }
        let (live, held) = extents.values().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        (self.written_bytes, self.live_bytes) = (0, live);
        if held > MOST_HELD_PER_LIVE * live + SLACK_BYTES {
            extents.retain(|_, (live, held)| MOST_HELD_PER_LIVE * *live < *held);
            for (run, _) in stored.iter().filter(|(_, extent)| extents.contains_key(&extent.id())) {
                self.backlog.extend(blocks(run));
            }
            self.backlog.reverse();
        }
    }

    fn find_backward(&mut self, stored: &Stored, most: u64) {
        (self.writes, self.runs) = (0, stored.len() as u64);
        // Neighbours in one extent would be one run if they were in order there.
        let is_backward = |((run, extent), (next, its_extent)): &(&Run, &Run)| {
            let (own, other) = (extent.id(), its_extent.id());
            (LEAST_BACKWARD_BYTES..=MOST_BACKWARD_BYTES).contains(&(run.end - run.start))
                && run.end == next.start
                && own.series() == other.series()
                && own >= other
        };
        let backward = || {
            stored.iter().zip(stored.iter().skip(1)).filter(is_backward).map(|((run, _), _)| run)
        };
        if backward().count() as u64 > most {
            self.backlog.extend(backward().flat_map(blocks));
            self.backlog.reverse();
        }
    }
}

fn blocks(run: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let starts = run.clone().step_by(BLOCK_BYTES as usize);
    starts.map(|start| start..run.end.min(start + BLOCK_BYTES))
}
