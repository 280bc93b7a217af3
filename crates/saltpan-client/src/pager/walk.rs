//! A thread's walk down the columns of a view: one place in each of many rows, a stride apart. Pure.
//!
//! Only a *strip* of each row is kept. When the thread comes to the end of it, the walk moves on to
//! the next strip. Which rows there are is learnt as read-ahead is: each fault widens the fetch.

use std::collections::VecDeque;
use std::ops::Range;

use rangemap::RangeSet;
use saltpan_proto::PAGE_BYTES;

/// The largest piece. Wider strips would save nothing, and take longer to come.
pub(super) const MAX_PIECE_BYTES: u64 = 256 << 10;
/// With less, the work of moving a strip on would outweigh the memory saved.
const LEAST_LOOKAHEAD_BYTES: u64 = 128;
/// How much wider each strip may be than the last. A single time series costs a page of each row.
const WIDENING: u64 = 8;
/// How many rows are fetched for a walk's first fault.
const FIRST_REACH_ROWS: i64 = 16;
/// How much is fetched at once when a strip does not fit, and is streamed.
const STREAMED_BYTES: u64 = 8 << 20;
/// The longest run of each row that a strip grows to, for a loop that takes such runs row by row.
const MAX_RUN_BYTES: i64 = 128 << 10;
/// A thread that has turned back this often from one strip is going the other way.
const MOST_TURNS: u32 = 4;
/// Rows that no fault has been near for this many strips are no longer part of the walk.
const REMEMBERED_STRIPS: usize = 8;

/// Names one strip of one walk. Later strips have higher numbers.
pub(super) type StripId = u64;

/// What a fault asks of a walk.
#[derive(Debug, Default)]
pub(super) struct Step {
    /// The piece that the thread waits for.
    pub(super) demand: Range<u64>,
    /// What to fetch for other rows, the most urgent first.
    pub(super) ahead: Vec<Range<u64>>,
    /// If this is a new strip: what it will need of whatever is held.
    pub(super) kept: Vec<Range<u64>>,
    /// The row had been fetched for this strip, and was evicted.
    pub(super) refault: bool,
}

pub(super) struct Walk {
    pub(super) thread: u32,
    pub(super) strip: StripId,
    pub(super) active_at: u64,
    /// How many strips came before this one.
    pub(super) moves: u64,
    /// From one row to the next. Negative if the walk goes to lower addresses.
    stride: i64,
    view: Range<u64>,
    /// Where the strip begins in row 0.
    origin: i64,
    /// The columns that the strip must have, relative to the origin.
    columns: Range<i64>,
    piece_bytes: u64,
    /// How far the thread has been seen to go along a row before it takes the next.
    run_bytes: u64,
    /// The rows that faults have shown to be in use, and how far beyond them to fetch.
    used: Range<i64>,
    margin: i64,
    /// The rows that were asked for in this strip, and how far around the next fault to ask.
    covered: RangeSet<i64>,
    reach: i64,
    /// The columns of the faults that have lengthened this strip, and how many were behind it.
    run: Range<i64>,
    turns: u32,
    goes_backwards: bool,
    /// The row of the last fault.
    last_row: Option<i64>,
    /// The used rows of each of the last few strips.
    history: VecDeque<Range<i64>>,
}

impl Walk {
    /// A walk that has come to `offset`, in its row 0, after `rows_before` rows.
    pub(super) fn new(
        (thread, strip): (u32, StripId),
        view: Range<u64>,
        offset: u64,
        (stride, rows_before): (i64, i64),
    ) -> Self {
        Self {
            thread,
            strip,
            active_at: 0,
            moves: 0,
            stride,
            view,
            origin: offset as i64,
            columns: 0..1,
            piece_bytes: PAGE_BYTES,
            run_bytes: 0,
            used: -rows_before..0,
            margin: FIRST_REACH_ROWS / 2,
            covered: RangeSet::new(),
            reach: FIRST_REACH_ROWS,
            run: 0..1,
            turns: 0,
            goes_backwards: false,
            last_row: None,
            history: VecDeque::new(),
        }
    }

    pub(super) fn stride_bytes(&self) -> u64 {
        self.stride.unsigned_abs()
    }

    /// How many rows it needs a piece of.
    pub(super) fn rows(&self) -> u64 {
        let in_view = (self.view.end - self.view.start).div_ceil(self.stride_bytes());
        ((self.used.end - self.used.start + self.margin) as u64).min(in_view)
    }

    /// The memory that a row takes at the least, and the most that the next strip could use.
    pub(super) fn row_bytes(&self) -> Range<u64> {
        let widest = (self.piece_bytes * WIDENING).min(MAX_PIECE_BYTES);
        let least = PAGE_BYTES + if self.is_aligned(PAGE_BYTES) { 0 } else { PAGE_BYTES / 8 };
        let least = least + 2 * self.run_bytes;
        least..(self.footprint(widest) + 2 * self.run_bytes).min(self.stride_bytes()).max(least)
    }

