//! How much one view keeps of what the program has passed.
//!
//! Every block that a view keeps is one that the node's cache cannot use for the next sweep. So a
//! view starts with a short *trail*, and keeps more only as its refaults show a use for it.

use std::ops::Range;

use rangemap::RangeSet;
use saltpan_proto::local::{HUGE_PAGE_BYTES, Hints};
use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES};

use crate::budget::{Budget, MOST_DIRTY_BYTES};
use crate::forecast::Forecast;
use crate::nest::Nest;
use crate::predictor::Strides;
use crate::residency::{PageSet, Residency};
use crate::stream::{FEW_ROWS, MOST_SKIPPED_BYTES, Stream};

/// Views of up to this many blocks are resident from the start, and stay so while there is room.
pub const RESIDENT_BLOCKS: u64 = 9;
/// Loops reach a little way back without anyone meaning them to.
const SHORTEST_TRAIL_BYTES: u64 = 2 * BLOCK_BYTES;
const WHOLE_ROWS_ON_TRUST: u64 = 16;
/// A view that is read at random, and fits, goes by whole blocks once it has had this fraction in pieces.
const SAMPLED_SHARE: u64 = 32;
/// So many of any have cost the program seconds.
const SLOW_REFETCHES: u64 = 50;
const SLOW_LAPS: u64 = 3;
const SLOW_STRAYS: u64 = 30_000;

/// Numbers a connection's views. Later ones are higher.
pub type ViewId = u64;

/// A view's kind and size.
pub(crate) type Likeness = (ViewKind, u64);

/// What becomes of a view's stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViewKind {
    /// It has none.
    ReadOnly,
    /// An end call waits for them.
    Committed,
    /// They are the program's own, which will read them again.
    Temporary,
}

/// What is known of a view before its first fault.
#[derive(Clone, Debug)]
pub struct ViewInfo {
    /// Its whole pages. Blocks lie at multiples of their size.
    pub offsets: Range<u64>,
    /// Where its first element is.
    pub first_byte: u64,
    /// The bytes from one position of each axis to the next.
    pub strides: Vec<u64>,
    /// What its user has declared.
    pub hints: Hints,
    /// What becomes of its stores.
    pub kind: ViewKind,
    /// The least that it can be given: a page, or else a block.
    pub grain_bytes: u64,
    /// If its blocks lie on huge pages in pairs: how far into one its offset zero is.
    pub huge_page_lead: Option<u64>,
    /// Equal for views that start with the very same bytes of an array.
    pub content: Option<[u64; 3]>,
}

/// Why a program is slow, where no pager could help it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Diagnosis {
    /// It goes round and round more rows than the memory has pages.
    TooManyRows { rows: u64, stride_bytes: u64 },
    /// It has fetched so much of a view again, for lack of room to keep what it comes back to.
    NodeIsFull { bytes: u64 },
    /// It has waited for so many pages in no order.
    Random { pages: u64 },
}

pub(crate) struct View {
    pub info: ViewInfo,
    pub held: Residency,
    pub strides: Strides,
    pub forecast: Forecast,
    /// What it keeps in any case, and what it keeps if there is room for all of that.
    pub trail_bytes: u64,
    pub reuse_bytes: u64,
    pub has_room_for_reuse: bool,
    pub has_ended: bool,
    /// The thread of its first fault, and whether any other has had one.
    threads: Option<(u32, bool)>,
    /// Its last fault was given the end of it.
    is_swept_to_end: bool,
    /// A sweep has gone from its start to its end.
    was_swept: bool,
    /// Its share of what end calls can send, if that is less than all of it.
    pub unsent_share_bytes: u64,
    /// By how many its faults that continued no stream outnumber the others.
    strays: u64,
    /// Those that were for lack of room are counted apart.
    lost_strays: u64,
    /// What it has fetched for refaults.
    pub refetched_bytes: u64,
    /// What it has been given under the hint that it is read at random.
    sampled_bytes: u64,
    /// How many rows it has been given whole.
    whole_rows: u64,
    /// Its first fault in its first page.
    sweeps_start: Option<u64>,
    /// How often a thread has gone round too many rows.
    laps: Option<(u64, Diagnosis)>,
    budget: Budget,
}

fn with_slack(bytes: u64) -> u64 {
    bytes + bytes / 8 + BLOCK_BYTES
}

