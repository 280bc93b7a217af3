//! Who may share an array's bytes, who pays for them, and that rewrites keep them shared.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use proptest::prelude::*;
use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::pool::*;

const MIB: u64 = 1 << 20;

fn create_as(pool: &mut Pool, uid: u32, name: &str, bytes: u64) -> ArrayId {
    let create = CatalogChange::Create { spec: spec(name, &[bytes]), mode: 0o644 };
    pool.catalog(uid, create).expect("the name is free")
}

fn reflink(source: ArrayId, version: Version, name: &str, bytes: u64) -> CatalogChange {
    CatalogChange::Reflink { source, version, name: name.into(), bytes: 0..bytes }
}

fn clone_as(pool: &mut Pool, uid: u32, source: ArrayId, name: &str, bytes: u64) -> Result<ArrayId> {
    let (version, id) = (pool.version(), create_as(pool, uid, name, bytes));
    pool.catalog(uid, reflink(source, version, name, bytes)).map(|_| id)
}

/// A commit of one extent that has each of these ranges in turn.
fn commit_of(pool: &mut Pool, uid: u32, ranges: &[(ArrayId, Range<u64>)]) -> Command {
    let txn = pool.txn(0);
    let declared =
        Vec::from_iter(ranges.iter().map(|(array, bytes)| update(*array, bytes.clone())));
    pool.must(Command::Lock(LockRequest {
        may_wait: false,
        despite_drain: false,
        txn,
        user: user(uid),
        owner: LockOwner { pid: 7, thread: txn.sequence },
        ranges: declared.as_slice().into(),
        batch: None,
    }));
    let len = |bytes: &Range<u64>| bytes.end - bytes.start;
    let extent = pool.extent(txn, ranges.iter().map(|it| len(&it.1)).sum(), 1, &[0, 1, 2]);
    let mut offset = 0;
    let writes = ranges.iter().map(|(array, bytes)| {
        let pieces = vec![piece(bytes.clone(), &extent, offset)];
        offset += len(bytes);
        ArrayWrite { array: *array, appended_rows: None, pieces, tiles: vec![] }
    });
    let writes = writes.collect();
    Command::Commit(Commit { user: user(uid), writes, ..pool.record(txn, ranges[0].0, 0, &extent) })
}

fn write_as(pool: &mut Pool, uid: u32, array: ArrayId, bytes: Range<u64>) -> Result<()> {
    let commit = commit_of(pool, uid, &[(array, bytes)]);
    pool.apply(commit).map(|applied| assert!(matches!(applied, Applied::Committed(_))))
}

fn delete(pool: &mut Pool, name: &str) {
    pool.catalog(0, CatalogChange::Delete { name: name.into() }).expect("it exists");
    pool.collect(&[]);
}

fn set_quota(pool: &mut Pool, uid: u32, bytes: u64) {
    pool.catalog(0, CatalogChange::SetQuota { uid, bytes: Some(bytes) }).expect("it may");
}

/// What a user pays for, and what their clones have for nothing.
fn bytes_of(pool: &Pool, uid: u32) -> (u64, u64) {
    pool.status().users.get(&uid).map_or((0, 0), |it| (it.stored_bytes, it.shared_bytes))
}

fn is_refused<T>(result: Result<T>, kind: &ErrorKind) -> bool {
    result.is_err_and(|error| error.kind == *kind)
}

/// User 1 has 1,000 bytes that anyone may read.
fn with_source() -> (Pool, ArrayId) {
    let mut pool = Pool::new(3);
    let source = create_as(&mut pool, 1, "source", 1000);
    pool.write(source, 0..1000);
    (pool, source)
}

