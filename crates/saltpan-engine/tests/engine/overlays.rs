//! Overlays that the directory has no memory to merge. No program can see a merge, so these ask for the map.

use std::time::Duration;

use saltpan_consensus::Freshness;
use saltpan_engine::{BeginRequest, Config, Engine, Transaction};
use saltpan_proto::directory::{Answer, LockOwner, Query};
use saltpan_proto::{ArrayId, ArraySpec, Axis, CatalogChange, Declared, Index, Intent};
use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::pool::{Node, Pool, operator, read};

const DAYS: usize = 730;
const DAY_BYTES: usize = 64 << 10;
const STATIONS: usize = 100;
const WITHIN: Duration = Duration::from_secs(9);

async fn begin(engine: &Engine, array: ArrayId, intent: Intent, thread: u64) -> Transaction {
    let (user, ranges) = (operator(), vec![Declared { array, intent }]);
    let owner = LockOwner { pid: 1, thread };
    let request =
        BeginRequest { user, owner, ranges, at: None, batch: None, may_defer_lock: false };
    engine.begin(request).await.unwrap()
}

async fn write(engine: &Engine, array: ArrayId, axes: &[Axis], bytes: &[u8]) {
    let txn = begin(engine, array, Intent::Write(Index(axes.into())), 1).await;
    txn.write(0, &[(0, bytes)]).await.unwrap();
    txn.commit(WITHIN).await.unwrap();
}

/// How many tiles of the overlay cross the first day, as every station does.
async fn overlaid(node: &Node, array: ArrayId) -> usize {
    let version = node.engine.status().await.directory.unwrap().version;
    let query = Query::Map { array, version, bytes: 0..DAY_BYTES as u64, tiles_from: None };
    let Ok(Answer::Map(page)) = node.control.ask(query, Freshness::Newest, WITHIN).await else {
        panic!("no map")
    };
    page.overlay.len()
}

/// Daily maps, in which the series of some points are corrected while somebody else has a lock.
#[test]
fn an_overlay_that_has_no_room_is_merged_once_the_map_has_been_compacted() {
    World::run(0, async |world| {
        let small =
            |it: Config| Config { compress: false, ..Config::new(it.node, it.address, 64 << 20) };
        let (_pool, nodes) = Pool::found(world, 3, small).await;
        let engine = &nodes[0].engine;
        let spec = ArraySpec::of_bytes("a", &[DAYS as u64, DAY_BYTES as u64]);
        engine.catalog(&operator(), CatalogChange::Create { spec, mode: 0o666 }).await.unwrap();
        let array = engine.array("a").await.unwrap().id;
        let mut expected = Vec::from_iter((0..DAYS * DAY_BYTES).map(|at| (at % 251) as u8));
        for (day, bytes) in (0..).zip(expected.chunks(DAY_BYTES)) {
            write(engine, array, &[Axis::At(day)], bytes).await;
        }
        let other = begin(engine, array, Intent::Write(Index(vec![Axis::At(0); 2])), 2).await;
        for point in (1..=STATIONS).map(|station| station * 601) {
            write(engine, array, &[Axis::ALL, Axis::At(point as i64)], &[255; DAYS]).await;
            expected[point..].iter_mut().step_by(DAY_BYTES).for_each(|it| *it = 255);
        }
        other.abort().await;
        drop(other);
        assert_eq!(overlaid(&nodes[0], array).await, STATIONS);

        sleep(Duration::from_secs(120)).await;
        assert_eq!(overlaid(&nodes[0], array).await, 0, "not merged");
        let reader = begin(engine, array, Intent::Read(Index::default()), 1).await;
        assert!(read(&reader).await.unwrap() == expected);
    });
}
