//! What the model of the tree leaves out: large trees, locks, hidden names, and what groups cost.

use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::catalog::limit_room;
use crate::leader::Leader;
use crate::pool::*;

fn delete(name: &str) -> Edit {
    Edit::Delete { name: name.into(), recursive: true }
}

fn replace(from: &str, to: &str) -> Edit {
    Edit::Rename { names: vec![(from.into(), to.into())], replace: true, inherit: false }
}

fn chmod(name: &str, mode: u16) -> Edit {
    Edit::SetAccess { name: name.into(), owner: None, group: None, mode: Some(mode) }
}

fn array(pool: &Pool, name: &str) -> Result<ArrayInfo> {
    let answer = pool.directory.query(&Query::Array { name: name.into() })?;
    let Answer::Array(array) = answer else { panic!("{answer:?}") };
    Ok(array)
}

fn fill(pool: &mut Pool, group: &str, count: usize) {
    let create = |at| Edit::CreateArray { spec: spec(&format!("{group}/{at}"), &[9]), mode: None };
    for first in (0..count).step_by(10_000) {
        let edits = (first..count.min(first + 10_000)).map(create);
        pool.catalog(1, Revision::of(edits).into()).expect("the names are free");
    }
}

#[test]
fn a_large_tree_is_moved_in_one_small_entry() {
    let mut pool = Pool::new(3);
    fill(&mut pool, "a", 20_000);
    pool.edit(1, Edit::rename("a", "deeper/and/longer")).unwrap();
    assert!(matches!(pool.allowances[..], [steps] if steps < 4096), "{:?}", pool.allowances);
    assert_eq!(array(&pool, "deeper/and/longer/7").unwrap().spec.name, "deeper/and/longer/7");
}

#[test]
fn a_tree_of_any_size_is_replaced_at_once_and_freed_bit_by_bit() {
    const ARRAYS: usize = 100_000;
    let mut pool = Pool::new(3);
    fill(&mut pool, "ocean", ARRAYS);
    let stage = pool.create_group(".staging/r");
    pool.lock(0, &[lock_of(stage)]);
    fill(&mut pool, ".staging/r/new", ARRAYS);
    let old = array(&pool, "ocean/99999").unwrap().id;
    let writer = pool.lock(0, &[update(old, 0..9)]);
    let before = pool.directory.footprint_bytes();

    pool.edit(1, replace(".staging/r/new", "ocean")).unwrap();
    assert!(pool.allowances.iter().all(|&steps| steps < 2 << 20), "{:?}", pool.allowances);
    assert!(pool.status().arrays > 3 * ARRAYS as u64 / 2, "most have yet to be freed");
    assert_ne!(array(&pool, "ocean/99999").unwrap().id, old);
    assert!(matches!(
        pool.begin(old, index(0..9), None),
        Err(Error { kind: ErrorKind::NotFound, reason: None, .. })
    ));
    let extent = pool.extent(writer, 9, 1, &[0, 1, 2]);
    let late = Command::Commit(pool.record(writer, old, 0, &extent));
    assert!(matches!(pool.apply(late), Err(Error { kind: ErrorKind::Refused, reason: None, .. })));

    let mut leader = Leader::new(pool);
    leader.run_ms(30_000);
    assert_eq!(leader.pool.status().arrays, ARRAYS as u64);
    assert!(leader.pool.directory.footprint_bytes() < before / 5 * 3);
}

fn command_of(pool: &mut Pool, edit: Edit) -> Command {
    let (txn, change) = (pool.txn(0), Revision::of([edit]).into());
    Command::Catalog { txn, user: user(1), change, fresh_id: ArrayId(1 << 50) }
}

/// OPS25.
#[test]
fn a_name_that_is_taken_as_its_tree_is_deleted_inherits_nothing() {
    let mut pool = Pool::new(3);
    fill(&mut pool, "ocean", 10_000);
    let nightly = CatalogChange::CreateSnapshot { name: "nightly".into(), prefix: "".into() };
    pool.catalog(0, nightly).unwrap();
    let create = Edit::CreateArray { spec: spec("ocean/9999", &[9]), mode: None };
    // Both reach the leader before either is applied.
    let both = [delete("ocean"), create].map(|edit| command_of(&mut pool, edit));
    both.into_iter().for_each(|it| _ = pool.must(it));
    let mut leader = Leader::new(pool);
    leader.run_ms(2000);
    let pool = &mut leader.pool;
    pool.edit(1, Edit::rename("ocean", "new")).unwrap();
    pool.catalog(1, CatalogChange::Purge { name: "new/9999".into(), unchanged_since: None })
        .unwrap();
    let purged = Query::Purged { snapshot: "nightly".into(), after: String::new() };
    let Ok(Answer::Purged(names)) = pool.directory.query(&purged) else { panic!() };
    assert!(names.is_empty(), "the purge took the deleted array");
}

