//! A batch that moves a hidden array's bytes into a visible one, against a plain vector.

use std::collections::BTreeSet;

use proptest::prelude::*;
use saltpan_proto::directory::*;
use saltpan_proto::{Result, *};

use crate::leader::Leader;
use crate::overlays::{has_overlay, small_and_stuck};
use crate::pool::*;
use crate::tiles::{read, write_tile};

const FINISH: Command = Command::Maintenance(Maintenance::FinishBatches { uid: 1 });
const RECEIPT: &str = ".staging/import-receipt";

type Change = fn(&mut Pool, ArrayId);
type Places = Vec<Option<(SeriesId, u64)>>;

fn hidden(pool: &mut Pool, shape: &[u64]) -> ArrayId {
    pool.create(spec(&format!(".staging/import-{}", pool.version().0), shape))
}

fn rows(count: u64) -> Index {
    index(0..count)
}

/// A batch that holds the lock on a range, and has staged nothing.
fn batch_locking(pool: &mut Pool, array: ArrayId, index: Index) -> TxnId {
    let batch = pool.open_batch(0);
    lock_for(pool, batch, array, index);
    batch
}

fn lock_for(pool: &mut Pool, batch: TxnId, array: ArrayId, index: Index) {
    let txn = pool.lock_part(batch, 1, &[Declared { array, intent: Intent::Write(index) }]);
    let empty = ArrayWrite { array, appended_rows: None, pieces: vec![], tiles: vec![] };
    let incarnations = pool.incarnations();
    let nothing = Commit {
        txn,
        user: user(1),
        writes: vec![empty],
        series: vec![],
        incarnations,
        lengths: vec![],
    };
    pool.must(stage_command(batch, nothing));
}

fn moving(source: ArrayId, target: ArrayId) -> Revision {
    Revision {
        moved_bytes: vec![MovedBytes { source, target, appended_at: None }],
        ..Revision::default()
    }
}

fn unless_overwritten(source: ArrayId, target: ArrayId, since: Version) -> Revision {
    let expected = vec![Expected { id: target, overwrite: Some(since), ..Expected::default() }];
    let edits = vec![Edit::CreateArray { spec: spec(RECEIPT, &[0]), mode: Some(0o600) }];
    Revision { expected, edits, ..moving(source, target) }
}

fn publish(txn: TxnId, revision: Revision) -> Command {
    Command::PublishRevised {
        txn,
        revised: Revised { revision, fresh_id: ArrayId(1 << 40) }.into(),
    }
}

fn try_to_move(pool: &mut Pool, revision: Revision, locked_rows: u64) -> Result<Applied> {
    let batch = batch_locking(pool, revision.moved_bytes[0].target, rows(locked_rows));
    pool.apply(publish(batch, revision))
}

/// What a reader sees, who takes the map's version from its begin as a node does.
fn seen(pool: &Pool, array: ArrayId, at: Option<Version>) -> Places {
    let begun = pool.begin(array, Index::default(), at).expect("it can be read");
    let bytes = 0..begun.ranges[0].array.spec.bytes();
    let places = read(pool, array, begun.map_versions[0], bytes).expect("it has that version");
    // An overlay has these zeros in place of a hole.
    places.into_iter().map(|place| place.filter(|it| it.0 != SeriesId::ZEROS)).collect()
}

fn exists(pool: &Pool, array: ArrayId) -> bool {
    pool.begin(array, rows(0), None).is_ok()
}

fn has_receipt(pool: &Pool) -> bool {
    pool.directory.query(&Query::Array { name: RECEIPT.into() }).is_ok()
}

fn is_refused(applied: &Result<Applied>) -> bool {
    matches!(applied.clone(), Err(Error { kind: ErrorKind::Refused, .. }))
}

