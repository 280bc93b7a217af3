//! The entries of a map that are tiles. They share no byte with each other or with a run of the same
//! version, but their spans interleave, so they are kept apart from the runs.

use std::iter::once;
use std::ops::Range;
use std::sync::Arc;

use itertools::{Either, Itertools};
use saltpan_proto::{Grid, SeriesId, Source, Tile, Version};
use serde::{Deserialize, Serialize};

use super::mosaic::{Member, Mosaic};
use super::segment::{Segment, weight};
use crate::budget::{MEMBER_STEPS, StepBudget};
use crate::footprint::ENTRIES_PER_TILE;
use crate::index::leaves::{Keyed, Leaves};
use crate::index::regions::RegionIndex;
use crate::index::spans::{earliest_start, hull, length, size_class};
use crate::series::Reference;

const FIRST_SEARCH_STEPS: u64 = 128;
const MOST_SEARCH_STEPS: u64 = 64 << 10;

/// Size class (see [`crate::index::spans`]), start and birth.
pub(super) type Key = (u8, u64, Version);
/// Mosaics have size classes of their own, from this on.
const MOSAIC_CLASSES: u8 = 64;
/// The members of a mosaic count as fragments if they are smaller than this on average.
const SMALL_MEMBER_BYTES: u64 = 8 << 10;

/// A tile that lies in one series, or a mosaic of such. The fields are as in a [`Segment`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TileSegment {
    /// For a mosaic this is only the shape, and its source means nothing.
    pub tile: Tile,
    pub len: u64,
    pub born: Version,
    /// For a mosaic, no member was written later.
    pub written: Version,
    /// The first version that no longer has it, once it has been retired by itself.
    pub died: Option<Version>,
    pub mosaic: Option<Arc<Mosaic>>,
}

impl Keyed for TileSegment {
    type Key = Key;

    fn key(&self) -> Key {
        let first_class = if self.mosaic.is_some() { MOSAIC_CLASSES } else { 0 };
        (first_class + size_class(&self.tile.span), self.tile.span.start, self.born)
    }
}

impl TileSegment {
    pub fn new(grid: &Grid, tile: Tile, born: Version, written: Version) -> Self {
        Self { len: grid.len(&tile), tile, born, written, died: None, mosaic: None }
    }

    pub fn of_run(grid: &Grid, run: &Segment) -> Self {
        let Segment { len, born, written, .. } = *run;
        Self { tile: grid.tile_of_run(&run.piece()), len, born, written, died: None, mosaic: None }
    }

    /// The entry for `members` that have just the bytes of `shape`.
    pub(super) fn of_members(
        grid: &Grid,
        shape: Tile,
        members: &[Member],
        born: Version,
        written: Version,
    ) -> Self {
        debug_assert_eq!(
            members.iter().map(|it| grid.len(&it.tile)).sum::<u64>(),
            grid.len(&shape)
        );
        match members {
            [only] => Self::new(grid, only.tile.clone(), born, only.written.unwrap_or(written)),
            _ => {
                Self::new(grid, shape, born, written).with(Some(Mosaic::new(grid, members).into()))
            }
        }
    }

    /// Makes it the shape of a mosaic, if one is given.
    pub fn with(mut self, mosaic: Option<Arc<Mosaic>>) -> Self {
        if mosaic.is_some() {
            (self.tile.source, self.mosaic) = (Source::Hole, mosaic);
        }
        self
    }

    /// The entry for a part of its tile, which is as old.
    pub(super) fn part(&self, grid: &Grid, part: Tile) -> Self {
        let Some(mosaic) = &self.mosaic else {
            return Self::new(grid, part, self.born, self.written);
        };
        let members = mosaic.meeting(grid, &part).map(|(it, tile)| Member { tile, ..it });
        let members = Vec::from_iter(members);
        Self::of_members(grid, part, &members, self.born, self.written)
    }

