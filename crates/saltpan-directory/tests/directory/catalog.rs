//! Names, permissions, snapshots and quotas.

use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::pool::*;

fn names(pool: &Pool, prefix: &str) -> Vec<String> {
    match pool
        .directory
        .query(&Query::Arrays(ArrayListing { prefix: prefix.into(), ..Default::default() }))
    {
        Ok(Answer::Arrays(arrays)) => arrays.items.into_iter().map(|info| info.spec.name).collect(),
        other => panic!("{other:?}"),
    }
}

/// Has a node join that would give the directory only this much memory.
pub fn limit_room(pool: &mut Pool, room_bytes: u64) {
    let mut join = pool.join_command(3);
    let Command::Join { directory_bytes, .. } = &mut join else { unreachable!() };
    *directory_bytes = room_bytes;
    pool.must(join);
}

#[test]
fn renames_happen_together_or_not_at_all() {
    let mut pool = Pool::new(3);
    ["a/w", "a/x", "a-b", "b"].into_iter().for_each(|name| _ = pool.create(spec(name, &[1])));
    let rename = |pairs: [(&str, &str); 2]| CatalogChange::Rename {
        replacing: vec![],
        unchanged_since: None,
        names: pairs.map(|(from, to)| (from.into(), to.into())).into(),
    };
    let taken = pool.catalog(1, rename([("a/w", "c"), ("a/x", "b")]));
    assert!(matches!(taken, Err(Error { kind: ErrorKind::AlreadyExists, .. })));
    assert_eq!(names(&pool, "a"), ["a/w", "a/x"]);
    pool.catalog(1, rename([("a/w", "b"), ("b", "a/y")])).unwrap();
    assert_eq!(names(&pool, ""), ["a-b", "a/x", "a/y", "b"]);
}

#[test]
fn a_rename_deletes_what_it_replaces_if_that_is_the_callers_and_is_unchanged() {
    let mut pool = Pool::new(3);
    let [old, _] = ["a", "copy"].map(|name| pool.create(spec(name, &[10])));
    let replace = |replacing: &str, since| CatalogChange::Rename {
        names: vec![("copy".into(), "a".into())],
        replacing: vec!["a".into(), replacing.into()],
        unchanged_since: Some(since),
    };
    let since = pool.version();
    pool.write(old, 0..1);
    assert_eq!(conflict_in(&pool.catalog(1, replace("a", since))), Some(Conflict::Written));
    let since = pool.version();
    pool.catalog(
        1,
        CatalogChange::SetAttrs { name: "a".into(), attrs: "{}".into(), replacing: None },
    )
    .unwrap();
    assert_eq!(conflict_in(&pool.catalog(1, replace("a", since))), Some(Conflict::Tree));

    pool.catalog(2, CatalogChange::Create { spec: spec("theirs", &[1]), mode: 0o666 }).unwrap();
    let since = pool.version();
    assert!(matches!(
        pool.catalog(1, replace("theirs", since)),
        Err(Error { kind: ErrorKind::PermissionDenied, .. })
    ));
    assert!(matches!(
        pool.catalog(1, replace("copy", since)),
        Err(Error { kind: ErrorKind::NotFound, reason: None, .. })
    ));
    assert_eq!(names(&pool, ""), ["a", "copy", "theirs"]);
    pool.catalog(1, replace("a", since)).unwrap();
    assert_eq!(names(&pool, ""), ["a", "theirs"]);
    assert!(matches!(
        pool.begin(old, index(0..1), None),
        Err(Error { kind: ErrorKind::NotFound, reason: None, .. })
    ));
}

#[test]
fn a_repeated_change_is_done_once() {
    let mut pool = Pool::new(3);
    let change = CatalogChange::Create { spec: spec("a", &[1]), mode: 0o600 };
    let create = Command::Catalog { txn: pool.txn(0), user: user(1), change, fresh_id: ArrayId(9) };
    pool.must(create.clone());
    pool.catalog(1, CatalogChange::Delete { name: "a".into() }).unwrap();
    assert_eq!((pool.must(create), pool.status().arrays), (Applied::Done, 0));
}

#[test]
fn only_an_owner_manages_an_array_and_only_an_operator_gives_it_away() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[10]));
    pool.write(array, 0..10);
    let give =
        CatalogChange::SetAccess { name: "a".into(), owner: Some(2), group: None, mode: None };
    for (uid, change) in [(2, CatalogChange::Delete { name: "a".into() }), (1, give.clone())] {
        assert!(matches!(
            pool.catalog(uid, change),
            Err(Error { kind: ErrorKind::PermissionDenied, .. })
        ));
    }
    pool.catalog(0, give).unwrap();
    assert!(matches!(
        pool.begin(array, Index::default(), None),
        Err(Error { kind: ErrorKind::PermissionDenied, .. })
    ));
    let stored = pool.status().users.into_iter().map(|(uid, user)| (uid, user.stored_bytes));
    assert_eq!(stored.collect::<Vec<_>>(), [(2, 10)]);
}

