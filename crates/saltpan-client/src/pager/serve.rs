//! The pager's loop: takes in events, then serves faults, sheds memory and reads ahead.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, SyncSender};
use std::time::{Duration, Instant};

use saltpan_proto::PAGE_BYTES;
use saltpan_proto::local::{Reply, ToNode};

use super::backing::Backing;
use super::budget::{self, Budget, Shares};
use super::event::{BlockRef, Event};
use super::frames::{Answered, Frames};
use super::pieces::Batch;
use super::predictor::Fetch;
use super::stalls::{StallClock, Stalls};
use super::threads::{Futile, Place, Threads};
use super::turns::Turns;
use super::window::{Pin, Window};
use crate::link::Link;
use crate::memory::Slot;
use crate::trap::Fault;
use crate::{BLOCK_BYTES, Error, Result, background};

/// Fewer threads that lack memory take turns. More are given pieces, and all run at once.
const CROWD_THREADS: usize = 6;
/// How soon to look again when only time can make room.
const RECHECK: Duration = Duration::from_micros(500);

/// A thread that is stopped in a fault.
struct Waiter {
    at: BlockRef,
    offset: u64,
    fetch: Fetch,
    fault: Fault,
}

pub(super) struct Server {
    link: Arc<Link>,
    stalls: Arc<Stalls>,
    events: Sender<Event>,
    budget: Budget,
    windows: BTreeMap<u64, Window>,
    /// The threads that are stopped in a fault, in order of arrival.
    waiting: Vec<Waiter>,
    threads: Threads,
    turns: Turns,
    /// Calls of closed views that are still to be answered.
    orphans: usize,
    /// How many slots of pieces the node was last told of.
    private_slots: u32,
    /// Many threads have pushed out each other's blocks, and are still at work.
    is_crowded: bool,
    stall_clock: StallClock,
    /// A slow program is told why, once.
    has_warned: bool,
    /// The clock of streams and trails. It ticks once for each fault, but only once for each strip of a
    /// walk, and once for each pin of one block.
    now: u64,
}

impl Server {
    pub(super) fn new(link: Arc<Link>, stalls: Arc<Stalls>, events: Sender<Event>) -> Self {
        Self {
            budget: Budget::new(link.memory.node_slots),
            link,
            stalls,
            events,
            windows: BTreeMap::new(),
            waiting: Vec::new(),
            threads: Threads::default(),
            turns: Turns::default(),
            orphans: 0,
            private_slots: 0,
            is_crowded: false,
            stall_clock: StallClock::default(),
            has_warned: false,
            now: 0,
        }
    }

    pub(super) fn run(mut self, inbox: &Receiver<Event>) {
        let mut unfinished = false;
        loop {
            let first =
                if unfinished { inbox.recv_timeout(RECHECK).ok() } else { inbox.recv().ok() };
            for event in first.into_iter().chain(inbox.try_iter()) {
                if matches!(event, Event::Stop) {
                    return self.link.close();
                }
                self.handle(event);
            }
            unfinished = self.step();
        }
    }

    fn handle(&mut self, event: Event) {
        if let Event::Fault { view, .. } | Event::Pin { view, .. } = event {
            self.begin_wait(view);
        }
        match event {
            Event::Open { view, span, spec } => {
                let (events, range) = (self.events.clone(), spec.range.clone());
                let frames = Frames::new(Backing::new((view, events), span, range, spec.backdrop));
                self.windows.insert(view, Window::new(frames, spec, self.budget.trail, self.now));
            }
            Event::Fault { view, fault } => self.handle_fault(view, fault),
            Event::Answer { block, reply, slot } => self.handle_answer(block, reply, slot),
            Event::Gathered { view, batch, reply } => self.handle_gathered(view, batch, reply),
            Event::Scattered { view, number, reply } => match self.windows.get_mut(&view) {
                Some(Window { pieces, frames, .. }) => {
                    pieces.pieces.handle_scattered(&mut frames.backing, number, reply);
                }
                None => self.orphans -= 1,
            },
            Event::Pin { view, pin, blocks, done } => self.handle_pin(view, pin, blocks, done),
            Event::Unpin { view, pin } => drop(self.window(view).pins.remove(&pin)),
            Event::Freeze { view, flushed } => self.window(view).freeze(flushed),
            Event::Checkpoint { view, saved } => self.window(view).checkpoint(saved),
            Event::CopyStored { block: at, reply } => match self.windows.get_mut(&at.view) {
                Some(window) => window.frames.handle_copy_stored(at.block, reply),
                None => self.orphans -= 1,
            },
            Event::Close { view } => self.handle_close(view),
            Event::CatchUp(caught_up) => drop(caught_up.try_send(())),
            Event::RoomChanged | Event::Stop => {}
        }
    }

