//! The engine's front door.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use saltpan_consensus::{Control, NoAnswer, Timeout};
use saltpan_flash::ShardStore;
use saltpan_proto::directory::{
    Answer, Applied, Command, DrainMode, LockOwner, Maintenance, Query, Unpublished,
};
use saltpan_proto::external::{Dependent, Keeper};
use saltpan_proto::history::{History, MAX_HISTORIES};
use saltpan_proto::job::{JobQuery, JobRecord};
use saltpan_proto::local::MAX_ACCESSES;
use saltpan_proto::old_files::OldFile;
use saltpan_proto::receipts::{ReceiptPage, ReceiptQuery};
use saltpan_proto::recovery::{Accepted, Resume, Resumed, check_address};
use saltpan_proto::release::{Format, Gate};
use saltpan_proto::schedule::{ScheduleInfo, ScheduleKey};
use saltpan_proto::share::Limit;
use saltpan_proto::share::Payer;
use saltpan_proto::status::{LockCursor, LockPage, PoolStatus};
use saltpan_proto::{
    Access, ArrayId, ArrayInfo, ArrayListing, CatalogChange, Declared, Doubt, Error, ErrorKind,
    Expected, GroupInfo, Index, Intent, NodeId, Outcome, Page, PinnedArray, Result, Revision,
    SeriesId, SnapshotSummary, TreePage, TxnId, User, Version, check_name, check_name_length,
    check_ranges,
};
use saltpan_runtime::{Archives, Counter, Host, Network, Service};
use tokio::time::{Instant, sleep, timeout};

use crate::calls::{Backoff, unexpected, unpack};
use crate::external::StagingHandler;
use crate::maintenance::collect_stores::collect_for_ever;
use crate::maintenance::{absences, drain_room};
use crate::membership::{Issued, Job, dial_back, keep_lease, links, refresh_membership};
use crate::node::{DIRECTORY_TIMEOUT, Node};
use crate::programs::Programs;
use crate::shards::{PeerHandler, Sources, peer, rereads};
use crate::slowness::watch::watch;
use crate::transaction::attempts::{self, AttemptMember};
use crate::transaction::live_holders::await_protected;
use crate::transaction::returning::{self, ReturnedReaders};
use crate::transaction::unsaved::{self, UnsavedSteps};
use crate::{
    BeginRequest, Config, Handover, Transaction, Unclaimed, maintenance, status, transaction,
};
use saltpan_proto::job::JobAttempt;

/// How often a question is asked again while a batch is being published.
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// The pause before a change to the catalog that had no room is sent again.
const ROOM_PAUSE: Duration = Duration::from_millis(200);
/// The end of such a change's time is kept for getting the directory's last word.
const LAST_WORD: Duration = Duration::from_millis(1500);

/// One node's part in the pool. Clones share it.
#[derive(Clone)]
pub struct Engine(Arc<Node>, Arc<ReturnedReaders>);

/// The right to make one catalog change, under an id that is known beforehand.
pub struct Ticket {
    job: Job,
    user: User,
}

impl Ticket {
    /// The id by which to ask for the change's outcome.
    pub fn id(&self) -> TxnId {
        self.job.id()
    }
}

impl Engine {
    /// Starts serving shards, and joins the pool in the background.
    pub fn start(
        host: Host,
        network: Arc<dyn Network>,
        control: Control,
        store: ShardStore,
        config: Config,
    ) -> Self {
        Self::start_after(host, network, control, store, config, None).0
    }

    /// [`Self::start`], with what the last process has left if it stopped cleanly. Also gives the
    /// ranges of that process's programs, which last until they are dropped.
    pub fn start_after(
        host: Host,
        network: Arc<dyn Network>,
        control: Control,
        store: ShardStore,
        config: Config,
        handover: Option<Handover>,
    ) -> (Self, Vec<Unclaimed>) {
        let node = Arc::new(Node::new(host, network, control, store, config));
        let handover = handover.unwrap_or_default();
        if !handover.is_complete {
            returning::await_programs(&node);
        }
        let spilled = handover.spilled_shards();
        let readers = Arc::<ReturnedReaders>::default();
        let unclaimed = handover.restore(&node, &readers);
        node.network.serve(Service::Engine, Arc::new(PeerHandler(node.clone())));
        node.network.serve(Service::Unsaved, Arc::new(unsaved::Server(node.clone())));
        node.host.spawn(node.residents.clone().keep_within_limit());
        node.network.serve(Service::Staging, Arc::new(StagingHandler(node.clone())));
        node.host.spawn(keep_lease(node.clone()));
        if node.config.avoids_slow_nodes {
            node.host.spawn(watch(node.clone()));
        }
        maintenance::start(&node, &spilled);
        (Self(node, readers), unclaimed)
    }

