//! Who is charged for what, and that one user cannot use up what the others need.

use std::ops::Range;

use saltpan_proto::directory::*;
use saltpan_proto::share::Limit;
use saltpan_proto::*;

use crate::catalog::limit_room;
use crate::pool::*;

const MIB: u64 = 1 << 20;

fn create(name: &str, attrs_bytes: u64) -> CatalogChange {
    let spec = ArraySpec { attrs: "x".repeat(attrs_bytes as usize), ..spec(name, &[1]) };
    CatalogChange::Create { spec, mode: 0o644 }
}

fn snapshot(name: &str, prefix: &str) -> CatalogChange {
    CatalogChange::CreateSnapshot { name: name.into(), prefix: prefix.into() }
}

fn begin_as(pool: &Pool, uid: u32, array: ArrayId, at: Option<Version>) -> Result<Begun> {
    let ranges = vec![(Declared { array, intent: Intent::Read(Index::default()) }, None)];
    match pool.directory.query(&Query::Begin(vec![BeginQuery {
        user: user(uid),
        ranges,
        at,
        batch: None,
        reader: None,
    }])) {
        Ok(Answer::Begin(mut answers)) => answers.remove(0),
        other => panic!("{other:?}"),
    }
}

/// An array of user 1's that anyone may read.
fn public(pool: &mut Pool, bytes: u64) -> ArrayId {
    let array = pool.create(spec("public", &[bytes]));
    let (name, mode) = ("public".into(), Some(0o644));
    pool.catalog(1, CatalogChange::SetAccess { name, owner: None, group: None, mode })
        .expect("it is the owner");
    pool.write(array, 0..bytes);
    array
}

#[test]
fn users_who_fill_the_catalog_leave_room_for_the_next_and_for_the_operator() {
    let mut pool = Pool::new(3);
    limit_room(&mut pool, 64 * MIB);
    for uid in [7, 8] {
        let mut made = (0..).map(|at| pool.catalog(uid, create(&format!("{uid}/{at}"), 100_000)));
        assert!(made.next().unwrap().is_ok());
        let refusal = made.find_map(Result::err).unwrap();
        assert!(refusal.to_string().contains(&format!("user {uid} has reached")), "{refusal}");
        assert_eq!(pool.status().users[&uid].at_limit, [Limit::DirectoryMemory]);
    }
    pool.restore();
    let array = pool.create(spec("mine", &[1000]));
    (0..500).for_each(|byte| _ = pool.write(array, 2 * byte..2 * byte + 1));
    assert_eq!(pool.status().users[&1].at_limit, []);
    pool.catalog(0, create("operator", MIB)).unwrap();
}

#[test]
fn an_old_version_is_charged_to_whoever_keeps_it_and_not_to_its_owner() {
    let mut pool = Pool::new(3);
    let array = public(&mut pool, 1000);
    pool.catalog(0, CatalogChange::SetQuota { uid: 7, bytes: Some(1500) }).unwrap();
    pool.collect(&[]);
    let owner = pool.status().users[&1].clone();
    for round in 1..=2 {
        pool.catalog(7, snapshot(&round.to_string(), "public")).unwrap();
        pool.write(array, 0..1000);
        pool.collect(&[]);
        assert_eq!(pool.status().users[&7].old_version_bytes, round * 1000);
        assert_eq!(pool.status().users[&1], owner);
    }
    pool.restore();
    assert!(matches!(
        pool.catalog(7, snapshot("3", "public")),
        Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })
    ));
    assert_eq!(pool.status().users[&7].at_limit, [Limit::Quota]);

    pool.catalog(1, CatalogChange::Delete { name: "public".into() }).unwrap();
    pool.collect(&[]);
    assert!(!pool.status().users.contains_key(&1));
    for name in ["1", "2"] {
        pool.catalog(7, CatalogChange::DeleteSnapshot { name: name.into(), unchanged_since: None })
            .unwrap();
    }
    pool.collect(&[]);
    assert_eq!((pool.status().users[&7].directory_bytes, pool.directory.footprint_bytes()), (0, 0));
}

