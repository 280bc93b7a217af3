//! What only the leader does: proposals, confirmed reads, heartbeats and the steward's upkeep.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use raft::prelude::{Entry, Message, MessageType};
use raft::{ReadState, StateRole};
use saltpan_directory::Steward;
use saltpan_proto::directory::{Applied, Command, Heartbeat, Upkeep};
use saltpan_proto::{NodeId, Result, codec};
use saltpan_runtime::Unreachable;
use tokio::time::{Instant, sleep, timeout};

use super::alert::Alerts;
use super::fitness::Fitness;
use super::queries::Question;
use super::reseat::Roster;
use super::{Event, Replica, Responder, decline};
use crate::Position;
use crate::shared::Shared;
use crate::wire::{Admission, Record, Reply};

/// A probe that is lost after this long met silence, not a broken connection. Every new leader
/// restarts the leases, so waiting those out could keep a frozen node's locks for over 10 s.
const PROBE_SILENCE: Duration = Duration::from_millis(1500);
/// How long the other voters have to reach a node that the leader could not.
const SECOND_OPINION: Duration = Duration::from_millis(250);
const PROBE_PAUSE: Duration = Duration::from_millis(200);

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
    probing: BTreeSet<NodeId>,
    pub roster: Roster,
    pub fitness: Fitness,
    pub alerts: Alerts,
}

pub(super) struct Waiter {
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
        let admission = Admission { entry, seated: self.seats.contains(node), diverged };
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

    pub(super) fn handle_heartbeat(&mut self, heartbeat: Heartbeat, responder: Responder) {
        let Some(steward) = self.leadership.as_mut().and_then(|l| l.steward.as_mut()) else {
            return decline(responder);
        };
        let now = self.shared.host.now();
        let reply = steward.handle_heartbeat(now, &self.directory, heartbeat);
        let _ = responder.send(Reply::Heartbeat(reply));
        if let Some(collect) = steward.poll_collection(now, &self.directory) {
            self.stage(&Record::Command(Command::Upkeep(collect)), Position::default(), None);
        }
    }

    pub(super) fn tick_steward(&mut self) {
        let Some(steward) = self.leadership.as_mut().and_then(|l| l.steward.as_mut()) else {
            return;
        };
        let now = self.shared.host.now();
        let (upkeep, silent) = (steward.poll(now, &self.directory), steward.silent_nodes(now));
        for upkeep in upkeep {
            // A drained node may be switched off, so its seat goes first. The steward asks again.
            if !matches!(upkeep, Upkeep::Drained { node, .. } if self.seats.contains(node)) {
                self.stage(&Record::Command(Command::Upkeep(upkeep)), Position::default(), None);
            }
        }
        silent.into_iter().for_each(|node| self.probe(node));
    }

    fn probe(&mut self, node: NodeId) {
        let Some(member) = self.directory.membership().members.get(&node) else { return };
        if !self.leadership.as_mut().is_some_and(|leadership| leadership.probing.insert(node)) {
            return;
        }
        let (shared, events) = (self.shared.clone(), self.events.clone());
        let address = member.address.clone();
        self.shared.host.spawn(async move {
            if is_gone(&shared, &address).await {
                let _ = events.send(Event::Refused(node)).await;
            }
            sleep(PROBE_PAUSE).await;
            let _ = events.send(Event::Probed(node)).await;
        });
    }

    pub(super) fn handle_refused(&mut self, node: NodeId) {
        if let Some(steward) = self.leadership.as_mut().and_then(|l| l.steward.as_mut()) {
            steward.handle_unreachable(self.shared.host.now(), node);
        }
    }

    pub(super) fn handle_probed(&mut self, node: NodeId) {
        if let Some(leadership) = &mut self.leadership {
            leadership.probing.remove(&node);
        }
    }
}

/// Whether a node is dead or frozen. It may be the leader's own links that are cut, and a pool in
/// which it ended the leases of three sound nodes would call their bytes lost.
async fn is_gone(shared: &Shared, address: &str) -> bool {
    let started = Instant::now();
    match shared.poll(address, false).await {
        Err(Unreachable::NotSent) => {}
        Err(Unreachable::Lost) if started.elapsed() >= PROBE_SILENCE => {}
        _ => return false,
    }
    let relays = shared.relays_to(address);
    let answers: FuturesUnordered<_> =
        relays.iter().map(|via| shared.answers_through(via, address)).collect();
    timeout(SECOND_OPINION, answers.any(std::future::ready)).await != Ok(true)
}

impl Leadership {
    fn round_name(&self) -> Vec<u8> {
        [self.term.to_le_bytes(), self.rounds.to_le_bytes()].concat()
    }
}
