//! A batch is published over many log entries, and appears in one.

use std::collections::BTreeSet;

use saltpan_directory::first_allowance;
use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::pool::*;

const PIECES: u64 = 10_000;
const FINISH: Command = Command::Maintenance(Maintenance::FinishBatches { uid: 1 });

/// Two arrays that one extent each fills, and a batch that is in the middle of replacing both.
fn half_published() -> (Pool, [ArrayId; 2], TxnId) {
    let mut pool = Pool::new(5);
    let arrays = ["a", "b"].map(|name| pool.create(spec(name, &[PIECES + 1])));
    let batch = pool.open_batch(4);
    for array in arrays {
        pool.write(array, 0..PIECES + 1);
        pool.stage(batch, array, 0, 1, PIECES);
    }
    assert_eq!(pool.log(Command::Publish { txn: batch }), Ok(Applied::Busy));
    (pool, arrays, batch)
}

fn extent_of(piece: &Piece) -> SeriesId {
    let Source::Series { id, .. } = piece.source else { panic!("a hole") };
    id
}

/// How many extents a reader finds in each array.
fn seen(pool: &Pool, arrays: [ArrayId; 2], at: Option<Version>) -> [usize; 2] {
    arrays.map(|array| {
        let version = pool.begin(array, Index::default(), at).expect("it is there").map_versions[0];
        let pieces = pool.map(array, version, 0..PIECES + 1).expect("it is there");
        pieces.iter().map(extent_of).collect::<BTreeSet<_>>().len()
    })
}

#[test]
fn an_earlier_commit_is_not_denied_while_a_batch_is_published() {
    let (pool, [array, _], _) = half_published();
    let query = Query::Changed { user: user(1), array, index: index(0..1), since: Version(0) };
    assert_eq!(pool.directory.query(&query), Ok(Answer::Publishing));
}

#[test]
fn readers_notice_nothing_until_the_last_entry_whatever_is_collected_meanwhile() {
    let (mut pool, arrays, batch) = half_published();
    let (since, mut entries) = (pool.version(), 0);
    while seen(&pool, arrays, None) == [1, 1] {
        assert!(!pool.changed(arrays[0], 0..PIECES, since));
        let collect = Maintenance::Collect { horizon: pool.version(), pins: Vec::new() };
        pool.log(Command::Maintenance(collect)).expect("it cannot fail");
        assert_eq!(pool.garbage, []);
        pool.restore();
        pool.log(FINISH).expect("it cannot fail");
        entries += 1;
    }
    assert!(entries > 1, "one entry was enough");
    assert_eq!(seen(&pool, arrays, None), [PIECES as usize + 1; 2]);
    let Applied::Committed(committed) = pool.must(Command::Publish { txn: batch }) else {
        panic!()
    };
    assert_eq!(seen(&pool, arrays, Some(Version(committed.version.0 - 1))), [1, 1]);
    assert!(pool.changed(arrays[0], 0..PIECES, since));
    assert_eq!(pool.status().locks, []);
    pool.restore();
}

#[test]
fn a_batch_that_has_begun_to_be_published_commits_though_its_node_is_lost() {
    let (mut pool, arrays, batch) = half_published();
    let expire = Maintenance::Expire { node: batch.node, incarnation: batch.incarnation };
    pool.log(Command::Maintenance(expire)).expect("it cannot fail");
    assert_eq!(pool.must(Command::Refuse { txn: batch }), Applied::Outcome(Outcome::Committed));
    assert_eq!(seen(&pool, arrays, None), [PIECES as usize + 1; 2]);
    assert_eq!(pool.status().locks, []);
}

#[test]
fn a_rebuild_does_not_deny_a_batch_that_it_goes_on_to_publish() {
    let (mut pool, arrays, batch) = half_published();
    let certain = pool.start_tail();
    let expire = Maintenance::Expire { node: batch.node, incarnation: batch.incarnation };
    pool.log(Command::Maintenance(expire)).expect("it cannot fail");
    pool.rebuild(certain);
    assert_eq!(seen(&pool, arrays, None), [PIECES as usize + 1; 2]);
    let outcome = pool.directory.query(&Query::Outcome { txn: batch });
    assert_eq!(outcome, Ok(Answer::Outcome(Outcome::Committed)));
}

#[test]
fn a_batch_whose_end_was_not_known_to_be_committed_is_undone_whole() {
    let mut pool = Pool::new(3);
    let arrays = ["a", "b"].map(|name| pool.create(spec(name, &[PIECES + 1])));
    let batch = pool.open_batch(0);
    arrays.iter().for_each(|&array| pool.stage(batch, array, 0, 1, PIECES));
    let certain = pool.start_tail();
    assert_eq!(pool.log(Command::Publish { txn: batch }), Ok(Applied::Busy));
    pool.rebuild(certain);
    let [doubt] = &pool.doubts()[..] else { panic!("{:?}", pool.doubts()) };
    assert_eq!((doubt.names.len(), &doubt.transactions[..]), (2, &[batch][..]));
    let undo = saltpan_proto::CatalogChange::Settle { doubt: doubt.id, outcome: Outcome::Refused };
    pool.catalog(1, undo).expect("it is the owner");
    assert_eq!((pool.outcome(batch), pool.status().stored_bytes), (Ok(Outcome::Refused), 0));
}

