//! How many repairs may read from one node at once, so that repair gets a fifth of the bandwidth. Pure.
//!
//! The bandwidth is not known, so it is taken to be the most that programs and repair have lately moved
//! together, for each node. The window follows what repair really moves, whatever the disks and links.

use std::collections::BTreeSet;
use std::time::Duration;

use saltpan_proto::NodeId;

/// Enough to keep a source's disk and wire busy, and few enough for each task to end in time.
pub(super) const FULL_WINDOW: usize = 32;
/// Beside busy programs, a repair starts from this.
const FIRST_WINDOW: usize = 2;
const ADJUST_EVERY: Duration = Duration::from_millis(500);
/// What is left of the highest rate after each adjustment. It halves in about half a minute.
const DECAY: f64 = 0.99;
/// No node is slower than this, in bytes a second.
const LEAST_BANDWIDTH: f64 = (8 << 20) as f64;
/// The window grows below the first share and shrinks above the second, so the mean is above a fifth.
const SHARES: [f64; 2] = [0.22, 0.33];
/// Programs that use less of the bandwidth than this get their bytes beside a repair at full speed.
const LIGHT_SHARE: f64 = 1.0 / 16.0;

#[derive(Debug)]
pub(super) struct RepairShare {
    window: usize,
    /// In bytes a second, for each node.
    bandwidth: f64,
    since: Duration,
    /// Since then, on all nodes together.
    program_bytes: u64,
    repaired_bytes: u64,
}

impl Default for RepairShare {
    fn default() -> Self {
        let (bandwidth, since) = (LEAST_BANDWIDTH, Duration::ZERO);
        Self { window: FULL_WINDOW, bandwidth, since, program_bytes: 0, repaired_bytes: 0 }
    }
}

impl RepairShare {
    pub fn window(&self) -> usize {
        self.window
    }

    /// Takes what one node's programs and tasks have moved since its last report.
    pub fn handle_report(&mut self, program_bytes: u64, repaired_bytes: u64) {
        self.program_bytes = self.program_bytes.saturating_add(program_bytes);
        self.repaired_bytes = self.repaired_bytes.saturating_add(repaired_bytes);
    }

    /// Programs' stripes load all the `nodes` alike, and repairs the `holders` of their extents. Those
    /// are taken if the window is adjusted, which this returns.
    pub fn poll(&mut self, now: Duration, nodes: usize, holders: &mut BTreeSet<NodeId>) -> bool {
        if now < self.since + ADJUST_EVERY {
            return false;
        }
        let seconds = (now - std::mem::replace(&mut self.since, now)).as_secs_f64();
        let rate = |bytes: &mut u64, nodes: usize| {
            std::mem::take(bytes) as f64 / seconds / nodes.max(1) as f64
        };
        let holders = std::mem::take(holders).len();
        let programs = rate(&mut self.program_bytes, nodes);
        let repair = rate(&mut self.repaired_bytes, if holders > 0 { holders } else { nodes });
        self.bandwidth = (self.bandwidth * DECAY).max(programs + repair).max(LEAST_BANDWIDTH);
        let step = self.window.div_ceil(3);
        self.window = if programs < LIGHT_SHARE * self.bandwidth {
            FULL_WINDOW
        } else if holders == 0 {
            self.window.min(FIRST_WINDOW.max(self.window - step))
        } else if repair < SHARES[0] * self.bandwidth {
            (self.window + step).min(FULL_WINDOW)
        } else if repair > SHARES[1] * self.bandwidth {
            let in_proportion = self.window as f64 * SHARES[1] * self.bandwidth / repair;
            (in_proportion as usize).max(1)
        } else {
            self.window
        };
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Repair's share of ten disks of 1 GB/s over a minute. Each serves all that is queued at it alike.
    /// Programs keep `queued` calls there, and need at most `wanted` of the bandwidth.
    fn share(queued: f64, wanted: f64) -> f64 {
        let (mut share, mut sum) = (RepairShare::default(), 0.0);
        for round in 1..=140 {
            let tasks = if round > 20 { share.window() as f64 } else { 0.0 };
            let programs = wanted.min(queued / (queued + tasks));
            let repair = (1.0 - programs).min(tasks / 8.0);
            share.handle_report((programs * 5e9) as u64, (repair * 5e9) as u64);
            let mut holders = (0..10).filter(|_| tasks > 0.0).map(NodeId).collect();
            assert!(share.poll(ADJUST_EVERY * round, 10, &mut holders));
            sum += repair;
        }
        sum / 120.0
    }

    #[test]
    fn repair_gets_a_fifth_to_a_third_beside_busy_programs_and_the_rest_beside_light_ones() {
        for queued in [4.0, 16.0, 64.0] {
            let share = share(queued, 1.0);
            assert!((0.2..0.34).contains(&share), "{queued}: {share}");
        }
        assert!(share(16.0, 0.01) > 0.95);
    }
}
