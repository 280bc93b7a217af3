//! What a program and its own node say to each other over a Unix socket.
//!
//! A frame is a little-endian `u32` length and then one encoded [`ToNode`] or [`ToProgram`]. Bulk
//! bytes travel through two pieces of shared memory, both cut into [`BLOCK_BYTES`] slots, whose
//! descriptors come with [`Reply::Welcome`]:
//!
//! - The **cache** is the user's part of the node's cache. The program can only read it. A slot
//!   that is pinned for a program is not reused until it unpins it or disconnects.
//! - The **workspace** belongs to this connection, and both sides can write it. The program picks
//!   its slots, and frees their memory by punching holes; hanging up frees them all. The node copies
//!   bytes out before it checksums them, so a late store can never make a saved copy disagree with
//!   its checksum.
//!
//! A third descriptor is the connection's [mailbox](crate::mailbox).
//!
//! A range's bytes are addressed by *packed* offset: see [`Selection`]. Memory is the node's to
//! share out: a program holds no more slots, of both kinds together, than its allowance.
#![allow(missing_docs, reason = "the variants explain their fields")]

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::archiving;
use crate::directory::DrainMode;
use crate::external::{ChunkTable, Dependent, Keeper, Sample, Staged};
use crate::history::History;
use crate::job::{JobAttempt, JobRecord};
use crate::old_files::OldFile;
use crate::receipts::{ReceiptPage, ReceiptQuery};
use crate::recovery::{Accepted, Resume, Resumed};
use crate::schedule::{ScheduleInfo, ScheduleKey};
use crate::status::{Counters, LockCursor, LockPage, PoolStatus};
use crate::team::{TeamCall, TeamReply};
use crate::{
    Access, ArrayId, ArrayInfo, ArrayListing, BLOCK_BYTES, CatalogChange, Committed, Declared,
    Doubt, Error, Expected, GroupInfo, Index, NodeId, Opened, Outcome, Page, PinnedArray, PoolId,
    Result, Revision, Selection, SeriesId, SnapshotSummary, TreePage, TxnId, Version,
};

/// The version of this protocol.
pub const PROTOCOL: u32 = 10;
/// The most arrays in one [`Call::Accesses`].
pub const MAX_ACCESSES: usize = 1024;
/// The most arrays in one [`Call::PinArrays`].
pub const MAX_PINNED_ARRAYS: usize = 2048;

/// Where a real machine's node listens, unless it is told otherwise.
pub const SYSTEM_SOCKET: &str = "/run/saltpan/node.sock";
/// A view up to this size is always a copy in its program's memory, which needs no node after its end
/// call. An end call can send as many of these as a transaction can have.
pub const ALWAYS_TINY_BYTES: u64 = 16 << 10;

/// The largest frame that either side accepts.
pub const MAX_FRAME_BYTES: usize = 16 << 20;

/// The size of the cache's and the workspace's address space. Only slots in use take memory.
pub const ARENA_BYTES: u64 = 1 << 40;

/// Two slots can share a huge page, of this size.
pub const HUGE_PAGE_BYTES: u64 = 2 * BLOCK_BYTES;

/// A node with less memory keeps no cached blocks in huge pages, of which some are always half empty.
pub const LEAST_NODE_FOR_HUGE_PAGES: u64 = 1 << 30;

/// A connection may take so many slots without asking the node to make room for them.
pub const UNASKED_SLOTS: u32 = 4;

/// The most blocks in one [`Call::PinCached`].
pub const MAX_BLOCKS_OF_CALL: u64 = 64;

/// The most bytes in one [`Call::Read`].
pub const MAX_READ_BYTES: usize = 4 << 10;

/// The most ranges in one [`Call::LoadRanges`].
pub const MAX_RANGES_OF_CALL: usize = 16;

/// The most runs in one [`Call::Gather`] or [`Call::Scatter`].
pub const MAX_RUNS_OF_CALL: usize = 256;

/// Refuses a kernel whose pages have another size than views and shared memory are cut into.
pub fn check_page_size(page_bytes: usize) -> Result<()> {
    if page_bytes as u64 == crate::PAGE_BYTES {
        return Ok(());
    }
    Err(Error::bad_value(format!(
        "this kernel has pages of {} KiB, and saltpan needs 4 KiB; boot a kernel with such pages",
        page_bytes >> 10
    )))
}

