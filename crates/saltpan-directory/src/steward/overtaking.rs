//! Lets a request pass the waiters ahead of it, when they may be waiting for it in ways that the
//! directory cannot see: at an MPI barrier, say.
//!
//! A waiter is passed in *rounds*. A round lasts while the holder that blocked the waiter at its
//! start still holds, so all the ranks of a stuck job pass in one round, after the same delay. Each
//! further round doubles the delay, until it outlasts the holders and the waiter gets its turn.

use std::collections::BTreeMap;
use std::time::Duration;

use saltpan_proto::TxnId;
use saltpan_proto::directory::Upkeep;

use crate::locks::{Locks, Request};

const FIRST_DELAY: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(200);

#[derive(Debug)]
struct Passed {
    /// Not counting the present one.
    rounds: u32,
    blocker: Option<TxnId>,
}

#[derive(Debug, Default)]
pub(super) struct Overtaking {
    next_look: Duration,
    /// Since when no holder has blocked each request.
    unblocked: BTreeMap<TxnId, Duration>,
    passed: BTreeMap<TxnId, Passed>,
}

impl Overtaking {
    pub fn poll(&mut self, now: Duration, locks: &Locks) -> Vec<Upkeep> {
        if now < self.next_look {
            return Vec::new();
        }
        self.next_look = now + LOOK_EVERY;
        self.passed.retain(|&txn, _| locks.get(txn).is_some_and(|known| known.granted.is_none()));
        let before = std::mem::take(&mut self.unblocked);
        let mut upkeep = Vec::new();
        for request in locks.waiters().filter(|waiter| blocker(locks, waiter).is_none()) {
            let txn = request.asked.txn;
            let since = before.get(&txn).copied().unwrap_or(now);
            if now >= since + FIRST_DELAY && now >= since + self.delay(locks, request) {
                locks.waiters_ahead(request).for_each(|ahead| self.pass(locks, ahead));
                upkeep.push(Upkeep::Overtake { txn });
            } else {
                self.unblocked.insert(txn, since);
            }
        }
        upkeep
    }

    /// How many rounds of being passed a waiter has seen the end of.
    fn rounds(&self, locks: &Locks, waiter: &Request) -> u32 {
        self.passed.get(&waiter.asked.txn).map_or(0, |passed| {
            let ended = passed.blocker.is_some_and(|txn| locks.get(txn).is_none());
            passed.rounds + u32::from(ended)
        })
    }

    fn delay(&self, locks: &Locks, request: &Request) -> Duration {
        let rounds = locks.waiters_ahead(request).map(|ahead| self.rounds(locks, ahead)).max();
        FIRST_DELAY * 2u32.saturating_pow(rounds.unwrap_or(0))
    }

    fn pass(&mut self, locks: &Locks, waiter: &Request) {
        let (txn, rounds) = (waiter.asked.txn, self.rounds(locks, waiter));
        let present = self.passed.get(&txn);
        if !present.is_some_and(|passed| passed.rounds == rounds && passed.blocker.is_some()) {
            self.passed.insert(txn, Passed { rounds, blocker: blocker(locks, waiter) });
        }
    }
}

fn blocker(locks: &Locks, waiter: &Request) -> Option<TxnId> {
    locks.holders_blocking(waiter).next().map(|holder| holder.asked.txn)
}
