//! One node's part of one team: its ranks, its place in the tree, and the round that is under way.

use std::collections::BTreeSet;
use std::fs::File;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use saltpan_proto::directory::NodeState;
use saltpan_proto::team::{
    ABSENCE_LIMIT, Announcement, Break, Formed, Note, Op, Partial, Report, RoundResult, StepNews,
    Verdict,
};
use saltpan_proto::{Error, ErrorKind, Incarnation, NodeId, TxnId, User, codec};
use serde::{Deserialize, Serialize};
use tokio::sync::{SetOnce, watch};
use tokio::time::{sleep, timeout};

use super::messages::{Branch, Entry, Place, Request, Response, TeamId};
use super::peers::{HOMES, Peers};
use super::rounds::{Outcome, Rounds, SavedRounds};
use super::unsaved::Unsaved;

const PING_EVERY: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Ranks that join within this time are registered together.
const JOIN_PAUSE: Duration = Duration::from_millis(5);
/// A node that is stopping waits for the open step: for the first of these and twice the team's longest
/// step, but no longer than the second.
const STEP_WAIT: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(10));
/// With unsaved steps it waits for the open one, for the next, which is the first that can be told to save, and
/// for the save. It allows each of those the most, since steps that it hands over are lost if it stays away.
const SAVE_WAIT: Duration = STEP_WAIT.1.saturating_mul(3);
/// It also waits this long for ranks that are about to fetch their table.
const TABLE_WAIT: Duration = Duration::from_secs(3);

/// How long a neighbour gets to answer, by a node that is stopping or has heard that its lease has ended.
const PROMPT_ANSWER: Duration = Duration::from_millis(250);
/// More than the largest team's table. Only what the ranks write takes memory, and that is theirs.
const TABLE_BYTES: u64 = 64 << 30;

/// What a node that stops cleanly leaves of a team.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SavedTeam {
    pub(super) id: TeamId,
    nonce: u64,
    ranks: BTreeSet<u32>,
    place: Option<Place>,
    rounds: SavedRounds,
    notes: Notes,
}

/// What the node has heard of the job.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Notes {
    is_restartable: bool,
    is_disturbed: bool,
    verdict: Verdict,
    is_invited: bool,
    longest_step: Duration,
    /// The last batch whose unsaved steps were opened here.
    #[serde(default)]
    followed: Option<TxnId>,
    /// When this node or a neighbour was last known to be restarting.
    #[serde(skip)]
    restart_at: Option<Instant>,
    /// When this process heard the verdict or made the team, and the node's incarnation then.
    #[serde(skip)]
    heard: Option<(Instant, Option<Incarnation>)>,
}

pub(super) struct Team {
    pub id: TeamId,
    pub nonce: u64,
    peers: Peers,
    memory_bytes: u64,
    /// Those that have joined on this node.
    ranks: watch::Sender<BTreeSet<u32>>,
    /// How many have joined on all nodes.
    joined: watch::Sender<u32>,
    place: SetOnce<Place>,
    broken: SetOnce<Break>,
    rounds: Mutex<Rounds>,
    notes: Mutex<Notes>,
    pub unsaved: Unsaved,
    /// Made when the first rank asks for it. The node never touches it. With how many have it.
    table: Mutex<Option<(Arc<File>, usize)>>,
    /// The ranks of this node that have begun their first call.
    calling: watch::Sender<BTreeSet<u32>>,
    /// The ranks of the node's last process that have not returned.
    vacant: Mutex<BTreeSet<u32>>,
    /// The team is to come to rest at the next verdict.
    is_stopping: SetOnce<()>,
    /// From now on no round ends, no rank gets a result, and nothing breaks the team. It is set with
    /// `rounds` locked.
    is_at_rest: SetOnce<()>,
}