#[test]
fn a_user_at_the_quota_may_overwrite_but_not_grow() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[10]));
    pool.catalog(0, CatalogChange::SetQuota { uid: 1, bytes: Some(10) }).unwrap();
    pool.write(array, 0..10);
    pool.write(array, 2..8);
    let append = pool.append_record(array, 1);
    assert!(matches!(
        pool.apply(Command::Commit(append)),
        Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })
    ));
}

#[test]
fn a_snapshot_keeps_a_deleted_array_until_it_goes_itself() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("ocean/temp", &[10]));
    let extent = pool.write(array, 0..10);
    pool.catalog(1, CatalogChange::CreateSnapshot { name: "s".into(), prefix: "ocean".into() })
        .unwrap();
    let version = pool.version();
    pool.write(array, 0..10);
    pool.catalog(1, CatalogChange::Delete { name: "ocean/temp".into() }).unwrap();
    pool.collect(&[]);
    assert!(matches!(
        pool.begin(array, Index::default(), None),
        Err(Error { kind: ErrorKind::NotFound, reason: None, .. })
    ));
    assert_eq!(pool.map(array, version, 0..10), Ok(vec![piece(0..10, &extent, 0)]));
    assert_eq!(pool.status().old_versions[0].flash_bytes, 30);
    pool.catalog(1, CatalogChange::DeleteSnapshot { name: "s".into(), unchanged_since: None })
        .unwrap();
    pool.collect(&[]);
    assert_eq!((pool.status().extents, pool.status().map_entries), (0, 0));
}

#[test]
fn status_calls_a_snapshots_old_version_by_the_name_that_it_has_there() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("ocean/temp", &[10]));
    pool.write(array, 0..10);
    pool.catalog(1, CatalogChange::CreateSnapshot { name: "s".into(), prefix: "ocean".into() })
        .unwrap();
    let names = [("ocean/temp".into(), "hidden".into())].into();
    pool.catalog(1, CatalogChange::Rename { names, replacing: vec![], unchanged_since: None })
        .unwrap();
    pool.catalog(1, CatalogChange::Delete { name: "hidden".into() }).unwrap();
    assert_eq!(pool.status().old_versions[0].array, "ocean/temp");
}

#[test]
fn a_catalog_that_outgrows_the_directorys_room_is_refused_and_can_be_emptied() {
    const ROOM_BYTES: u64 = 16 << 20;
    const ATTRS_BYTES: u64 = 1 << 20;
    fn attrs() -> String {
        "x".repeat(ATTRS_BYTES as usize)
    }
    type Change = fn(String) -> CatalogChange;
    let set_attrs: Change =
        |name| CatalogChange::SetAttrs { name, attrs: attrs(), replacing: None };
    let ways_to_grow_and_shrink: [(Change, Change); 3] = [
        (
            |name| {
                let spec = ArraySpec { attrs: attrs(), ..spec(&format!("new/{name}"), &[1]) };
                CatalogChange::Create { spec, mode: 0o600 }
            },
            |name| CatalogChange::Delete { name: format!("new/{name}") },
        ),
        (set_attrs, |name| CatalogChange::SetAttrs { name, attrs: "{}".into(), replacing: None }),
        (
            |name| CatalogChange::CreateSnapshot { name, prefix: "large".into() },
            |name| CatalogChange::DeleteSnapshot { name, unchanged_since: None },
        ),
    ];
    for (grow, shrink) in ways_to_grow_and_shrink {
        let mut pool = Pool::new(3);
        limit_room(&mut pool, ROOM_BYTES);
        pool.create(ArraySpec { attrs: attrs(), ..spec("large", &[1]) });
        let names: Vec<_> = (0..ROOM_BYTES / ATTRS_BYTES).map(|at| at.to_string()).collect();
        names.iter().for_each(|name| _ = pool.create(spec(name, &[1])));

        let refused = names.iter().find(|&name| pool.catalog(1, grow(name.clone())).is_err());
        let refused = refused.expect("the catalog is larger than the directory's room").clone();
        pool.restore();
        assert!(matches!(
            pool.catalog(1, grow(refused.clone())),
            Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })
        ));
        pool.catalog(1, shrink(names[0].clone())).unwrap();
        pool.catalog(1, grow(refused)).unwrap();
        pool.restore();
    }
}

#[test]
fn a_full_map_alone_stops_no_create() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[1000]));
    (0..1000).for_each(|byte| _ = pool.write(array, byte..byte + 1));
    let room_bytes = pool.directory.footprint_bytes();
    limit_room(&mut pool, room_bytes);
    pool.create(spec("b", &[1]));
}

