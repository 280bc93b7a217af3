//! Questions to the directory.
#![allow(missing_docs, reason = "the variants explain their fields")]

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::LockOwner;
use super::{Coding, HoldersPage, HoldersQuery, Membership, Pin};
use crate::external::Dependent;
use crate::history::History;
use crate::receipts::{ReceiptPage, ReceiptQuery};
use crate::schedule::{ScheduleInfo, ScheduleKey};
use crate::status::{DirectoryStatus, LockCursor, LockPage};
use crate::{
    Access, ArrayId, ArrayInfo, ArrayListing, Declared, Doubt, Error, Extent, Grid, GroupInfo,
    Incarnation, Index, NodeId, Opened, Outcome, Page, Piece, PinnedArray, Result, Series,
    SeriesId, SeriesKey, ShardKey, SnapshotSummary, Tile, TileTable, TreePage, TxnId, User,
    Version,
};

/// A question. Each is answered by the [`Answer`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// One array, by name.
    Array { name: String },
    /// A page of arrays and groups.
    Arrays(ArrayListing),
    /// A page of the named snapshots, from after this name.
    Snapshots { after: Option<String> },
    /// All the begins that are waiting on one node.
    Begin(Vec<BeginQuery>),
    /// The version at which a transaction got its locks. *Pending* while it is queued.
    Granted { txn: TxnId },
    /// What became of a transaction. *Pending* while it is undecided: asking changes nothing.
    Outcome { txn: TxnId },
    /// The user who opened a batch, and the thread that holds its locks, if there is such a batch.
    BatchUser { txn: TxnId },
    /// The map of `bytes` at `version`, or as much of it as fits in a page. `Unavailable` if that
    /// version has been collected. To get the rest of a page's tiles, ask again for what it covers,
    /// with its [`MapPage::more_tiles`] as `tiles_from`, and [extend](MapPage::extend) it.
    Map { array: ArrayId, version: Version, bytes: Range<u64>, tiles_from: Option<u64> },
    /// The present descriptors of these series, or of as many of the first as fit in an answer.
    Series(Vec<SeriesId>),
    /// The newest version, once a commit later than `since` has written to the range or appended to
    /// the array. *Pending* until then. Compaction is not a change.
    Changed { user: User, array: ArrayId, index: Index, since: Version },
    /// A page of what a node should have, in order, from after `after`. Empty at the end.
    Holdings { node: NodeId, after: Option<SeriesKey> },
    /// What a node should have of these keys, or of as many of the first as fit in an answer.
    SeriesVerdicts { node: NodeId, keys: Vec<SeriesKey> },
    /// Likewise, shard by shard.
    Shards { node: NodeId, keys: Vec<SeriesKey> },
    /// Whether a node may delete these shards.
    Verdicts { node: NodeId, shards: Vec<ShardKey> },
    /// Who is in the pool.
    Membership,
    /// Likewise. While the asker's incarnation has its lease, it is told only what has changed `since`.
    MembershipChanges { node: NodeId, incarnation: Incarnation, since: Version },
    /// The pool's health.
    Status,
    /// A page of the locks.
    Locks { from: LockCursor },
    /// Whether any byte of a range has been written, if only with a zero. It may say yes wrongly.
    Written { user: User, array: ArrayId, index: Index },
    /// Goes on looking for lost bytes in a range that a begin left [unchecked](Begun::unchecked), and fails
    /// as that would have. `array` is as for `Map`.
    Losses { array: ArrayId, version: Version, index: Index, cursor: LossCursor },
    /// Zero unless an array that `user` may write is to be rewritten because flash is short. The figure
    /// changes as that gets on.
    Bloated { user: User, coding: Coding },
    /// For each array or group, all the permissions that a user must pass to read it at this version.
    /// The first are those that it has now, which admit only its last owner if it is a deleted array. The
    /// second are its own, or its last. There are none if nothing of it is kept. A purged version has
    /// one with the mode 0.
    /// Unless that version `is_kept`, as by a snapshot, only what exists, or is in some snapshot, counts.
    Accesses { arrays: Vec<ArrayId>, version: Version, is_kept: bool },
    /// The next few names of arrays that were purged from a snapshot, scratch arrays apart. None at the end.
    Purged { snapshot: String, after: String },
    /// The versions of these arrays to pin, so as to keep what a decided transaction put there after `since`:
    /// that of its commit if it is remembered, and otherwise one for each state that they have had.
    Landed { txn: TxnId, arrays: Vec<ArrayId>, since: Version },
    /// One group, by name.
    Group { name: String },
    /// The next few changes that are in doubt, from after this id. None at the end.
    Doubts { after: u64 },
    /// Some arrays at a version that the node is pinning.
    Pin(PinQuery),
    /// Fails unless some node has reported this pin. It is for a version that only its holders may read,
    /// and only the leader can answer. `Unavailable` until all nodes have reported since that became so.
    Holds(Pin),
    /// Fails unless this user has accepted every forced recovery.
    Accepted { uid: u32 },
    /// The users whose arrays have become this user's, each with the last version at which one left them.
    Givers { uid: u32 },
    /// The directory's version. Asked for the newest, it is Raft's read index.
    Version,
    /// Whether two arrays, each at a version that is kept, map these bytes to the same places, so that they
    /// are equal. It says no if the user may not read both, or if it would take long to tell.
    Shared { user: User, arrays: [(ArrayId, Version); 2], bytes: Range<u64> },
    /// The latest commits of each array, or why the user may not see them.
    Histories { user: User, arrays: Vec<ArrayId> },
    /// A page of the schedules of snapshots, each with its maker, from after this one.
    Schedules { after: Option<ScheduleKey> },
    /// Whether a store in an archive is needed, as far as these of its series go.
    Store {
        writer: TxnId,
        series: Vec<SeriesId>,
        #[serde(default)]
        seed: u64,
    },
    /// The next few series that rest on files, from after this one. With a `name`, each also says
    /// whether it is that name's, and what else needs it.
    External {
        after: Option<SeriesId>,
        #[serde(default)]
        name: Option<String>,
    },
    /// A page of the holders of bytes that are about to be published.
    Holders(HoldersQuery),
    /// What the receipts in a table still vouch for.
    Receipts { user: User, query: ReceiptQuery },
    /// The newest version that is known to be a day old. No receipt of a later write has expired.
    DayOld,
    /// The name of an array with saved bytes that can be read now, and could not without these nodes.
    NeededFrom(BTreeSet<NodeId>),
    /// The chunks that are [judged](super::Command::JudgeChunk) bad, each as some bytes of an extent.
    BadChunks,
    /// The next few deleted arrays that others than their owners can still read by a pin or a batch, from
    /// `after` this array and holder. None at the end. Only the leader can answer, and it is `Unavailable`
    /// until all nodes have reported `since` that version.
    HeldForms { since: Version, after: Option<(ArrayId, Option<u32>)> },
}

