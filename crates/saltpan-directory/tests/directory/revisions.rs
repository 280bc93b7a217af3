//! A revision happens in one entry with its commit, or refuses it.

use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::memory::ALLOCATED_BYTES;
use crate::pool::*;

const PIECES: u64 = 10_000;

fn revised(revision: Revision) -> Box<Revised> {
    Revised { revision, fresh_id: ArrayId(1 << 40) }.into()
}

/// Puts "new" in the place of "old", and changes the attributes of "a".
fn replacement() -> Revision {
    Revision::of([
        Edit::Delete { name: "old".into(), recursive: false },
        Edit::rename("new", "old"),
        Edit::SetAttrs { name: "a".into(), attrs: "{\"k\":1}".into(), replacing: None },
        receipt(),
    ])
}

fn receipt() -> Edit {
    Edit::CreateArray { spec: spec("receipt", &[0]), mode: Some(0o600) }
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

/// KN4.
#[test]
fn every_kind_of_change_is_refused_by_its_condition() {
    let name = || String::from("kept");
    let changes = [
        CatalogChange::CreateSnapshot { name: "new".into(), prefix: "a".into() },
        CatalogChange::DeleteSnapshot { name: name(), unchanged_since: None },
        CatalogChange::Purge { name: "a".into(), unchanged_since: None },
        CatalogChange::SetQuota { uid: 1, bytes: Some(1) },
        CatalogChange::Truncate { lengths: vec![("a".into(), 1)] },
        CatalogChange::Delete { name: "a".into() },
    ];
    for change in changes {
        let (mut pool, _) = scene();
        let snapshot = CatalogChange::CreateSnapshot { name: name(), prefix: "a".into() };
        pool.catalog(1, snapshot).expect("the name is free");
        let stale = pool.directory.version();
        let record = pool.create(spec("record", &[1]));
        let current = pool.directory.version();
        let mut command_at = |version| {
            let expected =
                vec![Expected { id: record, entry: Some(version), ..Expected::default() }];
            let (txn, user, change) = (pool.txn(0), user(0), change.clone());
            Command::CatalogIf { txn, user, change, fresh_id: ArrayId(1 << 40), expected }
        };
        let (late, control) = (command_at(stale), command_at(current));
        let before = (listed(&pool), pool.directory.query(&Query::Snapshots { after: None }));
        let refusal = pool.apply(late).expect_err("its condition does not hold");
        assert_eq!(refusal.reason, Some(Reason::Conflict(Conflict::Changed)), "{change:?}");
        assert_eq!(
            (listed(&pool), pool.directory.query(&Query::Snapshots { after: None })),
            before
        );
        assert_eq!(pool.must(control.clone()), Applied::Done);
        pool.catalog(1, CatalogChange::Delete { name: "record".into() }).expect("it exists");
        assert_eq!(pool.must(control), Applied::Done, "a repeat gets the first answer");
    }
}

#[test]
fn rows_names_and_attributes_appear_together_and_once() {
    let (mut pool, a) = scene();
    let commit = pool.append_record(a, 3);
    let command = Command::CommitRevised { commit, revised: revised(replacement()) };
    let first = pool.must(command.clone());
    assert_eq!(pool.must(command), first);
    assert_eq!(listed(&pool), "a 10003 {\"k\":1};old 10000 {};receipt 0 {};");
    let again = Revision::of([receipt()]);
    let commit = pool.append_record(a, 3);
    let repeat = pool.apply(Command::CommitRevised { commit, revised: revised(again) });
    assert!(matches!(repeat, Err(Error { kind: ErrorKind::AlreadyExists, .. })));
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
        |pool, _| pool.catalog(1, CatalogChange::Create { spec: spec("d/b", &[1]), mode: 0 }),
    ];
    let refused_by: [&[usize]; 6] = [&[0, 1, 2], &[1, 2], &[2], &[3], &[4], &[4]];
    for (condition, refused_by) in refused_by.into_iter().enumerate() {
        for (number, change) in changes.into_iter().enumerate() {
            let (mut pool, id) = scene();
            let group = pool.create_group("d");
            let since = |which| Some(pool.version()).filter(|_| which == condition);
            let (bytes, length, truncation, entry) = (since(0), since(1), since(2), since(3));
            let revision = Revision {
                expected: vec![
                    Expected { id, bytes, length, truncation, entry, ..Default::default() },
                    Expected { id: group, names: since(4), ..Default::default() },
                ],
                absent: Vec::from_iter(since(5).map(|_| "d/b".into())),
                ..replacement()
            };
            change(&mut pool, id).expect("it is valid");
            let (before, commit) = (listed(&pool), pool.append_record(id, 3));
            let applied = pool.apply(Command::CommitRevised { commit, revised: revised(revision) });
            let is_refused = conflict_in(&applied).is_some();
            assert_eq!(is_refused, refused_by.contains(&number), "{condition}, {number}");
            assert_eq!(listed(&pool) == before, is_refused);
        }
    }
}

#[test]
fn a_stranger_edits_nothing_and_adds_nothing_to_a_group() {
    let (mut pool, _) = scene();
    pool.create_group("d");
    let (name, mode) = (String::from("a"), Some(0o666));
    let others = [
        Edit::SetAccess { name: name.clone(), owner: None, group: None, mode },
        Edit::SetDims { name, dims: None },
        Edit::CreateArray { spec: spec("d/x", &[1]), mode },
    ];
    for edit in replacement().edits.into_iter().take(3).chain(others) {
        assert!(matches!(pool.edit(2, edit), Err(Error { kind: ErrorKind::PermissionDenied, .. })));
    }
    assert!(pool.catalog(1, replacement().into()).is_ok());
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
    assert_eq!(conflict_in(&pool.catalog(1, revision.into())), Some(Conflict::Written));
}

/// A node maps each large allocation anew, so a gigabyte of them takes it seconds.
#[test]
fn a_revision_copies_none_of_the_texts_that_it_leaves_as_they_are() {
    let (mut pool, _) = scene();
    let (name, attrs) = (String::from("a"), " ".repeat(1 << 20));
    pool.edit(1, Edit::SetAttrs { name: name.clone(), attrs, replacing: None }).expect("it fits");
    let chmod = Edit::SetAccess { name, owner: None, group: None, mode: Some(0o640) };
    let edits = [chmod, Edit::rename("a", "b"), Edit::rename("b", "a")].into_iter().cycle();
    let revision = Revision::of(edits.take(999).chain([Edit::rename("missing", "c")]));
    let before = ALLOCATED_BYTES.get();
    assert!(matches!(
        pool.catalog(1, revision.into()),
        Err(Error { kind: ErrorKind::NotFound, reason: None, .. })
    ));
    assert!(ALLOCATED_BYTES.get() - before < 32 << 20);
}
