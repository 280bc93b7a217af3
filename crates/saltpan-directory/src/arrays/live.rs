//! The newest version of an array's map.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use saltpan_proto::{Grid, Piece, SeriesId, Source, Tile, Version};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::segment::{FRAGMENT_WEIGHT, Segment, WINDOW_BYTES, within};
use super::tiles::{self, LiveTiles, TileSegment};
use super::unjoined::Unjoined;
use crate::budget::{RETIRE_STEPS, StepBudget, TILE_STEPS};
use crate::footprint::ENTRIES_PER_TILE;
use crate::index::leaves::{Keyed, Leaves};
use crate::index::spans::{hull, intersection, length};

/// One compaction takes on no more than this many segments, so that its record is quick to apply.
pub(crate) const MAX_COMPACTED_SEGMENTS: usize = 32 << 10;
/// Runs of tiles that are merged into one are no entries of its record, so there may be more.
const MAX_MERGED_RUNS: u64 = 128 << 10;
/// A search in the map costs about as much as a look at this many neighbours.
const MISSES_BEFORE_SKIP: usize = 3;
/// A window with this many fragments is worth compacting.
const FRAGMENTED: u64 = 32 * FRAGMENT_WEIGHT;

/// A window in which fragments start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fragmentation {
    /// Of those fragments together.
    pub weight: u64,
    /// The last commit that added a fragment.
    pub touched: Version,
    /// How many commits have added one since it was last compacted.
    pub commits: u32,
}

/// What a tile lies over.
#[derive(Default)]
pub(crate) struct Under {
    /// How many of its bytes are stored.
    pub bytes: u64,
    /// How many of those are in an archive's files.
    pub external_bytes: u64,
    /// How many entries it covers wholly, and how many in part.
    pub covered: usize,
    pub cut: usize,
}

impl Under {
    /// The bytes that count against a quota.
    pub fn charged_bytes(&self) -> u64 {
        self.bytes - self.external_bytes
    }
}

/// How far [`LiveMap::split_along`] got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Split {
    Done { steps_to_unmap: u64 },
    OutOfSteps,
    OutOfRoom,
}

/// Disjoint segments and tiles. Bytes in none of them hold the fill value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct LiveMap {
    grid: Grid,
    segments: Leaves<Segment>,
    tiles: LiveTiles,
    bytes: u64,
    windows: BTreeMap<u64, Fragmentation>,
    fragmented: BTreeSet<u64>,
    pub(super) unjoined: Unjoined,
    /// Those of `bytes` that are in an archive's files.
    #[serde(default)]
    external_bytes: u64,
    /// Those of `external_bytes` that the pool has archived.
    #[serde(default)]
    archived_bytes: u64,
}

impl Serialize for LiveMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for LiveMap {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut map = Self::deserialize(deserializer)?;
        map.tiles.index_boxes(&map.grid);
        Ok(map)
    }
}

impl LiveMap {
    pub fn new(grid: Grid) -> Self {
        Self { grid, ..Self::default() }
    }

    pub fn grid(&self) -> &Grid {
        &self.grid
    }

    pub fn tiles(&self) -> &Leaves<TileSegment> {
        &self.tiles.all
    }

    pub(super) fn segments(&self) -> &Leaves<Segment> {
        &self.segments
    }

    pub fn entries(&self) -> usize {
        self.segments.len() + self.tiles.entries
    }

    pub fn tiles_by_start(&self) -> impl Iterator<Item = &TileSegment> {
        tiles::starting_in(&self.tiles.all, 0..u64::MAX)
    }

    /// The entries that make up a box of its outline.
    pub fn entries_of(&self, cutter: &Tile) -> impl Iterator<Item = TileSegment> {
        let runs = self.grid.as_run(cutter).map(|run| self.within(run.bytes));
        let runs = runs.into_iter().flatten().map(|it| TileSegment::of_run(&self.grid, &it));
        runs.chain(self.tiles.starting_within(&self.grid, cutter).cloned())
    }

