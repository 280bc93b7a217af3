//! The scale model's field of bytes, and its slabs and tiles.

use std::ops::Range;

use anyhow::Result;
use saltpan_client::{ArrayId, Axis, Index, Transaction};
use saltpan_proto::PAGE_BYTES;

use crate::arrays::{CHUNK_BYTES, WORD_BYTES, word_at};
use crate::log::Log;
use crate::team::Team;

/// A tile's rows are this long, so that a tile and a slab share whole pages.
const RUN_BYTES: u64 = PAGE_BYTES;

/// It has a plane for each rank, and as many tiles in each plane.
pub struct Field {
    pub array: ArrayId,
    side: u64,
    /// How many rows a tile has in each plane.
    tile_rows: u64,
    stripe_pages: u64,
}

/// A box of the field.
pub struct Part {
    shape: [u64; 3],
    ranges: [Range<u64>; 3],
    stripe_pages: u64,
}

impl Field {
    pub fn create(team: &mut Team, side: u64, stripes: u64, stripe_bytes: u64) -> Result<Self> {
        let tile_rows = (stripes * stripe_bytes).div_ceil(side.pow(4) * RUN_BYTES);
        let array = team.array("field", &shape(side, tile_rows))?;
        Ok(Self { array, side, tile_rows, stripe_pages: stripe_bytes.div_ceil(PAGE_BYTES) })
    }

    pub fn ranks(&self) -> u64 {
        self.side * self.side
    }

    pub fn slab(&self, rank: u64) -> Part {
        let shape = shape(self.side, self.tile_rows);
        self.part([rank..rank + 1, 0..shape[1], 0..shape[2]])
    }

    pub fn tile(&self, rank: u64) -> Part {
        let nth = |at: u64, len: u64| at * len..(at + 1) * len;
        let (rows, columns) =
            (nth(rank / self.side, self.tile_rows), nth(rank % self.side, RUN_BYTES));
        self.part([0..self.ranks(), rows, columns])
    }

    fn part(&self, ranges: [Range<u64>; 3]) -> Part {
        Part { shape: shape(self.side, self.tile_rows), ranges, stripe_pages: self.stripe_pages }
    }
}

fn shape(side: u64, tile_rows: u64) -> [u64; 3] {
    [side * side, side * tile_rows, side * RUN_BYTES]
}

impl Part {
    pub fn index(&self) -> Index {
        Index(self.ranges.iter().map(|it| Axis::range(it.start as i64, it.end as i64)).collect())
    }

    fn pages(&self) -> u64 {
        self.ranges.iter().map(|it| it.end - it.start).product::<u64>() / PAGE_BYTES
    }

    /// The bytes that some of its pages, in packed order, have in this generation.
    fn bytes(&self, pages: Range<u64>, generation: u64) -> Vec<u8> {
        let ([planes, rows, columns], shape) = (&self.ranges, self.shape);
        let (width, height) = (columns.end - columns.start, rows.end - rows.start);
        let mut bytes = Vec::new();
        for packed in (pages.start..pages.end.min(self.pages())).map(|page| page * PAGE_BYTES) {
            let plane = generation * shape[0] + planes.start + packed / width / height;
            let row = plane * shape[1] + rows.start + packed / width % height;
            let start = row * shape[2] + columns.start + packed % width;
            let words = (start..start + PAGE_BYTES).step_by(WORD_BYTES).map(word_at);
            words.for_each(|word| bytes.extend(word.to_le_bytes()));
        }
        bytes
    }

    pub fn write(&self, txn: &Transaction, range: usize, generation: u64) -> Result<()> {
        const CHUNK_PAGES: u64 = CHUNK_BYTES / PAGE_BYTES;
        for page in (0..self.pages()).step_by(CHUNK_PAGES as usize) {
            txn.write_from(
                range,
                page * PAGE_BYTES,
                &self.bytes(page..page + CHUNK_PAGES, generation),
            )?;
        }
        Ok(())
    }

    /// Reads a stripe at a time, as a real rank has about that much under way, and compares it.
    pub fn check(
        &self,
        (txn, range): (&Transaction, usize),
        generation: u64,
        coverage: Coverage,
        log: &mut Log,
    ) -> Result<()> {
        for stripe in 0..self.pages().div_ceil(self.stripe_pages) {
            let (first, turn) =
                (stripe * self.stripe_pages, (stripe + generation) % self.stripe_pages);
            let pages = match coverage {
                Coverage::EveryByte => first..first + self.stripe_pages,
                Coverage::PageOfEachStripe => first + turn..first + turn + 1,
            };
            let expected = self.bytes(pages.clone(), generation);
            let mut found = vec![0; expected.len()];
            txn.read_into(range, pages.start.min(self.pages()) * PAGE_BYTES, &mut found)?;
            log.check(found == expected, || {
                let older = (1..generation).find(|&it| found == self.bytes(pages.clone(), it));
                let zeros = found.iter().filter(|&&byte| byte == 0).count();
                format!(
                    "pages {pages:?} of {:?} are not those of sweep {generation}; sweep {older:?} has them, and {zeros} bytes are zero",
                    self.ranges
                )
            });
            log.add("checked_bytes", found.len() as u64);
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
pub enum Coverage {
    EveryByte,
    /// It takes as many lookups in the map, and a sixth of the disk's time.
    PageOfEachStripe,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tiles_and_slabs_have_the_same_words_and_no_sweep_repeats_one() {
        let field = Field { array: ArrayId(0), side: 2, tile_rows: 3, stripe_pages: 6 };
        let words = |part: fn(&Field, u64) -> Part, generation| {
            let bytes = (0..4).flat_map(|rank| part(&field, rank).bytes(0..u64::MAX, generation));
            let bytes = Vec::from_iter(bytes);
            std::collections::BTreeSet::from_iter(bytes.as_chunks::<8>().0.iter().copied())
        };
        assert_eq!(words(Field::slab, 1).len() as u64 * 8, shape(2, 3).iter().product::<u64>());
        assert_eq!(words(Field::slab, 1), words(Field::tile, 1));
        assert!(words(Field::slab, 1).is_disjoint(&words(Field::slab, 2)));
    }
}