/// A transaction, as its connection numbers it. The program picks it, and never reuses one.
pub type Handle = u64;

/// One range of an open transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RangeRef {
    pub txn: Handle,
    /// Its position among the declared ranges.
    pub range: u32,
}

/// How a range is cut into blocks.
///
/// The blocks of a contiguous range lie on the array's own grid, so that different transactions
/// share cached blocks. Its first byte then sits `lead` bytes into its first block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockGrid {
    pub lead: u64,
    pub len: u64,
}

impl BlockGrid {
    /// The grid of a range's view.
    pub fn of(selection: &Selection) -> Self {
        let lead = if selection.is_contiguous() { selection.span().start % BLOCK_BYTES } else { 0 };
        Self { lead, len: selection.len() }
    }

    /// How many blocks there are.
    pub fn blocks(self) -> u64 {
        if self.len == 0 { 0 } else { (self.lead + self.len).div_ceil(BLOCK_BYTES) }
    }

    /// The packed offsets in a block.
    pub fn packed(self, block: u64) -> Range<u64> {
        let at =
            |block: u64| block.saturating_mul(BLOCK_BYTES).saturating_sub(self.lead).min(self.len);
        at(block)..at(block.saturating_add(1))
    }

    /// The block that holds a packed offset, and the offset within that block's slot.
    pub fn locate(self, packed: u64) -> (u64, u64) {
        ((self.lead + packed) / BLOCK_BYTES, (self.lead + packed) % BLOCK_BYTES)
    }
}

/// How a program expects to walk a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hints {
    /// How many times it will pass over the range.
    pub sweeps: u32,
    /// In no order, so nothing is worth fetching ahead.
    pub random: bool,
}

impl Default for Hints {
    fn default() -> Self {
        Self { sweeps: 1, random: false }
    }
}

/// From a program to its node. The node starts on messages in the order sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToNode {
    /// Answered by one [`ToProgram::Reply`] with the same `id`, in any order.
    Call { id: u64, call: Call },
    /// Gives up on a call that waits (`Begin`, `WaitForChange`, `Drain`). It is still answered.
    /// For a block that is needed [`Need::Later`], this ends the wait: it is needed soon.
    Cancel { id: u64 },
    /// These cache slots are no longer mapped. One for each [`Reply::Pinned`].
    Unpin { slots: Vec<u32> },
    /// Like `Unpin`, for blocks that were pinned ahead and that the program never reached.
    UnpinUnused { slots: Vec<u32> },
    /// How many slots the program must have to make progress, how many let it stream at full speed,
    /// and how many would keep its views wholly mapped. The step from `flowing` to `most` is granted
    /// whole or not at all, because a long window only takes from the cache what the next sweep
    /// would have hit. Answered, and revised at any time, by [`ToProgram::Allowance`].
    /// It is about to hold up to `own` slots outside the cache, and waits until they are free.
    /// `windows` is its views' part of `flowing`. The rest is for copy calls.
    Want { least: u32, flowing: u32, most: u32, own: u32, windows: u32 },
    /// Forgets a transaction and its pins, aborting it if it is open. So does disconnecting.
    Forget { txn: Handle },
    /// How much of its allowance the program now holds as copies in its own memory, which the node
    /// could not otherwise tell from the rest of that memory.
    Private { slots: u32 },
    /// For how much longer some thread of the program has waited for bytes.
    Stalled { us: u64 },
    /// The scheduler's id for the program's job, if it has one, and its command. Said once. `cgroups`
    /// has the lines of its `/proc/self/cgroup` that bear on memory, which `hidepid` keeps from the node.
    /// So does it the `lineage`: a digest of its pid and start time, then its parent's, and so on.
    Identify {
        job: Option<String>,
        command: String,
        cgroups: String,
        attempt: Option<JobAttempt>,
        lineage: Vec<u64>,
    },
    /// Lowers what [`Call::ClaimHeap`] has claimed.
    LowerHeapClaim { private_bytes: u64 },
    /// Whether it has large views whose stores an end call will have to send.
    Writing { is_writing: bool },
    /// Gives back some of what [`Call::ReserveCopies`] was granted.
    ReleaseCopies { bytes: u64 },
}

