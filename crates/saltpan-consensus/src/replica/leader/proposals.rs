//! Decides which commands the leader logs next. Pure.
//!
//! Once an entry is logged, everything later waits for it to be applied. So each caller has a
//! *window*: its entries that are logged and not yet applied may be expected to take only so long.
//! A caller gets one window for each round trip to the voters, so the window grows with a slow one.
//! Nothing else holds a caller back, so a barrier's commits get all the time that others leave.
//!
//! What an entry will take is expected from its allowance, and from how long the caller's last ones
//! took. Only the allowance is a bound, so the windows have a limit in steps as well.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use saltpan_runtime::Caller;

use crate::replica::fair_queue::FairQueue;

const LEAST_WINDOW: Duration = Duration::from_millis(15);
/// Up to this, a window is three round trips. The leader applies entries during a round trip, and that
/// time is not counted in it, so a window of one would leave the leader idle for half of the time.
const MOST_PADDED_WINDOW: Duration = Duration::from_millis(60);
const MOST_WINDOW: Duration = Duration::from_millis(500);
/// The window of a caller who has not been measured: about a thousand small commands. A larger entry
/// goes alone, and one such at a time for all callers.
const WINDOW_STEPS: u64 = 2 << 20;
/// What all callers together may have beyond that, for each [`LEAST_WINDOW`] of the round trip. It is
/// the allowance of the largest entry, so one who turns costly holds others up no longer than that would.
const SHARED_STEPS: u64 = 16 << 20;

/// What a command may cost.
#[derive(Clone, Copy)]
pub(super) struct Charge {
    pub caller: Caller,
    pub allowance: u64,
}

/// One caller's entries.
#[derive(Default)]
struct Load {
    unapplied_steps: u64,
    /// Whether those are of one entry that is larger than [`WINDOW_STEPS`].
    has_large: bool,
    /// The allowances of its latest entries, and how long those took to apply.
    recent_steps: u64,
    recent_time: Duration,
}

impl Load {
    fn window_steps(&self, window: Duration) -> u64 {
        let steps = self.recent_steps as f64 * window.div_duration_f64(self.recent_time);
        if self.recent_time > window { steps as u64 } else { (steps as u64).max(WINDOW_STEPS) }
    }

    /// What it has of [`SHARED_STEPS`].
    fn shared_steps(&self) -> u64 {
        if self.has_large { 0 } else { self.unapplied_steps.saturating_sub(WINDOW_STEPS) }
    }
}

/// How long an entry waits between being logged and being applied. The time for which other entries
/// are applied is left out, or larger windows would make it longer, and so grow further.
#[derive(Default)]
struct RoundTrip {
    applying: Duration,
    /// When each unapplied entry was logged, on a clock that stands still while any is applied.
    logged_at: VecDeque<Duration>,
    smoothed: Duration,
}

impl RoundTrip {
    fn handle_logged(&mut self, now: Duration) {
        self.logged_at.push_back(now.saturating_sub(self.applying));
    }

    fn handle_applied(&mut self, now: Duration, took: Duration) {
        self.applying += took;
        if let Some(logged_at) = self.logged_at.pop_front() {
            let waited = now.saturating_sub(self.applying + logged_at);
            self.smoothed = (self.smoothed * 7 + waited.min(MOST_WINDOW)) / 8;
        }
    }
}

pub(super) struct Proposals<T> {
    queue: FairQueue<Caller, (u64, T)>,
    /// One small entry for each caller of this term.
    loads: BTreeMap<Caller, Load>,
    round_trip: RoundTrip,
    is_large_unapplied: bool,
    /// The sum of the loads' [`Load::shared_steps`].
    shared_steps: u64,
    /// For each caller who has a large proposal in `queue`, its later ones. They enter one at a
    /// time, so that its small proposals do not wait for them all.
    later_large: BTreeMap<Caller, VecDeque<(u64, T)>>,
}