impl View {
    pub fn new(info: ViewInfo, mut budget: Budget) -> Self {
        if info.kind == ViewKind::Committed {
            budget.keep_bytes = budget.keep_bytes.min(MOST_DIRTY_BYTES);
        }
        let mut view = Self {
            strides: Strides::new(&info.strides),
            info,
            forecast: Forecast::default(),
            held: Residency::default(),
            trail_bytes: SHORTEST_TRAIL_BYTES,
            reuse_bytes: 0,
            has_room_for_reuse: false,
            has_ended: false,
            threads: None,
            is_swept_to_end: false,
            was_swept: false,
            unsent_share_bytes: u64::MAX,
            strays: 0,
            lost_strays: 0,
            refetched_bytes: 0,
            sampled_bytes: 0,
            whole_rows: 0,
            sweeps_start: None,
            laps: None,
            budget,
        };
        if view.is_small() {
            view.trail_bytes = view.bytes();
        } else if view.info.kind == ViewKind::Temporary || view.info.hints.sweeps > 1 {
            view.expect_reuse();
        }
        // The blocks that are cached can then be mapped instead of copied from.
        if view.info.hints.random && view.info.kind == ViewKind::ReadOnly {
            view.expect_reuse();
        }
        view
    }

    /// The memory that all of it would take.
    pub fn bytes(&self) -> u64 {
        let Range { start, end } = self.info.offsets;
        end.next_multiple_of(BLOCK_BYTES) - start / BLOCK_BYTES * BLOCK_BYTES
    }

    pub fn is_small(&self) -> bool {
        self.bytes() <= RESIDENT_BLOCKS * BLOCK_BYTES
    }

    /// In a vast view, a page here and there has three pages of page tables to itself. Few such are
    /// kept, unless the program comes back to them.
    pub fn least_page_set_bytes(&self) -> u64 {
        if self.bytes() > 1 << 40 { BLOCK_BYTES / 8 } else { 0 }
    }

    /// Whether all of it is kept, so that no block is fetched in vain twice.
    pub fn is_kept_whole(&self) -> bool {
        self.keep_bytes() >= self.bytes()
    }

    pub fn keep_bytes(&self) -> u64 {
        let reuse_bytes = if self.has_room_for_reuse { self.reuse_bytes } else { 0 };
        self.trail_bytes.max(reuse_bytes).min(self.unsent_share_bytes)
    }

    /// Whether an end call will have to send what is stored to it.
    pub fn awaits_commit(&self) -> bool {
        self.info.kind == ViewKind::Committed && !self.has_ended
    }

    /// Takes in how much an end call can send of it.
    pub fn limit_unsent(&mut self, bytes: u64) {
        let bytes = bytes.max(SHORTEST_TRAIL_BYTES);
        self.unsent_share_bytes = if bytes < self.bytes() { bytes } else { u64::MAX };
    }

    /// Some bytes, rounded out to whole `unit`s as far as the view has them.
    pub fn around(&self, bytes: &Range<u64>, unit: u64) -> Range<u64> {
        let (all, unit) = (&self.info.offsets, unit.max(self.info.grain_bytes));
        (bytes.start / unit * unit).max(all.start)..bytes.end.next_multiple_of(unit).min(all.end)
    }

    /// Lengthens a sweep's window that ends between the two blocks of a huge page. One that is mapped in
    /// halves takes a fault for each small page.
    pub fn end_on_huge_page(&self, window: &mut Range<u64>, backwards: bool) {
        let edge = if backwards { window.start } else { window.end };
        if self.info.huge_page_lead.is_some_and(|it| (it + edge) % HUGE_PAGE_BYTES == BLOCK_BYTES) {
            match backwards {
                true => {
                    window.start = edge.saturating_sub(BLOCK_BYTES).max(self.info.offsets.start)
                }
                false => window.end = (edge + BLOCK_BYTES).min(self.info.offsets.end),
            }
        }
    }

    /// The window of a sweep that follows the one that was `shown`.
    pub fn window_after(&self, shown: &Range<u64>, bytes: u64, backwards: bool) -> Range<u64> {
        let mut next = match backwards {
            true => shown.start.saturating_sub(bytes)..shown.start,
            false => shown.end..shown.end + bytes,
        };
        next = self.around(&next, BLOCK_BYTES);
        self.end_on_huge_page(&mut next, backwards);
        next
    }

    pub fn has_faulted(&self) -> bool {
        self.threads.is_some()
    }

