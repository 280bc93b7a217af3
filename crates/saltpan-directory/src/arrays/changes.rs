//! Where a map has changed lately, so that a node can keep the pages that are still right.

use std::collections::VecDeque;
use std::ops::Range;

use saltpan_proto::Version;
use serde::{Deserialize, Serialize};

use crate::footprint::trim_capacity;
use crate::index::spans::hull;

/// A map keeps twice as many as it has entries, up to this. For more, it is quicker to fetch it anew.
const MAX_SPANS: usize = 128 << 10;
/// A version that changes more places has its last ones merged.
const MAX_SPANS_PER_VERSION: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ChangeLog {
    /// Every change after `forgotten`, oldest first.
    spans: VecDeque<(Version, Range<u64>)>,
    /// The last change that may be missing.
    forgotten: Version,
}

impl ChangeLog {
    pub fn note(&mut self, version: Version, bytes: &Range<u64>, entries: usize) {
        let is_full = |(at, _): &(Version, _)| *at == version;
        let is_full = self.spans.iter().nth_back(MAX_SPANS_PER_VERSION - 1).is_some_and(is_full);
        match self.spans.back_mut() {
            Some((at, last)) if *at == version && (is_full || last.end == bytes.start) => {
                *last = hull(last, bytes);
            }
            _ => self.spans.push_back((version, bytes.clone())),
        }
        self.trim(entries);
    }

    /// Whether it has more than a map of so many entries may keep.
    pub fn is_too_long(&self, entries: usize) -> bool {
        self.spans.len() > MAX_SPANS.min(2 * entries)
    }

    /// Only the map's entries are counted in the footprint, so the log must shrink with them.
    pub fn trim(&mut self, entries: usize) {
        while self.is_too_long(entries)
            && let Some((at, _)) = self.spans.pop_front()
        {
            self.forgotten = at;
        }
        trim_capacity(&mut self.spans);
    }

    /// Notes a change at `version` that may be anywhere.
    pub fn forget(&mut self, version: Version) {
        (self.spans, self.forgotten) = (VecDeque::new(), version);
    }

    /// Spans that hold every byte that has been mapped anew since `version`. `None` unless this very
    /// map changed then: a directory that was rebuilt has lost some versions that nodes have seen.
    /// Also if they are more than `most`.
    pub fn since(&self, version: Version, most: usize) -> Option<Vec<Range<u64>>> {
        let first = self.spans.partition_point(|&(at, _)| at <= version);
        let last_seen = first.checked_sub(1).map_or(self.forgotten, |last| self.spans[last].0);
        let later = self.spans.range(first..).map(|(_, bytes)| bytes.clone());
        (last_seen == version && later.len() <= most).then(|| later.collect())
    }
}
