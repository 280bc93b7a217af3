//! What a leader keeps for its term: commands, linearizable reads, leases and the voter set.

mod announcer;
mod pipeline;
mod prober;
mod proposals;
mod slow_leader;
mod voter_monitor;
mod watermark_flush;

use std::collections::BTreeSet;
use std::time::Duration;

use raft::ReadState;
use saltpan_directory::Scheduler;
use saltpan_proto::directory::{Applied, Heartbeat, Maintenance};
use saltpan_proto::safety::may_commit;
use saltpan_proto::{Error, NodeId, VOTERS, schema};
use saltpan_runtime::Caller;

use self::announcer::Announcer;
use self::pipeline::{Pipeline, Waiter};
use self::prober::Prober;
use self::slow_leader::SlowLeaderDetector;
use self::voter_monitor::VoterMonitor;
pub(super) use self::voter_monitor::log_branch;
use self::watermark_flush::WatermarkFlush;
use super::context::Context;
use super::hand_over::HandOver;
use super::held_answers::HeldAnswers;
use super::queries::{Queries, Question};
use super::raft_node::RaftNode;
use super::state_machine::{CommandOutcome, StateMachine};
use super::transport::Transport;
use crate::identity::Sender;
use crate::inbox::{Responder, decline};
use crate::position::Position;
use crate::wire::{Admission, Attested, Record, Reply, Submission};

/// Lasts for one term. Dropping it tells every waiting caller to try again.
#[derive(Default)]
pub(super) struct Leadership {
    pub term: u64,
    /// Present once an entry of this term has been applied, and with it all earlier ones.
    pub scheduler: Option<Scheduler>,
    pub pipeline: Pipeline,
    pub watermarks: WatermarkFlush,
    /// What came after the last round of confirmation began, and what that round is for.
    unconfirmed: Round,
    confirming: Round,
    rounds: u64,
    /// The last commit index that was sent in messages of its own.
    announced: u64,
    prober: Prober,
    announcer: Announcer,
    voters: VoterMonitor,
    slowness: SlowLeaderDetector,
}

/// What waits for a quorum to confirm that this node still leads: Raft's *read index*.
#[derive(Default)]
struct Round {
    questions: Vec<Question>,
    /// A leader that has lost its quorum hears from nobody. If it logged the end of their leases,
    /// that could be committed when all are back, and sound bytes would look lost.
    expiries: Vec<Maintenance>,
}

impl Leadership {
    pub fn new(term: u64) -> Self {
        Self { term, ..Self::default() }
    }

    pub fn handle_submit(
        &mut self,
        state: &StateMachine,
        submission: Submission,
        responder: Responder,
    ) {
        // What a clone finds on its disk says nothing about the node's own.
        if let Some((node, instance)) = submission.reporter
            && state.member(node).is_none_or(|member| member.instance != instance)
        {
            let why = format!("this process has not joined the pool as node {node}");
            return drop(responder.send(Reply::Applied(Err(Error::unavailable(why)))));
        }
        // Its sender tries again, so a commit waits for the votes that are on their way.
        if has_too_few_voters(state) && is_commit(&submission) {
            return decline(responder);
        }
        self.pipeline.submit(submission, responder);
    }

    /// Logs the addresses with which the pool has restarted, ahead of all else.
    pub fn log_renumbering(&mut self, cx: &Context, state: &StateMachine) {
        let Some(addresses) = cx.shared.view.lock().renumbering.clone() else { return };
        let mut moves = Vec::new();
        for (&node, member) in &state.directory.membership().members {
            let address = addresses.get(&node).cloned().unwrap_or_default();
            moves
                .extend((address != member.address).then_some(Maintenance::Move { node, address }));
        }
        if !moves.is_empty() {
            self.pipeline.stage(Maintenance::ForgetStores);
        }
        moves.into_iter().for_each(|it| self.pipeline.stage(it));
    }

    /// A node's move must have been applied first. That fences the process at its old address, which
    /// then cannot help to commit the admission.
    pub fn handle_admit(
        &mut self,
        state: &StateMachine,
        sender: &Sender,
        claim: Position,
        responder: Responder,
    ) {
        if state.member(sender.node).is_some_and(|member| member.address != sender.address) {
            return decline(responder);
        }
        self.pipeline.stage_admission(sender.node, claim, responder);
    }

