//! The pool, as a program sees it through its own node.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use saltpan_proto::directory::DrainMode;
use saltpan_proto::local::{BlockGrid, Call, Reply};
use saltpan_proto::recovery::{Accepted, Resume, Resumed};
use saltpan_proto::status::{LockCursor, LockStatus};
use saltpan_proto::team::{Missed, TeamCall, TeamReply};
use saltpan_proto::{ArrayListing, Reason};

use crate::complaints::Complaint;
use crate::connection::{self, Connection};
use crate::guard::{GUARD, Guard, guard};
use crate::interrupt::WaitLimit;
use crate::remote::{Remote, RemoteRange};
use crate::session::Session;
use crate::umask::apply_umask;
use crate::wire::{unexpected, unpack};
use crate::{
    ArrayId, Batch, CatalogChange, Committed, Counters, Declared, Error, ErrorKind, Expected,
    Hints, Index, Intent, NodeId, Outcome, PoolId, PoolStatus, Result, Transaction, TxnId, Version,
    View, locate, wire,
};

/// A running node answers well within this, if only to say that it has no quorum. A call that waits
/// for its turn at the directory may take longer, but the node answers others meanwhile.
const ANSWER_LIMIT: Duration = Duration::from_secs(30);
/// How long after a call's own timeout its node is taken to be frozen.
const TIMEOUT_GRACE: Duration = Duration::from_secs(10);
/// An assignment that is refused later has met a lost node, and repeating it would double the stall.
const REPEAT_WITHIN: Duration = Duration::from_secs(5);

/// How to begin a transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BeginOptions {
    /// Read this version, which something must still hold, instead of the newest.
    pub at: Option<Version>,
    /// How long to wait for locks. The default is for ever.
    pub timeout: Option<Duration>,
    /// Make it a part of the open [`Batch`] with this id.
    pub batch: Option<TxnId>,
    /// Let the commit of one small write take its lock, which saves a log entry. Others may then
    /// begin meanwhile, and the range's shape may be out of date. So use it only as [`Pool::assign`] does.
    pub may_defer_lock: bool,
}

/// A connection to a pool through one of its nodes. Clones share it.
///
/// If the node restarts, calls wait for it, and open transactions that write fail. A forked
/// child cannot use its parent's `Pool`, and connects for itself.
#[derive(Clone)]
pub struct Pool {
    id: PoolId,
    node: NodeId,
    memory_bytes: u64,
    socket: Arc<Path>,
    connection: Connection,
}

/// Runs a begin call, which is its last argument. It may refuse the call, or change its options.
pub type GuardedBegin = fn(
    &Pool,
    &[(Declared, Hints)],
    BeginOptions,
    &dyn Fn(BeginOptions) -> Result<Transaction>,
) -> Result<Transaction>;

static GUARDED_BEGIN: std::sync::OnceLock<GuardedBegin> = std::sync::OnceLock::new();

/// Guards all later calls of this process and its forks. Only the first guard counts.
pub fn set_guard(guard: &'static dyn Guard, begin: GuardedBegin) {
    GUARD.get_or_init(|| guard);
    GUARDED_BEGIN.get_or_init(|| begin);
}

impl Pool {
    /// Connects to the node that this program is attached to: `$SALTPAN_SOCKET`; else the node
    /// `$SALTPAN_NODE`, or any that answers, of `$SALTPAN_POOL`; else this machine's own node.
    pub fn connect() -> Result<Self> {
        Self::connect_any(&locate::from_environment()?)
    }

    /// Connects to a node of the stand-in pool in `dir`: the one given, or the first that answers.
    pub fn connect_to(dir: impl AsRef<Path>, node: Option<NodeId>) -> Result<Self> {
        Self::connect_any(&locate::in_pool(dir.as_ref(), node)?)
    }

    /// Connects to the node that listens on a socket.
    pub fn connect_socket(path: impl AsRef<Path>) -> Result<Self> {
        // Absolute, so that it can be found again after the program changes directory.
        let socket = std::path::absolute(&path).unwrap_or_else(|_| path.as_ref().into());
        let session = Session::connect(&socket, WaitLimit::interruptible(None))?;
        Ok(Self {
            id: session.link.peer.pool,
            node: session.link.node,
            memory_bytes: session.link.peer.memory_bytes,
            socket: socket.into(),
            connection: Connection::new(session),
        })
    }