/// A box of a field of up to 20 x 5 x 6 bytes, and whether it is written as a hole.
fn any_write() -> impl Strategy<Value = (Index, bool)> {
    let stretch = |length: i64| {
        let part = (0..length, 1..=length).prop_map(|(at, len)| Axis::range(at, at + len));
        prop_oneof![2 => part, 1 => Just(Axis::ALL)]
    };
    let index = [20, 5, 6].map(stretch).prop_map(|axes| Index(axes.into()));
    (index, prop::bool::weighted(0.2))
}

/// An array of 20 x 5 x 6 bytes or fewer rows, and the vector that it must match.
struct Field {
    id: ArrayId,
    places: Places,
}

impl Field {
    fn write(&mut self, pool: &mut Pool, (index, is_hole): &(Index, bool)) {
        let shape = [self.places.len() as u64 / 30, 5, 6];
        let selection = index.resolve(&shape, 1).expect("slices are clipped").0;
        if !selection.is_empty() {
            let id = write_tile(pool, self.id, index, 0..selection.len(), *is_hole);
            for (offset, at) in (0..).zip(selection.runs().flatten()) {
                self.places[at as usize] = (!is_hole).then_some((id, offset));
            }
        }
    }

    /// With `is_crossed`, it is written in rows first, and then beside another writer. So boxes that
    /// cross those rows go into its overlay.
    fn new(
        pool: &mut Pool,
        (id, row_count): (ArrayId, u64),
        is_crossed: bool,
        writes: &[(Index, bool)],
    ) -> Self {
        let mut field = Self { id, places: vec![None; row_count as usize * 30] };
        let mut other = None;
        if is_crossed {
            (0..row_count).for_each(|row| field.write(pool, &(index(row..row + 1), false)));
            let corner = Intent::Write(Index(vec![Axis::At(0); 3]));
            other = Some(pool.lock(2, &[Declared { array: id, intent: corner }]));
        }
        for (Index(axes), is_hole) in writes {
            let mut axes = axes.clone();
            if is_crossed {
                (axes[0], axes[1]) = (Axis::ALL, Axis::At(1 + field.places.len() as i64 % 4));
            }
            field.write(pool, &(Index(axes), *is_hole));
        }
        other.into_iter().for_each(|txn| pool.close(txn));
        field
    }
}

/// Logs a command with the least allowance that gets it anywhere, so that a batch takes many entries.
fn log_a_little(pool: &mut Pool, command: &Command) -> Result<Applied> {
    let allowances = std::iter::successors(Some(64), |it| Some(it + it / 4));
    let mut answers = allowances.map(|allowance| {
        let version = Version(pool.version().0 + 1);
        pool.directory.apply_within(version, command.clone(), allowance).0
    });
    answers.find(|it| *it != Ok(Applied::OverBudget)).expect("they do not end")
}