    fn window(&mut self, view: u64) -> &mut Window {
        self.windows.get_mut(&view).expect("a view's events come before its closing")
    }

    /// A pin that was interrupted may have left failures behind, which are not the next waiter's.
    fn begin_wait(&mut self, view: u64) {
        if let Some(window) = self.windows.get_mut(&view)
            && window.pins.values().all(|pin| pin.done.is_none())
            && self.waiting.iter().all(|waiter| waiter.at.view != view)
        {
            window.forget_failures();
        }
    }

    fn handle_close(&mut self, view: u64) {
        if let Some(window) = self.windows.remove(&view) {
            self.orphans += window.calls();
            window.frames.close();
        }
        let dangling = self.waiting.extract_if(.., |waiter| waiter.at.view == view);
        for Waiter { fault, .. } in dangling {
            self.threads.handle_waking(fault.thread);
            fault.disown();
        }
    }

    fn handle_fault(&mut self, view: u64, fault: Fault) {
        let Some(window) = self.windows.get_mut(&view) else { return fault.disown() };
        let offset = window.frames.backing.offset_of(fault.address);
        let block = offset / BLOCK_BYTES;
        // Once is a race with the mapping. Twice is an access that the mapping forbids.
        if fault.may_be_forbidden()
            && let Some(mapping) = (window.frames.mapping_of(block))
                .or_else(|| window.pieces.pieces.installation_at(offset).map(|serial| !serial))
            && self
                .threads
                .handle_futile(fault.thread, Futile { address: fault.address, view, mapping })
        {
            background::complain(&format!("the view of {} is read-only", window.describe(block)));
            return fault.disown();
        }
        let (fetch, refault) = window.handle_fault(fault.thread, offset, self.now + 1);
        self.stalls.count_fault(refault);
        if !self.has_warned
            && let Some(diagnosis) = window.diagnosis()
        {
            self.has_warned = true;
            background::complain(&diagnosis);
        }
        let (page, lost_row, is_news) = match &fetch {
            Fetch::Block => (None, false, true),
            Fetch::Pieces(strip, step) => {
                let page = offset - offset % PAGE_BYTES;
                (Some(page), step.refault, strip.is_none() || !step.kept.is_empty())
            }
        };
        self.now += u64::from(is_news);
        let at = BlockRef { view, block };
        let again = self.threads.handle_fault(fault.thread, (at, page));
        self.turns.handle_fault(fault.thread, again || lost_row, Instant::now());
        self.waiting.push(Waiter { at, offset, fetch, fault });
    }

    fn handle_pin(
        &mut self,
        view: u64,
        pin: u64,
        blocks: Range<u64>,
        done: SyncSender<Result<()>>,
    ) {
        self.window(view)
            .pins
            .insert(pin, Pin { blocks: blocks.clone(), done: Some(done.clone()) });
        if budget::pinned_slots(self.windows.values()) > self.budget.pin_slots {
            self.window(view).pins.remove(&pin);
            let most_mib = (self.budget.pin_slots * BLOCK_BYTES) >> 20;
            let problem =
                format!("at most {most_mib} MiB can be pinned at once; pin less at a time");
            let _ = done.try_send(Err(Error::BadValue(problem)));
        } else if blocks.end - blocks.start == 1 {
            // Copy calls on a view pin block after block, and deserve read-ahead too.
            self.now += 1;
            let now = self.now;
            self.window(view).handle_touch(blocks.start, now);
        }
    }

    fn handle_answer(&mut self, at: BlockRef, reply: Result<Reply>, slot: Option<Slot>) {
        let Some(window) = self.windows.get_mut(&at.view) else {
            self.orphans -= 1;
            if let Ok(Reply::Lent { slot }) = reply {
                self.link.tell(&ToNode::GiveBackUnused { slots: vec![slot] });
            }
            return;
        };
        let wanted =
            window.is_pinned(at.block) || self.waiting.iter().any(|waiter| waiter.at == at);
        let answered = window.frames.handle_answer(at.block, reply, slot, wanted);
        window.handle_settled(at.block, self.now);
        match answered {
            Answered::Arrived => window.forget_failures(),
            Answered::Stored => {}
            Answered::NotFetched { ahead, error } => {
                if let Some(error) = window.handle_not_fetched(ahead, error) {
                    self.give_up(at, &error);
                }
            }
        }
    }

