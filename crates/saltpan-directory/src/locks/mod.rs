//! Range locks: first come first served, and all of a transaction's at once.

mod claim;

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::directory::LockRequest;
use saltpan_proto::{ArrayId, Life, NodeId, TxnId, Version};
use serde::{Deserialize, Serialize};

pub(crate) use self::claim::Claim;
use crate::spans::SpanIndex;

/// A request's place in the queue: the version that logged it.
pub(crate) type Ticket = Version;
/// A thread of a node. A node's requests all go when its life ends.
type Owner = (NodeId, u64);
/// Claims by array and span, each named by its request and its place there.
type Claims = BTreeMap<ArrayId, SpanIndex<(Ticket, usize)>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Request {
    pub ticket: Ticket,
    pub asked: LockRequest,
    /// While it waits, these follow the arrays' lengths.
    pub claims: Vec<Claim>,
    pub granted: Option<Version>,
}

impl Request {
    fn owner(&self) -> Owner {
        (self.asked.txn.node, self.asked.owner.thread)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Locks {
    requests: BTreeMap<Ticket, Request>,
    tickets: BTreeMap<TxnId, Ticket>,
    by_owner: BTreeSet<(Owner, Ticket)>,
    held: Claims,
    wanted: Claims,
    /// The waiting requests, under each array that they would lock a range of.
    waiting: BTreeSet<(ArrayId, Ticket)>,
}

impl Locks {
    pub fn get(&self, txn: TxnId) -> Option<&Request> {
        self.requests.get(self.tickets.get(&txn)?)
    }

    pub fn all(&self) -> impl Iterator<Item = &Request> {
        self.requests.values()
    }

    /// The waiting requests, oldest first.
    pub fn waiters(&self) -> impl Iterator<Item = &Request> {
        let tickets: BTreeSet<_> = self.waiting.iter().map(|&(_, ticket)| ticket).collect();
        tickets.into_iter().filter_map(|ticket| self.requests.get(&ticket))
    }

    pub fn waiters_on(&self, array: ArrayId) -> impl Iterator<Item = &Request> {
        let waiting = self.waiting.range((array, Version(0))..=(array, Version(u64::MAX)));
        waiting.filter_map(|(_, ticket)| self.requests.get(ticket))
    }

    pub fn of_node(&self, node: NodeId) -> impl Iterator<Item = TxnId> {
        let from = self.tickets.range(TxnId { node, life: Life(0), sequence: 0 }..);
        from.map(|(&txn, _)| txn).take_while(move |txn| txn.node == node)
    }

    fn of_owner(&self, owner: Owner) -> impl DoubleEndedIterator<Item = &Request> {
        let tickets = self.by_owner.range((owner, Version(0))..=(owner, Version(u64::MAX)));
        tickets.filter_map(|(_, ticket)| self.requests.get(ticket))
    }

    /// The other requests in `claims` that share a byte with `request`, perhaps more than once.
    fn conflicts<'a>(
        &'a self,
        claims: &'a Claims,
        request: &'a Request,
    ) -> impl Iterator<Item = &'a Request> {
        request.claims.iter().flat_map(move |claim| {
            let index = claims.get(&claim.array).into_iter();
            let near = index.flat_map(|index| index.touching(claim.selection.span()));
            near.filter_map(move |(_, (ticket, place))| {
                let other = self.requests.get(&ticket).filter(|_| ticket != request.ticket)?;
                other.claims.get(place)?.overlaps(claim).then_some(other)
            })
        })
    }

    pub fn holders_blocking<'a>(&'a self, of: &'a Request) -> impl Iterator<Item = &'a Request> {
        self.conflicts(&self.held, of)
    }

    pub fn waiters_ahead<'a>(&'a self, of: &'a Request) -> impl Iterator<Item = &'a Request> {
        self.conflicts(&self.wanted, of).filter(|other| other.ticket < of.ticket)
    }

    fn holds_any(&self, owner: Owner) -> bool {
        self.of_owner(owner).any(|request| request.granted.is_some())
    }

    /// Whether `waiter` cannot go on until `owner` ends a transaction. Waiting in the queue counts
    /// only if `through_queue`.
    fn depends_on(&self, waiter: &Request, owner: Owner, through_queue: bool) -> bool {
        let (mut seen, mut stack) = (BTreeSet::from([waiter.ticket]), vec![waiter]);
        while let Some(waiter) = stack.pop() {
            let mut next = Vec::new();
            for holder in self.holders_blocking(waiter) {
                if holder.owner() == owner {
                    return true;
                }
                // A thread waits for one request at a time: an earlier one is being given up.
                let latest = self.of_owner(holder.owner()).next_back();
                next.extend(latest.filter(|latest| latest.granted.is_none()));
            }
            if through_queue {
                next.extend(self.waiters_ahead(waiter));
            }
            next.retain(|other| seen.insert(other.ticket));
            stack.append(&mut next);
        }
        false
    }

