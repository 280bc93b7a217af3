//! Shows a replica's state to the node's other tasks, and through them to recovery polls.

use std::time::Duration;

use saltpan_runtime::Counter;
use tokio::time::Instant;

use super::context::{Context, TICK};
use super::raft_node::{MIN_ELECTION_TICKS, RaftNode};
use super::state_machine::StateMachine;
use crate::shared::Role;
use crate::wire::{Activity, Leader};

/// A shorter freeze leaves the connections open, and what was sent meanwhile still arrives.
const FROZEN_AFTER: Duration = TICK.saturating_mul(MIN_ELECTION_TICKS as u32);
/// For this long after a freeze, the leader that it hears or believes in may be long gone.
const STALE_TICKS: usize = 3 * MIN_ELECTION_TICKS;
/// Voters that have no leader ask each other for votes more often than this.
const ALONE_AFTER: Duration = Duration::from_secs(3);

pub(super) struct StatusPublisher {
    /// The last term whose leader it has made known to the node's client.
    announced_term: u64,
    /// The index from which this node has been in every group of voters.
    voter_since: Option<u64>,
    last_tick: Option<Instant>,
    stale_ticks: usize,
    /// See [`crate::wire::Report::is_uninterrupted`].
    is_uninterrupted: bool,
    directory_bytes: Counter,
    log_bytes: Counter,
}

impl StatusPublisher {
    pub fn new(cx: &Context) -> Self {
        Self {
            announced_term: 0,
            voter_since: None,
            last_tick: None,
            stale_ticks: 0,
            is_uninterrupted: false,
            directory_bytes: cx.shared.host.metrics().counter("directory_bytes"),
            log_bytes: cx.shared.host.metrics().counter("directory_log_used_bytes"),
        }
    }

    pub fn tick(&mut self, cx: &Context, raft: &RaftNode) {
        let now = Instant::now();
        if self.last_tick.replace(now).is_some_and(|last| now - last > FROZEN_AFTER) {
            (self.is_uninterrupted, self.stale_ticks) = (false, STALE_TICKS);
        }
        self.stale_ticks = self.stale_ticks.saturating_sub(1);
        self.is_uninterrupted |= raft.activity() != Activity::Leaderless && self.stale_ticks == 0;
        let is_alone = raft.activity() == Activity::Leaderless && hears_no_voter(cx);
        let mut status = cx.shared.replica.lock();
        status.is_uninterrupted = self.is_uninterrupted;
        status.was_alone =
            is_alone || (status.was_alone && raft.activity() == Activity::Leaderless);
    }

    pub fn handle_applied(&self, cx: &Context, state: &StateMachine) {
        cx.shared.learn_membership(state.directory.membership());
        self.directory_bytes.set(state.directory.footprint_bytes());
    }

    /// `durable_commit` is the commit index that is on this node's flash.
    pub fn publish(
        &mut self,
        cx: &Context,
        raft: &RaftNode,
        state: &StateMachine,
        durable_commit: u64,
    ) {
        if raft.term() > self.announced_term
            && let Some(node) = raft.leader()
            && let Some(address) = cx.shared.address_of(node)
        {
            self.announced_term = raft.term();
            cx.shared.learn_leader(Leader { term: raft.term(), node, address });
        }
        let voter_set = &state.voter_set;
        let is_voter =
            voter_set.votes(cx.node()) && voter_set.groups().all(|it| it.contains(&cx.node()));
        self.voter_since = is_voter.then(|| self.voter_since.unwrap_or(voter_set.since));
        let is_durable = self.voter_since.is_some_and(|since| since <= durable_commit);
        self.log_bytes.set(raft.raw.store().size_bytes() as u64);
        let mut status = cx.shared.replica.lock();
        status.role = Role { voter: is_durable && raft.has_caught_up(), leader: raft.leads() };
        (status.log_state, status.activity) = (raft.log_state(), raft.activity());
        status.applied = state.applied.index;
    }

    /// The replica has stopped. Its log is still there to be reported.
    pub fn withdraw(&self, cx: &Context) {
        let mut status = cx.shared.replica.lock();
        (status.inbox, status.role, status.activity) = (None, Role::default(), Activity::Absent);
        status.is_uninterrupted = false;
        self.directory_bytes.set(0);
        self.log_bytes.set(0);
    }
}

fn hears_no_voter(cx: &Context) -> bool {
    let view = cx.shared.view.lock();
    let others = view.voter_set.all_voters().filter(|&voter| voter != cx.node());
    cx.shared.histories.lock().contacts.silence_of(others) > ALONE_AFTER
}
