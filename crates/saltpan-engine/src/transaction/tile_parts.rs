//! The bytes that a plan takes from tiles of the map, and how few reads can fetch them.
//!
//! A tile with its halo takes a few bytes from each of its neighbours in every row. The runs that
//! come from one extent lie close together there, so they are fetched together and then dealt out.

use std::ops::Range;
use std::sync::Arc;

use saltpan_proto::{BLOCK_BYTES, Grid, Selection, Tile};

use super::Layer;
use crate::shards::location::Location;

/// Runs that lie closer than this are cheaper to fetch together, gap and all.
pub(super) const BRIDGED_GAP_BYTES: u64 = 32 << 10;
/// Bounds the work of finding one window.
const MOST_GROUPS_IN_WINDOW: usize = 16 << 10;

/// A tile of the map, cut down to the span and the box that are wanted, and to one extent.
#[derive(Clone)]
pub(crate) struct TilePart {
    pub tile: Tile,
    /// Absent for a virtual series.
    pub location: Option<Arc<Location>>,
    /// Where its first byte lies in the extent.
    pub offset: u64,
    /// It hides whatever lower layers have for its bytes.
    pub layer: Layer,
}

/// Equal runs that go from an extent to a range, at equal distances in each.
#[derive(Clone, Copy)]
pub(super) struct Runs {
    offset: u64,
    packed: u64,
    len: u32,
    count: u32,
    offset_stride: u32,
    packed_stride: u32,
}

impl Runs {
    fn one(offset: u64, packed: u64, len: u64) -> Self {
        Self { offset, packed, len: len as u32, count: 1, offset_stride: 0, packed_stride: 0 }
    }

    /// Each one's offset in the extent, and its packed offsets.
    pub fn each(self) -> impl Iterator<Item = (u64, Range<u64>)> {
        (0..u64::from(self.count)).map(move |number| {
            let packed = self.packed + number * u64::from(self.packed_stride);
            (
                self.offset + number * u64::from(self.offset_stride),
                packed..packed + u64::from(self.len),
            )
        })
    }

    pub fn count(self) -> u64 {
        self.count.into()
    }

    fn bytes(self) -> u64 {
        u64::from(self.len) * self.count()
    }

    fn in_extent(self) -> Range<u64> {
        let last = self.offset + u64::from(self.count - 1) * u64::from(self.offset_stride);
        self.offset..last + u64::from(self.len)
    }

    /// The same runs, in groups that are each worth one fetch.
    fn fetchable(self) -> impl Iterator<Item = Self> {
        let is_dense = u64::from(self.offset_stride) <= u64::from(self.len) + BRIDGED_GAP_BYTES;
        let most = if is_dense { BLOCK_BYTES as u32 / self.offset_stride.max(1) } else { 1 }.max(1);
        (0..self.count).step_by(most as usize).map(move |first| Self {
            offset: self.offset + u64::from(first) * u64::from(self.offset_stride),
            packed: self.packed + u64::from(first) * u64::from(self.packed_stride),
            count: most.min(self.count - first),
            ..self
        })
    }
}

/// Bytes that are both a tile's and a range's. They may have a million runs, so those are never listed.
#[derive(Clone)]
pub(super) struct Crossing<'a> {
    part: &'a TilePart,
    grid: &'a Grid,
    range: &'a Selection,
    /// They are these `packed` offsets of this `set`.
    set: Selection,
    packed: Range<u64>,
}

/// One fetch, and what is wanted of it.
pub(super) struct TileWindow<'a> {
    pub bytes: Range<u64>,
    pub wanted: Crossing<'a>,
}

impl TilePart {
    /// All the bytes that are both the tile's and the range's.
    pub(super) fn crossings<'a>(
        &'a self,
        grid: &'a Grid,
        range: &'a Selection,
    ) -> Vec<Crossing<'a>> {
        let crossing = |(set, packed)| Crossing { part: self, grid, range, set, packed };
        grid.selected(&self.tile, range).into_iter().map(crossing).collect()
    }

    /// How many bytes are both the tile's and the range's.
    pub(super) fn selected_bytes(&self, grid: &Grid, range: &Selection) -> u64 {
        grid.selected(&self.tile, range).iter().map(|(_, packed)| packed.end - packed.start).sum()
    }
}

