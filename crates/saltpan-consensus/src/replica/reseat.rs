//! The leader's watch over the seats: it gathers what `seating` needs, and carries out its steps.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use raft::ProgressState;
use raft::prelude::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2};
use saltpan_proto::directory::NodeState;
use saltpan_proto::{NodeId, codec};

use super::Replica;
use crate::seating::{Step, Survey};
use crate::seats::{Seats, raft_id};

/// A node that is down loses its seat after this long, so a quick restart keeps it.
const DOWN_TICKS: u64 = 40;
/// A node may hold its lease and still be no use to Raft: its flash has failed, say.
const SILENT_TICKS: u64 = 160;
/// Or it may answer heartbeats and write nothing: its flash hangs.
const STUCK_TICKS: u64 = 400;
/// Such a node is not given a seat again for this long.
const SHUN_TICKS: u64 = 600;
/// A node counts as caught up only if it has been heard this recently.
const ANSWERING_TICKS: u64 = 6;
/// Under load nobody ever has the newest entry, and a sync may take many ticks. So a node has
/// caught up if it has all that was committed this many reviews ago.
const LAG_REVIEWS: usize = 40;

/// All times are in ticks, so that a pause or a clock jump makes nobody look lost.
#[derive(Default)]
pub(super) struct Roster {
    down_since: BTreeMap<NodeId, u64>,
    seated_since: BTreeMap<NodeId, u64>,
    shunned_until: BTreeMap<NodeId, u64>,
    /// A node has not caught up before it has the entry that admitted it.
    admitted_at: BTreeMap<NodeId, u64>,
    /// The commit index at each of the last reviews, oldest first.
    commits: VecDeque<u64>,
    /// How much of the log each node has, and when that last grew or was enough.
    headway: BTreeMap<NodeId, (u64, u64)>,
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
        let caught_up = self.find_caught_up(&mut roster);
        let lost = self.find_lost(&mut roster);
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
        };
        if let Some(step) = survey.next_step() {
            tracing::info!(leader = %survey.leader, ?step, "moving the directory's seats");
            self.take_step(step);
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
            let is_stuck = roster.headway.get(&node).is_some_and(|(_, at)| now - at > STUCK_TICKS);
            if is_down(&node) {
                if now - *roster.down_since.entry(node).or_insert(now) > DOWN_TICKS {
                    lost.insert(node);
                }
            } else if is_silent || is_stuck {
                roster.shunned_until.insert(node, now + SHUN_TICKS);
            } else {
                roster.shunned_until.remove(&node);
            }
        }
        lost.extend(roster.shunned_until.keys());
        lost
    }

    fn find_caught_up(&self, roster: &mut Roster) -> BTreeMap<NodeId, u64> {
        let (raft, now) = (&self.raft.raft, self.ticks);
        if roster.commits.len() == LAG_REVIEWS {
            roster.commits.pop_front();
        }
        roster.commits.push_back(raft.raft_log.committed);
        roster.headway.retain(|&node, _| self.seats.contains(node));
        let mut caught_up = BTreeMap::from([(self.shared.config.node, raft.raft_log.committed)]);
        for &node in self.seats.addresses.keys().filter(|&&node| node != self.shared.config.node) {
            let Some(progress) = raft.prs().get(raft_id(node)) else { continue };
            let admitted_at = roster.admitted_at.get(&node).copied().unwrap_or(0);
            let has_enough = progress.matched >= roster.commits[0].max(admitted_at);
            let has_moved = roster.headway.get(&node).is_none_or(|was| was.0 != progress.matched);
            if has_enough || has_moved || progress.state == ProgressState::Snapshot {
                roster.headway.insert(node, (progress.matched, now));
            }
            if has_enough && now - self.heard_at_tick(node) <= ANSWERING_TICKS {
                caught_up.insert(node, progress.matched);
            }
        }
        caught_up
    }

    fn heard_at_tick(&self, node: NodeId) -> u64 {
        self.peers.get(&node).map_or(0, |peer| peer.heard_at_tick)
    }

    fn take_step(&mut self, step: Step) {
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
