//! Turns lock requests into claims, and reviews the waiters whose turn may have come.

use saltpan_proto::directory::{Answer, Applied, BeginQuery, Commit, LockRequest};
use saltpan_proto::{
    Axis, Declared, Error, ErrorKind, Index, Intent, Result, TxnId, Version, check_ranges,
};

use crate::Directory;
use crate::arrays::{Array, LiveMap};
use crate::budget::{RANGE_STEPS, StepBudget};
use crate::locks::{Claim, Request, Ticket, first_overlap};
use crate::outcomes::TxnState;

/// Every voter works out [`Applied::Begun`], so it is given only where that is cheap.
const MAX_BEGUN_RANGES: usize = 32;
const MAX_BEGUN_UPDATES: usize = 4;
const MAX_BEGUN_ENTRIES: usize = 64;
const MAX_BEGUN_SPAN_BYTES: u64 = 1 << 20;
/// One user's locks may take a third of the directory's memory, within these bounds.
const LOCK_BYTES_PER_USER: (u64, u64) = (20 << 20, 128 << 20);
/// The upper bound is at least this for each node: enough for 128 ranks with twenty ranges each.
const LOCK_BYTES_PER_NODE: u64 = 1 << 20;
/// A user who has no more than this is never turned down because of what others hold.
const RESERVED_LOCK_BYTES: u64 = 256 << 10;

/// Fewer fragmented windows than this are not worth a writer's wait.
const COMPACTION_BACKLOG_WINDOWS: usize = 32;

/// A request, and the one that it must wait for.
type Placement = (Request, Option<Ticket>);

impl Directory {
    /// A request that is turned down is refused, so a delayed copy of it cannot take the locks.
    pub(crate) fn lock(&mut self, asked: LockRequest, budget: &StepBudget) -> Result<Applied> {
        let txn = asked.txn;
        if self.outcomes.state(txn) != TxnState::Undecided || self.batches.is_publishing(txn) {
            return Err(self.why_no_locks(txn));
        }
        if asked.may_wait && self.locks.get(txn).is_none() && self.needs_compaction_first(&asked) {
            return Ok(Applied::Crowded);
        }
        let needs_little_map = |it| asked.batch.is_none() && self.is_small_update(it);
        let reading = || asked.ranges.iter().filter(|range| range.intent.reads());
        let is_cheap = asked.ranges.len() <= MAX_BEGUN_RANGES
            && reading().count() <= MAX_BEGUN_UPDATES
            && reading().all(needs_little_map);
        let next_question = is_cheap.then(|| BeginQuery {
            user: asked.user.clone(),
            ranges: asked.ranges.iter().map(|range| (range.clone(), None)).collect(),
            at: Some(self.version),
            batch: asked.batch,
            reader: None,
        });
        let granted = match self.enqueue(asked, false, budget)? {
            Applied::Granted(granted) => granted,
            other => return Ok(other),
        };
        let question = next_question.filter(|_| granted == self.version);
        let begun = question.and_then(|query| self.begin_all(&[query]).pop()?.ok());
        Ok(begun.map_or(Applied::Granted(granted), Applied::Begun))
    }

    /// Whether a range is an update whose map is a few entries, which can come with its locks.
    fn is_small_update(&self, Declared { array, intent }: &Declared) -> bool {
        let (Some(Array { spec, map, .. }), Intent::Update(index)) =
            (self.arrays.get(*array), intent)
        else {
            return false;
        };
        index.resolve(&spec.shape, spec.item_bytes).is_ok_and(|(selection, _)| {
            let span = selection.span();
            span.end - span.start <= MAX_BEGUN_SPAN_BYTES
                && map.live.tiles().len() == 0
                && map.live.within(span).nth(MAX_BEGUN_ENTRIES).is_none()
        })
    }

