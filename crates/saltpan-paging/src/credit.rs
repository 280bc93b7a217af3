//! The floor: windows are paid for by pages that the program is seen to use.
//!
//! Mapped pages give no faults, so a window that was shown says nothing of how much of it was used.
//! Therefore a sample of its pages, the *probes*, is fetched but not shown. A fault on one vouches for
//! all the pages that it stands for. Pages are sampled by a hash of their place, so a small LRU of the
//! sample tells what plain LRU would have kept, as in SHARDS.
//!
//! Each byte that is used, and that LRU would have had to fetch, earns two bytes of credit. Each byte of
//! a window costs one. With no credit, a fault gets just its page, however sure the predictor is.

use std::collections::VecDeque;
use std::ops::Range;

use saltpan_proto::PAGE_BYTES;

/// About how many pages of the sample fit in the most that views keep.
const SAMPLE_PAGES: u64 = 256;
const LEAST_PROBE_BYTES: u64 = 8 * PAGE_BYTES;

pub(crate) struct Credit {
    bytes: i64,
    /// One page in every so many bytes is in the sample. A power of two.
    sample_bytes: u64,
    /// The sampled pages that were used last, each with its view. The latest is first.
    lru: VecDeque<(u64, u64)>,
    keep_bytes: u64,
}

impl Credit {
    pub fn new(keep_bytes: u64) -> Self {
        let sample_bytes = (keep_bytes / SAMPLE_PAGES).next_power_of_two().max(LEAST_PROBE_BYTES);
        Self { bytes: 0, sample_bytes, lru: VecDeque::new(), keep_bytes }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.max(0) as u64
    }

    pub fn is_ample(&self) -> bool {
        self.bytes() > self.keep_bytes / 4 * 3
    }

    pub fn spend(&mut self, bytes: u64) {
        self.bytes -= bytes as i64;
    }

    /// No more than views can keep is saved up, so that one phase of a program cannot pay for the next.
    pub fn earn(&mut self, used_bytes: u64) {
        self.bytes = (self.bytes + 2 * used_bytes as i64).min(self.keep_bytes as i64);
    }

    /// How many bytes a probe stands for just now. The less credit there is, the closer they are, so
    /// that no one of them decides much.
    pub fn probe_bytes(&self) -> u64 {
        (self.bytes() / 8).next_power_of_two().clamp(LEAST_PROBE_BYTES, self.sample_bytes)
    }

    /// One page in every `each_bytes`, as far as a run has them. They include any sparser sample.
    pub fn sample(&self, run: Range<u64>, each_bytes: u64) -> impl Iterator<Item = u64> + use<> {
        let sample_bytes = self.sample_bytes;
        let pick = move |start: u64| {
            let hash = (start / sample_bytes + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15);
            let hash = (hash ^ hash >> 29).wrapping_mul(0xBF58_476D_1CE4_E5B9) >> 32;
            start + hash * PAGE_BYTES % each_bytes
        };
        let starts = (run.start - run.start % each_bytes..run.end).step_by(each_bytes as usize);
        starts.map(pick).filter(move |page| run.contains(page))
    }

    /// Takes in that a run of a view was used. Says about how much of it LRU would have missed in some
    /// room. If the most that views keep would have been enough, also says how much of that is the view's.
    pub fn replay(&mut self, view: u64, run: Range<u64>, room_bytes: u64) -> (u64, Option<u64>) {
        // A loop that only just fits must not earn by the sample's error.
        let pages_in = |bytes: u64| ((bytes + bytes / 7) / self.sample_bytes) as usize;
        let (mut missed_bytes, mut was_held) = (0, false);
        for page in self.sample(run, self.sample_bytes) {
            let depth = self.lru.iter().position(|&it| it == (view, page));
            if depth.is_none_or(|depth| depth >= pages_in(room_bytes)) {
                missed_bytes += self.sample_bytes;
            }
            was_held |= depth.and_then(|at| self.lru.remove(at)).is_some();
            self.lru.push_front((view, page));
            self.lru.truncate(pages_in(self.keep_bytes));
        }
        let own = || self.lru.iter().filter(|it| it.0 == view).count() as u64 * self.sample_bytes;
        (missed_bytes, was_held.then(own))
    }
}
