//! Lets a request pass the waiters ahead of it, when they may be waiting for it in ways that the
//! directory cannot see: at an MPI barrier, say.
//!
//! A waiter is passed in *rounds*. A round lasts while the holder that blocked the waiter at its
//! start still holds, so all the ranks of a stuck job pass in one round, after the same delay. Each
//! further round doubles the delay, until it outlasts the holders and the waiter gets its turn.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use saltpan_proto::TxnId;
use saltpan_proto::directory::Maintenance;

use crate::budget::{LOCKING, StepBudget};
use crate::locks::{Locks, Request, Ticket};

const FIRST_DELAY: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// One look at a user's waiters stops after this many steps, and the next goes on from there.
const STEPS_PER_LOOK: u64 = 128 << 10;
/// Proposing an overtake counts as this many, which bounds how many one look proposes.
const OVERTAKE_STEPS: u64 = 256;

#[derive(Debug)]
struct Passed {
    /// Not counting the present one.
    rounds: u32,
    blocker: Option<TxnId>,
}

/// Each user's waiters are looked at apart, so that one user's many do not delay another's.
#[derive(Clone, Copy, Debug, Default)]
struct Cursor {
    next_look: Duration,
    next_waiter: Ticket,
}

#[derive(Debug, Default)]
pub(super) struct Overtaking {
    next_look: Duration,
    cursors: BTreeMap<u32, Cursor>,
    /// Since when no holder has been seen to block each request.
    unblocked: BTreeMap<TxnId, Duration>,
    passed: BTreeMap<TxnId, Passed>,
}

impl Overtaking {
    pub fn poll(&mut self, now: Duration, locks: &Locks) -> Vec<Maintenance> {
        if now < self.next_look {
            return Vec::new();
        }
        self.next_look = now + LOOK_EVERY;
        let waits = |&txn: &TxnId| locks.get(txn).is_some_and(|known| known.granted.is_none());
        self.passed.retain(|txn, _| waits(txn));
        self.unblocked.retain(|txn, _| waits(txn));
        let (before, mut maintenance) = (std::mem::take(&mut self.cursors), Vec::new());
        for uid in locks.users_waiting() {
            let mut cursor = before.get(&uid).copied().unwrap_or_default();
            if now >= cursor.next_look {
                cursor = self.look(now, locks, uid, cursor.next_waiter, &mut maintenance);
            }
            self.cursors.insert(uid, cursor);
        }
        maintenance
    }

    /// A look that goes far past its steps, for one costly waiter, is made up for by a pause.
    fn look(
        &mut self,
        now: Duration,
        locks: &Locks,
        uid: u32,
        first: Ticket,
        maintenance: &mut Vec<Maintenance>,
    ) -> Cursor {
        let (mut waiters, mut steps) = (locks.waiters_from(uid, first), 0);
        while steps < STEPS_PER_LOOK
            && let Some(waiter) = waiters.next()
        {
            let budget = StepBudget::full(LOCKING);
            let before = budget.left();
            if self.is_due(now, locks, waiter, &budget) {
                maintenance.push(Maintenance::Overtake { txn: waiter.asked.txn });
                steps += OVERTAKE_STEPS;
            }
            steps += 8 + before - budget.left();
        }
        Cursor {
            next_look: now + LOOK_EVERY * (steps / (2 * STEPS_PER_LOOK)) as u32,
            next_waiter: waiters.next().map(|waiter| waiter.ticket).unwrap_or_default(),
        }
    }

    /// Whether a request is to pass those ahead of it now. If so, they count as passed.
    fn is_due(
        &mut self,
        now: Duration,
        locks: &Locks,
        request: &Request,
        budget: &StepBudget,
    ) -> bool {
        let txn = request.asked.txn;
        let since = self.unblocked.remove(&txn).unwrap_or(now);
        if blocker(locks, request, budget).is_some() || budget.is_spent() {
            return false;
        }
        if now >= since + FIRST_DELAY {
            let ahead: BTreeSet<_> =
                locks.waiters_ahead(request, budget).map(|ahead| ahead.ticket).collect();
            let ahead = ahead.iter().filter_map(|&ticket| locks.by_ticket(ticket));
            let rounds = ahead.clone().map(|ahead| self.rounds(locks, ahead)).max();
            if now >= since + FIRST_DELAY * 2u32.saturating_pow(rounds.unwrap_or(0)) {
                ahead.for_each(|ahead| self.pass(locks, ahead, budget));
                return true;
            }
        }
        self.unblocked.insert(txn, since);
        false
    }

    /// How many rounds of being passed a waiter has seen the end of.
    fn rounds(&self, locks: &Locks, waiter: &Request) -> u32 {
        self.passed.get(&waiter.asked.txn).map_or(0, |passed| {
            let ended = passed
                .blocker
                .is_some_and(|txn| locks.get(txn).or(locks.first_of_batch(txn)).is_none());
            passed.rounds + u32::from(ended)
        })
    }

    fn pass(&mut self, locks: &Locks, waiter: &Request, budget: &StepBudget) {
        let (txn, rounds) = (waiter.asked.txn, self.rounds(locks, waiter));
        let present = self.passed.get(&txn);
        if !present.is_some_and(|passed| passed.rounds == rounds && passed.blocker.is_some()) {
            self.passed.insert(txn, Passed { rounds, blocker: blocker(locks, waiter, budget) });
        }
    }
}

/// A part's locks pass to its batch, so it is the batch that holds them.
fn blocker(locks: &Locks, waiter: &Request, budget: &StepBudget) -> Option<TxnId> {
    let holder = &locks.holders_blocking(waiter, budget).next()?.asked;
    Some(holder.batch.unwrap_or(holder.txn))
}
