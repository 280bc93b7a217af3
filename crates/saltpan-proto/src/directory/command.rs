//! Changes to the directory. Applying one twice does no harm, so any of them may be sent again.
//!
//! They are stored in the log: see [`schema`](crate::schema) before changing them.
#![allow(missing_docs, reason = "the variants explain their fields")]

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{DrainMode, JointCommit, JointLock, Pin};
use crate::job::JobAttempt;
use crate::release::{Release, Upgrade};
use crate::{
    ArrayId, Axis, CatalogChange, Committed, Declared, Expected, Extent, ExtentId, Grid,
    Incarnation, Index, NodeId, Outcome, Piece, Revision, Series, ShardKey, Source, Tile, TxnId,
    User, Version,
};

/// One entry of the directory's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Ends the node's last incarnation and starts a new one, as `Joining`. A repeat by the same process
    /// gives the same incarnation, and a Join whose `after` is not the node's last incarnation (0 for none) is
    /// turned down, so a delayed one cannot end a later incarnation. So is one from another address than
    /// the one on record. Answers `Joined`.
    Join {
        node: NodeId,
        after: Incarnation,
        /// See [`Member::instance`](super::Member::instance).
        instance: u64,
        address: String,
        domain: String,
        capacity_bytes: u64,
        /// The memory that it would give the directory as a voter.
        directory_bytes: u64,
        /// It asks to keep no shards and no vote. See [`ProgramsOnly`](super::ProgramsOnly).
        #[serde(default)]
        programs_only: bool,
        /// It is turned down unless it [fits](Release::check_fits) the pool's format.
        #[serde(default)]
        release: Release,
    },
    /// The node no longer has these shards, or they are damaged. One that an open transaction has
    /// placed can then not be committed.
    Missing { node: NodeId, shards: Vec<ShardKey> },
    /// The node has reported every missing shard, and counts from now on. If a drain was under way
    /// when its last incarnation ended, the drain goes on.
    Ready { node: NodeId, incarnation: Incarnation },
    /// Starts a drain, unless it would leave too few nodes or too little flash. A node that is drained
    /// already, or has no lease when its drain ends, stays drained through restarts until `Undrain`.
    Drain { node: NodeId, mode: DrainMode, user: User },
    /// Calls a drain off, or puts a drained node that is still running back in service.
    Undrain { node: NodeId, user: User },
    /// Changes the catalog. The ids of what it creates come from `fresh_id`. `NoSpace` if
    /// the voters have no memory for it, or `AwaitsCollection` if a silent node keeps what it lacks.
    Catalog { txn: TxnId, user: User, change: CatalogChange, fresh_id: ArrayId },
    /// Takes all of a transaction's locks at once, or queues for them. Answers `Granted`, `Begun`
    /// or `Queued`.
    Lock(LockRequest),
    /// Publishes a transaction and frees its locks. Answers `Committed`, `StaleHolders` or
    /// `Crowded`; any error is a final refusal.
    Commit(Commit),
    /// `Lock` and then `Commit`, in one entry. Answers `Queued` while the lock is not granted. It is
    /// refused unless its one array still has this many `rows`.
    LockAndCommit { request: LockRequest, rows: u64, commit: Commit },
    /// Opens a batch, whose parts will read this version. Answers `Granted`.
    OpenBatch { txn: TxnId, user: User, owner: LockOwner },
    /// Stages a part of a batch, and answers as `Commit` does. Or stages one record of a large
    /// transaction, and answers `Staged` in place of `Committed`.
    Stage(Stage),
    /// Commits all that a batch or a large transaction has staged. Answers `Committed`; any error is
    /// a final refusal.
    Publish { txn: TxnId },
    /// Refuses a transaction unless it has committed, and frees its locks. Answers `Outcome`. Its
    /// shards stay until it is closed or its node's incarnation ends, for views that outlive it.
    Refuse { txn: TxnId },
    /// `Refuse`, and whatever it placed without publishing is garbage. Only its own node says this.
    /// A transaction that committed is closed already.
    Close { txn: TxnId },
    /// Replaces the layouts and holders of some extents of one series, ascending. Holders placed by
    /// `txn` are vouched for by `incarnations`. An extent is left as it is if one of its other holders is no
    /// longer listed. Answers as `Commit` does.
    Relocate { txn: TxnId, extents: Vec<Extent>, incarnations: Vec<(NodeId, Incarnation)> },
    /// Publishes a compaction. Answers as `Commit` does.
    Remap(Remap),
    /// What the leader decides by its clock and the heartbeats.
    Maintenance(Maintenance),
    /// The node has these shards after all, as when its own disk is put back. Those that are still
    /// [`Wanted`](super::Verdict::Wanted) are listed.
    Found { node: NodeId, shards: Vec<ShardKey> },
    /// `Join`, by the process that the directory already knows as this node. If the node is drained,
    /// it stays so: only a restart or `Undrain` puts it back in service.
    Rejoin { node: NodeId, after: Incarnation, instance: u64 },
    /// `Commit` and a revision: both happen, or neither.
    CommitRevised { commit: Commit, revised: Box<Revised> },
    /// `Publish` and a revision: both happen, or neither. One that has edits is published in a single
    /// entry, so it is refused if that would be too costly.
    PublishRevised { txn: TxnId, revised: Box<Revised> },
    /// Changes nothing. Once it is answered, all that the leader had proposed before has been applied.
    Barrier,
    /// These nodes will be back: for this long, their shards are made anew only for extents that have no
    /// loss to spare. With 0 their hold ends, and a pool that is starting no longer awaits them.
    Hold { nodes: Vec<NodeId>, for_s: u32, user: User },
    /// Takes the locks of those transactions that need not wait for them.
    JointLock(JointLock),
    /// Commits many transactions, or stages many parts.
    JointCommit(JointCommit),
    /// A `Catalog` that is refused unless all is as `expected` in the entry that would make the change.
    CatalogIf {
        txn: TxnId,
        user: User,
        change: CatalogChange,
        fresh_id: ArrayId,
        expected: Vec<Expected>,
    },
    /// Until the next of these, every program that has a transaction or a view on the node belongs to this
    /// `attempt`, if any. One with a lower `sequence` than the incarnation's last is ignored.
    Readers { node: NodeId, incarnation: Incarnation, sequence: u64, attempt: Option<JobAttempt> },
    /// Raises the pool's format.
    Upgrade(Upgrade),
    /// Records a store in an archive, by its seed and the job that writes it, which must be open.
    /// See [`StoreVerdict`](super::StoreVerdict).
    RecordStore {
        writer: TxnId,
        #[serde(default)]
        seed: u64,
    },
    /// Drops the record of a store that was `Released`.
    ForgetStore {
        writer: TxnId,
        #[serde(default)]
        seed: u64,
    },
    /// The file of the chunk that has these `bytes` of an archived extent is damaged or gone, or reads again.
    /// Status and schedules count them as lost meanwhile. Readers go on trying the file.
    JudgeChunk { extent: ExtentId, bytes: Range<u64>, is_bad: bool },
}

