//! Reconfiguration: which nodes should keep the directory, one step at a time. Pure.
//!
//! A node first becomes a learner, then catches up, then takes a voter's place in one joint change,
//! so the directory never has fewer voters on the way than before or after.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use saltpan_directory::Directory;
use saltpan_proto::directory::{DrainMode, Membership, NodeState};
use saltpan_proto::planted::Bug;
use saltpan_proto::safety::Safety;
use saltpan_proto::{NodeId, VOTERS};

use crate::voter_set::VoterSet;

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

impl Step {
    /// The voter set after this step.
    pub fn applied_to(self, voter_set: &VoterSet, membership: &Membership) -> VoterSet {
        let mut voter_set = voter_set.clone();
        match self {
            Self::AddLearner(node) => {
                let member = membership.members.get(&node);
                voter_set.addresses.extend(member.map(|member| (node, member.address.clone())));
            }
            Self::DropLearner(node) => drop(voter_set.addresses.remove(&node)),
            Self::ChangeVoters(voters) => {
                voter_set.outgoing = std::mem::replace(&mut voter_set.voters, voters);
            }
            Self::Settle => {
                for node in std::mem::take(&mut voter_set.outgoing).difference(&voter_set.voters) {
                    voter_set.addresses.remove(node);
                }
            }
            Self::HandOver(_) => {}
        }
        voter_set
    }
}

/// The membership by which votes are given out. A node that is drained while it is away counts as
/// draining, or it would keep its vote for want of a successor, and its drain would never end.
pub(crate) fn electorate(directory: &Directory) -> Cow<'_, Membership> {
    let mut membership = Cow::Borrowed(directory.membership());
    for node in directory.retiring() {
        membership.to_mut().members.entry(node).and_modify(|it| it.state = NodeState::Draining);
    }
    membership
}

/// The members that could only fill a place, and whose memory is too small for that. One that has no copy
/// yet must also have room for the directory to grow, or the vote would go to and fro.
pub(crate) fn too_small(directory: &Directory, voter_set: &VoterSet) -> BTreeSet<NodeId> {
    let (membership, footprint_bytes) = (directory.membership(), directory.footprint_bytes());
    let lacks_room = |&node: &NodeId| {
        let quarters = if voter_set.contains(node) { 4 } else { 3 };
        footprint_bytes > directory.room_bytes_on(node) / 4 * quarters
            || Bug::UnfilledVotes.is_planted()
    };
    let mut nodes =
        BTreeSet::from_iter(membership.keepers().map(|(node, _)| node).filter(lacks_room));
    membership.electable(None).for_each(|(node, _)| _ = nodes.remove(&node));
    nodes
}

/// Says who votes, and who should. A node that is passed over for now because it has been silent is
/// still wanted, so the votes do not look settled while they are crowded into the other domains.
pub(crate) fn report_votes(
    leader: NodeId,
    voter_set: &VoterSet,
    directory: &Directory,
    safety: &mut Safety,
) {
    let membership = &*electorate(directory);
    let is_down =
        |node: &NodeId| membership.members.get(node).is_some_and(|it| it.state == NodeState::Down);
    let (lost, caught_up) = (&voter_set.all_voters().filter(is_down).collect(), &BTreeMap::new());
    let too_small = &too_small(directory, voter_set);
    safety.wanted_voters =
        Observation { leader, voter_set, membership, lost, too_small, caught_up }.wanted();
    let is_up = |node: &&NodeId| membership.members[node].state == NodeState::Up;
    safety.too_small_to_vote = too_small.iter().filter(is_up).count() as u32;
    // During a joint change, only a vote in both groups can be counted on.
    let counts = |node: &NodeId| voter_set.groups().all(|group| group.contains(node));
    safety.voters = voter_set.all_voters().filter(counts).collect();
}