#[test]
fn a_byte_that_keeps_a_whole_extent_costs_that_extent() {
    let mut pool = Pool::new(3);
    let source = public(&mut pool, MIB);
    pool.catalog(0, CatalogChange::SetQuota { uid: 1, bytes: Some(MIB + MIB / 2) }).unwrap();
    let version = pool.version();
    let mut link = |uid: u32| {
        let name = uid.to_string();
        pool.catalog(uid, CatalogChange::Create { spec: spec(&name, &[MIB]), mode: 0o600 })
            .unwrap();
        pool.catalog(uid, CatalogChange::Reflink { source, version, name, bytes: 0..1 })
    };
    link(1).unwrap();
    pool.catalog(1, snapshot("kept", "1")).unwrap();
    for name in ["1", "public"] {
        pool.catalog(1, CatalogChange::Delete { name: name.into() }).unwrap();
        pool.collect(&[]);
    }
    pool.restore();
    assert_eq!(pool.status().users[&1].old_version_bytes, MIB - 1);
    let array = pool.create(spec("next", &[MIB]));
    let txn = pool.lock(0, &[update(array, 0..MIB)]);
    let extent = pool.extent(txn, MIB, 1, &[0, 1, 2]);
    let commit = Command::Commit(pool.record(txn, array, 0, &extent));
    assert!(matches!(
        pool.apply(commit),
        Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })
    ));

    pool.catalog(1, CatalogChange::DeleteSnapshot { name: "kept".into(), unchanged_since: None })
        .unwrap();
    pool.collect(&[]);
    assert_eq!(pool.status().users[&1].old_version_bytes, 0);
}

#[test]
fn a_reader_that_keeps_too_much_cannot_pile_up_versions_of_anothers_array() {
    let mut pool = Pool::new(3);
    let array = public(&mut pool, 100 * MIB);
    pool.catalog(0, CatalogChange::SetQuota { uid: 7, bytes: Some(MIB) }).unwrap();
    let pin = Pin { array, version: pool.version(), uid: 7 };
    pool.write(array, 0..100 * MIB);
    pool.collect(&[pin]);
    assert_eq!(pool.status().users[&7].at_limit, [Limit::OldVersions]);
    let second = Pin { version: begin_as(&pool, 7, array, None).unwrap().version, ..pin };
    pool.write(array, 0..100 * MIB);
    pool.collect(&[pin, second]);
    assert_eq!(begin_as(&pool, 7, array, None).unwrap_err().reason, Some(Reason::OldVersions));
    begin_as(&pool, 7, array, Some(pin.version)).unwrap();
    begin_as(&pool, 8, array, None).unwrap();

    // Another reader of that version takes the charge over.
    pool.collect(&[Pin { uid: 8, ..pin }]);
    begin_as(&pool, 7, array, None).unwrap();
    assert_eq!(pool.status().users[&8].old_version_bytes, 100 * MIB);
}

#[test]
fn what_others_overwrite_during_a_batch_limits_only_further_batches() {
    let mut pool = Pool::new(3);
    let array = public(&mut pool, 100 * MIB);
    pool.catalog(0, CatalogChange::SetQuota { uid: 7, bytes: Some(MIB) }).unwrap();
    let open_batch = |pool: &mut Pool| {
        let txn = pool.txn(0);
        let owner = LockOwner { pid: 8, thread: txn.sequence };
        pool.apply(Command::OpenBatch { txn, user: user(7), owner })
    };
    open_batch(&mut pool).unwrap();
    pool.write(array, 0..100 * MIB);
    pool.collect(&[]);
    assert_eq!(pool.status().users[&7].old_version_bytes, 100 * MIB);
    assert_eq!(pool.status().users[&7].at_limit, []);
    begin_as(&pool, 7, array, None).unwrap();
    open_batch(&mut pool).unwrap();
    assert_eq!(open_batch(&mut pool).unwrap_err().reason, Some(Reason::OldVersions));
}

