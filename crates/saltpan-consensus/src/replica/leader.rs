//! What a leader keeps for its term, and its two jobs in Raft: proposals and confirmed reads.

use std::collections::{BTreeSet, VecDeque};

use raft::prelude::{Entry, Message, MessageType};
use raft::{ReadState, StateRole};
use saltpan_directory::Steward;
use saltpan_proto::directory::{Applied, Command, Member};
use saltpan_proto::{Error, NodeId, Result, codec};

use super::alert::Alerts;
use super::fitness::Fitness;
use super::queries::Question;
use super::reseat::Roster;
use super::{Replica, Responder, decline};
use crate::Position;
use crate::identity::Sender;
use crate::wire::{Admission, Record, Reply};

/// Lasts for one term. Dropping it tells every waiting caller to try again.
#[derive(Default)]
pub(super) struct Leadership {
    term: u64,
    /// Present once an entry of this term has been applied, and with it all earlier ones.
    pub steward: Option<Steward>,
    /// Records that go to Raft together at the end of this turn.
    staged: Vec<(Entry, Option<Waiter>)>,
    /// Callers, by the index of their entry.
    proposed: VecDeque<(u64, Waiter)>,
    /// Questions that came after the last round of confirmation began.
    pub unconfirmed: Vec<Question>,
    /// The questions of the round that is under way.
    confirming: Vec<Question>,
    rounds: u64,
    /// The silent nodes that are being probed.
    pub probing: BTreeSet<NodeId>,
    pub roster: Roster,
    pub fitness: Fitness,
    pub alerts: Alerts,
}

struct Waiter {
    responder: Responder,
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
    pub(super) fn handle_submit(&mut self, command: Command, instance: u64, responder: Responder) {
        if let Command::Missing { node, .. } | Command::Found { node, .. } = &command
            && self.leadership.is_some()
            && self.member(*node).is_none_or(|member| member.instance != instance)
        {
            let why = format!("this process has not joined the pool as node {node}");
            let _ = responder.send(Reply::Applied(Err(Error::Unavailable(why))));
            return;
        }
        self.stage(&Record::Command(command), Position::default(), Some(responder));
    }

    /// A node that has moved must join first. That fences the process at its old address, which
    /// then cannot help to commit the admission.
    pub(super) fn handle_admit(&mut self, sender: &Sender, claim: Position, responder: Responder) {
        if self.member(sender.node).is_some_and(|member| member.address != sender.address) {
            return decline(responder);
        }
        self.stage(&Record::Admit(sender.node), claim, Some(responder));
    }

    fn member(&self, node: NodeId) -> Option<&Member> {
        self.directory.membership().members.get(&node)
    }

    /// Queues a record for the end of this turn. For `claim`, see [`Waiter::claim`].
    pub(super) fn stage(&mut self, record: &Record, claim: Position, responder: Option<Responder>) {
        let Some(leadership) = &mut self.leadership else {
            return responder.map_or((), decline);
        };
        let entry = Entry { data: codec::encode(record), ..Entry::default() };
        leadership.staged.push((entry, responder.map(|responder| Waiter { responder, claim })));
    }

    pub(super) fn propose_staged(&mut self) {
        let Some(leadership) = self.leadership.as_mut().filter(|l| !l.staged.is_empty()) else {
            return;
        };
        let (entries, waiters): (Vec<_>, Vec<_>) = leadership.staged.drain(..).unzip();
        let raft = &mut self.raft.raft;
        let indexes = raft.raft_log.last_index() + 1..;
        let waiters = indexes.zip(waiters).filter_map(|(index, waiter)| Some((index, waiter?)));
        let proposal = Message {
            msg_type: MessageType::MsgPropose,
            from: raft.id,
            entries: entries.into(),
            ..Message::default()
        };
        match raft.step(proposal) {
            Ok(()) => leadership.proposed.extend(waiters),
            // Too much is uncommitted, or the lead is being handed over.
            Err(_) => waiters.for_each(|(_, waiter)| decline(waiter.responder)),
        }
    }

    /// An answer that is to `hold` waits for its fourth record: see [`super::alert`].
    pub(super) fn answer_command(&mut self, index: u64, applied: Result<Applied>, hold: bool) {
        let Some(Waiter { responder, .. }) = self.take_waiter(index) else { return };
        let reply = Reply::Applied(applied);
        match &mut self.leadership {
            Some(leadership) if hold => leadership.alerts.hold(index, self.ticks, responder, reply),
            _ => drop(responder.send(reply)),
        }
    }

    pub(super) fn answer_admission(&mut self, entry: Position, node: NodeId) {
        if let Some(leadership) = &mut self.leadership {
            leadership.roster.admitted(node, entry.index);
        }
        let Some(Waiter { responder, claim }) = self.take_waiter(entry.index) else { return };
        let log = &self.raft.raft.raft_log;
        let diverged = claim.index >= log.first_index() && !log.match_term(claim.index, claim.term);
        let sightings = self.shared.sightings.lock().addresses_of(node);
        let admission = Admission { entry, seated: self.seats.contains(node), diverged, sightings };
        let _ = responder.send(Reply::Admission(admission));
    }

    fn take_waiter(&mut self, index: u64) -> Option<Waiter> {
        let proposed = &mut self.leadership.as_mut()?.proposed;
        proposed.front().filter(|(at, _)| *at == index)?;
        proposed.pop_front().map(|(_, waiter)| waiter)
    }

    /// Starts one round of heartbeats for all the questions that need the newest version.
    pub(super) fn confirm_lead(&mut self) {
        if let Some(leadership) = &mut self.leadership
            && leadership.steward.is_some()
            && !leadership.fitness.is_confirming()
            && (!leadership.unconfirmed.is_empty() || leadership.fitness.wants_round(self.ticks))
        {
            leadership.fitness.handle_round_began(self.ticks);
            std::mem::swap(&mut leadership.confirming, &mut leadership.unconfirmed);
            leadership.rounds += 1;
            self.raft.read_index(leadership.round_name());
        }
    }

    pub(super) fn handle_confirmation(&mut self, state: &ReadState) {
        let Some(leadership) = &mut self.leadership else { return };
        if state.request_ctx == leadership.round_name() {
            leadership.fitness.handle_round_ended(self.ticks);
            for question in std::mem::take(&mut leadership.confirming) {
                self.answer_at(state.index, question);
            }
        }
    }
}

/// Takes the field and not the replica, so that the caller can still lend it the directory.
pub(super) fn steward_of(leadership: &mut Option<Leadership>) -> Option<&mut Steward> {
    leadership.as_mut()?.steward.as_mut()
}

impl Leadership {
    fn round_name(&self) -> Vec<u8> {
        [self.term.to_le_bytes(), self.rounds.to_le_bytes()].concat()
    }
}