#[test]
fn a_clone_costs_what_it_writes_and_what_only_clones_keep() {
    let (mut pool, source) = with_source();
    set_quota(&mut pool, 7, 150);
    let clone = clone_as(&mut pool, 7, source, "clone", 1000).unwrap();
    assert_eq!([1, 7].map(|uid| bytes_of(&pool, uid)), [(1000, 0), (0, 1000)]);
    write_as(&mut pool, 7, clone, 0..100).unwrap();
    assert!(is_refused(write_as(&mut pool, 7, clone, 100..200), &ErrorKind::NoSpace));
    write_as(&mut pool, 7, clone, 0..100).expect("that adds nothing");
    assert_eq!(bytes_of(&pool, 7), (100, 900));

    // The source's owner is never stopped for it.
    pool.write(source, 700..1000);
    pool.restore();
    assert_eq!([1, 7].map(|uid| bytes_of(&pool, uid)), [(1000, 0), (400, 600)]);
    assert!(is_refused(clone_as(&mut pool, 7, source, "more", 1000), &ErrorKind::NoSpace));
    delete(&mut pool, "source");
    assert_eq!([1, 7].map(|uid| bytes_of(&pool, uid)), [(0, 0), (1000, 0)]);
    write_as(&mut pool, 7, clone, 500..1000).expect("nor does that");
    ["clone", "more"].into_iter().for_each(|name| delete(&mut pool, name));
    assert_eq!((pool.status().extents, pool.directory.footprint_bytes()), (0, 0));
}

#[test]
fn any_number_share_and_each_user_pays_once() {
    let (mut pool, source) = with_source();
    let mut last = [source; 2];
    for number in 0..300 {
        let source = &mut last[number as usize % 2];
        *source = clone_as(&mut pool, 7 + number % 2, *source, &number.to_string(), 1000).unwrap();
    }
    assert_eq!([7, 8].map(|uid| bytes_of(&pool, uid)), [(0, 150_000); 2]);
    for name in ["source", "0", "1"] {
        delete(&mut pool, name);
        assert_eq!([7, 8].map(|uid| bytes_of(&pool, uid).0), [1000; 2]);
    }
    pool.restore();
    assert_eq!(pool.status().extents, 1);
}

#[test]
fn a_clone_is_free_while_what_replaced_its_source_has_the_bytes() {
    let (mut pool, source) = with_source();
    set_quota(&mut pool, 7, 10);
    clone_as(&mut pool, 7, source, "before", 1000).unwrap();
    let restored = clone_as(&mut pool, 1, source, "restored", 1000).unwrap();
    delete(&mut pool, "source");
    assert_eq!([1, 7].map(|uid| bytes_of(&pool, uid)), [(1000, 0), (0, 1000)]);
    delete(&mut pool, "before");
    write_as(&mut pool, 1, restored, 0..400).unwrap();
    clone_as(&mut pool, 7, restored, "after", 1000).unwrap();
    pool.restore();
    assert_eq!(bytes_of(&pool, 7), (0, 1000));
    write_as(&mut pool, 1, restored, 900..1000).unwrap();
    assert_eq!(bytes_of(&pool, 7), (100, 900));
}

#[test]
fn a_clone_of_a_clone_is_free_while_that_has_the_bytes_but_no_two_keep_each_other() {
    let (mut pool, source) = with_source();
    let first = clone_as(&mut pool, 7, source, "first", 1000).unwrap();
    delete(&mut pool, "source");
    set_quota(&mut pool, 8, 10);
    let second = clone_as(&mut pool, 8, first, "second", 1000).unwrap();
    assert_eq!([7, 8].map(|uid| bytes_of(&pool, uid)), [(1000, 0), (0, 1000)]);
    set_quota(&mut pool, 1, 10);
    assert!(is_refused(clone_as(&mut pool, 1, second, "back", 1000), &ErrorKind::NoSpace));
    delete(&mut pool, "first");
    assert_eq!(bytes_of(&pool, 8), (1000, 0));
}

#[test]
fn over_their_quota_a_user_overwrites_just_what_they_pay_for() {
    let (mut pool, source) = with_source();
    set_quota(&mut pool, 7, 200);
    let clone = clone_as(&mut pool, 7, source, "clone", 1000).unwrap();
    pool.write(source, 0..500);
    for bytes in [500..600, 499..501] {
        assert!(is_refused(write_as(&mut pool, 7, clone, bytes), &ErrorKind::NoSpace));
    }
    write_as(&mut pool, 7, clone, 0..100).unwrap();
    assert_eq!(bytes_of(&pool, 7).0, 600, "what both have overwritten is still in its extent");
    assert!(is_refused(write_as(&mut pool, 7, clone, 0..501), &ErrorKind::NoSpace));
    write_as(&mut pool, 7, clone, 0..500).unwrap();
}

