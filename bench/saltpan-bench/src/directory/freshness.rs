//! Whether every begin saw the commits that had returned before it, on any machine.

use std::time::Duration;

use crate::clock::wall_clock;
use crate::log::Log;

const TICK: Duration = Duration::from_millis(10);

pub fn tick_now() -> u64 {
    (wall_clock().as_nanos() / TICK.as_nanos()) as u64
}

pub fn holds(log: &Log, skew: Duration) -> bool {
    let skew_ticks = skew.as_nanos().div_ceil(TICK.as_nanos()) as u64;
    let (mut commits, mut newest) = (log.newest_committed.iter().peekable(), 0);
    log.oldest_begun.iter().all(|(&tick, &begun)| {
        while let Some((_, &version)) = commits.next_if(|&(at, _)| at + skew_ticks < tick) {
            newest = version.max(newest);
        }
        begun >= newest
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stale_begin_is_caught_unless_the_clocks_could_explain_it() {
        let mut log = Log::default();
        log.note_committed(100, 7);
        log.note_begun(100, 6);
        assert!(holds(&log, Duration::ZERO));
        log.note_begun(102, 6);
        assert!(!holds(&log, TICK));
        assert!(holds(&log, 2 * TICK));
    }
}
