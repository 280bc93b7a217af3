//! One node's part of one team: its ranks, its place in the tree, and the round that is under way.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use saltpan_proto::directory::NodeState;
use saltpan_proto::team::{Announcement, Break, Note, Op, Report, RoundResult, Verdict};
use saltpan_proto::{Error, NodeId, User, codec};
use tokio::sync::{SetOnce, watch};
use tokio::time::{sleep, timeout};

use super::meeting::{Branch, Entry, Place};
use super::peers::{HOMES, Peers, Request, Response, TeamId};
use super::round::Partial;

const PING_EVERY: Duration = Duration::from_secs(1);
/// A call fails after 2 s of silence, and is then repeated for this long.
const RETRY_FOR: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Ranks that join within this time are registered together.
const JOIN_PAUSE: Duration = Duration::from_millis(5);

type Outcome = Arc<SetOnce<Result<RoundResult, Break>>>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Rank(u32),
    Child(NodeId),
}

/// The round whose parts are being collected.
#[derive(Default)]
struct Collecting {
    number: u64,
    given: BTreeSet<Source>,
    partial: Option<Partial>,
    outcome: Outcome,
    /// That of the round before, for a child that asks again.
    last: Outcome,
}

/// What the launcher is told, besides why the team broke.
#[derive(Default)]
struct Notes {
    uses_steps: bool,
    is_disturbed: bool,
    verdict: Verdict,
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
    round: Mutex<Collecting>,
    notes: Mutex<Notes>,
}

