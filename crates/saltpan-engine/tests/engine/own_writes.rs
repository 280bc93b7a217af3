//! A transaction reads back what it has sent to other nodes, and that the directory does not list.

use std::time::Duration;

use saltpan_consensus::Freshness;
use saltpan_engine::{BeginRequest, Config, Engine, Transaction};
use saltpan_proto::directory::{Answer, LockOwner, Query};
use saltpan_proto::{ArraySpec, Axis, CatalogChange, Declared, Error, ErrorKind, Index, Intent};
use saltpan_runtime::fake::World;
use tokio::time::{Instant, sleep};

use crate::pool::{Pool, begin, create, operator, read, total};

const NODES: usize = 5;
const SECOND: Duration = Duration::from_secs(1);
/// One coded extent, of which the writer holds too little to read it alone.
const BYTES: usize = 900 << 10;

fn contents() -> Vec<u8> {
    (0..BYTES).map(|at| (at % 251) as u8).collect()
}

/// An open transaction whose bytes have all left its node's memory.
async fn write(engine: &Engine) -> Transaction {
    create(engine, BYTES).await;
    let txn = begin(engine, Intent::Write, 0..BYTES).await.unwrap();
    txn.write(0, &[(0, &contents())]).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    txn
}

#[test]
fn a_read_of_own_writes_outlasts_a_restart_of_every_other_node() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let (pool, nodes) = Pool::found(world, NODES, |config| config).await;
            let txn = write(&nodes[0].engine).await;
            nodes[1..].iter().for_each(|node| node.host.kill());
            let restart = async {
                sleep(Duration::from_secs(1)).await;
                futures::future::join_all((1..NODES).map(|number| pool.start(number))).await
            };
            let (read, _restarted) = futures::join!(read(&txn), restart);
            assert_eq!(read.map(|bytes| bytes == contents()), Ok(true), "seed {seed}");
        });
    }
}

#[test]
fn a_read_of_own_writes_that_their_holders_have_dropped_fails_at_once() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, NODES, |config| config).await;
        let txn = write(&nodes[0].engine).await;
        for node in &nodes {
            for key in node.store.keys() {
                node.store.delete(key);
            }
        }
        let started = Instant::now();
        assert!(matches!(
            read(&txn).await,
            Err(Error { kind: ErrorKind::Unavailable, reason: None, .. })
        ));
        assert!(started.elapsed() < Duration::from_secs(1));
    });
}

#[test]
fn a_shard_that_is_lost_while_its_transaction_is_open_is_replaced_before_the_commit() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 8, |config| config).await;
        let txn = write(&nodes[0].engine).await;
        let mut holders = (1..8).filter(|&node| nodes[node].store.shard_count() > 0);
        let [damaged, others @ ..] = [(); 3].map(|()| holders.next().unwrap());
        let disk = &pool.disks[damaged];
        disk.files()
            .iter()
            .filter(|(file, _)| file.ends_with(".slab"))
            .for_each(|(file, _)| disk.delete(file));
        sleep(Duration::from_secs(10)).await;

        txn.commit(Duration::from_secs(9)).await.unwrap();
        others.iter().for_each(|&node| nodes[node].host.kill());
        let reader = begin(&nodes[0].engine, Intent::Read, 0..BYTES).await.unwrap();
        assert_eq!(read(&reader).await.map(|bytes| bytes == contents()), Ok(true));
    });
}