impl Command {
    /// Whether it commits or stages a program's writes.
    pub fn is_commit(&self) -> bool {
        matches!(
            self,
            Self::Commit(_)
                | Self::LockAndCommit { .. }
                | Self::CommitRevised { .. }
                | Self::JointCommit(_)
                | Self::Stage(_)
                | Self::Publish { .. }
                | Self::PublishRevised { .. }
        )
    }

    /// The change that it makes to the catalog, with or without conditions, and whose that is.
    pub fn catalog_change(&self) -> Option<(&User, &CatalogChange)> {
        match self {
            Self::Catalog { user, change, .. } | Self::CatalogIf { user, change, .. } => {
                Some((user, change))
            }
            _ => None,
        }
    }
}

/// The revision that comes with a commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revised {
    pub revision: Revision,
    /// The ids of what it creates come from this.
    pub fresh_id: ArrayId,
}

/// Decisions that need a clock. The leader makes them and logs them, so the state machine has none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Maintenance {
    /// Ends an incarnation: its locks are freed and its open transactions refused.
    Expire { node: NodeId, incarnation: Incarnation },
    /// No node reads a version older than `horizon`, except through `pins`.
    Collect { horizon: Version, pins: Vec<Pin> },
    /// Grants a request that has long been blocked only by other waiters.
    Overtake { txn: TxnId },
    /// Ends a drain, if the node holds no shard and no lock.
    Drained { node: NodeId, incarnation: Incarnation },
    /// At least this long has passed since the last tick. Ages the record of outcomes.
    Tick { elapsed_s: u32 },
    /// Looks at those of a user's waiters for which earlier entries had no steps left.
    ReviewWaiters { uid: u32 },
    /// Goes on publishing a user's batches, and clearing up after those that have ended.
    FinishBatches { uid: u32 },
    /// The leader's date, in seconds since 1970, for the entries that follow.
    SetDate { unix_s: u64 },
    /// Deletes a child of `.staging` with all that is under it, if it is still abandoned.
    DeleteAbandoned { stage: ArrayId },
    /// Goes on merging the commits that lie over an array's map into it.
    MergeOverlay { array: ArrayId },
    /// `Expire`, of a node that may be running still. What its programs may read is kept: every
    /// version that exists now, and the shards of its open transactions.
    Lapse { node: NodeId, incarnation: Incarnation },
    /// Stops keeping the versions for a node whose last lapse was at `lapsed_at`, and the shards too
    /// unless it `keeps_shards`.
    Release { node: NodeId, lapsed_at: Version, keeps_shards: bool },
    /// Like `Release`, of the shards alone.
    ReleaseShards { node: NodeId, lapsed_at: Version },
    /// `Lapse`, of a node whose process may be restarting. Its open batches stay open.
    Exit { node: NodeId, incarnation: Incarnation },
    /// Refuses a batch that has outlived its incarnation, because its opener has not returned.
    AbandonBatch { txn: TxnId },
    /// Goes on freeing the arrays of large groups that have been deleted.
    FreeDeleted,
    /// Records a member's new address, on an operator's word. The process that it had can no longer
    /// join. An empty address is none.
    Move { node: NodeId, address: String },
    /// Takes this much off every hold.
    AgeHolds { elapsed_s: u32 },
    /// The directory has restarted. Every member that holds shards is
    /// [awaited](super::Membership::awaited), unless an operator has declared it lost.
    AwaitMembers { lost: Vec<NodeId> },
    /// These nodes have been heard from, or awaited for long enough.
    StopAwaiting { nodes: Vec<NodeId> },
    /// Keeps some of an array's tiles that lie side by side as one entry of its map.
    JoinTiles { array: ArrayId },
    /// Like `Release`, of these arrays' versions alone, and for every silent node at once.
    ReleaseArrays { node: NodeId, lapsed_at: Version, arrays: Vec<ArrayId> },
    /// The directory has gone on from a log that ended in this term and at this index, and that may lack
    /// confirmed commits. Versions go on from `clock`, which grows faster than any log. Only the first
    /// for that term counts.
    ForceRecovery { after_term: u64, after_index: u64, clock: Version },
    /// The node's last report before this lapse had this `horizon`, and `pins` on the epochs that start at
    /// these versions. No other older version is kept for that lapse.
    NarrowLapse {
        node: NodeId,
        lapsed_at: Version,
        horizon: Version,
        pins: Vec<(ArrayId, Version)>,
    },
    /// Keeps no versions for those of a node's lapses whose readers' attempt has ended. If the node has its
    /// lease, forgets that its present readers are of such an attempt, since they have outlived it.
    EndAttempts { node: NodeId },
    /// What a schedule has due could not be done. It is ignored if the schedule has moved on from that turn.
    ScheduleFailed { key: crate::schedule::ScheduleKey, turn: Version, why: String },
    /// The pool has been renumbered, so it may be a copy whose original maps its stores. None that exists is
    /// ever released.
    ForgetStores,
}

