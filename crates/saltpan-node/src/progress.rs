//! How far repair and drains have come. The leader watches what is left, and publishes it as metrics.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use saltpan_consensus::{Control, Freshness};
use saltpan_proto::Version;
use saltpan_proto::directory::{Answer, Query};
use saltpan_proto::safety::DrainWait;
use saltpan_runtime::Metrics;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// The rate is that of this many looks.
const WINDOW: usize = 30;
/// The ends of the metrics' names, after `progress_repair_` and `progress_drain_`: what is done, what
/// is left, what is done each second, and how long ago the last of it was.
const NAMES: [&str; 4] = ["done_bytes", "left_bytes", "bytes_per_second", "idle_seconds"];

pub async fn watch(control: Control, metrics: Metrics) {
    let counters = |work| NAMES.map(|it| metrics.counter(format!("progress_{work}_{it}").leak()));
    let mut watched = ["repair", "drain"].map(|work| (Progress::default(), counters(work)));
    let started = Instant::now();
    loop {
        let left = if control.role().leader { bytes_left(&control).await } else { Some([0; 2]) };
        for ((progress, counters), left_bytes) in watched.iter_mut().zip(left.into_iter().flatten())
        {
            let metrics = progress.handle_look(started.elapsed(), left_bytes);
            counters.iter().zip(metrics).for_each(|(counter, value)| counter.set(value));
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

async fn bytes_left(control: &Control) -> Option<[u64; 2]> {
    let asked = control.ask(Query::Status, Freshness::AtLeast(Version(0)), LOOK_EVERY);
    let Ok(Answer::Status(status)) = asked.await else { return None };
    // A prepared drain that has moved everything has no work left, and so cannot stall.
    let draining = status.safety.drains.iter().filter(|&(_, &wait)| wait != DrainWait::Operator);
    // A node that holds nothing may still be waiting for its open transactions.
    let held = draining.map(|(id, _)| status.held_bytes.get(id).copied().unwrap_or(0).max(1));
    // Repair that waits for a reboot has not begun, and so cannot stall.
    let exposed = status.repair_waits_s.map_or(status.under_protected_bytes, |_| 0);
    Some([exposed, held.sum()])
}

/// One stretch of work, from when there was some until none is left. Pure.
#[derive(Default)]
struct Progress {
    left_bytes: u64,
    done_bytes: u64,
    advanced_at: Duration,
    /// The time and `done_bytes` of the last looks, from the one before the first advance.
    looks: VecDeque<(Duration, u64)>,
}

impl Progress {
    /// Returns the metrics, in the order of [`NAMES`].
    fn handle_look(&mut self, now: Duration, left_bytes: u64) -> [u64; 4] {
        if self.left_bytes == 0 || left_bytes == 0 {
            *self = Self { left_bytes, advanced_at: now, ..Self::default() };
        } else if left_bytes < self.left_bytes {
            self.done_bytes += self.left_bytes - left_bytes;
            self.advanced_at = now;
        }
        self.left_bytes = left_bytes;
        if self.done_bytes == 0 || self.looks.len() > WINDOW {
            self.looks.pop_front();
        }
        self.looks.push_back((now, self.done_bytes));
        let (since, done_then) = self.looks[0];
        let rate =
            (self.done_bytes - done_then) as f64 / (now - since).max(LOOK_EVERY).as_secs_f64();
        [self.done_bytes, left_bytes, rate as u64, (now - self.advanced_at).as_secs()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_before_repair_starts_is_not_in_its_rate_and_a_new_loss_is_no_advance() {
        let (mut progress, mut clock) = (Progress::default(), (0..).map(Duration::from_secs));
        let mut look = |left| progress.handle_look(clock.next().unwrap(), left);
        assert_eq!([0, 900, 900, 900].map(&mut look)[3], [0, 900, 0, 2]);
        assert_eq!([800, 700].map(&mut look)[1], [200, 700, 100, 0]);
        assert_eq!([2000; 40].map(&mut look)[39], [200, 2000, 0, 40]);
        assert_eq!(look(0), [0; 4]);
    }
}