    /// Describes some transactions for the next process, each with the name of its first range and its
    /// program's process. They must take no more calls, and must not be dropped.
    pub async fn hand_over(&self, all: &[((TxnId, u32), u32, &Transaction)]) -> Handover {
        Handover::of(&self.0, all).await
    }

    /// Waits until the node is in service, and fails if the directory has been rebuilt since `from` began.
    pub async fn check_same_history(&self, from: TxnId) -> Result<()> {
        returning::check_same_history(&self.0, from).await
    }

    /// Begins again what the transaction `from` of an earlier process read, once the node is in service.
    pub async fn read_again(&self, from: TxnId, request: BeginRequest) -> Result<Transaction> {
        let _admitted = attempts::admit(&self.0, request.owner.pid).await?;
        returning::read_again(&self.0, &self.1, from, request).await
    }

    /// Takes over a batch that `user` opened at an earlier process, once the node is in service.
    pub async fn adopt_batch(
        &self,
        batch: TxnId,
        user: &User,
        owner: LockOwner,
    ) -> Result<Transaction> {
        returning::adopt_batch(&self.0, batch, user, owner).await
    }

    /// Waits until the node has joined and reported what it holds.
    pub async fn ready(&self) {
        self.0.lease.ready().await;
    }

    /// Fails if the node is out of service because the others cannot connect to it.
    pub fn check_diallable(&self) -> Result<()> {
        dial_back::problem(&self.0).map_or(Ok(()), |why| Err(Error::unavailable(why)))
    }

    /// For how long the node has had its lease. Fails unless a program could both read and write here.
    pub async fn check_service(&self, uid: u32, pid: u32) -> Result<Duration> {
        let (node, id) = (&self.0, self.node());
        refresh_membership(node).await?;
        transaction::leaving::check_not_leaving(node, uid, pid).await?;
        if node.lease.incarnation().is_none() || !node.roster.serves(id) {
            return Err(Error::unavailable(format!("node {id} is not in service")));
        }
        Ok(node.host.now().saturating_sub(*node.lease.in_service_since.lock()))
    }

    /// This node's number.
    pub fn node(&self) -> NodeId {
        self.0.config.node
    }

    /// This node's tasks, clock and counters.
    pub fn host(&self) -> &Host {
        &self.0.host
    }

    /// How many bytes of stores its programs together may keep back for their end calls. The counter
    /// follows what the node is measured to protect.
    pub fn most_unsent_bytes(&self) -> saltpan_runtime::Counter {
        self.0.throughput.most_unsent_bytes.clone()
    }

    /// This node's connections.
    pub fn network(&self) -> &Arc<dyn Network> {
        &self.0.network
    }

    /// Every node, as this one last heard.
    pub fn membership(&self) -> Arc<saltpan_proto::directory::Membership> {
        self.0.roster.membership()
    }

    /// The other storage nodes that are in service, with their addresses.
    pub fn peers(&self) -> Vec<(NodeId, String)> {
        let membership = self.0.roster.membership();
        let others = membership
            .members
            .iter()
            .filter(|&(&id, member)| id != self.node() && member.takes_shards());
        others.map(|(&id, member)| (id, member.address.clone())).collect()
    }

    /// A node's address, unless it is out of service or has just failed a call.
    pub fn address_if_responsive(&self, node: NodeId) -> Option<String> {
        let roster = &self.0.roster;
        roster
            .address(node)
            .filter(|_| roster.serves(node) && !roster.is_suspect(node, self.0.host.now()))
    }

