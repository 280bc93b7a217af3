//! How much of the time this node spends waiting for each peer. Pure.
//!
//! Stripes load their holders alike. So one that is waited for far more of the time than the others
//! serves far more slowly, however many calls are queued at each.

use std::collections::BTreeMap;
use std::time::Duration;

use saltpan_proto::NodeId;

/// What is left of the past after each look.
const DECAY: f64 = 0.75;
/// A peer lags if it is waited for this much of the time,
const LAG_SHARE: f64 = 0.3;
/// and this many times as much as the median of the others.
const LAG_SLOWDOWN: f64 = 2.0;
/// It is also late if it is this many times as much,
const LATE_SLOWDOWN: f64 = 4.0;
/// and this long for each answer.
const LATE_ANSWER: Duration = Duration::from_millis(10);
/// A peer that has not been called for this long is no measure for the others.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Waits {
    peers: BTreeMap<NodeId, Wait>,
    /// The time that has passed, decayed as the waits are.
    elapsed_s: f64,
    looked_at: Duration,
}

/// The worst first.
pub(crate) struct Laggards {
    pub lagging: Vec<NodeId>,
    /// Those of them that lag so far that they should be timed.
    pub late: Vec<NodeId>,
}

#[derive(Default)]
struct Wait {
    calls: u32,
    /// Up to when `waited_s` is counted.
    counted_to: Duration,
    /// The time during which any call was under way.
    waited_s: f64,
    answers: f64,
}

impl Waits {
    pub fn handle_call(&mut self, now: Duration, peer: NodeId) {
        let wait = self.peers.entry(peer).or_default();
        wait.count_to(now);
        (wait.calls, wait.counted_to) = (wait.calls + 1, now);
    }

    /// Takes the end of a call, whether or not it was answered.
    pub fn handle_end(&mut self, now: Duration, peer: NodeId) {
        if let Some(wait) = self.peers.get_mut(&peer) {
            wait.count_to(now);
            (wait.calls, wait.answers) = (wait.calls - 1, wait.answers + 1.0);
        }
    }

    /// How many calls to a peer are under way, and how long this node has lately waited for it.
    pub fn load(&self, peer: NodeId) -> (u32, Duration) {
        let wait = self.peers.get(&peer);
        wait.map(|it| (it.calls, Duration::from_secs_f64(it.waited_s))).unwrap_or_default()
    }

    /// Call it about every 100 ms.
    pub fn poll(&mut self, now: Duration) -> Laggards {
        let step = now.saturating_sub(std::mem::replace(&mut self.looked_at, now));
        self.elapsed_s += step.as_secs_f64();
        self.peers.values_mut().for_each(|wait| wait.count_to(now));
        self.peers.retain(|_, wait| now < wait.counted_to + FORGOTTEN_AFTER);
        let mut order = Vec::from_iter(&self.peers);
        order.sort_by(|a, b| b.1.waited_s.total_cmp(&a.1.waited_s));
        let median_s = order.get(order.len().div_ceil(2)).map_or(0.0, |(_, wait)| wait.waited_s);
        let lag_s = (LAG_SHARE * self.elapsed_s).max(LAG_SLOWDOWN * median_s);
        order.retain(|(_, it)| it.waited_s > lag_s);
        let lagging = order.iter().map(|&(&peer, _)| peer).collect();
        let late_s = LATE_SLOWDOWN * median_s;
        order.retain(|(_, it)| it.waited_s > late_s.max(it.answers * LATE_ANSWER.as_secs_f64()));
        let late = order.into_iter().map(|(&peer, _)| peer).collect();
        self.elapsed_s *= DECAY;
        for wait in self.peers.values_mut() {
            (wait.waited_s, wait.answers) = (wait.waited_s * DECAY, wait.answers * DECAY);
        }
        Laggards { lagging, late }
    }
}

impl Wait {
    fn count_to(&mut self, now: Duration) {
        if self.calls > 0 {
            self.waited_s += now.saturating_sub(self.counted_to).as_secs_f64();
            self.counted_to = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Who is late after a second in which each peer is sent `calls` at once, every 100 ms.
    fn late(calls: usize, took_ms: &[u64]) -> Vec<u32> {
        let mut waits = Waits::default();
        let looks = (0..10).map(|round| {
            let at = |ms| Duration::from_millis(100 * round + ms);
            for (peer, &ms) in (0..).map(NodeId).zip(took_ms) {
                (0..calls).for_each(|_| waits.handle_call(at(0), peer));
                (0..calls).for_each(|_| waits.handle_end(at(ms), peer));
            }
            waits.poll(at(100)).late
        });
        looks.reduce(|_, last| last).unwrap().iter().map(|peer| peer.0).collect()
    }

    #[test]
    fn a_peer_is_late_only_if_it_takes_much_of_the_time_and_far_more_than_the_others() {
        assert_eq!(late(1, &[5, 6, 90, 4, 7]), [2]);
        assert_eq!(late(1, &[5, 80, 90, 4, 7]), [2, 1]);
        assert_eq!(late(1, &[5, 90]), [1]);
        assert_eq!(late(1, &[40, 50, 99, 60, 45]), [0u32; 0]);
        assert_eq!(late(1, &[1, 1, 20, 1, 1]), [0u32; 0]);
    }

    #[test]
    fn a_peer_that_answers_many_calls_is_busy_and_not_late() {
        assert_eq!(late(50, &[5, 6, 90, 4, 7]), [0u32; 0]);
    }
}
