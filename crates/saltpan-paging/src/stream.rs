//! One thread's way through a view: a [`Nest`] that grows by a *window* wherever its faults fall.
//!
//! A window is a few indices of one level, across all of the other levels. So the order of the loops
//! need not be known. Windows grow with what the thread has been through, up to a size in bytes, and
//! only then are more of them read ahead.

use std::collections::VecDeque;
use std::ops::Range;

use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES};

use crate::nest::{Heading, Nest};
use crate::residency::{PageSetId, Runs};

/// A stream of no more rows than this is a sweep, or the few sweeps of a stencil.
pub(crate) const FEW_ROWS: u64 = 8;
/// The most that a sweep skips, and comes back to.
pub(crate) const MOST_SKIPPED_BYTES: i64 = 2 * BLOCK_BYTES as i64;
/// A thread is believed to want one more index for every so many that it has been through.
const HISTORY_PER_GUESS: i64 = 3;

/// How far a stream may guess.
#[derive(Clone, Copy)]
pub(crate) struct Reach {
    pub window_bytes: u64,
    /// For all the windows that are read ahead.
    pub ahead_bytes: u64,
    /// How many indices the last stream had at this level.
    pub last_extent: i64,
}

#[derive(Default)]
pub(crate) struct Stream {
    pub view: u64,
    pub thread: u32,
    pub nest: Nest,
    /// Its first fault, its last, and how many it has had.
    pub origin: u64,
    pub last_fault: u64,
    pub faults: u64,
    /// It was given a whole block from the start, or has been seen to skip.
    pub is_sweep: bool,
    /// Absent until it has grown.
    pub heading: Option<Heading>,
    /// The indices that the thread is in, at the heading's level, and then those that are read ahead.
    pub windows: VecDeque<Range<i64>>,
    /// How far it is expected to go at the heading's level, since the last stream went further. What it
    /// is given on that ground is not in its nest until it has been seen to pass it.
    pub expected: i64,
    /// The page sets that the thread is in.
    pub current: Vec<PageSetId>,
    /// How many of them were probes.
    pub probes: usize,
    /// The window and the read-ahead that it would have, in bytes, if memory were plentiful.
    pub wanted_bytes: (u64, u64),
    pub is_remote: bool,
    pub moved_at: u64,
}

fn count(window: &Range<i64>) -> i64 {
    window.end - window.start
}

impl Stream {
    pub fn new(view: u64, thread: u32, bytes: &Range<u64>, is_sweep: bool) -> Self {
        let (nest, origin) = (Nest::new(bytes), bytes.start);
        Self {
            view,
            thread,
            nest,
            origin,
            last_fault: origin,
            faults: 1,
            is_sweep,
            ..Self::default()
        }
    }

    /// Whether it is still open if its first faults were those of a sweep, or of rows.
    pub fn is_young(&self) -> bool {
        self.faults <= 2 && !self.is_sweep && self.nest.columns() <= 3 * PAGE_BYTES
    }

    /// How far it has come at a level, unless that would say nothing about the next stream.
    pub fn extent_to_remember(&self, level: usize) -> Option<i64> {
        (level > 0 || self.nest.rows() <= FEW_ROWS)
            .then(|| self.nest.extent(level).max(self.expected))
    }

    /// Where a sweep goes on, if a fault has skipped a little. `memmove` and others go through a range
    /// in parts, and through each part backwards.
    pub fn heading_after_skip(&self, offset: u64) -> Option<Heading> {
        let (skipped, extent) = (self.nest.beyond(0, offset as i64), self.nest.extent(0));
        let heading = Heading { level: 0, backwards: skipped < 0 };
        let has_turned = self.heading? != heading && extent > 4 * PAGE_BYTES as i64;
        let may_skip =
            self.nest.rows() == 1 && (has_turned || self.is_sweep || extent >= BLOCK_BYTES as i64);
        let is_near =
            (1..=(extent + PAGE_BYTES as i64).min(MOST_SKIPPED_BYTES)).contains(&skipped.abs());
        (may_skip && is_near).then_some(heading)
    }