#[test]
fn a_reader_that_keeps_too_much_gets_no_more_where_the_owner_could_then_not_rewrite() {
    for starts_with_batch in [false, true] {
        let mut pool = Pool::new(3);
        let array = public(&mut pool, 250 * MIB);
        pool.catalog(0, CatalogChange::SetQuota { uid: 7, bytes: Some(MIB) }).unwrap();
        let open_batch = |pool: &mut Pool| {
            let txn = pool.txn(0);
            let owner = LockOwner { pid: 8, thread: txn.sequence };
            pool.apply(Command::OpenBatch { txn, user: user(7), owner }).map(|_| txn)
        };
        let batch = starts_with_batch.then(|| open_batch(&mut pool).unwrap());
        let pin = Pin { array, version: pool.version(), uid: 7 };
        pool.write(array, 0..250 * MIB);
        pool.collect(if starts_with_batch { &[] } else { std::slice::from_ref(&pin) });
        assert_eq!(begin_as(&pool, 7, array, None).unwrap_err().reason, Some(Reason::OldVersions));
        assert_eq!(open_batch(&mut pool).unwrap_err().reason, Some(Reason::OldVersions));
        begin_as(&pool, 7, array, Some(pin.version)).unwrap();
        begin_as(&pool, 8, array, None).unwrap();
        match batch {
            Some(txn) => _ = pool.must(Command::Publish { txn }),
            None => pool.collect(&[]),
        }
        begin_as(&pool, 7, array, None).unwrap();
        open_batch(&mut pool).unwrap();
    }
}

#[test]
fn nor_does_it_get_one_more_by_a_snapshot() {
    let mut pool = Pool::new(3);
    let array = public(&mut pool, 250 * MIB);
    pool.catalog(0, CatalogChange::SetQuota { uid: 7, bytes: Some(MIB) }).unwrap();
    let pin = Pin { array, version: pool.version(), uid: 7 };
    pool.write(array, 0..250 * MIB);
    pool.collect(&[pin]);
    let refusal = pool.catalog(7, snapshot("kept", "public")).unwrap_err();
    assert_eq!(refusal.reason, Some(Reason::OldVersions));
    assert!(matches!(refusal.kind, ErrorKind::NoSpace));
    pool.collect(&[]);
    pool.catalog(7, snapshot("kept", "public")).unwrap();
}

#[test]
fn dead_bytes_that_compaction_has_not_freed_count_beyond_a_sweep_or_two() {
    let mut pool = Pool::new(3);
    pool.catalog(0, CatalogChange::SetQuota { uid: 1, bytes: Some(50 * MIB) }).unwrap();
    let array = pool.create(spec("a", &[48 * MIB]));
    for sweep in 0..6 {
        // Each leaves one byte of the last.
        pool.write(array, sweep..48 * MIB);
        pool.collect(&[]);
        let paid_bytes = pool.status().users[&1].old_version_bytes;
        assert_eq!(paid_bytes.div_ceil(MIB), (sweep * 48).saturating_sub(100));
    }
    assert_eq!(pool.status().users[&1].at_limit, [Limit::Quota]);
}

#[test]
fn snapshots_pass_a_quota_by_one_version_at_most_although_nothing_is_collected() {
    for deletes in [false, true] {
        let mut pool = Pool::new(3);
        pool.catalog(0, CatalogChange::SetQuota { uid: 1, bytes: Some(8 * MIB) }).unwrap();
        let mut array = pool.create(spec("a", &[4 * MIB]));
        let sweep = |number: u32| {
            if deletes {
                pool.catalog(1, CatalogChange::Delete { name: "a".into() }).unwrap();
                array = pool.create(spec("a", &[4 * MIB]));
            }
            // No snapshot sees the first of these.
            (0..2).for_each(|_| _ = pool.write(array, 0..4 * MIB));
            let (txn, change) = (pool.txn(0), snapshot(&number.to_string(), "a"));
            pool.log(Command::Catalog { txn, user: user(1), change, fresh_id: ArrayId(0) })
        };
        let answers = [0, 1, 2].map(sweep);
        assert_eq!(answers[..2], [Ok(Applied::Done), Ok(Applied::Done)]);
        assert!(matches!(
            answers[2],
            Ok(Applied::AwaitsCollection(Error { kind: ErrorKind::NoSpace, reason: None, .. }))
        ));
        pool.collect(&[]);
        assert!(matches!(
            pool.catalog(1, snapshot("2", "a")),
            Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })
        ));
    }
}