impl Team {
    /// Its background task runs until it breaks, as it does when any seat is given up.
    pub fn start(
        id: TeamId,
        peers: Peers,
        memory_bytes: u64,
        saved: Option<SavedTeam>,
    ) -> Arc<Self> {
        let heard = Some((Instant::now(), peers.incarnation()));
        let mut team = Self {
            id,
            nonce: peers.0.host().random(),
            peers,
            memory_bytes,
            ranks: watch::Sender::default(),
            joined: watch::Sender::default(),
            place: SetOnce::new(),
            broken: SetOnce::new(),
            rounds: Mutex::default(),
            notes: Notes { heard, ..Notes::default() }.into(),
            unsaved: Unsaved::default(),
            table: Mutex::default(),
            calling: watch::Sender::default(),
            vacant: Mutex::default(),
            is_stopping: SetOnce::new(),
            is_at_rest: SetOnce::new(),
        };
        if let Some(SavedTeam { nonce, ranks, place, rounds, notes, .. }) = saved {
            team = Self {
                nonce,
                vacant: ranks.clone().into(),
                ranks: watch::Sender::new(ranks),
                place: SetOnce::new_with(place),
                rounds: Mutex::new(rounds.into()),
                notes: Notes { restart_at: Some(Instant::now()), ..notes }.into(),
                ..team
            };
            team.unsaved.resume(&team.peers.0, team.id.uid, notes.followed);
        }
        team.follow_verdict();
        let team = Arc::new(team);
        tokio::spawn(team.clone().keep_in_touch());
        team
    }

    /// Gives the open step some time to end, since its transactions would not outlive the process.
    pub async fn await_step(&self) {
        let _ = self.is_stopping.set(());
        let Notes { verdict, longest_step, .. } = *self.notes.lock();
        let wait = match verdict.unsaved_from {
            Some(_) => SAVE_WAIT,
            None => STEP_WAIT.1.min(STEP_WAIT.0 + 2 * longest_step),
        };
        if verdict.batch.is_some() {
            tokio::select! {
                () = sleep(wait) => {}
                _ = self.is_at_rest.wait() => {}
                _ = self.broken.wait() => {}
            }
        }
    }

    /// Brings the team to rest. One that is broken is not handed over.
    pub async fn hand_over(&self) -> Option<SavedTeam> {
        let started = Instant::now();
        while self.is_fetching_table() && started.elapsed() < TABLE_WAIT {
            sleep(JOIN_PAUSE).await;
        }
        let rounds = {
            let rounds = self.rounds.lock();
            self.come_to_rest(&rounds).then(|| rounds.save())?
        };
        // Some ranks would meet in this process's table, and the rest in the next one's.
        let at_table = self.table.lock().as_ref().map(|it| it.1);
        if at_table.is_some_and(|ranks| ranks < self.local_ranks()) {
            return None;
        }
        let place = self.place.get().cloned();
        let warn = async |Branch { node, nonce: to }| {
            self.peers.call(self.id.uid, node, &Request::Restarting { to }).await
        };
        let neighbours = Vec::from_iter(place.iter().flat_map(Place::neighbours));
        let _ = timeout(PROMPT_ANSWER, join_all(neighbours.into_iter().map(warn))).await;
        let (ranks, notes) = (self.ranks.borrow().clone(), *self.notes.lock());
        Some(SavedTeam { id: self.id.clone(), nonce: self.nonce, ranks, place, rounds, notes })
    }

    /// Whether the ranks have been told to fetch their table, and some have yet to.
    fn is_fetching_table(&self) -> bool {
        let (ranks, calling) = (self.local_ranks(), self.calling.borrow().len());
        let is_told = self.place.initialized() && ranks > 1 && calling == ranks;
        let at_table = self.table.lock().as_ref().map_or(0, |it| it.1);
        is_told && at_table < ranks && !self.broken.initialized()
    }

    fn come_to_rest(&self, _locked: &Rounds) -> bool {
        if !self.broken.initialized() {
            let _ = self.is_at_rest.set(());
        }
        self.is_at_rest.initialized()
    }