    /// Counts each member of a mosaic.
    pub fn tile_count(&self) -> usize {
        self.tiles.count
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn external_bytes(&self) -> u64 {
        self.external_bytes
    }

    pub fn archived_bytes(&self) -> u64 {
        self.archived_bytes
    }

    /// The segments within `bytes`, ascending and clipped. Tiles are not among them.
    pub fn within(&self, bytes: Range<u64>) -> impl Iterator<Item = Segment> + '_ {
        within(&self.segments, bytes)
    }

    /// How many segments lie wholly within `bytes`.
    pub fn covered(&self, bytes: &Range<u64>) -> usize {
        let after = self.segments.from(bytes.start.saturating_add(1));
        let ending = after.take_while(|segment| segment.bytes().end <= bytes.end);
        ending.filter(|segment| segment.start >= bytes.start).count()
    }

    /// The tiles that share a byte with `tile`, each with the part that it shares.
    pub fn tiles_under(&self, tile: &Tile, budget: &StepBudget) -> Vec<(&TileSegment, Tile)> {
        self.tiles.touching(&self.grid, tile, budget)
    }

    /// Likewise for a run.
    pub fn tiles_within(
        &self,
        bytes: &Range<u64>,
        budget: &StepBudget,
    ) -> Vec<(&TileSegment, Tile)> {
        if self.tiles.all.len() == 0 || bytes.is_empty() {
            return Vec::new();
        }
        let run = Piece { bytes: bytes.clone(), source: Source::Hole };
        self.tiles_under(&self.grid.tile_of_run(&run), budget)
    }

    /// Likewise, with a part for each member of a mosaic.
    pub fn members_within(
        &self,
        bytes: &Range<u64>,
        budget: &StepBudget,
    ) -> Vec<(&TileSegment, Tile)> {
        let entries = self.tiles_within(bytes, budget).into_iter();
        let entries = entries.take_while(|(it, _)| budget.try_spend(it.steps_to_open()));
        let parts = entries.flat_map(|(entry, part)| {
            entry.members_in(&self.grid, part).into_iter().map(move |(_, part)| (entry, part))
        });
        parts.collect()
    }

    /// How many members of mosaics a tile cuts, up to `most`.
    pub fn count_cut_members(&self, tile: &Tile, most: usize, budget: &StepBudget) -> usize {
        if self.tiles.count == self.tiles.all.len() || self.tiles.same_as(tile).is_some() {
            return 0;
        }
        let (grid, under) = (&self.grid, self.tiles_under(tile, budget));
        let cut = under.iter().filter(|(it, part)| grid.len(part) < it.len);
        let cut = cut.take_while(|(it, _)| budget.try_spend(it.steps_to_open()));
        let members = cut.filter_map(|(it, part)| Some(it.mosaic.as_ref()?.meeting(grid, part)));
        let is_cut = |whole: &Tile, part: &Tile| whole != part && grid.len(part) < grid.len(whole);
        members.flatten().filter(|(it, part)| is_cut(&it.tile, part)).take(most).count()
    }

