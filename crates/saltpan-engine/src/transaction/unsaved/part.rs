//! A part of a step between two saves, from its begin to its end.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{OptionFuture, try_join_all};
use parking_lot::Mutex;
use rangemap::RangeMap;
use saltpan_proto::local::BlockGrid;
use saltpan_proto::share::Payer;
use saltpan_proto::team::StepVersion;
use saltpan_proto::{
    ArrayId, BLOCK_BYTES, Committed, Declared, Error, ErrorKind, Intent, Opened, Result, TxnId,
    codec,
};
use saltpan_runtime::{Buffer, Lane};
use tokio::time::{Instant, timeout_at};

use super::budget::check_room;
use super::footprint::seen_length;
use super::interval::{Interval, State, no_step};
use super::layer::{Known, Layer, LayerInfo};
use super::peers::{Reply, Request};
use super::region::Region;
use super::saving::would_cut_tiles;
use super::underlay::{Base, Underlay};
use super::waits::until_deadlock;
use crate::calls::unpack;
use crate::node::Node;
use crate::shards::Urgency;
use crate::transaction::begin::check_request;
use crate::transaction::outgoing::Outgoing;
use crate::transaction::write_set::{WriteSet, Written};
use crate::transaction::{self, BeginRequest, OpenRange, Role, Transaction, commit};

/// A part that appends more is staged whole as it is written, since its end call could not copy that in time.
const MOST_COPIED_BYTES: u64 = 8 << 20;

/// What a part that writes holds from its begin to its end.
pub(in crate::transaction) struct Turn {
    interval: Arc<Interval>,
    step: u64,
    /// Its key among the interval's open parts.
    number: u64,
    /// For each range that takes a lock: its position, its declaration, and what it becomes as a claim.
    ranges: Vec<(usize, Bytes, Option<Region>, Base)>,
    /// The part of the batch that has taken its locks and will stage its appends, unless it is that itself, or the node had them all.
    locks: Option<Box<Transaction>>,
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut state = self.interval.state.lock();
        state.open.remove(&self.number);
        state.ending.remove(&self.number);
        drop(state);
        self.interval.turns.notify_waiters();
    }
}

/// One begin call.
struct Begin<'a> {
    interval: Arc<Interval>,
    step: u64,
    version: StepVersion,
    request: &'a BeginRequest,
    until: Option<Instant>,
    /// Each range's, with the groups that decide whether it may be opened.
    declarations: Vec<Bytes>,
    /// The directory has granted its locks.
    has_locks: AtomicBool,
}

/// A part that does not yet see the layers.
struct Begun {
    txn: Transaction,
    bases: Vec<Base>,
    turn: Option<Turn>,
}

fn is_append(intent: &Intent) -> bool {
    matches!(intent, Intent::Append(_))
}

fn appends_to(txn: &Transaction, array: ArrayId) -> bool {
    txn.ranges.iter().any(|it| is_append(&it.intent) && it.opened.array.id == array)
}

fn base_of(txn: &Transaction, range: &OpenRange) -> Base {
    let OpenRange { opened, map, version, .. } = range;
    Base { opened: opened.clone(), map: map.clone(), version: *version, pins: txn.pins.clone() }
}

/// A range whose writes go no further than this node.
fn range_over(declared: &Declared, base: &Base) -> OpenRange {
    OpenRange {
        opened: base.opened.clone(),
        intent: declared.intent.clone(),
        map: base.map.clone(),
        version: base.version,
        write_set: WriteSet::for_spill(&base.opened).into(),
        forks: Arc::default(),
        underlay: None,
    }
}

