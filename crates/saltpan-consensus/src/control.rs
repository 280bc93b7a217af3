//! A node's handle on the directory: it starts the node's tasks, and makes its calls.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_directory::first_allowance;
use saltpan_proto::directory::{
    Answer, Applied, Command, Heartbeat, HeartbeatReply, Member, Membership, NodeState, Query,
};
use saltpan_proto::planted::Bug;
use saltpan_proto::recovery::{Accepted, Resume, Resumed};
use saltpan_proto::release::{Format, PoolFormat, Release};
use saltpan_proto::{Error, Incarnation, NodeId, PoolId, Result, Version};
use saltpan_runtime::{Caller, Disk, Host, Lane, Message, Network, Permit, Service, Shares};
use tokio::time::{Instant, sleep, timeout};

use crate::calls::POLL_TIMEOUT;
use crate::client::{
    Attesters, Kind, NoAnswer, Readers, Submitter, Timeout, Way, call_leader, call_leader_of_term,
    discovery,
};
use crate::pool_view::Members;
use crate::shared::Shared;
use crate::store::StoreError;
use crate::wire::{
    COMMAND_EXPANSION, Call, Freshness, QUERY_EXPANSION, Reply, Submission, weight_kib,
};
use crate::{
    Config, DuplicateNode, Role, accept, duplicates, formats, moves, renumbering, resume,
    supervisor, watermark,
};

/// An entry must fit in a message with room to spare, and in a voter's memory several times.
const MAX_COMMAND_BYTES: usize = 16 << 20;
const FIRST_BUSY_PAUSE: Duration = Duration::from_millis(1);
const MAX_BUSY_PAUSE: Duration = Duration::from_millis(50);
const MAX_HOLD: Duration = Duration::from_secs(1);
/// How long a voter other than the leader gets to answer, on top of any hold.
const READER_TIMEOUT: Duration = Duration::from_millis(300);
/// The memory of the calls that one user may have under way from this node. The others wait here.
const SHARE_KIB: u64 = 4096;
/// What a command's answer counts as, and a question's.
const COMMAND_ANSWER_KIB: u64 = 2;
const QUERY_ANSWER_KIB: u64 = 32;

/// One node's handle on the directory. Dropping a call's future is safe, but does not undo a command.
#[derive(Clone)]
pub struct Control {
    shared: Arc<Shared>,
    readers: Arc<Mutex<Readers>>,
    attesters: Arc<Attesters>,
    under_way: Arc<Shares<Caller>>,
    submitter: Arc<Submitter>,
    /// The incarnation that its last heartbeat found alive.
    leased: Arc<Mutex<Option<Incarnation>>>,
}

impl Control {
    /// Starts the node's part in the directory. It does not wait for other nodes, and fails only if
    /// the disk is another pool's, or in a format that this release cannot run with.
    pub async fn start(
        host: Host,
        network: Arc<dyn Network>,
        disk: Arc<dyn Disk>,
        config: Config,
    ) -> Result<Self> {
        let (mut view, generation) = watermark::load(&*disk, config.pool).await?;
        if !view.membership.members.is_empty() {
            Release::own().check_fits(view.membership.format)?;
        }
        let renumbering = renumbering::load(&*disk, config.pool).await.unwrap_or_else(|error| {
            tracing::error!(%error, "cannot read whether the pool has been renumbered");
            None
        });
        let is_renumbered = renumbering.is_some();
        view.set_renumbering(renumbering);
        view.learn_address(config.node, &config.address);
        let shared = Arc::new(Shared::new(host.clone(), network.clone(), config, view));
        let opened = match supervisor::open(&shared, &*disk).await {
            Err(error @ (StoreError::OtherPool(_) | StoreError::Format(_))) => Err(error)?,
            opened => opened,
        };
        // The voter set in its log may have an address that it left before it had joined.
        shared.view.lock().learn_address(shared.config.node, &shared.config.address);
        let order = supervisor::read_notes(&shared, &*disk).await;
        network.serve(Service::Directory, shared.clone());
        host.spawn(supervisor::supervise(shared.clone(), disk.clone(), opened, order));
        if is_renumbered {
            host.spawn(supervisor::end_renumbering(shared.clone(), disk.clone()));
        }
        host.spawn(watermark::keep(shared.clone(), disk.clone(), generation));
        host.spawn(discovery::run(shared.clone()));
        host.spawn(duplicates::watch(shared.clone()));
        let noting = shared.clone();
        host.spawn(async move { formats::keep(&noting.formats, disk).await });
        let submitter = Submitter::new(shared.clone());
        Ok(Self {
            shared,
            submitter,
            readers: Arc::default(),
            attesters: Arc::default(),
            leased: Arc::default(),
            under_way: Arc::new(Shares::new(SHARE_KIB)),
        })
    }