    fn handle_gathered(&mut self, view: u64, mut batch: Batch, reply: Result<Reply>) {
        let Some(window) = self.windows.get_mut(&view) else { return self.orphans -= 1 };
        match window.pieces.handle_gathered(&window.frames.backing, &mut batch, reply) {
            Ok(()) => window.forget_failures(),
            Err(error) => {
                if let Some(error) = window.handle_not_fetched(batch.ahead, Some(error)) {
                    self.give_up(
                        BlockRef { view, block: batch.runs[0].start / BLOCK_BYTES },
                        &error,
                    );
                }
            }
        }
    }

    /// Fails whoever needs a block: a pin with the error, and a thread with SIGBUS.
    fn give_up(&mut self, at: BlockRef, error: &Error) {
        let Some(window) = self.windows.get_mut(&at.view) else { return };
        window.pins.retain(|_, pin| {
            let failed = pin.done.take_if(|_| pin.blocks.contains(&at.block));
            failed.map(|done| done.try_send(Err(error.clone()))).is_none()
        });
        for (nth, Waiter { fault, .. }) in self.waiting.extract_if(.., |w| w.at == at).enumerate() {
            if nth == 0 {
                background::complain(&format!(
                    "cannot reach {}: {error}",
                    window.describe(at.block)
                ));
            }
            window.frames.poison(fault.address);
            self.threads.handle_waking(fault.thread);
            fault.resume();
        }
    }

    /// Does what can be done now, the most urgent first. Says whether there is more that no event
    /// will announce.
    fn step(&mut self) -> bool {
        if self.link.check().is_err() {
            self.release_cache();
        }
        self.serve_waiters();
        let room = self.link.memory.room_for_views();
        let mut windows: Vec<_> = self.windows.values_mut().collect();
        let budget = self.budget.among(self.link.memory.streaming_programs());
        self.is_crowded &= self.threads.len() >= CROWD_THREADS;
        let shares =
            budget.share(&mut windows, room, (self.threads.len(), self.is_crowded), self.now);
        self.report(&shares);
        let is_stalled = |thread| self.waiting.iter().any(|waiter| waiter.fault.thread == thread);
        let queued = self.turns.poll(shares.seats, is_stalled, Instant::now());
        self.is_crowded |= queued;
        self.fetch_demanded(&shares);
        self.map_ahead();

        let walks = self.windows.values().map(|w| w.pieces.predictor.walks().len()).sum();
        for window in self.windows.values_mut() {
            window.streams.retire(self.now, window.reach, |block| window.frames.is_mapped(block));
            window.pieces.predictor.retire(self.now, walks);
            if window.whole {
                window.pieces.reset();
            }
            window.continue_saving(shares.most_calls);
        }
        self.read_ahead(&shares);
        let guarded = self.threads.guarded();
        // What is evicted now may be granted room a moment later.
        let unshed = self.link.memory.is_room_in_doubt(room)
            || (self.move_pieces(&guarded) | self.shed(&shares, &guarded));
        let starved = self.fetch_demanded(&shares);
        self.read_ahead(&shares);
        self.report(&shares);
        self.link.flush();
        unshed || starved || queued
    }

    /// Lets go of a dead node's cache. Small views and pins keep copies; the rest is lost with it.
    fn release_cache(&mut self) {
        for window in self.windows.values_mut() {
            let mut lent = window.frames.lent();
            lent.retain(|&block| {
                !((window.resident || window.is_pinned(block)) && window.frames.copy_lent(block))
            });
            window.evict(&lent);
        }
        let is_unused = self.windows.values().all(|window| window.frames.borrowed == 0);
        if is_unused && self.link.memory.cache.get().is_ok() {
            self.link.memory.cache.close();
        }
    }

    fn report(&mut self, shares: &Shares) {
        let borrowed: usize = self.windows.values().map(|window| window.frames.borrowed).sum();
        let piece_bytes: u64 = self.windows.values().map(|w| w.pieces.pieces.bytes()).sum();
        let slots = (piece_bytes / BLOCK_BYTES) as u32;
        // A slot more or less comes and goes with every batch.
        if slots.abs_diff(self.private_slots) > 1 || (slots == 0 && self.private_slots > 0) {
            self.private_slots = slots;
            self.link.tell(&ToNode::Private { slots });
        }
        self.link.report_views(shares.want, borrowed as u32 + slots);
    }

