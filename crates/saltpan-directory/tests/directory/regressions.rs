//! Bugs of snapshots, quotas and overlays. The test of one that is still open is expected to fail.

use std::time::{Duration, Instant};

use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::pool::*;

fn write(array: ArrayId, index: &Index) -> Declared {
    Declared { array, intent: Intent::Write(index.clone()) }
}

fn column(at: i64) -> Index {
    Index(vec![Axis::ALL, Axis::At(at)])
}

/// Commits a range without steps as one extent, on three nodes from `first_node` on.
fn commit(pool: &mut Pool, array: ArrayId, index: &Index, len: u64, first_node: u32) {
    let txn = pool.lock(0, &[write(array, index)]);
    let mut commit = pool.tile_record(txn, array, index, 0..len, false);
    change_extent(&mut commit, |extent| {
        extent.holders.iter_mut().flatten().for_each(|holder| holder.node.0 += first_node);
    });
    assert!(matches!(pool.must(Command::Commit(commit)), Applied::Committed(_)));
}

/// A collection may lack a pin that was taken since its node's last heartbeat. It must not matter
/// that the snapshot which kept that version has been deleted meanwhile.
#[test]
fn a_deleted_snapshot_is_kept_until_every_node_has_reported_since() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[100]));
    pool.write(array, 0..100);
    let snapshot = CatalogChange::CreateSnapshot { name: "s".into(), prefix: "a".into() };
    pool.catalog(1, snapshot).unwrap();
    let version = pool.version();
    pool.write(array, 0..100);

    let reported_at = pool.version();
    pool.begin(array, Index::default(), Some(version)).unwrap();
    pool.catalog(1, CatalogChange::DeleteSnapshot { name: "s".into(), unchanged_since: None })
        .unwrap();
    pool.must(Command::Maintenance(Maintenance::Collect { horizon: reported_at, pins: vec![] }));
    assert!(pool.map(array, version, 0..100).is_ok(), "an open reader's version was collected");
}

/// The quota check once compared each piece with each tile under it, outside the budget.
#[test]
fn a_quota_does_not_multiply_the_work_of_a_commit() {
    const SIDE: u64 = 4096;
    let time = |quota| {
        let mut pool = Pool::new(3);
        let array = pool.create(spec("a", &[SIDE, SIDE]));
        (0..SIDE as i64).for_each(|at| commit(&mut pool, array, &column(at), SIDE, 0));
        pool.catalog(0, CatalogChange::SetQuota { uid: 1, bytes: quota }).unwrap();
        let txn = pool.lock(0, &[write(array, &Index::default())]);
        let extent = pool.extent(txn, SIDE * SIDE, 1, &[0, 1, 2]);
        let mut commit = pool.record(txn, array, 0, &extent);
        let row = |at| piece(at * SIDE..(at + 1) * SIDE, &extent, (SIDE - 1 - at) * SIDE);
        commit.writes[0].pieces = (0..SIDE).map(row).collect();
        let started = Instant::now();
        drop(pool.directory.apply(Version(pool.version().0 + 1), Command::Commit(commit)));
        started.elapsed()
    };
    let (without, with) = (time(None), time(Some(1 << 40)));
    let most = 20 * without + Duration::from_millis(500);
    assert!(with < most, "one entry took {with:?} with a quota, and {without:?} without");
}

/// A snapshot that is taken during a sweep keeps the bytes that its overlay hides, and begin reports
/// their loss although nothing reads them.
#[test]
fn bytes_that_a_snapshot_does_not_show_cannot_make_it_lost() {
    let mut pool = Pool::new(6);
    let array = pool.create(spec("a", &[20, 3]));
    (0..20).for_each(|at| commit(&mut pool, array, &Index(vec![Axis::At(at)]), 3, 3));
    pool.lock(0, &[write(array, &column(2))]);
    commit(&mut pool, array, &column(0), 20, 0);
    let snapshot = CatalogChange::CreateSnapshot { name: "s".into(), prefix: "a".into() };
    pool.catalog(1, snapshot).unwrap();
    let version = pool.version();
    pool.must(Command::Maintenance(Maintenance::MergeOverlay { array }));

    (3..6).for_each(|node| pool.expire(node));
    assert_eq!(pool.begin(array, column(0), None).err(), None);
    assert_eq!(pool.begin(array, column(0), Some(version)).err(), None);
    let shown = pool.begin(array, Index::default(), Some(version)).err();
    assert_eq!(shown, Some(Error::range_lost("a", 1..3)));
}

#[test]
fn hundreds_of_lost_rows_do_not_make_hundreds_of_columns_over_them_lost() {
    let mut pool = Pool::new(6);
    let array = pool.create(spec("a", &[300, 1000]));
    (0..300).for_each(|at| commit(&mut pool, array, &Index(vec![Axis::At(at)]), 1000, 3));
    pool.lock(0, &[write(array, &column(999))]);
    (0..800).step_by(2).for_each(|at| commit(&mut pool, array, &column(at), 300, 0));
    // Column 800 lies over all the rows but the last.
    commit(&mut pool, array, &Index(vec![Axis::range(0, 299), Axis::At(800)]), 299, 0);
    (3..6).for_each(|node| pool.expire(node));
    let begin = |stop| {
        let columns = Axis::Slice { start: None, stop: Some(stop), step: 2 };
        pool.begin(array, Index(vec![Axis::ALL, columns]), None).err()
    };
    assert_eq!(begin(800), None);
    assert_eq!(begin(801), Some(Error::range_lost("a", 299_800..299_801)));
}

/// The entry that merges an overlay does nothing else, so another rank can always start a new one first.
#[test]
fn a_part_is_staged_although_other_ranks_commit_between_its_attempts() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[21, 100]));
    (0..21).for_each(|at| commit(&mut pool, array, &Index(vec![Axis::At(at)]), 100, 0));
    let (batch, last_row) = (pool.open_batch(0), Index(vec![Axis::At(20)]));
    let part = pool.lock_part(batch, 1, &[write(array, &last_row)]);
    let stage = stage_command(batch, pool.tile_record(part, array, &last_row, 0..100, false));
    let is_staged = (0..50).any(|at| {
        commit(&mut pool, array, &Index(vec![Axis::range(0, 20), Axis::At(at)]), 20, 0);
        matches!(pool.log(stage.clone()), Ok(Applied::Committed(_)))
    });
    assert!(is_staged, "it was told 50 times that the directory is busy");
}
