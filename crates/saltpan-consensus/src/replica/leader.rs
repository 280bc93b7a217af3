//! What a leader keeps for its term, and its two jobs in Raft: proposals and confirmed reads.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use raft::prelude::{Entry, Message, MessageType};
use raft::{ReadState, StateRole};
use saltpan_directory::{Steward, first_allowance, next_allowance};
use saltpan_proto::directory::{Applied, Command, Member, Upkeep};
use saltpan_proto::{Error, NodeId, Result, codec};

use super::alert::Alerts;
use super::fitness::Fitness;
use super::proposals::{Charge, Proposals};
use super::queries::Question;
use super::reseat::Roster;
use super::{Replica, Responder, decline};
use crate::Position;
use crate::identity::Sender;
use crate::wire::{Admission, Record, Reply};
use saltpan_runtime::Caller;

/// Raft takes or declines a batch whole, so one that is large is not made larger.
const MAX_BATCH_BYTES: usize = 1 << 20;

/// Lasts for one term. Dropping it tells every waiting caller to try again.
#[derive(Default)]
pub(super) struct Leadership {
    term: u64,
    /// Present once an entry of this term has been applied, and with it all earlier ones.
    pub steward: Option<Steward>,
    /// Encoded commands that wait for their callers' turns.
    pub proposals: Proposals<(Entry, Waiter)>,
    /// The users for whose waiters or batches an entry has been queued and not yet applied.
    reviewing: BTreeSet<u32>,
    /// Records that go to Raft together at the end of this turn.
    staged: Vec<(Entry, Waiter)>,
    /// Callers, by the index of their entry.
    proposed: VecDeque<(u64, Waiter)>,
    /// Questions that came after the last round of confirmation began.
    pub unconfirmed: Vec<Question>,
    /// The questions of the round that is under way.
    confirming: Vec<Question>,
    /// Likewise the leases that are to end. A leader that has lost its quorum hears from nobody, and
    /// what it logged then could be committed when all are back, making sound bytes look lost.
    pub unconfirmed_expiries: Vec<Upkeep>,
    confirming_expiries: Vec<Upkeep>,
    rounds: u64,
    /// The silent nodes that are being probed.
    pub probing: BTreeSet<NodeId>,
    pub roster: Roster,
    pub fitness: Fitness,
    pub alerts: Alerts,
}

/// What the leader must do once an entry has been applied.
#[derive(Default)]
pub(super) struct Waiter {
    responder: Option<Responder>,
    /// Absent for what did not queue.
    charge: Option<Charge>,
    /// The user whose waiters or batches the entry works on.
    reviews: Option<u32>,
    /// For an admission, the newest commit that the node's log claims.
    claim: Position,
}

impl Replica {
    /// Brings `leadership` in line with Raft, after anything that may have changed its role.
    pub(super) fn review_leadership(&mut self) {
        let (raft, node) = (&self.raft.raft, self.shared.config.node);
        let term = (raft.state == StateRole::Leader).then_some(raft.term);
        if self.leadership.as_ref().map(|leadership| leadership.term) != term {
            tracing::info!(%node, term = raft.term, leading = term.is_some(), "the lead changed");
            self.leadership = term.map(|term| Leadership { term, ..Leadership::default() });
        }
        if let Some(leadership) = &mut self.leadership
            && leadership.steward.is_none()
            && self.applied.term == leadership.term
        {
            leadership.steward = Some(Steward::new(self.shared.host.now(), &self.directory));
        }
    }

    /// What a clone finds on its disk says nothing about the node's own.
    pub(super) fn handle_submit(
        &mut self,
        caller: Caller,
        command: Command,
        instance: u64,
        responder: Responder,
    ) {
        if let Command::Missing { node, .. } | Command::Found { node, .. } = &command
            && self.leadership.is_some()
            && self.member(*node).is_none_or(|member| member.instance != instance)
        {
            let why = format!("this process has not joined the pool as node {node}");
            let _ = responder.send(Reply::Applied(Err(Error::Unavailable(why))));
            return;
        }
        self.queue(caller, command, Some(responder));
    }