    /// Breaks a team that was handed over, unless all its ranks return in time.
    pub async fn await_ranks(&self) {
        sleep(ABSENCE_LIMIT).await;
        let vacant = std::mem::take(&mut *self.vacant.lock());
        if let Some(&rank) = vacant.first() {
            self.fail(Break::RankLeft(rank));
        }
    }

    /// Whether this rank's seat was being kept for it.
    pub fn welcome_back(&self, rank: u32) -> bool {
        self.vacant.lock().remove(&rank)
    }

    pub fn join(&self, rank: u32) -> Result<(), Break> {
        // Once the team has formed, every rank is taken, if not on this node then on another.
        let is_free =
            !self.place.initialized() && self.ranks.send_if_modified(|it| it.insert(rank));
        is_free.then_some(()).ok_or(Break::DuplicateRank(rank))
    }

    pub fn local_ranks(&self) -> usize {
        self.ranks.borrow().len()
    }

    pub fn has_rank(&self, rank: u32) -> bool {
        self.ranks.borrow().contains(&rank)
    }

    pub fn table(&self) -> Result<Arc<File>, Error> {
        let mut table = self.table.lock();
        if self.is_at_rest.initialized() {
            return Err(Break::NodeLost(self.peers.0.node()).into());
        }
        let make =
            || crate::shared_memory::create_sealed("saltpan-team", TABLE_BYTES).map(Arc::new);
        let (file, ranks) = table.clone().unzip();
        let file = file.map_or_else(make, Ok).map_err(|error| {
            Error::unavailable(format!("the node cannot make a team's shared memory: {error}"))
        })?;
        Ok(table.insert((file, ranks.unwrap_or(0) + 1)).0.clone())
    }

    pub fn invite(&self) {
        self.notes.lock().is_invited = true;
    }

    pub fn note_restart(&self) {
        self.notes.lock().restart_at = Some(Instant::now());
    }

    pub async fn formed(&self, rank: u32) -> Result<Formed, Break> {
        self.calling.send_modify(|it| _ = it.insert(rank));
        let limits = self.form().await?.limits;
        // The ranks fetch their table together, since it cannot be handed over while only some have it.
        let (mut calling, all) = (self.calling.subscribe(), self.local_ranks());
        tokio::select! {
            biased;
            _ = calling.wait_for(|it| it.len() == all) => {}
            cause = self.broken.wait() => return Err(cause.clone()),
        }
        if self.is_at_rest.initialized() {
            std::future::pending::<()>().await;
        }
        let ranks = self.ranks.borrow();
        let local_rank = ranks.range(..rank).count() as u32;
        Ok(Formed { limits, local_rank, local_ranks: ranks.len() as u32 })
    }

    /// Waits until every rank has joined.
    pub async fn form(&self) -> Result<&Place, Break> {
        let limit = self.id.spec.join_timeout_ms.map_or(Duration::MAX, Duration::from_millis);
        let mut joined = self.joined.subscribe();
        loop {
            tokio::select! {
                biased;
                place = self.place.wait() => return Ok(place),
                cause = self.broken.wait() => return Err(cause.clone()),
                more = timeout(limit, joined.changed()) => if more.is_err() {
                    self.fail(Break::Incomplete { joined: *joined.borrow(), size: self.id.spec.size });
                },
            }
        }
    }

    /// Gives a round's result to a rank, which may bring the parts of all on this node.
    pub async fn take_from_ranks(
        self: &Arc<Self>,
        number: u64,
        partial: Option<Partial>,
        wants_parts: bool,
    ) -> Result<RoundResult, Break> {
        let mut partial = partial;
        partial.iter_mut().for_each(|it| it.news = StepNews::default());
        let outcome = self.take(self.form().await?, self.peers.0.node(), number, partial)?;
        let result = copy(&outcome, wants_parts, StepNews::for_ranks).await;
        if self.is_at_rest.initialized() {
            // The rank asks the next process, and so begins no transaction with this one.
            std::future::pending::<()>().await;
        }
        result
    }

