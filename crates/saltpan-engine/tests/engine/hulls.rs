//! A node's ranks that begin neighbouring ranges together ask the directory once.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use saltpan_engine::{BeginRequest, Config, Transaction, Urgency};
use saltpan_proto::directory::LockOwner;
use saltpan_proto::planted::Bug;
use saltpan_proto::{
    ArrayId, ArraySpec, Axis, CatalogChange, Declared, ErrorKind, Index, Intent, Result,
};
use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::pool::{Node, Pool, operator, read, total, user};

/// There is a row of tiles for each of the first nodes, and a tile for each of their ranks.
const ROWS: i64 = 6;
const RANKS: i64 = 64;
const SIDE: i64 = 64;
const LEVELS: i64 = 2;
const WITHIN: Duration = Duration::from_secs(9);

async fn create(node: &Node, is_scratch: bool) -> ArrayId {
    let shape = [LEVELS, ROWS * SIDE, RANKS * SIDE].map(|it| it as u64);
    let spec = ArraySpec { scratch: is_scratch, ..ArraySpec::of_bytes("field", &shape) };
    node.engine.catalog(&operator(), CatalogChange::Create { spec, mode: 0o666 }).await.unwrap();
    node.engine.array("field").await.unwrap().id
}

/// The rows and columns of a tile, with so many cells around it.
fn sides((row, rank): (i64, i64), halo: i64) -> [std::ops::Range<i64>; 2] {
    [(row, ROWS), (rank, RANKS)]
        .map(|(at, count)| (at * SIDE - halo).max(0)..(at * SIDE + SIDE + halo).min(count * SIDE))
}

fn cells(tile: (i64, i64), halo: i64, step: i64) -> Vec<u8> {
    let [rows, columns] = sides(tile, halo);
    let rows = (0..LEVELS).flat_map(|z| rows.clone().map(move |y| (z, y)));
    let row =
        |(z, y)| columns.clone().map(move |x| (1 + (97 * z + 31 * y + x + 7 * step) % 251) as u8);
    rows.flat_map(row).collect()
}

async fn begin(
    node: &Node,
    (array, intent): (ArrayId, fn(Index) -> Intent),
    tile: (i64, i64),
    halo: i64,
) -> Result<Transaction> {
    let [y, x] = sides(tile, halo).map(|it| Axis::range(it.start, it.end));
    let ranges = vec![Declared { array, intent: intent(Index(vec![Axis::ALL, y, x])) }];
    let (user, owner) = (user(), LockOwner { pid: 1, thread: tile.1 as u64 });
    let request =
        BeginRequest { user, owner, ranges, at: None, batch: None, may_defer_lock: false };
    node.engine.begin(request).await
}

/// Every rank updates its tile, and checks what the last step has left there.
async fn take_step(nodes: &[Node], array: ArrayId, step: i64) {
    for (row, node) in (0..ROWS).zip(nodes) {
        let begin = |rank| begin(node, (array, Intent::Update), (row, rank), 0);
        let txns = try_join_all((0..RANKS).map(begin)).await.unwrap();
        for (rank, txn) in (0..).zip(&txns) {
            assert!(step == 0 || read(txn).await.unwrap() == cells((row, rank), 0, step - 1));
            txn.write(0, &[(0, &cells((row, rank), 0, step))]).await.unwrap();
        }
        try_join_all(txns.iter().map(|txn| txn.commit(WITHIN))).await.unwrap();
    }
}

async fn begin_row(node: &Node, array: ArrayId, row: i64, halo: i64) -> Vec<Result<Transaction>> {
    let begin = |rank| begin(node, (array, Intent::Read), (row, rank), halo);
    join_all((0..RANKS).map(begin)).await
}

#[test]
fn a_node_asks_once_for_its_ranks_updates_and_halos_and_each_keeps_its_version() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, 8, |it| it).await;
        let array = create(&nodes[0], false).await;
        take_step(&nodes, array, 0).await;
        let counts = || {
            ["begins_shared", "begin_batches_for_followers", "map_pages_fetched", "series_fetched"]
                .map(|name| total(&nodes, name))
        };
        let before = counts();
        let mut halos = begin_row(&nodes[7], array, 2, 1).await;
        for (rank, txn) in (0..).zip(&halos) {
            assert_eq!(read(txn.as_ref().unwrap()).await.unwrap(), cells((2, rank), 1, 0));
        }
        assert_eq!(counts(), [before[0] + RANKS as u64 - 1, before[1] + 1, before[2], before[3]]);

        halos.truncate(RANKS as usize / 2);
        let last = halos.pop().unwrap().unwrap();
        drop(halos);
        take_step(&nodes, array, 1).await;
        assert!(counts()[0] - before[0] > (ROWS * (RANKS - 10)) as u64);
        sleep(Duration::from_secs(60)).await;
        assert_eq!(read(&last).await.unwrap(), cells((2, RANKS / 2 - 1), 1, 0));
    });
}