    /// Notes that what came from these `sources` will be fetched several more times, each within `ttl`
    /// of the last. Its shards are cached on this node's flash, if that is measured to pay.
    pub fn expect_rereads(&self, sources: &Sources, ttl: Duration) {
        rereads::expect(&self.0, sources, ttl);
    }

    /// Begins a transaction, waiting for its locks for as long as it takes. Dropping the future
    /// leaves the queue.
    pub async fn begin(&self, request: BeginRequest) -> Result<Transaction> {
        self.begin_within(request, None).await
    }

    /// [`Self::begin`], but waits in the queue for `lock_wait` at most. Free locks are taken even
    /// if that is zero.
    pub async fn begin_within(
        &self,
        request: BeginRequest,
        lock_wait: Option<Duration>,
    ) -> Result<Transaction> {
        let _admitted = attempts::admit(&self.0, request.owner.pid).await?;
        let leave_queue_at = lock_wait.and_then(|wait| Instant::now().checked_add(wait));
        if let Some(step) = request.batch.filter(|it| it.is_unsaved()) {
            return unsaved::begin(&self.0, step, request, leave_queue_at).boxed().await;
        }
        let reads = request.ranges.iter().any(|range| !range.intent.writes());
        let owner = request.owner;
        let announced = reads.then(|| returning::announce_reader(&self.0)).flatten();
        let transaction = transaction::begin(&self.0, request, leave_queue_at, false).await?;
        if let Some(announced) = announced {
            announced.await;
        }
        transaction.prepare_to_write(owner, leave_queue_at).await;
        Ok(transaction)
    }

    /// Takes a process's word that it is part of this attempt of a job. If only such processes have
    /// transactions here when the node is lost, the end of the attempt frees what they were reading.
    pub fn join_attempt(&self, pid: u32, attempt: JobAttempt) -> Option<AttemptMember> {
        attempts::join(&self.0, pid, attempt)
    }

    /// Looks for peers that this node is cut off from, for its report in `status`. Never returns.
    pub async fn check_links(self) {
        links::check_for_ever(self.0).await
    }

    /// Takes and deletes scheduled snapshots whenever this node leads. Never returns.
    pub async fn keep_schedules(self) {
        let node = self.0.clone();
        maintenance::schedules::keep_for_ever(self, node).await
    }

    /// Keeps every version from now on, in the whole pool, until the result is dropped. Meanwhile the
    /// user `uid` counts as a holder of those that they [pin](Self::pin).
    pub fn hold_versions(&self, uid: u32) -> impl Send + use<> {
        self.0.pins.hold_for_listing(uid)
    }

    /// Keeps a version of some arrays for as long as the transaction lives, which has no ranges. Also
    /// describes each. One that is `None` does not have the version.
    pub async fn pin(
        &self,
        request: crate::PinRequest,
    ) -> Result<(Transaction, Vec<Option<PinnedArray>>)> {
        let _admitted = attempts::admit(&self.0, request.pid).await?;
        transaction::pin_arrays(&self.0, request).await
    }

    /// Opens a batch, which is a transaction with no ranges. Its commit publishes its parts.
    pub async fn begin_batch(&self, user: &User, owner: LockOwner) -> Result<Transaction> {
        transaction::begin_batch(&self.0, user, owner).await
    }

    /// Lets the parts of a user's batch, which was opened at `version`, be steps that are saved together.
    pub fn open_unsaved_steps(&self, uid: u32, batch: TxnId, version: Version) -> UnsavedSteps {
        UnsavedSteps::open(&self.0, uid, batch, version)
    }

    /// Takes over those that the node's last process had open when it stopped cleanly.
    pub fn resume_unsaved_steps(&self, uid: u32, batch: TxnId) -> Option<UnsavedSteps> {
        UnsavedSteps::resume(&self.0, uid, batch)
    }

    /// The memory that the writes of unsaved steps take.
    pub fn unsaved_bytes(&self) -> u64 {
        self.0.residents.bytes()
    }

    /// Sets how much that may be. The rest goes to this node's flash.
    pub fn limit_unsaved_bytes(&self, bytes: u64) {
        self.0.residents.set_limit(bytes);
    }

