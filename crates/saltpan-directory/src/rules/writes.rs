//! The shape of a commit's writes, and what lies under them in a map.

use std::collections::BTreeMap;

use saltpan_proto::directory::ArrayWrite;
use saltpan_proto::{ArrayId, Grid, Piece, Source, Tile};

use crate::arrays::{LiveMap, Under};
use crate::budget::{StepBudget, TILE_STEPS};

/// Few tiles that have just the bytes of these runs and tiles, which are disjoint. A job's tiles
/// together are mostly one box, which covers whole what each of them alone would cut.
pub(crate) fn outline(
    grid: &Grid,
    runs: impl Iterator<Item = Piece>,
    mut tiles: Vec<Tile>,
) -> Vec<Tile> {
    let merge = |tiles: &mut Vec<Tile>| {
        tiles.dedup_by(|next, last| grid.union(last, next).map(|both| *last = both).is_some());
    };
    let row_bytes: u64 = grid.lengths().iter().product();
    // One round makes each tile and its edges one box, and another joins those.
    for _ in 0..if tiles.len() > 1 { 2 } else { 0 } {
        tiles.sort_by_key(|tile| (tile.corners(), tile.span.start));
        merge(&mut tiles);
        for axis in 0..grid.lengths().len() {
            tiles.sort_by_cached_key(|tile| {
                let mut others = grid.bounds(tile);
                let start = others.remove(axis).start;
                let others: Vec<_> = others.iter().map(|it| (it.start, it.end)).collect();
                (others, tile.span.start / row_bytes, (tile.span.end - 1) / row_bytes, start)
            });
            merge(&mut tiles);
        }
    }
    let mut runs: Vec<_> = runs.map(|run| Piece { source: Source::Hole, ..run }).collect();
    runs.sort_by_key(|run| run.bytes.start);
    tiles.extend(Piece::joined(runs).iter().map(|run| grid.tile_of_run(run)));
    tiles
}

/// About what [`outline`] costs.
pub(crate) fn steps_to_outline(grid: &Grid, tiles: usize) -> u64 {
    tiles as u64 * TILE_STEPS * grid.lengths().len() as u64
}

/// The [`outline`] of some writes to one array. A search for each of a job's tiles would pass the same
/// entries again and again. Once the budget is spent, it is too little.
pub(crate) fn outline_of_writes<'a>(
    grid: &Grid,
    writes: &[&ArrayWrite],
    budget: &'a StepBudget,
) -> impl Iterator<Item = Tile> + use<'a> {
    let tiles: Vec<_> = writes.iter().flat_map(|write| &write.tiles).cloned().collect();
    let runs = writes.iter().flat_map(|write| &write.pieces).cloned();
    let has_steps = budget.try_spend(steps_to_outline(grid, tiles.len()));
    let parts = has_steps.then(|| outline(grid, runs, tiles));
    parts.into_iter().flatten().take_while(|_| budget.try_spend(1))
}

/// What lies under that.
pub(crate) fn under_writes(live: &LiveMap, writes: &[&ArrayWrite], budget: &StepBudget) -> Under {
    let mut all = Under::default();
    for part in outline_of_writes(live.grid(), writes, budget) {
        let Under { bytes, external_bytes, covered, cut } = live.under(&part, budget);
        all = Under {
            bytes: all.bytes + bytes,
            external_bytes: all.external_bytes + external_bytes,
            covered: all.covered + covered,
            cut: all.cut + cut,
        };
    }
    all
}

pub(crate) fn by_array<'a>(
    writes: impl Iterator<Item = &'a ArrayWrite>,
) -> BTreeMap<ArrayId, Vec<&'a ArrayWrite>> {
    let mut by_array: BTreeMap<_, Vec<_>> = BTreeMap::new();
    writes.for_each(|write| by_array.entry(write.array).or_default().push(write));
    by_array
}