    /// Takes in a fault, and returns the runs of its window.
    pub fn advance(
        &mut self,
        heading: Heading,
        offset: u64,
        reach: Reach,
        view: &Range<u64>,
    ) -> Runs {
        let (level, place) = (heading.level, self.nest.locate(offset));
        let reached = self.windows.iter().position(|window| window.contains(&place[level]));
        self.windows.drain(..reached.unwrap_or(self.windows.len()));
        let (stride, extent) = (self.nest.stride(level), self.nest.extent(level));
        // A loop that starts again is likely to go as far as it did. A guess at a little less corrects
        // itself either way.
        let is_start = extent * stride <= 2 * stride.max(PAGE_BYTES as i64);
        if self.heading.replace(heading) != Some(heading) {
            let is_expected = is_start && self.extent_to_remember(level).is_some();
            self.expected = if is_expected { reach.last_extent * 3 / 4 } else { 0 };
        }
        let history = extent + self.nest.beyond(level, place[level]).abs() - 1;
        let window =
            |earned, most_bytes| self.nest.window(heading, place[level], earned, most_bytes);
        if reached.is_none() {
            self.windows.push_back(window(history / HISTORY_PER_GUESS, reach.window_bytes));
        }
        let leap = Some(window(self.expected - history, reach.window_bytes));
        let leap = leap.filter(|leap| count(leap) > count(&self.windows[0]));
        let mut shown = leap.unwrap_or(self.windows[0].clone());
        if self.nest.rows() == 1 && level == 0 {
            let edge = place[0]
                - self.nest.beyond(0, place[0]).clamp(-MOST_SKIPPED_BYTES, MOST_SKIPPED_BYTES);
            shown = shown.start.min(edge + 1)..shown.end.max(edge);
        }
        self.nest.grow(&place, level, &self.windows[0], view);
        // A window that was read ahead has been rounded out already.
        self.nest.runs(heading, &shown, reached.is_none(), view)
    }

    /// The runs of the next window to read ahead, if it has earned one of `most_bytes` at most.
    pub fn guess(&mut self, reach: Reach, most_bytes: u64, view: &Range<u64>) -> Option<Runs> {
        let (heading, last) = (self.heading?, self.windows.back()?);
        let (extent, index_bytes) =
            (self.nest.extent(heading.level), self.nest.bytes_per_index(heading.level));
        let from = if heading.backwards { last.start - 1 } else { last.end };
        // A sweep of whole blocks is the commonest case, and the one in which the wait matters most.
        let is_sweep = self.nest.rows() == 1 && extent >= 2 * BLOCK_BYTES as i64;
        let rest = if is_sweep { self.expected - extent } else { 0 };
        let earned = (extent / HISTORY_PER_GUESS).max(rest * 2 / 3);
        let next = self.nest.window(heading, from, earned, reach.window_bytes);
        let most_ahead = if is_sweep { earned * 3 / 2 } else { earned - count(&self.windows[0]) };
        let ahead = self.windows.iter().skip(1).map(count).sum::<i64>() + count(&next);
        let fits = ahead as u64 * index_bytes <= reach.ahead_bytes
            && count(&next) as u64 * index_bytes <= most_bytes;
        (ahead <= most_ahead && fits).then(|| {
            self.windows.push_back(next.clone());
            self.nest.runs(heading, &next, true, view)
        })
    }

    /// Takes rows that have grown together for one.
    pub fn join_levels(&mut self) {
        if self.nest.join_levels() {
            self.windows.clear();
        }
    }

    /// The runs of the window that the thread is in, if that has an offset.
    pub fn window_at(&self, offset: u64, view: &Range<u64>) -> Option<Runs> {
        let (heading, window) = (self.heading?, self.windows.front()?);
        let is_inside = window.contains(&self.nest.locate(offset)[heading.level]);
        is_inside.then(|| self.nest.runs(heading, window, false, view))
    }
}
