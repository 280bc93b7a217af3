//! One replica of the directory: a task that owns a Raft node, the directory and the store.
//!
//! It works in turns. A turn takes every call and event that is waiting, and then does at once all
//! that they have made possible, so batches grow with the load and nothing waits for a timer. Each
//! part has its own state, and is lent the others that it needs; this file only connects them.

mod context;
mod election;
mod fair_queue;
mod hand_over;
mod held_answers;
mod leader;
mod log;
mod parsing;
mod queries;
mod raft_node;
mod snapshots;
mod state_machine;
mod status;
mod transport;
mod writer;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use raft::prelude::{Entry, Message, MessageType};
use saltpan_directory::{Absences, Scheduler};
use saltpan_proto::directory::Answer;
use saltpan_proto::{VOTERS, schema};
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval};

use self::context::{Context, Event, TICK};
use self::election::Election;
pub(crate) use self::election::Exit;
use self::hand_over::HandOver;
use self::leader::Leadership;
use self::queries::{Queries, Question};
use self::raft_node::RaftNode;
use self::snapshots::Snapshots;
use self::state_machine::{Outcome, StateMachine};
use self::status::StatusPublisher;
use self::transport::Transport;
use self::writer::{Durable, Waiting, Writer};
use crate::inbox::{Inbox, Queues, Responder, decline};
use crate::lineage::History;
use crate::reconfiguration::report_votes;
use crate::recovery_poll::Conditions;
use crate::shared::Shared;
use crate::store::{Contents, Store, position_of, voter_set_in};
use crate::wire::{Activity, Call, Freshness, Reply};

/// A long backlog is worked off over several turns, so that heartbeats get through.
const MAX_APPLIED_BYTES_PER_TURN: usize = 256 << 10;
const APPLYING_PER_TURN: Duration = Duration::from_millis(2);

struct Replica {
    cx: Context,
    raft: RaftNode,
    state: StateMachine,
    writer: Writer,
    transport: Transport,
    election: Election,
    hand_over: HandOver,
    queries: Queries,
    snapshots: Snapshots,
    status: StatusPublisher,
    absences: Absences,
    leadership: Option<Leadership>,
    /// It started on a recovery poll's word, and not a leader's.
    is_resumed: bool,
}

/// Runs a replica until it must stop, and gives its store back.
pub(crate) async fn run(
    shared: &Arc<Shared>,
    store: Store,
    Contents { snapshot, entries, hard_state }: Contents,
    conditions: Conditions,
    is_resumed: bool,
) -> io::Result<(Exit, Store)> {
    let encoded = snapshot.directory.clone();
    let directory = shared.host.compute(move || schema::decode(&encoded)).await;
    let (cx, events) = Context::new(shared.clone());
    let mut replica = Replica {
        state: StateMachine::new(&snapshot, directory.map_err(io::Error::other)?),
        raft: RaftNode::new(cx.node(), &snapshot, entries, hard_state, conditions)?,
        writer: Writer::new(store, Durable { term: hard_state.term, commit: hard_state.commit }),
        transport: Transport::new(&cx),
        election: Election::default(),
        hand_over: HandOver::default(),
        queries: Queries::default(),
        snapshots: Snapshots::new(hard_state.commit),
        status: StatusPublisher::new(&cx),
        absences: Absences::default(),
        leadership: None,
        is_resumed,
        cx,
    };
    drop(snapshot);
    if replica.raft.term() > hard_state.term {
        replica.writer.write_hard_state();
    }
    let (inbox, queues) = Inbox::new();
    {
        let mut status = shared.replica.lock();
        (status.inbox, status.problem) = (Some(inbox), None);
        replica.raft.advance_term(*shared.promised_term.lock());
    }
    let Err(exit) = replica.serve(queues, events).await;
    replica.status.withdraw(&replica.cx);
    replica.leadership = None;
    Ok((exit, shared.await_flash(replica.writer.close()).await))
}

