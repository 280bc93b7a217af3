//! What a node's heartbeats cost when its programs hold many views, and what late ones do.

use std::time::Duration;

use saltpan_engine::{BeginRequest, Engine, Transaction};
use saltpan_proto::directory::LockOwner;
use saltpan_proto::{ArraySpec, CatalogChange, Declared, Index, Intent};
use saltpan_runtime::fake::World;
use tokio::time::{sleep, timeout};

use crate::pool::{Pool, begin, create, operator, read, user};

async fn open_many_views(engine: &Engine) -> Vec<Transaction> {
    let create = async |name: &str| {
        let spec = ArraySpec::of_bytes(name, &[1]);
        engine.catalog(&operator(), CatalogChange::Create { spec, mode: 0o666 }).await.unwrap();
        engine.array(name).await.unwrap().id
    };
    let (mut ranges, mut views) = (Vec::new(), Vec::new());
    for number in 0..180 {
        let array = create(&format!("a{number}")).await;
        ranges.push(Declared { array, intent: Intent::Read(Index::default()) });
        let request = BeginRequest {
            user: user(),
            owner: LockOwner { pid: 1, thread: 1 },
            ranges: ranges.clone(),
            at: None,
            batch: None,
            may_defer_lock: false,
        };
        views.push(engine.begin(request).await.unwrap());
    }
    views
}

async fn check_answers(engine: &Engine) {
    for _ in 0..100 {
        let answer = timeout(Duration::from_secs(2), engine.array("a0")).await;
        assert!(matches!(answer, Ok(Ok(_))), "bug CON18: the directory does not answer");
        sleep(Duration::from_millis(300)).await;
    }
}

/// The leader's link carries the heartbeats of all nodes. This is one
/// node's part of that link, and of a user's idle views, each at a twentieth of its real size.
#[test]
fn idle_views_hold_up_no_call_to_the_directory() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 6, |config| config).await;
        let status = nodes[0].engine.status().await;
        let node = status.nodes.iter().position(|it| !it.report.as_ref().unwrap().voter).unwrap();
        let _views = open_many_views(&nodes[node].engine).await;
        pool.limit_bandwidth(100_000);
        check_answers(&nodes[node].engine).await;
    });
}

/// The heartbeat that names them all takes so long that the next overtakes it, through a relay.
#[test]
fn a_new_leader_stops_asking_for_pins_that_are_slow_to_arrive() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 6, |config| config).await;
        let status = nodes[0].engine.status().await;
        let node = status.nodes.iter().position(|it| !it.report.as_ref().unwrap().voter).unwrap();
        let leader = status.nodes.iter().position(|it| it.report.as_ref().unwrap().leader).unwrap();
        let _views = open_many_views(&nodes[node].engine).await;
        sleep(Duration::from_secs(2)).await;
        pool.limit_bandwidth(100_000);
        nodes[leader].host.kill();
        sleep(Duration::from_secs(10)).await;
        check_answers(&nodes[node].engine).await;
    });
}

const BYTES: usize = 1 << 20;

async fn fill(engine: &Engine, byte: u8) {
    let txn = begin(engine, Intent::Write, 0..BYTES).await.unwrap();
    txn.write(0, &[(0, &vec![byte; BYTES])]).await.unwrap();
    txn.commit(Duration::from_secs(9)).await.unwrap();
}

/// The heartbeat was made before the begin. It arrives when its leader has been elected anew, and
/// has forgotten the later ones.
#[test]
fn a_late_heartbeat_takes_no_old_version_from_under_a_view() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 6, |config| config).await;
        let node = nodes.iter().position(|it| !it.control.role().voter).unwrap();
        let leader = nodes.iter().position(|it| it.control.role().leader).unwrap();
        let writer = &nodes[leader].engine;
        create(writer, BYTES).await;
        fill(writer, 1).await;
        let keeper = begin(writer, Intent::Read, 0..BYTES).await.unwrap();
        fill(writer, 2).await;
        sleep(Duration::from_secs(2)).await;

        let deliver = pool.hold_back(node, Duration::from_millis(450)).await;
        let array = writer.array("field").await.unwrap().id;
        let request = BeginRequest {
            user: user(),
            owner: LockOwner { pid: 1, thread: 1 },
            ranges: vec![Declared { array, intent: Intent::Read(Index::default()) }],
            at: Some(keeper.version()),
            batch: None,
            may_defer_lock: false,
        };
        let view = nodes[node].engine.begin(request).await.unwrap();

        // Only the same leader can win, and the node is slow to reach it.
        let cut = |is_cut: &dyn Fn(usize, usize) -> bool| {
            pool.heal();
            let pairs = (0..6).flat_map(|one| (0..6).map(move |other| (one, other)));
            pairs.filter(|it| is_cut(it.0, it.1)).for_each(|it| pool.cut(it.0, it.1));
        };
        let await_lead = async |leads| {
            while nodes[leader].control.role().leader != leads {
                sleep(Duration::from_millis(10)).await;
            }
        };
        cut(&|_, _| true);
        drop(keeper);
        timeout(Duration::from_secs(10), await_lead(false)).await.unwrap();
        cut(&|one, other| one == node || (one != leader && other != leader));
        timeout(Duration::from_secs(10), await_lead(true)).await.unwrap();
        sleep(Duration::from_millis(200)).await;
        deliver();
        sleep(Duration::from_secs(2)).await;
        pool.heal();
        sleep(Duration::from_secs(10)).await;
        let bytes = timeout(Duration::from_secs(60), read(&view)).await;
        assert_eq!(bytes.map(|it| it.map(|it| it == [1; BYTES])), Ok(Ok(true)));
    });
}