impl Team {
    /// Its background task runs until it breaks, as it does when any seat is given up.
    pub fn start(id: TeamId, peers: Peers, memory_bytes: u64) -> Arc<Self> {
        let team = Arc::new(Self {
            id,
            nonce: peers.0.host().random(),
            peers,
            memory_bytes,
            ranks: watch::Sender::default(),
            joined: watch::Sender::default(),
            place: SetOnce::new(),
            broken: SetOnce::new(),
            round: Mutex::default(),
            notes: Mutex::default(),
        });
        tokio::spawn(team.clone().keep_in_touch());
        team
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

    pub async fn take_from_rank(
        self: &Arc<Self>,
        rank: u32,
        partial: Partial,
    ) -> Result<RoundResult, Break> {
        let wants_parts = partial.op != Op::Gather || rank == 0;
        let outcome = self.take(self.form().await?, Source::Rank(rank), None, partial);
        copy(&outcome, wants_parts).await
    }

    pub async fn take_from_child(
        self: &Arc<Self>,
        child: NodeId,
        number: u64,
        partial: Partial,
    ) -> Response {
        let wants_parts = partial.op != Op::Gather;
        let outcome = match timeout(PING_EVERY, self.form()).await {
            Ok(Ok(place)) => self.take(place, Source::Child(child), Some(number), partial),
            Ok(Err(cause)) => return Response::Broken(cause),
            Err(_) => return Response::Unknown,
        };
        copy(&outcome, wants_parts).await.map_or_else(Response::Broken, Response::Result)
    }

    fn take(
        self: &Arc<Self>,
        place: &Place,
        source: Source,
        number: Option<u64>,
        partial: Partial,
    ) -> Outcome {
        let mut round = self.round.lock();
        if number.is_some_and(|number| number != round.number) {
            return round.last.clone();
        }
        let outcome = round.outcome.clone();
        if outcome.initialized() || !round.given.insert(source) {
            return outcome;
        }
        if let Some(sum) = &mut round.partial {
            if let Err(cause) = sum.merge(partial, self.id.spec.size) {
                let _ = outcome.set(Err(cause.clone()));
                drop(round);
                self.fail(cause);
                return outcome;
            }
        } else {
            round.partial = Some(partial);
        }
        if round.given.len() == self.local_ranks() + place.children.len()
            && let Some(partial) = round.partial.take()
        {
            let (number, last) = (round.number, outcome.clone());
            *round = Collecting { number: number + 1, last, ..Collecting::default() };
            tokio::spawn(self.clone().conclude(place.parent, number, partial, outcome.clone()));
        }
        outcome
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
        partial.is_draining |= matches!(state, Some(NodeState::Draining | NodeState::Drained));
        let (op, from) = (partial.op, self.peers.0.node());
        let result = match parent {
            None => Ok(partial.into_result()),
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
        let _ = outcome.set(result);
    }

    fn hear(&self, announcement: Announcement) {
        if let Ok(verdict) = announcement {
            let mut notes = self.notes.lock();
            (notes.verdict, notes.is_disturbed) = (verdict, false);
        }
        if self.broken.initialized() {
            self.refuse_batch();
        }
    }

    pub fn note(&self, note: Note) -> Result<(), Break> {
        let (mut notes, broken) = (self.notes.lock(), self.broken.get());
        notes.uses_steps |= note == Note::UsesSteps;
        notes.is_disturbed |= note == Note::Disturbed && broken.is_none();
        broken.cloned().map_or(Ok(()), Err)
    }

    pub fn report(&self) -> Report {
        let Notes { uses_steps, is_disturbed, verdict } = *self.notes.lock();
        let (state, incarnation) = self.peers.own_state().unzip();
        Report {
            epoch: (self.nonce, incarnation),
            is_up: state == Some(NodeState::Up),
            is_draining: state == Some(NodeState::Draining),
            is_drained: state == Some(NodeState::Drained),
            uses_steps,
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
        if self.broken.set(cause.clone()).is_ok() {
            let _ = self.round.lock().outcome.set(Err(cause.clone()));
            self.refuse_batch();
        }
        self.broken.get().cloned().unwrap_or(cause)
    }

    /// Asking for the outcome of an open batch refuses it.
    fn refuse_batch(&self) {
        let Some(batch) = self.notes.lock().verdict.batch else { return };
        let user = User { uid: self.id.uid, gids: Default::default(), operator: false };
        let engine = self.peers.0.clone();
        self.peers.0.host().spawn(async move {
            for _ in 0..10 {
                match engine.outcome(&user, batch).await {
                    Err(Error::Unavailable(_)) => sleep(PING_EVERY).await,
                    _ => return,
                }
            }
        });
    }

    async fn keep_in_touch(self: Arc<Self>) {
        // All homes give the same places. If one link is cut, some home still hears from every node.
        let mut meetings = FuturesUnordered::from_iter((0..HOMES).map(|nth| self.register(nth)));
        while let Some(found) = meetings.next().await {
            let Some(place) = found else { continue };
            let neighbours = Vec::from_iter(place.children.iter().copied().chain(place.parent));
            let _ = self.place.set(place);
            join(meetings.count(), join_all(neighbours.into_iter().map(|it| self.watch(it)))).await;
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
        loop {
            sleep(JOIN_PAUSE).await;
            let is_last = Arc::strong_count(self) == 1 || self.place.initialized();
            let entry = Entry {
                branch,
                ranks: ranks.borrow_and_update().iter().copied().collect(),
                broken: self.broken.get().filter(|_| !self.place.initialized()).cloned(),
                memory_bytes: self.memory_bytes,
            };
            let request = Request::Register(self.id.clone(), entry);
            let homes = self.peers.homes(&self.id);
            let home = homes.get(nth).or(homes.first()).copied().unwrap_or(branch.node);
            let response = tokio::select! {
                response = self.peers.call(self.id.uid, home, &request) => response,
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
                _ => {}
            }
            if is_last {
                return None;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Breaks the team if a neighbour is lost, and tells the neighbour once the team is broken.
    async fn watch(&self, Branch { node, nonce: to }: Branch) {
        loop {
            let broken = timeout(PING_EVERY, self.broken.wait()).await.ok().cloned();
            if let Err(cause) = self.ask(node, &Request::Ping { to, broken }).await {
                self.fail(cause);
                return;
            }
        }
    }

    async fn ask(&self, node: NodeId, request: &Request) -> Result<Response, Break> {
        let mut first_failure = None;
        loop {
            match (self.peers.call(self.id.uid, node, request).await, self.broken.get()) {
                (Some(Response::Broken(cause)), _) => return Err(cause),
                (Some(Response::Unknown), Some(cause)) => return Err(cause.clone()),
                (Some(Response::Unknown) | None, _) => sleep(RETRY_PAUSE).await,
                (Some(response), _) => return Ok(response),
            }
            if first_failure.get_or_insert_with(Instant::now).elapsed() > RETRY_FOR {
                return Err(Break::NodeLost(node));
            }
        }
    }
}

async fn copy(outcome: &Outcome, wants_parts: bool) -> Result<RoundResult, Break> {
    let result = outcome.wait().await.as_ref().map_err(Break::clone)?;
    let parts = if wants_parts { result.parts.clone() } else { Vec::new() };
    Ok(RoundResult { parts, ..*result })
}