impl ToNode {
    /// The id of the call that an encoded message is, from its first bytes. `None` if it is no call.
    pub fn call_id(head: &[u8]) -> Option<u64> {
        // The codec writes the number of a variant, and then its fields.
        let ((variant, id), _) = postcard::take_from_bytes::<(u32, u64)>(head).ok()?;
        (variant == 0).then_some(id)
    }
}

/// A request that has an answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    /// The first message. Answers `Welcome`.
    Hello { protocol: u32 },
    /// Makes the change that a `Ticket` of this connection was drawn for, if all is as `expected`. Answers `Done`,
    /// or `Created` if it only makes an array.
    Catalog {
        ticket: TxnId,
        change: CatalogChange,
        expected: Vec<Expected>,
        standing: crate::team::Standing,
    },
    /// Answers `Array`.
    Array { name: String },
    /// Answers `Arrays`.
    Arrays(ArrayListing),
    /// Answers `Snapshots`, from after this name.
    Snapshots { after: Option<String> },
    /// Answers `Begun`. `thread` names the calling thread, for finding deadlocks.
    Begin {
        txn: Handle,
        ranges: Vec<(Declared, Hints)>,
        at: Option<Version>,
        timeout_ms: Option<u64>,
        thread: u64,
        /// The batch of which it is a part.
        batch: Option<TxnId>,
        /// If it is one small write, its commit may take its lock, or else be refused.
        may_defer_lock: bool,
        standing: crate::team::Standing,
    },
    /// Opens a batch, which is then a transaction with no ranges. Answers `Begun`.
    BeginBatch { txn: Handle, thread: u64 },
    /// Begins a transaction over one nameless range of zeros that spills to this node's flash and
    /// is never committed: room for a temporary. Answers `Begun`.
    BeginSpill { txn: Handle, bytes: u64 },
    /// Pins a cached block, with the transaction's own stores in it. Answers `Pinned` or `Zeros`; one
    /// that is wanted `ahead` of need may instead be `Declined`.
    Pin { range: RangeRef, block: u64, ahead: bool },
    /// Copies bytes of one block into a workspace slot, at their place in the block. Answers `Done`.
    Load { range: RangeRef, packed: Range<u64>, slot: u32 },
    /// Takes runs of one block from their places in a workspace slot. Answers `Done` once the slot
    /// may be reused, which is how pressure slows a writer. Later loads and pins see the bytes.
    /// It may instead answer `Doomed`. Once a store of a writer has failed, all its later ones do.
    Store { range: RangeRef, packed: Vec<Range<u64>>, slot: u32 },
    /// Gives the fill value to all of a write-only range that has not been stored to. Answers `Done`.
    Clear { range: RangeRef },
    /// Answers `Committed`, once every store has been answered. The transaction stays readable.
    Commit { txn: Handle, within_ms: u64 },
    /// Answers `Done` once its locks are free. The transaction stays readable.
    Abort { txn: Handle },
    /// Answers `Outcome`.
    Outcome { id: TxnId },
    /// Answers `Version`, or `Unavailable` after the timeout.
    WaitForChange { array: ArrayId, index: Index, since: Version, timeout_ms: Option<u64> },
    /// This connection's hits by tier, and the like. Answers `Account`.
    Account,
    /// Answers `Done`, or `Unavailable` if the other nodes cannot connect to this one.
    CheckDiallable,
    /// Answers `Done`, once the node's present process has joined the pool.
    AwaitService,
    /// In place of `Hello`. Answers `Done` with one descriptor, of the memory in which this node's ranks
    /// of a team meet, and hangs up.
    TeamTable(crate::team::TeamSpec),
    /// Answers `Status`.
    Status,
    /// The user's own job of this name, or its latest ones; for an operator, anyone's. Answers `Jobs`.
    Jobs { name: Option<String> },
    /// Starts draining a node. Answers `Done`; watch the status for progress.
    Drain { node: NodeId, mode: DrainMode },
    /// Puts a draining or drained node back in service. Answers `Done`.
    Undrain { node: NodeId },
    /// Draws the id of a catalog change, so that the program can ask for its outcome if the node is
    /// lost meanwhile. Answers `Ticket`.
    Ticket,
    /// Which nodes hold a range's committed bytes, from this packed offset on. Answers `Located`.
    Locate { range: RangeRef, from: u64 },
    /// Begins a transaction over one range, which starts as a snapshot of a range of the same user's
    /// transaction `from`, on any connection: a view for a forked child. Like a temporary, it is
    /// never committed. Answers `Begun`.
    Inherit { txn: Handle, from: TxnId, range: u32 },
    /// Copies runs into a workspace slot, end to end, without caching their blocks. They are in
    /// order, and each lies in one block. Answers `Done`.
    Gather { range: RangeRef, packed: Vec<Range<u64>>, slot: u32 },
    /// Like `Store`, for runs that lie in the slot as after a `Gather`. The node may overwrite the
    /// slot. If there is `leisure`, it first joins thin runs to their neighbours.
    Scatter { range: RangeRef, packed: Vec<Range<u64>>, slot: u32, leisure: bool },
    /// Asks for memory before a large allocation. Answers `HeapLimit`, once the cache has made way.
    ClaimHeap(HeapClaim),
    /// A page of all the locks, of which `Status` has only the first. Answers `Locks`.
    Locks { from: LockCursor },
    /// `Commit`, with a revision in the same log entry. Not for a batch's part.
    CommitRevised { txn: Handle, within_ms: u64, revision: Box<Revision> },
    /// Whether any byte of a range has been written, if only with a zero. Answers `Written`.
    Written { array: ArrayId, index: Index },
    /// Like `Abort`, but stores that are under way fail instead of being waited for.
    GiveUp { txn: Handle },
    /// After a store has failed: takes back bytes that were stored, and for which no flash had room.
    /// Answers `Salvaged`, or `Done` if there are no more. `saved` is the last answer's run: the
    /// program has those bytes now, and the node forgets them.
    Salvage { range: RangeRef, saved: Range<u64>, slot: u32 },
    /// The stores that follow will take at least this much once compressed. Answers `Done`, or `Declined`
    /// if no node is down: it only decides whether what is kept for one is worth giving up.
    Foresee { txn: Handle, stored_bytes: u64 },
    /// Asks to keep so much more in private copies, whose stores only an end call can send. Answers
    /// `Done`, or `Declined` if the user's programs have their share.
    ReserveCopies { bytes: u64 },
    /// See [`Query::Accesses`](crate::directory::Query::Accesses). It takes at most
    /// [`MAX_ACCESSES`]. Answers `Accesses`.
    Accesses { arrays: Vec<ArrayId>, version: Version, is_kept: bool },
    /// See [`Query::Purged`](crate::directory::Query::Purged). Answers `Purged`.
    Purged { snapshot: String, after: String },
    /// Answers `Group`.
    Group { name: String },
    /// See [`Query::Doubts`](crate::directory::Query::Doubts). Answers `Doubts`.
    Doubts { after: u64 },
    /// Lets a rebuild go on without these members. For operators. Answers `Accepted`, once it runs.
    AcceptRebuild { destroyed: Vec<NodeId> },
    /// Lets a directory that has stopped go on. For operators. Answers `Resumed`, once it runs.
    Resume(Resume),
    /// Records a stopped node's new address. For operators. Answers `Done`.
    MoveNode { node: NodeId, address: String },
    /// A call of a job's rank or launcher. Answers `Team`.
    Team(TeamCall),
    /// Holds back the repair of these nodes' shards, or with 0 ends that. Answers `Done`.
    Hold { nodes: Vec<NodeId>, for_s: u32 },
    /// Pins those of some blocks of a read-only range that are cached, and fetches none. Answers `PinnedRun`.
    PinCached { range: RangeRef, blocks: Range<u64> },
    /// Begins a transaction over one range that the same user had at an earlier process of this node.
    /// Like one from `Inherit`, it is never committed. Answers `Begun`.
    Reclaim { txn: Handle, claim: Box<Claim> },
    /// Takes over a batch that the same user opened at an earlier process of this node. Answers `Begun`.
    AdoptBatch { txn: Handle, batch: TxnId, thread: u64 },
    /// Keeps every version from now on, until `txn` is forgotten or for a moment at most. That is time to
    /// pin the version of the next page of a listing. Answers `Done`.
    HoldVersions { txn: Handle },
    /// Keeps a version of some arrays, as a transaction with no ranges. It `renews` one of an earlier process
    /// of this node, if any. Answers `PinnedArrays`.
    PinArrays { txn: Handle, arrays: Vec<ArrayId>, version: Version, renews: Option<TxnId> },
    /// Answers `InService`, or `Unavailable` if the node has no lease, does not reach the directory, or
    /// turns this program's writes away for a drain.
    CheckService,
    /// See [`Query::Givers`](crate::directory::Query::Givers), for the caller. Answers `Givers`.
    Givers,
    /// Like `Store`, for bytes from the packed offset `start` on that stay in files. If it fails, the
    /// transaction can go on.
    StoreExternal { range: RangeRef, start: u64, table: Box<ChunkTable>, sample: Option<Sample> },
    /// Counts the committed bytes that lie in files, and if it `fetches` stages them. Answers `Staged`.
    /// With paths or URLs `under`, it only counts, and only what lies in those files or folders.
    Stage {
        range: RangeRef,
        packed: Range<u64>,
        fetches: bool,
        #[serde(default)]
        under: Vec<String>,
    },
    /// Like `Pin`, for a view that will not keep the block. If the cache could not keep it decoded
    /// either, it is decoded into a slot that is used again as soon as it is unpinned.
    PinPassing { range: RangeRef, block: u64, need: Need },
    /// See [`Query::Shared`](crate::directory::Query::Shared). Answers `Shared`.
    Shared { arrays: [(ArrayId, Version); 2], bytes: Range<u64> },
    /// Takes a step in sending a transaction's arrays to an archive. Answers `Archiving`.
    Archive { txn: Handle, step: archiving::Step },
    /// The latest commits of at most [`MAX_HISTORIES`](crate::history::MAX_HISTORIES) arrays. Answers `Histories`.
    Histories { arrays: Vec<ArrayId> },
    /// See [`Query::Receipts`](crate::directory::Query::Receipts). Answers `Receipts`.
    Receipts(ReceiptQuery),
    /// See [`Query::DayOld`](crate::directory::Query::DayOld). Answers `DayOld`.
    DayOld,
    /// Answers `Schedules`, from after this one.
    Schedules { after: Option<ScheduleKey> },
    /// Up to [`MAX_READ_BYTES`] of one block of a read-only range. If it `knocks`, more are about to follow,
    /// and the node watches the [mailbox](crate::mailbox) if these were in memory. Answers `Read`.
    Read { range: RangeRef, packed: Range<u64>, knocks: bool },
    /// Copies all of some read-only ranges into a workspace slot, end to end. Answers `Done`.
    LoadRanges { txn: Handle, ranges: Range<u32>, slot: u32 },
    /// Raises the pool's format, without these drained nodes. For operators. Answers `Finalized`.
    Finalize { without: Vec<NodeId> },
    /// Looks for anything in the pool that rests on these files or folders, among the next few series `after`
    /// one. Each is an URL, an [origin](crate::mounts), or is absolute and has no link. `files` are some of
    /// those at and under them. Answers `Dependent`.
    FindDependent { paths: Vec<String>, after: Option<SeriesId>, files: Vec<OldFile> },
    /// Some of the named snapshots, and of the arrays outside this name, that need the users' files on which
    /// its arrays rest or have rested. Answers `Keepers`.
    OtherKeepers { name: String },
    /// Which committed bytes lie in files, among up to [`MAX_MASKED_BYTES`](crate::external::MAX_MASKED_BYTES)
    /// of a range. Answers `Mask`.
    ExternalMask { range: RangeRef, packed: Range<u64> },
    /// See [`Query::HeldForms`](crate::directory::Query::HeldForms). Answers `HeldForms`.
    HeldForms { since: Version, after: Option<(ArrayId, Option<u32>)> },
}

