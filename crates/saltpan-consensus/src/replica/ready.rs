//! Carries out what Raft has decided: messages to send, entries to write, entries to apply.

use std::io;

use protobuf::Message as _;
use raft::prelude::{ConfChangeV2, Entry, MessageType};
use raft::{INVALID_ID, StateRole};
use saltpan_proto::{Version, codec};

use super::Replica;
use super::writer::Waiting;
use crate::Role;
use crate::seats::{Seats, node_of};
use crate::store::{Image, Marks, position_of, seats_in};
use crate::wire::{Activity, Holding, Leader, Record};

/// How much of the applied log stays in memory, for replicas that lag a little.
const KEPT_LOG_BYTES: usize = 4 << 20;
/// And for one that is being sent an image, and must go on from there.
const KEPT_LOG_BYTES_IN_TRANSFER: usize = 32 << 20;

impl Replica {
    /// Ends a turn: does all that the turn's events have made possible.
    pub(super) fn advance(&mut self) -> io::Result<()> {
        self.review_leadership();
        self.propose_staged();
        loop {
            self.confirm_lead();
            if !self.raft.has_ready() {
                break;
            }
            // A census must hear of every entry that another node may have acknowledged.
            self.publish();
            self.handle_ready()?;
        }
        self.make_offer();
        self.start_writing();
        self.trim_log();
        self.publish();
        Ok(())
    }

    fn handle_ready(&mut self) -> io::Result<()> {
        let mut ready = self.raft.ready();
        self.install(ready.snapshot())?;
        if let Some(first) = ready.entries().first() {
            self.writer.write_entries_from(first.index);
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
        let (number, installed) = (ready.number(), !ready.snapshot().is_empty());
        self.raft.advance_append_async(ready);

        let (now, later) = (self.pack(now), self.pack(later));
        self.send(now);
        self.writer.waiting.ready = number;
        self.writer.waiting.parcels.extend(later);
        if self.writer.is_idle() {
            let waiting = std::mem::take(&mut self.writer.waiting);
            self.handle_written(waiting);
        }
        if installed || !entries.is_empty() {
            self.apply(entries)?;
        }
        confirmations.iter().for_each(|state| self.handle_confirmation(state));
        Ok(())
    }

    pub(super) fn handle_written(&mut self, waiting: Waiting) {
        self.send(waiting.parcels);
        self.raft.on_persist_ready(waiting.ready);
        self.report_applied();
    }

    fn apply(&mut self, entries: Vec<Entry>) -> io::Result<()> {
        for entry in entries {
            self.applied = position_of(&entry);
            // Before any caller is answered, so that the answer carries the news.
            self.shared.knowledge.lock().learn_commit(self.applied);
            if let Some(seats) = seats_in(&entry) {
                self.apply_seats(&entry, seats)?;
            } else if !entry.data.is_empty() {
                self.apply_record(codec::decode(&entry.data).map_err(io::Error::other)?);
            }
            self.directory.advance(Version(entry.index));
        }
        self.shared.knowledge.lock().learn_commit(self.applied);
        self.shared.learn_seats(&self.seats);
        self.shared.learn_membership(self.directory.membership());
        self.report_applied();
        self.review_leadership();
        self.review_questions();
        Ok(())
    }

    fn apply_record(&mut self, record: Record) {
        let command = match record {
            Record::Command(command) => command,
            Record::Admit(node) => return self.answer_admission(self.applied, node),
        };
        let (applied, effects) = self.directory.apply(Version(self.applied.index), command);
        if let Some(steward) = self.leadership.as_mut().and_then(|l| l.steward.as_mut()) {
            steward.handle_applied(self.shared.host.now(), &self.directory, &effects);
        }
        self.answer_command(self.applied.index, applied);
    }

    fn apply_seats(&mut self, entry: &Entry, seats: Seats) -> io::Result<()> {
        let change = ConfChangeV2::parse_from_bytes(&entry.data).map_err(io::Error::other)?;
        self.raft.apply_conf_change(&change).map_err(io::Error::other)?;
        self.seats = seats;
        self.shared.learn_seats(&self.seats);
        // The one commit index worth a sync: without it, a restart would look for the old voters.
        if self.writer.durable.commit < entry.index {
            self.writer.write_marks();
        }
        let raft = &mut self.raft.raft;
        if raft.state == StateRole::Leader && !self.seats.votes(self.shared.config.node) {
            let term = raft.term;
            raft.become_follower(term, INVALID_ID);
        }
        Ok(())
    }

    fn report_applied(&mut self) {
        // An image is applied before it is on flash, which Raft does not expect.
        let index = self.applied.index.min(self.raft.raft.raft_log.persisted);
        self.raft.advance_apply_to(index);
    }

    fn start_writing(&mut self) {
        let Holding { term, whole, .. } = self.holding();
        let marks = Marks { term, whole, commit: self.raft.raft.raft_log.committed };
        let image = || Image::new(self.applied, self.seats.clone(), &self.directory);
        self.writer.start(self.raft.store(), marks, image);
    }

    fn trim_log(&mut self) {
        let up_to = self.raft.raft.raft_log.applied.min(self.writer.needs_entries_after());
        let log = self.raft.mut_store();
        let offered = log.offer.as_ref().map_or(u64::MAX, |image| image.position.index);
        log.trim(up_to.min(offered), KEPT_LOG_BYTES);
        log.trim(up_to, KEPT_LOG_BYTES_IN_TRANSFER);
    }

    fn holding(&self) -> Holding {
        let whole = self.was_whole || self.has_caught_up();
        Holding { term: self.raft.raft.term, last: self.last(), whole }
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