impl Replica {
    async fn serve(
        &mut self,
        mut queues: Queues,
        mut events: mpsc::Receiver<Event>,
    ) -> Result<Infallible, Exit> {
        self.advance().map_err(Exit::Failed)?;
        // Time for the other voters to end their recovery polls, or for a live leader to be heard.
        let voter_set = &self.state.voter_set;
        let wait_ticks = if voter_set.addresses.len() == 1 { 1 } else { 6 };
        self.election.stand_soon(&self.cx, &mut self.raft, voter_set.all_voters(), wait_ticks);
        let mut ticker = interval(TICK);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let has_backlog =
                !self.state.unapplied.is_empty() || self.queries.is_ready(self.cx.now());
            tokio::select! {
                biased;
                waiting = self.writer.progress() => {
                    self.handle_written(waiting.map_err(Exit::Failed)?);
                }
                _ = ticker.tick() => self.tick()?,
                Some(event) = events.recv() => self.handle_event(event)?,
                Some((call, responder)) = queues.urgent.recv() => self.handle_call(call, responder),
                Some((call, responder)) = queues.calls.recv() => self.handle_call(call, responder),
                () = tokio::task::yield_now(), if has_backlog => {}
            }
            while let Ok(event) = events.try_recv() {
                self.handle_event(event)?;
            }
            for (call, responder) in queues.take_turn() {
                self.handle_call(call, responder);
            }
            if self.is_superseded() {
                return Err(Exit::StartOver);
            }
            self.advance().map_err(Exit::Failed)?;
        }
    }

    /// Whether the node knows of a history that this log is not part of, or of a process in its place.
    fn is_superseded(&self) -> bool {
        let Self { cx, raft, state, .. } = self;
        let view = cx.shared.view.lock();
        let own = History { lineage: &state.voter_set.lineage, committed: state.applied };
        // Raft deposes a leader that is merely late, but only through voters that it knows of.
        let leads_old_log = raft.leads()
            && view.committed.index > raft.last().index
            && (view.committed.term <= raft.term() || state.voter_set.voters.len() < VOTERS);
        view.committed.epoch() > raft.min_last.epoch()
            || own.is_forked_from(view.history())
            || leads_old_log
            || view.voter_set.lineage.has_written_off(cx.node(), raft.last().max(raft.min_last))
            || self.transport.is_displaced
            || cx.shared.is_halted()
    }

    /// A forced recovery that it knows of, and has yet to apply. It answers no question meanwhile.
    fn unlogged_recovery(&self) -> Option<u64> {
        let mut known = self.cx.shared.unlogged_recovery.lock();
        known.take_if(|&mut after_term| self.state.directory.has_forced_recovery(after_term));
        *known
    }

    fn handle_call(&mut self, call: Call, responder: Responder) {
        let is_in_doubt = self.unlogged_recovery().is_some();
        let Self { cx, raft, state, .. } = self;
        match (call, &mut self.leadership) {
            (Call::Ask { .. } | Call::AskAttested { .. }, _) if is_in_doubt => decline(responder),
            (Call::Raft(envelope), _) => {
                let has_room = !self.writer.is_swamped();
                if let Some(message) = self.transport.receive(cx, raft, envelope, has_room) {
                    self.snapshots.handle_message(cx, message, responder);
                }
                self.review_leadership();
            }
            (Call::Promise { term }, _) => {
                raft.advance_term(term);
                let _ = responder.send(Reply::Received);
            }
            (Call::Chunk { snapshot, offset, bytes }, _) => {
                let _ = responder.send(self.snapshots.handle_chunk(cx, snapshot, offset, &bytes));
            }
            (Call::Ask { caller, query, freshness, hold_ms }, leader) => {
                let question = Question::new(cx, caller, query, hold_ms, responder);
                match (freshness, leader) {
                    (Freshness::AtLeast(version), _) => {
                        self.queries.push(state.directory.index_of(version), state, question)
                    }
                    (Freshness::Newest, Some(leader)) => leader.handle_question(question),
                    (Freshness::Newest, None) => question.decline(),
                }
            }
            (Call::AskAttested { caller, query, attested }, Some(leader)) => {
                let question = Question::new(cx, caller, query, 0, responder);
                if leader.is_confirmed_by(cx, state, &attested) {
                    self.queries.push(raft.committed(), state, question);
                } else {
                    leader.handle_question(question);
                }
            }
            (Call::Attest { node, term }, None) => {
                let is_meant = (node, term) == (cx.node(), raft.term());
                let is_sound = raft.activity() == Activity::Following && !self.writer.is_hung();
                if is_meant && is_sound && !self.is_superseded() {
                    let _ = responder.send(Reply::Received);
                }
            }
            (Call::Submit(submission), Some(leader)) => {
                leader.handle_submit(state, submission, responder);
            }
            (Call::Admit { sender, committed }, Some(leader)) => {
                leader.handle_admit(state, &sender, committed, responder);
            }
            (Call::Heartbeat { beat, term }, Some(leader)) => {
                leader.handle_heartbeat(cx, raft, state, beat, term, responder);
            }
            _ => decline(responder),
        }
    }

    fn handle_event(&mut self, event: Event) -> Result<(), Exit> {
        let Self { cx, raft, state, writer, snapshots, .. } = self;
        match (event, &mut self.leadership) {
            (Event::SnapshotMade(made), _) => snapshots.handle_made(cx, raft, writer, made),
            (Event::SnapshotSent { to, delivered }, _) => {
                snapshots.handle_sent(cx, raft, to, delivered)
            }
            (Event::SnapshotDecoded(decoded), _) => {
                if snapshots.install(cx, raft, state, writer, decoded) {
                    self.note_applied();
                    self.queries.wake(|_| true);
                }
                self.review_leadership();
            }
            (Event::LeaderProbed { leader, is_gone: true }, _) => {
                self.election.handle_leader_gone(cx, raft, &state.voter_set, leader);
            }
            (Event::AdmissionChecked(answer), _) => self.election.handle_admission(raft, answer)?,
            (Event::NodeProbed { node, is_gone, has_exited }, Some(leader)) => {
                leader.handle_probed(cx, node, is_gone, has_exited)
            }
            (Event::WatermarkFlushed { node, saved }, Some(leader)) => {
                leader.watermarks.handle_flushed(node, saved);
            }
            _ => {}
        }
        Ok(())
    }

    fn tick(&mut self) -> Result<(), Exit> {
        self.cx.ticks += 1;
        // The node has been moved, so another process may vote for it.
        if self.cx.shared.is_misplaced() {
            return Err(Exit::StartOver);
        }
        self.writer.tick();
        self.review_flash();
        let elapsed =
            if self.raft.activity() == Activity::Leaderless { Duration::ZERO } else { TICK };
        self.absences.advance(elapsed, &self.state.directory);
        let successors = self.raft.successors(&self.state.voter_set);
        let may_stand = self.writer.is_idle() && !self.hand_over.stands_back(&self.cx);
        self.election.tick(&self.cx, &mut self.raft, &self.state, may_stand)?;
        // It has not heard from a quorum. They may still hear it, and need not wait for a timeout.
        if !successors.is_empty() && !self.raft.leads() {
            self.hand_over.start(&self.raft, successors);
        }
        self.review_leadership();
        let Self { cx, raft, state, transport, .. } = self;
        if let Some(leader) = &mut self.leadership {
            leader.tick(cx, raft, state, transport, &mut self.hand_over);
        }
        self.hand_over.tick(cx, raft, transport);
        self.queries.tick(cx, raft.activity() == Activity::Leaderless);
        self.snapshots.tick(cx, raft);
        self.review_leadership();
        Ok(())
    }

    /// While its flash hangs, a replica only listens. It does not stop: it has forgotten nothing,
    /// and a pool in which all have stopped would wait for its dead nodes.
    fn review_flash(&mut self) {
        let is_hung = self.writer.is_hung();
        let was_hung = std::mem::replace(&mut self.cx.shared.replica.lock().is_hung, is_hung);
        if is_hung && !was_hung {
            tracing::error!(node = %self.cx.node(), "a write to the directory's log hangs; check this node's flash");
        }
        if is_hung && self.raft.leads() {
            self.raft.step_down();
        }
    }

    /// Brings `leadership` in line with Raft, after anything that may have changed its role.
    fn review_leadership(&mut self) {
        let (node, term) = (self.cx.node(), self.raft.term());
        let led_term = self.raft.leads().then_some(term);
        if self.leadership.as_ref().map(|leader| leader.term) != led_term {
            tracing::info!(%node, term, leading = led_term.is_some(), "the lead changed");
            self.leadership = led_term.map(Leadership::new);
        }
        if let Some(leader) = &mut self.leadership
            && leader.scheduler.is_none()
            && self.state.applied.term == term
        {
            let scheduler = Scheduler::new(self.cx.now(), &self.state.directory);
            leader.scheduler = Some(scheduler.after(&self.absences));
            if self.is_resumed {
                leader.log_renumbering(&self.cx, &self.state);
            }
        }
    }

    /// Ends a turn: does all that the turn's calls and events have made possible.
    fn advance(&mut self) -> io::Result<()> {
        self.review_leadership();
        self.note_match_indexes();
        self.drive_raft();
        self.apply_some()?;
        if let Some(leader) = &mut self.leadership {
            leader.watermarks.release(&self.cx, &mut self.raft, &self.state);
        }
        self.queries.answers.handle_recorded(self.raft.recorded);
        // Applying makes room for more proposals, and may have made Raft send. The first entry of a
        // term lets questions be confirmed.
        self.drive_raft();
        let Self { cx, raft, state, writer, leadership, .. } = self;
        let scheduler = leadership.as_ref().and_then(|leader| leader.scheduler.as_ref());
        let is_cut_off = raft.activity() == Activity::Leaderless;
        self.queries.answer_some(cx, state, is_cut_off, |asker, query| {
            if let Some(answer) = scheduler.and_then(|it| it.about_holders(&state.directory, query))
            {
                return answer;
            }
            let mut answer = state.directory.query_for(asker.uid(), query);
            if let (Ok(Answer::Status(status)), Some(scheduler)) = (&mut answer, scheduler) {
                scheduler.annotate(&state.directory, status);
                report_votes(cx.node(), &state.voter_set, &state.directory, &mut status.safety);
            }
            answer
        });
        writer.start(raft.raw.store(), raft.hard_state());
        self.snapshots.poll(cx, raft, state, writer);
        self.status.publish(cx, raft, state, writer.durable.commit);
        if let Some(leader) = leadership {
            leader.end_turn(cx, raft);
        }
        Ok(())
    }

    /// A recovery poll reads the membership from the watermarks, and not from the logs. So a voter
    /// has had the news of a node that is down only once its watermark has.
    fn note_match_indexes(&mut self) {
        let Self { cx, raft, state, transport, .. } = self;
        raft.note_match_indexes(&state.voter_set, |node| {
            let saved = transport.saved_membership(cx, node);
            if saved < state.directory.membership().changed {
                state.directory.index_of(saved)
            } else {
                state.applied.index
            }
        });
    }

    /// Proposes what may be proposed, and carries out all that Raft then decides.
    fn drive_raft(&mut self) {
        let recovery = self.unlogged_recovery();
        if let Some(leader) = &mut self.leadership {
            if leader.scheduler.is_some()
                && let Some(wait) =
                    leader::log_branch(&self.cx, &mut self.raft, &self.state, self.is_resumed)
            {
                leader.pipeline.stage(wait);
            }
            leader.pipeline.propose(
                self.cx.now(),
                self.cx.shared.host.unix_time_s(),
                recovery,
                &mut self.raft,
            );
        }
        loop {
            if self.writer.is_idle() {
                let waiting = std::mem::take(&mut self.writer.waiting);
                self.handle_written(waiting);
            }
            if let Some(leader) = &mut self.leadership {
                leader.confirm_lead(&self.cx, &mut self.raft);
                leader.announce_commit(&mut self.raft, &self.state);
            }
            if !self.raft.raw.has_ready() {
                return;
            }
            // A recovery poll must hear of every entry that another node may have acknowledged.
            self.status.publish(&self.cx, &self.raft, &self.state, self.writer.durable.commit);
            self.handle_ready();
        }
    }

    fn handle_ready(&mut self) {
        let Self { cx, raft, writer, transport, .. } = self;
        let mut ready = raft.raw.ready();
        if !ready.entries().is_empty() {
            writer.write_entries(ready.entries());
            raft.raw.mut_store().append(ready.take_entries());
        }
        // A lone voter leads before its term is on flash, and could lead that term again.
        let is_term_durable = writer.durable.term == raft.term();
        if !is_term_durable && ready.must_sync() {
            writer.write_hard_state();
        }
        // An answer to a heartbeat promises nothing about flash, so slow flash deposes no leader.
        let (mut now, mut later): (Vec<_>, Vec<_>) = (ready.take_persisted_messages().into_iter())
            .partition(|message| message.msg_type == MessageType::MsgHeartbeatResponse);
        if is_term_durable { &mut now } else { &mut later }.extend(ready.take_messages());
        let (entries, reads) = (ready.take_committed_entries(), ready.take_read_states());
        writer.waiting.ready = ready.number();
        raft.raw.advance_append_async(ready);

        let is_snapshot = |message: &mut Message| message.msg_type == MessageType::MsgSnapshot;
        for message in now.extract_if(.., is_snapshot).chain(later.extract_if(.., is_snapshot)) {
            self.snapshots.send(cx, raft, transport, message);
        }
        // Over flash that hangs, those answers would keep a leader in place that can commit nothing.
        if !writer.is_hung() {
            transport::send(cx, transport.pack(cx, raft, now));
        }
        writer.waiting.outgoing.extend(transport.pack(cx, raft, later));
        self.handle_committed(entries);
        if let Some(leader) = &mut self.leadership {
            for read in &reads {
                leader.handle_confirmed(&self.cx, &self.state, &mut self.queries, read);
            }
        }
    }

    fn handle_written(&mut self, waiting: Waiting) {
        transport::send(&self.cx, waiting.outgoing);
        self.raft.raw.on_persist_ready(waiting.ready);
        self.raft.report_applied(self.state.applied.index);
    }

    fn handle_committed(&mut self, entries: Vec<Entry>) {
        let Some(last) = entries.last() else { return };
        for voter_set in entries.iter().filter_map(voter_set_in) {
            self.cx.shared.learn_voter_set(&voter_set);
            // The one commit index worth a sync: without it, a restart would look for the old voters.
            if self.writer.durable.commit < voter_set.since {
                self.writer.write_hard_state();
            }
        }
        // Before any caller is answered, so that the answer carries the news.
        self.cx.shared.view.lock().learn_commit(position_of(last));
        if let Some(leader) = &mut self.leadership {
            // The slowest voters never have these entries yet, but they should have the ones before.
            leader.watermarks.request(&self.cx, &self.raft, &self.state, entries[0].index - 1);
        }
        self.state.unapplied.extend(entries);
    }

    fn apply_some(&mut self) -> io::Result<()> {
        let Self { cx, raft, state, .. } = self;
        if state.unapplied.is_empty() {
            return Ok(());
        }
        let (mut applied_bytes, stop_at) = (0, cx.now() + APPLYING_PER_TURN);
        while applied_bytes < MAX_APPLIED_BYTES_PER_TURN
            && cx.now() < stop_at
            && let Some(entry) = state.unapplied.pop_front()
        {
            applied_bytes += entry.data.len();
            match (state.apply(cx, raft, &entry)?, &mut self.leadership) {
                (Outcome::Command(outcome), leader) => {
                    outcome.effects.changed.iter().for_each(|&it| self.queries.handle_changed(it));
                    self.writer.note_applied(outcome.took);
                    if let Some(leader) = leader {
                        let answers = &mut self.queries.answers;
                        leader.handle_applied(cx, state, answers, &entry.data, outcome);
                    }
                }
                (Outcome::Admitted(node), Some(leader)) => {
                    leader.handle_admitted(cx, raft, state, node)
                }
                _ => {}
            }
        }
        self.note_applied();
        Ok(())
    }

    /// Tells everything that waits on the directory that it has changed.
    fn note_applied(&mut self) {
        self.status.handle_applied(&self.cx, &self.state);
        self.raft.report_applied(self.state.applied.index);
        self.review_leadership();
        self.queries.handle_applied(&self.state);
        if let Some(leader) = &mut self.leadership {
            leader.pipeline.queue_reviews(&self.state.directory);
        }
    }
}