#[test]
fn other_changes_to_its_arrays_wait_and_are_not_lost() {
    let (mut pool, [array, _], _) = half_published();
    let (append, before) = (Command::Commit(pool.append_record(array, 3)), pool.version());
    let old = pool.map(array, before, 0..10).expect("it is there");
    let (compaction, packed) = pool.remap(array, before, &old);
    assert_eq!(pool.log(append.clone()), Ok(Applied::Busy));
    assert_eq!(pool.log(compaction.clone()), Ok(Applied::Busy));
    assert!(matches!(pool.must(append), Applied::Committed(_)));
    let _ = pool.apply(compaction);
    let pieces = pool.map(array, pool.version(), 0..PIECES + 4).expect("it is there");
    assert_eq!(pieces.len() as u64, PIECES + 2);
    let is_stale = |piece| extent_of(piece) == packed.id.series();
    assert!(!pieces.iter().any(is_stale), "compaction brought back what the batch replaced");
}

#[test]
fn no_entry_of_a_thousand_parts_needs_more_than_its_first_allowance() {
    let (mut pool, extent_bytes) = (Pool::new(3), 6 << 10);
    let part_bytes = 34 * extent_bytes;
    let array = pool.create(spec("a", &[1000 * part_bytes]));
    let batch = pool.open_batch(0);
    (0..1000).for_each(|part| pool.stage(batch, array, part * part_bytes, extent_bytes, 34));
    let publish = Command::Publish { txn: batch };
    assert!(matches!(pool.must(publish.clone()), Applied::Committed(_)));
    let most = first_allowance(&publish).max(first_allowance(&FINISH));
    assert!(pool.allowances.iter().all(|&steps| steps <= most), "{:?}", pool.allowances);
    assert_eq!(
        pool.map(array, pool.version(), 0..1000 * part_bytes).map(|it| it.len()),
        Ok(34_000)
    );
}

#[test]
fn an_aborted_batch_leaves_nothing_behind() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[PIECES]));
    let batch = pool.open_batch(0);
    pool.stage(batch, array, 0, 1, PIECES);
    pool.close(batch);
    (0..20).for_each(|_| pool.collect(&[]));
    let status = pool.status();
    assert_eq!((status.extents, status.map_entries, status.locks), (0, 0, Vec::new()));
    assert_eq!(pool.garbage.len() as u64, 3 * PIECES);
    pool.restore();
}

#[test]
fn batches_that_are_published_together_make_a_version_each() {
    for pieces in (1..=8).map(|eighths| PIECES * eighths / 8) {
        let mut pool = Pool::new(3);
        let batches = ["a", "b"].map(|name| {
            let (array, batch) = (pool.create(spec(name, &[pieces])), pool.open_batch(0));
            pool.stage(batch, array, 0, 1, pieces);
            Command::Publish { txn: batch }
        });
        batches.iter().for_each(|publish| drop(pool.log(publish.clone())));
        let [first, second] = batches.map(|publish| pool.must(publish));
        assert_ne!(first, second, "with {pieces} pieces");
    }
}

#[test]
fn a_part_that_has_lost_its_version_is_not_shown_the_array_without_its_batch() {
    let mut pool = Pool::new(5);
    let (array, batch) = (pool.create(spec("a", &[30])), pool.open_batch(0));
    let begin = |pool: &Pool, bytes, at| {
        let (ranges, batch) = (vec![(update(array, bytes), None)], Some(batch));
        let query = BeginQuery { user: user(1), ranges, at: Some(at), batch, reader: None };
        let Ok(Answer::Begin(mut all)) = pool.directory.query(&Query::Begin(vec![query])) else {
            panic!()
        };
        all.remove(0).map(|begun| begun.part.expect("it is a part").arrays[0])
    };
    let before_any = pool.version();
    pool.stage(batch, array, 0, 10, 1);
    pool.lock_part(batch, 4, &[update(array, 0..10)]);
    let granted = pool.version();
    pool.stage(batch, array, 20, 10, 1);
    assert_eq!(begin(&pool, 0..10, granted), Ok(ArrayId::staging(batch, array, false)));
    pool.expire(4);
    pool.collect(&[]);
    assert!(matches!(
        begin(&pool, 0..10, granted),
        Err(Error { kind: ErrorKind::Unavailable, reason: None, .. })
    ));
    assert_eq!(begin(&pool, 10..20, before_any), Ok(array));
}

#[test]
fn a_batch_is_never_told_a_later_version_than_its_own() {
    let mut pool = Pool::new(3);
    let (array, batch) = (pool.create(spec("a", &[10])), pool.open_batch(0));
    pool.stage(batch, array, 0, 10, 1);
    let publish = Command::Publish { txn: batch };
    let first = pool.apply(publish.clone());
    (0..3000).for_each(|_| _ = pool.write(array, 0..1));
    assert_eq!(pool.apply(publish.clone()), first);
    pool.restore();
    assert_eq!(pool.apply(publish), Err(Error::outcome_unknown(batch)));
}

