//! Decides what to fetch for a fault that no stream of blocks explains. Pure.
//!
//! Such a fault gets one page, and the thread's next faults show what it is doing: going on from
//! there, which earns it whole blocks; stepping by a stride, which starts a [`Walk`]; or neither.

use std::collections::VecDeque;
use std::ops::Range;

use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES};

use super::walk::{MAX_PIECE_BYTES, Step, StripId, Walk};

/// How many faults are remembered: of all threads, and of each.
const MAX_STRAYS: usize = 512;
const STRAYS_OF_THREAD: usize = 16;
/// Rows that are closer than this use most of their pages, and are better served by blocks.
const LEAST_STRIDE_BYTES: u64 = 2 * PAGE_BYTES;
/// A thread that goes on from its last piece gets one that is this many times as large.
const GROWTH: u64 = 8;
/// How far from a piece a fault in a new block may be, and still count as going on from it.
const NEARBY_BYTES: u64 = 4 * PAGE_BYTES;
/// A walk over no more rows than this, that has moved this often, is better served by a stream of
/// blocks for each row. Its stride is then ignored for so many faults, while the streams form.
const FEW_ROWS: u64 = 32;
const LASTING_MOVES: u64 = 8;
const SHUNNED_FAULTS: u64 = 8 * FEW_ROWS;
const WALKS_OF_THREAD: usize = 4;
/// A walk is forgotten after this many faults elsewhere, and some more for each walk that there is.
const EXPIRY_TICKS: u64 = 256;

/// A fault, and what the view knows about its place.
#[derive(Clone, Copy)]
pub(super) struct Miss {
    pub(super) thread: u32,
    pub(super) offset: u64,
    /// Its page is being fetched already.
    pub(super) on_its_way: bool,
    /// The view has had its block before, and the program came back too late to find it.
    pub(super) revisited: bool,
}

/// What to fetch.
#[derive(Debug)]
pub(super) enum Fetch {
    Block,
    /// Pieces: for a walk's strip, or just one.
    Pieces(Option<StripId>, Step),
}

/// What a view can afford.
#[derive(Clone, Copy, Default)]
pub(super) struct Room {
    /// For all its pieces.
    pub(super) piece_bytes: u64,
    /// For blocks that it keeps behind the program.
    pub(super) trail_bytes: u64,
    /// Too many threads for each to have whole blocks. They sweep in pieces of this size instead.
    pub(super) crowd_piece_bytes: Option<u64>,
}

struct Stray {
    thread: u32,
    /// Where the thread faulted first, and what it has been given from there on.
    offset: u64,
    fetched: Range<u64>,
}

pub(super) struct Predictor {
    view: Range<u64>,
    /// Strides that are likely: those of the array's axes, and that of the last walk.
    axis_strides: Vec<u64>,
    last_stride: Option<i64>,
    strays: VecDeque<Stray>,
    walks: Vec<Walk>,
    strips: StripId,
    /// Where a walk turned out to be short enough for whole blocks.
    compact: Range<u64>,
    /// A stride that starts no walk, and until which tick.
    shunned: (u64, u64),
}

impl Predictor {
    pub(super) fn new(view: Range<u64>, axis_strides: Vec<u64>) -> Self {
        let (strays, walks) = Default::default();
        Self {
            view,
            axis_strides,
            last_stride: None,
            strays,
            walks,
            strips: 0,
            compact: 0..0,
            shunned: (0, 0),
        }
    }

    pub(super) fn walks(&self) -> &[Walk] {
        &self.walks
    }

    /// Whether one of the thread's walks explains a fault.
    pub(super) fn is_walking(&self, thread: u32, offset: u64) -> bool {
        self.find_walk(thread, offset).is_some()
    }

    pub(super) fn handle_miss(&mut self, miss: Miss, room: Room, now: u64) -> Fetch {
        if self.find_walk(miss.thread, miss.offset).is_none() {
            if self.compact.contains(&miss.offset) && room.crowd_piece_bytes.is_none() {
                return Fetch::Block;
            } else if let Some(fetch) = self.go_on(miss, room) {
                return fetch;
            }
            let (shunned, until) = self.shunned;
            let is_welcome = |&(stride, _): &(i64, i64)| {
                now > until || !stride.unsigned_abs().is_multiple_of(shunned)
            };
            let Some(stride) = self.find_stride(miss).filter(is_welcome) else {
                return self.add_stray(miss);
            };
            self.add_walk(miss, stride);
        }
        let (at, place) = self.find_walk(miss.thread, miss.offset).expect("it has a walk by now");
        let row_bytes = room.piece_bytes / self.walks.iter().map(Walk::rows).sum::<u64>().max(1);
        let (walk, strips) = (&mut self.walks[at], &mut self.strips);
        let next_strip = || {
            *strips += 1;
            *strips
        };
        let (extent, moves) = (walk.extent(), walk.moves);
        let mut step = walk.handle_fault(place, miss.on_its_way, row_bytes, next_strip);
        if (moves, walk.moves) == (0, 1) && extent.end - extent.start <= room.trail_bytes / 2 {
            self.walks.remove(at);
            self.compact = extent;
            return Fetch::Block;
        } else if walk.moves >= LASTING_MOVES
            && walk.rows() <= FEW_ROWS.min(room.trail_bytes / BLOCK_BYTES * 2 / 3)
        {
            self.shunned = (self.walks.remove(at).stride_bytes(), now + SHUNNED_FAULTS);
            return Fetch::Block;
        }
        (walk.active_at, step.demand) = (now, walk.piece_at(miss.offset));
        Fetch::Pieces(Some(walk.strip), step)
    }

