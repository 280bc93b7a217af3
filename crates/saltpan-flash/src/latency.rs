//! How slow the disk is, judged by the calls that it has lately served. No I/O.
//!
//! A healthy disk under load has a long tail, so a few slow calls prove nothing. The figure is the
//! *quickest* of the last few calls, unless the newest call, or one still under way, has stalled.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

const RECENT_CALLS: usize = 8;
const STALL: Duration = Duration::from_millis(700);

/// A disk may be slow at only one of these.
#[derive(Clone, Copy)]
pub enum Operation {
    Read,
    Write,
    Sync,
}

#[derive(Default)]
pub struct Latency {
    /// When each began, by its number, and so in order of age.
    under_way: BTreeMap<u64, Instant>,
    next_number: u64,
    recent: [VecDeque<Duration>; 3],
}

impl Latency {
    /// Returns the call's number.
    pub fn handle_start(&mut self, now: Instant) -> u64 {
        self.next_number += 1;
        self.under_way.insert(self.next_number, now);
        self.next_number
    }

    /// If its caller has not waited for it, a call says something only if it had stalled by then.
    pub fn handle_end(&mut self, number: u64, operation: Operation, is_done: bool, now: Instant) {
        let Some(took) = self.under_way.remove(&number).map(|start| now - start) else { return };
        if is_done || took >= STALL {
            let recent = &mut self.recent[operation as usize];
            recent.truncate(RECENT_CALLS - 1);
            recent.push_front(took);
        }
    }

    pub fn current(&self, now: Instant) -> Duration {
        let full = self.recent.iter().filter(|recent| recent.len() == RECENT_CALLS);
        let sustained = full.filter_map(|recent| recent.iter().min().copied());
        let newest = self.recent.iter().filter_map(|recent| recent.front().copied());
        let oldest_under_way = self.under_way.values().next().map(|&start| now - start);
        let stalls = newest.chain(oldest_under_way).filter(|&took| took >= STALL);
        sustained.chain(stalls).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_tail_is_not_slowness_but_a_stall_or_a_run_of_slow_calls_is() {
        let (mut latency, start) = (Latency::default(), Instant::now());
        let mut after = |calls_ms: &[u64]| {
            for &ms in calls_ms {
                let number = latency.handle_start(start);
                let end = start + Duration::from_millis(ms);
                latency.handle_end(number, Operation::Sync, true, end);
            }
            latency.current(start).as_millis()
        };
        assert_eq!(after(&[1, 2, 1, 300, 2, 400, 500, 300]), 1);
        assert_eq!(after(&[200; 8]), 200);
        assert_eq!(after(&[1]), 1);
        assert_eq!(after(&[1500]), 1500);
        assert_eq!(after(&[1]), 1);
        latency.handle_start(start);
        assert_eq!(latency.current(start + STALL), STALL);
    }
}