/// The answer to a [`Query`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// Not yet: ask again, or let the voter hold the question until the answer changes.
    Pending,
    Array(ArrayInfo),
    Arrays(TreePage),
    Snapshots(Page<SnapshotSummary>),
    Begin(Vec<Result<Begun>>),
    Granted(Version),
    Outcome(Outcome),
    BatchUser(Option<(u32, LockOwner)>),
    Map(MapPage),
    /// `None` for one that is not committed yet, or has been collected.
    Series(Vec<Option<Arc<Series>>>),
    Changed(Version),
    Holdings(Vec<SeriesKey>),
    SeriesVerdicts(Vec<SeriesVerdict>),
    Shards(Vec<Vec<ShardKey>>),
    Verdicts(Vec<Verdict>),
    Membership(Membership),
    /// Without the members that have not changed.
    MembershipChanges(Membership),
    Status(DirectoryStatus),
    /// Whether the range has changed cannot be told until a batch has been published. It is held as
    /// `Pending` is.
    Publishing,
    Locks(LockPage),
    Written(bool),
    /// From where to go on, unless all of the range has been checked.
    Losses(Option<LossCursor>),
    Bloated(u64),
    Accesses(Vec<Vec<Access>>),
    Purged(Vec<String>),
    Landed(Vec<(ArrayId, Version)>),
    Group(GroupInfo),
    Doubts(Vec<Doubt>),
    /// `None` for an array that does not have the version.
    Pin(Vec<Option<PinnedArray>>),
    Holds,
    Accepted,
    Givers(Vec<(u32, Version)>),
    Version(Version),
    Shared(bool),
    Histories(Vec<Result<History>>),
    Schedules(Page<(User, ScheduleInfo)>),
    Store(StoreVerdict),
    /// The list may be empty before the end. `last` is the series to go on after, if there are more.
    External {
        series: Vec<(Arc<Series>, Dependent)>,
        last: Option<SeriesId>,
    },
    Holders(HoldersPage),
    Receipts(ReceiptPage),
    DayOld(Version),
    NeededFrom(Option<String>),
    BadChunks(Vec<(Extent, Range<u64>)>),
    HeldForms(Vec<HeldForm>),
}