    fn connect_any(sockets: &[PathBuf]) -> Result<Self> {
        let mut first_error = None;
        for socket in sockets {
            match Self::connect_socket(socket) {
                Ok(pool) => return Ok(pool),
                Err(error) => first_error.get_or_insert(error),
            };
        }
        Err(first_error.unwrap_or_else(|| Error::unavailable("no node to connect to")))
    }

    /// Waits until the node answers, as if it had gone just now. Unlike the other calls, this works in a
    /// forked child, before it connects for itself.
    pub fn await_node(&self) -> Result<()> {
        connection::await_node(&self.socket)
    }

    /// The pool's identity.
    pub fn id(&self) -> PoolId {
        self.id
    }

    /// The node that this program talks to.
    pub fn node(&self) -> NodeId {
        self.node
    }

    /// The memory that the node shares with its programs.
    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    /// Where that node listens.
    pub fn socket(&self) -> &Path {
        &self.socket
    }

    /// Changes the catalog. If the answer is lost, the error is [`OutcomeUnknown`](saltpan_proto::ErrorKind::OutcomeUnknown).
    pub fn change(&self, change: CatalogChange) -> Result<()> {
        self.change_with_id(change).map(drop)
    }

    /// [`Self::change`], for a caller with a further step that may fail after the change is made.
    pub fn change_with_id(&self, change: CatalogChange) -> Result<TxnId> {
        self.change_with_reply(change).map(|(id, _)| id)
    }

    pub(crate) fn change_with_reply(&self, change: CatalogChange) -> Result<(TxnId, Reply)> {
        let change = change.spelled_out();
        let conditions = guard().admit_change(self.id(), &change)?;
        self.send_change(change, conditions).map_err(|error| guard().explain(error))
    }

    fn send_change(
        &self,
        mut change: CatalogChange,
        expected: Vec<Expected>,
    ) -> Result<(TxnId, Reply)> {
        if let CatalogChange::Revise { revision, .. } = &mut change {
            apply_umask(revision);
        }
        let (session, wait_limit, ticket) = self.repeating(|session, wait_limit| {
            crate::cut_off::settle(&session.link, wait_limit)?;
            let reply = session.link.call(Call::Ticket, wait_limit)?;
            unpack!(reply, Reply::Ticket(ticket) => (Arc::clone(session), wait_limit, ticket))
        })?;
        let standing = crate::guard::standing();
        let (_, answer) = session.link.ask(Call::Catalog { ticket, change, expected, standing });
        let verdict = session.link.verdict(&answer, wait_limit);
        verdict.ok_or(Error::outcome_unknown(ticket))?.map(|reply| (ticket, reply))
    }

    /// The final word on a transaction. One that is still undecided is refused by asking, so only
    /// its own user or an operator may ask while it is open.
    pub fn outcome(&self, id: TxnId) -> Result<Outcome> {
        unpack!(self.call(Call::Outcome { id })?, Reply::Outcome(outcome) => outcome)
    }

    /// The pool's health.
    pub fn status(&self) -> Result<PoolStatus> {
        unpack!(self.call_now(Call::Status)?, Reply::Status(status) => status)
    }

    /// The `wanted` ones of all the locks that are held or waited for. [`Self::status`] lists only the
    /// first thousand.
    pub fn locks(&self, wanted: impl Fn(&LockStatus) -> bool) -> Result<Vec<LockStatus>> {
        let (mut locks, mut next) = (Vec::new(), Some(LockCursor::default()));
        while let Some(from) = next {
            let page = unpack!(self.call_now(Call::Locks { from })?, Reply::Locks(page) => page)?;
            locks.extend(page.locks.into_iter().filter(&wanted));
            next = page.next;
        }
        Ok(locks)
    }

    /// What this user's job of that name has cost, or else the totals of the latest ones. An operator
    /// gets every user's.
    pub fn jobs(&self, name: Option<&str>) -> Result<Vec<saltpan_proto::job::JobRecord>> {
        unpack!(self.call_now(Call::Jobs { name: name.map(Into::into) })?, Reply::Jobs(jobs) => jobs)
    }