    /// Lets the threads and pins go on whose blocks or pieces have arrived.
    fn serve_waiters(&mut self) {
        let windows = &mut self.windows;
        let has_arrived = |Waiter { at, offset, .. }: &mut Waiter| {
            windows.get_mut(&at.view).is_some_and(|window| {
                window.frames.map([at.block]);
                window.frames.is_mapped(at.block)
                    || window.pieces.pieces.installation_at(*offset).is_some()
            })
        };
        for mut waiter in self.waiting.extract_if(.., has_arrived).collect::<Vec<_>>() {
            self.window(waiter.at.view).expect_rest(&mut waiter.fetch, waiter.offset);
            self.stalls.count_wait(waiter.fault.since.elapsed());
            if let Some(stalled) = self.stall_clock.handle_wait(waiter.fault.since..Instant::now())
            {
                self.link.tell(&ToNode::Stalled { us: stalled.as_micros() as u64 });
            }
            self.threads.handle_waking(waiter.fault.thread);
            waiter.fault.resume();
        }
        for window in self.windows.values_mut() {
            for pin in window.pins.values_mut().filter(|pin| pin.done.is_some()) {
                window.frames.map(pin.blocks.clone());
                if pin.blocks.clone().all(|block| window.frames.is_mapped(block)) {
                    let _ = pin.done.take().map(|done| done.try_send(Ok(())));
                }
            }
            window.frames.populate(self.threads.threading());
        }
    }

    /// The blocks that threads and pins wait for, and that are not on their way.
    fn demanded(&self) -> Vec<BlockRef> {
        let pinned = self.windows.iter().flat_map(|(&view, window)| {
            let pins = window.pins.values().filter(|pin| pin.done.is_some());
            pins.flat_map(|pin| pin.blocks.clone()).map(move |block| BlockRef { view, block })
        });
        let mut seen = HashSet::new();
        let is_served =
            |w: &&Waiter| matches!(w.fetch, Fetch::Block) && !self.turns.holds_back(w.fault.thread);
        let all = self.waiting.iter().filter(is_served).map(|waiter| waiter.at).chain(pinned);
        all.filter(|at| !self.windows[&at.view].frames.holds(at.block) && seen.insert(*at))
            .collect()
    }

    /// The blocks that streams will want, the nearest first.
    fn expected(&self, shares: &Shares) -> Vec<BlockRef> {
        let missing = self.windows.iter().flat_map(|(&view, window)| {
            let missing = window.missing_ahead(shares.busy_since);
            missing.map(move |(steps, block)| (steps, BlockRef { view, block }))
        });
        let mut missing: Vec<_> = missing.collect();
        missing.sort_unstable();
        let mut seen = HashSet::new();
        missing.into_iter().map(|(_, at)| at).filter(|at| seen.insert(*at)).collect()
    }

    fn held(&self) -> usize {
        self.orphans + self.windows.values().map(|window| window.frames.len()).sum::<usize>()
    }

    /// How many more fetches can start now.
    fn free_slots(&self, shares: &Shares) -> usize {
        let fetching: usize = self.windows.values().map(|window| window.frames.fetching).sum();
        shares.limit.saturating_sub(self.held()).min(shares.most_calls.saturating_sub(fetching))
    }

    /// Starts to fetch the blocks that are waited for. Says whether some must wait longer.
    fn fetch_demanded(&mut self, shares: &Shares) -> bool {
        let (demanded, now) = (self.demanded(), self.now);
        let mut unserved = self.fetch_demanded_pieces();
        for &at in &demanded {
            if self.free_slots(shares) == 0 || self.window(at.view).is_backing_off() {
                unserved = true;
            } else if let Err(error) = self.window(at.view).fetch(at.block, false, now) {
                self.give_up(at, &error);
            }
        }
        if !self.waiting.is_empty() || !demanded.is_empty() {
            self.link.flush();
            self.serve_waiters();
        }
        unserved
    }