    /// An update pins the entries that compaction would free, so at its end it is too late to wait for
    /// room. A writer that fragments an array faster than it is compacted waits at its begin instead.
    pub(super) fn needs_compaction_first(&self, asked: &LockRequest) -> bool {
        let updates = asked
            .ranges
            .iter()
            .take(MAX_BEGUN_UPDATES)
            .filter(|it| it.intent.reads() && it.intent.writes());
        let has_backlog =
            |live: &LiveMap| live.fragmented_from(0).nth(COMPACTION_BACKLOG_WINDOWS).is_some();
        updates.filter_map(|range| self.arrays.get(range.array)).any(|array| {
            !self.shares().could_double(array.access.owner, asked.user.operator)
                && has_backlog(&array.map.live)
        })
    }

    pub(crate) fn lock_and_commit(
        &mut self,
        asked: LockRequest,
        rows: u64,
        commit: Commit,
        budget: &StepBudget,
    ) -> Result<Applied> {
        if self.outcomes.state(asked.txn) == TxnState::Undecided {
            let mut arrays = asked.ranges.iter().filter_map(|range| self.arrays.get(range.array));
            if arrays.any(|array| array.spec.rows() != rows) {
                self.refuse(asked.txn, Error::refused("its array has grown; run it again"));
            } else if let later @ (Applied::Queued | Applied::OverBudget) =
                self.enqueue(asked, true, budget)?
            {
                return Ok(later);
            }
        }
        let applied = self.decide_commit(commit, None, budget);
        self.locks.momentary = None;
        applied
    }

    /// Grants or queues an undecided transaction's request, unless that has been done.
    fn enqueue(
        &mut self,
        asked: LockRequest,
        is_momentary: bool,
        budget: &StepBudget,
    ) -> Result<Applied> {
        let txn = asked.txn;
        if self.locks.get(txn).is_none() {
            match self.admit(asked, budget) {
                Ok((request, None)) if is_momentary => {
                    self.locks.momentary = Some(Request { granted: Some(self.version), ..request });
                }
                Ok((request, blocker)) => self.add_request(request, blocker),
                Err(_) if budget.wants_more() => return Ok(Applied::OverBudget),
                Err(error) => {
                    self.refuse(txn, error.clone());
                    return Err(error);
                }
            }
        }
        Ok(self.locks.get(txn).and_then(|it| it.granted).map_or(Applied::Queued, Applied::Granted))
    }

    /// One entry may make many requests, so tickets may run ahead of versions.
    pub(super) fn next_ticket(&self) -> Ticket {
        self.version.max(Version(self.last_ticket.0 + 1))
    }

    pub(super) fn add_request(&mut self, request: Request, blocker: Option<Ticket>) {
        self.last_ticket = Version(request.ticket.0 + request.holdings().len() as u64 - 1);
        self.place(request, blocker);
    }

    fn place(&mut self, request: Request, blocker: Option<Ticket>) {
        let ticket = request.ticket;
        self.locks.place(request, blocker, self.version);
        self.locks.note_grant_to_part(ticket);
    }

    fn admit(&self, asked: LockRequest, budget: &StepBudget) -> Result<Placement> {
        self.check_may_lock(&asked)?;
        let claims = self.claims(&asked, budget)?;
        let request = Request::new(self.next_ticket(), asked, claims);
        let blocker = self.find_place(&request, budget)?;
        Ok((request, blocker))
    }

    pub(super) fn check_may_lock(&self, asked: &LockRequest) -> Result<()> {
        let node = asked.txn.node;
        if self.membership().turns_writer_away(node, || asked.despite_drain) {
            return Err(Error::unavailable(format!(
                "node {node} is being drained and takes no new writes; use another node"
            )));
        }
        asked.batch.map_or(Ok(()), |batch| self.batches.open_for(batch, &asked.user).map(drop))
    }

    /// The request that a new one must wait for, if any.
    pub(super) fn find_place(
        &self,
        request: &Request,
        budget: &StepBudget,
    ) -> Result<Option<Ticket>> {
        self.check_room_for(request, 1)?;
        let blocker = self.locks.find_blocker(request, budget)?;
        blocker.map_or(Ok(()), |_| self.check_deadlock(request, budget)).map(|()| blocker)
    }

