//! Load control: when there is no room for the windows of all threads, they take turns. Pure.
//!
//! Otherwise each would get a few pages at a time, and push out those of the others.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A thread that has not needed a page for this long is done, or waits for another thread.
const QUIET: Duration = Duration::from_millis(50);
/// If no thread that has a turn needs a page for this long, they may all be waiting for one that has none.
const IDLE: Duration = Duration::from_millis(3);
/// Long enough to repay the fetching of a thread's pages anew.
const TURN: Duration = Duration::from_secs(1);

struct Turn {
    thread: u32,
    since: Instant,
    stalled_at: Instant,
}

#[derive(Default)]
pub(super) struct LoadControl {
    running: Vec<Turn>,
    queue: VecDeque<u32>,
}

impl LoadControl {
    pub(super) fn handle_fault(&mut self, thread: u32, now: Instant) {
        if let Some(turn) = self.running.iter_mut().find(|turn| turn.thread == thread) {
            turn.stalled_at = now;
        } else if !self.holds_back(thread) {
            self.queue.push_back(thread);
        }
    }

    /// Ends turns and starts new ones, for this many threads at once. Says whether any thread must wait.
    pub(super) fn poll(
        &mut self,
        most_threads: usize,
        is_stalled: impl Fn(u32) -> bool,
        now: Instant,
    ) -> bool {
        self.queue.retain(|&thread| is_stalled(thread));
        let contended = !self.queue.is_empty();
        self.running.retain_mut(|turn| {
            if is_stalled(turn.thread) {
                turn.stalled_at = now;
            }
            now - turn.stalled_at < QUIET && !(contended && now - turn.since > TURN)
        });
        let is_idle = self.running.iter().all(|turn| now - turn.stalled_at >= IDLE);
        let most_threads = most_threads.max(self.running.len() + usize::from(is_idle));
        while self.running.len() < most_threads
            && let Some(thread) = self.queue.pop_front()
        {
            self.running.push(Turn { thread, since: now, stalled_at: now });
        }
        !self.queue.is_empty()
    }

    /// Whether the page that this thread waits for is not to be fetched yet.
    pub(super) fn holds_back(&self, thread: u32) -> bool {
        self.queue.contains(&thread)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thrashing_threads_take_turns_and_none_starves() {
        let (mut turns, start) = (LoadControl::default(), Instant::now());
        let held_back = |turns: &LoadControl| [1, 2, 3, 4].map(|thread| turns.holds_back(thread));
        (1..=4).for_each(|thread| turns.handle_fault(thread, start));
        assert!(turns.poll(1, |_| true, start));
        assert_eq!(held_back(&turns), [false, true, true, true]);

        // The first goes quiet, perhaps waiting for a lock that the second holds.
        assert!(turns.poll(1, |thread| thread != 1, start + IDLE));
        assert_eq!(held_back(&turns), [false, false, true, true]);

        // The second never does, and its turn runs out.
        assert!(turns.poll(1, |thread| thread != 1, start + TURN));
        assert_eq!(held_back(&turns), [false, false, true, true]);
        assert!(turns.poll(1, |thread| thread != 1, start + 2 * TURN));
        assert!(!turns.poll(1, |_| true, start + 4 * TURN));
    }
}