    /// Room for a temporary: a transaction over `bytes` zeros that goes no further than this
    /// node's flash, and cannot commit.
    pub fn spill(&self, user: &User, bytes: u64) -> Result<Transaction> {
        transaction::begin_spill(&self.0, user, bytes)
    }

    /// Has `status` name a user who was just turned down, for as long as it holds about as much as
    /// `held` says now.
    pub fn note_refusal(&self, uid: u32, limit: Limit, held: &Counter) {
        self.0.refusals.note(uid, limit, held, self.0.host.now());
    }

    /// Sets the archives whose files external extents point at.
    pub fn read_from(&self, archives: Arc<dyn Archives>) {
        let names = self.0.external.archives.get_or_init(|| archives).names();
        names.into_iter().for_each(|it| self.0.host.spawn(collect_for_ever(self.0.clone(), it)));
    }

    /// Sets where this node's status gets its programs from.
    pub fn report_programs_of(&self, programs: impl Programs + 'static) {
        self.0.programs.get_or_init(|| Box::new(programs));
    }

    /// Adds what its flash took before this start, and says what it has taken for each payer in all.
    pub fn written_by(&self, earlier: &[(Payer, u64)]) -> Vec<(Payer, u64)> {
        let mut written = self.0.written_by.lock();
        earlier.iter().for_each(|&(payer, bytes)| *written.entry(payer).or_default() += bytes);
        Vec::from_iter(written.clone())
    }

    /// Changes the catalog.
    pub async fn catalog(&self, user: &User, change: CatalogChange) -> Result<()> {
        self.redeem(self.ticket(user).await?, change, Vec::new()).await.map(drop)
    }

    /// The first half of [`Self::catalog`], for a caller who may not hear the answer.
    pub async fn ticket(&self, user: &User) -> Result<Ticket> {
        Ok(Ticket { job: Job::start_catalog_change(&self.0, user).await?, user: user.clone() })
    }

    /// The second half of [`Self::catalog`]. It is refused unless all is as `expected` when it is applied.
    /// Gives the id of the first array that it has made, if it makes any.
    pub async fn redeem(
        &self,
        ticket: Ticket,
        change: CatalogChange,
        expected: Vec<Expected>,
    ) -> Result<ArrayId> {
        let Ticket { job, user } = ticket;
        change.check_size()?;
        if let CatalogChange::Revise { revision, .. } = &change
            && let Some(hidden) = Unpublished::of(None, Some(revision))
        {
            Box::pin(await_protected(&self.0, &hidden, self.0.roster.roll_call.now())).await?;
        }
        let fresh_id = ArrayId(self.0.host.random());
        let txn = job.id();
        let command = if expected.is_empty() {
            Command::Catalog { txn, user, change, fresh_id }
        } else {
            Revision { expected: expected.clone(), ..Revision::default() }.check()?;
            Command::CatalogIf { txn, user, change, fresh_id, expected }
        };
        let (mut answer, deadline) = self.submit_change(&command, DIRECTORY_TIMEOUT).await;
        let left = || deadline.saturating_duration_since(Instant::now());
        while let Ok(Ok(Applied::AwaitsCollection(refusal))) = answer {
            // A copy of the command may still land, so only the directory can say that it failed.
            let next = match left() > LAST_WORD + ROOM_PAUSE {
                true => {
                    sleep(ROOM_PAUSE).await;
                    command.clone()
                }
                false => Command::Refuse { txn: job.id() },
            };
            answer = match self.submit_change(&next, left().max(LAST_WORD)).await.0 {
                Ok(Ok(Applied::Outcome(Outcome::Refused))) => return Err(refusal),
                Ok(applied) => Ok(applied),
                Err(_) => return Err(Error::outcome_unknown(job.id())),
            };
        }
        match answer {
            Ok(Ok(_)) => {
                job.mark_committed();
                Ok(fresh_id)
            }
            Ok(Err(Error { kind: ErrorKind::Refused, reason: None, message: why, .. })) => {
                Err(Error::unavailable(why))
            }
            Ok(Err(error)) => Err(error),
            Err(silence) if silence.maybe_logged => Err(Error::outcome_unknown(job.id())),
            Err(silence) => Err(Error::unavailable(silence.why)),
        }
    }

