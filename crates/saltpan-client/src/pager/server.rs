//! The pager's loop: takes in events, asks the [`Policy`], and does what that says.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, SyncSender};
use std::time::{Duration, Instant};

use saltpan_paging::{Access, Action, PageSetId, Policy, RESIDENT_BLOCKS, Runs, ViewId};
use saltpan_proto::PAGE_BYTES;
use saltpan_proto::local::{Call, Handle, Reply, ToNode};

use super::PinUser;
use super::allowance::Allowance;
use super::backing::Backing;
use super::event::Event;
use super::fault_around::Probe;
use super::held_pages::{Asking, Contents};
use super::load_control::LoadControl;
use super::paged_view::PagedView;
use super::parallel;
use super::reattach::Reattachment;
use super::stalls::Stalls;
use super::threads::{SpuriousFault, Threads};
use super::waiter::{Waiter, Who};
use crate::interrupt::running_time;
use crate::link::Link;
use crate::memory::Slot;
use crate::trap::Fault;
use crate::{BLOCK_BYTES, Error, ErrorKind, Result, background, mapping};

/// How soon to look again when only time can make room.
const RECHECK: Duration = Duration::from_micros(500);
/// Likewise while the node has gone, which may last a minute.
const RECHECK_WHILE_AWAY: Duration = Duration::from_millis(2);
/// Likewise while evictions wait for stores, whose answers will wake the pager anyway.
const RECHECK_WHILE_STORING: Duration = Duration::from_millis(20);
/// About the time of one read of a page from another node, and as long again.
const BUSY_POLL: Duration = Duration::from_micros(600);
/// How many batches of pieces are shown between two looks at the events.
const SHOWN_AT_ONCE: usize = 4;
/// More threads than this are quicker to fill their own page tables than the pager is.
const FEW_THREADS: usize = 2;

/// A pin that has not been taken up yet.
struct PinRequest {
    view: ViewId,
    pin: u64,
    blocks: Range<u64>,
    user: PinUser,
    done: SyncSender<Result<()>>,
}

pub(super) struct Server {
    link: Arc<Link>,
    stalls: Arc<Stalls>,
    events: Sender<Event>,
    policy: Policy,
    allowance: Allowance,
    views: BTreeMap<ViewId, PagedView>,
    /// The batches that wait for memory or for their turn.
    queue: VecDeque<(ViewId, PageSetId)>,
    /// The loads under way, with the bytes that each takes beside its batch. A closed view's take all.
    loads: BTreeMap<PageSetId, u64>,
    /// The views that have more to store than they may at once.
    backed_up: BTreeSet<ViewId>,
    /// The batches whose threads are a window away, until the node has been told.
    near: Vec<(ViewId, PageSetId)>,
    /// In order of arrival.
    waiters: Vec<Waiter>,
    /// Likewise.
    pin_queue: VecDeque<PinRequest>,
    threads: Threads,
    load_control: LoadControl,
    reattachment: Reattachment,
    /// A slow program is told why, once.
    has_warned: bool,
    polls_until: Option<Instant>,
}

impl Server {
    pub(super) fn new(link: Arc<Link>, stalls: Arc<Stalls>, events: Sender<Event>) -> Self {
        let allowance = Allowance::new(Arc::clone(&link));
        let (views, queue, loads, backed_up, waiters, threads, load_control) = Default::default();
        let policy = Policy::new(allowance.budget, allowance.room);
        Self {
            link,
            stalls,
            reattachment: Reattachment::new(events.clone()),
            events,
            policy,
            allowance,
            views,
            queue,
            loads,
            backed_up,
            near: Vec::new(),
            waiters,
            pin_queue: VecDeque::new(),
            threads,
            load_control,
            has_warned: false,
            polls_until: None,
        }
    }

    pub(super) fn run(mut self, inbox: &Receiver<Event>) {
        let mut pause = None;
        loop {
            let sleep =
                || pause.map_or_else(|| inbox.recv().ok(), |it| inbox.recv_timeout(it).ok());
            let first = self.poll_busily(inbox, pause).or_else(sleep);
            for event in first.into_iter().chain(inbox.try_iter()) {
                if matches!(event, Event::Stop) {
                    return self.link.close();
                }
                self.handle(event);
            }
            pause = self.step().into_iter().chain(self.reattachment.poll_timeout()).min();
            self.link.flush();
        }
    }

    /// How many loads the node will answer without a further word.
    fn due_loads(&self) -> usize {
        self.loads.len() - self.views.values().map(PagedView::postponed_loads).sum::<usize>()
    }