impl<T> Default for Proposals<T> {
    fn default() -> Self {
        Self {
            queue: FairQueue::default(),
            loads: BTreeMap::new(),
            round_trip: RoundTrip::default(),
            is_large_unapplied: false,
            shared_steps: 0,
            later_large: BTreeMap::new(),
        }
    }
}

impl<T> Proposals<T> {
    pub fn push(&mut self, Charge { caller, allowance }: Charge, proposal: T) {
        if allowance > WINDOW_STEPS {
            if let Some(later) = self.later_large.get_mut(&caller) {
                return later.push_back((allowance, proposal));
            }
            self.later_large.insert(caller, VecDeque::new());
        }
        self.queue.push(caller, (allowance, proposal));
    }

    fn queue_next_large(&mut self, caller: Caller) {
        match self.later_large.get_mut(&caller).and_then(VecDeque::pop_front) {
            Some(next) => self.queue.push(caller, next),
            None => drop(self.later_large.remove(&caller)),
        }
    }

    /// A proposal to log now. [`Self::handle_applied`] must follow, whatever becomes of it.
    pub fn poll(&mut self, now: Duration) -> Option<(Charge, T)> {
        let round_trip = self.round_trip.smoothed.max(LEAST_WINDOW);
        let window = round_trip.max(MOST_PADDED_WINDOW.min(3 * self.round_trip.smoothed));
        let most_shared = SHARED_STEPS as f64 * round_trip.div_duration_f64(LEAST_WINDOW);
        let spare_steps = (most_shared as u64).saturating_sub(self.shared_steps);
        let may_go = |caller, &(allowance, _): &(u64, T)| match self.loads.get(&caller) {
            Some(load) if load.unapplied_steps > 0 => {
                let most = WINDOW_STEPS + load.shared_steps() + spare_steps;
                allowance <= WINDOW_STEPS
                    && !load.has_large
                    && load.unapplied_steps + allowance <= load.window_steps(window).min(most)
            }
            _ => allowance <= WINDOW_STEPS || !self.is_large_unapplied,
        };
        let (caller, (allowance, proposal)) = self.queue.pop(now, may_go)?;
        self.queue.charge(caller, allowance);
        self.round_trip.handle_logged(now);
        let load = self.loads.entry(caller).or_default();
        self.shared_steps -= load.shared_steps();
        load.unapplied_steps += allowance;
        load.has_large = allowance > WINDOW_STEPS;
        self.shared_steps += load.shared_steps();
        if load.has_large {
            self.is_large_unapplied = true;
            self.queue_next_large(caller);
        }
        Some((Charge { caller, allowance }, proposal))
    }

    pub fn handle_applied(&mut self, now: Duration, charge: Charge, took: Duration) {
        self.round_trip.handle_applied(now, took);
        let load = self.loads.entry(charge.caller).or_default();
        self.shared_steps -= load.shared_steps();
        load.unapplied_steps -= charge.allowance;
        load.has_large = false;
        self.shared_steps += load.shared_steps();
        if load.recent_steps > WINDOW_STEPS {
            (load.recent_steps, load.recent_time) = (load.recent_steps / 2, load.recent_time / 2);
        }
        load.recent_steps += charge.allowance;
        load.recent_time += took;
        self.is_large_unapplied &= charge.allowance <= WINDOW_STEPS;
        self.queue.handle_ran(now, charge.caller, took);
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
        assert!((1490..=1500).contains(&window_after(Duration::from_micros(10))));
    }