/// When a program will read a block that it pins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    /// It is waiting for it.
    Now,
    /// It is a guess, and may be `Declined`.
    Soon,
    /// Likewise. The node may fetch it and keep it compressed, and answer only after a
    /// [`ToNode::Cancel`] or a short while.
    Later,
}

/// A range that a program had before its node restarted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub from: TxnId,
    pub range: u32,
    pub hints: Hints,
    /// The id of the first store that was not answered. The program will send it and the later ones
    /// again, so the claim fails if the node had started on it.
    pub resends_from: Option<u64>,
    /// For a read range: what to read again if the node has no record of it, as after a crash.
    pub reads: Option<ReadRange>,
}

/// Some of an array, at one version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadRange {
    pub array: ArrayId,
    pub index: Index,
    pub version: Version,
}

/// How much memory a process wants to be sure of. It replaces its connection's last claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeapClaim {
    /// All that it will hold that no file backs, once it has written what it has allocated, but for
    /// what it has said is [`ToNode::Private`].
    pub private_bytes: u64,
    /// How much of that it holds already.
    pub resident_bytes: u64,
    /// The size of its views and spills, whose windows need memory too.
    pub view_bytes: u64,
    /// How many large allocations it has on the heap.
    pub allocations: u64,
    /// It is to keep within the node's budget even if no cgroup enforces that.
    pub is_on_stand_in: bool,
}