    /// Waking the link's thread and then this one takes about as long as flash does. So after a lone
    /// read of a page, this thread watches for the answer itself, and then for the next fault.
    fn poll_busily(&self, inbox: &Receiver<Event>, pause: Option<Duration>) -> Option<Event> {
        let until = self.polls_until.filter(|_| pause.is_none() && self.due_loads() <= 1)?;
        while Instant::now() < until {
            if self.due_loads() > 0 {
                self.link.poll();
            }
            if let Ok(event) = inbox.try_recv() {
                return Some(event);
            }
        }
        None
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Open { view, span, spec, origin, is_inherited } => {
                let mut backing = Backing::new((view, self.events.clone()), span, *spec, origin);
                backing.is_inherited = is_inherited;
                self.policy.handle_open(view, backing.info());
                self.views.insert(view, PagedView::new(backing));
                self.take_actions();
            }
            Event::Fault { view, fault } => self.handle_fault(view, fault),
            Event::Loaded { view, batch, reply, slot } => {
                self.handle_loaded(view, batch, reply, slot)
            }
            Event::Probed { view, number, probe, reply } => {
                self.handle_probed(view, number, &probe, reply)
            }
            Event::Stored { view, number, reply } => self.handle_stored(view, number, reply),
            Event::Stranded { txn, error } => self.fail_writers(txn, &error),
            Event::Salvaged { view, reply, slot } => {
                if let Some(view) = self.views.get_mut(&view) {
                    view.backing.handle_salvaged(reply, slot);
                }
            }
            Event::Pin { view, pin, blocks, user, done } => {
                let request = PinRequest { view, pin, blocks, user, done };
                match user {
                    PinUser::Thread => self.pin_queue.push_back(request),
                    PinUser::Kernel => self.handle_pin(request),
                }
                self.admit_pins();
            }
            Event::Unpin { view, pin } => {
                self.view(view).pins.remove(&pin);
                self.pin_queue.retain(|it| (it.view, it.pin) != (view, pin));
                self.waiters.retain(|it| {
                    it.view != view || !matches!(it.who, Who::Pin(own, _) if own == pin)
                });
            }
            Event::Forecast { view, forecast } => self.policy.handle_forecast(view, forecast),
            Event::Freeze { view, flushed } => {
                self.policy.handle_end(view);
                self.view(view).freeze();
                self.view(view).save(flushed);
            }
            Event::Hold { view, limit, saved } => {
                self.threads.forget_spurious();
                self.allowance.before_freeing(&self.views, self.views[&view].usage.installed);
                self.view(view).start_hold(running_time() + limit);
                self.view(view).save(saved);
            }
            Event::LimitHold { view, limit } => {
                if let Some(until) = self.view(view).hold.as_mut().and_then(|it| it.until.as_mut())
                {
                    *until = running_time() + limit;
                }
            }
            Event::Release { view, is_unchanged } => self.view(view).release(is_unchanged),
            Event::Close { view } => self.handle_close(view),
            Event::CatchUp(caught_up) => drop(caught_up.try_send(())),
            Event::Connected(link) => self.reattachment.handle_connected(link),
            Event::Claimed { view, reply } => {
                self.reattachment.handle_claimed(view, reply, &mut self.views)
            }
            Event::RoomChanged | Event::Stop => {}
        }
    }

    fn view(&mut self, view: ViewId) -> &mut PagedView {
        self.views.get_mut(&view).expect("a view's events come before its closing")
    }

    fn handle_stored(&mut self, id: ViewId, number: u64, reply: Result<Reply>) {
        let Some(view) = self.views.get_mut(&id) else { return };
        let (txn, failure) = (view.backing.range.txn.handle, reply.as_ref().err().cloned());
        view.backing.handle_stored(number, reply);
        // A store that got no answer has not failed. It waits for the node's next process.
        if let Some(error) = failure.filter(|error| !view.backing.link().is_silence(error)) {
            self.fail_writers(txn, &error);
        }
    }

    /// Once a store has failed, the node takes none for any view of that transaction.
    fn fail_writers(&mut self, txn: Handle, error: &Error) {
        let backings = self.views.values_mut().map(|view| &mut view.backing);
        let writers = backings.filter(|it| it.range.txn.handle == txn && it.may_have_writes());
        writers.for_each(|backing| backing.fail(error.clone()));
    }

    fn handle_close(&mut self, id: ViewId) {
        self.policy.handle_close(id);
        self.pin_queue.retain(|it| it.view != id);
        if let Some(view) = self.views.remove(&id) {
            self.allowance.before_freeing(&self.views, 0);
            for (batch, bytes) in &mut self.loads {
                *bytes += view.batches.get(batch).map_or(0, |batch| batch.bytes());
            }
            view.close();
        }
        for waiter in self.waiters.extract_if(.., |waiter| waiter.view == id) {
            if let Who::Thread(fault) = waiter.who {
                self.threads.handle_waking(fault.thread);
                fault.pass_on();
            }
        }
    }

    fn handle_fault(&mut self, id: ViewId, fault: Fault) {
        let Some(view) = self.views.get(&id) else { return fault.pass_on() };
        let offset = view.backing.offset_of(fault.address);
        let held = self.policy.page_sets_in(id, offset..offset + 1).next();
        let shown = held.filter(|(_, batch)| view.batches[batch].is_shown && !view.is_held());
        let is_piece = shown.as_ref().is_some_and(|(_, batch)| !view.batches[batch].is_block);
        let is_lost = is_piece && view.backing.span.spill().is_none() && !fault.may_be_forbidden();
        if is_lost && mapping::is_missing(fault.address) {
            background::die(&format!(
                "the program has dropped a page among {}; start it with `saltpan exec`, and call \
                 `madvise` through the C library",
                view.backing.describe(offset)
            ));
        }
        // Once is a race with the mapping. Twice is an access that the mapping forbids.
        if let Some((_, batch)) = shown.filter(|_| fault.may_be_forbidden())
            && self
                .threads
                .handle_spurious(fault.thread, SpuriousFault { address: fault.address, batch })
        {
            background::warn(&format!(
                "the view of {} is read-only",
                view.backing.describe(offset)
            ));
            return fault.pass_on();
        }
        // Unmapping takes a lock that mapping needs too, and many threads would wait for it. A large
        // node loses little by keeping a view that fits mapped until the program has done with it.
        if self.threads.len() > FEW_THREADS
            && self.allowance.is_large()
            && !view.has_ended
            && !view.backing.is_writable()
        {
            self.policy.handle_reuse(id);
        }
        self.stalls.count_fault(self.policy.is_refault(id, offset));
        self.threads.handle_fault(fault.thread, (id, offset));
        self.load_control.handle_fault(fault.thread, Instant::now());
        self.waiters.push(Waiter::new(id, offset..offset + 1, Who::Thread(fault)));
    }

    /// The node grants what is pinned even beyond its room. The library's own pins last a moment, so
    /// threads take turns at those.
    fn admit_pins(&mut self) {
        while !self.pin_queue.is_empty()
            && self.allowance.has_room_for_thread_pin(&self.views)
            && let Some(request) = self.pin_queue.pop_front()
        {
            self.handle_pin(request);
        }
    }

    fn handle_pin(&mut self, PinRequest { view: id, pin, blocks, user, done }: PinRequest) {
        let view = self.view(id);
        let bytes = view.backing.block(blocks.start).start..view.backing.block(blocks.end - 1).end;
        view.pins.insert(pin, (bytes.clone(), user));
        match self.allowance.check_pins(&self.views) {
            Ok(()) => self.waiters.push(Waiter::new(id, bytes, Who::Pin(pin, done))),
            Err(error) => {
                self.view(id).pins.remove(&pin);
                let _ = done.try_send(Err(error));
            }
        }
    }

    fn handle_loaded(
        &mut self,
        id: ViewId,
        batch: PageSetId,
        reply: Result<Reply>,
        slot: Option<Slot>,
    ) {
        self.loads.remove(&batch);
        match (self.views.get_mut(&id), reply) {
            (Some(view), reply) => {
                if let Err((runs, error)) = view.handle_loaded(batch, reply, slot) {
                    self.handle_failure((id, batch), &runs, error);
                }
            }
            (None, Ok(Reply::Pinned { slot })) => {
                self.link.tell(&ToNode::UnpinUnused { slots: vec![slot] })
            }
            (None, _) => {}
        }
    }

    /// Asks for the cached blocks around new faults. Those threads wait for the answer before the policy
    /// hears of them.
    fn fault_around(&mut self) {
        let mut probes = Vec::new();
        for waiter in self.waiters.iter_mut().filter(|it| !it.has_asked && it.thread().is_some()) {
            let (id, offset) = (waiter.view, waiter.bytes.start);
            let view = self.views.get_mut(&id).expect("it is open");
            let is_read =
                !view.backing.is_writable() && !view.has_ended && !view.backing.link().is_broken();
            let has_room = self.policy.keeps_whole(id).filter(|_| is_read);
            let block = offset / BLOCK_BYTES;
            if has_room == Some(true) && !std::mem::replace(&mut waiter.has_probed, true) {
                let before = offset.saturating_sub(PAGE_BYTES);
                let is_sweep = view.backing.hints.sweeps > 1
                    || !view.backing.hints.random
                        && self.policy.page_sets_in(id, before..offset).next().is_some();
                let gap = view.gap_from(block, &self.policy);
                probes.extend(gap.and_then(|gap| Some((id, view.around.start(gap, is_sweep)?))));
            }
            waiter.awaits_probe = view.around.is_pending(block)
                || has_room == Some(false) && self.allowance.is_in_doubt();
        }
        probes.into_iter().for_each(|(id, probe)| self.probe(id, probe));
    }

    fn probe(&mut self, id: ViewId, probe: Probe) {
        // Batches are numbered from the other end.
        let (backing, number) = (&self.views[&id].backing, PageSetId::MAX - self.link.fresh_id());
        self.loads.insert(number, 0);
        let call = Call::PinCached { range: backing.range.name(), blocks: probe.blocks.clone() };
        backing.call(call, move |view, reply| Event::Probed { view, number, probe, reply });
    }

    /// An error counts as a miss. The ordinary load that follows deals with its cause.
    fn handle_probed(
        &mut self,
        id: ViewId,
        number: PageSetId,
        probe: &Probe,
        reply: Result<Reply>,
    ) {
        self.loads.remove(&number);
        let mut slots = if let Ok(Reply::PinnedRun(slots)) = reply { slots } else { Vec::new() };
        if let Some(view) = self.views.get_mut(&id) {
            let goes_on = view.around.handle_answer(probe, &slots)
                && self.policy.keeps_whole(id) == Some(true)
                && !self.policy.is_over_room();
            // A block that is read in pieces is not cached, and would cost every later sweep a dozen calls.
            let is_swept = !view.backing.hints.random && self.policy.keeps_whole(id) == Some(true);
            for (block, pair) in probe.blocks.clone().zip(slots.windows(2)) {
                if is_swept && matches!(pair, [None, Some(_)]) {
                    self.policy.handle_demand(id, &view.backing.block(block));
                }
            }
            for (block, slot) in probe.blocks.clone().zip(&mut slots) {
                let offsets = view.backing.block(block);
                if let Some(pinned) = *slot
                    && let Some(batch) = self.policy.handle_cached(id, offsets.clone())
                {
                    view.add_cached(batch, offsets, pinned);
                    *slot = None;
                }
            }
            let gap = goes_on.then(|| view.gap_from(probe.blocks.end, &self.policy)).flatten();
            if let Some(next) = gap.and_then(|gap| view.around.after(probe, gap)) {
                self.probe(id, next);
            }
        }
        self.take_actions();
        let slots = Vec::from_iter(slots.into_iter().flatten());
        if !slots.is_empty() {
            self.link.tell(&ToNode::UnpinUnused { slots });
        }
    }

    /// Forgets a batch that did not come. A waiter for which it was more than it needs asks again for
    /// just its own bytes, so that a guess harms nobody. The others try for a while, and then fail: a
    /// pin with the error, and a thread with SIGBUS.
    fn handle_failure(
        &mut self,
        (id, batch): (ViewId, PageSetId),
        runs: &Runs,
        error: Option<Error>,
    ) {
        self.policy.handle_failure(id, batch);
        let (Some(error), Some(view)) = (error, self.views.get_mut(&id)) else { return };
        if view.backing.is_awaited() {
            let waiters = self.waiters.iter_mut().filter(|waiter| waiter.view == id);
            return waiters.for_each(|waiter| waiter.await_node(Instant::now()));
        }
        let may_ask_again = !view.backing.link().is_broken() || view.backing.is_returning();
        let is_unavailable =
            matches!(error, Error { kind: ErrorKind::Unavailable, reason: None, .. });
        // Holders count as gone after a few seconds. A pin can report that, but a thread can only die.
        let may_return = matches!(error, Error { kind: ErrorKind::RangeLost(_), reason: None, .. })
            && view.backing.is_saved();
        let error = view.backing.refusal().unwrap_or(error);
        let is_hopeless = |waiter: &mut Waiter| {
            let may_pass =
                may_ask_again && (is_unavailable || may_return && waiter.thread().is_some());
            let pages = view.backing.grains_of(&waiter.bytes);
            let is_its_own = waiter.view == id
                && runs.iter().all(|run| pages.start <= run.start && run.end <= pages.end);
            let overlaps = |run: &Range<u64>| run.start < pages.end && pages.start < run.end;
            if may_pass && is_its_own {
                waiter.retry_later(Instant::now(), &error);
            } else if may_pass && waiter.view == id && runs.iter().any(overlaps) {
                waiter.note_failure(Instant::now(), &error);
            }
            is_its_own && !may_pass
        };
        let hopeless = self.waiters.extract_if(.., is_hopeless).collect();
        self.fail_waiters(hopeless, &error);
    }

    /// Fails the waiters that the pool has been unavailable to for too long.
    fn fail_overdue(&mut self) {
        if let Some(error) = self.waiters.iter().find_map(Waiter::overdue) {
            let overdue = self.waiters.extract_if(.., |it| it.overdue().as_ref() == Some(&error));
            let overdue = overdue.collect();
            self.fail_waiters(overdue, &error);
        }
    }

    fn fail_waiters(&mut self, waiters: Vec<Waiter>, error: &Error) {
        for (nth, waiter) in waiters.into_iter().enumerate() {
            let view = self.view(waiter.view);
            view.backing.complain(error);
            match waiter.who {
                Who::Pin(pin, done) => {
                    view.pins.remove(&pin);
                    let _ = done.try_send(Err(error.clone()));
                }
                Who::Thread(fault) => {
                    if nth == 0 {
                        background::warn(&format!(
                            "cannot reach {}: {error}",
                            view.backing.describe(waiter.bytes.start)
                        ));
                    }
                    view.backing.poison(fault.address);
                    self.threads.handle_waking(fault.thread);
                    fault.resume();
                }
            }
        }
    }

    /// Does what can be done now, the most urgent first. Says how soon there may be more that no event
    /// will announce.
    fn step(&mut self) -> Option<Duration> {
        self.admit_pins();
        if self.link.check().is_err() {
            self.release_cache();
            if let Some(link) = self.reattachment.poll_link(&self.link, &self.views) {
                (self.allowance, self.link) = (Allowance::new(Arc::clone(&link)), link);
            }
        }
        self.reattachment.poll_views(&self.link, &mut self.views, &self.waiters);
        self.break_overdue_holds();
        let spills = self.views.values().filter_map(|view| view.backing.span.spill());
        let has_unsettled_drops = spills.filter(|pages| pages.settle()).count() > 0;
        self.wake();
        self.fail_overdue();
        self.allowance.update(&mut self.policy, &self.views);
        self.fault_around();
        let is_held_back = self.ask();
        self.allowance.update(&mut self.policy, &self.views);
        self.load();
        self.wake();
        let has_more_to_show = self.show();
        if self.views.values().any(|view| view.usage.installed > 0) {
            self.allowance.update(&mut self.policy, &self.views);
        }
        let (most_stores, most_calls) = (self.allowance.most_stores, self.allowance.most_calls);
        self.views.values_mut().for_each(|view| view.continue_saving(most_stores, most_calls));
        // What is evicted now may be granted room a moment later.
        let is_in_doubt = self.allowance.is_in_doubt();
        if !is_in_doubt && (!self.backed_up.is_empty() | self.evict()) {
            self.load();
            self.wake();
            self.allowance.update(&mut self.policy, &self.views);
        }
        // After the evictions, so that these get the slots which those have freed.
        for (id, batch) in std::mem::take(&mut self.near) {
            self.views.entry(id).and_modify(|view| view.hasten(batch));
        }
        let can_show = |view: &PagedView| {
            !view.is_held()
                && view.ready.iter().any(|&it| !view.awaits_other_half(it, &self.policy))
        };
        if has_more_to_show || self.views.values().any(can_show) {
            return Some(Duration::ZERO);
        }
        let awaits_time = is_held_back
            || is_in_doubt
            || has_unsettled_drops
            || self.waiters.iter().any(Waiter::has_last_chance);
        let awaits_room =
            !self.waiters.is_empty() && self.due_loads() == 0 || self.policy.is_over_room();
        let awaits_stores = !awaits_time
            && self
                .backed_up
                .iter()
                .filter_map(|id| self.views.get(id))
                .any(|it| it.backing.stores() > 0)
            && self.waiters.iter().all(|waiter| self.backed_up.contains(&waiter.view));
        (awaits_time || awaits_room).then_some(match (self.link.is_broken(), awaits_stores) {
            (true, _) => RECHECK_WHILE_AWAY,
            (false, true) => RECHECK_WHILE_STORING,
            (false, false) => RECHECK,
        })
    }

    /// Another library's fork handler may wait for a thread that waits here: for a view that is held,
    /// or else for the room that those take.
    fn break_overdue_holds(&mut self) {
        if self.waiters.is_empty() || !self.views.values().any(PagedView::is_held) {
            return;
        }
        let now = running_time();
        let waited_for: BTreeSet<_> = self.waiters.iter().map(|waiter| waiter.view).collect();
        let lacks_room = !waited_for.iter().any(|id| self.views[id].is_held())
            && self.waiters.iter().any(|waiter| self.is_queued(waiter));
        for (id, view) in &mut self.views {
            let is_overdue = view.hold.as_ref().and_then(|it| it.until).is_some_and(|it| it <= now);
            if is_overdue && (lacks_room || waited_for.contains(id)) {
                view.break_hold();
            }
        }
    }

    fn is_queued(&self, waiter: &Waiter) -> bool {
        let batches = &self.views[&waiter.view].batches;
        let (needed, is_all) = self.needs_of(waiter);
        !is_all || needed.iter().any(|id| matches!(batches[id].contents, Contents::Queued))
    }

    /// Tells the policy what is waited for. Says whether some waiters must wait to be heard.
    fn ask(&mut self) -> bool {
        let now = Instant::now();
        let is_waiting = |thread| self.waiters.iter().any(|waiter| waiter.thread() == Some(thread));
        self.load_control.poll(self.policy.threads_that_fit(), is_waiting, now);
        let mut is_held_back = false;
        for waiter in self.waiters.iter_mut().filter(|it| !it.awaits_probe) {
            let backing = &self.views[&waiter.view].backing;
            if waiter.is_backing_off(now)
                || waiter.thread().is_some_and(|it| self.load_control.holds_back(it))
            {
                is_held_back = true;
            } else if !std::mem::replace(&mut waiter.has_asked, true)
                && waiter.bytes.end - waiter.bytes.start <= BLOCK_BYTES
            {
                // Copy calls on a view pin block after block, and deserve read-ahead too.
                let (thread, is_remote) =
                    (waiter.thread().unwrap_or(0), backing.is_at_node(&waiter.bytes));
                self.policy.handle_access(
                    waiter.view,
                    &Access { thread, bytes: waiter.bytes.clone(), is_remote },
                );
                if let Some(why) = self.policy.diagnosis(waiter.view).filter(|_| !self.has_warned) {
                    self.has_warned = true;
                    background::warn(&backing.explain(why));
                }
            }
            if waiter.has_asked && !waiter.is_backing_off(now) {
                self.policy.handle_demand(waiter.view, &waiter.bytes);
            }
        }
        self.take_actions();
        is_held_back
    }

    fn take_actions(&mut self) {
        while let Some(action) = self.policy.poll_action() {
            match action {
                Action::Show(view, batch) => self.view(view).want(batch),
                Action::Postpone(view, batch) => self.view(view).postpone(batch),
                Action::Hasten(view, batch) => self.near.push((view, batch)),
                Action::Fetch(view, batch, runs) => {
                    self.view(view).add(batch, runs);
                    self.queue.push_back((view, batch));
                }
            }
        }
    }

    /// The batches that a waiter needs, and whether they are all that it needs.
    fn needs_of(&self, waiter: &Waiter) -> (Vec<PageSetId>, bool) {
        let Range { start, end } = waiter.bytes;
        let held: Vec<_> = self.policy.page_sets_in(waiter.view, start..end).collect();
        let held_bytes: u64 =
            held.iter().map(|(run, _)| run.end.min(end) - run.start.max(start)).sum();
        (held.into_iter().map(|(_, batch)| batch).collect(), held_bytes == end - start)
    }

    /// Lets the threads and pins go on whose bytes have come.
    fn wake(&mut self) {
        // All at once, so that helpers can share the work.
        for (&id, view) in
            self.views.iter_mut().filter(|(id, _)| self.waiters.iter().any(|it| it.view == **id))
        {
            let waiters = self.waiters.iter().filter(|waiter| waiter.view == id);
            let pages = waiters.map(|waiter| view.backing.huge_pages_of(&waiter.bytes));
            let needed = pages.flat_map(|bytes| self.policy.page_sets_in(id, bytes));
            let mut needed = Vec::from_iter(needed.map(|(_, batch)| batch));
            needed.retain(|it| view.batches[it].is_block);
            view.recall(&needed);
            needed.retain(|&it| !view.awaits_other_half(it, &self.policy));
            view.show(needed);
        }
        for waiter in std::mem::take(&mut self.waiters) {
            let (needed, is_all) = self.needs_of(&waiter);
            let view = self.views.get_mut(&waiter.view).expect("it is open");
            view.recall(&needed);
            let due =
                needed.iter().copied().filter(|&it| !view.awaits_other_half(it, &self.policy));
            view.show(due.collect());
            if view.is_held()
                || !(is_all && needed.iter().all(|batch| view.batches[batch].is_shown))
            {
                self.waiters.push(waiter);
                continue;
            }
            needed.into_iter().for_each(|batch| view.refill(batch));
            match waiter.who {
                Who::Pin(_, done) => drop(done.try_send(Ok(()))),
                Who::Thread(fault) => {
                    if let Some(stalled) = self.stalls.count_wait(fault.since..Instant::now()) {
                        self.link.tell_later(&ToNode::Stalled { us: stalled.as_micros() as u64 });
                    }
                    self.threads.handle_waking(fault.thread);
                    fault.resume();
                }
            }
        }
    }

    /// Shows what threads are about to need. Says whether there is more.
    fn show(&mut self) -> bool {
        let mut has_more = false;
        for view in self.views.values_mut().filter(|view| !view.is_held()) {
            let (mut next, pieces): (Vec<_>, Vec<_>) =
                view.ready.iter().partition(|it| view.batches[it].is_block);
            next.retain(|&it| !view.awaits_other_half(it, &self.policy));
            next.extend(pieces.iter().take(SHOWN_AT_ONCE));
            has_more |= pieces.len() > SHOWN_AT_ONCE;
            view.show(next);
            view.populate(self.threads.len() <= FEW_THREADS);
        }
        has_more
    }

    /// Starts the loads that there is room for: those that are waited for, and then the others in turn.
    fn load(&mut self) {
        let needs = |waiter| self.needs_of(waiter).0.into_iter().map(|batch| (waiter.view, batch));
        let urgent: Vec<_> = self.waiters.iter().flat_map(needs).collect();
        let mut gathered_bytes = self.loads.values().sum();
        let mut free_bytes = self.allowance.free_bytes(&self.views).saturating_sub(gathered_bytes);
        let (mut deferred, is_backed_up) = (Vec::new(), self.allowance.is_backed_up(&self.views));
        let (mut ready_bytes, mut unready_bytes) = (self.allowance.ready_bytes(&self.views), 0);
        let (mut unmade, mut is_first) = (Vec::new(), self.due_loads() == 0);
        for nth in 0.. {
            let is_urgent = nth < urgent.len();
            let Some((id, batch)) = urgent.get(nth).copied().or_else(|| self.queue.pop_front())
            else {
                break;
            };
            let Some(view) = self.views.get_mut(&id) else { continue };
            let Some(it) =
                view.batches.get(&batch).filter(|it| matches!(it.contents, Contents::Queued))
            else {
                continue;
            };
            // Pieces come through a slot, which takes as much again.
            let slot_bytes = if it.is_block { 0 } else { it.bytes() };
            let is_busy = self.loads.len() >= self.allowance.most_calls
                || gathered_bytes >= self.allowance.most_gathered_bytes;
            let has_room = it.bytes() + if is_urgent { 0 } else { slot_bytes } <= free_bytes
                && (is_urgent || !is_busy);
            // A writer waits for its stores. And the node would answer with old bytes if one of these failed.
            let must_wait = self.backed_up.contains(&id)
                || (is_backed_up && view.bytes_to_commit() > 0)
                || view.backing.is_storing(&it.runs);
            if !has_room || must_wait {
                deferred.extend((!is_urgent).then_some((id, batch)));
                if has_room || is_urgent { continue } else { break }
            }
            let own_bytes = if it.is_for_cache(&view.backing) { 0 } else { it.bytes() };
            if own_bytes > ready_bytes {
                // An urgent one is in the queue too, and is counted there unless the loop ends first.
                unready_bytes = if is_urgent {
                    unready_bytes.max(own_bytes)
                } else {
                    unready_bytes + own_bytes
                };
                deferred.extend((!is_urgent).then_some((id, batch)));
                if unready_bytes < free_bytes || is_urgent { continue } else { break }
            }
            ready_bytes -= own_bytes;
            free_bytes = free_bytes.saturating_sub(it.bytes() + slot_bytes);
            let is_lone_page = is_first && it.bytes() == PAGE_BYTES;
            self.polls_until =
                (is_lone_page && *parallel::PROCESSORS > 2).then(|| Instant::now() + BUSY_POLL);
            let asking = Asking { is_ahead: !is_urgent, is_kept: self.policy.is_kept_whole(id) };
            match view.load(batch, asking, &mut unmade) {
                Ok(()) if view.batches[&batch].has_arrived() => {}
                Ok(()) => {
                    (gathered_bytes, is_first) = (gathered_bytes + slot_bytes, false);
                    self.loads.insert(batch, slot_bytes);
                }
                Err((runs, error)) => self.handle_failure((id, batch), &runs, Some(error)),
            }
        }
        parallel::for_each(&mut unmade, 1, |page| page.make());
        deferred.into_iter().rev().for_each(|it| self.queue.push_front(it));
        if unready_bytes > std::mem::replace(&mut self.allowance.unready_bytes, unready_bytes) {
            self.allowance.update(&mut self.policy, &self.views);
        }
        // Guesses go out at the end of the step, in one message with all else.
        if !urgent.is_empty() {
            self.link.flush();
        }
    }

    /// Evicts what the policy has no use or no room for. Says whether there was any.
    fn evict(&mut self) -> bool {
        let pages =
            self.threads.guarded().into_iter().filter(|(view, _)| self.views.contains_key(view));
        let guarded: BTreeSet<_> = pages
            .filter_map(|(view, at)| Some(self.policy.page_sets_in(view, at..at + 1).next()?.1))
            .collect();
        let mut victims = BTreeMap::<ViewId, (Vec<PageSetId>, u64)>::new();
        let (backed_up, unwanted) = (RefCell::new(BTreeSet::new()), RefCell::new(BTreeSet::new()));
        loop {
            let may_go = |id, batch, is_needed: bool| {
                let (view, stored_bytes) =
                    (&self.views[&id], victims.get(&id).map_or(0, |it| it.1));
                let (it, stores) = (
                    &view.batches[&batch],
                    view.backing.stores() + (stored_bytes / BLOCK_BYTES) as usize,
                );
                // When the node is gone or takes no more stores, what is here is all that there is.
                let is_kept = (!is_needed && view.backing.is_cut_off())
                    || guarded.contains(&batch)
                    || view.is_pinned(it)
                    || view.is_in_doubt(it);
                let is_loading = matches!(it.contents, Contents::Loading);
                if is_kept || is_loading && !it.is_postponed {
                    return false;
                }
                // Newer batches do not go in the place of one that only waits for its turn to be stored.
                let mut backed_up = backed_up.borrow_mut();
                backed_up.extend(
                    (it.may_differ() && !self.allowance.may_store(view.backing.stores(), stores))
                        .then_some(id),
                );
                let is_due = !backed_up.contains(&id) && (backed_up.is_empty() || !is_needed);
                // One that the node is putting off can go once it has come.
                unwanted.borrow_mut().extend((is_due && is_loading).then_some((id, batch)));
                is_due && !is_loading
            };
            let seal = |id, batch| self.views[&id].seal(&self.views[&id].batches[&batch]);
            if let Some((id, batch)) = self.policy.poll_eviction(may_go, seal) {
                let (own, it) = (victims.entry(id).or_default(), &self.views[&id].batches[&batch]);
                own.0.push(batch);
                own.1 += if it.may_differ() { it.bytes() } else { 0 };
            } else if !(self.policy.is_over_room()
                && backed_up.borrow().is_empty()
                && self.loads.is_empty()
                && self.policy.handle_no_victim())
            {
                break;
            }
        }
        self.backed_up = backed_up.into_inner();
        self.near.extend(unwanted.into_inner());
        let batches = victims.iter().flat_map(|(id, (own, _))| own.iter().map(move |it| (id, it)));
        let freed_bytes = batches.map(|(id, it)| self.views[id].batches[it].private_bytes()).sum();
        self.allowance.before_freeing(&self.views, freed_bytes);
        for (id, (batches, _)) in &victims {
            self.views.get_mut(id).expect("it is open").evict(batches, &self.policy);
        }
        !victims.is_empty()
    }

    /// Lets go of a dead node's cache. Pins and the first small views keep copies; the rest is lost with it.
    /// Nobody grants the copies, and they are made beside the whole cache, so they must fit in its slack.
    fn release_cache(&mut self) {
        let mut room_bytes = (self.allowance.budget.ahead_bytes / self.allowance.room.programs)
            .max(RESIDENT_BLOCKS * BLOCK_BYTES);
        for (&id, view) in self.views.iter_mut().filter(|(_, view)| view.usage.cached > 0) {
            let is_copied = self.policy.is_resident(id) && room_bytes > 0;
            if is_copied {
                room_bytes = room_bytes.saturating_sub(view.usage.cached);
            }
            let lost = view.copy_cached(is_copied);
            lost.iter().for_each(|&batch| self.policy.handle_failure(id, batch));
            view.evict(&lost, &self.policy);
        }
        if self.loads.is_empty() && self.link.memory.cache.get().is_ok() {
            self.link.memory.cache.close();
        }
    }
}
