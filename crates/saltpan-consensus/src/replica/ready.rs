//! Carries out what Raft has decided: messages to send, entries to write, and what to show others.

use std::io;

use raft::StateRole;
use raft::prelude::MessageType;

use super::Replica;
use super::writer::Waiting;
use crate::Role;
use crate::seats::{node_of, raft_id};
use crate::store::Marks;
use crate::wire::{Activity, Holding, Leader};

/// How much of the applied log stays in memory, for replicas that lag a little.
const KEPT_LOG_BYTES: usize = 4 << 20;
/// And for one that is being sent an image, and must go on from there; more for a larger image.
const KEPT_LOG_BYTES_IN_TRANSFER: usize = 32 << 20;

impl Replica {
    /// Ends a turn: does all that the turn's events have made possible.
    pub(super) fn advance(&mut self) -> io::Result<()> {
        self.review_leadership();
        self.note_reach();
        self.propose();
        self.handle_readies();
        self.apply_some()?;
        // Applying makes room for more proposals, and may have made Raft send. The first entry of a
        // term lets questions be confirmed.
        self.propose();
        self.handle_readies();
        self.release_answers();
        self.answer_some();
        self.start_image();
        self.start_writing();
        self.trim_log();
        self.publish();
        Ok(())
    }

    fn handle_readies(&mut self) {
        loop {
            if self.writer.is_idle() {
                let waiting = std::mem::take(&mut self.writer.waiting);
                self.handle_written(waiting);
            }
            self.confirm_lead();
            if !self.raft.has_ready() {
                return;
            }
            // A census must hear of every entry that another node may have acknowledged.
            self.publish();
            self.handle_ready();
        }
    }

    fn note_reach(&mut self) {
        let raft = &self.raft.raft;
        if raft.state == StateRole::Leader {
            // What is not committed may yet be replaced by something shorter.
            let synced = |node| {
                raft.prs()
                    .get(raft_id(node))
                    .map_or(0, |progress| progress.matched.min(raft.raft_log.committed))
            };
            self.reach.learn(self.seats.voters.iter().map(|&node| (node, synced(node))));
        }
    }

    fn handle_ready(&mut self) {
        let mut ready = self.raft.ready();
        if !ready.entries().is_empty() {
            self.writer.write_entries(ready.entries());
            self.raft.mut_store().append(ready.take_entries());
        }
        // A lone voter leads before its term is on flash, and could lead that term again.
        let is_term_durable = self.writer.durable.term == self.raft.raft.term;
        if !is_term_durable && ready.must_sync() {
            self.writer.write_marks();
        }
        // An answer to a heartbeat promises nothing about flash, so slow flash deposes no leader.
        let (mut now, mut later): (Vec<_>, Vec<_>) = (ready.take_persisted_messages().into_iter())
            .partition(|message| message.msg_type == MessageType::MsgHeartbeatResponse);
        if is_term_durable { &mut now } else { &mut later }.extend(ready.take_messages());
        let (entries, confirmations) = (ready.take_committed_entries(), ready.take_read_states());
        self.writer.waiting.ready = ready.number();
        self.raft.advance_append_async(ready);

        let (now, later) = (self.pack(now), self.pack(later));
        self.send(now);
        self.writer.waiting.parcels.extend(later);
        self.handle_committed(entries);
        confirmations.iter().for_each(|state| self.handle_confirmation(state));
    }

    pub(super) fn handle_written(&mut self, waiting: Waiting) {
        self.send(waiting.parcels);
        self.raft.on_persist_ready(waiting.ready);
        self.report_applied();
    }

    fn start_writing(&mut self) {
        let Holding { term, whole, reach, .. } = self.holding();
        let marks = Marks { term, whole, reach, commit: self.raft.raft.raft_log.committed };
        self.writer.start(self.raft.store(), marks);
    }

    fn trim_log(&mut self) {
        let up_to = self.raft.raft.raft_log.applied.min(self.writer.needs_entries_after());
        let up_to = up_to.min(self.imaging.unwrap_or(u64::MAX));
        let log = self.raft.mut_store();
        let offer = log.offer.as_ref().map(|image| (image.position.index, image.directory.len()));
        let (offered, image_bytes) = offer.unwrap_or((u64::MAX, 0));
        log.trim(up_to.min(offered), KEPT_LOG_BYTES);
        log.trim(up_to, KEPT_LOG_BYTES_IN_TRANSFER.max(image_bytes));
        self.log_footprint.set(log.size_bytes() as u64);
    }

    fn holding(&self) -> Holding {
        let whole = self.was_whole || self.has_caught_up();
        Holding { term: self.raft.raft.term, last: self.last(), whole, reach: self.reach }
    }

    /// Shows the replica's state to the node's other tasks.
    pub(super) fn publish(&mut self) {
        let (node, raft) = (self.shared.config.node, &self.raft.raft);
        if raft.term > self.announced_term
            && let Some(leader) = node_of(raft.leader_id)
        {
            let address = self.shared.knowledge.lock().addresses.get(&leader).cloned();
            if let Some(address) = address {
                self.announced_term = raft.term;
                self.shared.learn_leader(Leader { term: raft.term, node: leader, address });
            }
        }
        let is_settled = self.seats.groups().all(|group| group.contains(&node));
        if !is_settled || !self.seats.votes(node) {
            self.voter_since = None;
        } else if self.voter_since.is_none() {
            self.voter_since = Some(self.seats.since);
        }
        let is_durable = self.voter_since.is_some_and(|since| since <= self.writer.durable.commit);
        let (holding, activity) = (self.holding(), self.activity());
        let mut local = self.shared.local.lock();
        local.role = Role {
            voter: is_durable && self.has_caught_up(),
            leader: activity == Activity::Leading,
        };
        (local.holding, local.activity, local.applied) = (holding, activity, self.applied.index);
    }
}