#[test]
fn an_append_waits_for_the_collection_of_an_old_version_that_strands_dead_bytes() {
    let mut pool = Pool::new(3);
    pool.catalog(0, CatalogChange::SetQuota { uid: 1, bytes: Some(50 * MIB) }).unwrap();
    let (field, log) = (pool.create(spec("field", &[48 * MIB])), pool.create(spec("log", &[0])));
    pool.write(field, 0..48 * MIB);
    pool.write(field, 2..48 * MIB);
    pool.collect(&[]);
    let pin = Pin { array: field, version: pool.version(), uid: 1 };
    pool.write(field, 1..2);
    let append = Command::Commit(pool.append_record(log, 10));
    let waits = pool.apply(append.clone());
    assert!(
        matches!(waits, Ok(Applied::AwaitsCollection(Error { kind: ErrorKind::NoSpace, reason: None, message: why, .. })) if why.contains("quota"))
    );
    // No collection frees what a reader keeps, so that is not waited for.
    pool.collect(&[pin]);
    let refused = Command::Commit(pool.append_record(log, 10));
    assert!(matches!(
        pool.apply(refused),
        Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })
    ));
    pool.collect(&[]);
    assert!(matches!(pool.apply(append), Ok(Applied::Committed(_))));
}

#[test]
fn a_user_who_holds_little_goes_on_when_another_has_overfilled_the_directory() {
    let mut pool = Pool::new(3);
    let mine = pool.create(spec("mine", &[1000]));
    (0..12).for_each(|at| _ = pool.catalog(7, create(&at.to_string(), MIB)).unwrap());
    limit_room(&mut pool, 32 * MIB);
    assert!(pool.directory.footprint_bytes() > 32 * MIB);
    assert!(matches!(
        pool.catalog(7, create("more", 0)),
        Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })
    ));
    pool.write(mine, 0..10);
    pool.catalog(1, create("small", 100)).unwrap();
    assert!(matches!(
        pool.catalog(1, create("large", MIB)),
        Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })
    ));
}

#[test]
fn a_staged_entry_is_charged_for_the_copy_that_publishing_makes() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[10_000]));
    let batch = pool.open_batch(0);
    pool.stage(batch, array, 0, 1, 1000);
    let staged_bytes = pool.directory.footprint_bytes();
    pool.must(Command::Publish { txn: batch });
    let logged_bytes = crate::commit_logs::LOG_BYTES + crate::commit_logs::LINE_BYTES;
    assert!(pool.directory.footprint_bytes() <= staged_bytes + logged_bytes);
}

#[test]
fn listings_come_in_bounded_pages_that_miss_nothing() {
    let mut pool = Pool::new(3);
    let mut names: Vec<_> =
        (0..3000).map(|at| format!("a/{at}")).chain(["a/last".into()]).collect();
    for (at, name) in names.iter().enumerate() {
        pool.catalog(1, create(name, if at % 1000 == 0 { MIB } else { 0 })).unwrap();
    }
    ["a-b", "b"].into_iter().for_each(|other| _ = pool.catalog(1, create(other, 0)).unwrap());
    pool.catalog(1, snapshot("kept", "a")).unwrap();
    names.sort();
    for (prefix, snapshot) in [("a", None), ("", Some("kept".to_owned()))] {
        let mut listed = Vec::<String>::new();
        loop {
            let (prefix, snapshot, after) =
                (prefix.into(), snapshot.clone(), listed.last().cloned());
            let listing =
                ArrayListing { prefix, snapshot, with_attrs: true, after, ..Default::default() };
            let Ok(Answer::Arrays(page)) = pool.directory.query(&Query::Arrays(listing)) else {
                panic!("no page")
            };
            assert!(schema::encode(&page).len() < 3 << 19);
            listed.extend(page.items.into_iter().map(|array| array.spec.name));
            if page.is_last {
                break;
            }
        }
        assert_eq!(listed, names);
    }
}