/// The thread that waits for or holds a lock. A cycle of owners is a deadlock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LockOwner {
    pub pid: u32,
    /// Unique among the threads attached to the node in this incarnation.
    pub thread: u64,
}

/// A request for the locks of every range whose intent takes one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockRequest {
    pub txn: TxnId,
    pub user: User,
    pub owner: LockOwner,
    /// All the ranges, so that a bad one is turned down before anything is locked.
    pub ranges: Vec<Declared>,
    /// The batch of which it is a part.
    pub batch: Option<TxnId>,
    /// Whether it may be answered [`Applied::Crowded`], to let compaction go first.
    pub may_wait: bool,
    /// Its node knows that it is draining, and has let this program write all the same.
    #[serde(default)]
    pub despite_drain: bool,
}

/// The record of one transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub txn: TxnId,
    pub user: User,
    pub writes: Vec<ArrayWrite>,
    /// The new series that `writes` point at, each extent already synced on all its holders.
    pub series: Vec<Series>,
    /// The incarnation in which each holder acknowledged its shards.
    pub incarnations: Vec<(NodeId, Incarnation)>,
    /// The lengths that its `write` and `update` ranges depend on. Locks hold only the rows that exist.
    pub lengths: Vec<SeenLength>,
}

/// An array had `rows` when an index whose meaning depends on that was resolved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeenLength {
    pub array: ArrayId,
    pub rows: u64,
    /// The index names only rows beyond that length.
    pub is_exceeded: bool,
}

impl SeenLength {
    /// `None` if `index` would mean the same however many rows were appended.
    pub fn of(array: ArrayId, shape: &[u64], index: &Index) -> Option<Self> {
        let rows = *shape.first()?;
        let (is_open, is_exceeded) = match index.0.first().copied().unwrap_or(Axis::ALL) {
            Axis::At(at) => (at < 0, false),
            Axis::Slice { start: None, stop: None, .. } => (true, false),
            Axis::Slice { start, stop, .. } => {
                let (start, stop) = (start.unwrap_or(0), stop.unwrap_or(i64::MAX));
                (
                    start < 0 || !u64::try_from(stop).is_ok_and(|stop| stop <= rows),
                    start < stop && u64::try_from(start).is_ok_and(|start| start >= rows),
                )
            }
        };
        is_open.then_some(Self { array, rows, is_exceeded })
    }
}

