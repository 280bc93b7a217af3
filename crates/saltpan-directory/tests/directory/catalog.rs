//! Names, permissions, snapshots and quotas.

use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::pool::*;

fn names(pool: &Pool, prefix: &str) -> Vec<String> {
    match pool.directory.query(&Query::Arrays { prefix: prefix.into() }) {
        Ok(Answer::Arrays(arrays)) => arrays.into_iter().map(|info| info.spec.name).collect(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn renames_happen_together_or_not_at_all() {
    let mut pool = Pool::new(3);
    ["a", "a/x", "a-b", "b"].into_iter().for_each(|name| _ = pool.create(spec(name, &[1])));
    let rename = |pairs: [(&str, &str); 2]| CatalogChange::Rename {
        names: pairs.map(|(from, to)| (from.into(), to.into())).into(),
    };
    let taken = pool.catalog(1, rename([("a", "c"), ("a/x", "b")]));
    assert!(matches!(taken, Err(Error::AlreadyExists(_))));
    assert_eq!(names(&pool, "a"), ["a", "a/x"]);
    pool.catalog(1, rename([("a", "b"), ("b", "a/y")])).unwrap();
    assert_eq!(names(&pool, ""), ["a-b", "a/x", "a/y", "b"]);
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
        assert!(matches!(pool.catalog(uid, change), Err(Error::PermissionDenied(_))));
    }
    pool.catalog(0, give).unwrap();
    assert!(matches!(pool.begin(array, Index::default(), None), Err(Error::PermissionDenied(_))));
    assert_eq!(pool.status().users, [(2, (10, None))].into());
}

#[test]
fn a_user_at_the_quota_may_overwrite_but_not_grow() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[10]));
    pool.catalog(0, CatalogChange::SetQuota { uid: 1, bytes: Some(10) }).unwrap();
    pool.write(array, 0..10);
    pool.write(array, 2..8);
    let append = pool.append_record(array, 1);
    assert!(matches!(pool.apply(Command::Commit(append)), Err(Error::NoSpace(_))));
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
    assert!(matches!(pool.begin(array, Index::default(), None), Err(Error::NotFound(_))));
    assert_eq!(pool.map(array, version, 0..10), Ok(vec![piece(0..10, &extent, 0)]));
    assert_eq!(pool.status().old_versions[0].flash_bytes, 30);
    pool.catalog(1, CatalogChange::DeleteSnapshot { name: "s".into() }).unwrap();
    pool.collect(&[]);
    assert_eq!((pool.status().extents, pool.status().map_entries), (0, 0));
}