#[test]
fn an_old_version_that_overfills_the_flash_stops_no_user_who_holds_little() {
    let mut pool = Pool::new(3);
    // Each node has 1,024 MiB, and gets a copy of everything.
    let commit = |pool: &mut Pool, uid, array, at: u64| {
        let (txn, bytes) = (pool.txn(0), at * MIB..(at + 1) * MIB);
        pool.must(Command::Lock(LockRequest {
            may_wait: false,
            despite_drain: false,
            txn,
            user: user(uid),
            owner: LockOwner { pid: 7, thread: txn.sequence },
            ranges: [update(array, bytes.clone())].as_slice().into(),
            batch: None,
        }));
        let extent = pool.extent(txn, MIB, 1, &[0, 1, 2]);
        Command::Commit(Commit { user: user(uid), ..pool.record(txn, array, bytes.start, &extent) })
    };
    let fill = |pool: &mut Pool, uid, array, mib: Range<u64>| {
        let commits = |&at: &u64| {
            let command = commit(pool, uid, array, at);
            matches!(pool.apply(command), Ok(Applied::Committed(_)))
        };
        mib.take_while(commits).count()
    };
    let [results, small, large] = [0, 1, 7].map(|uid| {
        let spec = spec(&uid.to_string(), &[1024 * MIB]);
        pool.catalog(uid, CatalogChange::Create { spec, mode: 0o644 }).unwrap()
    });
    assert_eq!(fill(&mut pool, 1, small, 0..1), 1);
    assert_eq!(fill(&mut pool, 0, results, 0..70), 70);
    let taken = fill(&mut pool, 7, large, 0..1024) as u64;
    assert!((770..790).contains(&taken), "{taken}");
    pool.catalog(8, snapshot("kept", "0")).unwrap();
    assert_eq!(fill(&mut pool, 0, results, 0..70), 70);
    pool.collect(&[]);
    assert_eq!(pool.status().users[&7].at_limit, [Limit::Flash]);
    assert_eq!(fill(&mut pool, 7, large, taken + 1..1024), 0);

    let command = commit(&mut pool, 1, small, 1);
    assert_eq!(pool.status().users[&1].at_limit, []);
    assert!(matches!(pool.apply(command), Ok(Applied::Committed(_))));
    assert!(fill(&mut pool, 1, small, 2..1024) <= 2, "the rest is for repair");
    assert_eq!(pool.status().users[&1].at_limit, [Limit::Flash]);
}

/// User 1 has a quota of 1,200 bytes, and a snapshot of the 800 in "x", which have been overwritten since.
struct Restorer {
    pool: Pool,
    source: ArrayId,
    version: Version,
}

impl Restorer {
    fn new() -> Self {
        let mut pool = Pool::new(3);
        pool.catalog(0, CatalogChange::SetQuota { uid: 1, bytes: Some(1200) }).expect("it may");
        let source = pool.create(spec("x", &[800]));
        pool.write(source, 0..800);
        [".staging/r", ".staging/other"].into_iter().for_each(|name| _ = pool.create_group(name));
        pool.catalog(1, snapshot("s", "x")).expect("it fits");
        let version = pool.version();
        pool.write(source, 0..800);
        Self { version, pool, source }
    }

    fn reflink(&self, name: &str) -> CatalogChange {
        let Self { source, version, .. } = *self;
        CatalogChange::Reflink { source, version, name: name.into(), bytes: 0..800 }
    }

    fn share(&mut self, name: &str) -> Result<ArrayId> {
        let id = self.pool.create(spec(name, &[800]));
        self.pool.catalog(1, self.reflink(name)).map(|_| id)
    }

    fn rename(&mut self, names: &[(&str, &str)], replacing: &[&str]) -> Result<ArrayId> {
        let names = names.iter().map(|&(from, to)| (from.into(), to.into())).collect();
        let replacing = replacing.iter().map(|&name| name.into()).collect();
        self.pool.catalog(1, CatalogChange::Rename { names, replacing, unchanged_since: None })
    }
}

fn is_over_quota<T>(result: Result<T>) -> bool {
    matches!(result, Err(Error { kind: ErrorKind::NoSpace, message: why, .. }) if why.contains("their quota"))
}