    /// Likewise for pieces.
    fn fetch_demanded_pieces(&mut self) -> bool {
        let (mut unserved, mut failures) = (false, Vec::new());
        for Waiter { at, offset, fetch, fault } in &mut self.waiting {
            let window = self.windows.get_mut(&at.view).expect("a closed view has no waiters");
            if matches!(fetch, Fetch::Block) || self.turns.holds_back(fault.thread) {
                continue;
            }
            window.expect_rest(fetch, *offset);
            if let Fetch::Pieces(strip, step) = fetch
                && !window.pieces.pieces.holds(*offset)
            {
                let run = (step.demand.clone(), *strip);
                if window.is_backing_off() {
                    unserved = true;
                } else if let Err(error) =
                    window.pieces.demand(&mut window.frames, run, *offset, self.now)
                {
                    failures.push((*at, error));
                }
            }
        }
        failures.into_iter().for_each(|(at, error)| self.give_up(at, &error));
        unserved
    }

    /// Fetches pieces ahead, and evicts those that must go. Says whether more must go.
    fn move_pieces(&mut self, guarded: &BTreeSet<Place>) -> bool {
        let mut unshed = false;
        for (&view, Window { pieces, frames, .. }) in &mut self.windows {
            let is_guarded = |piece: &Range<u64>| {
                let at = BlockRef { view, block: piece.start / BLOCK_BYTES };
                guarded.range((at, Some(piece.start))..(at, Some(piece.end))).next().is_some()
            };
            pieces.read_ahead(frames, &is_guarded, self.now);
            unshed |= pieces.shed(frames, &is_guarded);
        }
        unshed
    }

    fn read_ahead(&mut self, shares: &Shares) {
        if !self.demanded().is_empty() {
            return;
        }
        let (now, free) = (self.now, self.free_slots(shares));
        let expected = if free == 0 { Vec::new() } else { self.expected(shares) };
        for at in expected.iter().take(free) {
            // If the program does come to this block, it hears of the failure then.
            let _ = self.window(at.view).fetch(at.block, true, now);
        }
        if !expected.is_empty() {
            self.link.flush();
            self.map_ahead();
        }
    }

    fn map_ahead(&mut self) {
        let threading = self.threads.threading();
        self.windows.values_mut().for_each(|window| window.map_ahead(threading));
    }

    /// Evicts what windows have moved past, and then what must go to stay within the limit. Says
    /// whether more must go.
    fn shed(&mut self, shares: &Shares, guarded: &BTreeSet<Place>) -> bool {
        let guarded: HashSet<_> = guarded.iter().map(|&(at, _)| at).collect();
        let may_go = |view: u64, window: &Window, block: u64| {
            window.frames.is_settled(block)
                && !window.is_pinned(block)
                && !guarded.contains(&BlockRef { view, block })
        };
        for (&view, window) in &mut self.windows {
            let mut surplus = window.surplus();
            surplus.retain(|&block| may_go(view, window, block));
            window.evict(&surplus);
        }

        let demanded = self.demanded().len();
        let excess = self.excess(shares, demanded + self.expected(shares).len());
        if excess == 0 {
            return false;
        }

        let behind = self.windows.iter().flat_map(|(&view, window)| {
            let oldest = window
                .oldest_behind(excess, shares.busy_since, |block| may_go(view, window, block));
            oldest.into_iter().map(move |(stamp, block)| (stamp, BlockRef { view, block }))
        });
        self.evict_first(behind.collect(), excess);

        // Blocks ahead of the program make way only for those that it is waiting for.
        let ahead = self.windows.iter().flat_map(|(&view, window)| {
            let coming = window.streams.coming(window.reach, 0);
            let coming = coming.filter(move |&(_, block)| may_go(view, window, block));
            coming.map(move |(steps, block)| (u64::MAX - steps, BlockRef { view, block }))
        });
        self.evict_first(ahead.collect(), self.excess(shares, demanded));
        self.excess(shares, 0) > 0
    }

    /// How many blocks must be evicted for there to be room for `incoming` more.
    fn excess(&self, shares: &Shares, incoming: usize) -> usize {
        let leaving = self.orphans + self.windows.values().map(Window::leaving).sum::<usize>();
        (self.held() - leaving + incoming).saturating_sub(shares.limit)
    }

    /// Evicts the `count` candidates with the lowest rank.
    fn evict_first<Rank: Ord>(&mut self, mut candidates: Vec<(Rank, BlockRef)>, count: usize) {
        candidates.sort_unstable();
        let mut victims: Vec<_> = candidates.into_iter().take(count).map(|(_, at)| at).collect();
        victims.sort_unstable();
        victims.dedup();
        for of_view in victims.chunk_by(|a, b| a.view == b.view) {
            let blocks: Vec<u64> = of_view.iter().map(|at| at.block).collect();
            self.window(of_view[0].view).evict(&blocks);
        }
    }
}