    /// A node that has moved must join first. That fences the process at its old address, which
    /// then cannot help to commit the admission.
    pub(super) fn handle_admit(&mut self, sender: &Sender, claim: Position, responder: Responder) {
        if self.member(sender.node).is_some_and(|member| member.address != sender.address) {
            return decline(responder);
        }
        self.stage_admission(sender.node, claim, responder);
    }

    fn member(&self, node: NodeId) -> Option<&Member> {
        self.directory.membership().members.get(&node)
    }

    /// Queues a command for its caller's turn.
    pub(super) fn queue(&mut self, caller: Caller, command: Command, responder: Option<Responder>) {
        let charge = Charge { caller, allowance: first_allowance(&command) };
        self.queue_with(charge, command, Waiter { responder, ..Waiter::default() });
    }

    /// Queues a command whose allowance has run out, with a larger one.
    pub(super) fn queue_again(&mut self, waiter: Waiter, command: Command) {
        if let Some(Charge { caller, allowance }) = waiter.charge {
            let charge = Charge { caller, allowance: next_allowance(allowance) };
            self.queue_with(charge, command, waiter);
        }
    }

    fn queue_with(&mut self, charge: Charge, command: Command, mut waiter: Waiter) {
        let Some(leadership) = &mut self.leadership else {
            return waiter.responder.map_or((), decline);
        };
        if let Command::Upkeep(Upkeep::ReviewWaiters { uid } | Upkeep::FinishBatches { uid }) =
            command
        {
            leadership.reviewing.insert(uid);
            waiter.reviews = Some(uid);
        }
        let entry = entry_of(&Record::Command(command, charge.allowance));
        leadership.proposals.push(charge, (entry, waiter));
    }

    /// Goes on with the batches and the waiters for which the entries so far had no steps left.
    pub(super) fn queue_reviews(&mut self) {
        let Some(leadership) = &self.leadership else { return };
        let reviews = self.directory.users_awaiting_review();
        let batches = self.directory.users_with_unfinished_batches();
        // One for each user at a time. Batches come first, since others may be waiting for them.
        let mut work: BTreeMap<_, _> =
            reviews.map(|uid| (uid, Upkeep::ReviewWaiters { uid })).collect();
        work.extend(batches.map(|uid| (uid, Upkeep::FinishBatches { uid })));
        work.retain(|uid, _| !leadership.reviewing.contains(uid));
        for (uid, upkeep) in work {
            self.queue(Caller::User(uid), Command::Upkeep(upkeep), None);
        }
    }

    /// Logs one of the leader's own commands at the end of this turn.
    pub(super) fn stage_command(&mut self, command: Command) {
        let allowance = first_allowance(&command);
        let entry = entry_of(&Record::Command(command, allowance));
        if let Some(leadership) = &mut self.leadership {
            leadership.staged.push((entry, Waiter::default()));
        }
    }

    /// For `claim`, see [`Waiter::claim`].
    fn stage_admission(&mut self, node: NodeId, claim: Position, responder: Responder) {
        let Some(leadership) = &mut self.leadership else { return decline(responder) };
        let waiter = Waiter { responder: Some(responder), claim, ..Waiter::default() };
        leadership.staged.push((entry_of(&Record::Admit(node)), waiter));
    }

    /// Hands Raft what is staged, and the commands whose turn has come.
    pub(super) fn propose(&mut self) {
        let (Some(leadership), now) = (&mut self.leadership, self.shared.host.now()) else {
            return;
        };
        let (mut batch, mut batch_bytes) = (std::mem::take(&mut leadership.staged), 0);
        while batch_bytes < MAX_BATCH_BYTES
            && let Some((charge, (entry, waiter))) = leadership.proposals.poll(now)
        {
            batch_bytes += entry.data.len();
            batch.push((entry, Waiter { charge: Some(charge), ..waiter }));
        }
        if batch.is_empty() {
            return;
        }
        let (entries, waiters): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let raft = &mut self.raft.raft;
        let waiters = (raft.raft_log.last_index() + 1..).zip(waiters);
        let proposal = Message {
            msg_type: MessageType::MsgPropose,
            from: raft.id,
            entries: entries.into(),
            ..Message::default()
        };
        if raft.step(proposal).is_ok() {
            return leadership.proposed.extend(waiters);
        }
        // Too much is uncommitted, or the lead is being handed over.
        for (_, waiter) in waiters {
            leadership.release(now, &waiter, Duration::ZERO);
            waiter.responder.into_iter().for_each(decline);
        }
    }

