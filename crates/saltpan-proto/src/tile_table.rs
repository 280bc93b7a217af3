//! Many tiles in a few bytes.
//!
//! A tile is a row of eight numbers. Each column is kept as differences, with repeats counted. So a
//! regular lattice whose bytes follow each other in a series takes a few dozen bytes, however many tiles
//! it has. The directory keeps its mosaics so, and they travel so in the log and in pages.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{SeriesId, Source, Tile, codec};

/// A few bytes must not become any amount of memory.
const MAX_TILES: usize = 64 << 10;

/// The columns after the five of a tile's [shape](Tile::shape).
const SERIES: usize = 5;
const OFFSET: usize = 6;
const TAG: usize = 7;
type Row = [u64; 8];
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
        let (mut series, mut seen) = (Vec::new(), BTreeMap::new());
        let row = |(tile, tag): (&Tile, u64)| {
            let [a, b, c, d, e] = tile.shape();
            let Source::Series { id, offset } = tile.source else {
                return [a, b, c, d, e, NO_SERIES, 0, tag];
            };
            let (number, last) = seen.entry(id).or_insert_with(|| {
                series.push(id);
                (series.len() as u64 - 1, 0)
            });
            [a, b, c, d, e, *number, offset.wrapping_sub(std::mem::replace(last, offset)), tag]
        };
        let rows = Vec::from_iter(tiles.map(row));
        Self { count: rows.len(), series, columns: encode(&rows) }
    }

    /// Its tiles and their tags. `None` if it is malformed.
    pub fn tiles(&self) -> Option<Vec<(Tile, u64)>> {
        Self::tiles_of(self.count, &self.series, &self.columns)
    }

    /// [`Self::tiles`], from the parts of a table.
    pub fn tiles_of(count: usize, series: &[SeriesId], columns: &[u8]) -> Option<Vec<(Tile, u64)>> {
        let (mut offsets, mut tiles) = (vec![0u64; series.len()], Vec::new());
        let rows = decode(columns, count)?;
        tiles.reserve_exact(rows.len());
        for row @ [a, b, c, d, e, ..] in rows {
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

/// Each difference is doubled. If it repeats, it is made odd, and followed by its count.
fn encode(rows: &[Row]) -> Bytes {
    let mut numbers = Vec::<i128>::new();
    for column in 0..=TAG {
        let (mut last, mut rest) = (0u64, rows);
        while let Some(first) = rest.first() {
            let step = first[column].wrapping_sub(last);
            let goes_on = |pair: &&[Row]| pair[1][column].wrapping_sub(pair[0][column]) == step;
            let count = 1 + rest.windows(2).take_while(goes_on).count();
            numbers.push(2 * i128::from(step as i64) + i128::from(count > 1));
            numbers.extend((count > 1).then_some(count as i128));
            (last, rest) = (rest[count - 1][column], &rest[count..]);
        }
    }
    codec::encode(&numbers)
}

fn decode(columns: &[u8], count: usize) -> Option<Vec<Row>> {
    let mut numbers = codec::decode::<Vec<i128>>(columns).ok()?.into_iter();
    let mut rows = (count <= MAX_TILES).then(|| vec![Row::default(); count])?;
    for column in 0..=TAG {
        let (mut value, mut rest) = (0u64, &mut rows[..]);
        while !rest.is_empty() {
            let number = numbers.next()?;
            let repeats = if number & 1 == 1 { numbers.next()? as usize } else { 1 };
            for row in rest.split_off_mut(..repeats)? {
                value = value.wrapping_add((number >> 1) as u64);
                row[column] = value;
            }
        }
    }
    Some(rows)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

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