/// Stages a row for each of `arrays`, and commits. Gives the batch, and what it is told.
fn publish_appends(pool: &mut Pool, arrays: &[ArrayId]) -> (TxnId, Committed) {
    let txn = pool.open_batch(0);
    for &array in arrays {
        let commit = pool.append_record(array, 1);
        pool.must(stage_command(txn, commit));
    }
    let Applied::Committed(committed) = pool.must(Command::Publish { txn }) else { panic!() };
    (txn, committed)
}

#[test]
fn a_batch_that_asks_late_is_told_where_its_rows_went() {
    let mut pool = Pool::new(3);
    let [a, b, other] = [("a", 10), ("b", 20), ("c", 1)].map(|it| pool.create(spec(it.0, &[it.1])));
    let (txn, first) = publish_appends(&mut pool, &[b, a]);
    assert_eq!(first.appended_at, [20, 10]);
    publish_appends(&mut pool, &[a]);
    (0..3000).for_each(|_| _ = pool.write(other, 0..1));
    assert_eq!(pool.apply(Command::Publish { txn }), Ok(Applied::Committed(first)));
}

/// It would then seem to have won over a part that overwrote it.
#[test]
fn a_part_is_never_told_a_later_version_than_its_own() {
    let mut pool = Pool::new(3);
    let [array, other] = ["a", "b"].map(|name| pool.create(spec(name, &[7])));
    let batch = pool.open_batch(0);
    let txn = pool.lock_part(batch, 0, &[update(array, 0..7)]);
    let extent = pool.extent(txn, 7, 1, &[0, 1, 2]);
    let commit = pool.record(txn, array, 0, &extent);
    let stage = stage_command(batch, commit);
    let first = pool.must(stage.clone());
    pool.stage(batch, array, 0, 7, 1);
    assert_eq!(pool.must(stage.clone()), first);
    (0..3000).for_each(|_| _ = pool.write(other, 0..1));
    assert_eq!(pool.apply(stage), Err(Error::outcome_unknown(txn)));
    assert_eq!(pool.must(Command::Refuse { txn }), Applied::Outcome(Outcome::Committed));
}

/// It has 20,000 tiles, of which no two can be joined.
fn batch_of_many_tiles(pool: &mut Pool, array: ArrayId) -> TxnId {
    let batch = pool.open_batch(0);
    for column in (0..400).step_by(2) {
        let of_rows = |rows| Index(vec![rows, Axis::range(column, column + 1)]);
        let intent = Intent::Write(of_rows(Axis::ALL));
        let txn = pool.lock_part(batch, 1, &[Declared { array, intent }]);
        let mut record =
            |row| pool.tile_record(txn, array, &of_rows(Axis::range(row, row + 10)), 0..10, false);
        let mut commit = record(0);
        let source = commit.writes[0].tiles[0].source;
        let others = (20..2000).step_by(20).map(|row| record(row).writes[0].tiles[0].clone());
        commit.writes[0].tiles.extend(others);
        commit.writes[0].tiles.iter_mut().for_each(|tile| tile.source = source);
        pool.must(stage_command(batch, commit));
    }
    batch
}

/// What an entry adds to the saved state stands for its work. Its allowance is for about 25 tiles.
#[test]
fn the_tiles_of_a_batch_are_outlined_over_many_entries() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[2000, 400]));
    let batch = batch_of_many_tiles(&mut pool, array);
    let before = schema::encode(&pool.directory).len();
    assert_eq!(pool.log(Command::Publish { txn: batch }), Ok(Applied::Busy));
    let added = schema::encode(&pool.directory).len().saturating_sub(before);
    assert!(added < 64 << 10, "{added} bytes of outlines in one entry");
}

#[test]
fn a_batch_whose_outline_is_half_made_survives_snapshots_and_can_be_refused() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[2000, 400]));
    let txn = pool.lock(0, &[Declared { array, intent: Intent::Write(Index::default()) }]);
    let commit = pool.tile_record(txn, array, &Index::default(), 0..800_000, false);
    pool.must(Command::Commit(commit));
    let batch = batch_of_many_tiles(&mut pool, array);
    let all = |pool: &Pool| crate::tiles::read(pool, array, pool.version(), 0..800_000).unwrap();
    let (before, publish) = (all(&pool), Command::Publish { txn: batch });

    assert_eq!(pool.log(publish.clone()), Ok(Applied::Busy));
    for _ in 0..3 {
        pool.log(FINISH).unwrap();
        pool.restore();
    }
    let half_made = pool.directory.clone();
    pool.must(Command::Refuse { txn: batch });
    assert!(
        format!("{:?}", pool.directory).contains("outliners: {}"),
        "its outliner is left behind"
    );
    assert!(all(&pool) == before);

    pool.directory = half_made;
    assert!(matches!(pool.must(publish), Applied::Committed(_)));
    for (at, (now, then)) in all(&pool).into_iter().zip(before).enumerate() {
        assert_eq!(now != then, at % 2 == 0 && at / 400 % 20 < 10, "at {at}");
    }
}