    /// Takes a question that needs the newest version.
    pub fn handle_question(&mut self, question: Question) {
        self.unconfirmed.questions.push(question);
    }

    /// Whether an asker's attesters can stand in for a round of confirmation.
    pub fn is_confirmed_by(&self, cx: &Context, state: &StateMachine, it: &Attested) -> bool {
        let view = cx.shared.view.lock();
        let is_witness = |node| it.address_of(node).is_some_and(|at| view.admits(node, at));
        it.term == self.term
            && self.scheduler.is_some()
            && state.voter_set.is_quorum(|node| node == cx.node() || is_witness(node))
    }

    /// A heartbeat that was sent to the leader of another `term` only renews the lease. That leader
    /// may have answered a later one, with more pins.
    pub fn handle_heartbeat(
        &mut self,
        cx: &Context,
        raft: &RaftNode,
        state: &StateMachine,
        mut heartbeat: Heartbeat,
        term: u64,
        responder: Responder,
    ) {
        let Some(scheduler) = &mut self.scheduler else { return decline(responder) };
        if term != self.term {
            // No leader has the pins that these changes start from, so it asks for them all.
            heartbeat.pins.since = Some(u64::MAX);
        }
        let recorded = state.directory.version_of(raft.recorded);
        let reply = scheduler.handle_heartbeat(cx.now(), &state.directory, recorded, heartbeat);
        let _ = responder.send(Reply::Heartbeat(reply));
        if let Some(collect) = scheduler.poll_collection(cx.now(), &state.directory) {
            self.pipeline.stage(collect);
        }
    }

    pub fn handle_probed(&mut self, cx: &Context, node: NodeId, is_gone: bool, has_exited: bool) {
        self.prober.handle_probed(cx, node);
        if let Some(scheduler) = self.scheduler.as_mut().filter(|_| is_gone) {
            if has_exited {
                scheduler.handle_unreachable(cx.now(), node);
            } else {
                scheduler.handle_frozen(cx.now(), node);
            }
        }
    }

    /// Answers for the `record` that has just been applied.
    pub fn handle_applied(
        &mut self,
        cx: &Context,
        state: &StateMachine,
        answers: &mut HeldAnswers,
        record: &[u8],
        outcome: CommandOutcome,
    ) {
        let (now, index) = (cx.now(), state.applied.index);
        if let Some(scheduler) = &mut self.scheduler {
            scheduler.handle_applied(now, &state.directory, &outcome.effects);
        }
        let Some(waiter) = self.pipeline.take_waiter(now, index, outcome.took) else { return };
        if outcome.applied == Ok(Applied::OverBudget) {
            return self.pipeline.queue_again(waiter, record);
        }
        let (Some(responder), reply) = (waiter.responder, Reply::Applied(outcome.applied)) else {
            return;
        };
        if outcome.is_relied_on {
            self.watermarks.hold(index, cx.ticks, responder, reply);
        } else {
            answers.send(cx.ticks, state, None, reply, responder);
        }
    }

    /// Answers for the admission that has just been applied.
    pub fn handle_admitted(
        &mut self,
        cx: &Context,
        raft: &RaftNode,
        state: &StateMachine,
        node: NodeId,
    ) {
        let entry = state.applied;
        self.voters.handle_admitted(node, entry.index);
        let waiter = self.pipeline.take_waiter(cx.now(), entry.index, Duration::ZERO);
        let Some(Waiter { responder: Some(responder), claim, .. }) = waiter else { return };
        let log = &raft.raw.raft.raft_log;
        let _ = responder.send(Reply::Admission(Admission {
            entry,
            is_in_voter_set: state.voter_set.contains(node),
            diverged: claim.index >= log.first_index() && !log.match_term(claim.index, claim.term),
        }));
    }

    /// Times its own flash against the other voters'.
    pub fn end_turn(&mut self, cx: &Context, raft: &RaftNode) {
        let (last, lag) = (raft.last().index, &mut self.slowness.flash_lag);
        lag.handle_turn(cx.now(), last, raft.committed(), raft.persisted());
    }

