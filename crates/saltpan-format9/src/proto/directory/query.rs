//! Questions to the directory.
#![allow(missing_docs, reason = "the variants explain their fields")]

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::proto::{
    ArrayId, Declared, Grid, Incarnation, NodeId, Opened, Piece, Series, Tile, TxnId, User, Version,
};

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
}

impl MapPage {
    /// How many pieces and tiles it lists.
    pub fn entries(&self) -> usize {
        self.pieces.len() + self.tiles.len() + self.overlay.len() + self.staged.len()
    }
}
