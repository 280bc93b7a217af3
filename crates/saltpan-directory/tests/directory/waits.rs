//! What a waiter is told once the log of exact writes no longer reaches back to its version.

use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::pool::*;

/// `None` if the directory says that it has forgotten.
fn has_changed(pool: &Pool, array: ArrayId, index: Index, since: Version) -> Option<bool> {
    match pool.directory.query(&Query::Changed { user: user(1), array, index, since }) {
        Err(error) if error.reason == Some(Reason::Forgotten) => None,
        answer => Some(matches!(answer.expect("the array exists"), Answer::Changed(_))),
    }
}

/// Fills the log with other arrays' writes, and goes on from a Raft snapshot.
fn flood(pool: &mut Pool) {
    for number in 0..5 {
        let array = pool.create(spec(&format!("flood-{number}"), &[10_000]));
        let txn = pool.lock(0, &[update(array, 0..10_000)]);
        let extent = pool.extent(txn, 5000, 1, &[0, 1, 2]);
        let mut commit = pool.record(txn, array, 0, &extent);
        commit.writes[0].pieces = (0..5000).map(|n| piece(2 * n..2 * n + 1, &extent, n)).collect();
        assert!(matches!(pool.must(Command::Commit(commit)), Applied::Committed(_)));
    }
    pool.restore();
}

#[test]
fn a_compacted_range_is_changed_or_unchanged_or_forgotten_and_never_wrongly() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[100]));
    let before = pool.version();
    pool.write(array, 0..10);
    let between = pool.version();
    pool.write(array, 10..20);
    let after = pool.version();
    let (remap, _) = pool.remap(array, after, &pool.map(array, after, 0..20).unwrap());
    pool.must(remap);
    pool.write(array, 30..40);
    let answers = |pool: &Pool, since| {
        [0..10, 10..20, 20..30, 30..40].map(|it| has_changed(pool, array, index(it), since))
    };
    pool.restore();
    assert_eq!(answers(&pool, between), [false, true, false, true].map(Some));
    flood(&mut pool);
    assert_eq!(answers(&pool, before), [true, true, false, true].map(Some));
    assert_eq!(answers(&pool, between), [None, None, Some(false), Some(true)]);
    assert_eq!(answers(&pool, after), [false, false, false, true].map(Some));
}

#[test]
fn a_tile_of_holes_is_remembered_through_any_number_of_other_writes() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[8, 8]));
    let [west, east] = [0, 4].map(|at| Index(vec![Axis::range(0, 8), Axis::range(at, at + 4)]));
    let (since, txn) = (pool.version(), pool.lock(0, &[update(array, 0..8)]));
    let commit = pool.tile_record(txn, array, &west, 0..32, true);
    pool.must(Command::Commit(commit));
    flood(&mut pool);
    assert_eq!(
        [west, east].map(|it| has_changed(&pool, array, it, since)),
        [true, false].map(Some)
    );
}

#[test]
fn a_wait_from_a_commit_that_a_rebuild_lacks_is_not_told_that_nothing_has_changed() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[100]));
    pool.write(array, 0..100);
    let (kept, certain) = (pool.version(), pool.directory.clone());
    pool.write(array, 0..100);
    let lost = pool.version();
    pool.rebuild(certain);
    let ask = |since| {
        let query = Query::Changed { user: user(0), array, index: Index::default(), since };
        pool.directory.query(&query).map_err(|error| error.reason)
    };
    assert_eq!([kept, lost].map(ask), [Ok(Answer::Pending), Err(Some(Reason::Forgotten))]);
}
