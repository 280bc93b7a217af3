//! What the client, the service and the replica of one node have in common.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use saltpan_proto::directory::{Member, Membership};
use saltpan_proto::{NodeId, Version};
use saltpan_runtime::{Host, Message, Network};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::acceptance::Acceptance;
use crate::consent::HeldConsent;
use crate::fence::Fences;
use crate::formats::Formats;
use crate::histories::Histories;
use crate::identity::{Claim, Process, Sender};
use crate::inbox::Inbox;
use crate::misplaced::{Misplaced, explain_caller, explain_own};
use crate::pool_view::{Members, PoolView};
use crate::rivals::{Ruling, Standing};
use crate::served::Served;
use crate::store::HUNG_AFTER;
use crate::voter_set::VoterSet;
use crate::wire::{Activity, Leader, LogState, Preamble};
use crate::{Config, Position};

/// A node's part in keeping the directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Role {
    /// It is a voter, has caught up since it started, and its flash says so.
    pub voter: bool,
    /// It believes that it leads.
    pub leader: bool,
}

/// This node's replica, as the node's other tasks see it.
#[derive(Default)]
pub(crate) struct ReplicaStatus {
    /// Present while the replica runs.
    pub inbox: Option<Inbox>,
    pub log_state: LogState,
    pub activity: Activity,
    /// See [`crate::wire::Report::last_change_unix_s`].
    pub last_change_unix_s: Option<u64>,
    /// See [`crate::wire::Report::is_hung`].
    pub is_hung: bool,
    /// See [`crate::wire::Report::failed_log`].
    pub failed_log: Position,
    /// See [`crate::wire::Report::is_rebuilding`].
    pub is_rebuilding: bool,
    pub role: Role,
    pub applied: u64,
    /// Why the replica cannot run, for the operator.
    pub problem: Option<String>,
}

/// The way to a leader that does not answer this node. Both are addresses.
#[derive(Clone)]
pub(crate) struct RelayRoute {
    pub leader: String,
    pub via: String,
}

pub(crate) struct Shared {
    pub host: Host,
    pub network: Arc<dyn Network>,
    pub config: Config,
    pub view: Mutex<PoolView>,
    /// Locked after `view`, if both are.
    pub histories: Mutex<Histories>,
    /// Wakes the supervisor: this node has halted, or gone over to another history.
    pub history_changed: Notify,
    pub acceptance: Mutex<Acceptance>,
    pub formats: Formats,
    /// Locked after `view`, if both are.
    pub consent: Mutex<HeldConsent>,
    /// See [`crate::wire::Report::has_taken_part`].
    pub has_taken_part: AtomicBool,
    /// The last term of a log from which some voter has gone on by an operator's word, and without proof
    /// that it is complete. It travels with votes, so whoever is elected logs it before all else.
    pub unlogged_recovery: Mutex<Option<u64>>,
    claim: Mutex<Claim>,
    /// This process has joined, or another has this node's id and this one must stop.
    pub claim_decided: Notify,
    /// Locked after `view`, if both are.
    pub misplaced: Mutex<Misplaced>,
    pub leader: Mutex<Option<Leader>>,
    /// Not a `watch`: one task may have many calls waiting, and that would wake them in random order.
    pub leader_changed: Notify,
    /// When a leader last answered one of this node's calls.
    pub leader_answered_at: Mutex<Option<Instant>>,
    pub relay_route: Mutex<Option<RelayRoute>>,
    pub replica: Mutex<ReplicaStatus>,
    /// The highest term [promised](crate::promise) while no replica ran. Locked after `replica`.
    pub promised_term: Mutex<u64>,
    pub served: Served,
    /// Wakes the supervisor: this node may have been added to the voter set.
    pub wake_supervisor: Notify,
    /// Wakes the watermark writer: the voter set or the membership have changed, or a commit is on few voters.
    pub news: Notify,
    /// The newest commit that the watermark writer has synced, and the signal that this has moved.
    pub saved: Mutex<Position>,
    pub saved_changed: Notify,
    /// The membership that it has synced.
    pub saved_membership: Mutex<Version>,
    /// The fences that are saved with it.
    pub saved_fences: Mutex<Fences>,
    /// Wakes leader discovery: the leader does not answer.
    pub leader_suspected: Notify,
    /// What leader discovery made of its last search.
    pub diagnosis: Mutex<String>,
}