    pub fn note_fault(&mut self, thread: u32) {
        let (first, has_others) = self.threads.get_or_insert((thread, false));
        (*has_others, self.is_swept_to_end) = (*has_others || *first != thread, false);
    }

    /// Takes in the window that a sweep has been given, and where that began.
    pub fn note_swept(&mut self, window: &Range<u64>, origin: u64) {
        self.is_swept_to_end = window.end == self.info.offsets.end;
        self.was_swept |= self.is_swept_to_end && self.is_near_start(origin);
    }

    /// Whether a sweep that begins at the view's start may have its first fault at an offset. That of a
    /// stencil is in its second row.
    pub fn is_near_start(&self, offset: u64) -> bool {
        offset - self.info.offsets.start < MOST_SKIPPED_BYTES as u64
    }

    /// If the program has used it: whether that was to sweep it from start to end.
    pub fn was_swept(&self) -> Option<bool> {
        self.has_faulted().then_some(self.was_swept)
    }

    /// What the views of a program's steps have in common.
    pub fn likeness(&self) -> Likeness {
        (self.info.kind, self.info.offsets.end - self.info.offsets.start)
    }

    /// Whether a thread has been through it to the end, alone, and has never come back to any of it.
    pub fn is_done_with(&self, thread: u32) -> bool {
        self.is_swept_to_end
            && self.threads == Some((thread, false))
            && self.keep_bytes() < SHORTEST_TRAIL_BYTES + BLOCK_BYTES
            && !self.is_small()
    }

    /// Some runs that it is about to be given. If patches are likely to reach all of it, and it
    /// fits, then their whole blocks: those are mapped, where pieces are copied.
    pub fn widen(&mut self, mut runs: Vec<Range<u64>>) -> Vec<Range<u64>> {
        if self.info.hints.random && self.info.kind == ViewKind::ReadOnly && self.is_kept_whole() {
            self.sampled_bytes += runs.iter().map(|run| run.end - run.start).sum::<u64>();
            if self.sampled_bytes > self.bytes() / SAMPLED_SHARE {
                runs.iter_mut().for_each(|run| *run = self.around(run, BLOCK_BYTES));
                return runs.into_iter().collect::<RangeSet<_>>().into_iter().collect();
            }
        }
        runs
    }

    /// Keeps all of it, if that can be done.
    pub fn expect_reuse(&mut self) {
        if self.bytes() <= self.budget.keep_bytes {
            self.reuse_bytes = self.bytes();
        }
    }

    /// Takes in how much of it LRU would hold. Refaults overstate that, since they count guesses too.
    pub fn limit_reuse(&mut self, bytes: u64) {
        self.reuse_bytes = self.reuse_bytes.min(with_slack(bytes));
    }

    /// For an evicted page that more memory could have kept: how much, and whether most of that would
    /// have been pieces, not the blocks of a sweep.
    pub fn refault_at(&self, offset: u64) -> Option<(u64, bool)> {
        let distance = self.held.refault_distance(offset)?;
        let (bytes, is_of_pieces) =
            (distance.bytes as u64, 2 * distance.piece_bytes >= distance.bytes);
        // Guesses may have taken most of the room of pieces, and even a part of it helps them.
        (bytes <= self.budget.keep_bytes * if is_of_pieces { 4 } else { 1 })
            .then_some((with_slack(bytes), is_of_pieces))
    }

    /// Learns from a fault on a page that the program has not been given.
    pub fn handle_miss(&mut self, offset: u64) {
        self.lengthen_trail(SHORTEST_TRAIL_BYTES);
        let Some((needed_bytes, is_of_pieces)) = self.refault_at(offset) else { return };
        if 2 * needed_bytes > self.bytes() {
            self.expect_reuse();
        }
        self.reuse_bytes =
            self.reuse_bytes.max(needed_bytes.min(self.budget.keep_bytes).min(self.bytes()));
        if is_of_pieces || needed_bytes <= self.budget.trail_bytes {
            self.lengthen_trail(needed_bytes);
        }
    }