    /// The whole segments that share a byte with `tile`, each with how many. Where many lie between two
    /// of its runs, it skips to the next run.
    fn segments_under<'a>(
        &'a self,
        tile: &'a Tile,
        budget: &'a StepBudget,
    ) -> impl Iterator<Item = (&'a Segment, u64)> {
        let (mut near, mut misses) = (self.segments.from(tile.span.start + 1), 0);
        let mask = LazyCell::new(|| self.grid.selection(tile).0);
        std::iter::from_fn(move || {
            loop {
                let it =
                    near.next().filter(|it| it.start < tile.span.end && budget.try_spend(2))?;
                let shared = length(&mask.packed_within(intersection(&it.bytes(), &tile.span)));
                misses = if shared > 0 { 0 } else { misses + 1 };
                if shared > 0 {
                    return Some((it, shared));
                } else if misses == MISSES_BEFORE_SKIP {
                    let rest = it.bytes().end.min(tile.span.end)..tile.span.end;
                    (near, misses) =
                        (self.segments.from(mask.first_run_within(rest)?.1.start + 1), 0);
                }
            }
        })
    }

    /// Whether a tile plainly cuts `count` entries. It looks no further than that, and may be wrong either way.
    pub fn plainly_cuts(&self, tile: &Tile, count: usize, budget: &StepBudget) -> bool {
        let runs = self.segments_under(tile, budget).take(count);
        self.tiles.same_as(tile).is_none()
            && (runs.filter(|&(run, shared)| shared < run.len).count() == count
                || self.tiles.count_crossed(&self.grid, tile, count, budget) == count)
    }

    /// How many of these bytes are stored in the pool itself, in runs or in tiles.
    pub fn stored_within(&self, bytes: &Range<u64>) -> u64 {
        let in_tiles = self.tiles_within(bytes, &StepBudget::unlimited());
        let in_tiles = in_tiles
            .iter()
            .filter(|(it, _)| it.external_len() == 0)
            .map(|(_, part)| self.grid.len(part));
        self.within(bytes.clone()).map(|it| it.len - it.external_len()).chain(in_tiles).sum()
    }

    pub fn under(&self, tile: &Tile, budget: &StepBudget) -> Under {
        if let Some(same) = self.tiles.same_as(tile) {
            return Under {
                bytes: same.len,
                external_bytes: same.external_len(),
                covered: 1,
                cut: 0,
            };
        }
        let runs = self.segments_under(tile, budget);
        let runs = runs.map(|(it, shared)| (it.len, it.external_len(), shared));
        let tiles = self.tiles_under(tile, budget).into_iter();
        let tiles = tiles.map(|(it, part)| (it.len, it.external_len(), self.grid.len(&part)));
        let mut under = Under::default();
        for (len, external_len, shared) in runs.chain(tiles) {
            under.bytes += shared;
            under.external_bytes += shared.min(external_len);
            *if shared == len { &mut under.covered } else { &mut under.cut } += 1;
        }
        under
    }

    /// The parts of runs, tiles and members of mosaics that lie in `tile`, each with its entry's birth.
    /// Too few if the budget runs out.
    pub fn parts_under(&self, tile: &Tile, budget: &StepBudget) -> Vec<(Tile, Version)> {
        let (grid, bounds) = (&self.grid, self.grid.bounds(tile));
        let runs = self.segments_under(tile, budget).take_while(|_| budget.try_spend(8));
        let runs = runs.filter_map(|(run, _)| {
            Some((grid.restrict(&grid.tile_of_run(&run.piece()), &bounds, &tile.span)?, run.born))
        });
        let tiles = self.tiles_under(tile, budget).into_iter().flat_map(|(entry, part)| {
            entry.members_meeting(grid, part, budget).map(|(_, part)| (part, entry.born))
        });
        runs.chain(tiles).collect()
    }

    /// Adds a segment where there is none.
    pub fn insert(&mut self, segment: Segment) {
        self.count(
            segment.start,
            (segment.len, Some(segment.series)),
            segment.weight(),
            segment.born,
        );
        self.segments.insert(segment);
    }

    /// Adds a tile where there is nothing. One that is a single run is kept as that.
    pub fn insert_tile(&mut self, segment: TileSegment) {
        if let Some(run) = segment.as_run() {
            return self.insert(run);
        }
        self.unjoined.note(segment.tile.span.start);
        self.replace(&[], segment);
    }

    /// Puts a tile in the place of those that have its bytes.
    pub(super) fn replace(&mut self, old: &[TileSegment], new: TileSegment) {
        self.count(
            new.tile.span.start,
            (new.len, new.tile.source.series()),
            new.weight(),
            new.born,
        );
        for it in old {
            self.tiles.remove(&self.grid, it.key());
            self.uncount(it.tile.span.start, (it.len, it.tile.source.series()), it.weight());
        }
        self.tiles.insert(&self.grid, new);
    }

    fn count(
        &mut self,
        start: u64,
        (len, series): (u64, Option<SeriesId>),
        weight: u64,
        born: Version,
    ) {
        self.bytes += len;
        if let Some(series) = series.filter(|it| it.is_external()) {
            self.external_bytes += len;
            self.archived_bytes += if series.is_archived() { len } else { 0 };
        }
        if weight > 0 {
            let number = start / WINDOW_BYTES;
            let window = self.windows.entry(number).or_default();
            window.weight += weight;
            if born > window.touched {
                window.touched = born;
                window.commits = window.commits.saturating_add(1);
            }
            if window.weight >= FRAGMENTED {
                self.fragmented.insert(number);
            }
        }
    }

    /// The entries that share a byte with `cutter`, as tiles, each with whether it has all of theirs. A
    /// cutter that is a run touches only tiles. Also gives the steps that the search took.
    fn touched_by(&self, cutter: &Tile) -> (Vec<(TileSegment, bool)>, u64) {
        if let Some(same) = self.tiles.same_as(cutter) {
            return (vec![(same.clone(), true)], TILE_STEPS);
        }
        let (is_run, search) = (self.grid.as_run(cutter).is_some(), StepBudget::unlimited());
        let runs = if is_run { Vec::new() } else { self.segments_under(cutter, &search).collect() };
        let runs =
            runs.into_iter().map(|(run, shared)| (TileSegment::of_run(&self.grid, run), shared));
        let tiles = self.tiles_under(cutter, &search).into_iter();
        let tiles = tiles.map(|(whole, part)| (whole.clone(), self.grid.len(&part)));
        let touched = runs.chain(tiles).map(|(it, shared)| (it.clone(), shared == it.len));
        let touched: Vec<_> = touched.collect();
        let steps = TILE_STEPS + search.used() + 4 * touched.len() as u64;
        (touched, steps)
    }

    /// Splits the entries that lie partly in `cutter`, while the map has fewer than `most_entries`. Every
    /// byte stays as it was, and as old. It works for as long as the budget lasts, and at least for as
    /// long as it has searched, so that many calls together search for no longer than they work.
    pub fn split_along(
        &mut self,
        cutter: &Tile,
        most_entries: usize,
        budget: &StepBudget,
    ) -> Split {
        let (touched, search_steps) = self.touched_by(cutter);
        let work = StepBudget::of_steps(budget.left().max(search_steps));
        let retire_steps: u64 = touched.iter().map(|(it, _)| self.steps_to_retire(it)).sum();
        let mut split = Split::Done { steps_to_unmap: search_steps + retire_steps };
        for (whole, _) in touched.into_iter().filter(|(_, is_covered)| !is_covered) {
            if work.is_spent() || self.entries() >= most_entries {
                split = if work.is_spent() { Split::OutOfSteps } else { Split::OutOfRoom };
                break;
            }
            let inside = self.take_out(whole, Some(cutter), &work);
            self.insert_tile(inside);
        }
        budget.try_spend(search_steps + work.used() + u64::from(work.is_spent()));
        split
    }

    /// What it costs to unmap these cutters, if each has just the bytes of one entry.
    pub fn steps_to_replace_whole(&self, cutters: &[Tile], budget: &StepBudget) -> Option<u64> {
        let same = cutters.iter().map(|it| self.tiles.same_as(it).filter(|_| budget.try_spend(8)));
        same.map(|it| Some(TILE_STEPS + self.steps_to_retire(it?))).sum()
    }

    /// About how many entries it adds to split along these cutters, each of which is counted as if it were
    /// the first: those that the budget lets it count, and all of them if the rest are alike.
    pub fn entries_to_split(&self, cutters: &[Tile], budget: &StepBudget) -> (usize, usize) {
        let weight = |tile: &Tile| self.grid.as_run(tile).map_or(ENTRIES_PER_TILE, |_| 1);
        let steps_per_split = TILE_STEPS * self.grid.lengths().len() as u64;
        // To find the entries is far cheaper than to split them, so that goes on for longer.
        let searching = StepBudget::of_steps(budget.left());
        let (mut added, mut tried, mut found, mut searched) = (0, 0, 0, 0);
        for cutter in cutters.iter().take_while(|_| !searching.is_spent()) {
            let (touched, search_steps) = self.touched_by(cutter);
            let cut = touched.iter().filter(|(_, is_covered)| !is_covered);
            (found, searched) = (found + cut.clone().count(), searched + 1);
            for (whole, _) in cut.take_while(|_| budget.try_spend(steps_per_split)) {
                tried += 1;
                let Some((inside, rest)) = self.grid.split(&whole.tile, cutter) else { continue };
                let parts: usize = rest.iter().chain([&inside]).map(weight).sum();
                added += parts.saturating_sub(weight(&whole.tile));
            }
            budget.try_spend(search_steps);
            searching.try_spend(search_steps);
        }
        let under_searched = added.saturating_mul(found) / tried.max(1);
        (added.max(1), (under_searched.saturating_mul(cutters.len()) / searched.max(1)).max(1))
    }

    /// Takes exactly the bytes of `cutter` out of the tiles, and out of the segments too unless it is
    /// a run. Stops as [`Self::split_along`] does, and says whether it is done.
    pub fn cut_tile(&mut self, cutter: &Tile, budget: &StepBudget) -> (Vec<TileSegment>, bool) {
        let (touched, search_steps) = self.touched_by(cutter);
        let (work, count) = (StepBudget::of_steps(budget.left().max(search_steps)), touched.len());
        let touched = touched.into_iter().take_while(|_| !work.is_spent());
        let taken: Vec<_> = touched
            .map(|(it, is_covered)| self.take_out(it, (!is_covered).then_some(cutter), &work))
            .collect();
        budget.try_spend(search_steps.saturating_add(work.used()));
        let is_done = taken.len() == count;
        (taken, is_done)
    }

    /// Takes out any one tile.
    pub fn pop_tile(&mut self, budget: &StepBudget) -> Option<TileSegment> {
        let first = self.tiles.all.iter().next()?.clone();
        Some(self.take_out(first, None, budget))
    }

    /// Takes out an entry, or only the part of it that lies in `cutter`.
    fn take_out(
        &mut self,
        whole: TileSegment,
        cutter: Option<&Tile>,
        budget: &StepBudget,
    ) -> TileSegment {
        let parts = cutter.and_then(|cutter| self.grid.split(&whole.tile, cutter));
        let (inside, rest) = parts.unwrap_or((whole.tile.clone(), Vec::new()));
        let steps_per_part = TILE_STEPS * self.grid.lengths().len() as u64 + whole.steps_to_open();
        budget.try_spend(self.steps_to_retire(&whole) + steps_per_part * rest.len() as u64);
        match whole.as_run() {
            Some(run) => drop(self.segments.remove(run.key())),
            None => self.tiles.remove(&self.grid, whole.key()),
        }
        let is_split = !rest.is_empty();
        for part in rest {
            self.insert_tile(whole.part(&self.grid, part));
        }
        self.uncount(
            whole.tile.span.start,
            (whole.len, whole.tile.source.series()),
            whole.weight(),
        );
        if is_split { whole.part(&self.grid, inside) } else { whole }
    }

    fn steps_to_retire(&self, entry: &TileSegment) -> u64 {
        let axes = self.grid.lengths().len() as u64;
        if entry.as_run().is_some() {
            RETIRE_STEPS
        } else {
            TILE_STEPS * axes + entry.steps_to_open()
        }
    }

    /// Takes exactly `bytes` out of the segments. What is left of a segment stays as old as it was.
    pub fn cut(&mut self, bytes: &Range<u64>) -> Vec<Segment> {
        let taken: Vec<_> = self.within(bytes.clone()).collect();
        for part in &taken {
            let end = self.segments.from(part.start + 1).next().map(Segment::key);
            let Some(whole) = end.and_then(|end| self.segments.remove(end)) else { continue };
            for rest in [0..bytes.start, bytes.end..u64::MAX] {
                whole.clip(&rest).into_iter().for_each(|rest| self.insert(rest));
            }
            self.uncount(whole.start, (whole.len, Some(whole.series)), whole.weight());
        }
        taken
    }

    /// Takes out the segments that lie wholly within `bytes`, far quicker than [`Self::cut`] would.
    pub fn cut_in_bulk(&mut self, bytes: &Range<u64>) -> Leaves<Segment> {
        let first = self.segments.from(bytes.start + 1).find(|it| it.start >= bytes.start);
        let first = first.map(Segment::key).filter(|&first| first <= bytes.end);
        let taken = first.map(|first| self.segments.split_off(first..=bytes.end));
        let taken = taken.unwrap_or_default();
        taken.iter().for_each(|it| self.uncount(it.start, (it.len, Some(it.series)), it.weight()));
        taken
    }

    /// Takes out everything at once.
    pub fn take_all(&mut self) -> (Leaves<Segment>, Leaves<TileSegment>) {
        let all = std::mem::replace(self, Self::new(self.grid.clone()));
        (all.segments, all.tiles.all)
    }

    fn uncount(&mut self, start: u64, (len, series): (u64, Option<SeriesId>), weight: u64) {
        self.bytes -= len;
        if let Some(series) = series.filter(|it| it.is_external()) {
            self.external_bytes -= len;
            self.archived_bytes -= if series.is_archived() { len } else { 0 };
        }
        let number = start / WINDOW_BYTES;
        if weight > 0
            && let Some(window) = self.windows.get_mut(&number)
        {
            window.weight -= weight;
            if window.weight < FRAGMENTED {
                self.fragmented.remove(&number);
            }
            if window.weight == 0 {
                self.windows.remove(&number);
            }
        }
    }

    /// Notes that the window around `offset` has just been compacted.
    pub fn compacted(&mut self, offset: u64) {
        if let Some(window) = self.windows.get_mut(&(offset / WINDOW_BYTES)) {
            window.commits = 0;
        }
    }

    /// The numbers of the fragmented windows, from `first` on.
    pub fn fragmented_from(&self, first: u64) -> impl Iterator<Item = u64> + '_ {
        self.fragmented.range(first..).copied()
    }

    pub fn fragmented_window(&self, number: u64) -> Option<Fragmentation> {
        self.windows.get(&number).copied().filter(|window| window.weight >= FRAGMENTED)
    }

    /// From the first fragment of a window to its last, or as far as one remap may go. Large
    /// neighbours need no rewriting.
    pub fn fragments_span(&self, number: u64) -> Option<Range<u64>> {
        let window = number * WINDOW_BYTES..(number + 1) * WINDOW_BYTES;
        self.segments
            .from(window.start + 1)
            .take_while(|segment| segment.start < window.end)
            .skip_while(|segment| segment.start < window.start || segment.weight() == 0)
            .take(MAX_COMPACTED_SEGMENTS)
            .filter(|segment| segment.weight() > 0)
            .map(Segment::bytes)
            .reduce(|span, bytes| hull(&span, &bytes))
    }

    /// Whether these bytes have no hole, and are in few enough runs for one compaction to join them.
    pub fn can_be_one_run(&self, bytes: &Range<u64>, budget: &StepBudget) -> bool {
        let tiles = self.members_within(bytes, budget);
        let runs_of = |(_, it): &(_, Tile)| self.grid.len(it) / length(&self.grid.bounds(it)[0]);
        budget.try_spend(tiles.len() as u64 * TILE_STEPS * self.grid.lengths().len() as u64)
            && tiles.iter().map(runs_of).sum::<u64>() <= MAX_MERGED_RUNS
            && self.within(bytes.clone()).nth(MAX_COMPACTED_SEGMENTS).is_none()
            && self.stored_within(bytes) == length(bytes)
    }

    /// Bytes of a window, from its first small tile on, that have no hole and so could be one run.
    /// They are few enough for one compaction to list all their runs.
    pub fn mergeable_span(&self, number: u64, budget: &StepBudget) -> Option<Range<u64>> {
        let window = number * WINDOW_BYTES..(number + 1) * WINDOW_BYTES;
        let starting = tiles::near(&self.tiles.all, &window, window.start);
        let starting = starting.take_while(|_| budget.try_spend(2)).flatten();
        let small = starting.filter(|it| it.tile.span.start >= window.start && it.weight() > 0);
        let small = small.take(MAX_COMPACTED_SEGMENTS).map(|it| it.tile.span.clone());
        let mut span = intersection(&small.reduce(|a, b| hull(&a, &b))?, &window);
        let tiles = self.members_within(&span, budget);
        budget.spend(tiles.len() as u64 * TILE_STEPS * self.grid.lengths().len() as u64).ok()?;
        let run_bytes = |(_, part): &(_, Tile)| length(&self.grid.bounds(part)[0]);
        let most_bytes = MAX_MERGED_RUNS * tiles.iter().map(run_bytes).min()?;
        span.end = span.end.min(span.start.saturating_add(most_bytes));
        if let Some(beyond) = self.within(span.clone()).nth(MAX_COMPACTED_SEGMENTS) {
            span.end = beyond.start;
        }
        (self.stored_within(&span) == length(&span)).then_some(span)
    }
}