impl<'a> Crossing<'a> {
    /// Its runs, ascending.
    pub fn runs(&self) -> impl Iterator<Item = Runs> + Send + use<'a> {
        let (first, range) = (self.part.offset, self.range);
        let distance = self.grid.distance_in_source(&self.part.tile);
        let packed = |offset| range.packed_within(0..offset).end;
        self.set.run_groups(self.packed.clone()).map(move |(run, count, stride)| {
            let one =
                Runs::one(first + distance(run.start), packed(run.start), run.end - run.start);
            let second = if count > 1 { run.start + stride } else { run.start };
            let offset_stride = (first + distance(second) - one.offset) as u32;
            let packed_stride = (packed(second) - one.packed) as u32;
            Runs { count: count as u32, offset_stride, packed_stride, ..one }
        })
    }

    pub fn windows(self) -> impl Iterator<Item = TileWindow<'a>> {
        let (mut groups, mut next) =
            (self.runs().flat_map(Runs::fetchable).peekable(), self.packed.start);
        std::iter::from_fn(move || {
            let first = groups.next()?;
            let (mut bytes, mut packed) = (first.in_extent(), next..next + first.bytes());
            for _ in 1..MOST_GROUPS_IN_WINDOW {
                let is_near = |runs: &Runs| {
                    runs.offset - bytes.end <= BRIDGED_GAP_BYTES
                        && runs.in_extent().end - bytes.start <= BLOCK_BYTES
                };
                let Some(runs) = groups.next_if(is_near) else { break };
                (bytes.end, packed.end) = (runs.in_extent().end, packed.end + runs.bytes());
            }
            next = packed.end;
            Some(TileWindow { bytes, wanted: Self { packed, ..self.clone() } })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use saltpan_proto::{ArraySpec, Axis, Index, Piece, SeriesId, Source};

    use super::*;

    fn index(most_step: u64) -> impl Strategy<Value = Index> {
        let slice = (0..3i64, 1..12i64, 1..=most_step).prop_map(|(start, len, step)| Axis::Slice {
            start: Some(start),
            stop: Some(start + len),
            step,
        });
        prop::collection::vec(prop_oneof![3 => slice, 1 => Just(Axis::ALL)], 4).prop_map(Index)
    }

    /// Each wanted byte's packed offset and its place in the source, found one by one.
    fn listed(grid: &Grid, tile: &Tile, range: &Selection) -> Vec<(u64, u64)> {
        let places = |piece: Piece| match piece.source {
            Source::Series { offset, .. } => piece.bytes.zip(offset..),
            Source::Hole => unreachable!("these tiles are not holes"),
        };
        let places: BTreeMap<_, _> = grid.runs(tile).flat_map(places).collect();
        let wanted = (0..).zip(range.runs().flatten());
        wanted.filter_map(|(packed, at)| Some((packed, *places.get(&at)?))).collect()
    }

    fn check(grid: &Grid, tile: Tile, range: &Selection) {
        let Source::Series { offset, .. } = tile.source else { unreachable!("it is not a hole") };
        let expected = listed(grid, &tile, range);
        let (part, mut found) =
            (TilePart { tile, location: None, offset, layer: Layer::Map }, vec![]);
        for window in part.crossings(grid, range).into_iter().flat_map(Crossing::windows) {
            assert!(window.wanted.runs().count() <= MOST_GROUPS_IN_WINDOW);
            for (offset, packed) in window.wanted.runs().flat_map(Runs::each) {
                let end = offset + (packed.end - packed.start);
                assert!(window.bytes.start <= offset && end <= window.bytes.end);
                found.extend(packed.zip(offset..));
            }
        }
        found.sort_unstable();
        assert_eq!(part.selected_bytes(grid, range), expected.len() as u64);
        assert!(found == expected);
    }

    const SOURCE: Source = Source::Series { id: SeriesId::ZEROS, offset: 7 };

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn a_range_takes_the_same_bytes_from_a_tile_as_one_by_one(
            shape in prop::collection::vec(prop_oneof![1 => 1..3u64, 4 => 3..10u64], 1..5),
            item_bytes in 1..5u64,
            mut indexes in (index(1), index(4)),
            (start, len) in (0..3000u64, 1..20_000u64),
            (left, right) in (0..6u64, 0..6u64),
        ) {
            let spec = ArraySpec { item_bytes, ..ArraySpec::of_bytes("a", &shape) };
            let grid = Grid::of(&spec);
            let [written, range] = [&mut indexes.0, &mut indexes.1].map(|index| {
                index.0.truncate(shape.len());
                index.resolve(&shape, item_bytes).unwrap().0
            });
            let Some(tile) = grid.tile_of(&written, SOURCE) else { return Ok(()) };
            check(&grid, tile.clone(), &range);
            // Both its span and its box may cut through elements.
            let mut bounds = grid.bounds(&tile);
            bounds[0] = bounds[0].start + left..bounds[0].end.saturating_sub(right);
            let start = start % spec.bytes();
            if let Some(tile) = grid.restrict(&tile, &bounds, &(start..start + len)) {
                check(&grid, tile, &range);
            }
        }
    }

    #[test]
    fn so_it_does_where_that_takes_many_windows() {
        let cases = [([40_000, 6], 1, 2), ([3, 700_000], 1, 9), ([9, 300_000], 2, 40_000)];
        for (shape, row_step, step) in cases {
            let grid = Grid::of(&ArraySpec::of_bytes("a", &shape));
            let from = |start, step| Axis::Slice { start: Some(start), stop: None, step };
            let range = |axes: [Axis; 2]| Index(axes.into()).resolve(&shape, 1).unwrap().0;
            let tile = grid.tile_of(&range([Axis::ALL, from(1, 1)]), SOURCE).unwrap();
            check(&grid, tile, &range([from(0, row_step), from(0, step)]));
        }
    }
}
