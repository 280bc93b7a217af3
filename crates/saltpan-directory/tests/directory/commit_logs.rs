//! Each array's log of commits.

use saltpan_proto::directory::*;
use saltpan_proto::history::{CommitKind, History, MAX_LOGGED_COMMITS};
use saltpan_proto::*;

use crate::pool::*;

/// What a commit without a job adds to the directory, and what the first of an array adds besides.
pub const LINE_BYTES: u64 = 128;
pub const LOG_BYTES: u64 = 128;

fn history_for(pool: &Pool, uid: u32, array: ArrayId) -> Result<History> {
    match pool.directory.query(&Query::Histories { user: user(uid), arrays: vec![array] })? {
        Answer::Histories(mut all) => all.remove(0),
        other => panic!("{other:?}"),
    }
}

pub fn logged(pool: &Pool, array: ArrayId) -> Vec<(CommitKind, u64)> {
    let history = history_for(pool, 0, array).expect("it exists");
    history.commits.iter().map(|it| (it.kind, it.bytes)).collect()
}

#[test]
fn a_commit_is_logged_once_with_its_user_job_date_and_bytes() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[100]));
    pool.must(Command::Maintenance(Maintenance::SetDate { unix_s: 77 }));
    let mut commit = pool.append_record(array, 9);
    commit.user.job = Some("heat".into());
    let Applied::Committed(done) = pool.must(Command::Commit(commit.clone())) else { panic!() };
    pool.must(Command::Commit(commit));
    let refused = pool.append_record(array, 5);
    pool.close(refused.txn);
    assert!(pool.apply(Command::Commit(refused)).is_err());
    pool.restore();
    let [it] = &history_for(&pool, 1, array).unwrap().commits[..] else { panic!() };
    assert_eq!((it.version, it.time, it.uid, it.bytes), (done.version, 77, 1, 9));
    assert_eq!((it.job.as_deref(), it.kind), (Some("heat"), CommitKind::Append));

    pool.write(array, 10..30);
    pool.catalog(1, CatalogChange::Truncate { lengths: vec![("a".into(), 105)] }).unwrap();
    assert_eq!(logged(&pool, array)[..2], [(CommitKind::Truncate, 4), (CommitKind::Write, 20)]);
    assert_eq!(history_for(&pool, 2, array).unwrap_err().kind, ErrorKind::PermissionDenied);
}

#[test]
fn a_batch_is_one_line_that_counts_each_byte_once_and_appears_with_its_bytes() {
    let mut pool = Pool::new(5);
    let array = pool.create(spec("a", &[10_000]));
    let batch = pool.open_batch(4);
    pool.stage(batch, array, 0, 1, 6000);
    pool.stage(batch, array, 5000, 1000, 2);
    assert_eq!(pool.log(Command::Publish { txn: batch }), Ok(Applied::Busy));
    pool.restore();
    assert_eq!(logged(&pool, array), []);
    let Applied::Committed(done) = pool.must(Command::Publish { txn: batch }) else { panic!() };
    assert_eq!(logged(&pool, array), [(CommitKind::Write, 7000)]);
    assert_eq!(history_for(&pool, 1, array).unwrap().commits[0].version, done.version);
}

#[test]
fn a_log_is_bounded_and_counted_and_goes_with_its_array() {
    let mut pool = Pool::new(3);
    let empty_bytes = pool.directory.footprint_bytes();
    let array = pool.create(spec("a", &[1]));
    let mut footprints = Vec::new();
    for _ in 0..MAX_LOGGED_COMMITS + 5 {
        pool.write(array, 0..1);
        pool.collect(&[]);
        footprints.push(pool.directory.footprint_bytes());
    }
    assert!(footprints[..MAX_LOGGED_COMMITS].is_sorted_by(|a, b| a < b));
    assert_eq!(footprints[MAX_LOGGED_COMMITS - 1], footprints[MAX_LOGGED_COMMITS + 4]);
    let History { commits, forgotten } = history_for(&pool, 1, array).unwrap();
    assert_eq!(commits.len(), MAX_LOGGED_COMMITS);
    assert!((Version(1)..commits[MAX_LOGGED_COMMITS - 1].version).contains(&forgotten));
    pool.catalog(1, CatalogChange::Delete { name: "a".into() }).unwrap();
    pool.collect(&[]);
    assert_eq!(pool.directory.footprint_bytes(), empty_bytes);
}

#[test]
fn in_a_small_directory_the_longest_logs_give_way_and_stop_no_commit() {
    const ROOM_BYTES: u64 = 1 << 20;
    let mut pool = Pool::new(3);
    let mut join = pool.join_command(3);
    let Command::Join { directory_bytes, .. } = &mut join else { unreachable!() };
    *directory_bytes = ROOM_BYTES;
    pool.must(join);
    let arrays = Vec::from_iter((0..40).map(|n| pool.create(spec(&format!("a{n}"), &[1]))));
    arrays.iter().for_each(|&array| _ = pool.write(array, 0..1));
    let once_bytes = pool.directory.footprint_bytes();
    for &array in &arrays[1..] {
        (0..MAX_LOGGED_COMMITS).for_each(|_| _ = pool.write(array, 0..1));
        pool.collect(&[]);
    }
    pool.restore();
    assert!(pool.directory.footprint_bytes() <= once_bytes + ROOM_BYTES / 32);
    let lengths = Vec::from_iter(arrays.iter().map(|&it| logged(&pool, it).len()));
    assert_eq!(lengths[0], 1);
    assert!(lengths[1..].iter().all(|it| (5..=6).contains(it)), "{lengths:?}");
}

/// SHA7.
#[test]
fn hidden_steps_are_one_line_at_the_version_that_names_the_array_and_a_rewrite_keeps_the_log() {
    let mut pool = Pool::new(3);
    let empty_bytes = pool.directory.footprint_bytes();
    let (mut lines, mut array) = (Vec::new(), ArrayId(0));
    for (replace, length) in [(false, 10), (true, 20)] {
        array = pool.create(spec(".staging/a", &[length]));
        (0..MAX_LOGGED_COMMITS + 5).for_each(|_| _ = pool.write(array, 0..length));
        assert_eq!(logged(&pool, array), []);
        let names = vec![(".staging/a".into(), "a".into())];
        pool.edit(1, Edit::Rename { names, replace, inherit: true }).unwrap();
        lines.insert(0, (pool.version(), length));
        pool.restore();
        let History { commits, forgotten } = history_for(&pool, 1, array).unwrap();
        assert_eq!(Vec::from_iter(commits.iter().map(|it| (it.version, it.bytes))), lines);
        assert_eq!(forgotten, Version(0));
    }
    pool.write(array, 0..3);
    assert_eq!(logged(&pool, array), [3, 20, 10].map(|bytes| (CommitKind::Write, bytes)));
    pool.catalog(1, CatalogChange::Delete { name: "a".into() }).unwrap();
    pool.collect(&[]);
    assert_eq!(pool.directory.footprint_bytes(), empty_bytes);
}