    /// Fails if this program's node is out of service because the others cannot connect to it.
    pub fn check_diallable(&self) -> Result<()> {
        unpack!(self.call(Call::CheckDiallable)?, Reply::Done => ())
    }

    /// Fails with `Unavailable` unless a program could both read and write through this node.
    pub fn check_in_service(&self) -> Result<()> {
        unpack!(self.call(Call::CheckService)?, Reply::InService { .. } => ())
    }

    /// Starts draining a node. [`Self::status`] shows the progress.
    pub fn drain(&self, node: NodeId, mode: DrainMode) -> Result<()> {
        unpack!(self.call_now(Call::Drain { node, mode })?, Reply::Done => ())
    }

    /// Puts a draining or drained node back in service.
    pub fn undrain(&self, node: NodeId) -> Result<()> {
        unpack!(self.call_now(Call::Undrain { node })?, Reply::Done => ())
    }

    /// Holds back the repair of these nodes' shards for some seconds, or with 0 ends that.
    pub fn hold(&self, nodes: Vec<NodeId>, for_s: u32) -> Result<()> {
        unpack!(self.call(Call::Hold { nodes, for_s })?, Reply::Done => ())
    }

    /// Lets a rebuild go on without these members, and returns once a directory runs. For operators.
    pub fn accept_rebuild(&self, destroyed: Vec<NodeId>) -> Result<Accepted> {
        unpack!(self.call_now(Call::AcceptRebuild { destroyed })?, Reply::Accepted(it) => it)
    }

    /// Lets a directory that has stopped go on, and returns once it runs. For operators.
    pub fn resume(&self, word: Resume) -> Result<Resumed> {
        unpack!(self.call_now(Call::Resume(word))?, Reply::Resumed(resumed) => resumed)
    }

    /// Lets the pool use the newest format that its nodes know, but for these drained ones, and gives
    /// that format. For operators.
    pub fn finalize(&self, without: Vec<NodeId>) -> Result<saltpan_proto::release::Format> {
        unpack!(self.call_now(Call::Finalize { without })?, Reply::Finalized(it) => it)
    }

    /// Records a stopped node's new address. For operators.
    pub fn move_node(&self, node: NodeId, address: &str) -> Result<()> {
        unpack!(self.call_now(Call::MoveNode { node, address: address.into() })?, Reply::Done => ())
    }

    /// This connection's figures: the node's, such as hits by tier, and from its views `faults`,
    /// `refaults` (of blocks evicted shortly before) and `stalled_us` (summed over threads).
    pub fn account(&self) -> Result<Counters> {
        let mut counters =
            unpack!(self.call_now(Call::Account)?, Reply::Account(counters) => counters)?;
        self.session()?.stalls.add_to(&mut counters);
        Ok(counters)
    }

    /// A version that has every change that was made before this call.
    pub fn version(&self) -> Result<Version> {
        self.version_within(None)
    }

    /// It waits no longer than `timeout` for a node that is restarting.
    fn version_within(&self, timeout: Option<Duration>) -> Result<Version> {
        let empty_page = ArrayListing { after: Some(char::MAX.into()), ..ArrayListing::default() };
        let reply = self.repeating_within(timeout, |session, timeout| {
            let wait_limit = match timeout {
                Some(_) => patience_for(timeout).at_most(ANSWER_LIMIT),
                None => WaitLimit::while_alive(ANSWER_LIMIT),
            };
            session.link.call(Call::Arrays(empty_page.clone()), wait_limit)
        })?;
        unpack!(reply, Reply::Arrays(page) => page.version)
    }

    /// Waits until a range has changed after the version `since`, and returns a version that has
    /// the change. Without `since`, only changes from now on count. Fails with `Unavailable` after the timeout.
    pub fn wait_for_change(
        &self,
        array: ArrayId,
        index: Index,
        since: impl Into<Option<Version>>,
        timeout: Option<Duration>,
    ) -> Result<Version> {
        let since = since.into().map_or_else(|| self.version_within(timeout), Ok)?;
        let reply = self.repeating_within(timeout, |session, timeout| {
            let (index, timeout_ms) = (index.clone(), milliseconds(timeout));
            session.link.call(
                Call::WaitForChange { array, index, since, timeout_ms },
                patience_for(timeout),
            )
        })?;
        unpack!(reply, Reply::Version(version) => version)
    }