proptest! {
    #[test]
    fn every_version_matches_a_plain_vector_while_bytes_are_moved(
        old in prop::collection::vec(any_write(), 0..8),
        new in prop::collection::vec(any_write(), 0..12),
        source_rows in prop_oneof![Just(20u64), 1..20u64],
        (is_old_crossed, is_new_crossed, is_pinned) in any::<(bool, bool, bool)>(),
    ) {
        let mut pool = Pool::new(3);
        let id = pool.create(spec("a", &[20, 5, 6]));
        let target = Field::new(&mut pool, (id, 20), is_old_crossed, &old);
        let id = hidden(&mut pool, &[source_rows, 5, 6]);
        let source = Field::new(&mut pool, (id, source_rows), is_new_crossed, &new);
        let since = pool.version();
        let wanted = [&source.places[..], &target.places[source.places.len()..]].concat();
        let pins = [target.id, source.id].map(|array| Pin { array, version: since, uid: 1 });
        let pins = if is_pinned { &pins[..] } else { &[] };

        let batch = batch_locking(&mut pool, target.id, rows(source_rows));
        let command = publish(batch, unless_overwritten(source.id, target.id, since));
        let has_changed = |pool: &Pool, index| {
            let query = Query::Changed { user: user(1), array: target.id, index, since };
            matches!(pool.directory.query(&query), Ok(Answer::Changed(_)))
        };
        while log_a_little(&mut pool, &command).unwrap() == Applied::Busy {
            let is_shown = !exists(&pool, source.id);
            let shown = if is_shown { &wanted } else { &target.places };
            prop_assert!(seen(&pool, target.id, None) == *shown);
            prop_assert!(is_shown || seen(&pool, source.id, None) == source.places);
            prop_assert_eq!(has_changed(&pool, rows(1)), is_shown);
            let collect = Maintenance::Collect { horizon: pool.version(), pins: pins.into() };
            pool.log(Command::Maintenance(collect)).unwrap();
            pool.restore();
        }

        prop_assert!(seen(&pool, target.id, None) == wanted);
        prop_assert!(has_receipt(&pool) && !exists(&pool, source.id));
        for row in 0..20 {
            let query = Query::Written { user: user(1), array: target.id, index: index(row..row + 1) };
            let is_written = pool.directory.query(&query) == Ok(Answer::Written(true));
            prop_assert!(row >= source_rows || is_written);
            prop_assert_eq!(has_changed(&pool, index(row..row + 1)), row < source_rows);
        }
        (0..3).for_each(|_| pool.collect(pins));
        if is_pinned {
            prop_assert!(seen(&pool, target.id, Some(since)) == target.places);
            prop_assert!(seen(&pool, source.id, Some(since)) == source.places);
        }
        pool.must(Command::Maintenance(Maintenance::MergeOverlay { array: target.id }));
        (0..3).for_each(|_| pool.collect(&[]));
        let needed = BTreeSet::from_iter(wanted.iter().flatten().map(|it| it.0));
        prop_assert_eq!(pool.status().extents, needed.len() as u64);
        prop_assert_eq!(pool.status().stored_bytes, wanted.iter().flatten().count() as u64);
        prop_assert_eq!(pool.status().locks, []);
        for name in ["a", RECEIPT] {
            pool.catalog(1, CatalogChange::Delete { name: name.into() }).unwrap();
        }
        (0..3).for_each(|_| pool.collect(&[]));
        prop_assert_eq!((pool.status().extents, pool.status().map_entries), (0, 0));
    }
}

/// A written array and a written hidden one, of ten bytes each.
fn scene() -> (Pool, ArrayId, ArrayId) {
    let mut pool = Pool::new(6);
    let (target, source) = (pool.create(spec("a", &[10])), hidden(&mut pool, &[10]));
    pool.write(target, 0..10);
    pool.write_on(source, 0..10, 1, &[3, 4, 5]);
    (pool, source, target)
}

#[test]
fn any_overwrite_since_refuses_it_and_leaves_both_arrays_as_they_were() {
    let changes: [Change; 3] = [
        |pool, array| _ = pool.write(array, 9..10),
        |pool, array| {
            let batch = pool.open_batch(0);
            pool.stage(batch, array, 0, 1, 1);
            pool.must(Command::Publish { txn: batch });
        },
        |pool, array| {
            pool.catalog(1, CatalogChange::Truncate { lengths: vec![("a".into(), 9)] }).unwrap();
            let append = pool.append_record(array, 1);
            pool.must(Command::Commit(append));
        },
    ];
    for change in changes {
        let (mut pool, source, target) = scene();
        let since = pool.version();
        change(&mut pool, target);
        let before = [source, target].map(|it| seen(&pool, it, None));
        assert!(is_refused(&try_to_move(&mut pool, unless_overwritten(source, target, since), 10)));
        pool.collect(&[]);
        assert_eq!([source, target].map(|it| seen(&pool, it, None)), before);
        assert!(!has_receipt(&pool) && pool.status().locks.is_empty());

        let again = unless_overwritten(source, target, pool.version());
        try_to_move(&mut pool, again, 10).unwrap();
        assert_eq!(seen(&pool, target, None), before[0]);
    }
}