    /// A large snapshot takes many entries, and its time starts again with each. Gives the last
    /// answer, and the deadline that that had.
    async fn submit_change(
        &self,
        command: &Command,
        mut within: Duration,
    ) -> (Result<Result<Applied>, NoAnswer>, Instant) {
        loop {
            let deadline = Instant::now() + within;
            match self.0.control.submit(command.clone(), Timeout::unless_queued(within)).await {
                Ok(Ok(Applied::Staged(_))) => {}
                Ok(Ok(Applied::Queued)) => sleep(ROOM_PAUSE).await,
                answer => return (answer, deadline),
            }
            within = DIRECTORY_TIMEOUT;
        }
    }

    /// The array of this name, now.
    pub async fn array(&self, name: &str) -> Result<ArrayInfo> {
        check_name(name)?;
        unpack!(self.0.ask(Query::Array { name: name.into() }).await?, Answer::Array(it) => it)
    }

    /// The group of this name, now.
    pub async fn group(&self, name: &str) -> Result<GroupInfo> {
        check_name(name)?;
        unpack!(self.0.ask(Query::Group { name: name.into() }).await?, Answer::Group(it) => it)
    }

    /// A page of arrays and groups, now.
    pub async fn arrays(&self, listing: ArrayListing) -> Result<TreePage> {
        let names = [&listing.snapshot, &listing.after].into_iter().flatten();
        names.chain([&listing.prefix]).try_for_each(|name| check_name_length(name))?;
        unpack!(self.0.ask(Query::Arrays(listing)).await?, Answer::Arrays(arrays) => arrays)
    }

    /// See [`Query::Accesses`].
    pub async fn accesses(
        &self,
        arrays: Vec<ArrayId>,
        version: Version,
        is_kept: bool,
    ) -> Result<Vec<Vec<Access>>> {
        if arrays.len() > MAX_ACCESSES {
            return Err(Error::bad_value(format!("ask about at most {MAX_ACCESSES} arrays")));
        }
        unpack!(self.0.ask(Query::Accesses { arrays, version, is_kept }).await?, Answer::Accesses(it) => it)
    }

    /// See [`Query::Shared`].
    pub async fn is_shared(
        &self,
        user: &User,
        arrays: [(ArrayId, Version); 2],
        bytes: std::ops::Range<u64>,
    ) -> Result<bool> {
        let query = Query::Shared { user: user.clone(), arrays, bytes };
        unpack!(self.0.ask(query).await?, Answer::Shared(it) => it)
    }

    /// Looks for what rests on some files or folders, among the next few series `after` one. Also says after
    /// which to go on, if there are more.
    pub async fn find_dependent(
        &self,
        paths: &[String],
        files: &[OldFile],
        after: Option<SeriesId>,
    ) -> Result<(Option<Dependent>, Option<SeriesId>)> {
        crate::external::find_dependent(&self.0, paths, files, after).await
    }

    /// Some of the snapshots and other arrays that need the users' files on which a name rests.
    pub async fn other_keepers(&self, name: &str) -> Result<Vec<Keeper>> {
        crate::external::other_keepers(&self.0, name).await
    }

    /// See [`Query::Doubts`].
    pub async fn doubts(&self, after: u64) -> Result<Vec<Doubt>> {
        unpack!(self.0.ask(Query::Doubts { after }).await?, Answer::Doubts(it) => it)
    }

    /// See [`Query::Givers`].
    pub async fn givers(&self, uid: u32) -> Result<Vec<(u32, Version)>> {
        unpack!(self.0.ask(Query::Givers { uid }).await?, Answer::Givers(it) => it)
    }

    /// See [`Query::HeldForms`]. There are none until the upgrade from release 0.4 is finalized.
    pub async fn held_forms(
        &self,
        since: Version,
        after: Option<(ArrayId, Option<u32>)>,
    ) -> Result<Vec<saltpan_proto::directory::HeldForm>> {
        if !self.membership().format.allows(Gate::HeldFormsQuery) {
            return Ok(Vec::new());
        }
        let answer =
            crate::transaction::retry(|| self.0.ask(Query::HeldForms { since, after })).await?;
        unpack!(answer, Answer::HeldForms(it) => it)
    }