    /// Stages this node's part of the unsaved steps.
    pub async fn save(&self, user: &User, pid: u32) -> Result<(), Error> {
        let saved = self.unsaved.save(user, pid).await;
        if self.is_at_rest.initialized() {
            // The rank asks the next process.
            std::future::pending::<()>().await;
        }
        saved
    }

    pub async fn take_from_child(
        self: &Arc<Self>,
        child: NodeId,
        number: u64,
        partial: Partial,
    ) -> Response {
        let wants_parts = partial.op != Op::Gather;
        let Ok(place) = timeout(PING_EVERY, self.form()).await else { return Response::Unknown };
        let result = match place.and_then(|it| self.take(it, child, number, Some(partial))) {
            Ok(outcome) => copy(&outcome, wants_parts, StepNews::clone).await,
            Err(cause) => Err(cause),
        };
        result.map_or_else(Response::Broken, Response::Result)
    }

    fn take(
        self: &Arc<Self>,
        place: &Place,
        source: NodeId,
        number: u64,
        partial: Option<Partial>,
    ) -> Result<Outcome, Break> {
        let sizes = (1 + place.children.len(), self.id.spec.size);
        let taken = self.rounds.lock().take((source, number), partial, sizes);
        let (outcome, sum) = taken.map_err(|cause| self.fail(cause))?;
        if let Some(sum) = sum {
            tokio::spawn(self.clone().conclude(place.parent, number, sum, outcome.clone()));
        }
        Ok(outcome)
    }

    /// A break does not end a round that has gone up the tree: a rank may have got its result and
    /// exited while this node's is still on its way.
    async fn conclude(
        self: Arc<Self>,
        parent: Option<Branch>,
        number: u64,
        mut partial: Partial,
        outcome: Outcome,
    ) {
        let state = self.peers.own_state().map(|(state, _)| state);
        partial.is_draining |= matches!(state, Some(NodeState::Draining | NodeState::Drained))
            || self.notes.lock().is_invited;
        let (op, from) = (partial.op, self.peers.0.node());
        if let Op::Pass(pass) = op {
            // Once it is at rest, the steps are the next process's, which makes this round again.
            let _rounds = self.rounds.lock();
            if self.is_at_rest.initialized() {
                return;
            }
            partial.news.merge(self.unsaved.end_step(pass, self.is_stopping.initialized()));
        }
        let result = match parent {
            None => {
                let mut result = partial.into_result();
                if let Op::Pass(_) = op {
                    self.unsaved.fix_next_version(&mut result).await;
                }
                Ok(result)
            }
            Some(Branch { node, nonce: to }) => {
                match self.ask(node, &Request::Up { to, from, number, partial }).await {
                    Ok(Response::Result(result)) => Ok(result),
                    other => Err(self.fail(other.err().unwrap_or(Break::NodeLost(node)))),
                }
            }
        };
        if let (Op::Announce, Ok(RoundResult { parts, .. })) = (op, &result)
            && let Some(Ok(announcement)) = parts.first().map(|(_, bytes)| codec::decode(bytes))
        {
            self.hear(announcement);
        }
        let rounds = self.rounds.lock();
        if !self.is_at_rest.initialized() {
            if let (Op::Pass(pass), Ok(result)) = (op, &result) {
                self.unsaved.begin_step(pass, result);
            } else if op == Op::Announce && self.is_stopping.initialized() {
                self.unsaved.close();
                self.come_to_rest(&rounds);
            } else if op == Op::Announce && !self.broken.initialized() {
                self.follow_verdict();
            }
            let _ = outcome.set(result);
        }
    }

    /// A node that comes to rest leaves this to its next process, and so has no steps to hand over.
    fn follow_verdict(&self) {
        let mut notes = self.notes.lock();
        let verdict = notes.verdict;
        if std::mem::replace(&mut notes.followed, verdict.batch) != verdict.batch {
            self.unsaved.follow(&self.peers.0, self.id.uid, verdict);
        }
    }