#[test]
fn appends_and_compaction_do_not_refuse_it_and_the_new_rows_stay() {
    let (mut pool, source, target) = scene();
    let (since, moved) = (pool.version(), seen(&pool, source, None));
    let append = pool.append_record(target, 3);
    pool.must(Command::Commit(append));
    let pieces = pool.map(target, pool.version(), 0..13).unwrap();
    let (compaction, _) = pool.remap(target, pool.version(), &pieces);
    pool.must(compaction);
    let (late_compaction, _) = pool.remap(target, pool.version(), &pieces[..1]);
    let rows = seen(&pool, target, None).split_off(10);
    try_to_move(&mut pool, unless_overwritten(source, target, since), 10).unwrap();
    let _ = pool.apply(late_compaction);
    assert_eq!(seen(&pool, target, None), [moved, rows].concat());
}

#[test]
fn very_many_pieces_take_many_entries_and_writes_to_either_array_wait_for_the_last() {
    const PIECES: u64 = 30_000;
    let mut pool = Pool::new(3);
    let (target, source) = (pool.create(spec("a", &[PIECES])), hidden(&mut pool, &[PIECES]));
    let filling = pool.open_batch(0);
    pool.stage(filling, source, 0, 1, PIECES);
    pool.must(Command::Publish { txn: filling });
    let (since, moved) = (pool.version(), seen(&pool, source, None));
    let late = pool.lock(0, &[update(source, 0..1)]);
    let extent = pool.extent(late, 1, 1, &[0, 1, 2]);
    let late = Command::Commit(pool.record(late, source, 0, &extent));
    let append = Command::Commit(pool.append_record(target, 1));
    let batch = batch_locking(&mut pool, target, rows(PIECES));

    let command = publish(batch, unless_overwritten(source, target, since));
    assert_eq!(pool.log(command), Ok(Applied::Busy));
    let mut entries = 0;
    while exists(&pool, source) {
        assert!(seen(&pool, target, None).iter().all(Option::is_none));
        assert_eq!(
            [&late, &append].map(|it| pool.log(it.clone())),
            [const { Ok(Applied::Busy) }; 2]
        );
        pool.log(FINISH).unwrap();
        entries += 1;
    }
    assert!(entries > 2, "{entries} entries were enough");
    assert!(is_refused(&pool.apply(late)));
    pool.must(append);
    assert_eq!(seen(&pool, target, None)[..PIECES as usize], moved);
}

#[test]
fn more_arrays_can_move_than_a_batch_can_stage() {
    let mut pool = Pool::new(3);
    let (batch, mut revision) = (pool.open_batch(0), Revision::default());
    for number in 0..5000 {
        let (target, source) =
            (pool.create(spec(&number.to_string(), &[1])), hidden(&mut pool, &[1]));
        pool.write(source, 0..1);
        lock_for(&mut pool, batch, target, rows(1));
        revision.moved_bytes.push(MovedBytes { source, target, appended_at: None });
    }
    pool.must(publish(batch, revision.clone()));
    for MovedBytes { source, target, .. } in revision.moved_bytes {
        assert!(seen(&pool, target, None)[0].is_some() && !exists(&pool, source));
    }
}

#[test]
fn of_two_batches_that_move_one_array_the_second_is_refused() {
    let (mut pool, source, target) = scene();
    let other = pool.create(spec("b", &[10]));
    pool.write(other, 0..10);
    let before = seen(&pool, other, None);
    try_to_move(&mut pool, moving(source, target), 10).unwrap();
    assert!(is_refused(&try_to_move(&mut pool, moving(source, other), 10)));
    assert_eq!(seen(&pool, other, None), before);
}