    /// Whether any byte of a range has been written, if only with a zero. It may say yes wrongly.
    #[doc(hidden)]
    pub fn is_written(&self, array: ArrayId, index: Index) -> Result<bool> {
        unpack!(self.call(Call::Written { array, index })?, Reply::Written(answer) => answer)
    }

    /// The arrays whose newest lengths this process must not use: unsaved steps of its job have appended
    /// to them. Whoever gives the program such a length fails with [`saltpan_proto::team::unsaved_length`].
    pub fn lengthened(&self) -> Result<BTreeSet<ArrayId>> {
        match self.call(Call::Team(TeamCall::Lengthened(crate::guard::standing())))? {
            Reply::Team(TeamReply::Lengthened(arrays)) => Ok(arrays),
            other => Err(unexpected(&other)),
        }
    }

    /// What the pool lacks of the unsaved steps of this process's jobs. A repeatable block gives no leave.
    #[doc(hidden)]
    pub fn missed(&self) -> Result<Vec<Missed>> {
        match self.call(Call::Team(TeamCall::Missed(crate::guard::standing())))? {
            Reply::Team(TeamReply::Missed(missed)) => Ok(missed),
            other => Err(unexpected(&other)),
        }
    }

    /// See [`TeamCall::WouldMiss`].
    #[doc(hidden)]
    pub fn would_miss(&self, save: TxnId, batch: Option<TxnId>) -> Result<bool> {
        let standing = crate::guard::standing();
        match self.call(Call::Team(TeamCall::WouldMiss { save, batch, standing }))? {
            Reply::Team(TeamReply::WouldMiss(would)) => Ok(would),
            other => Err(unexpected(&other)),
        }
    }

    /// Begins a transaction: takes all of its locks at once, and pins one version for all ranges.
    pub fn begin(
        &self,
        ranges: &[(Declared, Hints)],
        options: BeginOptions,
    ) -> Result<Transaction> {
        let call = |options: BeginOptions| {
            self.repeating_within(options.timeout, |session, timeout| {
                self.begin_in(session, ranges, BeginOptions { timeout, ..options })
            })
        };
        match GUARDED_BEGIN.get() {
            Some(guarded) => guarded(self, ranges, options, &call),
            None => call(options),
        }
    }

    fn begin_in(
        &self,
        session: &Arc<Session>,
        ranges: &[(Declared, Hints)],
        options: BeginOptions,
    ) -> Result<Transaction> {
        if ranges.iter().any(|(declared, _)| declared.intent.writes()) {
            crate::cut_off::settle(&session.link, patience_for(options.timeout))?;
        }
        let remote = Remote::new(&session.link);
        let call = Call::Begin {
            txn: remote.handle,
            ranges: ranges.to_vec(),
            at: options.at,
            timeout_ms: milliseconds(options.timeout),
            thread: thread_id(),
            batch: options.batch,
            may_defer_lock: options.may_defer_lock,
            standing: crate::guard::standing(),
        };
        match session.link.call(call, patience_for(options.timeout))? {
            Reply::Begun { id, version, ranges: opened } if opened.len() == ranges.len() => {
                let through = (&self.connection, session);
                let mut txn = Transaction::new(through, remote, (id, version), ranges, opened);
                txn.is_assignment = options.may_defer_lock;
                Ok(txn)
            }
            other => Err(unexpected(&other)),
        }
    }

    /// Replaces a range in a transaction of its own. A small one usually takes one log entry.
    pub fn assign(&self, array: ArrayId, index: Index, bytes: &[u8]) -> Result<Committed> {
        let range = [(Declared { array, intent: Intent::Write(index) }, Hints::default())];
        let attempt = |may_defer_lock| {
            let txn = self.begin(&range, BeginOptions { may_defer_lock, ..Default::default() })?;
            let (given, len) = (bytes.len() as u64, BlockGrid::of(&txn.ranges()[0].selection).len);
            if given != len {
                return Err(Error::bad_index(format!(
                    "{given} bytes cannot replace a range of {len}"
                )));
            }
            txn.write_from(0, 0, bytes)?;
            txn.commit()
        };
        let started = Instant::now();
        let is_early = || started.elapsed() < REPEAT_WITHIN;
        // An append refuses a write of `[-1]` or `[:]`, so that is repeated while the length changes.
        let may_repeat = |error: &Error| error.reason == Some(Reason::OtherRows) && is_early();
        match attempt(true) {
            Err(
                Error { kind: ErrorKind::Refused, reason: None, .. }
                | Error { kind: ErrorKind::BadIndex, .. },
            ) if is_early() => {}
            Err(error) if may_repeat(&error) => {}
            ended => return ended,
        }
        loop {
            match attempt(false) {
                Err(error) if may_repeat(&error) => {}
                ended => return ended,
            }
        }
    }

