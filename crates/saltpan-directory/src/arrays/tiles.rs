//! The entries of a map that are tiles. They share no byte with each other or with a run of the same
//! version, but their spans interleave, so they are kept apart from the runs.

use std::ops::Range;

use saltpan_proto::{ExtentId, Grid, Source, Tile, Version};
use serde::{Deserialize, Serialize};

use super::live::Segment;
use crate::budget::Budget;
use crate::leaves::{Keyed, Leaves};
use crate::regions::{self, RegionIndex};
use crate::spans::{earliest_start, length, size_class};

/// A tile takes about as much memory as this many runs, with its entries in the index.
pub(crate) const ENTRIES_PER_TILE: usize = 3;

/// Size class (see [`crate::spans`]), start and birth.
pub(super) type Key = (u8, u64, Version);

/// A tile that lies in one extent. The fields are as in a [`Segment`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TileSegment {
    pub tile: Tile,
    pub len: u32,
    pub born: Version,
    pub written: Version,
    /// The first version that no longer has it, once it has been retired by itself.
    pub died: Option<Version>,
}

impl Keyed for TileSegment {
    type Key = Key;

    fn key(&self) -> Key {
        (size_class(&self.tile.span), self.tile.span.start, self.born)
    }
}

impl TileSegment {
    pub fn new(grid: &Grid, tile: Tile, born: Version, written: Version) -> Self {
        Self { len: grid.len(&tile) as u32, tile, born, written, died: None }
    }

    pub fn of_run(grid: &Grid, run: &Segment) -> Self {
        let Segment { len, born, written, .. } = *run;
        Self { tile: grid.tile_of_run(&run.piece()), len, born, written, died: None }
    }

    /// Its extent, and where in that its first byte lies.
    pub fn place(&self) -> (ExtentId, u64) {
        match self.tile.source {
            Source::Extent { id, offset } => (id, offset),
            Source::Hole => (ExtentId::ZEROS, 0),
        }
    }

    pub fn as_run(&self) -> Option<Segment> {
        let (&Self { len, born, written, .. }, (extent, offset)) = (self, self.place());
        let (start, offset) = (self.tile.span.start, offset as u32);
        let is_run = length(&self.tile.span) == u64::from(len);
        is_run.then_some(Segment { start, extent, offset, len, born, written })
    }

    pub fn is_seen_by(&self, version: Version) -> bool {
        self.born <= version && self.died.is_none_or(|died| version < died)
    }
}

/// For each size class, the tiles that start at `from` or later and may reach into `bytes`, by start.
pub(super) fn near<'a>(
    tiles: &'a Leaves<TileSegment>,
    bytes: &Range<u64>,
    from: u64,
) -> impl Iterator<Item = impl Iterator<Item = &'a TileSegment> + use<'a>> + use<'a> {
    let Range { start, end } = *bytes;
    let class_from = |class| tiles.from((class, 0, Version(0))).next().map(|it| it.key().0);
    std::iter::successors(class_from(0), move |class| class_from(class + 1)).map(move |class| {
        let first = (class, earliest_start(class, start).max(from), Version(0));
        tiles.from(first).take_while(move |it| it.key() < (class, end, Version(0)))
    })
}

/// The tiles of the newest version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LiveTiles {
    pub all: Leaves<TileSegment>,
    index: RegionIndex<Key>,
}

fn index_keys(grid: &Grid, tile: &Tile) -> impl Iterator<Item = Range<u64>> + use<> {
    regions::keys(tile.span.clone(), grid.tight_bounds(tile).into_iter())
}

impl LiveTiles {
    pub fn insert(&mut self, grid: &Grid, segment: TileSegment) {
        self.index.insert(index_keys(grid, &segment.tile), segment.key());
        self.all.insert(segment);
    }

    pub fn remove(&mut self, grid: &Grid, key: Key) {
        if let Some(segment) = self.all.remove(key) {
            self.index.remove(index_keys(grid, &segment.tile), key);
        }
    }

    /// Those that share a byte with `tile`, each with the part that it shares. Too few if the budget
    /// runs out.
    pub fn touching(&self, grid: &Grid, tile: &Tile, budget: &Budget) -> Vec<(&TileSegment, Tile)> {
        if self.all.len() == 0 {
            return Vec::new();
        }
        let keys = self.index.fewest_candidates(index_keys(grid, tile), budget);
        let (bounds, axes) = (grid.bounds(tile), grid.lengths().len() as u64);
        let near = keys.into_iter().take_while(|_| budget.try_spend(4 + axes));
        near.filter_map(|key| self.all.get(key))
            .filter(|it| grid.may_meet(&it.tile, &bounds) && budget.try_spend(8 * axes))
            .filter_map(|it| Some((it, grid.restrict(&it.tile, &bounds, &tile.span)?)))
            .collect()
    }
}
