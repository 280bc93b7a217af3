//! Segments that have been overwritten, kept for the readers of older versions until garbage
//! collection.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use saltpan_proto::{Grid, SeriesId, Version};
use serde::{Deserialize, Serialize};

use super::edit::Edit;
use super::segment::{Segment, within};
use super::tiles::TileSegment;
use crate::budget::{RETIRE_STEPS, StepBudget};
use crate::footprint::trim_capacity;
use crate::footprint::{ENTRIES_PER_TILE, ENTRY_BYTES, charge_for_series};
use crate::index::leaves::{Keyed, Leaves};
use crate::index::spans::{earliest_start, size_class};
use crate::series::{Record, Reference, SeriesTable};
use crate::usage::Cost;

/// Size class (see [`crate::index::spans`]), start and birth. Segments with one start never live at the
/// same time, so one descent finds the only one that a version can see.
///
/// But a log entry may map a segment and then replace it, as a commit does with what it has just merged.
/// No version has such an *unseen* segment, and its successor may have its key.
type Key = (u8, u64, Version);

/// A [`Segment`] that no longer needs to say when it was written, and so has room for its death.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Dead {
    start: u64,
    series: SeriesId,
    offset: u64,
    len: u64,
    born: Version,
    /// The first version that no longer has it.
    died: Version,
}

impl Dead {
    fn new(segment: Segment, died: Version) -> Self {
        let Segment { start, series, offset, len, born, .. } = segment;
        Self { start, series, offset, len, born, died }
    }

    fn segment(&self) -> Segment {
        let Self { start, series, offset, len, born, .. } = *self;
        Segment { start, series, offset, len, born, written: born }
    }
}

impl Keyed for Dead {
    type Key = Key;

    fn key(&self) -> Key {
        (size_class(&self.segment().bytes()), self.start, self.born)
    }
}

/// A retired entry of either kind.
#[derive(Clone, Copy)]
enum Entry<'a> {
    Run(&'a Dead),
    Tile(&'a TileSegment),
}

impl Entry<'_> {
    fn visit_references(self, grid: &Grid, mut visit: impl FnMut(&Reference)) {
        match self {
            Self::Run(dead) => visit(&dead.segment().reference()),
            Self::Tile(tile) => tile.visit_references(grid, |it, _| visit(it)),
        }
    }

    fn len(self) -> u64 {
        match self {
            Self::Run(dead) => dead.len,
            Self::Tile(tile) => tile.len,
        }
    }

    fn memory_bytes(self) -> u64 {
        match self {
            Self::Run(_) => ENTRY_BYTES,
            Self::Tile(tile) => tile.entries() as u64 * ENTRY_BYTES,
        }
    }

    /// To look at it in a collection.
    fn steps(self) -> u64 {
        match self {
            Self::Run(_) => RETIRE_STEPS,
            Self::Tile(tile) => ENTRIES_PER_TILE as u64 * RETIRE_STEPS + tile.steps_to_open(),
        }
    }
}

/// Segments that only pins keep.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Parked {
    keys: Vec<Key>,
    cost: Cost,
}

/// Many segments that died together, just as the live map had them. Their series still count them
/// as live, until a collection gets to them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Bulk {
    died: Version,
    segments: Leaves<Segment>,
    tiles: Leaves<TileSegment>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Retired {
    /// In order of death.
    bulks: VecDeque<Bulk>,
    entries_in_bulks: usize,
    segments: Leaves<Dead>,
    /// No tile has the key of a segment: their first bytes would be the same byte of one version.
    tiles: Leaves<TileSegment>,
    /// What the tables of the mosaics among those count as.
    entries_in_tables: usize,
    /// Those that the horizon has not passed, in order of death.
    recent: VecDeque<(Version, Key)>,
    /// The others, by the first and last pin that see them. They are not looked at again until one
    /// of those two goes, so a long reader costs each collection nothing.
    parked: BTreeMap<(Version, Version), Parked>,
    #[serde(default)]
    bytes_in_bulks: u64,
}