    /// Takes in an access that continues no stream, and says what it gets: its page, as a rule, and
    /// always if it `is_lost` for lack of room.
    pub fn handle_stray(
        &mut self,
        bytes: &Range<u64>,
        is_remote: bool,
        is_lost: bool,
    ) -> Range<u64> {
        if is_lost {
            self.lost_strays += 1;
            return self.around(bytes, PAGE_BYTES);
        }
        // A block costs about as much as a fault or two. Once strays have cost as much as the whole
        // view would, it is read by blocks, if it fits.
        self.strays += 1;
        let is_scattered = self.strays > (self.bytes() / BLOCK_BYTES).max(256);
        if is_scattered && !self.has_ended {
            self.expect_reuse();
        }
        self.keep_pieces(if self.least_page_set_bytes() == 0 { PAGE_BYTES } else { 0 });
        if let Some(row) = self.whole_row_at(bytes.start) {
            return self.around(
                &row,
                if row.end - row.start >= BLOCK_BYTES { BLOCK_BYTES } else { PAGE_BYTES },
            );
        }
        // The node's cache learns the order of declared sweeps from whole blocks. A walk down columns
        // also starts in the first page, but never twice at the same byte.
        let is_start = bytes.start < self.info.offsets.start + PAGE_BYTES
            && *self.sweeps_start.get_or_insert(bytes.start) == bytes.start;
        let is_sweep = is_start && (self.info.hints.sweeps > 1 || !is_remote);
        let takes_block = is_sweep || self.is_small() || (is_scattered && self.is_kept_whole());
        self.around(bytes, if takes_block { BLOCK_BYTES } else { PAGE_BYTES })
    }

    /// The row that starts at an offset, if the last sweep was of about one such row. A row that is
    /// given whole shows nothing of how far the program goes, so now and then one is not.
    fn whole_row_at(&mut self, offset: u64) -> Option<Range<u64>> {
        let swept = self.strides.last_extent(1) as u64;
        let is_row = |&&row: &&u64| {
            (BLOCK_BYTES / 16..=self.budget.ahead_bytes).contains(&row)
                && (row / 2..2 * row + BLOCK_BYTES).contains(&swept)
                && offset.checked_sub(self.info.first_byte).is_some_and(|at| at.is_multiple_of(row))
        };
        let row = *self.info.strides.iter().find(is_row)?;
        self.whole_rows += 1;
        if self.whole_rows.is_multiple_of(WHOLE_ROWS_ON_TRUST) {
            self.strides.remember_extent(1, row as i64 / 2 - 1);
            return None;
        }
        self.strays -= 1;
        Some(offset..offset + row)
    }

    /// Takes in that a stream has grown at a level, and been given its current page sets.
    pub fn handle_advance(&mut self, stream: &Stream, level: usize) {
        self.strays = self.strays.saturating_sub(1);
        if let Some(extent) = stream.extent_to_remember(level) {
            self.strides.remember_extent(stream.nest.stride(level), extent);
        }
        if stream.nest.rows() > FEW_ROWS {
            let given = stream.current.iter().filter_map(|&page_set| self.held.get(page_set));
            self.keep_pieces(given.map(PageSet::piece_bytes).sum());
        }
    }

    /// Notes if a thread has come back to the page that it had of one row, of too many rows to keep.
    pub fn note_lap(&mut self, nest: &Nest, offset: u64, room_bytes: u64) {
        let columns = nest.columns() + nest.beyond(0, nest.locate(offset)[0]).unsigned_abs();
        let (rows, stride_bytes) = (nest.rows(), nest.largest_stride());
        if columns < PAGE_BYTES / 2 && rows * PAGE_BYTES > room_bytes.max(self.budget.piece_bytes) {
            let laps = self.laps.map_or(0, |(laps, _)| laps);
            self.laps = Some((laps + 1, Diagnosis::TooManyRows { rows, stride_bytes }));
        }
    }

    pub fn diagnosis(&self) -> Option<Diagnosis> {
        let bytes = self.refetched_bytes;
        let is_full = bytes / self.bytes() >= SLOW_REFETCHES || self.lost_strays > SLOW_STRAYS;
        match self.laps {
            Some((laps, too_many_rows)) if laps >= SLOW_LAPS => Some(too_many_rows),
            _ if self.strays > SLOW_STRAYS => Some(Diagnosis::Random { pages: self.strays }),
            _ if is_full => Some(Diagnosis::NodeIsFull { bytes }),
            _ => None,
        }
    }

    /// Makes room behind the program for pieces that it was just given.
    pub fn keep_pieces(&mut self, bytes: u64) {
        self.lengthen_trail((self.trail_bytes + bytes).min(self.budget.piece_bytes));
    }

    fn lengthen_trail(&mut self, bytes: u64) {
        self.trail_bytes =
            self.trail_bytes.max(bytes.min(self.budget.keep_bytes).min(self.bytes()));
    }
}