#[test]
fn an_overlay_that_cannot_be_merged_does_not_stop_it() {
    let (mut pool, target) = small_and_stuck();
    let source = hidden(&mut pool, &[200, 16, 16]);
    write_tile(&mut pool, source, &rows(100), 0..100 * 256, false);
    let moved = seen(&pool, source, None);
    assert!(matches!(
        try_to_move(&mut pool, moving(source, target), 200),
        Ok(Applied::Committed(_))
    ));
    assert!(seen(&pool, target, None) == moved && !has_overlay(&pool, target));
}

#[test]
fn it_needs_the_lock_on_all_that_it_replaces() {
    let (mut pool, source, target) = scene();
    assert!(is_refused(&try_to_move(&mut pool, moving(source, target), 9)));
    let (_, batch) = (pool.lock(0, &[update(target, 0..10)]), pool.open_batch(0));
    assert!(is_refused(&pool.apply(publish(batch, moving(source, target)))));
}

#[test]
fn lost_bytes_are_not_moved() {
    let (mut pool, source, target) = scene();
    let before = seen(&pool, target, None);
    (3..6).for_each(|node| pool.expire(node));
    assert!(is_refused(&try_to_move(&mut pool, moving(source, target), 10)));
    assert_eq!(seen(&pool, target, None), before);
}

fn set_access(pool: &mut Pool, array: ArrayId, owner: u32, mode: u16) {
    let name =
        pool.begin(array, rows(0), None).expect("it exists").ranges.remove(0).array.spec.name;
    let change =
        CatalogChange::SetAccess { name, owner: Some(owner), group: None, mode: Some(mode) };
    pool.catalog(0, change).expect("an operator may");
}

#[test]
fn only_a_users_own_hidden_bytes_move_and_only_to_where_they_may_write() {
    let is_denied =
        |applied| matches!(applied, Err(Error { kind: ErrorKind::PermissionDenied, .. }));
    let (mut pool, source, target) = scene();
    let visible = pool.create(spec("b", &[10]));
    assert!(is_denied(try_to_move(&mut pool, moving(visible, target), 10)));
    set_access(&mut pool, source, 2, 0o666);
    assert!(is_denied(try_to_move(&mut pool, moving(source, target), 10)));

    let (mut pool, source, target) = scene();
    let batch = batch_locking(&mut pool, target, rows(10));
    set_access(&mut pool, target, 2, 0o644);
    assert!(is_denied(pool.apply(publish(batch, moving(source, target)))));
}

#[test]
fn bytes_that_move_to_another_user_need_room_in_that_users_quota() {
    let mut pool = Pool::new(3);
    let (target, source) = (pool.create(spec("a", &[1000])), hidden(&mut pool, &[1000]));
    pool.write(target, 0..100);
    pool.write(source, 0..1000);
    set_access(&mut pool, target, 2, 0o666);
    for (uid, bytes) in [(1, 1000), (2, 999)] {
        pool.catalog(0, CatalogChange::SetQuota { uid, bytes: Some(bytes) }).unwrap();
    }
    assert!(matches!(
        try_to_move(&mut pool, moving(source, target), 1000),
        Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })
    ));
    pool.catalog(0, CatalogChange::SetQuota { uid: 2, bytes: Some(1000) }).unwrap();
    try_to_move(&mut pool, moving(source, target), 1000).unwrap();
    (0..3).for_each(|_| pool.collect(&[]));
    let stored = |uid| pool.status().users.get(&uid).map_or(0, |it| it.stored_bytes);
    assert_eq!([1, 2].map(stored), [0, 1000]);
}

#[test]
fn a_user_whose_quota_is_full_can_move_their_own_bytes() {
    let mut pool = Pool::new(3);
    let (target, source) = (pool.create(spec("a", &[1000])), hidden(&mut pool, &[1000]));
    pool.catalog(0, CatalogChange::SetQuota { uid: 1, bytes: Some(1000) }).unwrap();
    pool.write(source, 0..1000);
    try_to_move(&mut pool, moving(source, target), 1000).unwrap();
    (0..3).for_each(|_| pool.collect(&[]));
    let usage = &pool.status().users[&1];
    assert_eq!((usage.stored_bytes, usage.old_version_bytes), (1000, 0));
}