impl Retired {
    pub fn entries(&self) -> usize {
        let of_tiles = ENTRIES_PER_TILE * self.tiles.len() + self.entries_in_tables;
        self.segments.len() + of_tiles + self.entries_in_bulks
    }

    pub fn has_bulks(&self) -> bool {
        !self.bulks.is_empty()
    }

    pub fn bytes_in_bulks(&self) -> u64 {
        self.bytes_in_bulks
    }

    /// The entries that their series still count as live.
    pub fn bulks(&self) -> impl Iterator<Item = (&Leaves<Segment>, &Leaves<TileSegment>)> {
        self.bulks.iter().map(|bulk| (&bulk.segments, &bulk.tiles))
    }

    /// Takes no longer for many segments than for few.
    pub fn insert_in_bulk(
        &mut self,
        (segments, tiles): (Leaves<Segment>, Leaves<TileSegment>),
        (entries, bytes): (usize, u64),
        died: Version,
    ) {
        if entries > 0 {
            self.bytes_in_bulks += bytes;
            self.entries_in_bulks += entries;
            self.bulks.push_back(Bulk { died, segments, tiles });
        }
    }

    /// The collections of tiles in which `version` may see some.
    pub fn tiles(&self, version: Version) -> impl Iterator<Item = &Leaves<TileSegment>> {
        let bulks = self.bulks.iter().rev().take_while(move |bulk| version < bulk.died);
        bulks.map(|bulk| &bulk.tiles).chain([&self.tiles])
    }

    pub fn insert_tile(&mut self, segment: TileSegment, edit: &mut Edit, grid: &Grid) {
        if let Some(run) = segment.as_run() {
            return self.insert(run, edit, grid);
        }
        self.note_death(segment.key(), edit, grid);
        self.entries_in_tables += segment.entries() - ENTRIES_PER_TILE;
        self.tiles.insert(TileSegment { died: Some(edit.version), ..segment });
    }

    /// Frees a segment or a tile. Says how many steps its series took.
    fn free(&mut self, key: Key, grid: &Grid, edit: &mut Edit) -> u64 {
        if let Some(dead) = self.segments.remove(key) {
            return edit.release(&dead.segment().reference());
        }
        self.free_tile(key, grid, edit)
    }

    fn free_tile(&mut self, key: Key, grid: &Grid, edit: &mut Edit) -> u64 {
        let Some(tile) = self.tiles.remove(key) else { return 0 };
        self.entries_in_tables -= tile.entries() - ENTRIES_PER_TILE;
        let mut steps = 0;
        tile.visit_references(grid, |it, _| steps += edit.release(it));
        steps
    }

    /// Makes way for a segment or tile that dies now.
    fn note_death(&mut self, key: Key, edit: &mut Edit, grid: &Grid) {
        self.free_unseen(key, grid, edit);
        self.recent.push_back((edit.version, key));
    }

    /// Frees what has this key, if no version has it. Says how many steps that took.
    fn free_unseen(&mut self, key: Key, grid: &Grid, edit: &mut Edit) -> u64 {
        let mut steps = 0;
        if let Some(dead) = self.segments.get(key).filter(|it| it.died == it.born) {
            steps += RETIRE_STEPS + edit.release(&dead.segment().reference());
            self.segments.remove(key);
        }
        if let Some(dead) = self.tiles.get(key).filter(|it| it.died == Some(it.born)) {
            steps += Entry::Tile(dead).steps();
            steps += self.free_tile(key, grid, edit);
        }
        steps
    }

    /// A segment or a tile, and the versions that have it.
    fn get(&self, key: Key) -> Option<(Entry<'_>, Range<Version>)> {
        if let Some(dead) = self.segments.get(key) {
            return Some((Entry::Run(dead), dead.born..dead.died));
        }
        let tile = self.tiles.get(key)?;
        Some((Entry::Tile(tile), tile.born..tile.died?))
    }

    pub fn recent_entries(&self) -> usize {
        self.recent.len() + self.entries_in_bulks
    }

