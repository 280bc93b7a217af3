//! Who stands in whose way. Nothing here changes anything, and every search has a budget.
//!
//! The iterators end early when the budget runs out, so whoever relies on their end checks it.

use std::collections::BTreeSet;

use saltpan_proto::{ArrayId, ArraySpec, Result, Selection, TxnId};

use super::claim::keys_of_byte;
use super::index::ClaimIndex;
use super::{Claim, Holding, Locks, Owner, Request, Ticket, all_under};
use crate::budget::{LOCKING, RANGE_STEPS, StepBudget};

/// A thread that holds locks looks this hard for a right to pass the waiters ahead of it. If it
/// finds none it queues, and overtakes them a second later.
const PASSING_STEPS: u64 = 64 << 10;

/// Why the waits are followed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Search {
    /// Waiting in the queue counts too.
    RightToPass,
    Deadlock,
}

impl Locks {
    /// The requests in `index`, among those `wanted`, that share a byte with `request`. Some come
    /// more than once.
    fn conflicts<'a>(
        &'a self,
        index: &'a ClaimIndex,
        request: &'a Request,
        wanted: impl Fn(Ticket) -> bool + Copy + 'a,
        budget: &'a StepBudget,
    ) -> impl Iterator<Item = &'a Request> {
        self.meetings(index, request, wanted, budget).map(|(other, ..)| other)
    }

    /// Likewise, each with the place of its claim, and the claim of `request` that this meets.
    fn meetings<'a>(
        &'a self,
        index: &'a ClaimIndex,
        request: &'a Request,
        wanted: impl Fn(Ticket) -> bool + Copy + 'a,
        budget: &'a StepBudget,
    ) -> impl Iterator<Item = (&'a Request, usize, &'a Claim)> {
        let claims = request.claims.iter().take_while(|_| !budget.is_spent());
        claims.flat_map(move |claim| {
            let near = index.candidates(claim.arrays(), claim.keys(), budget);
            near.filter(move |&(ticket, _)| wanted(ticket)).filter_map(move |(ticket, place)| {
                let other = self.requests.get(&ticket).filter(|it| !it.is_staged_for(request))?;
                let meeting = (&**other, place as usize, claim);
                other.claims.get(meeting.1)?.overlaps(claim, budget).then_some(meeting)
            })
        })
    }

    /// The holders that block a request, each with the thread that has the bytes in question.
    fn threads_blocking<'a>(
        &'a self,
        of: &'a Request,
        budget: &'a StepBudget,
    ) -> impl Iterator<Item = (&'a Request, Owner)> {
        self.meetings(&self.held, of, |_| true, budget).flat_map(move |(holder, place, claim)| {
            let has_it = move |it: &Holding| {
                !holder.is_lattice() || it.claims[place].overlaps(claim, budget)
            };
            holder.holdings().filter(has_it).map(move |it| (holder, (it.txn.node, it.owner.thread)))
        })
    }

    pub fn holders_blocking<'a>(
        &'a self,
        of: &'a Request,
        budget: &'a StepBudget,
    ) -> impl Iterator<Item = &'a Request> {
        self.conflicts(&self.held, of, |_| true, budget)
    }

    /// Whether anyone holds a lock on a byte of `claim`. Says yes if the budget runs out.
    pub fn is_held(&self, claim: &Claim, budget: &StepBudget) -> bool {
        let mut near = self.held.candidates(claim.arrays(), claim.keys(), budget);
        near.any(|(ticket, place)| {
            let other = self.by_ticket(ticket).and_then(|it| it.claims.get(place as usize));
            other.is_some_and(|other| other.overlaps(claim, budget))
        }) || budget.is_spent()
    }

    pub fn waiters_ahead<'a>(
        &'a self,
        of: &'a Request,
        budget: &'a StepBudget,
    ) -> impl Iterator<Item = &'a Request> {
        self.conflicts(&self.wanted, of, |ticket| ticket < of.ticket, budget)
    }

    /// A request that `request` must wait for, or `None` if it may go. It goes in its turn, but need
    /// not queue behind those who wait for its own thread.
    pub fn find_blocker(&self, request: &Request, budget: &StepBudget) -> Result<Option<Ticket>> {
        let holder = || self.holders_blocking(request, budget).next().map(|holder| holder.ticket);
        let blocker = if self.holds_any(request) {
            holder().or_else(|| self.first_not_to_pass(request, budget))
        } else {
            // Behind the last in the queue, so that passing a lock on wakes one waiter and not all.
            self.waiters_ahead(request, budget).map(|ahead| ahead.ticket).max().or_else(holder)
        };
        if blocker.is_some() { Ok(blocker) } else { budget.check().map(|()| None) }
    }

    fn first_not_to_pass(&self, request: &Request, budget: &StepBudget) -> Option<Ticket> {
        let mut ahead = self.waiters_ahead(request, budget).peekable();
        ahead.peek().filter(|_| budget.try_spend(PASSING_STEPS))?;
        let (search, mut passed) = (StepBudget::new(PASSING_STEPS, LOCKING), BTreeSet::new());
        let stays_ahead = |ahead: &&Request| {
            passed.insert(ahead.ticket)
                && !self.depends_on(ahead, request, Search::RightToPass, &search)
        };
        ahead.find(stays_ahead).map(|ahead| ahead.ticket)
    }

    /// Whether waiting would close a cycle of threads that each hold what another wants.
    pub fn would_deadlock(&self, request: &Request, budget: &StepBudget) -> Result<bool> {
        let found =
            self.holds_any(request) && self.depends_on(request, request, Search::Deadlock, budget);
        budget.check().map(|()| found)
    }

    /// The waiters that will wait for a batch once it has the locks that are `held`, and that others may
    /// wait for in turn. They may be anywhere in the queue.
    pub(super) fn waiters_that_may_deadlock(&self, held: &Request) -> BTreeSet<Ticket> {
        let search = StepBudget::new(PASSING_STEPS, LOCKING);
        let is_exposed = |ticket| {
            self.by_ticket(ticket)
                .is_some_and(|it| it.asked.batch != held.asked.batch && self.holds_any(it))
        };
        self.conflicts(&self.wanted, held, is_exposed, &search).map(|it| it.ticket).collect()
    }

    /// The request that a thread waits for. It waits for one at a time, so one from before its latest
    /// grant is being given up. The locks that its batch has been handed are no grant to it.
    fn awaited_by(&self, owner: Owner, budget: &StepBudget) -> Option<Ticket> {
        let awaited = self.latest_of(owner, false)?;
        let later =
            self.lookup.by_owner.range(((owner, true), awaited)..=*all_under((owner, true)).end());
        let later = later.take_while(|_| budget.try_spend(1));
        let mut later = later.filter_map(|&(_, ticket)| self.by_ticket(ticket));
        later.all(|held| held.is_staged).then_some(awaited)
    }

    /// Whether a request's thread or its batch holds locks.
    fn holds_any(&self, request: &Request) -> bool {
        self.latest_of(request.owner(), true).is_some()
            || request.asked.batch.is_some_and(|batch| self.of_batch(batch, true).next().is_some())
    }

    /// Whether `waiter` is found to be unable to go on until the thread of `asker` ends a transaction,
    /// or its batch ends.
    fn depends_on(
        &self,
        waiter: &Request,
        asker: &Request,
        search: Search,
        budget: &StepBudget,
    ) -> bool {
        let (mut seen, mut stack) = (BTreeSet::from([waiter.ticket]), vec![waiter]);
        let (mut batches, mut owners) = (BTreeSet::new(), BTreeSet::new());
        while let Some(waiter) = stack.pop() {
            for (holder, owner) in self.threads_blocking(waiter, budget) {
                let batch = holder.asked.batch.filter(|_| match search {
                    Search::RightToPass => holder.is_staged,
                    Search::Deadlock => holder.holds_for_batch_against(waiter),
                });
                if owner == asker.owner() || (batch.is_some() && batch == asker.asked.batch) {
                    return true;
                }
                // A batch is taken to wait for all its parts.
                if let Some(batch) = batch
                    && batches.insert(batch)
                {
                    let parts = self.of_batch(batch, false).take_while(|_| budget.try_spend(4));
                    stack.extend(parts.filter(|part| seen.insert(part.ticket)));
                }
                let awaited =
                    owners.insert(owner).then(|| self.awaited_by(owner, budget)).flatten();
                let unseen = awaited.filter(|&ticket| seen.insert(ticket));
                stack.extend(unseen.and_then(|ticket| self.requests.get(&ticket)).map(|it| &**it));
                budget.try_spend(4);
            }
            if search == Search::RightToPass {
                stack
                    .extend(self.waiters_ahead(waiter, budget).filter(|it| seen.insert(it.ticket)));
            }
        }
        false
    }

    /// Whether one claim that has passed to `batch` covers this one. Says no if the budget runs out.
    pub fn is_held_by_batch(&self, claim: &Claim, batch: TxnId, budget: &StepBudget) -> bool {
        self.held.candidates(claim.arrays(), claim.keys(), budget).any(|(ticket, place)| {
            let staged = self.by_ticket(ticket).filter(|it| it.is_staged && it.asked.txn == batch);
            staged.and_then(|it| it.claims.get(place as usize)).is_some_and(|it| it.covers(claim))
        })
    }

    /// Those of a transaction's claims that `batch` does not hold already.
    pub fn claims_to_stage(
        &self,
        txn: TxnId,
        batch: TxnId,
        budget: &StepBudget,
    ) -> Result<Vec<Claim>> {
        let claims = self.get(txn).map_or(&[][..], |request| &request.claims);
        budget.spend(2 * RANGE_STEPS * claims.len() as u64)?;
        let claims = claims
            .iter()
            .filter(|claim| !self.is_held_by_batch(claim, batch, budget))
            .cloned()
            .collect();
        budget.check().map(|()| claims)
    }

    /// The range of which `txn` holds the lock, and that has the byte at `offset`.
    pub fn held_at(
        &self,
        txn: TxnId,
        (array, spec): (ArrayId, &ArraySpec),
        offset: u64,
        budget: &StepBudget,
    ) -> Option<&Selection> {
        let request = self.get(txn).filter(|request| request.granted.is_some())?;
        let has_it = |place: u32| {
            let claim =
                request.claims_of(txn).get(place as usize).filter(|claim| claim.is_on(array))?;
            Some(&claim.selection).filter(|selection| selection.touches(offset..offset + 1))
        };
        // Most transactions have few ranges, however many others hold locks nearby.
        (0..16).find_map(has_it).or_else(|| {
            let near = self.held.candidates(&[array], keys_of_byte(spec, offset), budget);
            near.filter(|&(ticket, _)| ticket == request.ticket).find_map(|(_, at)| has_it(at))
        })
    }
}