#[test]
fn what_one_transaction_wrote_to_other_arrays_does_not_pay_for_a_clone() {
    let mut pool = Pool::new(3);
    let [u, v] = ["u", "v"].map(|name| create_as(&mut pool, 1, name, 1000));
    let both = commit_of(&mut pool, 1, &[(u, 0..1000), (v, 0..1000)]);
    pool.must(both);
    pool.write(u, 0..400);
    clone_as(&mut pool, 7, u, "clone", 1000).unwrap();
    pool.write(v, 0..100);
    pool.collect(&[]);
    assert_eq!(bytes_of(&pool, 7), (0, 1000));
    pool.write(u, 500..1000);
    assert_eq!(bytes_of(&pool, 7), (500, 500));
}

#[test]
fn a_users_own_clones_are_no_way_round_their_quota() {
    let (mut pool, source) = with_source();
    set_quota(&mut pool, 1, 1500);
    let [first, second] = ["1", "2"].map(|it| clone_as(&mut pool, 1, source, it, 1000).unwrap());
    assert!(is_refused(write_as(&mut pool, 1, source, 0..1000), &ErrorKind::NoSpace));
    delete(&mut pool, "source");
    for clone in [first, second] {
        assert!(is_refused(write_as(&mut pool, 1, clone, 0..1000), &ErrorKind::NoSpace));
    }
    delete(&mut pool, "1");
    write_as(&mut pool, 1, second, 0..1000).unwrap();
}

#[test]
fn nor_is_deleting_their_sources_faster_than_they_are_collected() {
    let (mut pool, source) = with_source();
    set_quota(&mut pool, 1, 1500);
    clone_as(&mut pool, 1, source, "first", 1000).unwrap();
    pool.catalog(1, CatalogChange::Delete { name: "source".into() }).unwrap();
    let source = create_as(&mut pool, 1, "source", 1000);
    pool.write(source, 0..1000);
    create_as(&mut pool, 1, "second", 1000);
    let (txn, change) = (pool.txn(0), reflink(source, pool.version(), "second", 1000));
    let again = Command::Catalog { txn, user: user(1), change, fresh_id: ArrayId(0) };
    assert!(matches!(pool.log(again.clone()), Ok(Applied::AwaitsCollection(_))));
    pool.collect(&[]);
    assert!(is_refused(pool.log(again), &ErrorKind::NoSpace));
}

#[test]
fn a_clone_that_is_overwritten_in_bulk_is_charged_at_once() {
    let mut pool = Pool::new(3);
    let source = create_as(&mut pool, 1, "source", 1000);
    (0..500).for_each(|at| _ = pool.write(source, 2 * at..2 * at + 2));
    let clone = clone_as(&mut pool, 7, source, "clone", 1000).unwrap();
    write_as(&mut pool, 7, clone, 0..800).unwrap();
    assert_eq!(bytes_of(&pool, 7), (800, 200));
    pool.restore();
    pool.collect(&[]);
    assert_eq!(bytes_of(&pool, 7), (800, 200));
}

#[test]
fn a_byte_of_a_clone_that_keeps_a_whole_extent_costs_its_owner_that_extent() {
    let mut pool = Pool::new(3);
    let source = create_as(&mut pool, 1, "source", MIB);
    pool.write(source, 0..MIB);
    let clone = clone_as(&mut pool, 7, source, "clone", MIB).unwrap();
    write_as(&mut pool, 7, clone, 1..MIB).unwrap();
    let snapshot = CatalogChange::CreateSnapshot { name: "kept".into(), prefix: "clone".into() };
    pool.catalog(7, snapshot).unwrap();
    write_as(&mut pool, 7, clone, 0..1).unwrap();
    pool.write(source, 1..MIB);
    pool.collect(&[]);
    let old_bytes = [1, 7].map(|uid| pool.status().users[&uid].old_version_bytes);
    assert_eq!(old_bytes, [0, 1 + MIB - 4]);
}

