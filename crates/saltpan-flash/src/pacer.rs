//! Spacing out large transfers while they delay other users' small syncs. No I/O.
//!
//! The depth of a queue is no bound on that delay: other processes may share the device, and its cheapest
//! depth may already be more than it can serve. So the pacer keeps a *window*, the average number of large
//! transfers under way, which may be less than one. It shrinks by a factor for each late sync and grows by
//! a step for each prompt one, so that nodes which share a device come to equal windows.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// A small sync that takes longer is late. An update waits for three in turn.
const TOLERATED_DELAY: Duration = Duration::from_millis(5);
/// Pacing ends this long after the last small sync.
const PACES_FOR: Duration = Duration::from_secs(5);
const LEAST_WINDOW: f64 = 0.25;
const MOST_WINDOW: f64 = 64.0;
const STEP: f64 = 0.03;
const FACTOR: f64 = 0.93;
/// Large transfers that take less than this many times their best do not queue in the device. To hold them
/// back would cost throughput and shorten no queue.
const LEAST_SLOWDOWN: f64 = 2.0;
/// The weight of the newest transfer in an average.
const WEIGHT: f64 = 1.0 / 8.0;
/// One stall of the device must not hold the next transfers back for long.
const MOST_SPACING: Duration = Duration::from_millis(50);
/// Timers fire late, and the next transfers make up for as much as this.
const CATCH_UP: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Pacer {
    /// Present while it paces.
    pacing: Option<Pacing>,
    /// For reads and for writes: the average seconds for each byte,
    paces: [f64; 2],
    /// and the best, by size in octaves.
    best_paces: [BTreeMap<u32, f64>; 2],
    /// The average of the transfers' times, in multiples of their best.
    slowdown: f64,
}

struct Pacing {
    window: f64,
    next_start: Instant,
    until: Instant,
}

impl Pacer {
    /// A small sync `took` so long, beside another user's large writes. The drive's queues have that `depth`.
    pub fn handle_small_sync(&mut self, took: Duration, depth: usize, now: Instant) {
        let is_late = took > TOLERATED_DELAY && self.slowdown >= LEAST_SLOWDOWN;
        if is_late && self.pacing.is_none() {
            self.pacing = Some(Pacing { window: depth as f64, next_start: now, until: now });
        }
        let Some(Pacing { window, until, .. }) = &mut self.pacing else { return };
        *window = match is_late {
            true => (window.min(depth as f64) * FACTOR).max(LEAST_WINDOW),
            false => (*window + STEP * window.max(1.0)).min(MOST_WINDOW),
        };
        *until = now + PACES_FOR;
    }

    /// When a large transfer may start, if not at once.
    pub fn handle_start(&mut self, is_write: bool, bytes: usize, now: Instant) -> Option<Instant> {
        self.pacing.take_if(|it| now > it.until);
        let pacing = self.pacing.as_mut()?;
        let start = pacing.next_start.max(now.checked_sub(CATCH_UP).unwrap_or(now));
        // By Little's law, this spacing keeps a window's worth under way.
        let spacing_s = bytes as f64 * self.paces[usize::from(is_write)] / pacing.window;
        pacing.next_start = start + Duration::from_secs_f64(spacing_s).min(MOST_SPACING);
        Some(start).filter(|&start| start > now)
    }

    pub fn handle_end(&mut self, is_write: bool, bytes: usize, took: Duration) {
        let (pace, side) = (took.as_secs_f64() / bytes as f64, usize::from(is_write));
        let best = self.best_paces[side].entry(bytes.ilog2()).or_insert(pace);
        *best = pace.min(*best);
        self.slowdown += WEIGHT * (pace / best.max(f64::EPSILON) - self.slowdown);
        self.paces[side] += WEIGHT * (pace - self.paces[side]);
    }

    /// `None` while it does not pace.
    pub fn window(&self) -> Option<f64> {
        self.pacing.as_ref().map(|it| it.window)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// Nodes that share a device, which serves a MiB each millisecond and everything in order. Each has two
    /// large writes ready at all times, and a small sync every 20 ms that takes `sync` more. Gives the part
    /// of the last ten seconds in which the device was busy, and the mean delay of the syncs.
    fn share(nodes: usize, sync: Duration) -> (f64, Duration) {
        let (start, ms) = (Instant::now(), Duration::from_millis(1));
        let mut pacers = Vec::from_iter((0..nodes).map(|_| Pacer::default()));
        pacers.iter_mut().for_each(|it| it.handle_end(true, MIB, ms));
        // For each write, when it is next looked at, and since when it has been in the device.
        let mut writes = vec![(start, None::<Instant>, false); 2 * nodes];
        let (mut free_at, mut done, mut delays) = (start, 0, Vec::new());
        for tick in 0..200_000 {
            let (now, counts) = (start + ms * tick / 10, tick >= 100_000);
            for (number, (due, since, may_start)) in writes.iter_mut().enumerate() {
                let pacer = &mut pacers[number / 2];
                if now >= *due && !std::mem::replace(may_start, true) {
                    if let Some(since) = since.take() {
                        pacer.handle_end(true, MIB, now - since);
                        done += u32::from(counts);
                    }
                    *due = pacer.handle_start(true, MIB, now).unwrap_or(now);
                }
                if now >= *due && std::mem::take(may_start) {
                    free_at = free_at.max(now) + ms;
                    (*due, *since) = (free_at, Some(now));
                }
            }
            if let Some(pacer) = pacers.get_mut(tick as usize % 200 / 20).filter(|_| tick % 20 == 0)
            {
                pacer.handle_small_sync(free_at.max(now) - now + sync, 2, now);
                delays.extend(counts.then(|| free_at.max(now) - now));
            }
        }
        (f64::from(done) / 10_000.0, delays.iter().sum::<Duration>() / delays.len() as u32)
    }

    #[test]
    fn nodes_that_share_a_device_keep_it_busy_and_its_queue_short() {
        let (busy, delay) = share(8, Duration::ZERO);
        assert!(busy > 0.85 && delay < 2 * TOLERATED_DELAY, "{busy}, {delay:?}");
    }

    #[test]
    fn syncs_that_are_slow_for_another_reason_cost_a_lone_node_little() {
        let (busy, _) = share(1, Duration::from_millis(30));
        assert!(busy > 0.85, "{busy}");
    }
}
