//! What the pool keeps for the programs of a node that restarts, and for how long.

use std::time::Duration;

use saltpan_engine::{BeginRequest, Engine, Transaction};
use saltpan_proto::directory::LockOwner;
use saltpan_proto::job::JobAttempt;
use saltpan_proto::{
    ArraySpec, CatalogChange, Declared, Error, ErrorKind, Index, Intent, Outcome, Reason, Result,
    TxnId, User,
};
use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::pool::{Node, Pool, begin, create, operator, read, user};

const BYTES: usize = 100_000;
const OWNER: LockOwner = LockOwner { pid: 1, thread: 2 };
const WITHIN: Duration = Duration::from_secs(9);

/// Runs a test with each node as the one that restarts, and so also with the leader. The array is all ones.
fn with_each_node(test: impl AsyncFn(&Pool, &Node, usize, &Node)) {
    for number in 0..5 {
        World::run(0, async |world| {
            let (pool, nodes) = Pool::found(world, 5, |config| config).await;
            let other = &nodes[(number + 1) % 5];
            create(&other.engine, BYTES).await;
            fill(&other.engine, 1).await;
            test(&pool, &nodes[number], number, other).await;
        });
    }
}

async fn fill(engine: &Engine, byte: u8) {
    let txn = begin(engine, Intent::Write, 0..BYTES).await.unwrap();
    txn.write(0, &[(0, &vec![byte; BYTES])]).await.unwrap();
    txn.commit(WITHIN).await.unwrap();
}

async fn request(engine: &Engine, intent: fn(Index) -> Intent) -> BeginRequest {
    let array = engine.array("field").await.unwrap().id;
    let ranges = vec![Declared { array, intent: intent(Index::default()) }];
    BeginRequest {
        user: user(),
        owner: OWNER,
        ranges,
        at: None,
        batch: None,
        may_defer_lock: false,
    }
}

async fn read_again(engine: &Engine, old: &Transaction) -> Result<Transaction> {
    let request = BeginRequest { at: Some(old.version()), ..request(engine, Intent::Read).await };
    engine.read_again(old.id(), request).await
}

/// A batch of `opener`'s, with a part that `other` has staged: all twos.
async fn open_batch(opener: &Engine, other: &Engine) -> TxnId {
    let batch = opener.begin_batch(&user(), OWNER).await.unwrap();
    let (id, request) = (batch.id(), request(other, Intent::Write).await);
    let part = other.begin(BeginRequest { batch: Some(id), ..request }).await.unwrap();
    part.write(0, &[(0, &vec![2; BYTES])]).await.unwrap();
    part.commit(WITHIN).await.unwrap();
    std::mem::forget(batch);
    id
}

async fn first_byte(engine: &Engine) -> u8 {
    read(&begin(engine, Intent::Read, 0..1).await.unwrap()).await.unwrap()[0]
}

#[test]
fn a_reader_that_began_just_before_a_crash_has_its_version_for_a_minute() {
    for away_s in [0, 58] {
        with_each_node(async |pool, node, number, other| {
            sleep(Duration::from_secs(5)).await;
            let reader = begin(&node.engine, Intent::Read, 0..BYTES).await.unwrap();
            node.host.kill();
            let start = async {
                sleep(Duration::from_secs(away_s)).await;
                pool.start(number).await
            };
            let (node, ()) = tokio::join!(start, fill(&other.engine, 2));
            sleep(Duration::from_secs(2)).await;
            let again = read_again(&node.engine, &reader).await.unwrap();
            sleep(Duration::from_secs(100)).await;
            assert!(read(&again).await.unwrap() == [1; BYTES]);
        });
    }
}