#[test]
fn a_move_that_cannot_be_right_is_turned_down() {
    let is_bad = |applied: Result<_>| {
        matches!(applied, Err(Error { kind: ErrorKind::BadValue, reason: None, .. }))
    };
    let (mut pool, source, target) = scene();
    let before = [source, target].map(|it| seen(&pool, it, None));
    for shape in [&[5, 2][..], &[0], &[]] {
        let unlike = hidden(&mut pool, shape);
        assert!(is_bad(try_to_move(&mut pool, moving(unlike, target), 10)));
    }
    let group = Edit::create_group(".staging/import-group", Some(0o700));
    pool.edit(1, group).unwrap();
    let group = pool.group(".staging/import-group").unwrap().id;
    assert!(try_to_move(&mut pool, moving(group, target), 10).is_err());
    let renaming = Revision { edits: vec![Edit::rename("a", "b")], ..moving(source, target) };
    assert!(is_bad(try_to_move(&mut pool, renaming, 10)));
    let longer = hidden(&mut pool, &[11]);
    assert!(is_refused(&try_to_move(&mut pool, moving(longer, target), 10)));
    assert!(is_bad(try_to_move(&mut pool, moving(source, source), 10)));
    let mut twice = moving(source, target);
    twice.moved_bytes.push(MovedBytes {
        source: hidden(&mut pool, &[10]),
        target,
        appended_at: None,
    });
    assert!(is_bad(try_to_move(&mut pool, twice, 10)));
    for array in [source, target] {
        let batch = batch_locking(&mut pool, target, rows(10));
        pool.stage(batch, array, 0, 1, 1);
        assert!(is_bad(pool.apply(publish(batch, moving(source, target)))));
    }
    let alone = CatalogChange::Revise { revision: moving(source, target).into(), lengths: vec![] };
    assert!(matches!(
        pool.catalog(1, alone),
        Err(Error { kind: ErrorKind::BadValue, reason: None, .. })
    ));
    let revised = Revised { revision: moving(source, target), fresh_id: ArrayId(1 << 40) }.into();
    let commit = pool.append_record(target, 1);
    assert!(is_bad(pool.apply(Command::CommitRevised { commit, revised })));
    assert_eq!([source, target].map(|it| seen(&pool, it, None)), before);
}

#[test]
fn a_delayed_writes_stage_is_kept_only_while_it_can_be_published() {
    let changes: [(Change, bool); 3] = [
        (|pool, array| _ = pool.write(array, 0..1), false),
        (|pool, _| _ = pool.catalog(1, CatalogChange::Delete { name: "a".into() }), false),
        (
            |pool, array| {
                let append = pool.append_record(array, 1);
                pool.must(Command::Commit(append));
            },
            true,
        ),
    ];
    for (change, is_kept) in changes {
        let (pool, _, target) = scene();
        let mut leader = Leader::new(pool);
        leader.run_ms(5000);
        let stage = format!(".staging/import-for-{}-{}-x", target.0, leader.pool.version().0);
        leader.pool.edit(1, Edit::create_group(&stage, Some(0o700))).unwrap();
        leader.run_ms(30_000);
        assert!(leader.pool.group(&stage).is_ok());
        change(&mut leader.pool, target);
        leader.run_ms(30_000);
        assert_eq!(leader.pool.group(&stage).is_ok(), is_kept);
    }
}

fn appending(source: ArrayId, target: ArrayId, rows: u64) -> Revision {
    let moved_bytes = vec![MovedBytes { source, target, appended_at: Some(rows) }];
    Revision { moved_bytes, ..Revision::default() }
}