    /// See [`Query::Histories`].
    pub async fn histories(
        &self,
        user: &User,
        arrays: Vec<ArrayId>,
    ) -> Result<Vec<Result<History>>> {
        if arrays.len() > MAX_HISTORIES {
            return Err(Error::bad_value(format!("ask about at most {MAX_HISTORIES} arrays")));
        }
        let query = Query::Histories { user: user.clone(), arrays };
        unpack!(self.0.ask(query).await?, Answer::Histories(it) => it)
    }

    /// See [`Query::Receipts`]. `None` until the upgrade from release 0.4 is finalized.
    pub async fn receipts(&self, user: &User, query: ReceiptQuery) -> Result<Option<ReceiptPage>> {
        if !self.membership().format.allows(Gate::Receipts) {
            return Ok(None);
        }
        let query = Query::Receipts { user: user.clone(), query };
        unpack!(self.0.ask(query).await?, Answer::Receipts(it) => Some(it))
    }

    /// See [`Query::DayOld`]. It is 0 until the upgrade from release 0.4 is finalized.
    pub async fn day_old_version(&self) -> Result<Version> {
        if !self.membership().format.allows(Gate::Receipts) {
            return Ok(Version(0));
        }
        unpack!(self.0.ask(Query::DayOld).await?, Answer::DayOld(it) => it)
    }

    /// A page of the schedules of snapshots, from after this one.
    pub async fn schedules(&self, after: Option<ScheduleKey>) -> Result<Page<ScheduleInfo>> {
        after.iter().try_for_each(|(_, prefix)| check_name_length(prefix))?;
        let answer = self.0.ask(Query::Schedules { after }).await?;
        let Page { items, is_last } = unpack!(answer, Answer::Schedules(it) => it)?;
        Ok(Page { items: items.into_iter().map(|(_, it)| it).collect(), is_last })
    }

    /// See [`Query::Purged`].
    pub async fn purged(&self, snapshot: String, after: String) -> Result<Vec<String>> {
        check_name_length(&snapshot).and(check_name_length(&after))?;
        unpack!(self.0.ask(Query::Purged { snapshot, after }).await?, Answer::Purged(it) => it)
    }

    /// A page of the named snapshots, from after this name.
    pub async fn snapshots(&self, after: Option<String>) -> Result<Page<SnapshotSummary>> {
        after.as_deref().map_or(Ok(()), check_name_length)?;
        unpack!(self.0.ask(Query::Snapshots { after }).await?, Answer::Snapshots(it) => it)
    }

    /// The final word on a transaction. Asking refuses one that is still undecided. A read-only
    /// transaction has nothing to refuse, and counts as committed.
    pub async fn outcome(&self, user: &User, txn: TxnId) -> Result<Outcome> {
        if txn.is_unsaved() {
            return Err(Error::bad_value(format!(
                "{txn} belongs to a loop with `save_every`, and has no outcome of its own; \
                 `saltpan job` says which steps are saved"
            )));
        } else if txn.is_read_only() {
            return Ok(Outcome::Committed);
        }
        if !user.operator {
            self.check_may_refuse(user, txn).await?;
        }
        let answer = self.0.submit(Command::Refuse { txn }).await;
        // A directory that was forced to go on calls the commits that it lacks refused, or unknown.
        if matches!(
            answer,
            Ok(Applied::Outcome(Outcome::Refused)) | Err(Error { kind: ErrorKind::NotFound, .. })
        ) {
            self.0.ask(Query::Accepted { uid: user.uid }).await?;
        }
        unpack!(answer?, Applied::Outcome(outcome) => outcome)
    }

    /// Whether a transaction may still commit. Unlike [`Self::outcome`], asking changes nothing.
    pub async fn is_undecided(&self, txn: TxnId) -> Result<bool> {
        match self.0.ask(Query::Outcome { txn }).await {
            Err(Error { kind: ErrorKind::NotFound, .. }) => Ok(false),
            answer => Ok(matches!(answer?, Answer::Pending)),
        }
    }