    #[test]
    fn a_window_is_as_long_as_a_slow_round_trip_and_grows_no_further() {
        let (mut proposals, mut now) = (Proposals::default(), Duration::ZERO);
        let mut windows_after = |round_trip_ms| {
            let mut logged = Vec::new();
            for _ in 0..40 {
                for caller in [1, 2, 3].repeat(300).into_iter().map(Caller::User) {
                    proposals.push(Charge { caller, allowance: 2048 }, ());
                }
                logged = std::iter::from_fn(|| proposals.poll(now)).collect();
                now += Duration::from_millis(round_trip_ms);
                for &(charge, ()) in &logged {
                    now += Duration::from_millis(1);
                    proposals.handle_applied(now, charge, Duration::from_millis(1));
                }
            }
            logged.len() / 3
        };
        assert!((14..=15).contains(&windows_after(2)));
        assert!((290..=300).contains(&windows_after(300)));
        assert!((14..=15).contains(&windows_after(2)));
    }

    /// How many entries with this allowance, which each take so long, these callers come to have in the log.
    fn logged_at_once(callers: u32, allowance: u64, each: Duration) -> u64 {
        let (mut proposals, mut logged) = (Proposals::default(), Vec::new());
        for _ in 0..8 {
            for caller in (0..callers).cycle().take(1000).map(Caller::User) {
                proposals.push(Charge { caller, allowance }, ());
            }
            logged = std::iter::from_fn(|| proposals.poll(Duration::ZERO)).collect();
            logged.iter().for_each(|it| proposals.handle_applied(Duration::ZERO, it.0, each));
        }
        logged.len() as u64
    }

    #[test]
    fn entries_that_use_little_of_their_allowances_get_a_window_of_time() {
        assert!((29..=30).contains(&logged_at_once(1, 256 << 10, LEAST_WINDOW / 30)));
    }

    #[test]
    fn callers_who_have_been_cheap_share_a_bound_on_what_they_could_cost() {
        let steps = |callers| logged_at_once(callers, 256 << 10, Duration::ZERO) * (256 << 10);
        assert_eq!([1, 3].map(steps), [1, 3].map(|callers| callers * WINDOW_STEPS + SHARED_STEPS));
        assert_eq!(logged_at_once(3, 2 * WINDOW_STEPS, Duration::ZERO), 1);
    }

    #[test]
    fn a_barrier_keeps_the_leader_busy_for_most_of_a_round_trip_of_30_ms() {
        let (each, round_trip) = (Duration::from_micros(500), Duration::from_millis(30));
        let charge = Charge { caller: Caller::User(1), allowance: 128 << 10 };
        let (mut proposals, mut now) = (Proposals::default(), Duration::ZERO);
        (0..4000).for_each(|_| proposals.push(charge, ()));
        let mut committed_at = VecDeque::new();
        for _ in 0..4000 {
            committed_at
                .extend(std::iter::from_fn(|| proposals.poll(now)).map(|_| now + round_trip));
            now = now.max(committed_at.pop_front().unwrap()) + each;
            proposals.handle_applied(now, charge, each);
        }
        assert!(now < 4000 * each * 3 / 2, "{now:?}");
    }

    #[test]
    fn a_callers_small_and_large_proposals_take_turns() {
        let (mut proposals, now) = (Proposals::default(), Duration::ZERO);
        let charge = |allowance| Charge { caller: Caller::User(1), allowance };
        "ABCD".chars().for_each(|name| proposals.push(charge(2 * WINDOW_STEPS), name));
        let mut order = String::new();
        for small in "abcdefgh".chars() {
            proposals.push(charge(1), small);
            let (charge, name) = proposals.poll(now).unwrap();
            proposals.handle_applied(now, charge, now);
            order.push(name);
        }
        assert_eq!(order, "AaBbcCde");
    }

    #[test]
    fn a_barrier_is_not_paused_because_another_user_is_active() {
        let (mut proposals, took) = (Proposals::default(), Duration::from_millis(10));
        let mut now = Duration::ZERO;
        for uid in [1, 2].repeat(50).into_iter().chain([1; 50]) {
            let charge = Charge { caller: Caller::User(uid), allowance: 2048 };
            proposals.push(charge, ());
            assert!(proposals.poll(now).is_some());
            now += took;
            proposals.handle_applied(now, charge, took);
        }
    }
}
