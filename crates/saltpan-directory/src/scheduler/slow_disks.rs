//! Which nodes' disks are far slower than the others'. If all are slow, avoiding some is no cure.

use std::collections::BTreeMap;
use std::time::Duration;

use saltpan_proto::NodeId;
use saltpan_proto::directory::SLOW_FLASH_LATENCY;

/// How many times the median latency a slow disk has.
const SLOWDOWN: u32 = 8;
/// A report, or a finding, counts for this long. So a disk that is slow by fits stays avoided.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);
/// A shard takes two calls or more, and its sender waits for 6 s.
const STALLED_LATENCY: Duration = Duration::from_millis(2500);

#[derive(Debug, Default)]
pub(super) struct SlowDisks {
    /// Each node's latest latency, and when it was reported.
    reports: BTreeMap<NodeId, (Duration, Duration)>,
    slow_until: BTreeMap<NodeId, Duration>,
}

impl SlowDisks {
    /// Takes a node's report, and returns the nodes that are slow.
    pub fn handle_report(&mut self, now: Duration, node: NodeId, latency: Duration) -> Vec<NodeId> {
        self.reports.insert(node, (latency, now));
        if latency >= SLOW_FLASH_LATENCY && latency / SLOWDOWN >= self.median(now) {
            self.slow_until.insert(node, now + REMEMBERED_FOR);
        }
        self.slow_until.retain(|_, until| now < *until);
        self.slow_until.keys().copied().collect()
    }

    /// The slow nodes that are of no use to a writer, or have not said lately.
    pub fn stalled(&self, now: Duration) -> Vec<NodeId> {
        let keeps_up = |&(latency, reported): &(Duration, Duration)| {
            latency < STALLED_LATENCY && now < reported + REMEMBERED_FOR
        };
        let slow = self.slow_until.keys().copied();
        slow.filter(|node| !self.reports.get(node).is_some_and(keeps_up)).collect()
    }

    fn median(&mut self, now: Duration) -> Duration {
        self.reports.retain(|_, (_, reported)| now < *reported + REMEMBERED_FOR);
        let mut latencies: Vec<_> = self.reports.values().map(|&(latency, _)| latency).collect();
        let middle = (latencies.len() - 1) / 2;
        *latencies.select_nth_unstable(middle).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_slow_only_beside_quicker_ones_and_only_for_a_while() {
        let mut disks = SlowDisks::default();
        let mut round = |second, latencies_ms: [u64; 5]| {
            let report = |(node, ms)| {
                let (now, latency) = (Duration::from_secs(second), Duration::from_millis(ms));
                disks.handle_report(now, NodeId(node), latency)
            };
            (0..).zip(latencies_ms).map(report).reduce(|_, last| last).unwrap()
        };
        assert_eq!(round(0, [1, 0, 90, 2, 1]), []);
        assert_eq!(round(1, [1, 1500, 1, 2, 1]), [NodeId(1)]);
        assert_eq!(round(2, [1; 5]), [NodeId(1)]);
        assert_eq!(round(3, [90; 5]), []);
        assert_eq!(round(4, [300, 400, 500, 1500, 300]), []);
    }
}
