//! Shows a replica's state to the node's other tasks, and through them to recovery polls.

use saltpan_proto::Version;
use saltpan_runtime::Counter;

use super::context::Context;
use super::raft_node::RaftNode;
use super::state_machine::StateMachine;
use crate::pool_view::Members;
use crate::shared::Role;
use crate::wire::{Activity, Leader};

pub(super) struct StatusPublisher {
    /// The last term whose leader it has made known to the node's client.
    announced_term: u64,
    /// The index from which this node has been in every group of voters.
    voter_since: Option<u64>,
    /// The last membership that it has made known.
    membership: Option<Version>,
    directory_bytes: Counter,
    log_bytes: Counter,
}

impl StatusPublisher {
    pub fn new(cx: &Context) -> Self {
        Self {
            announced_term: 0,
            voter_since: None,
            membership: None,
            directory_bytes: cx.shared.host.metrics().counter("directory_bytes"),
            log_bytes: cx.shared.host.metrics().counter("directory_log_used_bytes"),
        }
    }

    pub fn handle_applied(&mut self, cx: &Context, state: &StateMachine) {
        let (directory, known) = (&state.directory, cx.shared.view.lock().membership.changed);
        let changed = directory.membership().changed;
        if changed > known && self.membership == Some(known) {
            cx.shared.learn_members(&directory.membership_since(known), Members::Changed);
        } else {
            cx.shared.learn_membership(directory.membership());
        }
        self.membership = Some(changed);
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
        status.last_change_unix_s = state.directory.last_change_unix_s();
    }

    /// The replica has stopped. Its log is still there to be reported.
    pub fn withdraw(&self, cx: &Context) {
        let mut status = cx.shared.replica.lock();
        (status.inbox, status.role, status.activity) = (None, Role::default(), Activity::Absent);
        self.directory_bytes.set(0);
        self.log_bytes.set(0);
    }
}
