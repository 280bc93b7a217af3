//! Selections against a plain list of the bytes that NumPy would pick.

use proptest::prelude::*;
use saltpan_proto::{Axis, Index, Selection};

const SHAPE: [u64; 3] = [4, 5, 6];
const ITEM_BYTES: u64 = 2;

fn any_index() -> impl Strategy<Value = Index> {
    let bound = || proptest::option::of(-8i64..8);
    let slice = (bound(), bound(), 1u64..4).prop_map(|(start, stop, step)| Axis::Slice {
        start,
        stop,
        step,
    });
    proptest::collection::vec(prop_oneof![(-4i64..4).prop_map(Axis::At), slice], 0..=3)
        .prop_map(Index)
}

fn picks(axis: Axis, length: u64, position: u64) -> bool {
    let (length, position) = (length as i64, position as i64);
    let from_end = |at: i64| if at < 0 { (at + length).max(0) } else { at };
    match axis {
        Axis::At(at) => from_end(at) == position,
        Axis::Slice { start, stop, step } => {
            let start = start.map_or(0, from_end);
            (start..stop.map_or(length, from_end)).contains(&position)
                && (position - start) % step as i64 == 0
        }
    }
}

fn listed(index: &Index) -> (Selection, Vec<u64>) {
    let bytes = (0..SHAPE.iter().product::<u64>() * ITEM_BYTES).filter(|byte| {
        let item = byte / ITEM_BYTES;
        let position = [item / 30, item / 6 % 5, item % 6];
        index.0.iter().enumerate().all(|(axis, &wanted)| picks(wanted, SHAPE[axis], position[axis]))
    });
    (index.resolve(&SHAPE, ITEM_BYTES).expect("in bounds").0, bytes.collect())
}

proptest! {
    #[test]
    fn runs_are_exactly_the_picked_bytes(index in any_index()) {
        let (selection, bytes) = listed(&index);
        prop_assert_eq!(selection.runs().flatten().collect::<Vec<_>>(), bytes);
    }

    #[test]
    fn packed_offsets_count_picked_bytes(index in any_index(), cut in 0u64..260) {
        let (selection, bytes) = listed(&index);
        let before = bytes.iter().filter(|&&byte| byte < cut).count() as u64;
        prop_assert_eq!(selection.packed_within(0..cut), 0..before);
    }
}