#[test]
fn ranks_that_read_a_step_back_one_after_another_share_questions_and_fetches() {
    World::run(0, async |world| {
        let least_packed_ranges = 2;
        let (_pool, nodes) =
            Pool::found(world, 8, move |it| Config { least_packed_ranges, ..it }).await;
        let array = create(&nodes[0], false).await;
        take_step(&nodes, array, 0).await;
        let late = async |rank| {
            sleep(Duration::from_millis(rank as u64 / 4)).await;
            begin(&nodes[7], (array, Intent::Read), (2, rank), 0).await
        };
        let txns = try_join_all((0..RANKS).map(late)).await.unwrap();
        assert!(total(&nodes[7..], "begin_batches") <= 2);
        let check = async |(rank, txn)| {
            let plan = Transaction::plan(txn, 0, 0..(LEVELS * SIDE * SIDE) as u64).await.unwrap();
            let fetched =
                txn.fetch_shared(&plan, None, Urgency::Demand, None).await.unwrap().unwrap();
            assert_eq!(fetched.encoded.into_bytes().unwrap(), cells((2, rank), 0, 0));
            fetched.sources.is_mostly_memory()
        };
        let from_memory = join_all((0..).zip(&txns).map(check)).await;
        assert!(from_memory.into_iter().filter(|&it| it).count() >= RANKS as usize * 3 / 4);
    });
}

#[test]
fn a_step_after_the_first_takes_one_joint_lock_and_a_lone_writer_waits_only_once() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, 8, |it| it).await;
        let array = create(&nodes[0], false).await;
        take_step(&nodes, array, 0).await;
        let (node, update) = (&nodes[0], (array, Intent::Update as fn(_) -> _));
        let late = async |rank| {
            sleep(Duration::from_millis(rank as u64 / 4)).await;
            begin(node, update, (0, rank), 0).await
        };
        let txns = try_join_all((0..RANKS).map(late)).await.unwrap();
        assert!(txns.iter().all(|txn| txn.version() == txns[0].version()));
        join_all(txns.iter().map(Transaction::abort)).await;
        drop(txns);
        let before = total(&nodes, "locks_joint");
        for rank in 0..3 {
            begin(node, update, (0, rank), 0).await.unwrap().abort().await;
        }
        assert_eq!(total(&nodes, "locks_joint"), before + 1);
    });
}

#[test]
fn a_loss_fails_only_the_ranks_that_read_it() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, 8, |it| it).await;
        let array = create(&nodes[0], true).await;
        take_step(&nodes, array, 0).await;
        let txn = begin(&nodes[7], (array, Intent::Write), (2, 9), 0).await.unwrap();
        txn.write(0, &[(0, &cells((2, 9), 0, 1))]).await.unwrap();
        txn.commit(WITHIN).await.unwrap();
        nodes[7].host.kill();
        sleep(Duration::from_secs(30)).await;
        for (rank, begun) in (0..).zip(begin_row(&nodes[6], array, 2, 1).await) {
            match begun {
                Ok(txn) => assert_eq!(read(&txn).await.unwrap(), cells((2, rank), 1, 0)),
                Err(error) => {
                    assert!(
                        matches!(error.kind, ErrorKind::RangeLost(_)) && (8..=10).contains(&rank)
                    )
                }
            }
        }
        assert_eq!(total(&nodes[6..7], "hulls_given_up"), 1);
    });
}

/// Whether ranks can begin on a voter that has not heard of a `chmod` that has returned.
fn ranks_pass_old_permissions() -> bool {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 6, |it| it).await;
        let array = create(&nodes[0], false).await;
        let leader = nodes.iter().position(|it| it.control.role().leader).unwrap();
        let follows = |it: &Node| it.control.role().voter && !it.control.role().leader;
        let lagging = nodes.iter().position(follows).unwrap();
        assert!(begin_row(&nodes[lagging], array, 0, 0).await.iter().all(Result::is_ok));
        pool.set_delay_ms(lagging, 100..101);
        let (name, mode) = ("field".into(), Some(0o600));
        let close = CatalogChange::SetAccess { name, owner: None, group: None, mode };
        nodes[leader].engine.catalog(&operator(), close).await.unwrap();
        let mut errors = begin_row(&nodes[lagging], array, 0, 0).await.into_iter().map(Result::err);
        !errors.all(|it| it.is_some_and(|it| it.kind == ErrorKind::PermissionDenied))
    })
}

#[test]
fn a_follower_checks_permissions_at_the_read_index() {
    assert!(!ranks_pass_old_permissions());
    Bug::NoReadIndex.plant();
    assert!(ranks_pass_old_permissions(), "the planted bug went unnoticed");
}
