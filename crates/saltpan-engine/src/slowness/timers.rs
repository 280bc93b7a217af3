//! How late a set of threads wakes from its sleeps. Busy threads are late too, but only a process that is
//! stopped or starved is late on all of its threads.

use std::time::Duration;

use saltpan_runtime::Host;
use tokio::time::{Instant, sleep};

/// The pauses vary, so that they cannot keep step with a process that stutters.
const SHORTEST_PAUSE_MS: u64 = 50;
const PAUSE_SPREAD_MS: u64 = 100;
/// The runtime rounds each timer up by as much as this.
const RESOLUTION: Duration = Duration::from_millis(1);
/// A process stutters if this many of its last eight timers were this late.
const LATE_TIMERS: usize = 3;
const LATE_TIMER: Duration = Duration::from_millis(40);

/// Sleeps for about 100 ms, and gives how late it woke.
pub(super) async fn pause(host: &Host) -> Duration {
    let pause = Duration::from_millis(SHORTEST_PAUSE_MS + host.random() % PAUSE_SPREAD_MS);
    let due = Instant::now() + pause;
    sleep(pause).await;
    due.elapsed()
}

/// The newest first.
#[derive(Default)]
pub(super) struct Timers([Duration; 15]);

impl Timers {
    pub fn handle_woken(&mut self, late_by: Duration) {
        self.0.rotate_right(1);
        self.0[0] = late_by;
    }

    pub fn stutters(&self) -> bool {
        self.0[..8].iter().filter(|&&late_by| late_by >= LATE_TIMER).count() >= LATE_TIMERS
    }

    pub fn median_lateness(&self) -> Duration {
        let mut all = self.0;
        all.select_nth_unstable(self.0.len() / 2).1.saturating_sub(RESOLUTION)
    }
}
