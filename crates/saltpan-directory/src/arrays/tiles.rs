//! The entries of a map that are tiles. They share no byte with each other or with a run of the same
//! version, but their spans interleave, so they are kept apart from the runs.

use std::ops::Range;

use saltpan_proto::{Grid, SeriesId, Source, Tile, Version};
use serde::{Deserialize, Serialize};

use super::segment::{Segment, weight};
use crate::budget::StepBudget;
use crate::index::leaves::{Keyed, Leaves};
use crate::index::regions::RegionIndex;
use crate::index::spans::{earliest_start, length, size_class};

const FIRST_SEARCH_STEPS: u64 = 128;

/// Size class (see [`crate::index::spans`]), start and birth.
pub(super) type Key = (u8, u64, Version);

/// A tile that lies in one series. The fields are as in a [`Segment`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TileSegment {
    pub tile: Tile,
    pub len: u64,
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
        Self { len: grid.len(&tile), tile, born, written, died: None }
    }

    pub fn of_run(grid: &Grid, run: &Segment) -> Self {
        let Segment { len, born, written, .. } = *run;
        Self { tile: grid.tile_of_run(&run.piece()), len, born, written, died: None }
    }

    pub fn as_run(&self) -> Option<Segment> {
        let (series, offset) = match self.tile.source {
            Source::Series { id, offset } => (id, offset),
            Source::Hole => (SeriesId::ZEROS, 0),
        };
        let (&Self { len, born, written, .. }, start) = (self, self.tile.span.start);
        (length(&self.tile.span) == len).then_some(Segment {
            start,
            series,
            offset,
            len,
            born,
            written,
        })
    }

    pub(super) fn weight(&self) -> u64 {
        weight(&self.tile.span, self.len, self.born, self.written)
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

/// See [`Tile::corners`].
type Corners = [u64; 2];

/// A tile under its box and the end of its span. The spans of one box's tiles are disjoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct InBox {
    place: (Corners, u64),
    key: Key,
}

impl Keyed for InBox {
    type Key = (Corners, u64);

    fn key(&self) -> Self::Key {
        self.place
    }
}

/// The tiles of the newest version. A model writes the same few boxes at every depth and time, so
/// each box is indexed once, and its tiles are listed under it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LiveTiles {
    pub all: Leaves<TileSegment>,
    by_box: Leaves<InBox>,
    /// By the three innermost axes. See [`Self::index_boxes`].
    #[serde(skip)]
    boxes: RegionIndex<Corners, 3>,
}

impl LiveTiles {
    /// Builds what a snapshot leaves out.
    pub fn index_boxes(&mut self, grid: &Grid) {
        for TileSegment { tile, .. } in self.all.iter() {
            self.boxes.insert(grid.bounds(tile).into_iter(), tile.corners());
        }
    }

    /// The entry that has just the bytes of `tile`, as when a rank writes its tile again.
    pub fn same_as(&self, tile: &Tile) -> Option<&TileSegment> {
        let found = self.by_box.get((tile.corners(), tile.span.end))?;
        self.all.get(found.key).filter(|it| it.tile.span == tile.span)
    }

    pub fn insert(&mut self, grid: &Grid, segment: TileSegment) {
        let corners = segment.tile.corners();
        if self.of_box(corners, 0).next().is_none() {
            self.boxes.insert(grid.bounds(&segment.tile).into_iter(), corners);
        }
        self.by_box.insert(InBox { place: (corners, segment.tile.span.end), key: segment.key() });
        self.all.insert(segment);
    }

    pub fn remove(&mut self, grid: &Grid, key: Key) {
        let Some(TileSegment { tile, .. }) = self.all.remove(key) else { return };
        self.by_box.remove((tile.corners(), tile.span.end));
        if self.of_box(tile.corners(), 0).next().is_none() {
            self.boxes.remove(grid.bounds(&tile).into_iter(), tile.corners());
        }
    }

    /// The tiles of a box that end after `offset`, in order.
    fn of_box(&self, corners: Corners, offset: u64) -> impl Iterator<Item = Key> {
        let from = self.by_box.from((corners, offset + 1));
        from.take_while(move |it| it.place.0 == corners).map(|it| it.key)
    }

    /// About how many tiles stick out of `tile`, up to `most`.
    pub fn count_crossed(
        &self,
        grid: &Grid,
        tile: &Tile,
        most: usize,
        budget: &StepBudget,
    ) -> usize {
        let (bounds, span) = (grid.tight_bounds(tile), &tile.span);
        let boxes = self.boxes.candidates(bounds.iter().cloned(), budget);
        let boxes = boxes.filter(|&it| grid.may_meet(it, &bounds) && budget.try_spend(8));
        let firsts = boxes.filter_map(|it| self.of_box(it, span.start).next());
        firsts.filter(|key| key.1 < span.end && key.0 > size_class(span)).take(most).count()
    }

    /// Those that share a byte with `tile`, each with the part that it shares. Too few if the budget
    /// runs out.
    pub fn touching(
        &self,
        grid: &Grid,
        tile: &Tile,
        budget: &StepBudget,
    ) -> Vec<(&TileSegment, Tile)> {
        if self.all.len() == 0 {
            return Vec::new();
        }
        let (bounds, steps) = (grid.tight_bounds(tile), 8 * grid.lengths().len() as u64);
        let near = self.near_both(grid, &bounds, &tile.span, budget).into_iter();
        near.take_while(|_| budget.try_spend(steps))
            .filter_map(|it| Some((it, grid.restrict(&it.tile, &bounds, &tile.span)?)))
            .collect()
    }

    /// Those whose box and span both meet the ones given. It searches by span and by box in turn, with
    /// ever more steps, and so costs a few times what the better way would.
    fn near_both(
        &self,
        grid: &Grid,
        bounds: &[Range<u64>],
        span: &Range<u64>,
        budget: &StepBudget,
    ) -> Vec<&TileSegment> {
        let by_span = |trial: &StepBudget| {
            let near = near(&self.all, span, 0).inspect(|_| _ = trial.try_spend(8)).flatten();
            near.take_while(|_| trial.try_spend(2))
                .filter(|it| {
                    it.tile.span.end > span.start && grid.may_meet(it.tile.corners(), bounds)
                })
                .collect()
        };
        let by_box = |trial: &StepBudget| {
            let boxes = self.boxes.candidates(bounds.iter().cloned(), trial);
            let boxes = boxes.filter(|&it| grid.may_meet(it, bounds) && trial.try_spend(8));
            let starting = |it| self.of_box(it, span.start).take_while(|key| key.1 < span.end);
            let keys = boxes.flat_map(starting).take_while(|_| trial.try_spend(6));
            keys.filter_map(|key| self.all.get(key)).collect()
        };
        let searches: [&dyn Fn(&StepBudget) -> Vec<_>; 2] = [&by_box, &by_span];
        let mut allowance = FIRST_SEARCH_STEPS;
        for search in searches.into_iter().cycle().take_while(|_| !budget.is_spent()) {
            let trial = StepBudget::of_steps(allowance);
            let found = search(&trial);
            if budget.try_spend(allowance - trial.left()) && !trial.is_spent() {
                return found;
            }
            allowance = allowance * 5 / 2;
        }
        Vec::new()
    }
}