/// From a node to a program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToProgram {
    /// The answer to a call.
    Reply { id: u64, reply: Result<Reply> },
    /// How many slots the program may hold from now on. It should shrink to this promptly.
    /// `streaming` programs, itself included, share the read-ahead that keeps the node busy.
    /// Its views may keep `unsent_bytes` of stores back for their end calls.
    /// Its job's memory limit leaves room for `own_slots` of them outside the cache.
    /// The node has made room for `ready_slots` there, of those that it has asked for.
    Allowance { slots: u32, own_slots: u32, ready_slots: u32, streaming: u32, unsent_bytes: u64 },
    /// A transaction takes no more stores, and some that were answered are on no flash. Its views
    /// should [`Call::Salvage`] them at once.
    Stranded { txn: Handle, error: Error },
}

/// The answer to a [`Call`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// Comes with three descriptors: the cache, the workspace and the mailbox. A program of another `release` hangs up.
    Welcome {
        pool: PoolId,
        node: NodeId,
        memory_bytes: u64,
        allowance: u32,
        release: String,
    },
    Done,
    Array(ArrayInfo),
    Arrays(TreePage),
    Snapshots(Page<SnapshotSummary>),
    Begun {
        id: TxnId,
        version: Version,
        ranges: Vec<Opened>,
    },
    /// The block is in this cache slot. Bytes of the slot outside the range mean nothing.
    Pinned {
        slot: u32,
    },
    Zeros,
    Declined,
    Committed(Committed),
    Outcome(Outcome),
    Version(Version),
    Account(Counters),
    Status(PoolStatus),
    Jobs(Vec<JobRecord>),
    Ticket(TxnId),
    /// How many bytes each node holds, up to the packed offset `until`. Ask again from there.
    Located {
        held_bytes: Vec<(NodeId, u64)>,
        until: u64,
    },
    /// The claim is granted if it is within the limit. The process may then pass it by `spare_bytes`.
    /// A limit of zero means that it fits, but that the memory was not free in time.
    HeapLimit {
        limit_bytes: u64,
        spare_bytes: u64,
    },
    Locks(LockPage),
    Written(bool),
    /// The bytes are stored and can be read, but the transaction can no longer commit.
    Doomed(Error),
    /// These bytes of one block are at the start of the slot.
    Salvaged {
        packed: Range<u64>,
    },
    Accesses(Vec<Vec<Access>>),
    Purged(Vec<String>),
    Group(GroupInfo),
    Doubts(Vec<Doubt>),
    Accepted(Accepted),
    Resumed(Resumed),
    /// The slot of each block, as in `Pinned`. The list ends early where blocks are not cached.
    PinnedRun(Vec<Option<u32>>),
    Team(TeamReply),
    /// `None` for an array that does not have the version.
    PinnedArrays {
        id: TxnId,
        arrays: Vec<Option<PinnedArray>>,
    },
    /// For how long the node has had its present lease.
    InService {
        for_ms: u64,
    },
    /// The id of the array that a change has made.
    Created(ArrayId),
    Givers(Vec<(u32, Version)>),
    /// Up to the packed offset `until`. Ask again from there.
    Staged {
        staged: Staged,
        until: u64,
    },
    Shared(bool),
    Archiving(archiving::Progress),
    Histories(Vec<Result<History>>),
    /// `None` until the upgrade from release 0.4 is finalized.
    Receipts(Option<ReceiptPage>),
    DayOld(Version),
    Schedules(Page<ScheduleInfo>),
    Read {
        bytes: Bytes,
        was_in_memory: bool,
    },
    /// The pool's format now.
    Finalized(crate::release::Format),
    /// If there are more series, ask again after the `last`.
    Dependent {
        found: Option<Dependent>,
        last: Option<SeriesId>,
    },
    Keepers(Vec<Keeper>),
    /// A bit for each byte, the lowest first.
    Mask(Bytes),
    HeldForms(Vec<crate::directory::HeldForm>),
}
