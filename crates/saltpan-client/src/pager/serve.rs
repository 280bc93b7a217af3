//! The pager's loop: takes in events, then serves faults, sheds memory and reads ahead.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, SyncSender};
use std::time::{Duration, Instant};

use saltpan_proto::local::{Reply, ToNode};

use super::budget::{self, Budget, Shares};
use super::event::{BlockRef, Event};
use super::frames::{Answered, Frames};
use super::stalls::Stalls;
use super::threads::{Futile, Threads};
use super::turns::Turns;
use super::window::{Pin, Window};
use crate::link::Link;
use crate::memory::Slot;
use crate::trap::Fault;
use crate::{BLOCK_BYTES, Error, Result, background};

/// Fetches, and likewise stores of an end call, that may be under way at once.
const MAX_CALLS: usize = 96;
/// How soon to look again when only time can make room.
const RECHECK: Duration = Duration::from_micros(500);

pub(super) struct Server {
    link: Arc<Link>,
    stalls: Arc<Stalls>,
    events: Sender<Event>,
    budget: Budget,
    windows: BTreeMap<u64, Window>,
    /// The threads that are stopped in a fault, in order of arrival.
    waiting: Vec<(BlockRef, Fault)>,
    threads: Threads,
    turns: Turns,
    /// Calls of closed views that are still to be answered.
    orphans: usize,
    /// The clock of streams and trails. It ticks once for each fault, and each pin of one block.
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
                let events = self.events.clone();
                let frames = Frames::new(view, span, spec.range.clone(), spec.backdrop, events);
                self.windows.insert(view, Window::new(frames, spec, self.budget.trail, self.now));
            }
            Event::Fault { view, fault } => self.handle_fault(view, fault),
            Event::Answer { block, reply, slot } => self.handle_answer(block, reply, slot),
            Event::Pin { view, pin, blocks, done } => self.handle_pin(view, pin, blocks, done),
            Event::Unpin { view, pin } => drop(self.window(view).pins.remove(&pin)),
            Event::Freeze { view, flushed } => self.window(view).freeze(flushed),
            Event::Checkpoint { view, saved } => {
                self.window(view).checkpoints.push(saved);
                self.window(view).frames.start_checkpoint();
            }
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
            && self.waiting.iter().all(|(at, _)| at.view != view)
        {
            window.forget_failures();
        }
    }

    fn handle_close(&mut self, view: u64) {
        if let Some(window) = self.windows.remove(&view) {
            self.orphans += window.frames.fetching + window.frames.storing;
            window.frames.close();
        }
        let dangling = self.waiting.extract_if(.., |(block, _)| block.view == view);
        for (_, fault) in dangling {
            self.threads.handle_waking(fault.thread);
            fault.disown();
        }
    }

    fn handle_fault(&mut self, view: u64, fault: Fault) {
        let Some(window) = self.windows.get_mut(&view) else { return fault.disown() };
        let block = window.frames.block_at(fault.address);
        // Once is a race with the mapping. Twice is an access that the mapping forbids.
        if fault.may_be_forbidden()
            && let Some(mapping) = window.frames.mapping_of(block)
            && self
                .threads
                .handle_futile(fault.thread, Futile { address: fault.address, view, mapping })
        {
            background::complain(&format!("the view of {} is read-only", window.describe(block)));
            return fault.disown();
        }
        self.now += 1;
        let refault = window.handle_touch(block, self.now);
        self.stalls.count_fault(refault);
        let again = self.threads.handle_fault(fault.thread, BlockRef { view, block });
        self.turns.handle_fault(fault.thread, again, Instant::now());
        self.waiting.push((BlockRef { view, block }, fault));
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
        let wanted = window.is_pinned(at.block) || self.waiting.iter().any(|(b, _)| *b == at);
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

    /// Fails whoever needs a block: a pin with the error, and a thread with SIGBUS.
    fn give_up(&mut self, at: BlockRef, error: &Error) {
        let Some(window) = self.windows.get_mut(&at.view) else { return };
        window.pins.retain(|_, pin| {
            let failed = pin.done.take_if(|_| pin.blocks.contains(&at.block));
            failed.map(|done| done.try_send(Err(error.clone()))).is_none()
        });
        for (nth, (_, fault)) in self.waiting.extract_if(.., |(b, _)| *b == at).enumerate() {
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
        self.serve_waiters();
        let room = self.link.memory.room_for_views();
        let mut windows: Vec<_> = self.windows.values_mut().collect();
        let budget = self.budget.among(self.link.memory.streaming_programs());
        let shares = budget.share(&mut windows, room, self.threads.len(), self.now);
        self.report(&shares);
        let is_stalled = |thread| self.waiting.iter().any(|(_, fault)| fault.thread == thread);
        let queued = self.turns.poll(shares.limit, is_stalled, Instant::now());
        self.fetch_demanded(&shares);
        self.windows.values_mut().for_each(Window::map_ahead);

        for window in self.windows.values_mut() {
            window.streams.retire(self.now, |block| window.frames.is_mapped(block));
            window.continue_checkpoint();
            if window.flushed.is_some() && window.frames.flush(MAX_CALLS) {
                let outcome = window.frames.store_failure().cloned().map_or(Ok(()), Err);
                let _ = window.flushed.take().map(|flushed| flushed.try_send(outcome));
            }
        }
        self.read_ahead(&shares);
        // What is evicted now may be granted room a moment later.
        let unshed = self.link.memory.is_room_in_doubt(room) || self.shed(&shares);
        let starved = self.fetch_demanded(&shares);
        self.read_ahead(&shares);
        self.report(&shares);
        unshed || starved || queued
    }

    fn report(&self, shares: &Shares) {
        let borrowed: usize = self.windows.values().map(|window| window.frames.borrowed).sum();
        self.link.report_views(shares.want, borrowed as u32);
    }

    /// Maps the blocks that have arrived for threads and pins, and lets those go on.
    fn serve_waiters(&mut self) {
        let windows = &mut self.windows;
        let mut mapped =
            |at: &BlockRef| windows.get_mut(&at.view).is_some_and(|w| w.frames.map(at.block));
        for (_, fault) in self.waiting.extract_if(.., |(at, _)| mapped(at)) {
            self.stalls.count_wait(fault.since.elapsed());
            self.threads.handle_waking(fault.thread);
            fault.resume();
        }
        for window in self.windows.values_mut() {
            for pin in window.pins.values_mut().filter(|pin| pin.done.is_some()) {
                let unmapped =
                    pin.blocks.clone().filter(|&block| !window.frames.map(block)).count();
                if unmapped == 0 {
                    let _ = pin.done.take().map(|done| done.try_send(Ok(())));
                }
            }
            window.frames.populate();
        }
    }

    /// The blocks that threads and pins wait for, and that are not on their way.
    fn demanded(&self) -> Vec<BlockRef> {
        let pinned = self.windows.iter().flat_map(|(&view, window)| {
            let pins = window.pins.values().filter(|pin| pin.done.is_some());
            pins.flat_map(|pin| pin.blocks.clone()).map(move |block| BlockRef { view, block })
        });
        let mut seen = HashSet::new();
        let served = self.waiting.iter().filter(|(_, fault)| !self.turns.holds_back(fault.thread));
        let all = served.map(|(at, _)| *at).chain(pinned);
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
        shares.limit.saturating_sub(self.held()).min(MAX_CALLS.saturating_sub(fetching))
    }

    /// Starts to fetch the blocks that are waited for. Says whether some must wait longer.
    fn fetch_demanded(&mut self, shares: &Shares) -> bool {
        let (demanded, now) = (self.demanded(), self.now);
        let mut unserved = false;
        for &at in &demanded {
            if self.free_slots(shares) == 0 || self.window(at.view).is_backing_off() {
                unserved = true;
            } else if let Err(error) = self.window(at.view).fetch(at.block, false, now) {
                self.give_up(at, &error);
            }
        }
        if !demanded.is_empty() {
            self.serve_waiters();
        }
        unserved
    }

    fn read_ahead(&mut self, shares: &Shares) {
        if !self.demanded().is_empty() {
            return;
        }
        let (now, free) = (self.now, self.free_slots(shares));
        for at in self.expected(shares).into_iter().take(free) {
            let window = self.window(at.view);
            // If the program does come to this block, it hears of the failure then.
            let _ = window.fetch(at.block, true, now);
            window.map_ahead();
        }
    }

    /// Evicts what windows have moved past, and then what must go to stay within the limit. Says
    /// whether more must go.
    fn shed(&mut self, shares: &Shares) -> bool {
        let guarded = self.threads.guarded();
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