impl Shared {
    pub fn new(host: Host, network: Arc<dyn Network>, config: Config, known: PoolView) -> Self {
        let mut histories = Histories::default();
        histories.count_members(&known);
        Self {
            histories: Mutex::new(histories),
            history_changed: Notify::new(),
            acceptance: Mutex::default(),
            formats: Formats::default(),
            consent: Mutex::default(),
            has_taken_part: AtomicBool::new(false),
            unlogged_recovery: Mutex::default(),
            claim: Mutex::new(Claim::new(host.random())),
            claim_decided: Notify::new(),
            misplaced: Mutex::default(),
            served: Served::new(config.memory_bytes),
            host,
            network,
            config,
            view: Mutex::new(known),
            leader: Mutex::default(),
            leader_changed: Notify::new(),
            leader_answered_at: Mutex::default(),
            relay_route: Mutex::default(),
            replica: Mutex::default(),
            promised_term: Mutex::default(),
            wake_supervisor: Notify::new(),
            news: Notify::new(),
            saved: Mutex::default(),
            saved_changed: Notify::new(),
            saved_membership: Mutex::default(),
            saved_fences: Mutex::default(),
            leader_suspected: Notify::new(),
            diagnosis: Mutex::new("the directory did not answer in time; try again".into()),
        }
    }

    pub fn with_claim<T>(&self, use_claim: impl FnOnce(&mut Claim) -> T) -> T {
        let mut claim = self.claim.lock();
        let state = |claim: &Claim| (claim.has_joined(), claim.lost_to().is_some());
        let (before, result) = (state(&claim), use_claim(&mut claim));
        if state(&claim) != before {
            self.claim_decided.notify_waiters();
        }
        result
    }

    /// Returns once this process has joined the pool.
    pub async fn joined(&self) {
        loop {
            let decided = self.claim_decided.notified();
            if self.claim.lock().has_joined() {
                return;
            }
            decided.await;
        }
    }

    pub fn process(&self) -> Process {
        self.claim.lock().process
    }

    pub fn instance(&self) -> u64 {
        self.process().instance
    }

    pub fn sender(&self) -> Sender {
        Sender { node: self.config.node, address: self.config.address.clone() }
    }

    /// The directory's record of this node, as last heard. It may be that of another process.
    pub fn own_member(&self) -> Option<Member> {
        self.view.lock().membership.members.get(&self.config.node).cloned()
    }

    pub fn address_of(&self, node: NodeId) -> Option<String> {
        self.view.lock().addresses.get(&node).cloned()
    }

    /// Whether its own record has another address for this node. It then answers nobody.
    pub fn is_misplaced(&self) -> bool {
        !self.view.lock().admits(self.config.node, &self.config.address)
    }

    /// See [`Misplaced::recorded_elsewhere`].
    pub fn recorded_elsewhere(&self) -> Option<String> {
        let view = self.view.lock();
        self.misplaced.lock().recorded_elsewhere(&view, &self.config)
    }

    pub fn misplaced_callers(&self) -> Vec<(NodeId, String)> {
        let view = self.view.lock();
        self.misplaced.lock().callers(&view)
    }

    /// Why the directory does not answer this node, and what an operator can do about it.
    pub fn why_unanswered(&self) -> String {
        if let Some(on_record) = self.recorded_elsewhere() {
            return explain_own(&self.config, &on_record);
        }
        let rebuild = self.acceptance.lock().problem(self.config.node);
        let own = rebuild.or_else(|| self.histories.lock().problem());
        let why = own.unwrap_or_else(|| self.diagnosis.lock().clone());
        match self.misplaced_callers().first() {
            Some((node, address)) => format!("{why}; {}", explain_caller(*node, address)),
            None => why,
        }
    }

    /// Notes where a node is, and says whether the sender may speak for it.
    pub fn hear_from(&self, sender: &Sender) -> bool {
        let mut view = self.view.lock();
        let is_duplicate = sender.node == self.config.node && sender.address != self.config.address;
        let may_speak = !is_duplicate && view.admits(sender.node, &sender.address);
        if may_speak {
            view.learn_address(sender.node, &sender.address);
        }
        may_speak
    }

    /// Whether another process has joined in the sender's place. The sender stops once it hears of that.
    /// Until then it must count in no quorum, since its successor may count in another.
    pub fn is_replaced(&self, other: &Standing) -> bool {
        let view = self.view.lock();
        view.membership.members.get(&other.node).is_some_and(|it| other.process.is_replaced_by(it))
    }

    /// See [`Self::unlogged_recovery`].
    pub fn learn_of_recovery(&self, after_term: Option<u64>) {
        let mut known = self.unlogged_recovery.lock();
        *known = after_term.max(*known);
    }