    /// The bytes from its first row to its last.
    pub(super) fn extent(&self) -> Range<u64> {
        let [a, b] = [self.used.start - 1, self.used.end + self.margin]
            .map(|row| (self.origin + row * self.stride).max(0) as u64);
        a.min(b)..a.max(b)
    }

    /// The row and the column of an offset, if it is in the strip or just beside it.
    pub(super) fn locate(&self, offset: u64) -> Option<(i64, i64)> {
        let (stride, slack) = (self.stride.abs(), (self.piece_bytes + PAGE_BYTES) as i64);
        let (from_origin, middle) =
            (offset as i64 - self.origin, self.columns.start / 2 + self.columns.end / 2);
        let rows = (from_origin - middle + stride / 2).div_euclid(stride);
        let (row, column) = (rows * self.stride.signum(), from_origin - rows * stride);
        let beyond = (self.used.end - self.used.start + self.margin).max(FIRST_REACH_ROWS) * 2;
        let is_near = (self.used.start - beyond..self.used.end + beyond).contains(&row);
        (is_near && (self.columns.start - slack..self.columns.end + slack).contains(&column))
            .then_some((row, column))
    }

    /// Takes in a fault at a [located](Self::locate) place, whose page may already be `on_its_way`.
    /// Each row may take `row_bytes` of memory.
    pub(super) fn handle_fault(
        &mut self,
        (row, column): (i64, i64),
        on_its_way: bool,
        row_bytes: u64,
        next_strip: impl FnOnce() -> StripId,
    ) -> Step {
        let (mut step, is_lost) = (Step::default(), !on_its_way && self.covered.contains(&row));
        // The room changes a little all the time.
        let row_bytes = row_bytes / 8 * 7;
        let is_beside_last = self.last_row.replace(row).is_some_and(|last| last.abs_diff(row) <= 1);
        if !self.columns.contains(&column) {
            // A thread that goes along its row, or comes back to a column, takes a run of each row.
            let turns_back = (column < self.columns.start) != self.goes_backwards;
            self.turns += u32::from(turns_back);
            let takes_runs = if turns_back { self.turns <= MOST_TURNS } else { is_beside_last };
            if !(takes_runs && self.lengthen_to(column)) {
                self.run_bytes = if turns_back { 0 } else { self.run_bytes / 8 * 7 };
                self.goes_backwards ^= turns_back;
                self.move_to(column, row_bytes, next_strip());
                step.kept = self.used.clone().filter_map(|row| self.strip_of(row)).collect();
            }
        } else if is_lost && self.is_too_wide(row_bytes) {
            self.move_to(column, row_bytes, next_strip());
        } else {
            step.refault = is_lost;
        }
        let rows = if step.refault { self.uncover(row) } else { self.widen(row) };
        let missing = |rows: Range<i64>| self.covered.gaps(&rows).flatten().collect::<Vec<_>>();
        let order = [missing(row..rows.end), missing(rows.start..row)].concat();
        step.ahead = order.into_iter().filter_map(|row| self.strip_of(row)).collect();
        self.covered.insert(rows);
        step
    }

    /// The piece that holds an offset.
    pub(super) fn piece_at(&self, offset: u64) -> Range<u64> {
        self.pieces_over(offset..offset + 1)
    }

    /// Takes in that a row was evicted, and returns the rows that probably were too.
    fn uncover(&mut self, row: i64) -> Range<i64> {
        let most = (STREAMED_BYTES / (self.piece_bytes + self.run_bytes)) as i64;
        let rows = row..(row + most).min(self.used.end.max(row + 1) + self.margin);
        self.covered.remove(rows.clone());
        rows
    }

    /// Notes that a row is in use, and returns the rows to fetch around it.
    fn widen(&mut self, row: i64) -> Range<i64> {
        let (mut before, mut after) = (0, 0);
        if !self.used.contains(&row) {
            self.margin =
                (2 * self.margin).clamp(2, (self.used.end - self.used.start).max(FIRST_REACH_ROWS));
            *if row < self.used.start { &mut before } else { &mut after } = self.margin;
            self.used = self.used.start.min(row)..self.used.end.max(row + 1);
        }
        let reach = self.reach;
        self.reach = (2 * reach).min(1 << 20);
        // Rows whose pieces end earlier fault earlier, so the faults of a strip may go backwards.
        let goes_back = self.covered.first().is_some_and(|first| row < first.start);
        (row - if goes_back { reach } else { 0 }).max(self.used.start - before)
            ..(row + reach).min(self.used.end + after)
    }

