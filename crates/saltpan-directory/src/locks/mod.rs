//! Range locks: first come first served, and all of a transaction's at once.
//!
//! A waiter remembers one request that is in its way, its *blocker*, and is not looked at again until
//! that one ends. It is then *due* for review. So ending a request costs no search, and reviews can
//! be spread over as many log entries as they need.

mod claim;
mod conflicts;
mod index;
mod lattice;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use saltpan_proto::directory::{LockOwner, LockRequest};
use saltpan_proto::{ArrayId, Incarnation, NodeId, TxnId, Version};
use serde::{Deserialize, Deserializer, Serialize};

pub(crate) use self::claim::{Bundle, Claim};
use self::index::ClaimIndex;
pub(crate) use self::index::first_overlap;
pub(crate) use self::lattice::{Filling, Holding, Member, fillings};
use crate::budget::StepBudget;
use crate::index::sets::set_member;

/// A request's place in the queue. It is no less than the version that logged it.
pub(crate) type Ticket = Version;
/// A thread of a node. A node's requests all go when its incarnation ends.
type Owner = (NodeId, u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Request {
    pub ticket: Ticket,
    /// Its ranges are dropped at the grant.
    pub asked: LockRequest,
    pub claims: Vec<Claim>,
    pub granted: Option<Version>,
    /// While it waits, a request that shares a byte with it and goes first.
    pub blocker: Option<Ticket>,
    /// It waits, and one of its arrays has grown or gone since its claims were resolved.
    pub is_stale: bool,
    /// Its part has been staged. It now belongs to the batch, whose id and owner `asked` has, and is
    /// in the way of everyone but the batch's own parts.
    pub is_staged: bool,
    /// If it is a [lattice], its transactions, ascending. `asked` names the first.
    #[serde(default)]
    pub members: Vec<Member>,
}

impl Request {
    pub fn new(ticket: Ticket, asked: LockRequest, claims: Vec<Claim>) -> Self {
        Self {
            ticket,
            asked,
            claims,
            granted: None,
            blocker: None,
            is_stale: false,
            is_staged: false,
            members: Vec::new(),
        }
    }

    fn owner(&self) -> Owner {
        (self.asked.txn.node, self.asked.owner.thread)
    }

    /// Whether it holds its locks for the batch of which `other` is a part.
    fn is_staged_for(&self, other: &Self) -> bool {
        self.is_staged && self.asked.batch == other.asked.batch
    }

    /// Whether `waiter` cannot have these locks before their batch ends.
    pub fn holds_for_batch_against(&self, waiter: &Self) -> bool {
        self.asked.batch.is_some() && self.asked.batch != waiter.asked.batch
    }

    pub fn is_due(&self) -> bool {
        self.granted.is_none() && (self.blocker.is_none() || self.is_stale)
    }

    /// About its share of a voter's memory. A split does not change it.
    pub fn weight_bytes(&self) -> u64 {
        let ranges = self.asked.ranges.iter().map(|range| 96 + 48 * range.intent.axes() as u64);
        let claims = self.claims.iter().map(Claim::weight_bytes);
        let each = 640 + 4 * self.asked.user.gids.len() as u64 + ranges.chain(claims).sum::<u64>();
        each * self.holdings().len() as u64
    }
}

/// A snapshot holds the requests; the rest is built anew from them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub(crate) struct Locks {
    requests: BTreeMap<Ticket, Arc<Request>>,
    #[serde(skip)]
    held: ClaimIndex,
    #[serde(skip)]
    wanted: ClaimIndex,
    #[serde(skip)]
    lookup: Lookup,
    /// The waiters that the command being applied has made due.
    #[serde(skip)]
    newly_due: BTreeSet<Ticket>,
    /// The waiters that the command being applied has granted or ended.
    #[serde(skip)]
    settled: Vec<TxnId>,
    /// Granted for the command being applied and no longer, so it is in no index.
    #[serde(skip)]
    pub momentary: Option<Request>,
}