    /// An answer that is to `hold` waits for its fourth record: see [`super::alert`].
    pub(super) fn answer_command(
        &mut self,
        index: u64,
        waiter: Waiter,
        applied: Result<Applied>,
        hold: bool,
    ) {
        let (Some(responder), reply) = (waiter.responder, Reply::Applied(applied)) else { return };
        match &mut self.leadership {
            Some(leadership) if hold => leadership.alerts.hold(index, self.ticks, responder, reply),
            _ => drop(responder.send(reply)),
        }
    }

    pub(super) fn answer_admission(&mut self, entry: Position, node: NodeId) {
        if let Some(leadership) = &mut self.leadership {
            leadership.roster.admitted(node, entry.index);
        }
        let waiter = self.take_waiter(entry.index, Duration::ZERO);
        let Some(Waiter { responder: Some(responder), claim, .. }) = waiter else { return };
        let log = &self.raft.raft.raft_log;
        let diverged = claim.index >= log.first_index() && !log.match_term(claim.index, claim.term);
        let sightings = self.shared.sightings.lock().addresses_of(node);
        let admission = Admission { entry, seated: self.seats.contains(node), diverged, sightings };
        let _ = responder.send(Reply::Admission(admission));
    }

    /// The waiter of an entry that `took` this long to apply, if this leadership proposed it.
    pub(super) fn take_waiter(&mut self, index: u64, took: Duration) -> Option<Waiter> {
        let leadership = self.leadership.as_mut()?;
        leadership.proposed.front().filter(|(at, _)| *at == index)?;
        let (_, waiter) = leadership.proposed.pop_front()?;
        leadership.release(self.shared.host.now(), &waiter, took);
        Some(waiter)
    }

    /// Starts one round of heartbeats for all the questions that need the newest version.
    pub(super) fn confirm_lead(&mut self) {
        if let Some(leadership) = &mut self.leadership
            && leadership.steward.is_some()
            && !leadership.fitness.is_confirming()
            && (!leadership.unconfirmed.is_empty()
                || !leadership.unconfirmed_expiries.is_empty()
                || leadership.fitness.wants_round(self.ticks))
        {
            leadership.fitness.handle_round_began(self.ticks);
            std::mem::swap(&mut leadership.confirming, &mut leadership.unconfirmed);
            leadership.confirming_expiries = std::mem::take(&mut leadership.unconfirmed_expiries);
            leadership.rounds += 1;
            self.raft.read_index(leadership.round_name());
        }
    }

    pub(super) fn handle_confirmation(&mut self, state: &ReadState) {
        let Some(leadership) = &mut self.leadership else { return };
        if state.request_ctx == leadership.round_name() {
            leadership.fitness.handle_round_ended(self.ticks);
            let expiries = std::mem::take(&mut leadership.confirming_expiries);
            for question in std::mem::take(&mut leadership.confirming) {
                self.answer_at(state.index, question);
            }
            expiries.into_iter().for_each(|expiry| self.stage_command(Command::Upkeep(expiry)));
        }
    }
}

/// Takes the field and not the replica, so that the caller can still lend it the directory.
pub(super) fn steward_of(leadership: &mut Option<Leadership>) -> Option<&mut Steward> {
    leadership.as_mut()?.steward.as_mut()
}

fn entry_of(record: &Record) -> Entry {
    Entry { data: codec::encode(record), ..Entry::default() }
}

impl Leadership {
    /// Gives back what an entry took of its caller's share.
    fn release(&mut self, now: Duration, waiter: &Waiter, took: Duration) {
        if let Some(charge) = waiter.charge {
            self.proposals.handle_applied(now, charge, took);
        }
        if let Some(uid) = waiter.reviews {
            self.reviewing.remove(&uid);
        }
    }

    fn round_name(&self) -> Vec<u8> {
        [self.term.to_le_bytes(), self.rounds.to_le_bytes()].concat()
    }
}