    /// Where the node's part in the directory runs, apart from the threads that move data.
    pub fn host(&self) -> &Host {
        &self.shared.host
    }

    /// The pool that this node belongs to.
    pub fn pool(&self) -> PoolId {
        self.shared.config.pool
    }

    /// Puts no more questions to these nodes, unless one leads.
    pub fn set_slow_nodes(&self, nodes: Vec<NodeId>) {
        self.readers.lock().slow = nodes;
    }

    /// Logs a command, and returns what applying it gave. It follows the leader wherever that moves,
    /// and waits while the directory is `Busy`, so the command may be applied more than once.
    pub async fn submit(
        &self,
        command: Command,
        within: impl Into<Timeout>,
    ) -> Result<Result<Applied>, NoAnswer> {
        let (caller, started, within) = (Caller::of_this_task(), Instant::now(), within.into());
        let reporter = match command {
            Command::Missing { node, .. } | Command::Found { node, .. } => {
                Some((node, self.instance()))
            }
            _ => None,
        };
        let (allowance, kind) = (first_allowance(&command), Kind::of(&command));
        let submission = Submission { reporter, ..Submission::new(caller, command, allowance) };
        let record_bytes = submission.record.len();
        if record_bytes > MAX_COMMAND_BYTES {
            let size_mib = record_bytes >> 20;
            return Ok(Err(Error::bad_value(format!(
                "this change makes a record of {size_mib} MiB, which is too large; split it"
            ))));
        }
        let way = self.submitter.choose_way(kind, &submission);
        let _share = match way {
            Way::Alone { .. } => {
                let memory_bytes = COMMAND_EXPANSION * record_bytes;
                self.wait_for_share(caller, memory_bytes, COMMAND_ANSWER_KIB, within).await?
            }
            Way::Grouped(_) => None,
        };
        let (mut busy_since, mut pause) = (None, Duration::ZERO);
        loop {
            let (left, submission) = (within.since(started), submission.clone());
            let reply = match way {
                Way::Alone { .. } => {
                    let request = self.shared.request(Call::Submit(submission));
                    call_leader(&self.shared, request, Duration::ZERO, left).await
                }
                Way::Grouped(queue) => self.submitter.send_in_group(queue, submission, left).await,
            };
            let was_busy = !pause.is_zero();
            let why = match reply {
                Ok(Reply::Applied(Ok(Applied::Busy)) | Reply::Declined { .. }) => {
                    pause = (2 * pause).clamp(FIRST_BUSY_PAUSE, MAX_BUSY_PAUSE);
                    let first = *busy_since.get_or_insert_with(Instant::now);
                    if within.since(started).allows_repeat(first, pause) {
                        sleep(pause).await;
                        continue;
                    }
                    "a large batch or sweep is still being published; try again".into()
                }
                Ok(Reply::Applied(applied)) => return Ok(applied),
                Ok(_) => mismatch().to_string(),
                Err(silence) if was_busy => silence.why,
                Err(silence) => return Err(silence),
            };
            return Err(NoAnswer { maybe_logged: true, why });
        }
    }

