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
        let ((pieces, tiles), mut mosaics) = (self.flattened(budget), Mosaics::new());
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
        // So only the mosaics that either side has changed are opened.
        self.tiles.retain(|start, own| {
            let is_same = |it: &&TileSegment| (&it.tile, &it.mosaic) == (&own.tile, &own.mosaic);
            budget.try_spend(own.steps_to_open() / 64);
            !(other.tiles.get(start).is_some_and(is_same) && other.tiles.remove(start).is_some())
        });
        self.flattened(budget) == other.flattened(budget) && !budget.is_spent()
    }

    /// Its runs, and its tiles and members of mosaics, clipped and ascending.
    fn flattened(self, budget: &StepBudget) -> (Vec<Piece>, Vec<Tile>) {
        let Self { grid, bytes, mut runs, tiles } = self;
        let entries = tiles.into_values().take_while(|it| budget.try_spend(it.steps_to_open()));
        let members = entries.flat_map(TileSegment::members);
        let members = members.take_while(|_| budget.try_spend(TILE_STEPS));
        let mut tiles = Vec::new();
        for tile in members.flat_map(|it| grid.clip(&it.tile, &bytes)) {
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