    fn hear(&self, announcement: Announcement) {
        if let Ok(verdict) = announcement {
            let mut notes = self.notes.lock();
            if let Some((began, _)) =
                notes.heard.replace((Instant::now(), self.peers.incarnation()))
            {
                notes.longest_step = notes.longest_step.max(began.elapsed());
            }
            (notes.verdict, notes.is_disturbed) = (verdict, false);
        }
        if self.broken.initialized() {
            self.refuse_batch();
        }
    }

    pub fn note(&self, note: Note) -> Result<(), Break> {
        if let Note::Mismatch(one, other) = note {
            self.fail(Break::Mismatch(one, other));
        }
        let (mut notes, broken) = (self.notes.lock(), self.broken.get());
        notes.is_restartable |= note == Note::Restartable;
        notes.is_disturbed |= note == Note::Disturbed && broken.is_none();
        broken.cloned().map_or(Ok(()), Err)
    }

    pub fn report(&self) -> Report {
        let Notes { is_disturbed, verdict, heard, .. } = *self.notes.lock();
        let (state, incarnation) = self.peers.own_state().unzip();
        Report {
            nonce: self.nonce,
            is_interrupted: heard.is_none_or(|(_, then)| then != incarnation),
            is_up: state == Some(NodeState::Up),
            is_draining: state == Some(NodeState::Draining),
            is_drained: state == Some(NodeState::Drained),
            is_disturbed,
            verdict,
            broken: self.broken.get().cloned(),
        }
    }

    pub fn ping(&self, broken: Option<Break>) -> Response {
        match broken.or_else(|| self.broken.get().cloned()) {
            // A team that has formed elsewhere is about to form here.
            None if !self.place.initialized() => Response::Unknown,
            None => Response::Alive,
            Some(cause) => Response::Broken(self.fail(cause)),
        }
    }

    /// Breaks the team for good, and gives the first cause.
    pub fn fail(&self, cause: Break) -> Break {
        let rounds = self.rounds.lock();
        if !self.is_at_rest.initialized() && self.broken.set(cause.clone()).is_ok() {
            rounds.fail(&cause);
            drop(rounds);
            self.unsaved.close();
            self.refuse_batch();
        }
        self.broken.get().cloned().unwrap_or(cause)
    }

    /// Asking for the outcome of an open batch refuses it.
    fn refuse_batch(&self) {
        let Some(batch) = self.notes.lock().verdict.batch else { return };
        let user = User { uid: self.id.uid, gids: Default::default(), operator: false, job: None };
        let engine = self.peers.0.clone();
        self.peers.0.host().spawn(async move {
            for _ in 0..10 {
                match engine.outcome(&user, batch).await {
                    Err(Error { kind: ErrorKind::Unavailable, reason: None, .. }) => {
                        sleep(PING_EVERY).await
                    }
                    _ => return,
                }
            }
        });
    }

    async fn keep_in_touch(self: Arc<Self>) {
        if let Some(place) = self.place.get() {
            return self.watch_all(place).await;
        }
        // All homes give the same places. A node that cannot reach one goes through other nodes.
        let mut meetings = FuturesUnordered::from_iter((0..HOMES).map(|nth| self.register(nth)));
        while let Some(found) = meetings.next().await {
            let Some(place) = found else { continue };
            let _ = self.place.set(place.clone());
            join(meetings.count(), self.watch_all(&place)).await;
            return;
        }
    }

