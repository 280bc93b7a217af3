//! Many tiles in a few bytes.
//!
//! A tile is a row of eight numbers, and those are stored by [column](crate::columns). So a regular
//! lattice whose bytes follow each other in a series takes a few dozen bytes, however many tiles it has.
//! The directory keeps its mosaics so, and they travel so in the log and in pages.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{SeriesId, Source, Tile, columns};

/// The columns after the five of a tile's [shape](Tile::shape).
const SERIES: usize = 5;
const OFFSET: usize = 6;
const TAG: usize = 7;
const WIDTH: usize = 8;
/// The number of a hole's series.
const NO_SERIES: u64 = u64::MAX;

/// A list of tiles, each with a *tag*: a number that its user gives a meaning.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TileTable {
    /// How many tiles it has.
    pub count: usize,
    /// Those that they lie in, each once.
    pub series: Vec<SeriesId>,
    /// The encoded columns.
    pub columns: Bytes,
}

impl TileTable {
    /// Encodes tiles, in this order.
    pub fn new<'a>(tiles: impl Iterator<Item = (&'a Tile, u64)>) -> Self {
        // Each series has its number, and the offset of the last tile in it.
        let (mut series, mut offsets, mut numbers) = (Vec::new(), Vec::new(), BTreeMap::new());
        let mut number = 0;
        let row = |(tile, tag): (&Tile, u64)| {
            let [a, b, c, d, e] = tile.shape();
            let Source::Series { id, offset } = tile.source else {
                return [a, b, c, d, e, NO_SERIES, 0, tag];
            };
            if series.get(number) != Some(&id) {
                number = *numbers.entry(id).or_insert_with(|| {
                    series.push(id);
                    offsets.push(0);
                    series.len() - 1
                });
            }
            let last = std::mem::replace(&mut offsets[number], offset);
            [a, b, c, d, e, number as u64, offset.wrapping_sub(last), tag]
        };
        let rows = Vec::from_iter(tiles.map(row));
        Self { count: rows.len(), series, columns: columns::encode(rows.as_flattened(), WIDTH) }
    }

    /// Its tiles and their tags. `None` if it is malformed.
    pub fn tiles(&self) -> Option<Vec<(Tile, u64)>> {
        Self::tiles_of(self.count, &self.series, &self.columns)
    }

    /// [`Self::tiles`], from the parts of a table.
    pub fn tiles_of(count: usize, series: &[SeriesId], columns: &[u8]) -> Option<Vec<(Tile, u64)>> {
        let rows = columns::decode(columns, count, WIDTH)?;
        let (mut offsets, mut tiles) = (vec![0u64; series.len()], Vec::with_capacity(count));
        for row @ &[a, b, c, d, e, ..] in rows.as_chunks::<WIDTH>().0 {
            let mut source = Source::Hole;
            if row[SERIES] != NO_SERIES {
                let offset = offsets.get_mut(row[SERIES] as usize)?;
                *offset = offset.wrapping_add(row[OFFSET]);
                source = Source::Series { id: series[row[SERIES] as usize], offset: *offset };
            }
            tiles.push((Tile::of_shape([a, b, c, d, e], source), row[TAG]));
        }
        Some(tiles)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::codec;

    proptest! {
        #[test]
        fn a_table_gives_back_any_tiles(
            rows in prop::collection::vec((any::<[u64; 7]>(), 0..4u32, 1..4usize, any::<bool>()), 0..20),
        ) {
            let tiles = Vec::from_iter(rows.into_iter().flat_map(|(words, series, count, is_small)| {
                let [a, b, c, d, e, offset, tag] = words.map(|it| if is_small { it % 3 } else { it });
                let stored = Source::Series { id: SeriesId([series; 3]), offset };
                let source = if series == 0 { Source::Hole } else { stored };
                vec![(Tile::of_shape([a, b, c, d, e], source), tag); count]
            }));
            let table = TileTable::new(tiles.iter().map(|(tile, tag)| (tile, *tag)));
            prop_assert_eq!(table.tiles(), Some(tiles));
        }

        #[test]
        fn garbage_gives_its_count_of_tiles_or_none(
            count in prop_oneof![0..4usize, any::<usize>()],
            numbers in prop::collection::vec(prop_oneof![-3..6i128, any::<i128>()], 0..40),
        ) {
            let tiles = TileTable::tiles_of(count, &[SeriesId::ZEROS], &codec::encode(&numbers));
            prop_assert!(tiles.is_none_or(|it| it.len() == count));
        }
    }
}
