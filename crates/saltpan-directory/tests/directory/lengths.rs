//! An `update` range whose rows depend on its array's length, beside appends.

use proptest::prelude::*;
use saltpan_proto::directory::*;
use saltpan_proto::*;

fn axis() -> impl Strategy<Value = Axis> {
    let bound = || proptest::option::of(-12..12i64);
    let slice = (bound(), bound(), 1..4u64).prop_map(|(start, stop, step)| Axis::Slice {
        start,
        stop,
        step,
    });
    prop_oneof![(-12..12i64).prop_map(Axis::At), slice]
}

proptest! {
    #[test]
    fn an_index_is_reported_if_an_append_changes_its_rows(axis in axis(), rows in 0..10u64, more in 1..20u64) {
        let positions = |rows| {
            let (first, count, step) = axis.resolve(0, rows).ok()?;
            Some(Vec::from_iter((0..count).map(|at| first + at * step)))
        };
        if let Some((before, after)) = positions(rows).zip(positions(rows + more)) {
            match SeenLength::of(ArrayId(1), &[rows], &Index(vec![axis])) {
                None => prop_assert_eq!(before, after),
                Some(seen) => prop_assert!(seen.is_from_end || after.starts_with(&before)),
            }
        }
    }
}