    /// Forgets the walks that have stopped.
    pub(super) fn retire(&mut self, now: u64, walks_in_all: usize) {
        let expiry = EXPIRY_TICKS + 8 * walks_in_all as u64;
        self.walks.retain(|walk| now.saturating_sub(walk.active_at) < expiry);
    }

    pub(super) fn reset(&mut self) {
        self.walks.clear();
        self.strays.clear();
    }

    fn find_walk(&self, thread: u32, offset: u64) -> Option<(usize, (i64, i64))> {
        let own = self.walks.iter().enumerate().filter(|(_, walk)| walk.thread == thread);
        let located = own.filter_map(|(at, walk)| Some((at, walk.locate(offset)?)));
        located.min_by_key(|(_, (_, column))| column.abs())
    }

    /// Serves a thread that goes on from one of its last pieces, in either direction.
    ///
    /// A block that was revisited too late may be one of many rows, of which the program takes a
    /// short run each. So there it takes a longer run to earn whole blocks.
    fn go_on(&mut self, miss: Miss, room: Room) -> Option<Fetch> {
        let (gap, enough) = match miss.revisited {
            true => (PAGE_BYTES, MAX_PIECE_BYTES),
            false => (NEARBY_BYTES, GROWTH * PAGE_BYTES),
        };
        let own = self.strays.iter_mut().rev().filter(|stray| stray.thread == miss.thread);
        let stray = own.take(STRAYS_OF_THREAD).find(|Stray { fetched, .. }| {
            let around = fetched.start.saturating_sub(gap)..fetched.end + gap;
            around.contains(&miss.offset) && !fetched.contains(&miss.offset)
        })?;
        let len = stray.fetched.end - stray.fetched.start;
        if len >= enough && room.crowd_piece_bytes.is_none() {
            return Some(Fetch::Block);
        }
        let (page, bytes) = (
            page_at(miss.offset),
            (GROWTH * len).min(room.crowd_piece_bytes.unwrap_or(MAX_PIECE_BYTES)),
        );
        let run = match miss.offset < stray.fetched.start {
            true => page.end.saturating_sub(bytes).max(self.view.start)..page.end,
            false => page.start..(page.start + bytes).min(self.view.end),
        };
        // A run is served only to the end of its block.
        let block = miss.offset / BLOCK_BYTES * BLOCK_BYTES;
        let run = run.start.max(block)..run.end.min(block + BLOCK_BYTES);
        stray.fetched = stray.fetched.start.min(run.start)..stray.fetched.end.max(run.end);
        Some(Fetch::Pieces(None, Step { demand: run, ..Step::default() }))
    }

    /// The stride that explains a fault, and how many rows came before it. That takes four faults at
    /// equal distances, since three could be the planes of a stencil; or two, for a known stride.
    fn find_stride(&self, miss: Miss) -> Option<(i64, i64)> {
        let own = self.strays.iter().rev().filter(|stray| stray.thread == miss.thread);
        let back = |stray: &Stray| miss.offset.wrapping_sub(stray.offset) as i64;
        let distances: Vec<i64> = own.take(STRAYS_OF_THREAD).map(back).collect();
        // Kernels before 5.18 report only the page of a fault.
        let slack = if miss.offset.is_multiple_of(PAGE_BYTES) { PAGE_BYTES } else { 1 };
        let fits = |&stride: &i64, slack: u64| {
            let has = |rows: i64| distances.iter().any(|d| d.abs_diff(rows * stride) < slack);
            stride.unsigned_abs() >= LEAST_STRIDE_BYTES && (1..=3).all(has)
        };
        let of_axes = self.axis_strides.iter().flat_map(|&bytes| [bytes as i64, -(bytes as i64)]);
        let found = of_axes.into_iter().find(|stride| fits(stride, slack));
        let found = found.or_else(|| distances.iter().copied().find(|stride| fits(stride, 1)));
        found.map(|stride| (stride, 3)).or_else(|| {
            let (stride, &distance) = self.last_stride.zip(distances.first())?;
            (distance != 0 && distance % stride == 0).then_some((stride, 1))
        })
    }

    fn add_stray(&mut self, Miss { thread, offset, .. }: Miss) -> Fetch {
        if self.strays.len() == MAX_STRAYS {
            self.strays.pop_front();
        }
        self.strays.push_back(Stray { thread, offset, fetched: page_at(offset) });
        Fetch::Pieces(None, Step { demand: page_at(offset), ..Step::default() })
    }

    fn add_walk(&mut self, Miss { thread, offset, .. }: Miss, stride: (i64, i64)) {
        let own = || self.walks.iter().enumerate().filter(|(_, walk)| walk.thread == thread);
        if own().count() == WALKS_OF_THREAD
            && let Some((oldest, _)) = own().min_by_key(|(_, walk)| walk.active_at)
        {
            self.walks.remove(oldest);
        }
        let in_column =
            |stray: &Stray| stray.offset.abs_diff(offset).is_multiple_of(stride.0.unsigned_abs());
        self.strays.retain(|stray| stray.thread != thread || !in_column(stray));
        (self.strips, self.last_stride) = (self.strips + 1, Some(stride.0));
        self.walks.push(Walk::new((thread, self.strips), self.view.clone(), offset, stride));
    }
}

fn page_at(offset: u64) -> Range<u64> {
    let start = offset - offset % PAGE_BYTES;
    start..start + PAGE_BYTES
}