/// The tile is just over 3 MiB, so its last extent has only the end of the last row. The commit maps
/// that to the edge's copy, and the extent must stay all the same.
#[test]
fn a_view_that_outlives_its_commit_keeps_an_extent_that_has_only_edge_bytes() {
    const SHAPE: [u64; 2] = [4327, 727];
    World::run(0, async |world| {
        let configure = |config| Config { shard_bytes: 64 << 10, ..config };
        let (_pool, nodes) = Pool::found(world, NODES, configure).await;
        let (engine, user) = (&nodes[0].engine, operator());
        let spec = ArraySpec::of_bytes("field", &[SHAPE[0], 2 * SHAPE[1]]);
        engine.catalog(&user, CatalogChange::Create { spec, mode: 0o600 }).await.unwrap();
        let array = engine.array("field").await.unwrap().id;
        let intent = Intent::Write(Index(SHAPE.map(|len| Axis::range(0, len as i64)).into()));
        let (ranges, owner) = (vec![Declared { array, intent }], LockOwner { pid: 1, thread: 1 });
        let request =
            BeginRequest { user, owner, ranges, at: None, batch: None, may_defer_lock: false };
        let txn = engine.begin(request).await.unwrap();
        let tile: Vec<_> = (0..SHAPE[0] * SHAPE[1]).map(|at| (at % 251) as u8 + 1).collect();
        for (nth, block) in tile.chunks(1 << 20).enumerate() {
            txn.write(0, &[((nth as u64) << 20, block)]).await.unwrap();
        }
        txn.commit(Duration::from_secs(9)).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        assert_eq!(read(&txn).await.map(|bytes| bytes == tile), Ok(true));
    });
}

/// The pool goes on publishing without the writer's node, so the commit's version comes after those
/// that are kept for it. That version is overwritten before the node can pin it.
#[test]
fn a_view_outlasts_a_commit_that_is_published_after_its_node_has_lost_its_lease() {
    const RUNS: usize = 30_000;
    World::run(0, async |world| {
        let configure = |it| Config { record_pieces: 16_000, least_tile_runs: u64::MAX, ..it };
        let (pool, nodes) = Pool::found(world, 6, configure).await;
        let node = nodes.iter().position(|it| !it.control.role().voter).unwrap();
        let leader = nodes.iter().find(|it| it.control.role().leader).unwrap();
        create(&leader.engine, BYTES).await;
        let array = leader.engine.array("field").await.unwrap().id;
        let view = begin(&nodes[node].engine, Intent::Update, 0..BYTES).await.unwrap();
        let mut expected = vec![0; BYTES];
        (0..RUNS).for_each(|run| expected[run * 30..][..20].fill(7));
        let runs = Vec::from_iter((0..RUNS as u64).map(|run| (run * 30, &[7u8; 20][..])));
        view.write(0, &runs).await.unwrap();

        let meanwhile = async {
            let query = Query::Written { user: operator(), array, index: Index::default() };
            let since = view.version();
            let ask = || leader.control.ask(query.clone(), Freshness::AtLeast(since), SECOND);
            let started = Instant::now();
            while ask().await != Ok(Answer::Publishing) {
                assert!(started.elapsed() < 9 * SECOND, "it was published in one entry");
                sleep(Duration::from_millis(1)).await;
            }
            (0..6).for_each(|other| pool.cut(node, other));
            pool.disks.iter().for_each(|disk| disk.set_latency_ms(500..501));
            sleep(10 * SECOND).await;
            let asked = leader.control.ask(Query::Membership, Freshness::Newest, 9 * SECOND);
            let Ok(Answer::Membership(members)) = asked.await else { panic!() };
            pool.disks.iter().for_each(|disk| disk.set_latency_ms(1..2));
            let txn = begin(&leader.engine, Intent::Write, 0..BYTES).await.unwrap();
            txn.write(0, &[(0, &contents())]).await.unwrap();
            txn.commit(9 * SECOND).await.unwrap();
            drop(txn);
            sleep(2 * SECOND).await;
            pool.heal();
            members.changed
        };
        let (committed, lapsed_at) = futures::join!(view.commit(30 * SECOND), meanwhile);
        assert!(lapsed_at < committed.unwrap().version);
        sleep(60 * SECOND).await;
        assert_eq!(total(&nodes, "leases_lost"), 1);
        assert_eq!(read(&view).await.map(|bytes| bytes == expected), Ok(true));
    });
}
