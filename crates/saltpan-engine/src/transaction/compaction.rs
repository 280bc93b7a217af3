//! Compaction of an open transaction's own extents.
//!
//! An extent is freed once all of it has been overwritten, so one live page can hold megabytes. A
//! program that stores the same pages many times would fill the flash with such extents. So their live
//! bytes are written again, as in a log-structured file system. Each write moves no more than its own
//! size, which keeps end calls short.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use saltpan_proto::BLOCK_BYTES;

use super::open_extent::OpenExtent;

/// Extents may hold this many times the live bytes. So two passes in different orders move nothing.
const MOST_HELD_PER_LIVE: u64 = 3;
/// And this much more.
const SLACK_BYTES: u64 = 32 * BLOCK_BYTES;

/// Live runs, in order, each with its extent.
type Stored = Vec<(Range<u64>, Arc<OpenExtent>)>;

/// Says which runs of a write set to move.
#[derive(Default)]
pub(super) struct Compaction {
    /// Since the last look for sparse extents, and how many bytes were live then.
    written_bytes: u64,
    live_bytes: u64,
    /// The runs that were found in them, each within a block's length. The last goes first.
    backlog: Vec<Range<u64>>,
}

impl Compaction {
    /// Takes in a write of some bytes, and returns about as many to move, of the runs that are `stored`.
    pub fn handle_write(&mut self, bytes: u64, stored: impl FnOnce() -> Stored) -> Vec<Range<u64>> {
        self.written_bytes += bytes;
        if self.backlog.is_empty() && self.written_bytes > SLACK_BYTES + self.live_bytes / 2 {
            self.find_sparse(&stored());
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
                let starts = run.clone().step_by(BLOCK_BYTES as usize);
                self.backlog.extend(starts.map(|start| start..run.end.min(start + BLOCK_BYTES)));
            }
            self.backlog.reverse();
        }
    }
}