#[test]
fn what_waits_to_be_freed_can_be_purged_and_survives_a_restart() {
    let mut pool = Pool::new(3);
    fill(&mut pool, "ocean", 10_000);
    pool.edit(1, chmod("ocean/9999", 0o644)).unwrap();
    let (id, at) = (array(&pool, "ocean/9999").unwrap().id, Some(pool.version()));
    pool.edit(1, delete("ocean")).unwrap();
    pool.restore();
    let may_read = |pool: &Pool| {
        let ranges = vec![(Declared { array: id, intent: Intent::Read(index(0..9)) }, None)];
        let query = BeginQuery { user: user(2), ranges, at, batch: None, reader: None };
        matches!(pool.directory.query(&Query::Begin(vec![query])), Ok(Answer::Begin(it)) if it[0].is_ok())
    };
    assert!(pool.status().arrays > 0 && may_read(&pool));
    pool.catalog(1, CatalogChange::Purge { name: "ocean/9999".into(), unchanged_since: None })
        .unwrap();
    assert!(!may_read(&pool));
}

#[test]
fn errors_and_status_give_the_name_that_an_array_has_after_its_group_has_moved() {
    let mut pool = Pool::new(5);
    let id = pool.create(spec("old/temp", &[9]));
    pool.write_on(id, 0..9, 1, &[2, 3, 4]);
    pool.edit(1, Edit::rename("old", "new")).unwrap();
    (2..5).for_each(|node| pool.expire(node));
    let lost = pool.begin(id, index(0..9), None);
    assert_eq!(lost, Err(Error::range_lost("new/temp", 0..9)));
    assert_eq!(pool.status().lost[0].0, "new/temp");
    pool.edit(1, delete("new")).unwrap();
    assert!(pool.begin(id, index(0..9), None).unwrap_err().to_string().contains("new/temp"));
}

#[test]
fn no_move_makes_a_name_too_long_or_hides_its_cost() {
    let mut pool = Pool::new(3);
    let (leaf, longest) = ("x".repeat(400), "g".repeat(111));
    pool.create_group(".staging/s");
    pool.create(spec(&format!(".staging/s/{longest}/{leaf}"), &[1]));
    pool.create(spec(&format!(".staging/s/{longest}g/{leaf}"), &[1]));
    let publish = |name: &str| Edit::rename(&format!(".staging/s/{name}"), name);
    assert!(matches!(
        pool.edit(1, publish(&format!("{longest}g"))),
        Err(Error { kind: ErrorKind::BadValue, reason: None, .. })
    ));
    pool.edit(1, publish(&longest)).unwrap();
    let too_long = Edit::rename(&longest, &format!("{longest}g"));
    assert!(matches!(
        pool.edit(1, too_long),
        Err(Error { kind: ErrorKind::BadValue, reason: None, .. })
    ));

    (0..100).for_each(|at| _ = pool.create(spec(&format!("a/{at}"), &[1])));
    let before = pool.directory.footprint_bytes();
    pool.edit(1, Edit::rename("a", &leaf)).unwrap();
    assert!(pool.directory.footprint_bytes() >= before + 100 * 400);
}

#[test]
fn an_array_did_not_exist_while_its_group_was_hidden_but_one_that_passed_through_did() {
    let mut pool = Pool::new(3);
    let [kept, later] = ["d/kept", "later"].map(|name| pool.create(spec(name, &[9])));
    pool.create_group(".staging/s");
    let hidden = pool.create(spec(".staging/s/new/g/v", &[9]));
    let early = Some(pool.version());
    let swap = [Edit::rename("d/kept", ".staging/s/new/kept"), replace(".staging/s/new", "d")];
    pool.catalog(1, Revision::of(swap).into()).unwrap();
    let published = Some(pool.version());
    for edit in [Edit::rename("later", "d/later"), Edit::rename("d/g", "out"), delete("out")] {
        pool.edit(1, edit).unwrap();
        let existed = [kept, later, hidden].map(|id| pool.begin(id, index(0..9), early).is_ok());
        assert_eq!(existed, [true, true, false]);
        pool.begin(hidden, index(0..9), published).unwrap();
    }
}