    /// Ids can be guessed, and only a transaction's own node knows whose it is. Silence proves
    /// nothing, since the asker may be its cause. A node that stays silent loses its lease, which
    /// decides the transaction, and then anyone may ask. The directory knows whose a batch is, so its
    /// user can free its locks without waiting for a node that has died.
    async fn check_may_refuse(&self, user: &User, txn: TxnId) -> Result<()> {
        const ANSWER_WITHIN: Duration = Duration::from_secs(1);
        /// A dead or frozen node's transactions are decided within this.
        const WITHIN: Duration = Duration::from_secs(10);
        let give_up = Instant::now() + WITHIN;
        let mut backoff = Backoff::new();
        loop {
            match timeout(ANSWER_WITHIN, peer::whose(&self.0, txn)).await.ok().flatten() {
                Some(Issued::NotYet) => {
                    let problem = format!("no transaction {txn} has begun; check the id");
                    return Err(Error::not_found(problem));
                }
                Some(Issued::To(uid)) if uid != Some(user.uid) => {
                    return Err(Error::permission_denied(format!(
                        "transaction {txn} is someone else's, and asking would refuse it; ask once it has ended"
                    )));
                }
                Some(Issued::To(_) | Issued::Ended) => return Ok(()),
                Some(Issued::InAnotherLife) | None => {}
            }
            if let Answer::BatchUser(Some((uid, _))) = self.0.ask(Query::BatchUser { txn }).await?
                && uid == user.uid
            {
                return Ok(());
            }
            if let Answer::Outcome(_) = self.0.ask(Query::Outcome { txn }).await? {
                return Ok(());
            } else if Instant::now() >= give_up {
                return Err(Error::unavailable(format!(
                    "node {} does not say whose transaction {txn} is; ask again, or on that node",
                    txn.node
                )));
            }
            backoff.wait().await;
        }
    }

    /// Waits until a commit later than `since` has written to the range, and gives a version that
    /// has it. Drop the future to give up.
    pub async fn wait_for_change(
        &self,
        user: &User,
        array: ArrayId,
        index: Index,
        mut since: Version,
    ) -> Result<Version> {
        /// A waiter rides out a restart of the directory, not its end.
        const WITHIN: Timeout = Timeout::unless_queued(Duration::from_secs(30));
        check_ranges([&Declared { array, intent: Intent::Read(index.clone()) }].into_iter())?;
        loop {
            let query = Query::Changed { user: user.clone(), array, index: index.clone(), since };
            let _place = self.0.waiting.enter(user.uid).await;
            // A voter that lags may not have heard of the array yet.
            let at_least = since.max(self.0.pins.newest_known());
            match self.0.control.watch(query.clone(), at_least, WITHIN).await {
                // The directory knows exactly only where the recent commits wrote.
                Ok(Answer::Pending) => since = at_least,
                Ok(Answer::Publishing) => {}
                Ok(Answer::Changed(version)) => return Ok(version),
                Ok(other) => return Err(unexpected(other)),
                Err(error @ Error { kind: ErrorKind::Unavailable, reason: None, .. }) => {
                    return Err(error);
                }
                // The voter may be wrong, so only the newest state's error counts.
                Err(_) => drop(self.0.ask(query.clone()).await?),
            }
        }
    }

    /// As [`Engine::wait_for_change`], but only for the commits that have returned by now.
    /// It waits for a batch that is being published to the array.
    pub async fn find_change(
        &self,
        user: &User,
        array: ArrayId,
        index: Index,
        since: Version,
    ) -> Result<Option<Version>> {
        let query = Query::Changed { user: user.clone(), array, index, since };
        loop {
            match self.0.ask(query.clone()).await? {
                Answer::Pending => return Ok(None),
                Answer::Changed(version) => return Ok(Some(version)),
                Answer::Publishing => tokio::time::sleep(LOOK_EVERY).await,
                other => return Err(unexpected(other)),
            }
        }
    }

    /// Whether any byte of a range has been written, if only with a zero. It may say yes wrongly.
    pub async fn is_written(&self, user: &User, array: ArrayId, index: Index) -> Result<bool> {
        check_ranges([&Declared { array, intent: Intent::Read(index.clone()) }].into_iter())?;
        let query = Query::Written { user: user.clone(), array, index };
        loop {
            let _place = self.0.waiting.enter(user.uid).await;
            match self.0.ask(query.clone()).await? {
                Answer::Written(is_written) => return Ok(is_written),
                Answer::Publishing => tokio::time::sleep(LOOK_EVERY).await,
                other => return Err(unexpected(other)),
            }
        }
    }