/// A deleted array, which may be an earlier form of one that exists, and a user who can still read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldForm {
    pub array: ArrayId,
    /// One by which a purge finds it.
    pub name: String,
    /// The group that it was in, if that is known.
    pub group: Option<ArrayId>,
    pub owner: u32,
    /// None for whoever has programs on a node that is away, and that the leader has not heard.
    pub holder: Option<u32>,
    /// The oldest that they hold.
    pub version: Version,
}

/// Resolves one transaction's ranges at one version. Checks permissions, and gives `RangeLost` if
/// a range that will be read has bytes that are known to be unreachable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BeginQuery {
    pub user: User,
    /// Each with the [`Begun::map_versions`] entry for which the node has its map cached, if any.
    pub ranges: Vec<(Declared, Option<Version>)>,
    /// A version that something still pins; the newest if `None`.
    pub at: Option<Version>,
    /// The batch of which it is a part.
    pub batch: Option<TxnId>,
    /// The node that will keep the version, unless locks show that it has its lease. `Unavailable` if
    /// that incarnation has ended.
    pub reader: Option<(NodeId, Incarnation)>,
}

/// Checks that a user may keep a version of some arrays, as a begin would. Lost bytes do not matter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinQuery {
    pub user: User,
    pub arrays: Vec<ArrayId>,
    pub version: Version,
    /// As in [`BeginQuery`].
    pub reader: (NodeId, Incarnation),
    /// The program had them pinned before its node restarted. An array that it may no longer keep is then
    /// left out, so that it does not lose the others.
    pub is_renewal: bool,
}

/// For each layer of a map, the offsets from which its runs and its tiles have yet to be looked at.
pub type LossCursor = [[u64; 2]; 3];

/// A transaction's view of the directory. The lists have one entry for each declared range.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Begun {
    pub version: Version,
    pub ranges: Vec<Opened>,
    /// When the array's map last changed, at or before `version`. Equal versions mean equal maps.
    pub map_versions: Vec<Version>,
    /// The start of the map, for the first few ranges that will be read and that the node has not
    /// cached.
    pub first_pages: Vec<Option<MapPage>>,
    /// For some of the arrays whose maps have changed since the node cached them.
    pub map_changes: Vec<MapChanges>,
    /// Present for a part of a batch.
    pub part: Option<PartSources>,
    /// The places of the ranges that lie among too many losses for one answer. They may have lost bytes,
    /// which [`Query::Losses`] finds.
    pub unchecked: Vec<usize>,
    /// The arrays that the user may read at [`BeginQuery::at`] only if they already have a view of that
    /// version. The node must check that: see [`Query::Holds`].
    pub for_holders: Vec<ArrayId>,
    /// Some range lies among many tiles, and has got no [boxed](MapPage::is_boxed) page. A smaller one might.
    #[serde(default)]
    pub lacks_boxed_page: bool,
}

/// Outside these `spans`, an array's map is the same at every version from `from` to `to`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapChanges {
    pub array: ArrayId,
    pub from: Version,
    pub to: Version,
    pub spans: Vec<Range<u64>>,
}

/// Where a part of a batch finds its bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartSources {
    /// The version of its `Read` ranges.
    pub batch_version: Version,
    /// For each range, the array whose map it reads. For an update this may be a staging array,
    /// whose map has the range's own array showing through its gaps.
    pub arrays: Vec<ArrayId>,
}

/// A slice of an array's map at one version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapPage {
    /// The bytes that it speaks for: never empty, and starting where the question did. Outside
    /// them it says nothing.
    pub covers: Range<u64>,
    /// Ascending, and clipped to `covers`. Bytes in no piece hold the fill value.
    pub pieces: Vec<Piece>,
    /// The tiles that may have bytes within `covers`, whole and in no order. Those that come with
    /// `tiles_from` may repeat bytes of earlier ones.
    pub tiles: Vec<Tile>,
    /// Commits that have yet to cut the map, where they may hide `tiles` or are in tiles themselves.
    /// They lie over `pieces` and `tiles`.
    pub overlay: Vec<Tile>,
    /// Likewise what a batch has staged, which lies over all the rest.
    pub staged: Vec<Tile>,
    /// Present if there are too many tiles for one answer.
    pub more_tiles: Option<u64>,
    /// The directory's own version when it answered. Later writes split entries in place.
    pub as_of: Version,
    /// The array's, by which to interpret `tiles`.
    pub grid: Grid,
    /// The descriptors of the short series that the page names. Nodes keep the long ones from one
    /// version to the next, so they ask for those by themselves.
    pub series: Vec<Arc<Series>>,
    /// It speaks only for the bytes of the range that it came with, so no other may use it. It covers
    /// that range's whole span.
    pub is_boxed: bool,
    /// More tiles of a boxed page, until it is [decoded](Self::decoded).
    #[serde(default)]
    pub mosaics: Vec<PageMosaic>,
}