    pub fn is_halted(&self) -> bool {
        self.histories.lock().halted.is_some()
    }

    pub fn standing(&self) -> Standing {
        let leads = self.replica.lock().role.leader;
        let (process, format) = (self.process(), self.formats.required());
        let view = self.view.lock();
        Standing { leads, process, format, ..self.histories.lock().standing(&self.config, &view) }
    }

    /// Takes in the commit that comes with a message. False if the message must be dropped.
    pub fn accept(&self, other: &Standing) -> bool {
        self.pass_gate(other, |_| true)
    }

    /// Takes in a leader's announcement. It is news only to a node whose directory is from before
    /// the pool grew.
    pub fn handle_announcement(&self, other: &Standing) {
        self.pass_gate(other, |view| {
            let has_grown = (1..other.voters).contains(&view.voter_set.voters.len());
            if has_grown && other.node != self.config.node {
                view.learn_address(other.node, &other.address);
            }
            has_grown
        });
    }

    fn pass_gate(&self, other: &Standing, is_news: impl FnOnce(&mut PoolView) -> bool) -> bool {
        if self.is_halted() || self.formats.is_refused() {
            return false;
        }
        let mut view = self.view.lock();
        let known = view.committed.index;
        let ruling = self.histories.lock().pass_gate(&self.config, &mut view, other, is_news);
        drop(view);
        if let Ruling::Follow(shared_to) = ruling {
            let given_up = self.host.metrics().counter("directory_entries_given_up");
            given_up.add(known.saturating_sub(shared_to));
        }
        if matches!(ruling, Ruling::Follow(_) | Ruling::Halt) {
            *self.leader.lock() = None;
            self.view.lock().fences.clear();
            *self.unlogged_recovery.lock() = None;
            self.news.notify_one();
            self.history_changed.notify_one();
        }
        let missed_after_term = self.histories.lock().missed_after_term;
        self.learn_of_recovery(missed_after_term);
        matches!(ruling, Ruling::Accept | Ruling::Follow(_))
            && self.formats.learn(other.format).is_ok()
    }

    /// A message that cannot be decoded may be of a later format, which its sender's standing then shows.
    pub fn handle_unreadable(&self, message: &Message) {
        if let Ok(Preamble { standing }) = message.decode()
            && standing.format > self.formats.required()
            && self.view.lock().admits(standing.node, &standing.address)
        {
            self.accept(&standing);
        }
    }

    pub fn learn_voter_set(&self, voter_set: &VoterSet) {
        if self.view.lock().learn_voter_set(voter_set) {
            self.news.notify_one();
            if voter_set.contains(self.config.node) {
                self.wake_supervisor.notify_one();
            }
        }
    }

    pub fn learn_membership(&self, membership: &Membership) {
        self.learn_members(membership, Members::All);
    }

    pub fn learn_members(&self, membership: &Membership, members: Members) {
        if self.formats.learn(membership.format.required).is_err() {
            return;
        }
        if self.view.lock().learn_members(membership, members) {
            let view = self.view.lock();
            self.histories.lock().count_members(&view);
            drop(view);
            if let Some(member) = self.own_member() {
                self.with_claim(|claim| claim.handle_member(&member, &membership.numbering));
            }
            self.news.notify_one();
        }
    }

    pub fn learn_leader(&self, leader: Leader) {
        let mut known = self.leader.lock();
        if known.as_ref().is_none_or(|known| known.term < leader.term) {
            *known = Some(leader);
            drop(known);
            self.leader_changed.notify_waiters();
        }
    }

    /// Every address at which a node of the pool might answer.
    pub fn all_addresses(&self) -> BTreeSet<String> {
        let view = self.view.lock();
        view.addresses.values().chain(&self.config.seeds).cloned().collect()
    }

    /// Waits for work on this node's log. If that takes too long, its flash [hangs](crate::wire::Report::is_hung).
    pub async fn await_flash<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        if let Ok(result) = tokio::time::timeout(HUNG_AFTER, &mut work).await {
            return result;
        }
        self.replica.lock().is_hung = true;
        work.await
    }

    /// Records why this node's replica cannot run, and logs it if it is new.
    pub fn set_problem(&self, problem: String) {
        let mut replica = self.replica.lock();
        if replica.problem.as_ref() != Some(&problem) {
            tracing::info!(node = %self.config.node, "{problem}");
            replica.problem = Some(problem);
        }
    }
}