/// A record whose writes are to be kept safe, but not yet shown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stage {
    pub commit: Commit,
    /// The batch of which it is a part, or else the transaction itself.
    pub batch: TxnId,
    /// How many records of the same transaction come before it.
    pub number: u64,
    /// Its first write is more of the append with which the record before it ended.
    pub continues_append: bool,
}

/// Points `pieces` and `tiles` of an array at compacted `series`, but only the bytes that have not
/// been written or remapped since `read_at`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remap {
    pub txn: TxnId,
    pub array: ArrayId,
    pub read_at: Version,
    pub pieces: Vec<Piece>,
    pub tiles: Vec<Tile>,
    pub series: Vec<Series>,
    pub incarnations: Vec<(NodeId, Incarnation)>,
    /// Present if the series is in a store of an archive. Each piece that has not been written since
    /// `read_at` is then remapped but for its holes, even if it has been compacted since.
    #[serde(default)]
    pub archival: Option<Archival>,
}

/// The conditions on which bytes are remapped to a store in an archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archival {
    /// The array must belong to this user.
    pub owner: u32,
    /// The job that wrote the store must not have ended. After that the store may be deleted, as soon as
    /// none of its series is listed.
    pub writer: TxnId,
}

/// What a transaction wrote to one of its ranges.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrayWrite {
    pub array: ArrayId,
    /// For an append, how many rows. The offsets of `pieces` then count from the array's old end.
    pub appended_rows: Option<u64>,
    /// Ascending and disjoint.
    pub pieces: Vec<Piece>,
    /// Disjoint from each other and from `pieces`. An append has none.
    pub tiles: Vec<Tile>,
}

impl ArrayWrite {
    /// Adds a tile, or a piece if it is one run. The caller keeps the pieces in order.
    pub fn push_tile(&mut self, grid: &Grid, tile: Tile) {
        match grid.as_run(&tile) {
            Some(piece) => self.pieces.push(piece),
            None => self.tiles.push(tile),
        }
    }

    /// Whether it leaves its array as it is.
    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty() && self.tiles.is_empty() && self.appended_rows.unwrap_or(0) == 0
    }

    /// Where each of its pieces and tiles comes from.
    pub fn sources(&self) -> impl Iterator<Item = Source> {
        self.pieces.iter().map(|it| it.source).chain(self.tiles.iter().map(|it| it.source))
    }
}

/// What a command did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Applied {
    Done,
    Joined(Incarnation),
    /// The locks have been held since this version.
    Granted(Version),
    /// The request waits for its locks. Or a large snapshot waits for its turn: send it again later.
    Queued,
    /// The record is in its staging arrays at this version. Or a large snapshot has one more part: send it again.
    Staged(Version),
    /// A batch is being published or cleared away, and this has to wait for that. Send it again.
    Busy,
    Committed(Committed),
    /// These holders are gone, or not in the incarnation given. The transaction is still undecided:
    /// replace them and send it again.
    StaleHolders(Vec<NodeId>),
    /// Their holders have lost these shards since acknowledging them. The transaction is still
    /// undecided: place them on other nodes, and send it again.
    MissingShards(Vec<(NodeId, ShardKey)>),
    Outcome(Outcome),
    /// The voters have no memory for this record. The transaction is still undecided: send it again
    /// once compaction and collection have had time to make room.
    Crowded,
    /// Granted by this very record, to a small transaction that reads nothing. This is what it would
    /// have asked next.
    Begun(super::Begun),
    /// Nothing that can be seen has changed, because the entry's allowance of work ran out. The leader logs the command
    /// again with more, so no caller sees this.
    OverBudget,
    /// The commit is too costly for any one entry. It is still undecided: stage it in small records.
    TooCostly,
    /// The owner is over a limit, perhaps only for garbage or for a silent node. The transaction is still
    /// undecided: send it again after a collection, or give up with this error.
    AwaitsCollection(crate::Error),
    /// Says for each requester whether it has got its locks at this version. If they read nothing, it
    /// comes with the first one's ranges.
    GrantedJointly {
        version: Version,
        granted: Vec<bool>,
        first_begun: Option<super::Begun>,
    },
    /// A joint command has served nobody. Each transaction must send its own.
    SendAlone,
}