/// The ways to find requests other than by their bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Lookup {
    tickets: BTreeMap<TxnId, Ticket>,
    /// With whether each is held.
    by_owner: BTreeSet<((Owner, bool), Ticket)>,
    /// With whether each is held.
    by_batch: BTreeSet<((TxnId, bool), Ticket)>,
    by_blocker: BTreeSet<(Ticket, Ticket)>,
    /// The waiters that are not stale, under each array that they would lock a range of.
    by_array: BTreeSet<(ArrayId, Ticket)>,
    waiting_by_user: BTreeSet<(u32, Ticket)>,
    due_by_user: BTreeSet<(u32, Ticket)>,
    bytes_by_user: BTreeMap<u32, u64>,
}

impl Lookup {
    fn count(&mut self, request: &Request, add: bool) {
        let Request { ticket, ref asked, granted, blocker, is_stale, .. } = *request;
        let (uid, waits) = (asked.user.uid, granted.is_none());
        let bytes = self.bytes_by_user.entry(uid).or_default();
        if add {
            *bytes += request.weight_bytes();
        } else {
            *bytes -= request.weight_bytes();
        }
        if *bytes == 0 {
            self.bytes_by_user.remove(&uid);
        }
        for Holding { txn, owner, .. } in request.holdings() {
            if !add {
                self.tickets.remove(&txn);
            } else if !request.is_staged {
                self.tickets.insert(txn, ticket);
            }
            set_member(&mut self.by_owner, (((txn.node, owner.thread), !waits), ticket), add);
        }
        set_member(&mut self.waiting_by_user, (uid, ticket), add && waits);
        set_member(&mut self.due_by_user, (uid, ticket), add && request.is_due());
        if let Some(batch) = asked.batch {
            set_member(&mut self.by_batch, ((batch, !waits), ticket), add);
        }
        if let Some(blocker) = blocker {
            set_member(&mut self.by_blocker, (blocker, ticket), add);
        }
        for range in asked.ranges.iter().filter(|range| range.intent.locks() && !is_stale) {
            set_member(&mut self.by_array, (range.array, ticket), add);
        }
    }
}

fn all_under<K: Copy>(key: K) -> RangeInclusive<(K, Ticket)> {
    (key, Version(0))..=(key, Version(u64::MAX))
}

fn tickets_under<K: Copy + Ord>(set: &BTreeSet<(K, Ticket)>, key: K) -> Vec<Ticket> {
    set.range(all_under(key)).map(|&(_, ticket)| ticket).collect()
}

fn users_in(set: &BTreeSet<(u32, Ticket)>) -> impl Iterator<Item = u32> {
    let first_from = |uid| set.range((uid, Version(0))..).next().map(|&(uid, _)| uid);
    std::iter::successors(first_from(0), move |uid| first_from(uid.checked_add(1)?))
}

impl<'de> Deserialize<'de> for Locks {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut locks = Self::default();
        let requests = BTreeMap::<Ticket, Request>::deserialize(deserializer)?;
        requests.into_values().for_each(|request| locks.insert(request));
        Ok(locks)
    }
}

impl Locks {
    /// A copy that shares the requests and has no indexes: good only for a snapshot.
    pub fn frozen(&self) -> Self {
        Self { requests: self.requests.clone(), ..Self::default() }
    }

    pub fn get(&self, txn: TxnId) -> Option<&Request> {
        let momentary = self.momentary.as_ref().filter(|request| request.asked.txn == txn);
        momentary.or_else(|| self.by_ticket(*self.lookup.tickets.get(&txn)?))
    }

    /// Ascending arrays as one bundle, or each by itself if some are in too many already.
    pub fn bundle(&self, arrays: Bundle) -> Vec<Bundle> {
        match self.held.has_room_for(&arrays) {
            true => vec![arrays],
            false => arrays.iter().map(|&array| [array].into()).collect(),
        }
    }

    /// Whether a lock that is held may have some of these bytes.
    pub fn may_be_held(&self, array: ArrayId, span: &Range<u64>) -> bool {
        let spans = std::iter::once(span.clone()).chain(std::iter::repeat(0..1 << 62));
        let budget = StepBudget::of_steps(1024);
        !span.is_empty() && self.held.candidates(&[array], spans, &budget).next().is_some()
    }