    /// Asks a question. `Unavailable` if no voter answers in time.
    pub async fn ask(
        &self,
        query: Query,
        fresh: Freshness,
        within: impl Into<Timeout>,
    ) -> Result<Answer> {
        // The whole membership of a large pool takes its leader as long as a hundred commits.
        let query = match (query, *self.leased.lock()) {
            (Query::Membership, Some(incarnation)) => {
                let since = self.shared.view.lock().membership.changed;
                Query::MembershipChanges { node: self.shared.config.node, incarnation, since }
            }
            (query, _) => query,
        };
        let reader = match fresh {
            // Only the leader knows who holds old versions.
            Freshness::AtLeast(version) if query != Query::Status => self.reader_with(version),
            _ => None,
        };
        self.query(query, (fresh, reader), Duration::ZERO, within.into()).await
    }

    /// As [`ask`](Self::ask), for a question whose answer is much work. A follower gives it, once it has
    /// caught up. For the newest answer that takes one more round trip, to get the leader's read index.
    pub async fn ask_follower(
        &self,
        query: Query,
        fresh: Freshness,
        within: impl Into<Timeout>,
    ) -> Result<Answer> {
        let (started, within) = (Instant::now(), within.into());
        let version = match fresh {
            Freshness::AtLeast(version) => version,
            Freshness::Newest if Bug::NoReadIndex.is_planted() => Version(0),
            Freshness::Newest => match self.ask(Query::Version, fresh, within).await? {
                Answer::Version(version) => version,
                _ => return Err(mismatch()),
            },
        };
        let reader = self.readers.lock().choose_any(&self.shared);
        let fresh = Freshness::AtLeast(version);
        self.query(query, (fresh, reader), Duration::ZERO, within.since(started)).await
    }

    /// As [`ask`](Self::ask), but the voter holds the question for up to a second while its answer
    /// is *Pending*.
    pub async fn watch(
        &self,
        query: Query,
        at_least: Version,
        within: impl Into<Timeout>,
    ) -> Result<Answer> {
        let within = within.into();
        let (fresh, hold) = (Freshness::AtLeast(at_least), MAX_HOLD.min(within.least() / 2));
        let asked = self.query(query, (fresh, self.reader_with(at_least)), hold, within);
        Caller::of_this_task().waiting().run(asked).await
    }

    /// Waits for `work`, which waits for other calls to the directory. `None` if the time is over first.
    pub async fn wait_for<T>(&self, work: impl Future<Output = T>, within: Timeout) -> Option<T> {
        within.run(&self.shared, work).await
    }

    /// Renews the node's lease with the leader.
    pub async fn heartbeat(&self, beat: Heartbeat, within: Duration) -> Result<HeartbeatReply> {
        let sent_at = Instant::now();
        let request = |term| self.shared.request(Call::Heartbeat { beat: beat.clone(), term });
        let reply = call_leader_of_term(&self.shared, request, Duration::ZERO, within.into()).await;
        let Reply::Heartbeat(mut reply) = reply.map_err(|it| Error::unavailable(it.why))? else {
            return Err(mismatch());
        };
        *self.leased.lock() = reply.alive.then_some(beat.incarnation);
        if reply.alive {
            self.shared.histories.lock().renewed_at = Some(sent_at);
        }
        reply.membership = reply.membership.map(|news| self.merge_membership(news, reply.alive));
        Ok(reply)
    }

    /// Gives the operator's word to a directory that has stopped, and returns once it runs.
    /// `Unavailable`, with the remedy, unless the voters that answer must hold every confirmed commit.
    pub async fn resume(&self, word: Resume) -> Result<Resumed> {
        resume::resume(&self.shared, &word).await
    }

    /// Lets a rebuild go on without these members, and returns once a directory runs. `BadValue`
    /// unless they are exactly the silent ones.
    pub async fn accept_rebuild(&self, destroyed: BTreeSet<NodeId>) -> Result<Accepted> {
        accept::accept(&self.shared, destroyed).await
    }

