//! Tiles, against plain maps of bytes.

use std::collections::BTreeMap;

use proptest::prelude::*;
use saltpan_proto::*;

fn spec(shape: Vec<u64>, item_bytes: u64) -> ArraySpec {
    ArraySpec { item_bytes, ..ArraySpec::of_bytes("a", &shape) }
}

fn index() -> impl Strategy<Value = Index> {
    let slice = (0..4i64, 1..6i64, prop_oneof![9 => Just(1u64), 1 => 2..4u64]).prop_map(
        |(start, len, step)| Axis::Slice { start: Some(start), stop: Some(start + len), step },
    );
    prop::collection::vec(prop_oneof![3 => slice, 1 => Just(Axis::ALL)], 4).prop_map(Index)
}

/// Each byte's offset in its source.
fn bytes_of(grid: &Grid, tile: &Tile) -> BTreeMap<u64, u64> {
    let places = |piece: Piece| match piece.source {
        Source::Series { offset, .. } => piece.bytes.zip(offset..),
        Source::Hole => unreachable!("these tiles are not holes"),
    };
    grid.runs(tile).flat_map(places).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn cutting_one_tile_out_of_another_is_exact(
        shape in prop::collection::vec(1..7u64, 1..5),
        item_bytes in 1..3u64,
        mut indexes in [index(), index()],
        spans in [(0..300u64, 1..3000u64), (0..300u64, 1..3000u64)],
    ) {
        let spec = spec(shape, item_bytes);
        let (grid, source) = (Grid::of(&spec), Source::Series { id: SeriesId::default(), offset: 7 });
        let mut tiles = Vec::new();
        for (index, (start, len)) in indexes.iter_mut().zip(spans) {
            index.0.truncate(spec.shape.len());
            let (selection, _) = index.resolve(&spec.shape, item_bytes).unwrap();
            let has_steps = index.0.iter().any(|axis| matches!(axis, Axis::Slice { step: 2.., .. }));
            let Some(tile) = grid.tile_of(&selection, source) else {
                prop_assert!(selection.is_empty() || has_steps);
                return Ok(());
            };
            let mut bytes: BTreeMap<_, _> = selection.runs().flatten().zip(7..).collect();
            prop_assert_eq!(&bytes_of(&grid, &tile), &bytes);
            let span = start % spec.bytes()..start + len;
            bytes.retain(|at, _| span.contains(at));
            let Some(tile) = grid.clip(&tile, &span) else {
                prop_assert!(bytes.is_empty());
                return Ok(());
            };
            tiles.push((tile, bytes));
        }
        let [(tile, bytes), (cutter, cut)] = &tiles[..] else { unreachable!() };
        let shared = bytes.iter().filter(|(at, _)| cut.contains_key(at)).map(|(&a, &b)| (a, b));
        let shared: BTreeMap<_, _> = shared.collect();
        let Some((inside, rest)) = grid.split(tile, cutter) else {
            prop_assert!(shared.is_empty());
            return Ok(());
        };
        prop_assert_eq!(bytes_of(&grid, &inside), shared);
        let mut all = Vec::new();
        for part in rest.iter().chain([&inside]) {
            let own = bytes_of(&grid, part);
            prop_assert!(grid.is_valid(part, spec.bytes()));
            prop_assert_eq!(grid.len(part), own.len() as u64);
            let tight = grid.restrict(part, &grid.tight_bounds(part), &part.span).unwrap();
            prop_assert_eq!(&bytes_of(&grid, &tight), &own);
            let repacked = bytes_of(&grid, &grid.repacked(part, source));
            prop_assert!(repacked.into_iter().eq(own.keys().copied().zip(7..)));
            let early = grid.clip_in_source(part, 1..9).map(|early| bytes_of(&grid, &early));
            let first = own[&part.span.start];
            let expected = own.clone().into_iter().filter(|(_, at)| (first + 1..first + 9).contains(at));
            prop_assert!(early.unwrap_or_default().into_iter().eq(expected));
            let halves = [0..5, 5..u64::MAX].map(|offsets| grid.clip_in_source(part, offsets));
            if let [Some(first), Some(second)] = &halves {
                prop_assert_eq!(grid.join(first, second), Some(part.clone()));
                prop_assert_eq!(grid.join(second, first), None);
            }
            if own.len() == part.span.clone().count() {
                prop_assert_eq!(grid.source_len(part), own.len() as u64);
            }
            all.extend(own);
        }
        all.sort_unstable();
        prop_assert!(all.into_iter().eq(bytes.clone()));
    }
}