#[test]
fn a_stage_goes_whole_and_is_never_made_again_by_its_builder() {
    let mut pool = Pool::new(3);
    let stage = pool.create_group(".staging/s");
    fill(&mut pool, ".staging/s/new", 10_000);
    let builder = pool.lock(0, &[lock_of(stage)]);
    let mut leader = Leader::new(pool);
    leader.run_ms(30_000);
    let pool = &mut leader.pool;
    assert_eq!(pool.status().arrays, 10_000);
    pool.close(builder);
    pool.must(Command::Maintenance(Maintenance::DeleteAbandoned { stage }));
    let create = Edit::CreateArray { spec: spec(".staging/s/new/more", &[1]), mode: None };
    for edit in [create, Edit::rename(".staging/s/new", "d")] {
        assert_eq!(pool.edit(1, edit).unwrap_err().reason, Some(Reason::StageGone));
    }
}

#[test]
fn an_operator_whose_stage_is_gone_fills_none_that_a_stranger_has_made_in_its_name() {
    let mut pool = Pool::new(3);
    pool.catalog(0, CatalogChange::Create { spec: spec("secret", &[9]), mode: 0o600 }).unwrap();
    let (source, version) = (array(&pool, "secret").unwrap().id, pool.version());
    pool.create_group(".staging/s");
    pool.create(spec(".staging/s/0", &[9]));
    let reflink =
        CatalogChange::Reflink { source, version, name: ".staging/s/0".into(), bytes: 0..9 };
    let create = CatalogChange::Create { spec: spec(".staging/s/1", &[9]), mode: 0o600 };
    for change in [reflink, create, Edit::rename(".staging/s/0", "restored").into()] {
        assert!(matches!(
            pool.catalog(0, change),
            Err(Error { kind: ErrorKind::PermissionDenied, .. })
        ));
    }
    pool.edit(0, delete(".staging/s")).unwrap();
}

#[test]
fn another_users_group_deep_in_a_tree_keeps_it_from_being_deleted_replaced_or_hidden() {
    for their_mode in [0o755, 0o1777] {
        let mut pool = Pool::new(3);
        ["mine/a/b", "new", ".staging/s"].into_iter().for_each(|it| _ = pool.create_group(it));
        pool.edit(1, chmod("mine/a/b", 0o777)).unwrap();
        pool.edit(2, Edit::create_group("mine/a/b/theirs", Some(their_mode))).unwrap();
        pool.edit(2, Edit::CreateArray { spec: spec("mine/a/b/theirs/v", &[1]), mode: None })
            .unwrap();
        for edit in [delete("mine"), replace("new", "mine"), Edit::rename("mine", ".staging/s/old")]
        {
            assert!(matches!(
                pool.edit(1, edit),
                Err(Error { kind: ErrorKind::PermissionDenied, .. })
            ));
        }
        pool.edit(2, chmod("mine/a/b/theirs", 0o777)).unwrap();
        pool.edit(1, delete("mine")).unwrap();
    }
}

#[test]
fn a_groups_lock_is_for_those_who_may_write_it_or_its_arrays_and_saves_nothing() {
    let mut pool = Pool::new(3);
    let (group, temp) = (pool.create_group("d"), pool.create(spec("d/temp", &[9])));
    let lock_as_other = |pool: &mut Pool| {
        let (txn, owner, ranges) = (pool.txn(0), LockOwner::default(), vec![lock_of(group)]);
        let request = LockRequest {
            txn,
            user: user(2),
            owner,
            ranges,
            batch: None,
            may_wait: false,
            despite_drain: false,
        };
        pool.apply(Command::Lock(request)).map(|_| txn)
    };
    assert!(matches!(
        lock_as_other(&mut pool),
        Err(Error { kind: ErrorKind::PermissionDenied, .. })
    ));
    pool.edit(1, chmod("d/temp", 0o666)).unwrap();
    let first = lock_as_other(&mut pool).unwrap();
    let second = pool.lock(0, &[lock_of(group)]);
    pool.write(temp, 0..9);
    assert!(pool.holds(first) && !pool.holds(second));
    pool.close(first);
    assert!(pool.holds(second));
    let extent = pool.extent(second, 1, 1, &[0, 1, 2]);
    let write = Command::Commit(pool.record(second, group, 0, &extent));
    assert!(matches!(
        pool.apply(write),
        Err(Error { kind: ErrorKind::BadValue, reason: None, .. })
    ));
    assert!(matches!(
        pool.begin(group, Index::default(), None),
        Err(Error { kind: ErrorKind::BadValue, reason: None, .. })
    ));
}

