//! The locks of many ranks as one request.
//!
//! If the boxes of some requesters fill a larger box exactly, they are granted as one *lattice*: a request
//! for that box, which lists them as its *members*. It is searched for, indexed and freed once. It is in
//! the way of just those requests that a member would be, so nothing that can be seen depends on it.
//!
//! A lattice ends whole only in a joint commit of all its members. Before anything else happens to one of
//! them, it is *split* into the requests that they would have had.

use std::ops::Range;

use saltpan_proto::directory::{LockOwner, LockRequest};
use saltpan_proto::{Bounds, TxnId, Version};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Claim, Locks, Request, Ticket};

/// A transaction of a lattice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub txn: TxnId,
    pub owner: LockOwner,
    /// Its part of each of the lattice's claims.
    pub claims: Vec<Claim>,
}

/// Some requesters, and for each of their claims the box that they fill. There are no boxes if one has steps.
pub(crate) struct Filling {
    pub places: Vec<usize>,
    pub boxes: Boxes,
}

type Boxes = SmallVec<[Bounds; 1]>;

/// Divides requesters into groups that could be lattices, in the order of their first places. Each comes
/// after its place, and has `claims` claims unless some of its ranges are empty.
pub(crate) fn fillings<'a>(
    requesters: impl Iterator<Item = (usize, &'a Member)>,
    claims: usize,
) -> Vec<Filling> {
    let start = |it: &Member| it.claims.first().map(|claim| claim.selection.span().start);
    let mut order = Vec::from_iter(requesters.map(|(place, it)| (start(it), place, it)));
    order.sort_unstable_by_key(|&(start, place, _)| (start, place));
    // In the order of their starts, a row of boxes becomes a strip, and strips of one width a block.
    let mut groups = Vec::<(Range<usize>, Boxes)>::new();
    for (at, (.., member)) in order.iter().enumerate() {
        let boxes: Option<Boxes> = member.claims.iter().map(Claim::bounds).collect();
        let mut next = (at..at + 1, boxes.filter(|it| it.len() == claims).unwrap_or_default());
        while let Some(last) = groups.last()
            && let Some(both) = unions(&last.1, &next.1)
        {
            next = (last.0.start..next.0.end, both);
            groups.pop();
        }
        groups.push(next);
    }
    let mut all = Vec::from_iter(groups.into_iter().map(|(some, boxes)| {
        let mut places = Vec::from_iter(order[some].iter().map(|it| it.1));
        places.sort_unstable();
        Filling { places, boxes }
    }));
    all.sort_unstable_by_key(|it| it.places[0]);
    all
}

fn unions(first: &Boxes, second: &Boxes) -> Option<Boxes> {
    (!first.is_empty() && first.len() == second.len()).then_some(())?;
    first.iter().zip(second).map(|(first, second)| union(first, second)).collect()
}

/// The box that has just the positions of two, if the second follows the first along one axis.
fn union(first: &Bounds, second: &Bounds) -> Option<Bounds> {
    let mut both = first.clone();
    let mut differing = both.iter_mut().zip(second).filter(|(own, other)| own != other);
    match (differing.next(), differing.next()) {
        (Some((own, other)), None) if own.end == other.start => own.end = other.end,
        _ => return None,
    }
    Some(both)
}

/// One transaction's part of a request: all of it, unless that is a lattice.
pub(crate) struct Holding<'a> {
    /// Its own, or the one that a split would give it.
    pub ticket: Ticket,
    pub txn: TxnId,
    pub owner: LockOwner,
    pub claims: &'a [Claim],
}

impl Request {
    pub fn is_lattice(&self) -> bool {
        !self.members.is_empty()
    }

    pub fn holdings(&self) -> impl ExactSizeIterator<Item = Holding<'_>> {
        (0..self.members.len().max(1)).map(|place| self.holding(place))
    }

    fn holding(&self, place: usize) -> Holding<'_> {
        let ticket = Version(self.ticket.0 + place as u64);
        let (txn, owner, claims) = match self.members.get(place) {
            Some(member) => (member.txn, member.owner, &member.claims),
            None => (self.asked.txn, self.asked.owner, &self.claims),
        };
        Holding { ticket, txn, owner, claims }
    }

    /// Those of the transaction by which it was found.
    pub fn claims_of(&self, txn: TxnId) -> &[Claim] {
        self.holding(self.members.partition_point(|it| it.txn < txn)).claims
    }
}

impl Locks {
    /// Splits the lattice of which a transaction is a member, if there is one. The grant has paid for that.
    pub fn split(&mut self, txn: TxnId) {
        let lattice = self.get(txn).filter(|it| it.is_lattice()).map(|it| it.ticket);
        let Some(lattice) = lattice.and_then(|ticket| self.remove(ticket)) else { return };
        for Holding { ticket, txn, owner, claims } in lattice.holdings() {
            let asked = LockRequest { txn, owner, ..lattice.asked.clone() };
            let request = Request::new(ticket, asked, claims.into());
            self.insert(Request { granted: lattice.granted, ..request });
        }
        self.wake_those_behind(lattice.ticket);
    }

    /// One member of each lattice that has some of these ascending transactions, and others too.
    pub fn in_shared_lattices(&self, txns: &[TxnId]) -> Vec<(TxnId, usize)> {
        let lattices = self.lattices_of(txns).into_iter();
        let is_among = |member: &Member| txns.binary_search(&member.txn).is_ok();
        let shared = lattices.filter(|it| !it.members.iter().all(is_among));
        shared.map(|it| (it.asked.txn, it.members.len())).collect()
    }

    /// Ends the lattices of these transactions, which must be all their members.
    pub fn release_lattices(&mut self, txns: &[TxnId]) {
        let tickets = Vec::from_iter(self.lattices_of(txns).iter().map(|it| it.ticket));
        tickets.into_iter().for_each(|ticket| self.release_ticket(ticket));
    }

    /// Each once.
    fn lattices_of(&self, txns: &[TxnId]) -> Vec<&Request> {
        let mut all = Vec::from_iter(self.get_all(txns).flatten().filter(|it| it.is_lattice()));
        all.sort_unstable_by_key(|it| it.ticket);
        all.dedup_by_key(|it| it.ticket);
        all
    }

    /// [`Self::get`] for each transaction. It is quick for those that follow each other in a lattice.
    pub fn get_all(&self, txns: &[TxnId]) -> impl Iterator<Item = Option<&Request>> {
        let (mut last, mut rest): (_, &[Member]) = (None, &[]);
        txns.iter().map(move |&txn| {
            if rest.split_off_first().is_none_or(|next| next.txn != txn) {
                last = self.get(txn);
                let members = last.map_or(&[][..], |it| &it.members);
                rest = &members[members.partition_point(|it| it.txn <= txn)..];
            }
            last
        })
    }
}