    /// As for a [`Segment`]. No mosaic has an external member.
    pub fn external_len(&self) -> u64 {
        if self.tile.source.is_external() { self.len } else { 0 }
    }

    /// How many tiles it stands for.
    pub fn count(&self) -> usize {
        self.mosaic.as_ref().map_or(1, |it| it.count)
    }

    /// From the version of its oldest member's write to its own.
    pub(super) fn writes(&self) -> Range<Version> {
        self.members().filter_map(|it| it.written).fold(self.written, Version::min)..self.written
    }

    /// The tiles that it stands for.
    pub fn members(&self) -> impl Iterator<Item = Member> {
        match &self.mosaic {
            Some(mosaic) => Either::Left(mosaic.members()),
            None => Either::Right(once(Member { tile: self.tile.clone(), written: None })),
        }
    }

    /// Those that have some of a `part` of its tile, each with what it has.
    pub fn members_in(&self, grid: &Grid, part: Tile) -> Vec<(Member, Tile)> {
        match &self.mosaic {
            Some(mosaic) => mosaic.meeting(grid, &part).collect(),
            None => self.members().zip([part]).collect(),
        }
    }

    /// Likewise as whole tiles, and too few if the budget runs out.
    pub fn members_meeting<'a>(
        &self,
        grid: &Grid,
        part: Tile,
        budget: &'a StepBudget,
    ) -> impl Iterator<Item = (Tile, Tile)> + use<'a> {
        // To pass a member is far cheaper than to give it.
        let members =
            budget.try_spend(self.steps_to_open() / 8).then(|| self.members_in(grid, part));
        let members = members.into_iter().flatten().take_while(|_| budget.try_spend(8));
        members.map(|(member, part)| (member.tile, part))
    }

    /// What it costs to go through its members, if it is a mosaic.
    pub fn steps_to_open(&self) -> u64 {
        self.mosaic.as_ref().map_or(0, |it| MEMBER_STEPS * it.count as u64)
    }

    /// Its memory, in entries of a map.
    pub fn entries(&self) -> usize {
        ENTRIES_PER_TILE + self.mosaic.as_ref().map_or(0, |it| it.entries())
    }

    /// Goes through the bytes of series that it refers to, each with a span of the array that holds
    /// them. Members that follow each other in a series come as one.
    pub fn visit_references(&self, grid: &Grid, mut visit: impl FnMut(&Reference, &Range<u64>)) {
        if let Some(Mosaic { series, stretch: Some(offsets), .. }) = self.mosaic.as_deref() {
            return visit(&Reference::run(series[0], offsets.start, self.len), &self.tile.span);
        }
        let mut run: Option<(Reference, Range<u64>)> = None;
        for Member { tile, .. } in self.members() {
            let next = Reference::tile(grid, &tile);
            let Reference { series, offsets: Range { start, end }, len, .. } = next;
            match &mut run {
                _ if len < end - start => visit(&next, &tile.span),
                Some((run, span)) if (run.series, run.offsets.end) == (series, start) => {
                    (run.offsets.end, run.len, *span) =
                        (end, run.len + len, hull(span, &tile.span));
                }
                _ => {
                    let last = run.replace((Reference::run(series, start, len), tile.span.clone()));
                    last.iter().for_each(|(run, span)| visit(run, span));
                }
            }
        }
        run.iter().for_each(|(run, span)| visit(run, span));
    }

    pub fn as_run(&self) -> Option<Segment> {
        let (series, offset) = match self.tile.source {
            Source::Series { id, offset } => (id, offset),
            Source::Hole => (SeriesId::ZEROS, 0),
        };
        let (&Self { len, born, written, .. }, start) = (self, self.tile.span.start);
        let is_run = length(&self.tile.span) == len && self.mosaic.is_none();
        is_run.then_some(Segment { start, series, offset, len, born, written })
    }

    /// Compaction would rid a mosaic of its members if they are small, and else of its series.
    pub(super) fn weight(&self) -> u64 {
        if self.tile.source.is_external() {
            return 0;
        }
        let pieces = self.mosaic.as_ref().map_or(1, |it| {
            let has_small = self.len < SMALL_MEMBER_BYTES * it.count as u64;
            if has_small { it.count as u64 } else { it.series.len() as u64 }
        });
        pieces * weight(&self.tile.span, self.len / pieces, self.born, self.written)
    }

    pub fn is_seen_by(&self, version: Version) -> bool {
        self.born <= version && self.died.is_none_or(|died| version < died)
    }
}