proptest! {
    #[test]
    fn every_version_matches_a_plain_vector_while_rows_are_appended(
        old in prop::collection::vec(any_write(), 0..8),
        new in prop::collection::vec(any_write(), 0..12),
        old_rows in 0..20u64,
        (is_crossed, is_pinned) in any::<(bool, bool)>(),
    ) {
        let mut pool = Pool::new(3);
        let id = pool.create(spec("a", &[old_rows, 5, 6]));
        let mut target = Field::new(&mut pool, (id, old_rows), is_crossed && old_rows > 0, &old);
        let id = hidden(&mut pool, &[20, 5, 6]);
        let new = Vec::from_iter(new.into_iter().enumerate().map(|(nth, (Index(mut axes), is_hole))| {
            let first = old_rows as i64 + nth as i64 % (20 - old_rows as i64);
            axes[0] = Axis::range(first, first + 7);
            (Index(axes), is_hole)
        }));
        let source = Field::new(&mut pool, (id, 20), false, &new);
        let (since, before) = (pool.version(), target.places.clone());
        let wanted = [&before[..], &source.places[before.len()..]].concat();
        let pins = [target.id, source.id].map(|array| Pin { array, version: since, uid: 1 });
        let pins = if is_pinned { &pins[..] } else { &[] };

        let command = publish(pool.open_batch(0), appending(source.id, target.id, old_rows));
        while log_a_little(&mut pool, &command).unwrap() == Applied::Busy {
            let is_shown = !exists(&pool, source.id);
            let shown = if is_shown { &wanted } else { &before };
            prop_assert!(seen(&pool, target.id, None) == *shown);
            prop_assert!(is_shown || seen(&pool, source.id, None) == source.places);
            pool.collect(pins);
            pool.must(Command::Maintenance(Maintenance::MergeOverlay { array: target.id }));
            pool.restore();
        }

        prop_assert!(seen(&pool, target.id, None) == wanted && !exists(&pool, source.id));
        let query = Query::Written { user: user(1), array: target.id, index: index(old_rows..20) };
        prop_assert_eq!(pool.directory.query(&query), Ok(Answer::Written(true)));
        (0..3).for_each(|_| pool.collect(pins));
        prop_assert!(!is_pinned || seen(&pool, target.id, Some(since)) == before);
        target.places = wanted;
        old.iter().for_each(|write| target.write(&mut pool, write));
        prop_assert!(seen(&pool, target.id, None) == target.places);
        pool.must(Command::Maintenance(Maintenance::MergeOverlay { array: target.id }));
        (0..3).for_each(|_| pool.collect(&[]));
        prop_assert_eq!(pool.status().stored_bytes, target.places.iter().flatten().count() as u64);
        pool.catalog(1, CatalogChange::Delete { name: "a".into() }).unwrap();
        (0..3).for_each(|_| pool.collect(&[]));
        prop_assert_eq!((pool.status().extents, pool.status().map_entries), (0, 0));
    }
}

#[test]
fn rows_are_appended_only_at_the_end_and_over_nothing() {
    let mut pool = Pool::new(3);
    let (target, source) = (pool.create(spec("a", &[10])), hidden(&mut pool, &[20]));
    pool.write(target, 0..10);
    pool.write(source, 10..20);
    let (overlapping, short) = (hidden(&mut pool, &[20]), hidden(&mut pool, &[10]));
    pool.write(overlapping, 9..20);
    let before = [source, target].map(|it| seen(&pool, it, None));
    let append = |pool: &mut Pool, source, rows| {
        let batch = pool.open_batch(0);
        pool.apply(publish(batch, appending(source, target, rows)))
    };
    assert!(
        is_refused(&append(&mut pool, source, 9)) && is_refused(&append(&mut pool, source, 11))
    );
    assert!(append(&mut pool, overlapping, 10).is_err() && append(&mut pool, short, 10).is_err());
    pool.collect(&[]);
    assert_eq!([source, target].map(|it| seen(&pool, it, None)), before);
    append(&mut pool, source, 10).unwrap();
    assert_eq!(seen(&pool, target, None), [&before[1][..], &before[0][10..]].concat());
}