    /// For so many requests like this one.
    pub(super) fn check_room_for(&self, request: &Request, count: usize) -> Result<()> {
        let (uid, bytes) = (request.asked.user.uid, request.weight_bytes() * count as u64);
        let (own, all) = self.locks.weight_bytes(uid);
        let for_nodes = LOCK_BYTES_PER_NODE * self.membership().members.len() as u64;
        let most = (self.nodes.room_bytes / 3)
            .clamp(LOCK_BYTES_PER_USER.0, LOCK_BYTES_PER_USER.1.max(for_nodes));
        if own + bytes > most || (own + bytes > RESERVED_LOCK_BYTES && all + bytes > most * 3 / 2) {
            return Err(Error::no_space(format!(
                "user {uid} holds or waits for too many locks; end some transactions, or declare fewer and larger ranges"
            )));
        }
        Ok(())
    }

    fn check_deadlock(&self, request: &Request, budget: &StepBudget) -> Result<()> {
        match request.claims.first() {
            Some(claim) if self.locks.would_deadlock(request, budget)? => {
                Err(Error::deadlock(format!(
                    "this thread would wait for ever for array {:?}, because of a transaction or batch that it has open; declare all the ranges in one transaction",
                    self.arrays.name(claim.array)
                )))
            }
            _ => Ok(()),
        }
    }

    /// Checks every range at the newest version, and resolves those that take a lock. A part's `read`
    /// ranges are left to its begin, which has them at the batch's version.
    pub(super) fn claims(&self, asked: &LockRequest, budget: &StepBudget) -> Result<Vec<Claim>> {
        check_ranges(asked.ranges.iter())?;
        let mut claims: Vec<Claim> = Vec::new();
        for range in &asked.ranges {
            if asked.batch.is_some() && !range.intent.writes() {
                budget.spend(RANGE_STEPS)?;
                continue;
            }
            self.arrays.check_not_in_doubt(range.array, None)?;
            let array = self.arrays.existing(range.array)?;
            budget.spend(RANGE_STEPS + array.steps_to_open(&asked.user))?;
            self.arrays.check_access(array, &asked.user, &range.intent, budget)?;
            match &range.intent {
                Intent::Append(rows) => self.arrays.check_append(array, *rows)?,
                Intent::Read(index) => {
                    drop(index.resolve(&array.spec.shape, array.spec.item_bytes)?)
                }
                Intent::Write(index) | Intent::Update(index) => {
                    claims.extend(Claim::resolve(array.id, &array.spec, index)?);
                }
            }
        }
        if let Some(claim) = first_overlap(&claims, budget) {
            return Err(Error::bad_value(format!(
                "two write ranges of array {:?} overlap in one transaction; declare one range that covers both",
                self.arrays.name(claim.array)
            )));
        }
        claims.shrink_to_fit();
        budget.check().map(|()| claims)
    }

    /// Whether anyone holds a lock on part of an array, from this row on. Says yes if the budget runs out.
    pub(crate) fn is_locked_from(&self, array: &Array, row: u64, budget: &StepBudget) -> bool {
        let rows = Axis::Slice { start: row.try_into().ok(), stop: None, step: 1 };
        let claim = Claim::resolve(array.id, &array.spec, &Index(vec![rows])).ok().flatten();
        claim.is_some_and(|claim| self.locks.is_held(&claim, budget))
    }

    /// The users who have waiters that only [`Maintenance::ReviewWaiters`] will look at.
    ///
    /// [`Maintenance::ReviewWaiters`]: saltpan_proto::directory::Maintenance::ReviewWaiters
    pub fn users_awaiting_review(&self) -> impl Iterator<Item = u32> {
        self.locks.users_due()
    }

    /// The user whose transaction holds or waits for locks.
    pub fn lock_user(&self, txn: TxnId) -> Option<u32> {
        self.locks.get(txn).map(|request| request.asked.user.uid)
    }

    /// Reviews the waiters that this command has made due, while its budget lasts.
    pub(crate) fn review_newly_due(&mut self, budget: &StepBudget) {
        while let Some(ticket) = self.locks.pop_newly_due()
            && self.review(ticket, budget).is_ok()
        {}
    }