    /// The bytes that one of `pins` sees, of the entries that no collection has dealt with. Too few if
    /// the budget runs out.
    pub fn unparked_bytes(&self, pins: &BTreeSet<Version>, budget: &StepBudget) -> u64 {
        let recent = self.recent.iter().filter_map(|&(_, key)| self.get(key));
        let recent = recent.map(|(entry, versions)| (versions, entry.len()));
        let in_bulks = self.bulks.iter().flat_map(|bulk| {
            let runs = bulk.segments.iter().map(|it| (it.born..bulk.died, it.len));
            runs.chain(bulk.tiles.iter().map(|it| (it.born..bulk.died, it.len)))
        });
        let all = recent.chain(in_bulks).take_while(|_| budget.try_spend(4));
        all.filter_map(|(versions, len)| pins.range(versions).next().map(|_| len)).sum()
    }

    /// What only pins keep, in groups, each with the first and the last pin that sees it.
    pub fn parked(&self) -> impl Iterator<Item = ([Version; 2], Cost)> {
        self.parked.iter().map(|(&(first, last), parked)| ([first, last], parked.cost))
    }

    pub fn insert(&mut self, segment: Segment, edit: &mut Edit, grid: &Grid) {
        let dead = Dead::new(segment, edit.version);
        self.note_death(dead.key(), edit, grid);
        self.segments.insert(dead);
    }

    /// The earliest death that no collection has dealt with.
    pub fn next_death(&self) -> Option<Version> {
        let recent = self.recent.front().map(|&(died, _)| died);
        recent.into_iter().chain(self.bulks.front().map(|bulk| bulk.died)).min()
    }

    /// Adds the segments that `version` sees in `bytes` to `found`, unsorted. Moves the end of
    /// `bytes` down rather than look at more than `limit` starts of one class inside it.
    pub fn find(
        &self,
        version: Version,
        bytes: &mut Range<u64>,
        limit: usize,
        found: &mut Vec<Segment>,
    ) {
        for bulk in self.bulks.iter().rev().take_while(|bulk| version < bulk.died) {
            let mut segments = within(&bulk.segments, bytes.clone());
            found.extend(segments.by_ref().take(limit).filter(|segment| segment.born <= version));
            bytes.end = segments.next().map_or(bytes.end, |beyond| beyond.start);
        }
        let (mut from, mut visited) = ((0, 0), 0);
        while let Some((class, start, _)) =
            self.segments.from((from.0, from.1, Version(0))).next().map(Dead::key)
        {
            let earliest = earliest_start(class, bytes.start);
            if class != from.0 || start < earliest {
                (from, visited) = ((class, earliest), 0);
                continue;
            }
            if visited >= limit {
                bytes.end = bytes.end.min(start);
            }
            if start >= bytes.end {
                (from, visited) = ((class + 1, 0), 0);
                continue;
            }
            if let Some(dead) = self.segments.up_to((class, start, version))
                && dead.key() >= (class, start, Version(0))
                && version < dead.died
            {
                found.extend(dead.segment().clip(bytes));
            }
            visited += usize::from(start >= bytes.start);
            from = (class, start + 1);
        }
    }

