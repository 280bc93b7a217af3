//! Which nodes should keep the directory, one step at a time. Pure.
//!
//! A node first becomes a learner, then catches up, then takes a voter's place in one joint change,
//! so the directory never has fewer voters on the way than before or after.

use std::collections::BTreeSet;

use saltpan_proto::NodeId;
use saltpan_proto::directory::{Membership, NodeState};

use crate::VOTERS;
use crate::seats::Seats;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    AddLearner(NodeId),
    DropLearner(NodeId),
    /// Starts a joint change to these voters.
    ChangeVoters(BTreeSet<NodeId>),
    /// Ends the joint change.
    Settle,
    HandOver(NodeId),
}

/// What the leader sees.
pub(crate) struct Survey<'a> {
    pub leader: NodeId,
    pub seats: &'a Seats,
    pub membership: &'a Membership,
    /// Nodes that have been down or silent for too long to keep a seat, or to be given one.
    pub lost: &'a BTreeSet<NodeId>,
    /// Seated nodes that answer and have all but the newest entries, the leader among them.
    pub caught_up: &'a BTreeSet<NodeId>,
    /// The leader's own flash has stalled.
    pub stalled: bool,
}

impl Survey<'_> {
    pub fn next_step(&self) -> Option<Step> {
        let Self { leader, seats, .. } = *self;
        let is_voter = seats.voters.contains(&leader);
        if !is_voter || self.is_leaving(leader) || self.stalled {
            let mut heirs = seats.voters.iter().copied().filter(|&node| node != leader);
            let heir = heirs.find(|node| self.caught_up.contains(node) && self.is_fit(*node));
            if let Some(heir) = heir {
                return Some(Step::HandOver(heir));
            }
        }
        if seats.is_joint() {
            return Some(Step::Settle);
        }
        let wanted = self.wanted();
        if let Some(learner) = seats.learners().find(|node| !wanted.contains(node)) {
            return Some(Step::DropLearner(learner));
        }
        if let Some(&node) = wanted.iter().find(|&&node| !seats.contains(node)) {
            return Some(Step::AddLearner(node));
        }
        let voters = self.next_voters(&wanted);
        let can_agree = 2 * voters.intersection(self.caught_up).count() > voters.len();
        (voters != seats.voters && can_agree).then_some(Step::ChangeVoters(voters))
    }

    /// The best voters: those that are fit, spread over the most domains with the fewest moves.
    fn wanted(&self) -> BTreeSet<NodeId> {
        let up = self.membership.members.iter().filter(|(_, member)| member.state == NodeState::Up);
        let mut candidates: BTreeSet<NodeId> = up.map(|(&node, _)| node).collect();
        candidates.extend(&self.seats.voters);
        candidates.retain(|&node| self.is_fit(node));
        let mut wanted = BTreeSet::new();
        while wanted.len() < VOTERS {
            let best = candidates.iter().copied().min_by_key(|&node| {
                let crowd = wanted.iter().filter(|&&other| self.share_domain(node, other)).count();
                (crowd, node != self.leader, !self.seats.votes(node), !self.seats.contains(node))
            });
            let Some(best) = best else { break };
            candidates.remove(&best);
            wanted.insert(best);
        }
        wanted
    }

    /// Promotes the learners that are ready. A voter that is not wanted keeps its seat until another
    /// takes it, since it may come back; but one that drains goes if nobody is on the way.
    fn next_voters(&self, wanted: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let mut voters = self.seats.voters.clone();
        voters.extend(self.seats.learners().filter(|node| self.caught_up.contains(node)));
        let complete = wanted.is_subset(&voters);
        let mut unwanted: Vec<NodeId> = voters.difference(wanted).copied().collect();
        unwanted.retain(|&node| node != self.leader);
        unwanted.sort_by_key(|&node| (!self.lost.contains(&node), !self.is_leaving(node)));
        if complete {
            voters.retain(|&node| node == self.leader || !self.is_leaving(node));
        }
        for node in unwanted {
            if voters.len() > VOTERS {
                voters.remove(&node);
            }
        }
        voters
    }

    fn is_leaving(&self, node: NodeId) -> bool {
        let state = self.membership.members.get(&node).map(|member| member.state);
        matches!(state, Some(NodeState::Draining | NodeState::Drained))
    }

    fn is_fit(&self, node: NodeId) -> bool {
        !self.is_leaving(node) && (node == self.leader || !self.lost.contains(&node))
    }

    fn share_domain(&self, one: NodeId, other: NodeId) -> bool {
        let domain = |node| self.membership.members.get(&node).map(|member| &member.domain);
        domain(one).is_some() && domain(one) == domain(other)
    }
}