/// Tiles that lie side by side, as the directory keeps them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageMosaic {
    /// Whether they are of a page's `tiles`, its `overlay` or what is `staged`, counted from 0.
    pub layer: u8,
    /// Only those that meet this box matter. See [`Tile::corners`].
    pub corners: [u64; 2],
    pub table: TileTable,
}

impl MapPage {
    /// How many pieces, tiles and mosaics it lists.
    pub fn entries(&self) -> usize {
        let tiles = self.tiles.len() + self.overlay.len() + self.staged.len();
        self.pieces.len() + tiles + self.mosaics.len()
    }

    /// The same page, with tiles in place of its mosaics.
    pub fn decoded(mut self) -> Self {
        for PageMosaic { layer, corners, table } in std::mem::take(&mut self.mosaics) {
            let bounds = self.grid.between(corners);
            let members = table.tiles().expect("a voter encoded it").into_iter().map(|it| it.0);
            let layers = [&mut self.tiles, &mut self.overlay, &mut self.staged];
            layers[usize::from(layer)]
                .extend(members.filter(|it| self.grid.may_meet(it.corners(), &bounds)));
        }
        self
    }

    /// Takes in the answer that goes on from [`Self::more_tiles`]. A tile that had not been sent may
    /// have been cut into runs since the last answer, so each brings its pieces, and the new ones count.
    ///
    /// It must be at least [`Self::as_of`]: an older one may have a tile whole, and so take it for sent.
    pub fn extend(&mut self, more: Self) -> Result<(), Error> {
        if more.as_of < self.as_of {
            return Err(Error::unavailable("a voter that lags answered; try again"));
        }
        self.as_of = more.as_of;
        let mut pieces = Vec::from_iter(self.pieces.iter().filter_map(|it| it.clip(&more.covers)));
        let known = pieces.clone();
        for piece in more.pieces {
            let first = known.partition_point(|it| it.bytes.end <= piece.bytes.start);
            let mut next = piece.bytes.start;
            for old in known[first..].iter().take_while(|it| it.bytes.start < piece.bytes.end) {
                pieces.extend(piece.clip(&(next..old.bytes.start)));
                next = old.bytes.end;
            }
            pieces.extend(piece.clip(&(next..piece.bytes.end)));
        }
        pieces.sort_unstable_by_key(|piece| piece.bytes.start);
        (self.covers, self.more_tiles, self.pieces) = (more.covers, more.more_tiles, pieces);
        self.tiles.extend(more.tiles);
        self.overlay.extend(more.overlay);
        self.staged.extend(more.staged);
        self.series.extend(more.series);
        Ok(())
    }
}

/// What a node should have of the shards that a [`SeriesKey`] covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SeriesVerdict {
    /// The series exists, and lists those with this [digest](SeriesKey::digest).
    Listed(u64),
    /// Whoever placed them may yet publish it, or this voter has not heard of its incarnation.
    Undecided,
    /// It does not exist, and never will.
    Garbage,
}

/// What the directory knows of a store in an archive. Of the verdicts on its series, the greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StoreVerdict {
    /// The directory has seen all that ever mapped it, and each was given up while it could be read.
    Released,
    /// Nothing maps it here, but the directory has no record of it. Commits that it lacks may have mapped it.
    Unrecorded,
    /// Nothing maps it, but some of it was deleted or overwritten while the pool called that lost.
    GivenUpAsLost,
    /// Something maps it, or its writer has not ended.
    Needed,
}

/// Whether a shard is needed. Nothing will rely on a shard that was once `Garbage`, so even a voter
/// that lags may say it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// An extent lists it.
    Listed,
    /// Whoever placed it may yet publish it, this voter has not heard of its incarnation, or its extent
    /// cannot be read just now.
    Undecided,
    /// No extent lists it, and no transaction ever will.
    Garbage,
    /// Its extent is lost, and lacks this shard: report it as `Found`.
    Wanted,
}