/// SRV6. The fault comes as soon as the node is back. A program claims one version after another, and
/// pauses for up to 3 s before each attempt.
fn claims_outlast_a_second_fault(is_paused: bool) {
    with_each_node(async |pool, node, number, other| {
        let (mut readers, request) = (Vec::new(), request(&node.engine, Intent::Read).await);
        for byte in [1, 2] {
            readers.push((byte, node.engine.begin(request.clone()).await.unwrap()));
            fill(&other.engine, byte + 1).await;
        }
        node.host.kill();
        let node = pool.start(number).await;
        node.engine.ready().await;
        if is_paused {
            node.host.pause();
            sleep(Duration::from_secs(15)).await;
            node.host.resume();
        } else {
            (0..5).filter(|&it| it != number).for_each(|it| pool.cut(number, it));
        }
        let claims = async {
            let mut refusals = 0;
            while let Some((byte, reader)) = readers.last() {
                sleep(Duration::from_secs(3)).await;
                let claim = BeginRequest { at: Some(reader.version()), ..request.clone() };
                match node.engine.read_again(reader.id(), claim).await {
                    Ok(again) => {
                        assert!(read(&again).await.unwrap() == [*byte; BYTES]);
                        readers.pop();
                    }
                    Err(Error { reason: None, .. }) if refusals < 5 => refusals += 1,
                    Err(error) => panic!("node {number}: {error}"),
                }
            }
        };
        let heal = async {
            sleep(Duration::from_secs(15)).await;
            pool.heal();
        };
        tokio::join!(claims, heal);
    });
}

#[test]
fn a_pause_does_not_use_up_the_time_that_readers_have_to_return() {
    claims_outlast_a_second_fault(true);
}

#[test]
fn a_partition_does_not_use_up_the_time_that_readers_have_to_return() {
    claims_outlast_a_second_fault(false);
}

#[test]
fn a_reader_that_returns_late_gets_an_error() {
    for (away_s, late_s) in [(0, 20), (320, 0)] {
        with_each_node(async |pool, node, number, other| {
            let reader = begin(&node.engine, Intent::Read, 0..BYTES).await.unwrap();
            fill(&other.engine, 2).await;
            node.host.kill();
            sleep(Duration::from_secs(away_s)).await;
            let node = pool.start(number).await;
            sleep(Duration::from_secs(late_s)).await;
            assert!(matches!(
                read_again(&node.engine, &reader).await,
                Err(Error { kind: ErrorKind::Unavailable, reason: Some(Reason::NotKept), .. })
            ));
        });
    }
}

#[test]
fn a_handover_keeps_temporaries_and_open_writes_until_they_are_dropped() {
    with_each_node(async |pool, node, number, other| {
        let writer = begin(&node.engine, Intent::Update, 0..BYTES).await.unwrap();
        let spill = node.engine.spill(&user(), BYTES as u64).unwrap();
        for txn in [&writer, &spill] {
            txn.write(0, &[(0, &vec![3; BYTES])]).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            txn.write(0, &[(0, &[4; 10])]).await.unwrap();
        }
        let all = [&writer, &spill].map(|txn| ((txn.id(), 0), 1, txn));
        let handover = node.engine.hand_over(&all).await;
        node.host.kill();
        std::mem::forget((writer, spill));
        sleep(Duration::from_secs(40)).await;
        let (node, unclaimed) = pool.start_after(number, Some(handover)).await;
        sleep(Duration::from_secs(100)).await;
        assert_eq!(Vec::from_iter(unclaimed.iter().map(|it| it.uid)), [operator().uid, user().uid]);
        for range in &unclaimed {
            assert!(read(&range.txn).await.unwrap() == [&[4; 10][..], &[3; BYTES - 10]].concat());
        }
        let writer = unclaimed[0].name.0;
        drop(unclaimed);
        sleep(Duration::from_secs(10)).await;
        let keys = [node.store.keys(), other.store.keys()].concat();
        assert!(keys.iter().all(|it| it.placed_by != writer && !it.placed_by.is_read_only()));
        assert_eq!(first_byte(&other.engine).await, 1);
    });
}

