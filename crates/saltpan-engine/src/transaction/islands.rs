//! Keeps scattered writes from making more pieces than one commit can have.
//!
//! A program that sets one column of a long array stores a page here and there. Each such *island*
//! takes memory in its node, and entries of the map. So once a range has many, the blocks that have
//! more than their share are written whole, with the bytes that lie between. Runs that touch are one
//! island: a walk over all the columns has one for each row, and its thin runs are merged instead.

use std::ops::Range;

use rangemap::RangeSet;
use saltpan_proto::BLOCK_BYTES;

/// Writing a block for fewer would multiply their bytes by over 64.
const LEAST_IN_BLOCK: u64 = 4;

/// The stretches of a range that were written, and are shorter than a block.
#[derive(Default)]
pub(super) struct Islands(RangeSet<u64>);

impl Islands {
    pub fn len(&self) -> u64 {
        self.0.len() as u64
    }

    pub fn handle_write(&mut self, run: Range<u64>) {
        if run.is_empty() {
            return;
        }
        self.0.insert(run.clone());
        let long = self.0.get(&run.start).filter(|it| it.end - it.start >= BLOCK_BYTES).cloned();
        long.into_iter().for_each(|long| self.0.remove(long));
    }

    /// Whether a `block`, of so many `blocks`, is to be written whole for the range to keep to `most`
    /// islands. If so, its own are forgotten.
    pub fn take_if_crowded(&mut self, block: Range<u64>, blocks: u64, most: u64) -> bool {
        let share = (most / blocks.max(1)).max(LEAST_IN_BLOCK);
        let is_crowded = self.len() > most && self.0.overlapping(&block).count() as u64 >= share;
        if is_crowded {
            self.0.remove(block);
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