/// What the leader sees.
pub(crate) struct Observation<'a> {
    pub leader: NodeId,
    pub voter_set: &'a VoterSet,
    pub membership: &'a Membership,
    /// Nodes that have been down or silent for too long to stay voters, or to become one.
    pub lost: &'a BTreeSet<NodeId>,
    /// See [`too_small`].
    pub too_small: &'a BTreeSet<NodeId>,
    /// Voters and learners that answer and have all but the newest entries, the leader among them, each
    /// with the index at which its log ends.
    pub caught_up: &'a BTreeMap<NodeId, u64>,
}

impl Observation<'_> {
    pub fn next_step(&self) -> Option<Step> {
        let Self { leader, voter_set, .. } = *self;
        let is_voter = voter_set.voters.contains(&leader);
        if !is_voter || self.is_leaving(leader) {
            let successors = self.caught_up.iter().filter(|&(&node, _)| {
                node != leader && voter_set.voters.contains(&node) && self.is_fit(node)
            });
            if let Some((&successor, _)) = successors.max_by_key(|&(_, index)| index) {
                return Some(Step::HandOver(successor));
            }
        }
        if voter_set.is_joint() {
            return Some(Step::Settle);
        }
        let wanted = self.wanted();
        // Directory-only nodes have taken every place.
        if !wanted.contains(&leader) && !self.is_leaving(leader) {
            let is_ready =
                |it: &&NodeId| voter_set.voters.contains(it) && self.caught_up.contains_key(it);
            if let Some(&successor) = wanted.iter().find(is_ready) {
                return Some(Step::HandOver(successor));
            }
        }
        if let Some(learner) = voter_set.learners().find(|node| !wanted.contains(node)) {
            return Some(Step::DropLearner(learner));
        }
        if let Some(&node) = wanted.iter().find(|&&node| !voter_set.contains(node)) {
            return Some(Step::AddLearner(node));
        }
        let voters = self.next_voters(&wanted);
        let ready = voters.iter().filter(|node| self.caught_up.contains_key(node)).count();
        let can_agree = 2 * ready > voters.len();
        (voters != voter_set.voters && can_agree).then_some(Step::ChangeVoters(voters))
    }

    /// The best voters: those that are fit, spread over the most domains, directory-only if possible,
    /// and with the fewest moves. Those that are not electable only fill the places that are left.
    fn wanted(&self) -> BTreeSet<NodeId> {
        let mut fillers = BTreeSet::from_iter(self.membership.keepers().map(|(node, _)| node));
        self.membership.electable(None).for_each(|(node, _)| _ = fillers.remove(&node));
        let ready = self
            .membership
            .keepers()
            .filter(|(node, it)| it.state == NodeState::Up || self.voter_set.voters.contains(node));
        let mut candidates: BTreeSet<NodeId> = ready.map(|(node, _)| node).collect();
        candidates.extend(
            self.voter_set.voters.iter().filter(|it| !self.membership.members.contains_key(it)),
        );
        candidates.retain(|&node| self.is_fit(node));
        let mut wanted = BTreeSet::new();
        while wanted.len() < VOTERS {
            let best = candidates.iter().copied().min_by_key(|&node| {
                let crowd = wanted.iter().filter(|&&other| self.share_domain(node, other)).count();
                (
                    fillers.contains(&node),
                    crowd,
                    !self.is_directory_only(node),
                    node != self.leader,
                    !self.voter_set.votes(node),
                    !self.voter_set.contains(node),
                )
            });
            let Some(best) = best else { break };
            candidates.remove(&best);
            wanted.insert(best);
        }
        wanted
    }

    /// Promotes the learners that are ready. A voter that is not wanted stays until another
    /// replaces it, since it may come back; but one that drains goes if nobody is on the way, unless its
    /// drain is only prepared.
    fn next_voters(&self, wanted: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let mut voters = self.voter_set.voters.clone();
        voters.extend(self.voter_set.learners().filter(|node| self.caught_up.contains_key(node)));
        let complete = wanted.is_subset(&voters);
        let mut unwanted: Vec<NodeId> = voters.difference(wanted).copied().collect();
        unwanted.retain(|&node| node != self.leader);
        unwanted.sort_by_key(|&node| (!self.lost.contains(&node), !self.is_leaving(node)));
        if complete {
            voters.retain(|&node| {
                node == self.leader || !self.is_leaving(node) || self.is_prepared(node)
            });
        }
        // A leader that is on its way out still counts as a voter, so a learner may have to wait.
        for node in unwanted.into_iter().chain(self.voter_set.learners()) {
            if voters.len() > VOTERS {
                voters.remove(&node);
            }
        }
        voters
    }

    fn is_leaving(&self, node: NodeId) -> bool {
        let member = self.membership.members.get(&node);
        self.too_small.contains(&node)
            || member.is_some_and(|it| it.state == NodeState::Draining || it.keeps_nothing())
    }

    fn is_prepared(&self, node: NodeId) -> bool {
        self.membership.members.get(&node).is_some_and(|it| it.state == NodeState::Draining)
            && self.membership.drain_mode(node) == DrainMode::Prepare
    }

    fn is_directory_only(&self, node: NodeId) -> bool {
        self.membership.members.get(&node).is_some_and(|member| member.is_directory_only())
    }

    fn is_fit(&self, node: NodeId) -> bool {
        !self.is_leaving(node) && (node == self.leader || !self.lost.contains(&node))
    }

    fn share_domain(&self, one: NodeId, other: NodeId) -> bool {
        let domain = |node| self.membership.members.get(&node).map(|member| &member.domain);
        domain(one).is_some() && domain(one) == domain(other)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use saltpan_proto::Incarnation;
    use saltpan_proto::directory::Member;

    use super::*;

    /// Takes steps until there are none, with every node that is not down catching up at once.
    fn settle(voter_set: &mut VoterSet, membership: &Membership) -> NodeId {
        settle_without(voter_set, membership, &BTreeSet::new())
    }

    fn settle_without(
        voter_set: &mut VoterSet,
        membership: &Membership,
        too_small: &BTreeSet<NodeId>,
    ) -> NodeId {
        let is_down = |node: &NodeId| membership.members[node].state == NodeState::Down;
        let lost: BTreeSet<NodeId> = voter_set.voters.iter().copied().filter(is_down).collect();
        let mut leader = *voter_set.voters.difference(&lost).next().unwrap();
        for _ in 0..40 {
            let caught_up =
                &voter_set.addresses.keys().copied().filter(|n| !is_down(n)).zip(0..).collect();
            let observation =
                Observation { leader, voter_set, membership, lost: &lost, too_small, caught_up };
            match observation.next_step() {
                None => return leader,
                Some(Step::HandOver(successor)) => leader = successor,
                Some(step) => *voter_set = step.applied_to(voter_set, membership),
            }
            assert!(voter_set.voters.len() <= VOTERS && voter_set.voters.contains(&leader));
        }
        panic!("the voter set never settles");
    }

    /// Nodes 0 to 4 only keep the directory, all in one rack, and the other four have a rack each.
    fn dedicated_pool(down: &[u32]) -> Membership {
        let member = |node: u32| Member {
            address: String::new(),
            domain: node.max(4).to_string(),
            incarnation: Incarnation(1),
            instance: 1,
            state: if down.contains(&node) { NodeState::Down } else { NodeState::Up },
            capacity_bytes: u64::from(node >= 5),
            programs_only: Default::default(),
        };
        Membership {
            members: (0..9).map(|it| (NodeId(it), member(it))).collect(),
            ..Membership::default()
        }
    }

    #[test]
    fn opt7_storage_nodes_fill_the_places_of_lost_directory_only_nodes_while_the_directory_fits() {
        let mut voter_set = VoterSet::alone(NodeId(0), "", 0);
        let mut voters = |down: &[u32], too_small: &[u32]| {
            let too_small = too_small.iter().copied().map(NodeId).collect();
            settle_without(&mut voter_set, &dedicated_pool(down), &too_small);
            Vec::from_iter(voter_set.voters.iter().map(|it| it.0))
        };
        assert_eq!(voters(&[2, 3, 4], &[5]), [0, 1, 6, 7, 8], "after a rebuild");
        assert_eq!(voters(&[3, 4], &[5]), [0, 1, 2, 6, 7]);
        assert_eq!(voters(&[3, 4], &[5, 6]), [0, 1, 2, 7, 8]);
        assert_eq!(voters(&[3, 4], &[5, 6, 7, 8]), [0, 1, 2], "it has outgrown them all");
        assert_eq!(voters(&[], &[]), [0, 1, 2, 3, 4]);
        assert_eq!(voters(&[4], &[]), [0, 1, 2, 3, 5]);
    }

    proptest! {
        #[test]
        fn directory_only_nodes_get_the_votes(are_dedicated in prop::collection::vec(any::<bool>(), 5..14)) {
            let member = |(node, &is_dedicated): (u32, &bool)| (NodeId(node), Member {
                address: String::new(),
                domain: node.to_string(),
                incarnation: Incarnation(1),
                instance: 1,
                state: NodeState::Up,
                capacity_bytes: u64::from(!is_dedicated),
                programs_only: Default::default(),
            });
            let members = (0..).zip(&are_dedicated).map(member).collect();
            let membership = Membership { members, ..Membership::default() };
            let mut voter_set = VoterSet { voters: (0..5).map(NodeId).collect(), ..VoterSet::default() };
            voter_set.addresses = voter_set.voters.iter().map(|&node| (node, String::new())).collect();

            settle(&mut voter_set, &membership);

            let voting = voter_set.voters.iter().filter(|it| are_dedicated[it.0 as usize]).count();
            prop_assert_eq!(voting, are_dedicated.iter().filter(|&&it| it).count().min(VOTERS));
            prop_assert!(voter_set.voters.len() == VOTERS && voter_set.learners().next().is_none());
        }

        #[test]
        fn hazard_2_voters_settle_on_the_most_domains_and_leave_draining_nodes(
            nodes in prop::collection::vec((0..6u8, 0..6u8), 1..12),
            voters in 1..=VOTERS,
        ) {
            let member = |&(domain, state): &(u8, u8)| Member {
                address: String::new(),
                domain: domain.to_string(),
                incarnation: Incarnation(1),
                instance: 1,
                state: match state {
                    0 => NodeState::Down,
                    1 => NodeState::Draining,
                    _ => NodeState::Up,
                },
                capacity_bytes: 1 << 30,
                programs_only: Default::default(),
            };
            let members = (0..).map(NodeId).zip(nodes.iter().map(member)).collect();
            let membership = Membership { members, ..Membership::default() };
            let state = |node| membership.members[&node].state;
            let all = || membership.members.keys().copied();
            let mut voter_set = VoterSet { voters: all().take(voters).collect(), ..VoterSet::default() };
            voter_set.addresses = voter_set.voters.iter().map(|&node| (node, String::new())).collect();
            let up: BTreeSet<NodeId> = all().filter(|&node| state(node) == NodeState::Up).collect();
            let down = voter_set.all_voters().filter(|&node| state(node) == NodeState::Down).count();
            prop_assume!(voter_set.is_quorum(|node| state(node) != NodeState::Down) && up.len() > down);

            let leader = settle(&mut voter_set, &membership);

            let domains = |nodes: &BTreeSet<NodeId>| {
                BTreeSet::from_iter(nodes.iter().map(|node| &membership.members[node].domain)).len()
            };
            let sound = &voter_set.voters & &up;
            prop_assert_eq!(sound.len(), up.len().min(VOTERS));
            prop_assert_eq!(domains(&sound), domains(&up).min(VOTERS));
            prop_assert!(up.contains(&leader) && voter_set.learners().next().is_none());
            prop_assert!(voter_set.all_voters().all(|node| state(node) != NodeState::Draining));
        }
    }
}