    pub fn by_ticket(&self, ticket: Ticket) -> Option<&Request> {
        self.requests.get(&ticket).map(|request| &**request)
    }

    pub fn all(&self) -> impl Iterator<Item = &Request> {
        self.requests.values().map(|request| &**request)
    }

    /// Each transaction's locks, from this ticket on.
    pub fn holdings_from(&self, ticket: Ticket) -> impl Iterator<Item = (&Request, Holding<'_>)> {
        let first = self.requests.range(..=ticket).next_back().map_or(ticket, |(&first, _)| first);
        let requests = self.requests.range(first..).map(|(_, request)| &**request);
        let all = requests.flat_map(|request| request.holdings().map(move |it| (request, it)));
        all.skip_while(move |(_, holding)| holding.ticket < ticket)
    }

    pub fn of_node(&self, node: NodeId) -> impl Iterator<Item = TxnId> {
        let from =
            self.lookup.tickets.range(TxnId { node, incarnation: Incarnation(0), sequence: 0 }..);
        from.map(|(&txn, _)| txn).take_while(move |txn| txn.node == node)
    }

    /// A thread's latest request among those that are `held`, or those that are not.
    fn latest_of(&self, owner: Owner, held: bool) -> Option<Ticket> {
        self.lookup.by_owner.range(all_under((owner, held))).next_back().map(|&(_, ticket)| ticket)
    }

    pub fn users_waiting(&self) -> impl Iterator<Item = u32> {
        users_in(&self.lookup.waiting_by_user)
    }

    /// A user's waiting requests, oldest first.
    pub fn waiters_from(&self, uid: u32, first: Ticket) -> impl Iterator<Item = &Request> {
        let tickets = self.lookup.waiting_by_user.range((uid, first)..=(uid, Version(u64::MAX)));
        tickets.filter_map(|&(_, ticket)| self.by_ticket(ticket))
    }

    pub fn users_due(&self) -> impl Iterator<Item = u32> {
        users_in(&self.lookup.due_by_user)
    }

    pub fn first_due(&self, uid: u32) -> Option<Ticket> {
        self.lookup.due_by_user.range(all_under(uid)).next().map(|&(_, ticket)| ticket)
    }

    /// The memory that one user's requests take, and that all take.
    pub fn weight_bytes(&self, uid: u32) -> (u64, u64) {
        let bytes = &self.lookup.bytes_by_user;
        (bytes.get(&uid).copied().unwrap_or(0), bytes.values().sum())
    }

    pub fn pop_newly_due(&mut self) -> Option<Ticket> {
        self.newly_due.pop_first()
    }

    /// Ends a command. Says which waiters it has granted or ended.
    pub fn take_settled(&mut self) -> Vec<TxnId> {
        self.newly_due.clear();
        std::mem::take(&mut self.settled)
    }

    /// Queues a request behind `blocker`, or grants it if there is none. It takes the place of any
    /// with the same ticket.
    pub fn place(&mut self, mut request: Request, blocker: Option<Ticket>, version: Version) {
        if self.remove(request.ticket).is_some_and(|old| old.claims != request.claims) {
            self.wake_those_behind(request.ticket);
        }
        (request.blocker, request.is_stale) = (blocker, false);
        if blocker.is_none() {
            (request.granted, request.asked.ranges) = (Some(version), Vec::new());
            self.settled.push(request.asked.txn);
        }
        self.insert(request);
    }

    /// The claims of those who wait for this array may no longer be what their indexes mean.
    pub fn mark_stale(&mut self, array: ArrayId) {
        for ticket in tickets_under(&self.lookup.by_array, array) {
            self.make_due(ticket, |request| request.is_stale = true);
        }
    }

    /// Ends these requests, held or waiting.
    pub fn release(&mut self, txns: impl IntoIterator<Item = TxnId>) {
        for txn in txns {
            self.split(txn);
            if let Some(&ticket) = self.lookup.tickets.get(&txn) {
                self.release_ticket(ticket);
            }
        }
    }