    /// Reviews a user's waiters while the budget lasts. One that needs more than a whole budget is
    /// refused, so that there is always progress.
    pub(crate) fn review_waiters(&mut self, uid: u32, budget: &StepBudget) -> Applied {
        let Some(first) = self.locks.first_due(uid) else { return Applied::Done };
        match (self.review(first, budget), self.locks.by_ticket(first)) {
            (Err(_), _) if budget.wants_more() => return Applied::OverBudget,
            (Err(error), Some(request)) => self.refuse(request.asked.txn, error),
            _ => {}
        }
        while let Some(ticket) = self.locks.first_due(uid)
            && self.review(ticket, budget).is_ok()
        {}
        Applied::Done
    }

    /// Grants a waiter that is due, refuses it, or finds its next blocker. Fails, having changed
    /// nothing, only if the budget runs out.
    fn review(&mut self, ticket: Ticket, budget: &StepBudget) -> Result<()> {
        let Some(waiter) = self.locks.by_ticket(ticket).filter(|waiter| waiter.is_due()) else {
            return Ok(());
        };
        match self.reconsider(waiter, budget) {
            Ok((request, blocker)) => self.place(request, blocker),
            Err(error) if budget.is_spent() => return Err(error),
            Err(error) => self.refuse(waiter.asked.txn, error),
        }
        Ok(())
    }

    /// A stale waiter is resolved anew. So whenever one is granted, its claims are what its indexes
    /// mean at that version.
    fn reconsider(&self, waiter: &Request, budget: &StepBudget) -> Result<Placement> {
        budget.spend(RANGE_STEPS * (1 + waiter.asked.ranges.len() as u64))?;
        let mut request = waiter.clone();
        if waiter.is_stale {
            request.claims = self.claims(&waiter.asked, budget)?;
        }
        if request.claims != waiter.claims {
            self.check_deadlock(&request, budget)?;
        } else if waiter.blocker.is_some() {
            return Ok((request, waiter.blocker));
        }
        let blocker = self.locks.find_blocker(&request, budget)?;
        // A lock that it waits for may have become a batch's since it asked.
        let is_batchs = |it: &Request| it.holds_for_batch_against(&request);
        if blocker.is_some() && self.locks.holders_blocking(&request, budget).any(is_batchs) {
            self.check_deadlock(&request, budget)?;
        }
        budget.check().map(|()| (request, blocker))
    }

    /// Grants a waiting request out of turn, unless a holder blocks it.
    pub(crate) fn overtake(&mut self, txn: TxnId, budget: &StepBudget) -> Applied {
        let waiter = self.locks.get(txn).filter(|it| it.granted.is_none() && !it.is_stale);
        let unblocked = waiter.filter(|waiter| {
            budget.try_spend(RANGE_STEPS * waiter.claims.len() as u64)
                && self.locks.holders_blocking(waiter, budget).next().is_none()
        });
        match unblocked.cloned() {
            _ if budget.wants_more() => return Applied::OverBudget,
            Some(request) if !budget.is_spent() => self.place(request, None),
            _ => {}
        }
        Applied::Done
    }

    pub(crate) fn granted(&self, txn: TxnId) -> Result<Answer> {
        match (self.locks.get(txn), self.outcomes.state(txn)) {
            (Some(request), _) => Ok(request.granted.map_or(Answer::Pending, Answer::Granted)),
            (None, TxnState::Undecided) => Ok(Answer::Pending),
            (None, _) if txn.incarnation.0 > self.version.0 => Ok(Answer::Pending),
            (None, _) => Err(self.why_no_locks(txn)),
        }
    }

    fn why_no_locks(&self, txn: TxnId) -> Error {
        match self.outcomes.answer(txn) {
            Some(Err(error))
                if !matches!(error, Error { kind: ErrorKind::Refused, reason: None, .. }) =>
            {
                error
            }
            _ => Error::unavailable(format!(
                "transaction {txn} has ended, or its node has lost its lease; begin again"
            )),
        }
    }
}