/// Begins a part of the `step`, waiting for its locks `until` then.
pub(crate) async fn begin(
    node: &Arc<Node>,
    step: TxnId,
    request: BeginRequest,
    until: Option<Instant>,
) -> Result<Transaction> {
    check_request(&request)?;
    let interval = node.unsaved.find(request.user.uid, |it| it.step_named(step).is_some());
    let interval = interval.ok_or_else(no_step)?;
    let (number, is_saving) = interval.step_named(step).ok_or_else(no_step)?;
    // If the step ends meanwhile, the begin fails when it takes its turn.
    let version = interval.step_version(&interval.state.lock());
    let request = BeginRequest { may_defer_lock: false, ..request };
    let declarations = request.ranges.iter().map(|it| codec::encode(&(&request.user.gids, it)));
    let begin = Begin {
        interval,
        step: number,
        version,
        request: &request,
        until,
        declarations: declarations.collect(),
        has_locks: false.into(),
    };
    let reads = begin.resolve_reads().await?;
    let any = |test: fn(&Intent) -> bool| request.ranges.iter().any(|it| test(&it.intent));
    // Appends are staged when their part ends, which keeps them in the order of the steps.
    let needs_log = any(is_append) || (is_saving && any(Intent::writes));
    let take_ranges = async {
        match if needs_log { None } else { begin.with_claims(&reads).await? } {
            Some(begun) => Ok(begun),
            None => Box::pin(begin.with_locks(&reads, is_saving)).await.map_err(explain_deadlock),
        }
    };
    let begun = tokio::select! {
        biased;
        begun = take_ranges => begun?,
        deadlock = until_deadlock(&begin.interval, &request, &begin.has_locks) => return Err(deadlock),
    };
    begin.lay_under(begun).await
}

fn explain_deadlock(mut error: Error) -> Error {
    if error.kind == ErrorKind::Deadlock {
        error.message += "; with `save_every`, a job also keeps its earlier steps' locks until it saves, so jobs that share ranges must first write them in the same order";
    }
    error
}

