//! What one layer of a map has in a range of bytes, at one version: to share it, or to compare it.

use std::collections::BTreeMap;
use std::ops::Range;

use saltpan_proto::directory::ArrayWrite;
use saltpan_proto::{ArrayId, Grid, Piece, Source, Tile, Version};

use super::{Mosaics, TileSegment, VersionedMap};
use crate::budget::{SERIES_STEPS, StepBudget, TILE_STEPS};
use crate::footprint::{ENTRY_BYTES, weight_of};
use crate::series::Reference;

/// Each of its methods gives too little if the budget runs out.
pub(crate) struct Excerpt<'a> {
    grid: &'a Grid,
    bytes: Range<u64>,
    /// Ascending, and without holes.
    runs: Vec<Piece>,
    /// By start. They may reach beyond `bytes`.
    tiles: BTreeMap<u64, &'a TileSegment>,
}

/// The write that gives an empty array an excerpt's bytes.
pub(crate) struct SharingWrite {
    pub write: ArrayWrite,
    pub mosaics: Mosaics,
}

impl<'a> Excerpt<'a> {
    pub fn of(
        map: &'a VersionedMap,
        version: Version,
        bytes: &Range<u64>,
        budget: &'a StepBudget,
    ) -> Self {
        let runs =
            map.pieces(version, bytes.clone(), budget).filter(|it| it.source != Source::Hole);
        let runs = Piece::joined(runs.collect());
        let tiles = map.tile_entries(version, bytes.clone(), budget);
        let tiles = tiles.filter(|it| it.tile.span.end > bytes.start && budget.try_spend(4));
        let tiles = tiles.map(|it| (it.tile.span.start, it)).collect();
        Self { grid: map.live.grid(), bytes: bytes.clone(), runs, tiles }
    }

    /// A mosaic stays whole if it lies within the bytes, and the write `keeps_mosaics`.
    pub fn into_write(
        mut self,
        array: ArrayId,
        keeps_mosaics: bool,
        budget: &StepBudget,
    ) -> SharingWrite {
        let bytes = &self.bytes;
        let is_whole = |_: &u64, it: &mut &TileSegment| {
            keeps_mosaics
                && it.mosaic.is_some()
                && bytes.start <= it.tile.span.start
                && it.tile.span.end <= bytes.end
        };
        let whole = Vec::from_iter(self.tiles.extract_if(.., is_whole));
        let members = self.members(budget);
        let ((pieces, tiles), mut mosaics) = (self.flattened(members, budget), Mosaics::new());
        let mut write = ArrayWrite { array, appended_rows: None, pieces, tiles };
        for (start, entry) in whole {
            if budget.try_spend(TILE_STEPS + 3 * entry.steps_to_open()) {
                write.tiles.push(entry.tile.clone());
                mosaics.extend(entry.mosaic.clone().map(|it| ((array, start), it.written_anew())));
            }
        }
        SharingWrite { write, mosaics }
    }

    /// Whether both map every byte to the same place. It may say no wrongly, if their tiles were cut apart.
    pub fn matches(mut self, mut other: Self, budget: &StepBudget) -> bool {
        // So only the mosaics that differ are opened, and only the tiles that differ are clipped.
        drop_common(&mut self.tiles, &mut other.tiles, |own, theirs| {
            budget.try_spend(own.steps_to_open() / 64);
            (&own.tile, &own.mosaic) == (&theirs.tile, &theirs.mosaic)
        });
        let [mut own, mut theirs] = [&self, &other].map(|it| it.members(budget));
        drop_common(&mut own, &mut theirs, Tile::eq);
        self.flattened(own, budget) == other.flattened(theirs, budget) && !budget.is_spent()
    }

    /// By start, its tiles, and the members of those mosaics that have any of its bytes.
    fn members(&self, budget: &StepBudget) -> BTreeMap<u64, Tile> {
        let has_bytes = |it: &&&TileSegment| {
            it.mosaic.is_none()
                || (budget.try_spend(TILE_STEPS) && self.grid.clip(&it.tile, &self.bytes).is_some())
        };
        let entries = self.tiles.values().filter(has_bytes);
        let entries = entries.take_while(|it| budget.try_spend(it.steps_to_open() * 3 / 2));
        entries.flat_map(|it| it.members()).map(|it| (it.tile.span.start, it.tile)).collect()
    }

    /// Its runs and these of its `members`, clipped and ascending.
    fn flattened(
        self,
        members: BTreeMap<u64, Tile>,
        budget: &StepBudget,
    ) -> (Vec<Piece>, Vec<Tile>) {
        let (Self { grid, bytes, mut runs, .. }, mut tiles) = (self, Vec::new());
        let members = members.into_values().take_while(|_| budget.try_spend(TILE_STEPS));
        for tile in members.flat_map(|it| grid.clip(&it, &bytes)) {
            match grid.as_run(&tile) {
                Some(run) => runs.push(run),
                None => tiles.push(tile),
            }
        }
        runs.sort_unstable_by_key(|run| run.bytes.start);
        tiles.sort_unstable_by_key(|tile| tile.span.start);
        (Piece::joined(runs), tiles)
    }
}

/// Removes from both what is the same under one key.
fn drop_common<T>(
    own: &mut BTreeMap<u64, T>,
    theirs: &mut BTreeMap<u64, T>,
    is_same: impl Fn(&T, &T) -> bool,
) {
    own.retain(|key, own| {
        !(theirs.get(key).is_some_and(|it| is_same(own, it)) && theirs.remove(key).is_some())
    });
}

impl SharingWrite {
    /// About the memory of the entries that it makes.
    pub fn weight(&self) -> u64 {
        let table_entries: usize = self.mosaics.values().map(|it| it.entries()).sum();
        weight_of(self.write.pieces.iter(), self.write.tiles.len(), &[])
            + table_entries as u64 * ENTRY_BYTES
    }

    /// Goes through the bytes of series that it refers to, while the budget lasts.
    pub fn visit_references(
        &self,
        grid: &Grid,
        budget: &StepBudget,
        mut visit: impl FnMut(&Reference),
    ) {
        let mut visit = |it: &Reference| {
            budget.try_spend(SERIES_STEPS);
            visit(it);
        };
        for Piece { bytes, source } in self.write.pieces.iter().take_while(|_| !budget.is_spent()) {
            if let &Source::Series { id, offset } = source {
                visit(&Reference::run(id, offset, bytes.end - bytes.start));
            }
        }
        for tile in self.write.tiles.iter().take_while(|_| !budget.is_spent()) {
            let mosaic = self.mosaics.get(&(self.write.array, tile.span.start)).cloned();
            let entry = TileSegment::new(grid, tile.clone(), Version(0), Version(0)).with(mosaic);
            entry.visit_references(grid, |it, _| visit(it));
        }
    }
}