    /// Gives this node's place by the `nth` home, unless the team breaks first. A break is repeated
    /// for ranks that join late, for as long as the team has a seat here.
    async fn register(self: &Arc<Self>, nth: usize) -> Option<Place> {
        let mut ranks = self.ranks.subscribe();
        tokio::select! {
            _ = ranks.wait_for(|ranks| !ranks.is_empty()) => {}
            // A launcher also follows the team on nodes that have no part in it.
            cause = self.broken.wait() => if *cause == Break::Superseded { return None },
        }
        let branch = Branch { node: self.peers.0.node(), nonce: self.nonce };
        let mut relay = None;
        loop {
            sleep(JOIN_PAUSE).await;
            let is_last = Arc::strong_count(self) == 1 || self.place.initialized();
            let entry = Entry {
                branch,
                ranks: ranks.borrow_and_update().iter().copied().collect(),
                broken: self.broken.get().filter(|_| !self.place.initialized()).cloned(),
                memory_bytes: self.memory_bytes,
            };
            let homes = self.peers.homes(&self.id);
            let home = homes.get(nth).or(homes.first()).copied().unwrap_or(branch.node);
            let request = match relay {
                None => Request::Register(self.id.clone(), entry),
                Some(_) => Request::RegisterAt(home, self.id.clone(), entry),
            };
            let response = tokio::select! {
                response = self.peers.call(self.id.uid, relay.unwrap_or(home), &request) => response,
                _ = ranks.changed() => continue,
            };
            match response {
                Some(Response::Placed(place)) => return Some(place),
                Some(Response::Waiting { joined }) if !is_last => {
                    self.joined
                        .send_if_modified(|it| std::mem::replace(it, joined.max(*it)) < joined);
                    continue;
                }
                Some(Response::Broken(cause)) => drop(self.fail(cause)),
                None | Some(Response::Unreachable) => relay = self.peers.next_relay(home, relay),
                _ => {}
            }
            if is_last {
                return None;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn watch_all(&self, place: &Place) {
        join_all(place.neighbours().map(|it| self.watch(it))).await;
    }

    /// Breaks the team if a neighbour is lost, and tells the neighbour once the team is broken.
    async fn watch(&self, Branch { node, nonce: to }: Branch) {
        loop {
            let broken = timeout(PING_EVERY, self.broken.wait()).await.ok().cloned();
            let ping = Request::Ping { to, broken };
            let answer = tokio::select! {
                answer = self.ask(node, &ping) => answer,
                () = self.await_crash(node) => Err(Break::NodeLost(node)),
            };
            if let Err(cause) = answer {
                self.fail(cause);
                return;
            }
        }
    }

    /// Returns if a silent neighbour's lease has ended, with no word of a restart, in a job that can be
    /// restarted. Its step has failed anyway, whereas any other job gains by waiting.
    async fn await_crash(&self, node: NodeId) {
        let has_launcher = self.id.spec.join_timeout_ms.is_none();
        sleep(PROMPT_ANSWER).await;
        loop {
            let Notes { is_restartable, restart_at, .. } = *self.notes.lock();
            let may_restart = restart_at.is_some_and(|at| at.elapsed() < ABSENCE_LIMIT);
            if has_launcher && is_restartable && !may_restart && self.peers.is_down(node) {
                return;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// A call fails after 2 s of silence, and is then repeated, since the node may be restarting.
    async fn ask(&self, node: NodeId, request: &Request) -> Result<Response, Break> {
        let mut first_failure = None;
        loop {
            match (self.peers.call(self.id.uid, node, request).await, self.broken.get()) {
                (Some(Response::Broken(cause)), _) => return Err(cause),
                (Some(Response::Unknown), Some(cause)) => return Err(cause.clone()),
                (Some(Response::Unknown) | None, _) => sleep(RETRY_PAUSE).await,
                (Some(response), _) => return Ok(response),
            }
            if first_failure.get_or_insert_with(Instant::now).elapsed() > ABSENCE_LIMIT {
                return Err(Break::NodeLost(node));
            }
        }
    }
}

async fn copy(
    outcome: &Outcome,
    wants_parts: bool,
    news: fn(&StepNews) -> StepNews,
) -> Result<RoundResult, Break> {
    let result = outcome.wait().await.as_ref().map_err(Break::clone)?;
    let parts = if wants_parts { result.parts.clone() } else { Vec::new() };
    Ok(RoundResult { parts, news: news(&result.news), ..*result })
}