    /// Whether waiting would close a cycle of threads that each hold what another wants.
    pub fn would_deadlock(&self, request: &Request) -> bool {
        self.holds_any(request.owner()) && self.depends_on(request, request.owner(), false)
    }

    /// A request goes in its turn, but need not queue behind those who wait for its own thread.
    fn may_go(&self, request: &Request) -> bool {
        let owner = request.owner();
        self.holders_blocking(request).next().is_none()
            && self
                .waiters_ahead(request)
                .all(|ahead| self.holds_any(owner) && self.depends_on(ahead, owner, true))
    }

    /// Queues a request, and grants it if it may go.
    pub fn request(&mut self, request: Request, version: Version) {
        let ticket = request.ticket;
        self.insert(request);
        self.grant_in_turn(BTreeSet::from([ticket]), version);
    }

    /// Gives waiting requests new claims, all at once, keeping their places.
    pub fn replace_claims(&mut self, changes: Vec<(TxnId, Vec<Claim>)>, version: Version) {
        let mut affected = BTreeSet::new();
        for (txn, claims) in changes {
            if let Some(request) = self.remove(txn) {
                affected.extend(self.conflicts(&self.wanted, &request).map(|other| other.ticket));
                affected.insert(request.ticket);
                self.insert(Request { claims, ..request });
            }
        }
        self.grant_in_turn(affected, version);
    }

    /// Grants a waiting request out of turn, unless a holder blocks it.
    pub fn overtake(&mut self, txn: TxnId, version: Version) {
        let waiting = self.get(txn).filter(|request| request.granted.is_none());
        if waiting.is_some_and(|request| self.holders_blocking(request).next().is_none()) {
            self.grant(txn, version);
        }
    }

    /// Ends these requests, held or waiting, and grants those that they stood in the way of.
    pub fn release(&mut self, txns: impl IntoIterator<Item = TxnId>, version: Version) {
        let ended: Vec<_> = txns.into_iter().filter_map(|txn| self.remove(txn)).collect();
        let behind = ended.iter().flat_map(|request| self.conflicts(&self.wanted, request));
        self.grant_in_turn(behind.map(|request| request.ticket).collect(), version);
    }

    pub fn release_node(&mut self, node: NodeId, version: Version) {
        self.release(self.of_node(node).collect::<Vec<_>>(), version);
    }

    fn grant_in_turn(&mut self, tickets: BTreeSet<Ticket>, version: Version) {
        for ticket in tickets {
            if let Some(request) = self.requests.get(&ticket).filter(|request| self.may_go(request))
            {
                self.grant(request.asked.txn, version);
            }
        }
    }

    fn grant(&mut self, txn: TxnId, version: Version) {
        if let Some(request) = self.remove(txn) {
            self.insert(Request { granted: Some(version), ..request });
        }
    }

    fn insert(&mut self, request: Request) {
        let ticket = request.ticket;
        let claims = if request.granted.is_some() { &mut self.held } else { &mut self.wanted };
        for (place, claim) in request.claims.iter().enumerate() {
            claims.entry(claim.array).or_default().insert(&claim.selection.span(), (ticket, place));
        }
        if request.granted.is_none() {
            let locking = request.asked.ranges.iter().filter(|range| range.intent.locks());
            self.waiting.extend(locking.map(|range| (range.array, ticket)));
        }
        self.tickets.insert(request.asked.txn, ticket);
        self.by_owner.insert((request.owner(), ticket));
        self.requests.insert(ticket, request);
    }

    fn remove(&mut self, txn: TxnId) -> Option<Request> {
        let ticket = self.tickets.remove(&txn)?;
        let request = self.requests.remove(&ticket)?;
        self.by_owner.remove(&(request.owner(), ticket));
        for range in &request.asked.ranges {
            self.waiting.remove(&(range.array, ticket));
        }
        let claims = if request.granted.is_some() { &mut self.held } else { &mut self.wanted };
        for (place, claim) in request.claims.iter().enumerate() {
            let index = claims.entry(claim.array).or_default();
            index.remove(&claim.selection.span(), (ticket, place));
            if index.is_empty() {
                claims.remove(&claim.array);
            }
        }
        Some(request)
    }
}