#[test]
fn only_what_a_user_may_read_is_shared_with_them() {
    let (mut pool, source) = with_source();
    let chmod = |pool: &mut Pool, mode| {
        let (name, mode) = ("source".into(), Some(mode));
        pool.catalog(1, CatalogChange::SetAccess { name, owner: None, group: None, mode }).unwrap();
    };
    let clone = clone_as(&mut pool, 7, source, "clone", 1000).unwrap();
    let is_denied = |pool: &mut Pool, version| {
        let bytes = 0..1000;
        let arrays = [(source, version); 2];
        let answer = pool.directory.query(&Query::Shared { user: user(7), arrays, bytes });
        let result = pool.catalog(7, reflink(source, version, "clone", 1000));
        assert_eq!(answer, Ok(Answer::Shared(result.is_ok())));
        is_refused(result, &ErrorKind::PermissionDenied)
    };
    chmod(&mut pool, 0o600);
    pool.write(source, 0..1000);
    let secret = pool.version();
    assert!(is_denied(&mut pool, secret));
    pool.write(source, 0..1000);
    chmod(&mut pool, 0o644);
    let open = pool.version();
    assert!(is_denied(&mut pool, secret) && !is_denied(&mut pool, open));
    pool.catalog(1, CatalogChange::Purge { name: "source".into(), unchanged_since: None }).unwrap();
    let last = pool.version();
    assert!(is_denied(&mut pool, open) && !is_denied(&mut pool, last));
    pool.catalog(1, CatalogChange::Delete { name: "source".into() }).unwrap();
    assert!(is_denied(&mut pool, last));
    pool.collect(&[]);
    assert_eq!(pool.map(clone, pool.version(), 0..1000).unwrap().len(), 1);
}

#[test]
fn a_rewrite_takes_along_the_clones_that_have_the_same_bytes() {
    let mut pool = Pool::new(3);
    let source = create_as(&mut pool, 1, "source", 1000);
    (0..100).for_each(|at| _ = pool.write(source, 10 * at..10 * at + 10));
    let [same, other] = [7, 8].map(|it| clone_as(&mut pool, it, source, &it.to_string(), 1000));
    let (same, other) = (same.unwrap(), other.unwrap());
    write_as(&mut pool, 8, other, 995..996).unwrap();
    let (read_at, before) = (pool.version(), pool.map(other, pool.version(), 0..1000).unwrap());
    let hole = |bytes| Piece { bytes, source: Source::Hole };
    let (remap, _) = pool.remap(source, read_at, &[hole(0..1000)]);
    pool.must(remap);
    pool.collect(&[]);
    pool.restore();
    let map = |array| pool.map(array, pool.version(), 0..1000).unwrap();
    assert_eq!((map(source).len(), map(same), map(other)), (1, map(source), before));
    assert_eq!([1, 7, 8].map(|uid| bytes_of(&pool, uid)), [(1000, 0), (0, 1000), (1000, 0)]);
}

#[test]
fn but_not_for_bytes_that_were_written_while_it_read() {
    let (mut pool, source) = with_source();
    let read_at = pool.version();
    pool.write(source, 0..1000);
    let clone = clone_as(&mut pool, 7, source, "clone", 1000).unwrap();
    let before = pool.map(clone, pool.version(), 0..1000).unwrap();
    let (remap, _) = pool.remap(source, read_at, &[Piece { bytes: 0..1000, source: Source::Hole }]);
    pool.must(remap);
    assert_eq!(pool.map(clone, pool.version(), 0..1000).unwrap(), before);
}

const LEN: u64 = 24;

#[derive(Clone, Debug)]
enum Step {
    Write(usize, Range<u64>),
    Clone(usize, u32),
    Delete(usize),
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let write = (0..9usize, 0..LEN, 1..LEN);
    let write = write.prop_map(|(at, start, len)| Step::Write(at, start..LEN.min(start + len)));
    let clone = (0..9usize, 2..4u32).prop_map(|(at, uid)| Step::Clone(at, uid));
    prop::collection::vec(
        prop_oneof![5 => write, 3 => clone, 1 => (0..9usize).prop_map(Step::Delete)],
        1..40,
    )
}