#[test]
fn a_resumable_import_is_deleted_a_day_after_its_last_write_unless_it_is_locked() {
    let mut pool = Pool::new(3);
    let stage = pool.create_group(".staging/import-a");
    let mut now_h = 0;
    let mut delete_at = |pool: &mut Pool, hours: u64| {
        // The date runs a thousand times too fast.
        pool.must(Command::Maintenance(Maintenance::SetDate { unix_s: hours * 3_600_000 }));
        for _ in std::mem::replace(&mut now_h, hours)..hours {
            pool.must(Command::Maintenance(Maintenance::Tick { elapsed_s: 3600 }));
        }
        pool.must(Command::Maintenance(Maintenance::DeleteAbandoned { stage }));
        pool.directory.query(&Query::Array { name: ".staging/import-a/new/v".into() }).is_err()
    };
    let array = pool.create(spec(".staging/import-a/new/v", &[10]));
    assert!(!delete_at(&mut pool, 23));
    pool.write_on(array, 0..10, 1, &[0, 1, 2]);
    assert!(!delete_at(&mut pool, 46));
    let builder = pool.lock(0, &[lock_of(stage)]);
    assert!(!delete_at(&mut pool, 99));
    pool.must(Command::Close { txn: builder });
    assert!(delete_at(&mut pool, 99));
}

#[test]
fn a_table_of_receipts_is_its_users_and_lasts_as_long_as_its_array() {
    let mut pool = Pool::new(3);
    let name = format!(".staging/keys-1-{}", pool.create(spec("log", &[0])).0);
    let squatting = Edit::CreateArray { spec: spec(&name, &[10]), mode: None };
    assert!(matches!(
        pool.edit(2, squatting),
        Err(Error { kind: ErrorKind::PermissionDenied, .. })
    ));
    let stage = pool.create(spec(&name, &[10]));
    let is_kept = |pool: &mut Pool| {
        pool.must(Command::Maintenance(Maintenance::SetDate { unix_s: 999 * 24 * 3600 }));
        for _ in 0..25 {
            pool.must(Command::Maintenance(Maintenance::Tick { elapsed_s: 3600 }));
        }
        pool.must(Command::Maintenance(Maintenance::DeleteAbandoned { stage }));
        pool.directory.query(&Query::Array { name: name.clone() }).is_ok()
    };
    assert!(is_kept(&mut pool));
    pool.catalog(1, CatalogChange::Delete { name: "log".into() }).unwrap();
    assert!(!is_kept(&mut pool));
}

#[test]
fn shared_bytes_last_until_their_last_array_goes_and_their_loss_is_loud_in_each() {
    let mut pool = Pool::new(5);
    let (source, copy) = (pool.create(spec("a", &[100])), pool.create(spec("b", &[100])));
    let shard = pool.write_on(source, 0..90, 1, &[2, 3, 4]).shards().next().unwrap();
    let version = pool.version();
    let reflink = || CatalogChange::Reflink { source, version, name: "b".into(), bytes: 10..100 };
    assert!(matches!(
        pool.catalog(2, reflink()),
        Err(Error { kind: ErrorKind::PermissionDenied, .. })
    ));
    pool.catalog(1, reflink()).unwrap();
    pool.catalog(1, CatalogChange::Delete { name: "a".into() }).unwrap();
    pool.collect(&[]);
    assert_eq!(pool.status().users[&1].stored_bytes, 80);
    let kept = pool.verdict(shard);

    (2..5).for_each(|node| pool.expire(node));
    let lost = pool.begin(copy, index(0..100), None);
    assert!(
        matches!(lost, Err(Error { kind: ErrorKind::RangeLost(bytes), .. }) if bytes == (10..90))
    );
    pool.catalog(1, CatalogChange::Truncate { lengths: vec![("b".into(), 10)] }).unwrap();
    pool.collect(&[]);
    assert_eq!(pool.begin(copy, index(0..100), None).unwrap().ranges[0].shape, [10]);
    assert_ne!(pool.verdict(shard), kept);
}

#[test]
fn a_snapshot_keeps_and_pays_for_the_names_that_were_purged_from_it() {
    let mut pool = Pool::new(3);
    let names = Vec::from_iter((100..400).map(|number| format!("a/{number}")));
    names.iter().for_each(|name| _ = pool.create(spec(name, &[1])));
    let before = pool.directory.footprint_bytes();
    pool.catalog(0, CatalogChange::CreateSnapshot { name: "s".into(), prefix: "a".into() })
        .unwrap();
    let purge = |name: &String| CatalogChange::Purge { name: name.clone(), unchanged_since: None };
    let after = |after: &str| Query::Purged { snapshot: "s".into(), after: after.into() };
    assert_eq!(pool.directory.query(&after("")), Ok(Answer::Purged(vec![])));

    names.iter().for_each(|name| _ = pool.catalog(1, purge(name)).unwrap());
    pool.restore();
    assert_eq!(pool.directory.query(&after("")), Ok(Answer::Purged(names[..256].into())));
    assert_eq!(pool.directory.query(&after(&names[255])), Ok(Answer::Purged(names[256..].into())));
    assert!(pool.directory.footprint_bytes() > before + 300 * 100);
    pool.catalog(0, CatalogChange::DeleteSnapshot { name: "s".into(), unchanged_since: None })
        .unwrap();
    assert_eq!(pool.directory.footprint_bytes(), before);
    assert!(pool.directory.query(&after("")).is_err());
}