#[test]
fn a_restore_that_is_over_a_quota_holds_nothing_new_and_must_replace_as_much() {
    let mut it = Restorer::new();
    it.pool.catalog(0, snapshot("later", "x")).unwrap();
    let (first, later) = (it.version, it.pool.version());
    it.pool.write(it.source, 0..800);
    it.pool.catalog(0, CatalogChange::SetQuota { uid: 1, bytes: Some(1000) }).unwrap();
    assert!(is_over_quota(it.share("visible")));
    let hidden = it.share(".staging/r/0").unwrap();
    it.pool.restore();
    it.version = later;
    assert!(is_over_quota(it.share(".staging/r/1")), "no rename could make room for both");
    it.version = first;
    let txn = it.pool.lock(0, &[update(hidden, 0..800)]);
    let extent = it.pool.extent(txn, 800, 1, &[0, 1, 2]);
    let overwrite = Command::Commit(it.pool.record(txn, hidden, 0, &extent));
    assert!(is_over_quota(it.pool.apply(overwrite)));

    it.rename(&[(".staging/r/0", ".staging/other/0")], &[]).unwrap();
    assert!(is_over_quota(it.rename(&[(".staging/other/0", "beside")], &[])));
    it.rename(&[(".staging/other/0", "x")], &["x"]).unwrap();
    it.pool.write(hidden, 0..800);
}

#[test]
fn a_deleted_array_is_restored_once_for_what_its_snapshot_pays() {
    let mut it = Restorer::new();
    it.pool.catalog(1, CatalogChange::Delete { name: "x".into() }).unwrap();
    it.pool.collect(&[]);
    for name in [".staging/r/0", ".staging/r/1"] {
        it.share(name).unwrap();
    }
    it.rename(&[(".staging/r/0", "x"), (".staging/r/1", "twin")], &[]).expect("they cost it once");
    it.share(".staging/r/0").unwrap();
    assert!(is_over_quota(it.rename(&[(".staging/r/0", "y")], &[])));
}

#[test]
fn only_a_snapshot_is_restored_over_a_quota() {
    let mut it = Restorer::new();
    it.pool.create(spec(".staging/r/0", &[800]));
    let (txn, change) = (it.pool.txn(0), it.reflink(".staging/r/0"));
    let command = Command::Catalog { txn, user: user(1), change, fresh_id: ArrayId(0) };
    let next = Version(it.pool.version().0 + 1);
    it.pool.directory.clone().apply(next, command).0.unwrap();
    it.pool
        .catalog(1, CatalogChange::DeleteSnapshot { name: "s".into(), unchanged_since: None })
        .unwrap();
    assert!(is_over_quota(it.share(".staging/r/1")));
}

#[test]
fn opt5_a_user_is_at_the_limit_once_the_smallest_of_three_domains_is_full() {
    for (mut pool, is_finalized) in [(Pool::new(1), true), (Pool::not_finalized(1), false)] {
        for (node, domain) in (0..).zip("abcaabb".chars()) {
            let mut join = pool.join_command(node);
            let Command::Join { domain: own, .. } = &mut join else { unreachable!() };
            *own = domain.into();
            pool.must(join);
            pool.must(Command::Ready { node: NodeId(node), incarnation: pool.incarnation(node) });
        }
        let safety = pool.status().safety;
        assert_eq!([safety.usable_flash_bytes, safety.unusable_flash_bytes], [3 << 30, 4 << 30]);
        let array = pool.create(spec("a", &[1 << 30]));
        let mut fits = |start: u64| {
            let txn = pool.lock(0, &[update(array, start..start + (1 << 24))]);
            let extent = pool.extent(txn, 1 << 24, 1, &[0, 1, 2]);
            matches!(
                pool.apply(Command::Commit(pool.record(txn, array, start, &extent))),
                Ok(Applied::Committed(_))
            )
        };
        let all_fit = (0..1 << 30).step_by(1 << 24).all(&mut fits);
        let is_at_limit = pool.status().users.values().any(|it| !it.at_limit.is_empty());
        assert_eq!((all_fit, is_at_limit), (!is_finalized, is_finalized));
    }
}