    pub fn release_ticket(&mut self, ticket: Ticket) {
        let waiter = self.remove(ticket).filter(|request| request.granted.is_none());
        self.settled.extend(waiter.map(|request| request.asked.txn));
        self.wake_those_behind(ticket);
    }

    /// Passes these `claims` of a transaction to a batch and its owner, and frees the rest. They then
    /// outlast the transaction and its node. A lattice passes whole.
    pub fn hand_to_batch(
        &mut self,
        txn: TxnId,
        (batch, owner): (TxnId, LockOwner),
        claims: Vec<Claim>,
    ) {
        let Some(request) = self.get(txn).filter(|request| request.granted.is_some()) else {
            return;
        };
        let asked = LockRequest { txn: batch, owner, batch: Some(batch), ..request.asked.clone() };
        let staged = Request { asked, claims, is_staged: true, members: Vec::new(), ..*request };
        self.release_ticket(staged.ticket);
        self.review_for_deadlock(self.waiters_that_may_deadlock(&staged));
        if !staged.claims.is_empty() {
            self.insert(staged);
        }
    }

    /// If this request is a part's and has been granted, its waiters now wait for the whole batch.
    pub fn note_grant_to_part(&mut self, ticket: Ticket) {
        let part = self.by_ticket(ticket).filter(|it| it.granted.and(it.asked.batch).is_some());
        self.review_for_deadlock(
            part.map(|it| self.waiters_that_may_deadlock(it)).unwrap_or_default(),
        );
    }

    fn review_for_deadlock(&mut self, waiters: BTreeSet<Ticket>) {
        waiters.into_iter().for_each(|it| self.make_due(it, |request| request.blocker = None));
    }

    /// The requests of a batch's parts that are `held`, or those that are not.
    pub fn of_batch(&self, batch: TxnId, held: bool) -> impl Iterator<Item = &Request> {
        let tickets = self.lookup.by_batch.range(all_under((batch, held)));
        tickets.filter_map(|&(_, ticket)| self.by_ticket(ticket))
    }

    /// Whether a part of a batch that writes or appends has begun, and has yet to end.
    pub fn has_open_part(&self, batch: TxnId) -> bool {
        self.of_batch(batch, false).chain(self.of_batch(batch, true)).any(|it| !it.is_staged)
    }

    /// Any of a batch's requests. Those that wait come first.
    pub fn first_of_batch(&self, batch: TxnId) -> Option<&Request> {
        self.of_batch(batch, false).chain(self.of_batch(batch, true)).next()
    }

    pub fn release_node(&mut self, node: NodeId, spared: &[TxnId]) {
        self.release(self.of_node(node).filter(|txn| !spared.contains(txn)).collect::<Vec<_>>());
    }

    fn wake_those_behind(&mut self, blocker: Ticket) {
        for ticket in tickets_under(&self.lookup.by_blocker, blocker) {
            self.make_due(ticket, |request| request.blocker = None);
        }
    }

    fn make_due(&mut self, ticket: Ticket, change: impl FnOnce(&mut Request)) {
        let Some(request) = self.requests.get_mut(&ticket).map(Arc::make_mut) else { return };
        self.lookup.count(request, false);
        change(request);
        self.lookup.count(request, true);
        self.newly_due.insert(ticket);
    }

    fn insert(&mut self, request: Request) {
        let index = if request.granted.is_some() { &mut self.held } else { &mut self.wanted };
        for (place, claim) in (0..).zip(&request.claims) {
            index.insert(claim, (request.ticket, place));
        }
        self.lookup.count(&request, true);
        self.requests.insert(request.ticket, Arc::new(request));
    }

    fn remove(&mut self, ticket: Ticket) -> Option<Arc<Request>> {
        let request = self.requests.remove(&ticket)?;
        let index = if request.granted.is_some() { &mut self.held } else { &mut self.wanted };
        for (place, claim) in (0..).zip(&request.claims) {
            index.remove(claim, (ticket, place));
        }
        self.lookup.count(&request, false);
        Some(request)
    }
}
