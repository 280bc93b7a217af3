//! The leader's watch over the voter set: it gathers what [`crate::reconfiguration`] needs to
//! know, and carries out its steps.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use raft::ProgressState;
use raft::prelude::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2};
use saltpan_proto::directory::Maintenance;
use saltpan_proto::directory::NodeState;
use saltpan_proto::{NodeId, schema};

use crate::lineage::{Branch, Cause};
use crate::reconfiguration::{Observation, Step, electorate, too_small};
use crate::replica::context::Context;
use crate::replica::raft_node::RaftNode;
use crate::replica::state_machine::StateMachine;
use crate::replica::transport::Transport;
use crate::voter_set::{VoterSet, raft_id};

/// A voter that is down is replaced after this long, so that a quick restart changes nothing.
const DOWN_TICKS: u64 = 40;
/// A node may hold its lease and still be no use to Raft: its flash has failed, say.
const SILENT_TICKS: u64 = 160;
/// Or it may answer heartbeats and write nothing: its flash hangs.
const STUCK_TICKS: u64 = 400;
/// Such a node is not made a voter again for this long.
const BAN_TICKS: u64 = 600;
/// A node counts as caught up only if it has been heard this recently.
const ANSWERING_TICKS: u64 = 6;
/// Under load nobody ever has the newest entry, and a sync may take many ticks. So a node has
/// caught up if it has all that was committed this many ticks ago.
const LAG_TICKS: usize = 40;

#[derive(Default)]
pub(super) struct VoterMonitor {
    down_since: BTreeMap<NodeId, u64>,
    added_at_tick: BTreeMap<NodeId, u64>,
    banned_until: BTreeMap<NodeId, u64>,
    /// A node has not caught up before it has the entry that admitted it.
    admitted_at: BTreeMap<NodeId, u64>,
    /// The commit index at each of the last ticks, oldest first.
    commits: VecDeque<u64>,
    /// How much of the log each node has, and when that last grew or was enough.
    progress: BTreeMap<NodeId, (u64, u64)>,
}

impl VoterMonitor {
    pub fn handle_admitted(&mut self, node: NodeId, index: u64) {
        self.admitted_at.insert(node, index);
    }

    pub fn tick(
        &mut self,
        cx: &Context,
        raft: &mut RaftNode,
        state: &StateMachine,
        transport: &Transport,
    ) {
        let (voter_set, membership) = (&state.voter_set, &*electorate(&state.directory));
        let caught_up = &self.find_caught_up(cx, raft, voter_set, transport);
        let lost = &self.find_lost(cx, state, transport);
        if raft.raw.raft.has_pending_conf() || raft.raw.raft.lead_transferee.is_some() {
            return;
        }
        let (leader, too_small) = (cx.node(), &too_small(&state.directory, voter_set));
        let observation = Observation { leader, voter_set, membership, lost, too_small, caught_up };
        let Some(step) = observation.next_step() else { return };
        tracing::info!(leader = %cx.node(), ?step, "changing the directory's voters");
        if let Step::HandOver(successor) = step {
            return raft.raw.transfer_leader(raft_id(successor));
        }
        let next = step.applied_to(voter_set, membership);
        // If Raft has no room for it now, the next tick proposes it again.
        let _ = raft
            .raw
            .propose_conf_change(schema::encode(&next).into(), conf_change(voter_set, &next));
    }

    fn find_lost(
        &mut self,
        cx: &Context,
        state: &StateMachine,
        transport: &Transport,
    ) -> BTreeSet<NodeId> {
        let now = cx.ticks;
        let is_down = |node| state.member(node).is_some_and(|it| it.state == NodeState::Down);
        self.down_since.retain(|&node, _| is_down(node));
        self.added_at_tick.retain(|&node, _| state.voter_set.contains(node));
        self.banned_until.retain(|_, until| *until > now);
        let mut lost = BTreeSet::new();
        for &node in state.voter_set.addresses.keys().filter(|&&node| node != cx.node()) {
            let added_at = *self.added_at_tick.entry(node).or_insert(now);
            let is_silent = now - transport.heard_at_tick(node).max(added_at) > SILENT_TICKS;
            let is_stuck = self.progress.get(&node).is_some_and(|(_, at)| now - at > STUCK_TICKS);
            if is_down(node) {
                if now - *self.down_since.entry(node).or_insert(now) > DOWN_TICKS {
                    lost.insert(node);
                }
            } else if is_silent || is_stuck {
                self.banned_until.insert(node, now + BAN_TICKS);
            } else {
                self.banned_until.remove(&node);
            }
        }
        lost.extend(self.banned_until.keys());
        lost
    }