    /// Turns down a move of a node that is unknown or still runs, or to another node's address.
    pub async fn check_move(&self, node: NodeId, address: &str, within: Duration) -> Result<()> {
        self.ask(Query::Membership, Freshness::Newest, within).await?;
        let members = self.last_membership().members;
        let Some(member) = members.get(&node) else {
            return Err(Error::not_found(format!(
                "this pool has no node {node}; see `saltpan status`"
            )));
        };
        if member.address == address {
            return Ok(());
        }
        let is_there =
            |other: &Member| other.address == address && other.state != NodeState::Drained;
        if let Some((other, _)) = members.iter().find(|(_, other)| is_there(other)) {
            return Err(Error::bad_value(format!(
                "{address} is node {other}'s address; move or drain that node first"
            )));
        }
        match timeout(POLL_TIMEOUT, self.shared.poll(&member.address)).await {
            Ok(Ok(report)) if report.sender.node == node => Err(Error::bad_value(format!(
                "node {node} still runs at {}; stop it first",
                member.address
            ))),
            _ => Ok(()),
        }
    }

    /// Returns once the addresses that are on record now would outlast a power cut.
    pub async fn save_addresses(&self, within: Duration) -> Result<()> {
        self.ask(Query::Membership, Freshness::Newest, within).await?;
        moves::save_on_voters(&self.shared, within).await
    }

    /// The members that have lately called from other addresses than those on record.
    pub fn misplaced_callers(&self) -> Vec<(NodeId, String)> {
        self.shared.misplaced_callers()
    }

    /// The number that tells this process from others with the same node id.
    pub fn instance(&self) -> u64 {
        self.shared.instance()
    }

    /// The incarnation that this process's next `Join` must end. Ask for the newest membership first. If
    /// another process is this node, it never returns, and [`Self::duplicate`] does.
    pub async fn prepare_join(&self) -> Incarnation {
        duplicates::prepare_join(&self.shared).await
    }

    /// Returns once another process has turned out to be this node. The caller must then exit.
    pub async fn duplicate(&self) -> DuplicateNode {
        loop {
            let lost = self.shared.claim_decided.notified();
            if let Some(address) = self.shared.with_claim(|claim| claim.lost_to().map(Into::into)) {
                return DuplicateNode { node: self.shared.config.node, address };
            }
            lost.await;
        }
    }

    /// Fails if this release cannot run in a pool of this format, and then [`Self::refused`] returns.
    pub fn check_release(&self, format: PoolFormat) -> Result<()> {
        Release::own().check_fits(format).inspect_err(|why| self.shared.formats.refuse(why.clone()))
    }

    /// Returns once this release has turned out not to fit the pool. The caller must then exit.
    pub async fn refused(&self) -> Error {
        self.shared.formats.until_refused().await
    }

    /// No release that lacks this format starts on this node's flash.
    pub fn noted_format(&self) -> Format {
        self.shared.formats.noted()
    }

    /// Returns once that is the format which the pool is known to require.
    pub async fn await_noted_format(&self) {
        self.shared.formats.until_noted().await
    }

    /// This node's part in keeping the directory.
    pub fn role(&self) -> Role {
        self.shared.replica.lock().role
    }

    /// If the directory has been rebuilt: the first incarnation since, and the date in seconds.
    pub fn last_rebuild(&self) -> Option<(Incarnation, u64)> {
        let view = self.shared.view.lock();
        let unix_time_s = view.voter_set.lineage.rebuilt_at_s()?;
        Some((Incarnation(view.committed.epoch_start()), unix_time_s))
    }

    /// Whether an incarnation began after more rebuilds than this node's history has had.
    pub fn is_of_later_rebuild(&self, incarnation: Incarnation) -> bool {
        incarnation.0 >= self.shared.view.lock().committed.epoch_end()
    }

    /// The members that were last heard with another history of the directory than this node's.
    pub fn members_of_other_histories(&self) -> Vec<NodeId> {
        let view = self.shared.view.lock();
        self.shared.histories.lock().rival_members(&view)
    }

    /// The newest membership that this node has seen, also before its last restart.
    pub fn last_membership(&self) -> Membership {
        self.shared.view.lock().membership.clone()
    }

    fn reader_with(&self, version: Version) -> Option<String> {
        self.readers.lock().choose(&self.shared, version)
    }

