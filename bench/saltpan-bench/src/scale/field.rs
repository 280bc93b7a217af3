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
}

/// A box of the field.
pub struct Part {
    shape: [u64; 3],
    ranges: [Range<u64>; 3],
}

impl Field {
    pub fn create(team: &mut Team, side: u64, stripes: u64, stripe_bytes: u64) -> Result<Self> {
        let tile_rows = (stripes * stripe_bytes).div_ceil(side.pow(4) * RUN_BYTES);
        let array = team.array("field", &shape(side, tile_rows))?;
        Ok(Self { array, side, tile_rows })
    }

    pub fn ranks(&self) -> u64 {
        self.side * self.side
    }

    pub fn slab(&self, rank: u64) -> Part {
        let shape = shape(self.side, self.tile_rows);
        Part { shape, ranges: [rank..rank + 1, 0..shape[1], 0..shape[2]] }
    }

    pub fn tile(&self, rank: u64) -> Part {
        let nth = |at: u64, len: u64| at * len..(at + 1) * len;
        let (rows, columns) =
            (nth(rank / self.side, self.tile_rows), nth(rank % self.side, RUN_BYTES));
        Part { shape: shape(self.side, self.tile_rows), ranges: [0..self.ranks(), rows, columns] }
    }
}

fn shape(side: u64, tile_rows: u64) -> [u64; 3] {
    [side * side, side * tile_rows, side * RUN_BYTES]
}

impl Part {
    pub fn index(&self) -> Index {
        Index(self.ranges.iter().map(|it| Axis::range(it.start as i64, it.end as i64)).collect())
    }

    /// Each chunk's packed offset, and its bytes in this generation.
    fn chunks(&self, generation: u64) -> impl Iterator<Item = (u64, Vec<u8>)> {
        let ([planes, rows, columns], shape) = (self.ranges.clone(), self.shape);
        let first = generation * shape.iter().product::<u64>();
        let rows =
            planes.flat_map(move |plane| rows.clone().map(move |row| plane * shape[1] + row));
        let mut runs = rows.flat_map(move |row| {
            columns.clone().step_by(RUN_BYTES as usize).map(move |at| first + row * shape[2] + at)
        });
        (0..).map_while(move |number| {
            let mut chunk = Vec::with_capacity(CHUNK_BYTES as usize);
            for run in runs.by_ref().take((CHUNK_BYTES / RUN_BYTES) as usize) {
                let words = (run..run + RUN_BYTES).step_by(WORD_BYTES).map(word_at);
                words.for_each(|word| chunk.extend(word.to_le_bytes()));
            }
            (!chunk.is_empty()).then_some((number * CHUNK_BYTES, chunk))
        })
    }

    pub fn write(&self, txn: &Transaction, range: usize, generation: u64) -> Result<()> {
        Ok(self.chunks(generation).try_for_each(|(at, bytes)| txn.write_from(range, at, &bytes))?)
    }

    /// Compares every byte.
    pub fn check(
        &self,
        txn: &Transaction,
        range: usize,
        generation: u64,
        log: &mut Log,
    ) -> Result<()> {
        let mut found = Vec::new();
        for (at, expected) in self.chunks(generation) {
            found.resize(expected.len(), 0);
            txn.read_into(range, at, &mut found)?;
            log.check(found == expected, || {
                format!("{:?} of sweep {generation} is wrong from about byte {at}", self.ranges)
            });
            log.add("checked_bytes", found.len() as u64);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tiles_and_slabs_have_the_same_words_and_no_sweep_repeats_one() {
        let field = Field { array: ArrayId(0), side: 2, tile_rows: 3 };
        let words = |part: fn(&Field, u64) -> Part, generation| {
            let chunks =
                (0..4).flat_map(|rank| Vec::from_iter(part(&field, rank).chunks(generation)));
            let bytes = Vec::from_iter(chunks.flat_map(|(_, bytes)| bytes));
            std::collections::BTreeSet::from_iter(bytes.as_chunks::<8>().0.iter().copied())
        };
        assert_eq!(words(Field::slab, 1).len() as u64 * 8, shape(2, 3).iter().product::<u64>());
        assert_eq!(words(Field::slab, 1), words(Field::tile, 1));
        assert!(words(Field::slab, 1).is_disjoint(&words(Field::slab, 2)));
    }
}
