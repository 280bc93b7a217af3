//! A revision happens in one entry with its commit, or refuses it.

use std::alloc::{GlobalAlloc, System};
use std::cell::Cell;

use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::pool::*;

const PIECES: u64 = 10_000;

fn revised(revision: Revision) -> Box<Revised> {
    Revised { revision, fresh_id: ArrayId(u64::MAX) }.into()
}

/// Puts "new" in the place of "old", and changes the attributes of "a".
fn replacement() -> Revision {
    let edit =
        AttrsEdit { places: vec![("a".into(), 1)], old: String::new(), new: "\"k\":1".into() };
    Revision {
        names: vec![("new".into(), "old".into())],
        deleted: vec!["old".into()],
        attrs: vec![edit],
        receipt: Some(spec("receipt", &[0])),
        ..Revision::default()
    }
}

fn scene() -> (Pool, ArrayId) {
    let mut pool = Pool::new(5);
    let [a, ..] = ["a", "new", "old"].map(|name| pool.create(spec(name, &[PIECES])));
    (pool, a)
}

/// Each array's name, length and attributes.
fn listed(pool: &Pool) -> String {
    let listing = ArrayListing { with_attrs: true, ..ArrayListing::default() };
    let Ok(Answer::Arrays(page)) = pool.directory.query(&Query::Arrays(listing)) else { panic!() };
    let show = |ArrayInfo { spec, .. }| format!("{} {} {};", spec.name, spec.rows(), spec.attrs);
    page.items.into_iter().map(show).collect()
}

#[test]
fn rows_names_and_attributes_appear_together_and_once() {
    let (mut pool, a) = scene();
    let commit = pool.append_record(a, 3);
    let command = Command::CommitRevised { commit, revised: revised(replacement()) };
    let first = pool.must(command.clone());
    assert_eq!(pool.must(command), first);
    assert_eq!(listed(&pool), "a 10003 {\"k\":1};old 10000 {};receipt 0 {};");
    let again = Revision { receipt: replacement().receipt, ..Revision::default() };
    let commit = pool.append_record(a, 3);
    let repeat = pool.apply(Command::CommitRevised { commit, revised: revised(again) });
    assert!(matches!(repeat, Err(Error::AlreadyExists(_))));
    pool.restore();
}

#[test]
fn each_condition_refuses_the_whole_commit_and_only_when_it_fails() {
    let changes: [fn(&mut Pool, ArrayId) -> Result<ArrayId>; 5] = [
        |pool, a| {
            pool.write(a, 0..5);
            Ok(a)
        },
        |pool, a| {
            let append = Command::Commit(pool.append_record(a, 1));
            pool.apply(append).map(|_| a)
        },
        |pool, _| pool.catalog(1, CatalogChange::Truncate { lengths: vec![("a".into(), 9)] }),
        |pool, _| {
            let (name, mode) = ("a".into(), Some(0o660));
            pool.catalog(1, CatalogChange::SetAccess { name, owner: None, group: None, mode })
        },
        |pool, _| pool.catalog(1, CatalogChange::Create { spec: spec("a/b", &[1]), mode: 0 }),
    ];
    let refused_by: [&[usize]; 6] = [&[0, 1, 2], &[1, 2], &[2], &[3], &[4], &[4]];
    for (condition, refused_by) in refused_by.into_iter().enumerate() {
        for (number, change) in changes.into_iter().enumerate() {
            let (mut pool, id) = scene();
            let since = |which| Some(pool.version()).filter(|_| which == condition);
            let (bytes, length, truncation, entry) = (since(0), since(1), since(2), since(3));
            let revision = Revision {
                expected: vec![Expected {
                    id,
                    bytes,
                    length,
                    truncation,
                    entry,
                    ..Default::default()
                }],
                complete: Vec::from_iter(since(4).map(|version| ("a".into(), version))),
                absent: Vec::from_iter(since(5).map(|_| "a/b".into())),
                ..replacement()
            };
            change(&mut pool, id).expect("it is valid");
            let (before, commit) = (listed(&pool), pool.append_record(id, 3));
            let applied = pool.apply(Command::CommitRevised { commit, revised: revised(revision) });
            let is_refused = matches!(applied, Err(Error::Refused(_)));
            assert_eq!(is_refused, refused_by.contains(&number), "{condition}, {number}");
            assert_eq!(listed(&pool) == before, is_refused);
        }
    }
}

#[test]
fn a_strangers_array_refuses_nothing_and_a_stranger_edits_nothing() {
    let (mut pool, _) = scene();
    pool.catalog(2, CatalogChange::Create { spec: spec("d/x", &[1]), mode: 0o666 }).expect("free");
    let revision = Revision { complete: vec![("d".into(), Version(0))], ..replacement() };
    let access = vec![AccessEdit { name: "a".into(), owner: None, group: None, mode: Some(0o666) }];
    let Revision { names, deleted, attrs, .. } = replacement();
    for edit in [
        Revision { names, ..Revision::default() },
        Revision { deleted, ..Revision::default() },
        Revision { attrs, ..Revision::default() },
        Revision { access, ..Revision::default() },
    ] {
        assert!(matches!(pool.catalog(2, edit.into()), Err(Error::PermissionDenied(_))));
    }
    assert!(pool.catalog(1, revision.into()).is_ok());
}

#[test]
fn a_large_batch_with_edits_is_paid_for_and_appears_in_one_entry() {
    let (mut pool, a) = scene();
    let (txn, since) = (pool.open_batch(4), pool.version());
    pool.stage(txn, a, 0, 1, PIECES);
    pool.allowances.clear();
    pool.log(Command::PublishRevised { txn, revised: revised(replacement()) }).expect("it holds");
    assert!(pool.allowances.last().is_some_and(|&steps| steps > 60 * PIECES));
    assert!(pool.changed(a, 0..PIECES, since));
    assert_eq!(listed(&pool), "a 10000 {\"k\":1};old 10000 {};receipt 0 {};");
    pool.restore();
}

#[test]
fn a_condition_waits_for_a_batch_that_is_half_published() {
    let (mut pool, id) = scene();
    let (batch, bytes) = (pool.open_batch(4), Some(pool.version()));
    pool.stage(batch, id, 0, 1, PIECES);
    assert_eq!(pool.log(Command::Publish { txn: batch }), Ok(Applied::Busy));
    let expected = vec![Expected { id, bytes, ..Expected::default() }];
    let revision = Revision { expected, ..replacement() };
    assert!(matches!(pool.catalog(1, revision.into()), Err(Error::Refused(_))));
}

/// Adds up what each thread allocates.
struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

thread_local! {
    static ALLOCATED_BYTES: Cell<usize> = const { Cell::new(0) };
}

// SAFETY: the system's allocator does the work.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: std::alloc::Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get().wrapping_add(layout.size()));
        // SAFETY: the caller's promise.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, address: *mut u8, layout: std::alloc::Layout) {
        // SAFETY: the caller's promise.
        unsafe { System.dealloc(address, layout) }
    }
}

/// A node maps each large allocation anew, so a gigabyte of them takes it seconds.
#[test]
fn a_revision_that_is_turned_down_builds_none_of_its_texts() {
    let (mut pool, _) = scene();
    let (places, new) = (vec![("a".into(), 1); 1000], " ".repeat(1 << 19));
    let attrs = vec![AttrsEdit { places, old: String::new(), new }];
    let before = ALLOCATED_BYTES.get();
    assert!(pool.catalog(1, Revision { attrs, ..Revision::default() }.into()).is_err());
    assert!(ALLOCATED_BYTES.get() - before < 32 << 20);
}