    fn find_caught_up(
        &mut self,
        cx: &Context,
        raft: &RaftNode,
        voter_set: &VoterSet,
        transport: &Transport,
    ) -> BTreeMap<NodeId, u64> {
        if self.commits.len() == LAG_TICKS {
            self.commits.pop_front();
        }
        self.commits.push_back(raft.committed());
        self.progress.retain(|&node, _| voter_set.contains(node));
        let mut caught_up = BTreeMap::from([(cx.node(), raft.committed())]);
        for &node in voter_set.addresses.keys().filter(|&&node| node != cx.node()) {
            let Some(progress) = raft.progress(node) else { continue };
            let admitted_at = self.admitted_at.get(&node).copied().unwrap_or(0);
            let has_enough = progress.matched >= self.commits[0].max(admitted_at);
            let has_moved = self.progress.get(&node).is_none_or(|was| was.0 != progress.matched);
            if has_enough || has_moved || progress.state == ProgressState::Snapshot {
                self.progress.insert(node, (progress.matched, cx.ticks));
            }
            if has_enough && cx.ticks - transport.heard_at_tick(node) <= ANSWERING_TICKS {
                caught_up.insert(node, progress.matched);
            }
        }
        caught_up
    }
}

/// Logs a branch if this replica `is_resumed` by a recovery poll and there has been none since, or if
/// it holds a consent that has not been used. The entry makes the leader a voter, which changes
/// nothing but the lineage and the addresses. Gives the entry that should follow it.
pub(in crate::replica) fn log_branch(
    cx: &Context,
    raft: &mut RaftNode,
    state: &StateMachine,
    is_resumed: bool,
) -> Option<Maintenance> {
    let voter_set = &state.voter_set;
    let lost = cx.shared.consent.lock().get(&voter_set.lineage).map(|it| it.lost.clone());
    let has_restarted = is_resumed && voter_set.lineage.last_after() <= Some(raft.min_last.index);
    if !(has_restarted || lost.is_some())
        || voter_set.is_joint()
        || raft.raw.raft.has_pending_conf()
    {
        return None;
    }
    let (mut next, voters) = (voter_set.clone(), voter_set.voters.len());
    // A rebuild has heard from every member, or has an operator's word that the others are destroyed.
    let is_rebuilt = voters == 1 && voter_set.lineage.ends_with_rebuild();
    let wait = Maintenance::AwaitMembers { lost: lost.iter().flatten().copied().collect() };
    let cause = match lost {
        Some(lost) if !lost.is_empty() => Cause::Resume { voters, term: raft.term(), lost },
        _ => Cause::Restart { voters },
    };
    next.lineage.push(Branch {
        after: raft.last().index,
        id: cx.shared.host.random() as u32,
        cause,
        after_term: raft.min_last.term,
    });
    // After a renumbering, no address of the old machines may be handed on.
    for (&node, address) in &mut next.addresses {
        *address = cx.shared.address_of(node).unwrap_or_default();
    }
    let (change_type, node_id) = (ConfChangeType::AddNode, raft_id(cx.node()));
    let mut change = ConfChangeV2::default();
    change.changes.push(ConfChangeSingle { change_type, node_id, ..Default::default() });
    // If Raft has no room for it now, the next turn proposes it again.
    if raft.raw.propose_conf_change(schema::encode(&next).into(), change).is_ok() {
        cx.shared.consent.lock().withdraw();
    }
    (!is_rebuilt).then_some(wait)
}

/// The same change, in Raft's terms. An empty one ends a joint change.
fn conf_change(old: &VoterSet, new: &VoterSet) -> ConfChangeV2 {
    let mut change = ConfChangeV2::default();
    if old.is_joint() {
        return change;
    }
    let mut add = |change_type, node| {
        let single = ConfChangeSingle { change_type, node_id: raft_id(node), ..Default::default() };
        change.changes.push(single);
    };
    for node in new.learners().filter(|&node| !old.contains(node)) {
        add(ConfChangeType::AddLearnerNode, node);
    }
    for node in old.learners().filter(|&node| !new.contains(node)) {
        add(ConfChangeType::RemoveNode, node);
    }
    new.voters.difference(&old.voters).for_each(|&node| add(ConfChangeType::AddNode, node));
    old.voters.difference(&new.voters).for_each(|&node| add(ConfChangeType::RemoveNode, node));
    if new.is_joint() {
        change.transition = ConfChangeTransition::Explicit;
    }
    change
}