    /// Starts one round of heartbeats for all that needs the lead confirmed.
    pub fn confirm_lead(&mut self, cx: &Context, raft: &mut RaftNode) {
        let Round { questions, expiries } = &self.unconfirmed;
        if self.scheduler.is_some()
            && !self.slowness.is_confirming()
            && (!questions.is_empty()
                || !expiries.is_empty()
                || self.slowness.wants_round(cx.ticks))
        {
            self.slowness.handle_round_began(cx.ticks);
            self.confirming = std::mem::take(&mut self.unconfirmed);
            self.rounds += 1;
            raft.raw.read_index(self.round_name());
        }
    }

    /// Followers learn of a commit with the next entries. If there are none they are told at once,
    /// but after the callers. A slow entry is announced first, so that all apply it at the same time.
    pub fn announce_commit(&mut self, raft: &mut RaftNode, state: &StateMachine) {
        let committed = raft.committed();
        raft.raw.skip_bcast_commit(committed >= self.pipeline.last_slow);
        if committed == raft.last().index
            && committed > self.pipeline.last_slow
            && state.applied.index == committed
            && self.watermarks.holds_nothing()
            && std::mem::replace(&mut self.announced, committed) < committed
        {
            raft.raw.raft.bcast_append();
        }
    }

    pub fn handle_confirmed(
        &mut self,
        cx: &Context,
        state: &StateMachine,
        queries: &mut Queries,
        read: &ReadState,
    ) {
        if read.request_ctx == self.round_name() {
            self.slowness.handle_round_ended(cx.ticks);
            let Round { questions, expiries } = std::mem::take(&mut self.confirming);
            questions.into_iter().for_each(|question| queries.push(read.index, state, question));
            expiries.into_iter().for_each(|expiry| self.pipeline.stage(expiry));
        }
    }

    pub fn tick(
        &mut self,
        cx: &Context,
        raft: &mut RaftNode,
        state: &StateMachine,
        transport: &Transport,
        hand_over: &mut HandOver,
    ) {
        let is_named = |node| self.scheduler.as_ref().is_some_and(|it| it.answers_slowly(node));
        self.slowness.tick(cx, raft, (&state.voter_set, &is_named), transport, hand_over);
        if !raft.leads() {
            return;
        }
        self.watermarks.request(cx, raft, state, raft.committed());
        self.pipeline.prune(cx.now());
        let Some(scheduler) = &mut self.scheduler else { return };
        let maintenance = scheduler.poll(cx.now(), &state.directory);
        let silent = scheduler.silent_nodes(cx.now());
        for node in silent.into_iter().chain(scheduler.presumed_running(&state.directory)) {
            if let Some(member) = state.member(node) {
                self.prober.probe(cx, node, &member.address);
            }
        }
        maintenance.into_iter().for_each(|maintenance| self.log_maintenance(state, maintenance));
        self.voters.tick(cx, raft, state, transport);
        self.announcer.tick(cx, state);
    }

    fn log_maintenance(&mut self, state: &StateMachine, maintenance: Maintenance) {
        match maintenance {
            // What is done for a user's waiters takes that user's turn.
            Maintenance::Overtake { txn } => {
                let caller = state.directory.lock_user(txn).map_or(Caller::Pool, Caller::User);
                self.pipeline.queue_maintenance(caller, maintenance);
            }
            Maintenance::Expire { .. } | Maintenance::Lapse { .. } | Maintenance::Exit { .. } => {
                self.unconfirmed.expiries.push(maintenance)
            }
            // A drained node may be switched off, so it first leaves the voter set. This comes again.
            Maintenance::Drained { node, .. } if state.voter_set.contains(node) => {}
            Maintenance::Release { .. }
            | Maintenance::ReleaseShards { .. }
            | Maintenance::ReleaseArrays { .. } => {
                tracing::info!(?maintenance, "releasing what was kept for a silent node");
                self.pipeline.stage(maintenance)
            }
            _ => self.pipeline.stage(maintenance),
        }
    }

    fn round_name(&self) -> Vec<u8> {
        [self.term.to_le_bytes(), self.rounds.to_le_bytes()].concat()
    }
}

/// As after a rebuild, which starts from one.
fn has_too_few_voters(state: &StateMachine) -> bool {
    let voters = state.voter_set.groups().map(BTreeSet::len).max().unwrap_or(0);
    voters < VOTERS && !may_commit(voters, state.directory.membership().keepers().count())
}

fn is_commit(submission: &Submission) -> bool {
    matches!(schema::decode(&submission.record), Ok(Record::Command(command, _)) if command.is_commit())
}