/// An array, and for each byte the write that made it: which array's, and which step.
struct Modelled {
    id: ArrayId,
    name: String,
    uid: u32,
    source: Option<ArrayId>,
    writes: Vec<Option<(ArrayId, usize)>>,
}

/// The bytes that a user's arrays have written, or keep although neither their writers, those writers'
/// owners nor their sources do.
fn least_due(arrays: &[Modelled], uid: u32, writers: &BTreeMap<ArrayId, u32>) -> u64 {
    let own = arrays.iter().filter(|it| it.uid == uid);
    let bytes = own.flat_map(|it| it.writes.iter().enumerate().map(move |byte| (it, byte)));
    let due = bytes.filter_map(|(array, (at, &write))| {
        let writer = writers[&write?.0];
        let mut others = arrays.iter().filter(|it| it.writes[at] == write);
        let is_kept = others.any(|it| it.uid == writer || Some(it.id) == array.source);
        (writer == uid || !is_kept).then_some((at, write))
    });
    BTreeSet::from_iter(due).len() as u64
}

proptest! {
    /// User 1 makes no clone, and a second pool has only their writes.
    #[test]
    fn nobody_pays_too_little_or_for_the_clones_of_others(steps in steps()) {
        let (mut pool, mut alone) = (Pool::new(3), Pool::new(3));
        let [id, alone_id] = [&mut pool, &mut alone].map(|it| create_as(it, 1, "first", LEN));
        let writes = vec![None; LEN as usize];
        let mut arrays = vec![Modelled { id, name: "first".into(), uid: 1, source: None, writes }];
        let mut writers = BTreeMap::from([(id, 1)]);
        for (number, step) in steps.into_iter().enumerate() {
            let count = arrays.len();
            match step {
                _ if count == 0 => break,
                Step::Write(at, bytes) => {
                    let array = &mut arrays[at % count];
                    write_as(&mut pool, array.uid, array.id, bytes.clone()).unwrap();
                    if array.uid == 1 {
                        write_as(&mut alone, 1, alone_id, bytes.clone()).unwrap();
                    }
                    bytes.for_each(|at| array.writes[at as usize] = Some((array.id, number)));
                }
                Step::Clone(at, uid) => {
                    let (source, name) = (&arrays[at % count], number.to_string());
                    let id = clone_as(&mut pool, uid, source.id, &name, LEN).unwrap();
                    let (writes, source) = (source.writes.clone(), Some(source.id));
                    arrays.push(Modelled { id, name, uid, source, writes });
                    writers.insert(id, uid);
                }
                Step::Delete(at) => {
                    let array = arrays.remove(at % count);
                    delete(&mut pool, &array.name);
                    if array.uid == 1 {
                        delete(&mut alone, &array.name);
                    }
                }
            }
            [&mut pool, &mut alone].into_iter().for_each(|it| it.collect(&[]));
            pool.restore();
            prop_assert_eq!(pool.status().users.get(&1).cloned(), alone.status().users.get(&1).cloned());
            for uid in [2, 3] {
                let own = arrays.iter().filter(|it| it.uid == uid);
                let written = own.flat_map(|it| it.writes.iter().flatten()).count() as u64;
                let (paid, shared) = bytes_of(&pool, uid);
                prop_assert!(paid >= least_due(&arrays, uid, &writers) && paid + shared == written);
            }
            let all = arrays.iter().flat_map(|it| it.writes.iter().enumerate());
            let distinct = BTreeSet::from_iter(all.filter(|it| it.1.is_some())).len() as u64;
            prop_assert!((1..4).map(|uid| bytes_of(&pool, uid).0).sum::<u64>() >= distinct);
        }
        arrays.iter().for_each(|it| delete(&mut pool, &it.name));
        prop_assert_eq!((pool.directory.footprint_bytes(), pool.status().users.len()), (0, 0));
    }
}
