//! The leader's watch over the seats: it gathers what `seating` needs, and carries out its steps.

use std::collections::{BTreeMap, BTreeSet};

use raft::prelude::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2};
use saltpan_proto::directory::NodeState;
use saltpan_proto::{NodeId, codec};

use super::Replica;
use crate::seating::{Step, Survey};
use crate::seats::{Seats, raft_id};

/// A quick restart keeps its seat.
const DOWN_TICKS: u64 = 40;
/// A node may hold its lease and still be no use to Raft: its flash has failed, say.
const SILENT_TICKS: u64 = 160;
/// Such a node is not given a seat again for this long.
const SHUN_TICKS: u64 = 600;
const ANSWERING_TICKS: u64 = 6;
const STALLED_TICKS: u32 = 60;

/// All times are in ticks, so that a pause or a clock jump makes nobody look lost.
#[derive(Default)]
pub(super) struct Roster {
    down_since: BTreeMap<NodeId, u64>,
    seated_since: BTreeMap<NodeId, u64>,
    shunned_until: BTreeMap<NodeId, u64>,
    /// A node has not caught up before it has the entry that admitted it.
    admitted_at: BTreeMap<NodeId, u64>,
    /// The commit index at the last review. Under load, nobody ever has the present one.
    recent_commit: u64,
}

impl Roster {
    pub fn admitted(&mut self, node: NodeId, index: u64) {
        self.admitted_at.insert(node, index);
    }
}

impl Replica {
    pub(super) fn review_seats(&mut self) {
        let Some(leadership) = self.leadership.as_mut().filter(|l| l.steward.is_some()) else {
            return;
        };
        let mut roster = std::mem::take(&mut leadership.roster);
        let lost = self.find_lost(&mut roster);
        let caught_up = self.find_caught_up(&mut roster);
        if let Some(leadership) = &mut self.leadership {
            leadership.roster = roster;
        }
        if self.raft.raft.has_pending_conf() || self.raft.raft.lead_transferee.is_some() {
            return;
        }
        let survey = Survey {
            leader: self.shared.config.node,
            seats: &self.seats,
            membership: self.directory.membership(),
            lost: &lost,
            caught_up: &caught_up,
            stalled: self.writer.stalled_ticks > STALLED_TICKS,
        };
        if let Some(step) = survey.next_step() {
            tracing::info!(leader = %survey.leader, ?step, "moving the directory's seats");
            self.take(step);
        }
    }

    fn find_lost(&self, roster: &mut Roster) -> BTreeSet<NodeId> {
        let (now, members) = (self.ticks, &self.directory.membership().members);
        let is_down = |node: &NodeId| members.get(node).is_some_and(|m| m.state == NodeState::Down);
        roster.down_since.retain(|node, _| is_down(node));
        roster.seated_since.retain(|&node, _| self.seats.contains(node));
        roster.shunned_until.retain(|_, until| *until > now);
        let mut lost = BTreeSet::new();
        for &node in self.seats.addresses.keys().filter(|&&node| node != self.shared.config.node) {
            let seated_since = *roster.seated_since.entry(node).or_insert(now);
            let is_silent = now - self.heard_at_tick(node).max(seated_since) > SILENT_TICKS;
            if is_down(&node) {
                if now - *roster.down_since.entry(node).or_insert(now) > DOWN_TICKS {
                    lost.insert(node);
                }
            } else if is_silent {
                roster.shunned_until.insert(node, now + SHUN_TICKS);
            } else {
                roster.shunned_until.remove(&node);
            }
        }
        lost.extend(roster.shunned_until.keys());
        lost
    }

    fn find_caught_up(&self, roster: &mut Roster) -> BTreeSet<NodeId> {
        let raft = &self.raft.raft;
        let recent_commit = std::mem::replace(&mut roster.recent_commit, raft.raft_log.committed);
        let has_caught_up = |&node: &NodeId| {
            let matched = raft.prs().get(raft_id(node)).map_or(0, |progress| progress.matched);
            let admitted_at = roster.admitted_at.get(&node).copied().unwrap_or(1);
            matched >= recent_commit.max(admitted_at)
                && self.ticks - self.heard_at_tick(node) <= ANSWERING_TICKS
        };
        let others = self.seats.addresses.keys().copied().filter(has_caught_up);
        others.chain([self.shared.config.node]).collect()
    }

    fn heard_at_tick(&self, node: NodeId) -> u64 {
        self.peers.get(&node).map_or(0, |peer| peer.heard_at_tick)
    }

    fn take(&mut self, step: Step) {
        if let Step::HandOver(heir) = step {
            return self.raft.transfer_leader(raft_id(heir));
        }
        let seats = step.applied_to(&self.seats, self.directory.membership());
        let change = conf_change(&self.seats, &seats);
        // If Raft has no room for it now, the next review proposes it again.
        let _ = self.raft.propose_conf_change(codec::encode(&seats).into(), change);
    }
}

/// The same change, in Raft's terms. An empty one ends a joint change.
fn conf_change(old: &Seats, new: &Seats) -> ConfChangeV2 {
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
