//! The replica's clock: when it stands for election, and when it gives up its run.

use std::time::Duration;

use raft::{INVALID_ID, StateRole};
use saltpan_proto::NodeId;
use saltpan_runtime::Unreachable;
use tokio::time::timeout;

use super::{Event, Exit, Replica};
use crate::client::admission;
use crate::seats::node_of;
use crate::wire::{Activity, Admission};

pub(super) const TICK: Duration = Duration::from_millis(50);
pub(super) const HEARTBEAT_TICKS: usize = 2;
pub(super) const MIN_ELECTION_TICKS: usize = 16;
pub(super) const MAX_ELECTION_TICKS: usize = 26;
/// After this much silence a follower checks whether the leader's process is still there.
const PROBE_AFTER_TICKS: usize = 2 * HEARTBEAT_TICKS;
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// With no leader for this long, a replica asks whether it still has a seat.
const ASK_AFTER_TICKS: u64 = 40;
/// With no leader for this long, the log that it has been waiting for may be gone for good.
const START_OVER_AFTER_TICKS: u64 = 80;
const ASK_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Election {
    timeout_ticks: usize,
    leaderless_ticks: u64,
    /// It is asking the leader whether it still has a seat.
    asking: bool,
}

impl Replica {
    pub(super) fn activity(&self) -> Activity {
        let raft = &self.raft.raft;
        if raft.state == StateRole::Leader {
            Activity::Leading
        } else if raft.leader_id != INVALID_ID && raft.election_elapsed < MIN_ELECTION_TICKS {
            Activity::Following
        } else {
            Activity::Leaderless
        }
    }

    pub(super) fn tick_election(&mut self) -> Result<(), Exit> {
        if self.activity() == Activity::Leading {
            self.election.leaderless_ticks = 0;
            self.raft.tick();
            return Ok(());
        }
        // A voter that missed the commit of its own promotion would never stand.
        let committed = self.shared.knowledge.lock().committed;
        if self.activity() == Activity::Leaderless {
            self.raft.raft.raft_log.maybe_commit(committed.index, committed.term);
        }
        if self.raft.raft.election_elapsed == 0 {
            self.draw_timeout();
        }
        if self.has_caught_up() && self.writer.is_idle() && !self.is_standing_back() {
            // Raft draws its own timeout from the thread's generator, which no seed can replay.
            self.raft.raft.set_randomized_election_timeout(self.election.timeout_ticks);
            self.raft.tick();
        } else {
            self.raft.raft.election_elapsed += 1;
        }
        if self.raft.raft.election_elapsed == PROBE_AFTER_TICKS {
            self.probe_leader();
        }
        self.tick_leaderless()
    }

    fn draw_timeout(&mut self) {
        let spread = MAX_ELECTION_TICKS - MIN_ELECTION_TICKS;
        self.election.timeout_ticks =
            MIN_ELECTION_TICKS + self.shared.host.random() as usize % spread;
    }

    fn tick_leaderless(&mut self) -> Result<(), Exit> {
        if self.activity() != Activity::Leaderless {
            self.election.leaderless_ticks = 0;
            return Ok(());
        }
        self.election.leaderless_ticks += 1;
        if self.election.leaderless_ticks > START_OVER_AFTER_TICKS && !self.has_caught_up() {
            return Err(Exit::StartOver);
        }
        let is_due = self.election.leaderless_ticks > ASK_AFTER_TICKS
            || !self.seats.contains(self.shared.config.node);
        if is_due && !std::mem::replace(&mut self.election.asking, true) {
            let (shared, applied) = (self.shared.clone(), self.applied);
            self.spawn_errand(async move {
                let answer = timeout(ASK_TIMEOUT, admission(&shared, applied)).await;
                // Each question costs an entry, so one that has its seat does not ask again soon.
                if matches!(answer, Ok(Admission { seated: true, .. })) {
                    tokio::time::sleep(ASK_TIMEOUT).await;
                }
                Event::SeatChecked(answer.ok())
            });
        }
        Ok(())
    }

    pub(super) fn handle_seat_checked(&mut self, answer: Option<Admission>) -> Result<(), Exit> {
        self.election.asking = false;
        match answer {
            // A log that has got past that entry has been given a seat again since.
            Some(Admission { seated: false, entry, .. }) if self.last() < entry => {
                Err(Exit::Unseated)
            }
            _ => Ok(()),
        }
    }

    fn probe_leader(&self) {
        let Some(leader) = node_of(self.raft.raft.leader_id) else { return };
        let Some(address) = self.shared.knowledge.lock().addresses.get(&leader).cloned() else {
            return;
        };
        let (shared, events) = (self.shared.clone(), self.events.clone());
        self.shared.host.spawn(async move {
            let is_gone = match timeout(PROBE_TIMEOUT, shared.poll(&address, false)).await {
                Ok(Ok(report)) => report.activity != Activity::Leading,
                Ok(Err(unreachable)) => unreachable == Unreachable::NotSent,
                Err(_) => false,
            };
            if is_gone {
                let _ = events.send(Event::LeaderGone(leader)).await;
            }
        });
    }

    pub(super) fn handle_leader_gone(&mut self, leader: NodeId) {
        let raft = &mut self.raft.raft;
        if node_of(raft.leader_id) == Some(leader) && raft.election_elapsed >= PROBE_AFTER_TICKS {
            // Pre-vote makes this harmless if the others still hear it.
            raft.leader_id = INVALID_ID;
            self.stand_soon(2);
        }
    }

    /// Cuts the wait for an election short. The voters go in turn, so as not to split the vote.
    pub(super) fn stand_soon(&mut self, first_turn_ticks: usize) {
        let node = self.shared.config.node;
        let turn = self.seats.all_voters().take_while(|&voter| voter < node).count();
        self.election.timeout_ticks = MIN_ELECTION_TICKS;
        let wait_ticks = first_turn_ticks + 2 * turn;
        self.raft.raft.election_elapsed = MIN_ELECTION_TICKS.saturating_sub(wait_ticks).max(1);
    }
}