/// For each size class, the tiles that start from where `first` says and before `end`, by start.
fn by_class<F: Fn(u8) -> u64>(
    tiles: &Leaves<TileSegment>,
    first: F,
    end: u64,
) -> impl Iterator<Item = impl Iterator<Item = &TileSegment>> {
    let class_from = |class| tiles.from((class, 0, Version(0))).next().map(|it| it.key().0);
    std::iter::successors(class_from(0), move |class| class_from(class + 1)).map(move |class| {
        let from = tiles.from((class, first(class), Version(0)));
        from.take_while(move |it| it.key() < (class, end, Version(0)))
    })
}

/// For each size class, the tiles that start at `from` or later and may reach into `bytes`, by start.
/// Mosaics may start earlier, since their members may not.
pub(super) fn near<'a>(
    tiles: &'a Leaves<TileSegment>,
    bytes: &Range<u64>,
    from: u64,
) -> impl Iterator<Item = impl Iterator<Item = &'a TileSegment> + use<'a>> + use<'a> {
    let Range { start, end } = *bytes;
    let first = move |class: u8| match class.checked_sub(MOSAIC_CLASSES) {
        Some(class) => earliest_start(class, start),
        None => earliest_start(class, start).max(from),
    };
    by_class(tiles, first, end)
}

/// The tiles that start within `bytes`, by start.
pub(super) fn starting_in(
    tiles: &Leaves<TileSegment>,
    bytes: Range<u64>,
) -> impl Iterator<Item = &TileSegment> {
    let classes = by_class(tiles, move |_| bytes.start, bytes.end);
    classes.kmerge_by(|a, b| a.tile.span.start < b.tile.span.start)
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
    /// The sums of [`TileSegment::count`] and of [`TileSegment::entries`].
    #[serde(skip)]
    pub count: usize,
    #[serde(skip)]
    pub entries: usize,
}

impl LiveTiles {
    /// Builds what a snapshot leaves out.
    pub fn index_boxes(&mut self, grid: &Grid) {
        for segment @ TileSegment { tile, .. } in self.all.iter() {
            self.count += segment.count();
            self.entries += segment.entries();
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
        self.count += segment.count();
        self.entries += segment.entries();
        self.all.insert(segment);
    }

    pub fn remove(&mut self, grid: &Grid, key: Key) {
        let Some(segment) = self.all.remove(key) else { return };
        self.count -= segment.count();
        self.entries -= segment.entries();
        let tile = segment.tile;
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
        firsts
            .filter(|key| key.1 < span.end && key.0 % MOSAIC_CLASSES > size_class(span))
            .take(most)
            .count()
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

    /// Those whose first bytes are `tile`'s.
    pub fn starting_within(&self, grid: &Grid, tile: &Tile) -> impl Iterator<Item = &TileSegment> {
        let (bounds, span) = (grid.bounds(tile), tile.span.clone());
        let trial = StepBudget::of_steps(MOST_SEARCH_STEPS);
        let few = self.near_both(grid, &grid.tight_bounds(tile), &span, &trial);
        // The caller may want only the first of many.
        let near = match trial.is_spent() {
            true => Either::Left(starting_in(&self.all, span.clone())),
            false => Either::Right(few.into_iter()),
        };
        near.filter(move |it| {
            span.contains(&it.tile.span.start) && grid.may_meet([it.tile.span.start; 2], &bounds)
        })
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