#[test]
fn a_batch_is_adopted_once_by_its_own_user_and_then_lasts() {
    with_each_node(async |pool, node, number, other| {
        let id = open_batch(&node.engine, &other.engine).await;
        node.host.kill();
        sleep(Duration::from_secs(3)).await;
        let engine = pool.start(number).await.engine;
        let stranger = User { uid: 1001, ..user() };
        let taken = engine.adopt_batch(id, &stranger, OWNER).await;
        assert!(matches!(taken, Err(Error { kind: ErrorKind::PermissionDenied, .. })));
        let unused = TxnId { sequence: id.sequence + 1, ..id };
        assert!(engine.adopt_batch(unused, &user(), OWNER).await.is_err());
        let batch = engine.adopt_batch(id, &user(), OWNER).await.unwrap();
        assert!(engine.adopt_batch(id, &user(), OWNER).await.is_err());
        assert!(matches!(
            other.engine.outcome(&stranger, id).await,
            Err(Error { kind: ErrorKind::PermissionDenied, .. })
        ));
        sleep(Duration::from_secs(100)).await;
        assert_eq!(first_byte(&other.engine).await, 1);
        batch.commit(WITHIN).await.unwrap();
        assert_eq!(first_byte(&other.engine).await, 2);
        assert_eq!(other.engine.outcome(&user(), id).await, Ok(Outcome::Committed));
    });
}

#[test]
fn a_batch_that_nobody_adopts_loses_its_locks_within_ten_seconds() {
    for restarts in [false, true] {
        with_each_node(async |pool, node, number, other| {
            let id = open_batch(&node.engine, &other.engine).await;
            node.host.kill();
            let early = if restarts { Some(pool.start(number).await) } else { None };
            tokio::time::timeout(Duration::from_secs(10), fill(&other.engine, 5)).await.unwrap();
            let node = if let Some(node) = early { node } else { pool.start(number).await };
            assert!(node.engine.adopt_batch(id, &user(), OWNER).await.is_err());
            assert_eq!(other.engine.outcome(&user(), id).await, Ok(Outcome::Refused));
            assert_eq!(first_byte(&other.engine).await, 5);
        });
    }
}

/// Whether the version that a rank had open on the leader's node outlasts that node and the rank's attempt.
fn is_kept_after_the_job(has_other_reader: bool, ends_first: bool) -> bool {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, 6, |config| config).await;
        let lost = nodes.iter().find(|it| it.control.role().leader).unwrap();
        let other = &nodes.iter().find(|it| !it.control.role().leader).unwrap().engine;
        let fill = async |byte| {
            let txn = begin(other, Intent::Write, 0..100).await.unwrap();
            txn.write(0, &[(0, &[byte; 100])]).await.unwrap();
            txn.commit(Duration::from_secs(9)).await.unwrap();
        };
        create(other, 100).await;
        let spec = ArraySpec::of_bytes("record", &[1]);
        other.catalog(&operator(), CatalogChange::Create { spec, mode: 0o600 }).await.unwrap();
        fill(1).await;
        let array = other.array("field").await.unwrap().id;
        let request = |pid, at| BeginRequest {
            user: user(),
            owner: LockOwner { pid, thread: 1 },
            ranges: vec![Declared { array, intent: Intent::Read(Index::default()) }],
            at,
            batch: None,
            may_defer_lock: false,
        };
        let version = other.begin(request(1, None)).await.unwrap().version();
        let attempt = JobAttempt { record: other.array("record").await.unwrap().id, version };
        let _member = lost.engine.join_attempt(7, attempt);
        let mut views = vec![lost.engine.begin(request(7, None)).await.unwrap()];
        sleep(Duration::from_secs(5)).await;
        if has_other_reader {
            views.push(lost.engine.begin(request(8, None)).await.unwrap());
        }
        let end_attempt = async || {
            let (name, attrs) = ("record".into(), "{}".into());
            let change = CatalogChange::SetAttrs { name, attrs, replacing: None };
            other.catalog(&operator(), change).await.unwrap();
            sleep(Duration::from_secs(3)).await;
        };
        let held_bytes =
            async || -> u64 { other.status().await.directory.unwrap().held_bytes.values().sum() };
        if ends_first {
            end_attempt().await;
        }
        lost.host.kill();
        sleep(Duration::from_secs(8)).await;
        fill(2).await;
        sleep(Duration::from_secs(2)).await;
        assert_eq!(held_bytes().await, 600);
        end_attempt().await;
        held_bytes().await == 600
    })
}

#[test]
fn the_end_of_a_jobs_attempt_frees_a_lost_nodes_versions_only_if_nobody_else_can_have_had_them() {
    assert!(!is_kept_after_the_job(false, false));
    assert!(is_kept_after_the_job(true, false), "another program began just before the crash");
    assert!(is_kept_after_the_job(false, true), "the reader had outlived its attempt");
}