    /// Asks the replica at the address `reader`, and the leader if there is none or that one fails.
    async fn query(
        &self,
        query: Query,
        (freshness, reader): (Freshness, Option<String>),
        hold: Duration,
        within: Timeout,
    ) -> Result<Answer> {
        let started = Instant::now();
        let hold_ms = hold.as_millis() as u32;
        let caller = Caller::of_this_task();
        let is_awaited = freshness == Freshness::Newest && is_worth_attesters(&query);
        let attested = is_awaited.then(|| self.attesters.choose(&self.shared)).flatten();
        let attested = attested.map(|it| (it, query.clone()));
        let request = self.shared.request(Call::Ask { caller, query, freshness, hold_ms });
        let memory_bytes = QUERY_EXPANSION * request.head.len();
        let share = self.wait_for_share(caller, memory_bytes, QUERY_ANSWER_KIB, within).await;
        let _share = share.map_err(|silence| Error::unavailable(silence.why))?;
        if let Some((attested, query)) = attested {
            let call = Call::AskAttested { caller, query, attested: attested.clone() };
            let of_leader = self.ask_leader(self.shared.request(call), hold, within);
            let reply = self.attesters.confirm(&self.shared, &attested, of_leader);
            if let Some(Reply::Answered(answer)) = Box::pin(reply).await? {
                return self.learn_from(answer);
            }
        }
        if let Some(reader) = reader {
            let call = self.shared.call(&reader, Lane::Control, request.clone());
            let limit = hold + READER_TIMEOUT.min(within.least() / 2);
            match timeout(limit, call).await {
                Ok(Ok(Reply::Answered(answer))) => return self.learn_from(answer),
                _ => self.readers.lock().avoid(),
            }
        }
        match self.ask_leader(request, hold, within.since(started)).await? {
            Reply::Answered(answer) => self.learn_from(answer),
            _ => Err(mismatch()),
        }
    }

    async fn wait_for_share(
        &self,
        caller: Caller,
        memory_bytes: usize,
        answer_kib: u64,
        within: Timeout,
    ) -> Result<Option<Permit>, NoAnswer> {
        // Waiters are idle for most of their time, and the engine bounds their number.
        let Caller::User(uid) = caller else { return Ok(None) };
        let share = self.under_way.take(caller, weight_kib(memory_bytes, answer_kib, SHARE_KIB));
        within.run(&self.shared, share).await.ok_or_else(|| NoAnswer {
            maybe_logged: false,
            why: format!(
                "user {uid} has too many calls waiting for the directory; make fewer at once, or see `saltpan status`"
            ),
        })
    }

    async fn ask_leader(&self, request: Message, hold: Duration, within: Timeout) -> Result<Reply> {
        let reply = call_leader(&self.shared, request, hold, within).await;
        reply.map_err(|NoAnswer { why, .. }| Error::unavailable(why))
    }

    /// A node that is alive is sent only the members that have changed since the membership that
    /// its heartbeat named. It had that one from here, so the last one here is at least as new.
    fn merge_membership(&self, news: Membership, is_alive: bool) -> Membership {
        self.shared.learn_members(&news, if is_alive { Members::Changed } else { Members::All });
        self.last_membership()
    }

    fn learn_from(&self, answer: Result<Answer>) -> Result<Answer> {
        match answer? {
            Answer::MembershipChanges(news) => {
                Ok(Answer::Membership(self.merge_membership(news, true)))
            }
            Answer::Membership(membership) => {
                self.shared.learn_membership(&membership);
                Ok(Answer::Membership(membership))
            }
            answer => Ok(answer),
        }
    }
}

/// Under load, one of the leader's rounds serves the batches of many nodes with fewer messages.
fn is_worth_attesters(query: &Query) -> bool {
    const FEW: usize = 4;
    let is_small = matches!(query, Query::Begin(begins) if begins.len() <= FEW);
    is_small || matches!(query, Query::Array { .. })
}

fn mismatch() -> Error {
    Error::unavailable("the leader answered another question; run one saltpan on all nodes")
}
