//! When a replica stands for election, and when it stops because it has had no leader for too long.

use std::io;
use std::time::Duration;

use raft::INVALID_ID;
use saltpan_proto::NodeId;
use saltpan_runtime::Unreachable;
use tokio::time::{sleep, timeout};

use super::context::{Context, Event};
use super::raft_node::{HEARTBEAT_TICKS, MAX_ELECTION_TICKS, MIN_ELECTION_TICKS, RaftNode};
use super::state_machine::StateMachine;
use crate::client::admission;
use crate::voter_set::VoterSet;
use crate::wire::{Activity, Admission};

/// After this much silence a follower checks whether the leader's process is still there.
const PROBE_AFTER_TICKS: usize = 2 * HEARTBEAT_TICKS;
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// With no leader for this long, a replica asks whether it is still in the voter set.
const ASK_AFTER_TICKS: u64 = 40;
/// With no leader for this long, the log that it has been waiting for may be gone for good.
const START_OVER_AFTER_TICKS: u64 = 80;
/// Unless a candidate has that log. A recovery poll takes 3 s, and voters that held theirs in turn
/// would never all be there to elect it.
const WAIT_FOR_CANDIDATE_TICKS: u64 = 240;
const ASK_TIMEOUT: Duration = Duration::from_secs(2);

/// Why a replica stopped.
pub(crate) enum Exit {
    /// The leader says that this node is not in the voter set.
    Removed,
    /// The conditions on which it ran no longer hold.
    StartOver,
    /// It could not write or understand its log.
    Failed(io::Error),
}

#[derive(Default)]
pub(super) struct Election {
    timeout_ticks: usize,
    leaderless_ticks: u64,
    /// It is asking the leader whether it is still in the voter set.
    is_asking: bool,
    /// The term at the last tick.
    term: u64,
}

impl Election {
    /// Ticks Raft.
    pub fn tick(
        &mut self,
        cx: &Context,
        raft: &mut RaftNode,
        state: &StateMachine,
        may_stand: bool,
    ) -> Result<(), Exit> {
        if raft.leads() {
            self.leaderless_ticks = 0;
            raft.raw.tick();
            return Ok(());
        }
        // A voter that missed the commit of its own promotion would never stand.
        if raft.activity() == Activity::Leaderless {
            let committed = cx.shared.view.lock().committed;
            raft.raw.raft.raft_log.maybe_commit(committed.index, committed.term);
        }
        if raft.raw.raft.election_elapsed == 0 {
            let spread = MAX_ELECTION_TICKS - MIN_ELECTION_TICKS;
            self.timeout_ticks = MIN_ELECTION_TICKS + cx.shared.host.random() as usize % spread;
        }
        // It has refused its vote to a candidate with a shorter log, who will probably lose.
        let is_new_term = std::mem::replace(&mut self.term, raft.term()) < raft.term();
        if is_new_term && raft.leader().is_none() && raft.raw.raft.vote == INVALID_ID {
            self.stand_soon(cx, raft, state.voter_set.all_voters(), 1);
        }
        if raft.has_caught_up() && may_stand {
            // Raft draws its own timeout from the thread's generator, which no seed can replay.
            raft.raw.raft.set_randomized_election_timeout(self.timeout_ticks);
            raft.raw.tick();
        } else {
            raft.raw.raft.election_elapsed += 1;
        }
        if raft.raw.raft.election_elapsed == PROBE_AFTER_TICKS {
            probe_leader(cx, raft);
        }
        self.tick_leaderless(cx, raft, state)
    }

    fn tick_leaderless(
        &mut self,
        cx: &Context,
        raft: &mut RaftNode,
        state: &StateMachine,
    ) -> Result<(), Exit> {
        if raft.activity() != Activity::Leaderless {
            (self.leaderless_ticks, raft.has_heard_candidate) = (0, false);
            return Ok(());
        }
        self.leaderless_ticks += 1;
        let limit_ticks = if raft.has_heard_candidate {
            WAIT_FOR_CANDIDATE_TICKS
        } else {
            START_OVER_AFTER_TICKS
        };
        if self.leaderless_ticks > limit_ticks && !raft.has_caught_up() {
            return Err(Exit::StartOver);
        }
        let is_due =
            self.leaderless_ticks > ASK_AFTER_TICKS || !state.voter_set.contains(cx.node());
        if is_due && !std::mem::replace(&mut self.is_asking, true) {
            let applied = state.applied;
            cx.spawn(|shared| async move {
                let answer = timeout(ASK_TIMEOUT, admission(&shared, applied)).await;
                // Each question costs a log entry, so one that was admitted does not ask again soon.
                if matches!(answer, Ok(Admission { is_in_voter_set: true, .. })) {
                    sleep(ASK_TIMEOUT).await;
                }
                Event::AdmissionChecked(answer.ok())
            });
        }
        Ok(())
    }

    pub fn handle_admission(
        &mut self,
        raft: &RaftNode,
        answer: Option<Admission>,
    ) -> Result<(), Exit> {
        self.is_asking = false;
        // A log that has got past that entry has been added to the voter set again since.
        let is_removed = answer.is_some_and(|it| !it.is_in_voter_set && raft.last() < it.entry);
        if is_removed { Err(Exit::Removed) } else { Ok(()) }
    }

    pub fn handle_leader_gone(
        &mut self,
        cx: &Context,
        raft: &mut RaftNode,
        voter_set: &VoterSet,
        leader: NodeId,
    ) {
        if raft.leader() == Some(leader) && raft.raw.raft.election_elapsed >= PROBE_AFTER_TICKS {
            // Pre-vote makes this harmless if the others still hear it.
            raft.raw.raft.leader_id = INVALID_ID;
            self.stand_soon(cx, raft, voter_set.all_voters().filter(|&voter| voter != leader), 1);
        }
    }

    /// Cuts the wait for an election short. The voters go in turn, so as not to split the vote.
    pub fn stand_soon(
        &mut self,
        cx: &Context,
        raft: &mut RaftNode,
        voters: impl Iterator<Item = NodeId>,
        first_ticks: usize,
    ) {
        let turn = voters.take_while(|&voter| voter < cx.node()).count();
        self.timeout_ticks = MIN_ELECTION_TICKS;
        let wait_ticks = first_ticks + 2 * turn;
        raft.raw.raft.election_elapsed = MIN_ELECTION_TICKS.saturating_sub(wait_ticks).max(1);
    }
}

fn probe_leader(cx: &Context, raft: &RaftNode) {
    let Some(leader) = raft.leader() else { return };
    let Some(address) = cx.shared.address_of(leader) else { return };
    cx.spawn(|shared| async move {
        let is_gone = match timeout(PROBE_TIMEOUT, shared.poll(&address)).await {
            Ok(Ok(report)) => report.activity != Activity::Leading,
            Ok(Err(unreachable)) => unreachable == Unreachable::NotSent,
            Err(_) => false,
        };
        Event::LeaderProbed { leader, is_gone }
    });
}
