//! Decides which commands the leader logs next. Pure.
//!
//! Once an entry is logged, everything later waits for it to be applied. So it is here that callers
//! are kept from crowding each other out: each may have only so much work in the log and unapplied,
//! reckoned by the entries' allowances and by how long its last ones took.

use std::collections::BTreeMap;
use std::time::Duration;

use super::fair_queue::FairQueue;
use crate::caller::Caller;

/// About a thousand small commands. A larger entry goes alone, and one such at a time for all.
const WINDOW_STEPS: u64 = 2 << 20;
/// Entries that use up their allowances would fill that window with 140 ms of work, and another
/// caller's transaction waits behind it four times. So a caller's window shrinks to about this long.
const WINDOW_TIME: Duration = Duration::from_millis(15);

/// An entry that takes longer is far costlier than a small commit.
const COSTLY_ENTRY: Duration = Duration::from_millis(2);
/// A user counts as active for this long after an entry of theirs.
const ACTIVE_FOR: Duration = Duration::from_secs(2);

/// How long a caller's latest entries took to apply, for their allowances.
#[derive(Default)]
struct Pace {
    steps: u64,
    took: Duration,
    active_until: Duration,
}

impl Pace {
    fn note(&mut self, now: Duration, allowance: u64, took: Duration) {
        self.active_until = now + ACTIVE_FOR;
        if self.steps > WINDOW_STEPS {
            (self.steps, self.took) = (self.steps / 2, self.took / 2);
        }
        (self.steps, self.took) = (self.steps + allowance, self.took + took);
    }

    fn window_steps(&self) -> u64 {
        let steps = self.steps as f64 * WINDOW_TIME.div_duration_f64(self.took);
        if self.took > WINDOW_TIME { (steps as u64).min(WINDOW_STEPS) } else { WINDOW_STEPS }
    }
}

/// What a logged entry has taken of its caller's window.
#[derive(Clone, Copy)]
pub(super) struct Charge {
    pub caller: Caller,
    pub allowance: u64,
}

pub(super) struct Proposals<T> {
    queue: FairQueue<Caller, (u64, T)>,
    unapplied_steps: BTreeMap<Caller, u64>,
    /// One small entry for each caller of this term.
    paces: BTreeMap<Caller, Pace>,
    is_large_unapplied: bool,
}

impl<T> Default for Proposals<T> {
    fn default() -> Self {
        let (queue, unapplied_steps, paces) = Default::default();
        Self { queue, unapplied_steps, paces, is_large_unapplied: false }
    }
}

impl<T> Proposals<T> {
    pub fn push(&mut self, Charge { caller, allowance }: Charge, proposal: T) {
        self.queue.push(caller, (allowance, proposal));
    }

    /// A proposal to log now. [`Self::handle_applied`] must follow, whatever becomes of it.
    pub fn poll(&mut self, now: Duration) -> Option<(Charge, T)> {
        let fits = |caller, &(allowance, _): &(u64, T)| match self.unapplied_steps.get(&caller) {
            Some(steps) => {
                steps + allowance
                    <= self.paces.get(&caller).map_or(WINDOW_STEPS, Pace::window_steps)
            }
            None => allowance <= WINDOW_STEPS || !self.is_large_unapplied,
        };
        let (caller, (allowance, proposal)) = self.queue.pop(now, fits)?;
        self.queue.charge(caller, allowance);
        *self.unapplied_steps.entry(caller).or_default() += allowance;
        self.is_large_unapplied |= allowance > WINDOW_STEPS;
        Some((Charge { caller, allowance }, proposal))
    }

    pub fn handle_applied(&mut self, now: Duration, charge: Charge, took: Duration) {
        let steps = self.unapplied_steps.remove(&charge.caller).unwrap_or(0) - charge.allowance;
        self.unapplied_steps.extend((steps > 0).then_some((charge.caller, steps)));
        self.is_large_unapplied &= charge.allowance <= WINDOW_STEPS;
        self.paces.entry(charge.caller).or_default().note(now, charge.allowance, took);
        if took > COSTLY_ENTRY && self.has_other_users_than(charge.caller, now) {
            // Voters that apply such entries without a break fall behind the leader, and every
            // step of another user's transaction waits for one. So they get a third of the time.
            self.queue.pause(now, charge.caller, 2 * took);
        } else {
            self.queue.handle_ran(now, charge.caller, took);
        }
    }

    fn has_other_users_than(&self, caller: Caller, now: Duration) -> bool {
        let mut others = self.paces.iter().filter(|&(&it, _)| it != caller && it != Caller::Pool);
        others.any(|(_, pace)| now < pace.active_until)
    }

    pub fn prune(&mut self, now: Duration) {
        self.queue.prune(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_has_a_bounded_amount_of_work_in_the_log() {
        let (mut proposals, now) = (Proposals::default(), Duration::ZERO);
        let mut push = |uid, allowance, count| {
            let charge = Charge { caller: Caller::User(uid), allowance };
            (0..count).for_each(|_| proposals.push(charge, uid));
        };
        push(1, WINDOW_STEPS / 4, 100);
        push(2, WINDOW_STEPS * 4, 100);
        push(3, WINDOW_STEPS * 4, 100);
        push(4, 1, 1);
        let logged: Vec<_> = std::iter::from_fn(|| proposals.poll(now)).collect();
        assert!(logged.iter().map(|&(_, uid)| uid).eq([1, 2, 4, 1, 1, 1]));

        proposals.handle_applied(now, logged[1].0, Duration::ZERO);
        assert!(std::iter::from_fn(|| proposals.poll(now)).map(|(_, uid)| uid).eq([3]));
    }

    #[test]
    fn a_caller_whose_entries_are_slow_gets_a_window_that_is_as_short_in_time() {
        let charge = Charge { caller: Caller::User(1), allowance: 2048 };
        let mut proposals = Proposals::default();
        let mut window_after = |each: Duration| {
            let mut logged = 0;
            for _ in 0..20 {
                (0..1024).for_each(|_| proposals.push(charge, ()));
                logged = std::iter::from_fn(|| proposals.poll(Duration::ZERO)).count();
                (0..logged).for_each(|_| proposals.handle_applied(Duration::ZERO, charge, each));
            }
            logged
        };
        assert_eq!(window_after(Duration::from_micros(10)), 1024);
        assert!((90..=110).contains(&window_after(Duration::from_micros(150))));
        assert_eq!(window_after(Duration::from_micros(10)), 1024);
    }

    #[test]
    fn costly_entries_get_a_third_of_the_time_only_while_another_user_is_active() {
        let (mut proposals, took) = (Proposals::default(), Duration::from_millis(10));
        let mut run = |uid, now| {
            let charge = Charge { caller: Caller::User(uid), allowance: 2048 };
            proposals.push(charge, ());
            let logged = proposals.poll(now).is_some();
            if logged {
                proposals.handle_applied(now, charge, took);
            }
            logged
        };
        assert!(run(1, took) && run(1, 2 * took));
        assert!(run(2, 3 * took) && run(1, 4 * took));
        assert!(!run(1, 5 * took) && run(1, 6 * took));
        assert!(run(1, 2 * ACTIVE_FOR) && run(1, 2 * ACTIVE_FOR + took));
    }
}
