//! Whom this node is timing, what it has found, and whom the leader has named. Pure.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use saltpan_proto::NodeId;
use saltpan_proto::directory::{Finding, PeerReport, Slowness};

use super::timers::Timers;

/// A peer that was not found slow is not timed for its lateness again for this long.
const REST: Duration = Duration::from_secs(2);
/// Nor are more than this many at once.
const MAX_TRIALS: usize = 2;
/// A peer that is slow by this node's finding alone is used again once it has been sound this often.
const FINDINGS_TO_CLEAR: u32 = 2;
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// The leader is told for this long that a peer has lagged, which outlasts the time between heartbeats.
const LAG_REPORTED_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Findings {
    named: BTreeMap<NodeId, Slowness>,
    /// The peers that this node has found slow and the leader has not named, each with how often in a
    /// row it has been sound since. The fault may lie only on the way between the two.
    own: BTreeMap<NodeId, u32>,
    on_trial: BTreeSet<NodeId>,
    rests_until: BTreeMap<NodeId, Duration>,
    /// The leader wants these timed.
    wanted: BTreeSet<NodeId>,
    unreported: BTreeMap<NodeId, Finding>,
    lags_until: BTreeMap<NodeId, Duration>,
    pub(super) data_timers: Timers,
    pub(super) control_timers: Timers,
}

impl Findings {
    pub fn handle_lagging(&mut self, now: Duration, peers: &[NodeId]) {
        self.lags_until.retain(|_, until| now < *until);
        self.lags_until.extend(peers.iter().map(|&peer| (peer, now + LAG_REPORTED_FOR)));
    }

    /// The peers to start timing now, given those that are `late`.
    pub fn poll_trials(&mut self, now: Duration, late: Vec<NodeId>) -> Vec<NodeId> {
        self.rests_until.retain(|_, until| now < *until);
        let mut due = Vec::from_iter(std::mem::take(&mut self.wanted));
        due.retain(|&peer| self.on_trial.insert(peer));
        for peer in late.into_iter().chain(self.own.keys().copied()) {
            if self.on_trial.len() < MAX_TRIALS
                && !self.named.contains_key(&peer)
                && !self.rests_until.contains_key(&peer)
                && self.on_trial.insert(peer)
            {
                due.push(peer);
            }
        }
        due
    }

    pub fn handle_finding(&mut self, now: Duration, peer: NodeId, finding: Finding) {
        self.on_trial.remove(&peer);
        self.unreported.insert(peer, finding);
        if finding == Finding::Slow && self.named.get(&peer) != Some(&Slowness::Answers) {
            self.own.insert(peer, 0);
        } else if let Some(sound) = self.own.get_mut(&peer) {
            *sound = if finding == Finding::Sound { *sound + 1 } else { 0 };
        }
        self.own.retain(|_, sound| *sound < FINDINGS_TO_CLEAR);
        let rest = if self.own.contains_key(&peer) { RETRY_AFTER } else { REST };
        self.rests_until.insert(peer, now + rest);
    }

    /// Drops this node's own findings about the peers that are `gone`.
    pub fn forget(&mut self, gone: impl Fn(NodeId) -> bool) {
        self.own.retain(|&peer, _| !gone(peer));
    }

    /// For the next heartbeat.
    pub fn report(&self) -> PeerReport {
        let named = self.named.iter().filter(|&(_, &why)| why == Slowness::Answers);
        PeerReport {
            is_undiallable: false,
            core_wait_percent: 0,
            stutters: self.data_timers.stutters(),
            timer_lateness: self
                .data_timers
                .median_lateness()
                .min(self.control_timers.median_lateness()),
            lagging: self.lags_until.keys().copied().collect(),
            findings: self.unreported.clone().into_iter().collect(),
            named: named.map(|(&node, _)| node).collect(),
        }
    }

    /// Takes the leader's answer to a heartbeat that had these `reported` findings.
    pub fn handle_answer(
        &mut self,
        reported: &[(NodeId, Finding)],
        named: BTreeMap<NodeId, Slowness>,
        wanted: Vec<NodeId>,
    ) {
        self.unreported.retain(|&peer, &mut finding| !reported.contains(&(peer, finding)));
        self.own.retain(|peer, _| named.get(peer) != Some(&Slowness::Answers));
        self.named = named;
        self.wanted.extend(wanted);
    }

    /// Why the leader has named a node, if it has.
    pub fn named(&self, node: NodeId) -> Option<Slowness> {
        self.named.get(&node).copied()
    }

    /// The nodes that `this_node` should go round. Its own link is not on the way to its own flash.
    pub fn slow_nodes(&self, this_node: NodeId) -> BTreeMap<NodeId, Slowness> {
        let own = self.own.keys().map(|&peer| (peer, Slowness::Answers));
        let all = self.named.clone().into_iter().chain(own);
        all.filter(|&slow| slow != (this_node, Slowness::Answers)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_only_this_node_finds_slow_is_avoided_and_timed_until_it_is_sound() {
        let (mut findings, peer) = (Findings::default(), NodeId(1));
        assert_eq!(findings.poll_trials(Duration::ZERO, vec![peer]), [peer]);
        assert_eq!(findings.poll_trials(Duration::ZERO, vec![peer]), []);
        let trials = [Finding::Slow, Finding::Sound, Finding::Unclear, Finding::Sound];
        for (now, finding) in (0..).map(Duration::from_secs).zip(trials) {
            findings.handle_finding(now, peer, finding);
            assert!(findings.slow_nodes(NodeId(0)).contains_key(&peer));
            assert_eq!(findings.poll_trials(now, Vec::new()), []);
            assert_eq!(findings.poll_trials(now + RETRY_AFTER, Vec::new()), [peer]);
        }
        findings.handle_finding(Duration::from_secs(4), peer, Finding::Sound);
        assert!(findings.slow_nodes(NodeId(0)).is_empty());
    }
}