    /// Frees the segments that died by the edit's version and that none of `pins` sees, while the budget
    /// lasts. Gives the memory of the series that it has found to have no live bytes left.
    pub fn collect(
        &mut self,
        edit: &mut Edit,
        pins: &BTreeSet<Version>,
        grid: &Grid,
        budget: &StepBudget,
    ) -> u64 {
        let (horizon, mut no_longer_live) = (edit.version, 0);
        self.parked.retain(|(first, last), parked| {
            let still_pinned = pins.contains(first) && pins.contains(last);
            if !still_pinned {
                parked.keys.iter().for_each(|&key| self.recent.push_front((Version(0), key)));
            }
            still_pinned
        });
        while !budget.is_spent()
            && let Some((key, died, was_in_bulk)) = self.next_passed(horizon)
        {
            if !was_in_bulk {
                budget.try_spend(self.free_unseen(key, grid, edit));
                // That was the one whose turn it is. A successor has a turn of its own.
                if died == key.2 {
                    continue;
                }
            }
            let Some((entry, versions)) = self.get(key) else { continue };
            // It may have been parked in an unseen one's stead. Its own turn is still to come.
            if versions.end > horizon {
                continue;
            }
            budget.try_spend(entry.steps());
            if was_in_bulk {
                entry.visit_references(grid, |it| {
                    no_longer_live += edit.retire(it.series, it.len);
                });
            }
            let mut seeing = pins.range(versions);
            if let Some(&first) = seeing.next() {
                let last = *seeing.next_back().unwrap_or(&first);
                let mut cost = Cost { memory_bytes: entry.memory_bytes(), ..Cost::default() };
                entry.visit_references(grid, |it| cost = cost + cost_of(it, edit.series));
                let parked = self.parked.entry((first, last)).or_default();
                parked.keys.push(key);
                parked.cost = parked.cost + cost;
            } else {
                budget.try_spend(self.free(key, grid, edit));
            }
        }
        budget.try_spend(4 * self.parked.len() as u64);
        trim_capacity(&mut self.recent);
        trim_capacity(&mut self.bulks);
        no_longer_live
    }

    /// A segment that died by `horizon` and that no collection has looked at, when it died or 0 if it
    /// was parked, and whether its series still counts it as live.
    fn next_passed(&mut self, horizon: Version) -> Option<(Key, Version, bool)> {
        if self.recent.front().is_some_and(|&(died, _)| died <= horizon) {
            return self.recent.pop_front().map(|(died, key)| (key, died, false));
        }
        let bulk = self.bulks.front_mut().filter(|bulk| bulk.died <= horizon)?;
        let died = bulk.died;
        // An unseen one must not displace its successor. Nothing else is ever born at version 0.
        let life = |born| match born == died {
            true => (Version(0), Version(0)),
            false => (born, died),
        };
        let key = if let Some(first) = { bulk.segments.iter().next().map(Segment::key) } {
            let segment = bulk.segments.remove(first)?;
            let (born, died) = life(segment.born);
            let dead = Dead::new(Segment { born, ..segment }, died);
            let key = dead.key();
            self.bytes_in_bulks = self.bytes_in_bulks.saturating_sub(dead.len);
            self.segments.insert(dead);
            self.entries_in_bulks -= 1;
            key
        } else {
            let first = bulk.tiles.iter().next()?.key();
            let tile = bulk.tiles.remove(first)?;
            let (born, died) = life(tile.born);
            let dead = TileSegment { born, died: Some(died), ..tile };
            let key = dead.key();
            self.bytes_in_bulks = self.bytes_in_bulks.saturating_sub(dead.len);
            self.entries_in_bulks -= dead.entries();
            self.entries_in_tables += dead.entries() - ENTRIES_PER_TILE;
            self.tiles.insert(dead);
            key
        };
        if bulk.segments.len() + bulk.tiles.len() == 0 {
            self.bulks.pop_front();
        }
        Some((key, died, true))
    }

    /// The flash that only pinned versions use, `pin` among them.
    pub fn flash_bytes(&self, pin: Version) -> u64 {
        let seen = self.parked.iter().filter(|&(&(first, last), _)| (first..=last).contains(&pin));
        seen.map(|(_, parked)| parked.cost.flash_bytes).sum()
    }
}

/// What it costs to keep some bytes of a series, with their part of its record.
fn cost_of(reference: &Reference, series: &SeriesTable) -> Cost {
    let part = |it: &Record| {
        u128::from(charge_for_series(&it.series)) * u128::from(reference.len)
            / u128::from(it.series.bytes())
    };
    Cost {
        memory_bytes: series.get(reference.series).map_or(0, part) as u64,
        data_bytes: reference.charged_bytes(),
        flash_bytes: series.flash_bytes(reference.series, reference.len),
        ..Cost::default()
    }
}
