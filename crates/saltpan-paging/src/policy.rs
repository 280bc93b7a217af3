//! The decisions of one connection's pager.

use std::ops::Range;

use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES};

use crate::budget::{Budget, Room, Want};
use crate::credit::Credit;
use crate::forecast::Forecast;
use crate::habits::Habits;
use crate::nest::Heading;
use crate::predictor::Predictor;
use crate::residency::{PageSet, PageSetId, Runs, State};
use crate::stream::{Reach, Stream};
use crate::view::{Diagnosis, RESIDENT_BLOCKS, View, ViewId, ViewInfo, ViewKind};
use crate::views::{Action, Ground, Views};

/// A guess that the program has not reached after this many faults was wrong.
const GUESS_TICKS: u64 = 128;
/// What writable views read ahead goes to the program's own memory. This covers 20 ms at 100 Gbit/s.
const MOST_COPIED_AHEAD_BYTES: u64 = 256 * BLOCK_BYTES;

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
/// After any `handle_*`, the caller drains [`Self::poll_action`] and [`Self::poll_eviction`]. Page sets
/// count from the moment that they are asked for, so it may have to evict before it can fetch.
pub struct Policy {
    budget: Budget,
    room: Room,
    views: Views,
    predictor: Predictor,
    habits: Habits,
    /// Counts faults, and the last at which a page set had to make room.
    now: u64,
    full_at: Option<u64>,
    /// How far the last sweep went in the last view that was closed.
    last_sweep_bytes: i64,
}

impl Policy {
    /// For a connection with no views yet.
    pub fn new(budget: Budget, room: Room) -> Self {
        let views = Views::new(Credit::new(budget.keep_bytes));
        let (predictor, habits, now, full_at, last_sweep_bytes) = Default::default();
        Self { budget, room, views, predictor, habits, now, full_at, last_sweep_bytes }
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
        self.views.fetch(
            id,
            first_block.into_iter().collect(),
            State::Guess(self.now),
            Ground::Demand,
        );
    }