    /// Opens a batch: one commit for the transactions of many processes.
    pub fn batch(&self) -> Result<Batch> {
        self.repeating(|session, wait_limit| {
            let (remote, thread) = (Remote::new(&session.link), thread_id());
            let reply =
                session.link.call(Call::BeginBatch { txn: remote.handle, thread }, wait_limit)?;
            let begun = unpack!(reply, Reply::Begun { id, version, .. } => (id, version))?;
            guard().handle_batch(self.id(), begun.0);
            Ok(Batch(Transaction::of_batch((&self.connection, session), remote, begun, thread)))
        })
    }

    /// Room for a temporary: a writable view of `bytes` zeros, aligned to a page, that spills to
    /// the node's flash when memory is short. It is gone when its last clone is dropped.
    pub fn spill(&self, bytes: u64) -> Result<View> {
        self.repeating(|session, wait_limit| {
            let txn = Remote::new(&session.link);
            let id = wire::begun(
                session.link.call(Call::BeginSpill { txn: txn.handle, bytes }, wait_limit)?,
            )?;
            let grid = BlockGrid { lead: 0, len: bytes };
            View::temporary(session, RemoteRange { txn, id, position: 0, grid })
        })
    }

    /// Makes a call that can be made twice. It waits for a node that is restarting.
    pub(crate) fn call(&self, call: Call) -> Result<Reply> {
        self.repeating(|session, wait_limit| session.link.call(call.clone(), wait_limit))
            .inspect_err(|error| Complaint::Call.make_about(error))
    }

    /// Makes a call about the pool's own state, whose caller wants to hear at once if the node has gone.
    fn call_now(&self, call: Call) -> Result<Reply> {
        self.session()?.link.call(call, WaitLimit::interruptible(Some(ANSWER_LIMIT)))
    }

    pub(crate) fn repeating<T>(
        &self,
        call: impl Fn(&Arc<Session>, WaitLimit) -> Result<T>,
    ) -> Result<T> {
        let answered = |session: &Arc<Session>| call(session, WaitLimit::while_alive(ANSWER_LIMIT));
        self.connection.repeating(WaitLimit::interruptible(None), answered)
    }

    /// Likewise for a call with a timeout, which gets what is left of that.
    fn repeating_within<T>(
        &self,
        timeout: Option<Duration>,
        call: impl Fn(&Arc<Session>, Option<Duration>) -> Result<T>,
    ) -> Result<T> {
        let started = Instant::now();
        let left = || timeout.map(|timeout| timeout.saturating_sub(started.elapsed()));
        self.connection
            .repeating(WaitLimit::interruptible(timeout), |session| call(session, left()))
    }

    /// A connection that works, as far as is known.
    pub(crate) fn session(&self) -> Result<Arc<Session>> {
        self.connection.session()
    }

    /// Likewise, but waits for a node that may be restarting.
    pub(crate) fn await_session(&self) -> Result<Arc<Session>> {
        self.connection.await_session(WaitLimit::interruptible(None))
    }
}

impl std::fmt::Debug for Pool {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Pool({} through node {})", self.id, self.node)
    }
}

fn thread_id() -> u64 {
    rustix::thread::gettid().as_raw_nonzero().get().unsigned_abs().into()
}

fn milliseconds(timeout: Option<Duration>) -> Option<u64> {
    timeout.and_then(|timeout| timeout.as_micros().div_ceil(1000).try_into().ok())
}

fn patience_for(timeout: Option<Duration>) -> WaitLimit {
    WaitLimit::interruptible(timeout.and_then(|timeout| timeout.checked_add(TIMEOUT_GRACE)))
}