#[test]
fn deleting_a_tree_waits_for_a_batch_that_is_half_published_in_it() {
    let mut pool = Pool::new(5);
    let (id, batch) = (pool.create(spec("d/g/v", &[10_000])), pool.open_batch(4));
    pool.stage(batch, id, 0, 1, 10_000);
    assert_eq!(pool.log(Command::Publish { txn: batch }), Ok(Applied::Busy));
    let (txn, change) = (pool.txn(0), delete("d").into());
    let command = Command::Catalog { txn, user: user(1), change, fresh_id: ArrayId(1 << 40) };
    assert_eq!(pool.log(command.clone()), Ok(Applied::Busy));
    assert_eq!(pool.must(command), Applied::Done);
    assert!(matches!(pool.must(Command::Publish { txn: batch }), Applied::Committed(_)));
}

#[test]
fn a_late_move_purge_or_deletion_of_a_snapshot_changes_nothing() {
    let mut pool = Pool::new(3);
    let id = pool.create(spec("d/g/v", &[9]));
    let changes = |since| {
        let (unchanged, unchanged_since) = (vec![("d".into(), since)], Some(since));
        [
            CatalogChange::Purge { name: "d/g/v".into(), unchanged_since },
            CatalogChange::DeleteSnapshot { name: "s".into(), unchanged_since },
            Revision { unchanged, ..Revision::of([Edit::rename("d", "e")]) }.into(),
        ]
    };
    let since = pool.version();
    pool.write(id, 0..9);
    pool.catalog(1, CatalogChange::CreateSnapshot { name: "s".into(), prefix: "d".into() })
        .unwrap();
    let conflicts = changes(since).map(|change| conflict_in(&pool.catalog(1, change)));
    assert_eq!(conflicts, [Conflict::Changed, Conflict::Made, Conflict::Written].map(Some));
    let since = pool.version();
    pool.create(spec("beside", &[1]));
    changes(since).into_iter().for_each(|change| _ = pool.catalog(1, change).unwrap());
}

#[test]
fn a_revision_of_many_edits_or_large_texts_is_logged_once() {
    let mut pool = Pool::new(3);
    let (names, text) = (|| (0..15).map(|at| format!("d/{at}")), || " ".repeat(1 << 20));
    let kinds: [&dyn Fn(String) -> Edit; 3] = [
        &|name| Edit::CreateArray {
            spec: ArraySpec { attrs: text(), ..spec(&name, &[1]) },
            mode: None,
        },
        &|name| Edit::SetAttrs { name, attrs: text(), replacing: None },
        &|name| delete(&name),
    ];
    for edit in kinds {
        pool.catalog(1, Revision::of(names().map(edit)).into()).unwrap();
        assert_eq!(pool.allowances.len(), 1);
    }
}

#[test]
fn groups_count_towards_their_owners_share() {
    let mut pool = Pool::new(3);
    limit_room(&mut pool, 16 << 20);
    let deep = |at| Edit::create_group(&format!("{at}{}", "/g".repeat(200)), None);
    let refusal = (0..100).find_map(|at| pool.edit(7, deep(at)).err());
    assert!(
        matches!(refusal, Some(Error { kind: ErrorKind::NoSpace, reason: None, .. })),
        "{refusal:?}"
    );
    pool.edit(1, Edit::create_group("mine", None)).unwrap();
    ["0", "1"].into_iter().for_each(|name| _ = pool.edit(7, delete(name)).unwrap());
    pool.collect(&[]);
    pool.edit(7, deep(100)).unwrap();
}

#[test]
fn a_revision_that_is_too_much_work_says_so_and_changes_nothing() {
    let mut pool = Pool::new(3);
    let deep = |at| Edit::create_group(&format!("{at}{}", "/g".repeat(250)), None);
    let refusal = pool.catalog(1, Revision::of((0..1000).map(deep)).into()).unwrap_err();
    assert_eq!((refusal.reason, pool.directory.footprint_bytes()), (Some(Reason::TooLarge), 0));
}