    /// The pool's health, with a fresh report from every node that answers.
    pub async fn status(&self) -> PoolStatus {
        status::gather(&self.0).await
    }

    /// A page of the locks that are held or waited for.
    pub async fn locks(&self, from: LockCursor) -> Result<LockPage> {
        unpack!(self.0.ask(Query::Locks { from }).await?, Answer::Locks(page) => page)
    }

    /// The records that the nodes have of `user`'s jobs, or for an operator of anyone's.
    pub async fn jobs(&self, user: &User, name: Option<String>) -> Vec<JobRecord> {
        status::gather_jobs(&self.0, JobQuery { uid: (!user.operator).then_some(user.uid), name })
            .await
    }

    /// Starts a drain that waits for the node's programs.
    pub async fn drain(&self, user: &User, node: NodeId) -> Result<()> {
        self.drain_in(DrainMode::Wait, user, node).await
    }

    /// Starts draining a node, or makes its drain stricter.
    pub async fn drain_in(&self, mode: DrainMode, user: &User, node: NodeId) -> Result<()> {
        if user.operator {
            drain_room::check(&self.0, node).await?;
        }
        self.change_member(Command::Drain { node, mode, user: user.clone() }).await
    }

    /// Puts a draining or drained node back in service.
    pub async fn undrain(&self, user: &User, node: NodeId) -> Result<()> {
        self.change_member(Command::Undrain { node, user: user.clone() }).await
    }

    /// Holds back the repair of these nodes' shards, or with 0 ends that.
    pub async fn hold(&self, user: &User, nodes: Vec<NodeId>, for_s: u32) -> Result<()> {
        if !user.operator {
            return Err(Error::permission_denied("only an operator may hold back repair"));
        } else if for_s > 0 {
            absences::check_hold(&self.0, &nodes).await?;
        }
        self.change_member(Command::Hold { nodes, for_s, user: user.clone() }).await
    }

    /// Lets a rebuild go on without these members, and returns once a directory runs.
    pub async fn accept_rebuild(&self, user: &User, destroyed: Vec<NodeId>) -> Result<Accepted> {
        if !user.operator {
            return Err(Error::permission_denied("only an operator may accept a rebuild"));
        }
        self.0.control.accept_rebuild(destroyed.into_iter().collect()).await
    }

    /// Lets a directory that has stopped go on, and returns once it runs.
    pub async fn resume(&self, user: &User, word: Resume) -> Result<Resumed> {
        if !user.operator {
            return Err(Error::permission_denied("only an operator may resume the pool"));
        }
        self.0.control.resume(word).await
    }

    /// Records a stopped node's new address.
    pub async fn move_node(&self, user: &User, node: NodeId, address: String) -> Result<()> {
        if !user.operator {
            return Err(Error::permission_denied("only an operator may move a node"));
        }
        check_address(&address)?;
        self.0.control.check_move(node, &address, DIRECTORY_TIMEOUT).await?;
        self.change_member(Command::Maintenance(Maintenance::Move { node, address })).await?;
        self.0.control.save_addresses(DIRECTORY_TIMEOUT).await
    }

    /// Lets the pool use the newest format that its nodes know, and gives that. See [`Upgrade`].
    ///
    /// [`Upgrade`]: saltpan_proto::release::Upgrade
    pub async fn finalize(&self, user: &User, without: Vec<NodeId>) -> Result<Format> {
        crate::upgrade::finalize(&self.0, user, without).await
    }

    /// These commands have no id to ask about, but can be given twice.
    async fn change_member(&self, command: Command) -> Result<()> {
        match self.0.control.submit(command, DIRECTORY_TIMEOUT).await {
            Ok(applied) => applied.map(drop),
            Err(silence) if silence.maybe_logged => Err(Error::unavailable(format!(
                "the request may take effect all the same, so see `saltpan status` or repeat it; {}",
                silence.why
            ))),
            Err(silence) => Err(Error::unavailable(silence.why)),
        }
    }
}