impl Begin<'_> {
    fn node(&self) -> &Arc<Node> {
        &self.interval.peers.node
    }

    fn ranges(&self) -> impl Iterator<Item = (&Declared, &Bytes)> {
        self.request.ranges.iter().zip(&self.declarations)
    }

    fn has_claims(&self, state: &State) -> bool {
        self.ranges().all(|(range, it)| !range.intent.locks() || state.writes.contains_key(it))
    }

    /// Begins some of the ranges as a part of a `batch`.
    async fn begin_in(&self, batch: TxnId, ranges: Vec<Declared>) -> Result<Transaction> {
        let (user, batch) = (self.request.user.clone(), Some(batch));
        let request = BeginRequest { user, ranges, batch, ..*self.request };
        transaction::begin(self.node(), request, self.until, false).await
    }

    /// The `read` ranges at the step's version, and `None` in the places of the others.
    async fn resolve_reads(&self) -> Result<Vec<Option<Base>>> {
        let mut bases = {
            let state = self.interval.state.lock();
            Vec::from_iter(self.declarations.iter().map(|it| state.reads.get(it).cloned()))
        };
        let ranges = &self.request.ranges;
        let is_unknown = |&at: &usize| bases[at].is_none() && !ranges[at].intent.writes();
        let unknown = Vec::from_iter((0..ranges.len()).filter(is_unknown));
        if !unknown.is_empty() {
            let ranges = unknown.iter().map(|&at| ranges[at].clone()).collect();
            let reader = Box::pin(self.begin_in(self.version.holder, ranges)).await?;
            for (&at, range) in unknown.iter().zip(&reader.ranges) {
                bases[at] = Some(base_of(&reader, range));
            }
        }
        Ok(bases)
    }

    /// Begins with no log entry, if this node has a claim to all that the part writes.
    async fn with_claims(&self, reads: &[Option<Base>]) -> Result<Option<Begun>> {
        let bases: Option<Vec<_>> = {
            let state = self.interval.state.lock();
            let all = reads.iter().zip(&self.declarations);
            all.map(|(read, it)| read.as_ref().or(state.writes.get(it)).cloned()).collect()
        };
        let Some(bases) = bases else { return Ok(None) };
        let regions = self.written_regions(&bases)?;
        // The directory explains what is wrong with that.
        if (1..regions.len()).any(|at| regions[..at].iter().any(|it| it.meets(&regions[at]))) {
            return Ok(None);
        }
        let turn = self.take_turn(&bases, |state| self.has_claims(state)).await?;
        Ok(turn.map(|turn| Begun { txn: self.unstaged(&bases), bases, turn }))
    }

    /// Begins as a part of the batch, which takes the locks. Then no other node's part is about to write
    /// those bytes, so the nodes that have a claim to them can be asked to give way.
    async fn with_locks(&self, reads: &[Option<Base>], is_saving: bool) -> Result<Begun> {
        self.interval.state.lock().footprint.check_appends(&self.request.ranges)?;
        let writes = self.request.ranges.iter().filter(|it| it.intent.writes());
        let mut part = self.begin_in(self.interval.batch, writes.cloned().collect()).await?;
        self.has_locks.store(true, Ordering::Relaxed);
        let appends = part.ranges.iter().filter(|it| is_append(&it.intent));
        let appended_bytes =
            appends.map(|it| it.opened.selection.len()).fold(0, u64::saturating_add);
        let is_staged =
            (is_saving && !self.would_cut_layers(&part)?) || appended_bytes > MOST_COPIED_BYTES;
        let bases = self.add_reads(&mut part, reads);
        let regions = self.written_regions(&bases)?;
        if regions.iter().any(|it| !self.interval.state.lock().has_claimed(it)) {
            self.take_over(regions).await?;
        }
        let mut turn = self.take_turn(&bases, |_| true).await?.flatten();
        if is_staged {
            part.prepare_to_write(self.request.owner, self.until).await;
            return Ok(Begun { txn: part, bases, turn });
        }
        // It writes nothing there itself. As updates, its ranges still make the batch depend on the
        // lengths that they were resolved with, as the layers will.
        for OpenRange { intent, .. } in &mut part.ranges {
            if let Intent::Write(index) = intent {
                *intent = Intent::Update(std::mem::take(index));
            }
        }
        let txn = self.unstaged(&bases);
        if let Some(turn) = &mut turn {
            turn.locks = Some(Box::new(part));
        }
        Ok(Begun { txn, bases, turn })
    }

    /// Whether a part has a range with steps that crosses earlier steps' layers. The save then stages it with those.
    fn would_cut_layers(&self, part: &Transaction) -> Result<bool> {
        let state = self.interval.state.lock();
        for OpenRange { intent, opened, .. } in &part.ranges {
            let region = Region::of_range(intent, opened)?.filter(|it| would_cut_tiles(it, opened));
            if region.is_some_and(|it| state.past.meeting(&it).any(|it| it.info.region.is_box())) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Puts the `read` ranges in their places among those of a part that has only the others. Gives all bases.
    fn add_reads(&self, part: &mut Transaction, reads: &[Option<Base>]) -> Vec<Base> {
        let (mut written, mut bases) = (std::mem::take(&mut part.ranges).into_iter(), Vec::new());
        for (declared, read) in self.request.ranges.iter().zip(reads) {
            let range = read.as_ref().map(|base| range_over(declared, base));
            let Some(range) = range.or_else(|| written.next()) else { break };
            bases.push(read.clone().unwrap_or_else(|| base_of(part, &range)));
            part.ranges.push(range);
        }
        part.opened = bases.iter().map(|it| Opened::clone(&it.opened)).collect();
        part.version = self.version.version;
        bases
    }

    fn written_regions(&self, bases: &[Base]) -> Result<Vec<Region>> {
        let locking = self.request.ranges.iter().zip(bases).filter(|(it, _)| it.intent.locks());
        locking
            .filter_map(|(it, base)| Region::of_range(&it.intent, &base.opened).transpose())
            .collect()
    }

    async fn take_over(&self, regions: Vec<Region>) -> Result<()> {
        let Interval { peers, batch, state, .. } = &*self.interval;
        let (batch, step, caller) = (*batch, self.step, self.node().config.node);
        let claim = Request::Claim { batch, caller, regions: regions.clone() };
        let (reply, _) = peers.call(batch.node, Lane::Urgent, &claim).await?;
        let rivals: BTreeSet<_> = unpack!(reply, Reply::Rivals(nodes) => nodes)?;
        let wait = self.until.map(|until| until.saturating_duration_since(Instant::now()));
        let request = &Request::Yield { batch, step, regions, wait };
        let ask = async |node| unpack!(peers.call(node, Lane::Urgent, request).await?.0, Reply::Layers(it) => it);
        let mut layers = try_join_all(Vec::from_iter(rivals.into_iter().map(ask))).await?.concat();
        layers.sort_by_key(|it| it.order);
        let mut state = state.lock();
        self.interval.check_open(&state, step)?;
        layers.into_iter().for_each(|it| state.add_present(Known { info: it.into(), own: None }));
        Ok(())
    }

    /// Waits until no other part on this node has its ranges open. Gives `None` once it `may_write` no
    /// longer, and no turn to a part that only reads.
    async fn take_turn(
        &self,
        bases: &[Base],
        may_write: impl Fn(&State) -> bool,
    ) -> Result<Option<Option<Turn>>> {
        let (regions, owner) = (self.written_regions(bases)?, self.request.owner);
        let (number, writes) =
            (self.node().host.random(), self.request.ranges.iter().any(|it| it.intent.writes()));
        let mut ranges = Vec::new();
        for (at, ((range, declaration), base)) in self.ranges().zip(bases).enumerate() {
            if range.intent.locks() {
                let region = Region::of_range(&range.intent, &base.opened)?;
                ranges.push((at, declaration.clone(), region, base.clone()));
            }
        }
        let attempt = |state: &mut State| {
            self.interval.check_open(state, self.step)?;
            if state.writers_of(&regions).any(|it| it == owner) {
                return Err(Error::deadlock(
                    "this thread would wait for ever for a range of a transaction that it has \
                     open; declare all the ranges in one transaction",
                ));
            } else if !may_write(state) {
                return Ok(Some(false));
            } else if state.writers_of(&regions).next().is_some() {
                return Ok(None);
            }
            if writes {
                check_room(self.node(), state)?;
                state.open.insert(number, (owner, regions.clone()));
            }
            for ((_, declaration), base) in
                self.ranges().zip(bases).filter(|it| !it.0.0.intent.writes())
            {
                state.remember_read(declaration.clone(), base.clone());
            }
            Ok(Some(true))
        };
        let is_taken = self.interval.in_turn(self.until, attempt).await?;
        let turn = || Turn {
            interval: self.interval.clone(),
            step: self.step,
            number,
            ranges,
            locks: None,
        };
        Ok(is_taken.then(|| writes.then(turn)))
    }

    /// A transaction whose writes go no further than this node.
    fn unstaged(&self, bases: &[Base]) -> Transaction {
        let (node, request) = (self.node(), self.request);
        let range = |(declared, base)| range_over(declared, base);
        let id = node.read_only_id();
        Transaction {
            node: node.clone(),
            id,
            version: self.version.version,
            role: Role::Unsaved,
            user: request.user.clone(),
            pid: request.owner.pid,
            opened: bases.iter().map(|it| Opened::clone(&it.opened)).collect(),
            ranges: request.ranges.iter().zip(bases).map(range).collect(),
            pins: Arc::default(),
            outgoing: Outgoing::new(node.clone(), id, Payer::of(&request.user)),
            job: None,
            inherited_job: None,
            deferred_lock: None,
            peer: None.into(),
            turn: Mutex::default(),
        }
    }

    /// Shows each range the layers of earlier steps, and an `update` range those of this step too.
    async fn lay_under(&self, Begun { mut txn, bases, turn }: Begun) -> Result<Transaction> {
        let (peers, mut layers, mut meets_present) = (&self.interval.peers, Vec::new(), false);
        let holds = {
            let mut state = self.interval.state.lock();
            self.interval.check_open(&state, self.step)?;
            for range in &txn.ranges {
                let region = Region::of_range(&range.intent, &range.opened)?
                    .filter(|_| range.intent.reads());
                let present = region.iter().filter(|_| range.intent.writes());
                let mut met = Vec::from_iter(present.flat_map(|it| state.present.meeting(it)));
                meets_present |= met.iter().any(|it| it.own.is_none());
                met.extend(region.iter().flat_map(|it| state.past.meeting(it)));
                layers.push(met);
            }
            let holds = peers.holds_for(layers.iter().flatten());
            if state.holds.len() == state.holds.capacity() {
                state.holds.retain(|it| it.strong_count() > 0);
            }
            state.holds.push(Arc::downgrade(&holds));
            holds
        };
        if meets_present {
            peers.place(&holds).await?;
        }
        for ((range, layers), base) in txn.ranges.iter_mut().zip(layers).zip(bases) {
            range.underlay = Some(Underlay::new(peers, base, layers, holds.clone())?);
        }
        txn.turn = turn.map(Box::new).into();
        self.node().count("unsaved_parts", 1);
        Ok(txn)
    }
}

/// Ends a part, whose writes become layers.
pub(in crate::transaction) async fn commit(
    txn: &Transaction,
    turn: Box<Turn>,
    within: Duration,
) -> Result<Committed> {
    let deadline = Instant::now() + within;
    let too_slow = |_| Error::refused("its bytes could not be written in time; run it again");
    let left = || deadline.saturating_duration_since(Instant::now());
    let fill = async {
        turn.start_ending()?;
        fill_small_updates(txn).await
    };
    let filled = timeout_at(deadline - within / 2, fill).await.map_err(too_slow);
    if let Err(error) = filled.flatten() {
        commit::abort(txn).await;
        return Err(error);
    }
    let is_staged = txn.role != Role::Unsaved;
    let end = async |txn| {
        let ended = commit::commit(txn, None, left()).await;
        let Err(error @ Error { kind: ErrorKind::OutcomeUnknown(_), .. }) = ended else {
            return ended;
        };
        // The batch may now have bytes that no layer has, so it must never be saved.
        let failure = Error::refused(format!("a part of the step has failed: {error}"));
        Err(turn.interval.state.lock().failure.insert(failure).clone())
    };
    let mut committed = end(txn).await?;
    if !is_staged {
        for range in &txn.ranges {
            range.write_set.finish().await;
        }
        timeout_at(deadline, txn.outgoing.landed()).await.map_err(too_slow)??;
    }
    if let Some(part) = &turn.locks {
        timeout_at(deadline, copy_appends(txn, part)).await.map_err(too_slow)??;
        committed = end(part).await?;
    }
    keep(txn, &turn, is_staged, &mut committed).map(|()| committed)
}

async fn copy_appends(txn: &Transaction, part: &Transaction) -> Result<()> {
    for (position, range) in txn.ranges.iter().enumerate().filter(|it| is_append(&it.1.intent)) {
        let grid = BlockGrid::of(&range.opened.selection);
        for block in 0..grid.blocks() {
            copy(txn, part, position, grid.packed(block)).await?;
        }
    }
    Ok(())
}

async fn copy(
    from: &Transaction,
    to: &Transaction,
    range: usize,
    packed: Range<u64>,
) -> Result<()> {
    let plan = from.plan(range, packed.clone()).await?;
    let mut bytes = Buffer::new(plan.len() as usize);
    from.read(&plan, &mut bytes, Urgency::Demand).await?;
    to.write(range, &[(packed.start, &bytes)]).await.map(drop)
}

/// Writes all of a small `update` range that lies over several layers, so that it hides them. A counter
/// that every rank changes would otherwise get deeper with each step.
async fn fill_small_updates(txn: &Transaction) -> Result<()> {
    for (position, range) in txn.ranges.iter().enumerate() {
        let len = range.opened.selection.len();
        let is_deep = range.underlay.as_ref().is_some_and(|it| it.depth() > 1);
        if is_deep && range.intent.writes() && len <= BLOCK_BYTES {
            let runs = range.write_set.look_up(0..len);
            if runs.iter().any(|it| it.1.is_some()) && runs.iter().any(|it| it.1.is_none()) {
                copy(txn, txn, position, 0..len).await?;
            }
        }
    }
    Ok(())
}

/// The directory counts a part's places from the batch's first row. The program counts from its step's.
fn note_appends(state: &mut State, txn: &Transaction, committed: &mut Committed) {
    let appends = txn.ranges.iter().filter(|it| is_append(&it.intent));
    for (OpenRange { opened, .. }, place) in appends.zip(&mut committed.appended_at) {
        let rows = state.additions.rows.entry(opened.array.id).or_default();
        *rows = (*place + opened.shape[0]).max(*rows);
        *place -= state.footprint.rows.get(&opened.array.id).copied().unwrap_or(0);
        state.additions.appends += 1;
    }
}

fn keep(txn: &Transaction, turn: &Turn, is_staged: bool, committed: &mut Committed) -> Result<()> {
    let (interval, node) = (&turn.interval, &txn.node);
    let mut state = interval.state.lock();
    interval.check_open(&state, turn.step)?;
    note_appends(&mut state, txn, committed);
    let order = state.clock + 1;
    for (position, declaration, region, base) in &turn.ranges {
        let all = 0..base.opened.selection.len();
        let written = txn.ranges[*position].write_set.look_up(all.clone()).into_iter();
        let runs: RangeMap<u64, Written> =
            written.filter_map(|(run, it)| Some((run, it?))).collect();
        // A staged `write` range that has written nothing leaves its array's length free to change, so
        // what it was resolved to may not be used again.
        let (intent, array) = (&txn.ranges[*position].intent, base.opened.array.id);
        if !(is_staged && runs.is_empty() && matches!(intent, Intent::Write(_))) {
            state.claim(declaration.clone(), region.as_ref(), base.clone());
            if let Some(seen) = seen_length(intent, &base.opened) {
                let State { footprint, additions, .. } = &mut *state;
                additions
                    .measured
                    .extend(Some(array).filter(|it| !footprint.measured.contains(it)));
                additions
                    .exceeded
                    .extend(Some(array).filter(|_| seen.is_exceeded && !appends_to(txn, array)));
            }
        }
        let Some(region) = region.clone() else { continue };
        if runs.is_empty() {
            if !state.footprint.has_locked(&region) {
                state.additions.locked.insert(region);
            }
            continue;
        }
        let pins = Vec::from_iter(is_staged.then(|| txn.pins.clone()));
        let mut layer =
            Layer { opened: base.opened.clone(), runs, is_staged, part: turn.number, pins };
        let mut includes_from = order;
        if layer.runs.gaps(&all).next().is_some()
            && let Some(Known { info, own: Some(below) }) = state
                .past
                .meeting(&region)
                .chain(state.present.meeting(&region))
                .max_by_key(|it| it.info.order)
            && info.region == region
        {
            layer.take_in(&below);
            includes_from = info.includes_from;
        }
        let (id, is_dense) = (node.host.random(), layer.runs.gaps(&all).next().is_none());
        let info = LayerInfo { order, node: node.config.node, id, region, is_dense, includes_from };
        state.additions.staged.extend(layer.is_staged.then_some(id));
        let layer = Arc::new(layer);
        node.unsaved.add_layer(id, txn.user.uid, &layer);
        state.add_present(Known { info: info.into(), own: Some(layer) });
    }
    Ok(())
}

impl Turn {
    fn start_ending(&self) -> Result<()> {
        let mut state = self.interval.state.lock();
        state.ending.insert(self.number);
        self.interval.check_open(&state, self.step)
    }

    /// Counts a block of the step. False if the last step's blocks were far more than memory holds: that
    /// memory then spares more flash as a cache, which keeps only one version, and keeps it compressed.
    pub fn offer_block(&self, bytes: u64) -> bool {
        let [last_bytes, own_bytes] = &mut self.interval.state.lock().block_bytes;
        *own_bytes += bytes;
        *last_bytes <= self.interval.peers.node.residents.limit_bytes()
    }

    /// Ready once its locks are free.
    pub fn abort(mut self) -> impl Future<Output = ()> + use<> {
        let released = self.locks.take().map(|part| commit::abort_now(&part));
        OptionFuture::from(released).map(drop)
    }
}