    /// Makes the strip take in a column, and says whether it could.
    fn lengthen_to(&mut self, column: i64) -> bool {
        let run = self.run.start.min(column)..self.run.end.max(column + 1);
        let more = ((run.end - run.start) / 4).max(PAGE_BYTES as i64 / 2);
        let Range { start, end } = self.columns;
        let columns = if column < start { column - more..end } else { start..column + more };
        let fits = run.end - run.start <= MAX_RUN_BYTES.min(self.stride.abs() / 2);
        if fits {
            self.run_bytes = self.run_bytes.max((run.end - run.start) as u64);
            (self.columns, self.run) = (columns, run);
            self.start_over();
        }
        fits
    }

    /// Forgets which rows were asked for, since they are needed anew.
    fn start_over(&mut self) {
        let covered = self.covered.first().zip(self.covered.last());
        let (first, last) = covered.map_or((0, 0), |(first, last)| (first.start, last.end));
        if self.history.len() == REMEMBERED_STRIPS {
            self.history.pop_front();
        }
        self.history.push_back(first.max(self.used.start)..last.min(self.used.end));
        self.reach = FIRST_REACH_ROWS.max((last - first) / 8);
        self.covered.clear();
    }

    fn move_to(&mut self, column: i64, row_bytes: u64, strip: StripId) {
        self.start_over();
        let hull = |a: Range<i64>, b: Range<i64>| a.start.min(b.start)..a.end.max(b.end);
        let rows = self.history.iter().filter(|rows| !rows.is_empty()).cloned().reduce(hull);
        self.used = rows.unwrap_or(self.used.clone());

        let row_bytes = row_bytes.saturating_sub(2 * self.run_bytes);
        self.piece_bytes = self.widest_piece(row_bytes).min(self.piece_bytes * WIDENING);
        // Rows whose pieces end at different columns would fault one by one. So each strip reaches
        // some way ahead, and takes in all the pieces that begin before there.
        let spare = row_bytes.saturating_sub(self.piece_bytes) * 3 / 4;
        let lookahead = spare.clamp(LEAST_LOOKAHEAD_BYTES, self.piece_bytes / 2) as i64;
        // The fault may be anywhere in its run.
        let (behind, ahead) = (self.run_bytes as i64, self.run_bytes as i64 + lookahead);
        self.columns = if self.goes_backwards { 1 - ahead..1 + behind } else { -behind..ahead };
        (self.origin, self.strip, self.moves) = (self.origin + column, strip, self.moves + 1);
        (self.margin, self.run, self.turns) = (0, 0..1, 0);
    }

    /// Whether the strip does not fit, and a narrower one could.
    fn is_too_wide(&self, row_bytes: u64) -> bool {
        let lookahead = (self.columns.end - self.columns.start) as u64;
        let can_narrow = self.piece_bytes > PAGE_BYTES || lookahead > 2 * LEAST_LOOKAHEAD_BYTES;
        let bytes =
            self.piece_bytes + if self.is_aligned(self.piece_bytes) { 0 } else { lookahead };
        self.run_bytes == 0 && can_narrow && bytes > row_bytes
    }

    fn widest_piece(&self, row_bytes: u64) -> u64 {
        let sizes = std::iter::successors(Some(MAX_PIECE_BYTES), |bytes| Some(bytes / 2));
        let mut sizes = sizes.take_while(|&bytes| bytes > PAGE_BYTES);
        sizes.find(|&bytes| self.footprint(bytes) <= row_bytes).unwrap_or(PAGE_BYTES)
    }

    /// The memory that a row takes, on average, with pieces of this size.
    fn footprint(&self, piece_bytes: u64) -> u64 {
        piece_bytes + if self.is_aligned(piece_bytes) { 0 } else { piece_bytes / 2 }
    }

    fn is_aligned(&self, piece_bytes: u64) -> bool {
        self.stride_bytes().is_multiple_of(piece_bytes)
    }

    /// The pieces that hold a row's part of the strip, if that is in the view.
    fn strip_of(&self, row: i64) -> Option<Range<u64>> {
        let at = |column: i64| (self.origin + row * self.stride + column).max(0) as u64;
        let bytes =
            at(self.columns.start).max(self.view.start)..at(self.columns.end).min(self.view.end);
        (!bytes.is_empty()).then(|| self.pieces_over(bytes))
    }

    /// Pieces are aligned to their size, so that none straddles a compressed frame or a block.
    fn pieces_over(&self, bytes: Range<u64>) -> Range<u64> {
        let start = bytes.start - bytes.start % self.piece_bytes;
        start.max(self.view.start)..bytes.end.next_multiple_of(self.piece_bytes).min(self.view.end)
    }
}
