//! The decisions of one connection's pager.

use std::ops::Range;

use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES};

use crate::budget::{Budget, Room, Want};
use crate::nest::Heading;
use crate::predictor::Predictor;
use crate::residency::{BatchId, Runs, State};
use crate::stream::{Reach, Stream};
use crate::view::{Diagnosis, RESIDENT_BLOCKS, Refault, View, ViewId, ViewInfo};
use crate::views::{Action, Views};
use crate::waste::Waste;

/// A window may be this large however short memory is, or no stream could start.
const LEAST_WINDOW_BYTES: u64 = 16 * PAGE_BYTES;
/// A guess that the program has not reached after this many faults was wrong.
const GUESS_TICKS: u64 = 128;

/// What a thread needs.
#[derive(Clone, Debug)]
pub struct Access {
    /// Which thread.
    pub thread: u32,
    /// The byte of a fault, or all that is to be copied.
    pub bytes: Range<u64>,
    /// Whether they take time to come, unlike zeros.
    pub is_remote: bool,
}

/// Decides what the views of one connection hold.
///
/// After any `handle_*`, the caller drains [`Self::poll_action`] and [`Self::poll_eviction`]. Batches
/// count from the moment that they are asked for, so it may have to evict before it can fetch.
pub struct Policy {
    budget: Budget,
    room: Room,
    views: Views,
    predictor: Predictor,
    waste: Waste,
    /// Counts faults, and the last at which a batch had to make room.
    now: u64,
    full_at: Option<u64>,
    /// How far the last sweep went in the last view that was closed.
    last_sweep_bytes: i64,
}

impl Policy {
    /// For a connection with no views yet.
    pub fn new(budget: Budget, room: Room) -> Self {
        let (views, predictor, waste, now, full_at, last_sweep_bytes) = Default::default();
        Self { budget, room, views, predictor, waste, now, full_at, last_sweep_bytes }
    }

    /// Takes in a new view.
    pub fn handle_open(&mut self, id: ViewId, info: ViewInfo) {
        self.views.all.insert(id, View::new(info, self.budget));
        let view = self.views.get(id);
        let is_swept = view.info.hints.sweeps > 1;
        view.strides
            .remember_extent(1, if is_swept { view.bytes() as i64 } else { self.last_sweep_bytes });
        let start = view.info.offsets.start;
        let first_block = is_swept.then(|| view.around(&(start..start + 1), BLOCK_BYTES));
        self.views.fetch(id, first_block.into_iter().collect(), State::Guess(self.now), false);
    }

    /// Takes in that a view's transaction has ended. It keeps nothing unless it is used again, apart
    /// from the last few small ones, which a program may be about to save.
    pub fn handle_end(&mut self, id: ViewId) {
        self.views.pass(id, self.predictor.forget(id));
        let view = self.views.get(id);
        (view.has_ended, view.reuse_bytes) = (true, 0);
        if !view.is_small() {
            (view.trail_bytes, self.last_sweep_bytes) =
                (0, view.strides.last_extent(1).min(32 * BLOCK_BYTES as i64));
        }
        let mut lingering_bytes = 0;
        for view in self.views.all.values_mut().rev().filter(|it| it.has_ended && it.is_small()) {
            lingering_bytes += view.bytes();
            view.trail_bytes *= u64::from(lingering_bytes <= RESIDENT_BLOCKS * BLOCK_BYTES);
        }
    }

    /// Forgets a view and its batches.
    pub fn handle_close(&mut self, id: ViewId) {
        self.predictor.forget(id);
        self.views.all.remove(&id);
    }

    /// Takes in that all of a view is better kept, if it fits.
    pub fn handle_reuse(&mut self, id: ViewId) {
        self.views.get(id).expect_reuse();
    }

    /// Forgets a batch that could not be fetched, or has been lost.
    pub fn handle_failure(&mut self, id: ViewId, batch: BatchId) {
        self.views.get(id).held.remove(batch);
    }

    /// Takes in what views may hold from now on, and says what they could use.
    pub fn handle_room(&mut self, room: Room) -> Want {
        self.room = room;
        let Budget { ahead_bytes, piece_bytes, keep_bytes, .. } = self.budget;
        let streams = self.predictor.active(self.now).map(|stream| stream.wanted_bytes);
        let (windows, ahead) = streams.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        let streaming = (windows + ahead).min(piece_bytes.max(2 * ahead_bytes));
        let flowing = (self.views.sum(|view| view.trail_bytes) + streaming)
            .max((windows * 5 / 2).min(keep_bytes));
        let kept = self.views.share(self.budget, room.bytes);
        Want { flowing, most: (kept + streaming).min(kept.max(keep_bytes)).max(flowing) }
    }

    /// Gives the program some bytes, and guesses nothing from that.
    pub fn handle_demand(&mut self, id: ViewId, bytes: &Range<u64>) {
        let given = self.views.give(id, vec![self.views.all[&id].around(bytes, PAGE_BYTES)], false);
        self.views.pass(id, given);
    }

