//! Making the [outline](super::cuts::outline) of a large staging array over several log entries.
//!
//! It takes the same passes, a tile at a time, and so gives the same tiles. An outline of each part by
//! itself would have more, and they would cut entries that the whole covers.

use std::ops::Range;

use crate::proto::{Grid, Piece, Source, Tile};
use serde::{Deserialize, Serialize};

use crate::directory::arrays::{LiveMap, TileSegment};
use crate::directory::budget::{StepBudget, TILE_STEPS};
use crate::directory::index::leaves::{Keyed, Leaves};

/// To take a tile from one pass to the next.
const PASS_STEPS: u64 = TILE_STEPS / 2;

/// An outline that is half made. The map's entries must not change until it is done.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outliner {
    /// Pass 0 reads the map's tiles, and the last one its runs. Each of the others joins neighbours.
    pass: usize,
    tiles_from: <TileSegment as Keyed>::Key,
    runs_from: u64,
    /// What this pass has yet to look at, and what it has left for the next.
    input: Leaves<Sorted>,
    output: Leaves<Sorted>,
    /// The tile to which the next one may be joined.
    last: Option<Tile>,
    cutters: Vec<Tile>,
}

/// A tile, by a pass's order and then by its place in the pass before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Sorted {
    order: ([u64; 5], usize),
    tile: Tile,
}

impl Keyed for Sorted {
    type Key = ([u64; 5], usize);

    fn key(&self) -> Self::Key {
        self.order
    }
}

impl Outliner {
    /// Goes on while the budget lasts, and at least a little. Gives the outline once it is done.
    pub fn advance(&mut self, map: &LiveMap, budget: &StepBudget) -> Option<Vec<Tile>> {
        loop {
            if self.pass == 0 {
                self.read_tile(map);
            } else if self.pass <= joining_passes(map.grid()) {
                self.join_tile(map.grid());
            } else if !self.read_run(map) {
                return Some(std::mem::take(&mut self.cutters));
            }
            if !budget.try_spend(PASS_STEPS) {
                return None;
            }
        }
    }

    fn read_tile(&mut self, map: &LiveMap) {
        let Some(segment) = map.tiles().from(self.tiles_from).next() else {
            return self.end_pass();
        };
        // No two tiles of one version start at the same byte.
        let (class, start, _) = segment.key();
        self.tiles_from = (class, start + 1, Default::default());
        self.pass_on(map.grid(), segment.tile.clone());
    }

    fn join_tile(&mut self, grid: &Grid) {
        let first = self.input.iter().next().map(Sorted::key);
        let next = first.and_then(|key| self.input.remove(key)).map(|it| it.tile);
        let both = self.last.as_ref().zip(next.as_ref()).and_then(|(a, b)| grid.union(a, b));
        if both.is_some() {
            self.last = both;
        } else if let Some(whole) = std::mem::replace(&mut self.last, next) {
            self.pass_on(grid, whole);
        }
        if self.last.is_none() {
            self.end_pass();
        }
    }

    /// Says whether there was one.
    fn read_run(&mut self, map: &LiveMap) -> bool {
        let Some(run) = map.within(self.runs_from..u64::MAX).next() else { return false };
        let Range { start, end } = run.bytes();
        let joined = self.cutters.pop_if(|_| 0 < start && start == self.runs_from);
        let bytes = joined.map_or(start, |last| last.span.start)..end;
        self.cutters.push(map.grid().tile_of_run(&Piece { bytes, source: Source::Hole }));
        self.runs_from = end;
        true
    }

    fn pass_on(&mut self, grid: &Grid, tile: Tile) {
        if self.pass == joining_passes(grid) {
            return self.cutters.push(tile);
        }
        let axis = (self.pass % (1 + grid.lengths().len())).checked_sub(1);
        let order = (order_of(grid, &tile, axis), self.output.len());
        self.output.insert(Sorted { order, tile });
    }

    fn end_pass(&mut self) {
        self.input = std::mem::take(&mut self.output);
        self.pass += 1;
    }
}

/// Two rounds, each along the rows and then along every other axis.
fn joining_passes(grid: &Grid) -> usize {
    2 * (1 + grid.lengths().len())
}

/// Makes neighbours of the tiles that may be joined along an axis of the grid, or else along the rows.
fn order_of(grid: &Grid, tile: &Tile, axis: Option<usize>) -> [u64; 5] {
    let Some(axis) = axis else {
        let [first, last] = tile.corners();
        return [first, last, tile.span.start, 0, 0];
    };
    let (bounds, row_bytes) = (grid.bounds(tile), grid.lengths().iter().product::<u64>());
    // The ends of the other axes, as the digits of one number. It is below the square of `row_bytes`.
    let mut others = 0;
    for (_, (ends, &length)) in
        bounds.iter().zip(grid.lengths()).enumerate().filter(|it| it.0 != axis)
    {
        for digit in [ends.start, ends.end - 1] {
            others = others * u128::from(length) + u128::from(digit);
        }
    }
    let (first_row, last_row) = (tile.span.start / row_bytes, (tile.span.end - 1) / row_bytes);
    [(others >> 64) as u64, others as u64, first_row, last_row, bounds[axis].start]
}
