//! An `update` range whose rows depend on its array's length, beside appends.

use proptest::prelude::*;
use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::pool::{Pool, spec, stage_command, update};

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
                Some(seen) => {
                    let is_fixed = matches!(axis, Axis::Slice { start: None | Some(0..), stop: Some(0..), .. });
                    let is_from_end = matches!(axis, Axis::At(..0) | Axis::Slice { start: Some(..0), .. });
                    prop_assert!(is_from_end || after.starts_with(&before));
                    prop_assert!(!seen.is_exceeded || before.is_empty());
                    prop_assert!(seen.is_exceeded || !is_fixed || before.is_empty() == after.is_empty());
                }
            }
        }
    }
}

#[test]
fn an_update_beside_an_append_is_refused() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[10]));
    let txn = pool.lock(1, &[update(array, 0..10)]);
    let extent = pool.extent(txn, 10, 1, &[0, 1, 2]);
    let lengths = vec![SeenLength { array, rows: 10, is_exceeded: false }];
    let command = Command::Commit(Commit { lengths, ..pool.record(txn, array, 0, &extent) });
    let append = pool.append_record(array, 5);
    pool.must(Command::Commit(append));

    assert_eq!(pool.log(command).unwrap_err().reason, Some(Reason::OtherRows));
}

#[test]
fn a_batch_is_refused_if_any_part_saw_another_length() {
    for lengths in [[12, 10, 10], [10, 12, 10], [10, 10, 10]] {
        let mut pool = Pool::new(3);
        let (array, batch) = (pool.create(spec("a", &[lengths[0]])), pool.open_batch(0));
        for (rows, next) in [(lengths[0], lengths[1]), (lengths[1], lengths[2])] {
            let txn = pool.lock_part(batch, 1, &[update(array, rows - 4..rows - 2)]);
            let extent = pool.extent(txn, 2, 1, &[0, 1, 2]);
            let lengths = vec![SeenLength { array, rows, is_exceeded: false }];
            let commit = Commit { lengths, ..pool.record(txn, array, rows - 4, &extent) };
            let staged = pool.log(stage_command(batch, commit));
            assert!(matches!(staged, Ok(Applied::Committed(_))), "{staged:?}");
            if next < rows {
                let lengths = vec![("a".into(), next)];
                pool.catalog(1, CatalogChange::Truncate { lengths }).unwrap();
            } else if next > rows {
                let append = pool.append_record(array, next - rows);
                pool.must(Command::Commit(append));
            }
        }
        let published = pool.apply(Command::Publish { txn: batch });
        let is_refused = published.as_ref().is_err_and(|it| it.reason == Some(Reason::OtherRows));
        assert_eq!(is_refused, lengths != [10; 3], "{lengths:?}: {published:?}");
    }
}

#[test]
fn a_length_on_which_a_batch_depends_holds_until_the_batch_has_its_version() {
    const PIECES: u64 = 10_000;
    let mut pool = Pool::new(3);
    let (log, field) = (pool.create(spec("log", &[10])), pool.create(spec("field", &[PIECES + 1])));
    let batch = pool.open_batch(0);
    pool.stage(batch, field, 0, 1, PIECES);
    let txn = pool.lock_part(batch, 1, &[update(log, 9..10), update(field, PIECES..PIECES + 1)]);
    let extent = pool.extent(txn, 1, 1, &[0, 1, 2]);
    let lengths = vec![SeenLength { array: log, rows: 10, is_exceeded: false }];
    pool.must(stage_command(batch, Commit { lengths, ..pool.record(txn, field, PIECES, &extent) }));
    let append = Command::Commit(pool.append_record(log, 1));

    assert_eq!(pool.log(Command::Publish { txn: batch }), Ok(Applied::Busy));
    assert_eq!(pool.log(append.clone()), Ok(Applied::Busy));
    for command in [Command::Publish { txn: batch }, append] {
        assert!(matches!(pool.must(command), Applied::Committed(_)));
    }
}