    /// Gives the program some bytes, and what it is likely to need next.
    pub fn handle_access(&mut self, id: ViewId, access: &Access) {
        let (view, offset) = (self.views.get(id), access.bytes.start);
        if view.held.is_given(offset) {
            return;
        }
        self.now += 1;
        let refault = view.handle_miss(offset);
        let is_mapped = |offset| view.held.is_given(offset);
        let continued = self.predictor.take_continued(
            (id, access.thread, offset),
            &mut view.strides,
            is_mapped,
        );
        let advanced = continued.and_then(|(stream, to)| self.advance(stream, to, access, refault));
        let stream = advanced.or_else(|| self.start(id, access, refault));
        self.handle_demand(id, &access.bytes);
        for (view, left) in self.predictor.put(stream, self.now) {
            self.views.pass(view, left);
        }
    }

    /// Serves a fault that continues no stream, and returns the stream that it may be the start of.
    fn start(&mut self, id: ViewId, access: &Access, refault: Option<Refault>) -> Option<Stream> {
        let (view, offset) = (self.views.get(id), access.bytes.start);
        let passed = self.predictor.passed(id, offset);
        passed.inspect(|stream| view.note_lap(&stream.nest, offset, self.room.bytes));
        // A part of a window was never given if the node declined it, or another stream guessed it.
        let window = passed
            .filter(|_| refault.is_none())
            .and_then(|it| it.window_at(offset, &view.info.offsets));
        let is_new = window.is_none() && !view.info.hints.random;
        let runs =
            window.unwrap_or_else(|| vec![view.handle_stray(&access.bytes, access.is_remote)]);
        let is_sweep = runs.first().is_some_and(|run| run.end - run.start > PAGE_BYTES);
        let given = self.give(id, runs, refault);
        self.views.pass(id, given);
        is_new.then(|| Stream::new(id, access.thread, &access.bytes, is_sweep))
    }

    /// Grows a stream's nest by the window of a fault, and reads ahead of that. Ends the stream if
    /// the least that it can grow by is too much: its loops are smaller than its nest.
    fn advance(
        &mut self,
        mut stream: Stream,
        heading: Heading,
        access: &Access,
        refault: Option<Refault>,
    ) -> Option<Stream> {
        let (id, level, offset) = (stream.view, heading.level, access.bytes.start);
        self.views.pass(id, std::mem::take(&mut stream.current));
        // A thread needs its window of each view, and some of the one before.
        let (threads, streams) = self.predictor.threads_and_views(&stream, self.now);
        let most_bytes =
            (self.waste.scale(self.room.bytes * 2 / 5) / streams).max(LEAST_WINDOW_BYTES);
        let (index_bytes, stride) = (stream.nest.bytes_per_index(level), stream.nest.stride(level));
        // All the rows of a walk need their next pages, however little else is left.
        let most_of_rows =
            if level == 0 { self.waste.scale(self.room.bytes * 3 / 4) / threads } else { 0 };
        if index_bytes * stream.nest.least_growth(level) as u64 > most_bytes.max(most_of_rows)
            || (level == 0 && index_bytes * PAGE_BYTES > self.room.bytes)
        {
            self.views.get(id).note_lap(&stream.nest, offset, self.room.bytes);
            return None;
        }
        // Guesses may take a quarter of the room, or whatever views have no use for.
        let kept_bytes = self.views.sum(|view| view.keep_bytes() + view.held.current_bytes);
        let share_bytes =
            self.waste.scale(self.room.bytes.saturating_sub(kept_bytes).max(self.room.bytes / 4));
        let (window_bytes, ahead_bytes) = self.wanted_bytes(&stream, level, access.is_remote);
        let (view, is_believed) = (&self.views.all[&id], self.waste.is_low());
        let reach = Reach {
            window_bytes: window_bytes.min(most_bytes),
            ahead_bytes: ahead_bytes.min(share_bytes / streams),
            growth: self.waste.growth(),
            last_extent: if is_believed { view.strides.last_extent(stride) } else { 0 },
        };
        let offsets = view.info.offsets.clone();
        let runs = stream.advance(heading, offset, reach, &offsets);
        stream.current = self.give(id, runs, refault);
        self.views.get(id).handle_advance(&stream, level);
        let free_bytes =
            |views: &Views| share_bytes.saturating_sub(views.sum(|it| it.held.guess_bytes));
        while let Some(runs) = stream.guess(reach, free_bytes(&self.views), &offsets) {
            self.views.fetch(id, runs, State::Guess(self.now), refault.is_some());
        }
        let past_bytes = stream.nest.extent(level).max(stream.expected) as u64 * index_bytes;
        stream.wanted_bytes =
            (window_bytes.min(past_bytes.max(BLOCK_BYTES)), ahead_bytes.min(2 * past_bytes));
        (stream.is_remote, stream.moved_at) = (access.is_remote, self.now);
        stream.join_levels();
        Some(stream)
    }