    /// Takes in that a view's transaction has ended. It keeps nothing unless it is used again, apart
    /// from the last few small ones, which a program may be about to save.
    pub fn handle_end(&mut self, id: ViewId) {
        self.views.pass(id, self.predictor.forget(id));
        let view = self.views.get(id);
        self.habits.learn(view);
        (view.has_ended, view.reuse_bytes, view.unsent_share_bytes) = (true, 0, u64::MAX);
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

    /// Forgets a view and its page sets.
    pub fn handle_close(&mut self, id: ViewId) {
        self.predictor.forget(id);
        self.views.all.remove(&id).filter(|it| !it.has_ended).inspect(|it| self.habits.learn(it));
    }

    /// Takes in that all of a view is better kept, if it fits.
    pub fn handle_reuse(&mut self, id: ViewId) {
        self.views.get(id).expect_reuse();
    }

    /// Takes in a block that costs nothing to have. Returns its page set, unless some of it is held.
    pub fn handle_cached(&mut self, id: ViewId, block: Range<u64>) -> Option<PageSetId> {
        self.views.adopt(id, block)
    }

    /// Takes in where the program says that it will go next in a view.
    pub fn handle_forecast(&mut self, id: ViewId, forecast: Forecast) {
        self.views.get(id).forecast = forecast;
    }

    /// Forgets a page set that could not be fetched, or has been lost.
    pub fn handle_failure(&mut self, id: ViewId, page_set: PageSetId) {
        self.views.get(id).held.remove(page_set);
    }

    /// Takes in what views may hold from now on, and says what they could use.
    pub fn handle_room(&mut self, room: Room) -> Want {
        self.room = room;
        self.views.share_unsent(room.unsent_bytes);
        let Budget { ahead_bytes, piece_bytes, keep_bytes, .. } = self.budget;
        let streams = self.predictor.active(self.now).map(|stream| stream.wanted_bytes);
        let (windows, ahead) = streams.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        let streaming = (windows + ahead).min(piece_bytes.max(2 * ahead_bytes));
        let flowing = (self.views.sum(|view| view.trail_bytes) + streaming)
            .max((windows * 5 / 2).min(keep_bytes));
        let kept = self.views.share(self.budget, room.bytes);
        // Windows need next to no room beside views that are kept whole, and a node grants all or nothing.
        let beside = streaming.min(self.views.sum(View::bytes).saturating_sub(kept) + kept / 8);
        Want { flowing, most: (kept + beside).min(kept.max(keep_bytes)).max(flowing) }
    }

    /// Gives the program some bytes, and guesses nothing from that.
    pub fn handle_demand(&mut self, id: ViewId, bytes: &Range<u64>) {
        let pages = self.views.all[&id].around(bytes, PAGE_BYTES);
        let given = self.views.give(id, vec![pages.clone()], Ground::Demand);
        self.views.pass(id, given);
        for (run, page_set) in self.page_sets_in(id, pages).collect::<Vec<_>>() {
            if let Some(probe_bytes) = self.views.get(id).held.take_probe(page_set) {
                self.earn(id, run, probe_bytes);
                self.views.actions.push_back(Action::Show(id, page_set));
            }
        }
    }

    /// Gives the program some bytes, and what it is likely to need next.
    pub fn handle_access(&mut self, id: ViewId, access: &Access) {
        let (view, offset) = (self.views.get(id), access.bytes.start);
        if view.held.is_given(offset) {
            return self.handle_demand(id, &access.bytes);
        }
        self.now += 1;
        let begun = self.begin_sweep(id, access);
        let view = self.views.get(id);
        view.note_fault(access.thread);
        view.handle_miss(offset);
        let announced = view.forecast.advance(offset, self.room.bytes / 4, &view.info.offsets);
        if !announced.is_empty() {
            view.keep_pieces(self.room.bytes / 4);
            let given = self.give(id, offset, announced, Ground::Demand);
            return self.views.pass(id, given);
        }
        let is_mapped = |offset| view.held.is_given(offset);
        let continued = begun.or_else(|| {
            self.predictor.take_continued((id, access.thread, offset), &mut view.strides, is_mapped)
        });
        let pages = view.around(&access.bytes, PAGE_BYTES);
        self.earn(id, pages.clone(), pages.end - pages.start);
        let advanced = continued.and_then(|(stream, to)| self.advance(stream, to, access));
        let stream = advanced.or_else(|| self.start(id, access));
        self.handle_demand(id, &access.bytes);
        for (view, left) in self.predictor.put(stream, self.now) {
            self.views.pass(view, left);
        }
    }

    /// Takes in a fault that may be a thread's first in a new view, or its return to the start of one that
    /// it has swept. Returns the sweep that this is taken to begin, if any.
    fn begin_sweep(&mut self, id: ViewId, access: &Access) -> Option<(Stream, Heading)> {
        let view = &self.views.all[&id];
        let (is_near_start, start) =
            (view.is_near_start(access.bytes.start), view.info.offsets.start);
        if !view.has_faulted() {
            self.release_swept_views(access.thread);
        } else if is_near_start && view.is_done_with(access.thread) {
            self.habits.learn(view);
            self.views.pass(id, self.predictor.forget(id));
        } else {
            return None;
        }
        let view = self.views.get(id);
        (is_near_start && access.is_remote && self.habits.begins_sweep(view)).then(|| {
            view.strides.remember_extent(1, view.bytes() as i64);
            let stream = Stream::new(id, access.thread, &(start..start + 1), true);
            (stream, Heading { level: 0, backwards: false })
        })
    }

    /// The views that a thread has done with keep nothing, until their next fault.
    fn release_swept_views(&mut self, thread: u32) {
        let is_done = |view: &View| view.is_done_with(thread) && view.reuse_bytes == 0;
        let done = self.views.all.iter().filter(|(_, view)| is_done(view));
        for id in Vec::from_iter(done.map(|(&id, _)| id)) {
            self.views.pass(id, self.predictor.forget(id));
            self.habits.learn(self.views.get(id));
            self.views.get(id).trail_bytes = 0;
        }
    }

    /// Serves a fault that continues no stream, and returns the stream that it may be the start of.
    fn start(&mut self, id: ViewId, access: &Access) -> Option<Stream> {
        let offset = access.bytes.start;
        let (is_lost, has_credit) = (self.is_lost(id, offset), self.views.credit.bytes() > 0);
        let (view, passed) = (self.views.get(id), self.predictor.passed(id, offset));
        passed.inspect(|stream| view.note_lap(&stream.nest, offset, self.room.bytes));
        // A part of a window was never given if the node declined it, or another stream guessed it.
        let window = passed
            .filter(|_| has_credit && view.refault_at(offset).is_none())
            .and_then(|it| it.window_at(offset, &view.info.offsets));
        let is_new = window.is_none();
        let (runs, ground) = match window {
            Some(runs) => (runs, Ground::Probed),
            None => {
                (vec![view.handle_stray(&access.bytes, access.is_remote, is_lost)], Ground::Demand)
            }
        };
        let is_sweep = runs.first().is_some_and(|run| run.end - run.start > PAGE_BYTES);
        let given = self.give(id, offset, runs, ground);
        self.views.pass(id, given);
        is_new.then(|| Stream::new(id, access.thread, &access.bytes, is_sweep))
    }

    /// Grows a stream's nest by the window of a fault, and reads ahead of that. Ends the stream if
    /// it is wrong, or the least that it can grow by is too much: its loops are smaller than its nest.
    fn advance(&mut self, mut stream: Stream, heading: Heading, access: &Access) -> Option<Stream> {
        let (id, level, offset) = (stream.view, heading.level, access.bytes.start);
        // The thread has left its window. If it has not used most of that, the nest is not its loops'.
        let unused = self.probes_in(id, &stream.current);
        let is_wrong = unused > (stream.probes / 2).max(1);
        self.views.pass(id, std::mem::take(&mut stream.current));
        let (credit_bytes, is_lost) = (self.views.credit.bytes(), self.is_lost(id, offset));
        // A long sweep uses all of a block, so it may have one in the place of a page.
        let is_sweep = stream.nest.largest_stride() == 1;
        let block = self.views.all[&id].around(&access.bytes, BLOCK_BYTES);
        let takes_block = is_sweep
            && offset.abs_diff(stream.origin) >= BLOCK_BYTES / 2
            && self.page_sets_in(id, block).next().is_none();
        // A thread needs its window of each view, and some of the one before.
        let (threads, streams) = self.predictor.threads_and_views(&stream, self.now);
        let unsent_bytes = self.views.all[&id].unsent_share_bytes;
        let afforded_bytes =
            (self.room.bytes * 2 / 5).min(credit_bytes.min(unsent_bytes) / 2) / streams;
        let most_bytes = afforded_bytes.max(if takes_block { BLOCK_BYTES } else { PAGE_BYTES });
        let (index_bytes, stride) = (stream.nest.bytes_per_index(level), stream.nest.stride(level));
        // The least step, such as the next page of every row, may take more than that.
        let most_of_least = (self.room.bytes * 3 / 4 / threads).min(credit_bytes).max(most_bytes);
        if index_bytes * stream.nest.least_growth(level) as u64 > most_of_least
            || (level == 0 && index_bytes * PAGE_BYTES > self.room.bytes)
            || is_wrong
            || (is_lost && credit_bytes == 0 && !takes_block)
        {
            self.views.get(id).note_lap(&stream.nest, offset, self.room.bytes);
            return None;
        }
        // Guesses may take a quarter of the room, or whatever views have no use for.
        let kept_bytes = self.views.sum(|view| view.keep_bytes() + view.held.current_bytes);
        let spare_bytes = self.room.bytes.saturating_sub(kept_bytes).max(self.room.bytes / 4);
        let share_bytes = spare_bytes.min(credit_bytes / 2);
        let (window_bytes, ahead_bytes) = self.wanted_bytes(&stream, level, access.is_remote);
        // A sweep shares the room only with other readers. A window of many rows can take all of it.
        let readers = 1 + self.predictor.active(self.now).filter(|it| it.is_remote).count() as u64;
        let sharers = if is_sweep { streams.min(readers) } else { streams };
        let view = &self.views.all[&id];
        let reach = Reach {
            window_bytes: window_bytes.min(most_bytes),
            ahead_bytes: ahead_bytes.min(share_bytes / sharers),
            last_extent: view.strides.last_extent(stride),
        };
        let offsets = view.info.offsets.clone();
        let mut runs = stream.advance(heading, offset, reach, &offsets);
        if let ([window], true) = (&mut runs[..], is_sweep && afforded_bytes >= BLOCK_BYTES) {
            view.end_on_huge_page(window, heading.backwards);
        }
        let swept = runs.first().filter(|_| is_sweep).cloned();
        let ground = if is_sweep && !is_lost { Ground::Trusted } else { Ground::Probed };
        stream.current = self.give(id, offset, runs, ground);
        stream.probes = self.probes_in(id, &stream.current);
        self.views.get(id).handle_advance(&stream, level);
        let free_bytes =
            |views: &Views| share_bytes.saturating_sub(views.sum(|it| it.held.guess_bytes));
        while let Some(runs) = stream.guess(reach, free_bytes(&self.views), &offsets) {
            let guesses = self.views.fetch(id, runs, State::Guess(self.now), ground);
            let postponed = guesses.into_iter().filter(|_| swept.is_some());
            self.views.actions.extend(postponed.map(|it| Action::Postpone(id, it)));
        }
        if let Some(window) = swept {
            let view = self.views.get(id);
            view.note_swept(&window, stream.origin);
            let next = view.window_after(&window, reach.window_bytes, heading.backwards);
            let near =
                Vec::from_iter(self.page_sets_in(id, next).map(|it| Action::Hasten(id, it.1)));
            self.views.actions.extend(near);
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
        let info = &self.views.all[&stream.view].info;
        let is_copied = is_remote && info.kind != ViewKind::ReadOnly;
        let most_bytes = if is_copied { MOST_COPIED_AHEAD_BYTES } else { u64::MAX };
        let depth =
            (self.budget.ahead_bytes / self.room.programs).min(most_bytes) / (others as u64 + 1);
        let depth = depth.clamp(2 * BLOCK_BYTES, 128 * BLOCK_BYTES);
        // Each fault costs a thread's waking, and each row of a window a read of its own.
        let window = if is_remote { depth / 4 } else { (depth / 8).max(2 * BLOCK_BYTES) };
        let of_rows = if level == 0 { stream.nest.rows() * BLOCK_BYTES } else { BLOCK_BYTES };
        let window = window.max(of_rows).min(self.budget.keep_bytes * 2 / 5);
        // In no order, a stream is one patch. Its windows save faults, but what lies beyond is of no use.
        (window, if is_remote && !info.hints.random { depth.max(window) } else { 0 })
    }

    /// Shows the program some runs for a fault, and takes those for used that have no probes.
    fn give(&mut self, id: ViewId, offset: u64, runs: Runs, ground: Ground) -> Vec<PageSetId> {
        let runs = self.views.get(id).widen(runs);
        let (is_lost, given) = (self.is_lost(id, offset), self.views.give(id, runs, ground));
        let view = self.views.get(id);
        let page_sets = || given.iter().filter_map(|&page_set| view.held.get(page_set));
        let is_trusted =
            |it: &&PageSet| ground == Ground::Trusted || (ground == Ground::Probed && it.is_block);
        let used: Runs = page_sets().filter(is_trusted).flat_map(|it| it.runs.clone()).collect();
        view.refetched_bytes += if is_lost { page_sets().map(|it| it.bytes).sum() } else { 0 };
        used.into_iter().for_each(|run| self.earn(id, run.clone(), run.end - run.start));
        given
    }

    /// Takes in that a run was used, which stands for some bytes. If it was lost, only the sample can
    /// tell whether LRU would have fetched it again.
    fn earn(&mut self, id: ViewId, run: Range<u64>, bytes: u64) {
        let is_lost = self.is_lost(id, run.start);
        let is_refault = self.views.all[&id].held.refault_distance(run.start).is_some();
        let (missed_bytes, lru_bytes) = self.views.credit.replay(id, run, self.room.bytes);
        self.views.credit.earn(if is_lost { missed_bytes } else { bytes });
        lru_bytes.filter(|_| is_refault).inspect(|&bytes| self.views.get(id).limit_reuse(bytes));
    }

    /// How many of some page sets are probes that have not been used.
    fn probes_in(&self, id: ViewId, page_sets: &[PageSetId]) -> usize {
        let held = page_sets.iter().filter_map(|&page_set| self.views.all[&id].held.get(page_set));
        held.filter(|it| it.probe_bytes.is_some()).count()
    }

    /// Whether a page was evicted not long ago, and room is still short. Guesses may be to blame.
    fn is_lost(&self, id: ViewId, offset: u64) -> bool {
        let distance = self.views.all[&id].held.refault_distance(offset);
        self.full_at.is_some_and(|at| self.now - at < GUESS_TICKS)
            && distance.is_some_and(|it| it.bytes as u64 <= 4 * self.room.bytes)
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.views.actions.pop_front()
    }

    /// The next page set to evict, of those that `may_go`, which is told whether its room is needed. The
    /// page set is forgotten at once, unless the caller cannot `take` it after all.
    pub fn poll_eviction(
        &mut self,
        may_go: impl Fn(ViewId, PageSetId, bool) -> bool,
        take: impl FnOnce(ViewId, PageSetId) -> bool,
    ) -> Option<(ViewId, PageSetId)> {
        let is_full = self.is_over_room();
        let may_go = |id, page_set| may_go(id, page_set, is_full);
        let lifetime = GUESS_TICKS.max(8 * self.predictor.active(self.now).count() as u64);
        let mut victim = self.views.surplus(self.now.saturating_sub(lifetime), may_go);
        if is_full {
            self.full_at = Some(self.now);
            victim = victim.or_else(|| self.views.victim(may_go));
        } else if victim.is_none() && self.views.keep_too_much(self.room) {
            self.full_at = Some(self.now);
            victim = self.views.oldest(|view| view.awaits_commit(), may_go).map(|(_, it)| it);
        }
        let victim = victim.filter(|&(id, page_set)| take(id, page_set));
        victim.inspect(|&(id, page_set)| self.views.get(id).held.evict(page_set))
    }

    /// The last resort when nothing else can make room: lets the page sets go that one thread is in.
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

    /// For how many threads there is room, if each needs windows as large as any has a use for.
    pub fn threads_that_fit(&self) -> usize {
        // The room follows what is wanted, and threads that are held back want nothing.
        let room_bytes = self.room.bytes.max(self.budget.trail_bytes);
        (room_bytes * 2 / 5 / self.predictor.most_window_bytes_of_thread()).max(1) as usize
    }

    /// The runs that have any of some bytes of a view, with their page sets.
    pub fn page_sets_in(
        &self,
        id: ViewId,
        bytes: Range<u64>,
    ) -> impl Iterator<Item = (Range<u64>, PageSetId)> {
        self.views.all[&id].held.overlapping(bytes)
    }

    /// The offsets around some that are not held, out to the nearest page set on each side.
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

    /// Whether a view keeps every block that it is given.
    pub fn is_kept_whole(&self, id: ViewId) -> bool {
        self.views.all[&id].is_kept_whole()
    }

    /// For a large view of which all is to be kept: whether there is room for that.
    pub fn keeps_whole(&self, id: ViewId) -> Option<bool> {
        let view = &self.views.all[&id];
        (!view.is_small() && view.reuse_bytes >= view.bytes()).then(|| view.is_kept_whole())
    }

    /// Why a view makes the program slow, once that has cost it seconds.
    pub fn diagnosis(&self, id: ViewId) -> Option<Diagnosis> {
        self.views.all[&id].diagnosis()
    }
}
