//! Load control: when threads push out each other's blocks, they take turns. Pure.
//!
//! Otherwise each would fetch a whole block for the few bytes that it reads before losing it again.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A thread that has not needed a block for this long is done, or waits for another thread.
const QUIET: Duration = Duration::from_millis(50);
/// Long enough to repay the fetching of a thread's blocks anew.
const TURN: Duration = Duration::from_secs(1);

struct Seat {
    thread: u32,
    since: Instant,
    stalled_at: Instant,
}

/// Only threads that have lost a block too soon take part. The others are never held back.
#[derive(Default)]
pub(super) struct Turns {
    seats: Vec<Seat>,
    queue: VecDeque<u32>,
}

impl Turns {
    /// Takes in a fault, and whether it was on a block that the same thread had only just had.
    pub(super) fn handle_fault(&mut self, thread: u32, refault: bool, now: Instant) {
        if let Some(seat) = self.seats.iter_mut().find(|seat| seat.thread == thread) {
            seat.stalled_at = now;
        } else if refault && !self.holds_back(thread) {
            self.queue.push_back(thread);
        }
    }

    /// Ends turns and starts new ones, for this many threads at once. Says whether any thread must wait.
    pub(super) fn poll(
        &mut self,
        seats: usize,
        is_stalled: impl Fn(u32) -> bool,
        now: Instant,
    ) -> bool {
        self.queue.retain(|&thread| is_stalled(thread));
        let contended = !self.queue.is_empty();
        self.seats.retain_mut(|seat| {
            if is_stalled(seat.thread) {
                seat.stalled_at = now;
            }
            now - seat.stalled_at < QUIET && !(contended && now - seat.since > TURN)
        });
        while self.seats.len() < seats
            && let Some(thread) = self.queue.pop_front()
        {
            self.seats.push(Seat { thread, since: now, stalled_at: now });
        }
        !self.queue.is_empty()
    }

    /// Whether the block that this thread waits for is not to be fetched yet.
    pub(super) fn holds_back(&self, thread: u32) -> bool {
        self.queue.contains(&thread)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thrashing_threads_take_turns_and_none_starves() {
        let (mut turns, start) = (Turns::default(), Instant::now());
        let held_back = |turns: &Turns| [1, 2, 3, 4].map(|thread| turns.holds_back(thread));
        for (thread, refault) in [(1, true), (2, true), (3, true), (4, false)] {
            turns.handle_fault(thread, refault, start);
        }
        assert!(turns.poll(1, |_| true, start));
        assert_eq!(held_back(&turns), [false, true, true, false]);

        // The first goes quiet, perhaps waiting for a lock that the second holds.
        assert!(turns.poll(1, |thread| thread != 1, start + QUIET));
        assert_eq!(held_back(&turns), [false, false, true, false]);

        // The second never does, and its turn runs out.
        assert!(turns.poll(1, |_| true, start + TURN));
        assert!(!turns.poll(1, |_| true, start + 2 * TURN));
    }
}