    /// How large a stream's windows should be, and how much it should read ahead.
    fn wanted_bytes(&self, stream: &Stream, level: usize, is_remote: bool) -> (u64, u64) {
        let others = self.predictor.active(self.now).filter(|it| it.is_remote == is_remote).count();
        let depth = self.budget.ahead_bytes / self.room.programs / (others as u64 + 1);
        let depth = depth.clamp(2 * BLOCK_BYTES, 128 * BLOCK_BYTES);
        // Each fault costs a thread's waking, and each row of a window a read of its own.
        let window = if is_remote { depth / 4 } else { (depth / 8).max(2 * BLOCK_BYTES) };
        let of_rows = if level == 0 { stream.nest.rows() * BLOCK_BYTES } else { BLOCK_BYTES };
        let window = window.max(of_rows).min(self.budget.keep_bytes * 2 / 5);
        (window, if is_remote { depth.max(window) } else { 0 })
    }

    /// Shows the program some runs, and counts them as useful or wasted.
    fn give(&mut self, id: ViewId, runs: Runs, refault: Option<Refault>) -> Vec<BatchId> {
        let given = self.views.give(id, runs, refault.is_some());
        let bytes =
            given.iter().filter_map(|&it| self.views.all[&id].held.get(it)).map(|it| it.bytes);
        let was_full = self.full_at.is_some_and(|at| self.now - at < GUESS_TICKS);
        let is_wasted = was_full && refault.is_some_and(|it| self.waste.may_explain(it.shortfall));
        let bytes = bytes.sum();
        self.waste.add(bytes, is_wasted, self.room.bytes);
        self.views.get(id).refetched_bytes += if was_full && refault.is_some() { bytes } else { 0 };
        given
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.views.actions.pop_front()
    }

    /// The next batch to evict, of those that `may_go`, which is told whether its room is needed. The
    /// batch is forgotten at once.
    pub fn poll_eviction(
        &mut self,
        may_go: impl Fn(ViewId, BatchId, bool) -> bool,
    ) -> Option<(ViewId, BatchId)> {
        let is_full = self.is_over_room();
        let may_go = |id, batch| may_go(id, batch, is_full);
        let lifetime = GUESS_TICKS.max(8 * self.predictor.active(self.now).count() as u64);
        let mut victim = self.views.surplus(self.now.saturating_sub(lifetime), may_go);
        if is_full {
            self.full_at = Some(self.now);
            victim = victim.or_else(|| self.views.victim(may_go));
        }
        let view = self.views.get(victim?.0);
        let evicted = view.held.evict(victim?.1)?;
        if matches!(evicted.state, State::Guess(_)) && !view.has_ended {
            self.waste.add(evicted.bytes, true, self.room.bytes);
        }
        victim
    }

    /// The last resort when nothing else can make room: lets the batches go that one thread is in.
    /// Says whether there were any.
    pub fn handle_no_victim(&mut self) -> bool {
        self.predictor
            .take_oldest_current()
            .map(|(view, left)| self.views.pass(view, left))
            .is_some()
    }

    /// Whether more is held or asked for than there is room for.
    pub fn is_over_room(&self) -> bool {
        self.views.are_over(self.room)
    }

    /// For how many threads there is room, if each needs a page or two of as many rows as any has.
    pub fn threads_that_fit(&self) -> usize {
        (self.room.bytes / (2 * PAGE_BYTES * self.predictor.most_rows_of_thread())).max(1) as usize
    }

    /// The runs that have any of some bytes of a view, with their batches.
    pub fn batches_in(
        &self,
        id: ViewId,
        bytes: Range<u64>,
    ) -> impl Iterator<Item = (Range<u64>, BatchId)> {
        self.views.all[&id].held.overlapping(bytes)
    }

    /// The offsets around some that are not held, out to the nearest batch on each side.
    pub fn gap_around(&self, id: ViewId, offsets: &Range<u64>) -> Range<u64> {
        let view = &self.views.all[&id];
        view.around(&view.held.gap_around(offsets, view.info.offsets.end), PAGE_BYTES)
    }

    /// Whether the page at an offset is not held, but was lately.
    pub fn is_refault(&self, id: ViewId, offset: u64) -> bool {
        let view = &self.views.all[&id];
        !view.held.is_given(offset) && view.refault_at(offset).is_some()
    }

    /// Whether a view is small, and kept whole as a matter of course.
    pub fn is_resident(&self, id: ViewId) -> bool {
        self.views.all[&id].is_small() && self.views.all[&id].is_kept_whole()
    }

    /// Why a view makes the program slow, once that has cost it seconds.
    pub fn diagnosis(&self, id: ViewId) -> Option<Diagnosis> {
        self.views.all[&id].diagnosis()
    }
}
