//! Keeps scattered writes from making more pieces than one commit can have.
//!
//! A program that sets one column of a long array stores a page here and there. Each such *island*
//! takes memory in its node, and entries of the map. So once a range has many, the blocks that have
//! more than their share are written whole, with the bytes that lie between. Runs that touch are one
//! island: a walk over all the columns has one for each row, and its thin runs are merged instead.

use std::ops::Range;

use rangemap::RangeSet;
use saltpan_proto::{BLOCK_BYTES, Opened, Selection};

/// Writing a block for fewer would multiply their bytes by over 64.
const LEAST_IN_BLOCK: u64 = 4;
/// An end call has no time to multiply them by over 8.
const LEAST_IN_BLOCK_IN_HASTE: usize = 32;

/// The stretches of a range that were written, and are shorter than a block.
#[derive(Default)]
pub(super) struct Islands {
    all: RangeSet<u64>,
    /// Whether any was seen to be a tile, and to lie among tiles of the map. One stands for all.
    are_tiles: bool,
    are_among_tiles: bool,
    inner_axes: u64,
}

impl Islands {
    pub fn new(opened: &Opened) -> Self {
        let inner_axes = opened.array.spec.shape.len().saturating_sub(1) as u64;
        Self { inner_axes, ..Self::default() }
    }

    pub fn len(&self) -> u64 {
        self.all.len() as u64
    }

    /// How many islands that are plain runs would cost the directory as much.
    pub fn cost(&self) -> u64 {
        self.len() * self.weight()
    }

    /// Each axis adds to the parts that a tile is split in. The factors are measured, and rounded up.
    fn weight(&self) -> u64 {
        let of_axis = match (self.are_tiles, self.are_among_tiles) {
            (false, false) => 0,
            (false, true) => 4,
            (true, false) => 6,
            (true, true) => 8,
        };
        (of_axis * self.inner_axes).max(1)
    }

    /// Takes in that the map has tiles under them or between them.
    pub fn note_tiles(&mut self) {
        self.are_among_tiles = true;
    }

    /// Looks for islands in a `block` that are not contiguous in the array, and so are tiles.
    pub fn inspect(&mut self, selection: &Selection, block: &Range<u64>) {
        let is_tile = |it: &Range<u64>| selection.runs_of(it.clone()).nth(1).is_some();
        self.are_tiles |= self.all.overlapping(block).any(is_tile);
    }

    pub fn handle_write(&mut self, run: Range<u64>) {
        if run.is_empty() {
            return;
        }
        self.all.insert(run.clone());
        let long = self.all.get(&run.start).filter(|it| it.end - it.start >= BLOCK_BYTES).cloned();
        long.into_iter().for_each(|long| self.all.remove(long));
    }

    /// Whether an end call could afford to write a block whole.
    pub fn is_dense(&self, block: &Range<u64>) -> bool {
        self.all.overlapping(block).count() >= LEAST_IN_BLOCK_IN_HASTE
    }

    /// Whether a `block`, of so many `blocks`, is to be written whole for the range to keep to a
    /// [cost](Self::cost). If so, its own islands are forgotten.
    pub fn take_if_crowded(&mut self, block: Range<u64>, blocks: u64, most_cost: u64) -> bool {
        let most = most_cost / self.weight();
        // Blocks that stay just under their share would add as many again.
        let share = if self.len() > most + most / 16 { 0 } else { most / blocks.max(1) };
        let share = share.max(LEAST_IN_BLOCK);
        let is_crowded = self.len() > most && self.all.overlapping(&block).count() as u64 >= share;
        if is_crowded {
            self.all.remove(block);
        }
        is_crowded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 64 blocks are written whole when these pages are, and how many islands are left.
    fn write(pages: impl Iterator<Item = u64>) -> (u64, u64) {
        let (mut islands, mut filled) = (Islands::default(), 0);
        for start in pages.map(|page| page * 4096) {
            islands.handle_write(start..start + 4096);
            let block = start - start % BLOCK_BYTES;
            filled += u64::from(islands.take_if_crowded(block..block + BLOCK_BYTES, 64, 1024));
        }
        (filled, islands.len())
    }

    #[test]
    fn scattered_pages_keep_to_the_limit_and_a_walk_over_all_columns_fills_nothing() {
        let (filled, left) = write((0..8192).map(|nth| nth * 2 * 1237 % 16384));
        assert!(filled < 8192 / 16 && left < 1024 + 256, "{filled} {left}");
        let by_columns = (0..16).flat_map(|column| (0..1024).map(move |row| row * 16 + column));
        assert_eq!(write(by_columns).0, 0);
    }
}
