//! More work than the directory or the network can do within a call's timeout.

use std::time::Duration;

use futures::future::join_all;
use saltpan_consensus::on_behalf_of;
use saltpan_engine::{BeginRequest, Config};
use saltpan_proto::directory::LockOwner;
use saltpan_proto::{Axis, Declared, Error, ErrorKind, Index, Intent, Result};
use saltpan_runtime::fake::World;
use tokio::time::{Instant, sleep};

use crate::pool::{Node, Pool, begin, create, read, user};

const RANKS: usize = 90;
/// So many that the leader logs one request at a time.
const LARGE_RANGES: usize = 15_000;
/// So few that a request fits a caller's window in the log, which grows to take many at once.
const WINDOW_RANGES: usize = 7500;

/// Has every rank begin at once, on disks that take 0.2 s a call.
async fn begin_all(pool: &Pool, nodes: &[Node], ranks: usize, ranges: usize) -> Vec<Result<()>> {
    time_begins(pool, nodes, ranks, ranges).await.into_iter().map(|(begun, _)| begun).collect()
}

/// The same, with the time at which each begin ended.
async fn time_begins(
    pool: &Pool,
    nodes: &[Node],
    ranks: usize,
    ranges: usize,
) -> Vec<(Result<()>, Instant)> {
    create(&nodes[0].engine, ranks).await;
    let array = nodes[0].engine.array("field").await.unwrap().id;
    pool.disks.iter().for_each(|disk| disk.set_latency_ms(200..201));
    let begin = |rank: usize| async move {
        let own = || Index(vec![Axis::At(rank as i64)]);
        let mut ranges = vec![Declared { array, intent: Intent::Read(own()) }; ranges];
        ranges.push(Declared { array, intent: Intent::Write(own()) });
        let (user, owner) = (user(), LockOwner { pid: 1, thread: rank as u64 });
        let request =
            BeginRequest { user, owner, ranges, at: None, batch: None, may_defer_lock: false };
        let engine = &nodes[rank % nodes.len()].engine;
        (on_behalf_of(request.user.uid, engine.begin(request)).await.map(drop), Instant::now())
    };
    join_all((0..ranks).map(begin)).await
}

#[test]
fn begins_wait_their_turn_at_an_overloaded_directory() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 8, |it| it).await;
        let started = Instant::now();
        assert_eq!(begin_all(&pool, &nodes, RANKS, LARGE_RANGES).await, vec![Ok(()); RANKS]);
        assert!(started.elapsed() > Duration::from_secs(25), "it was not overloaded");
    });
}

#[test]
fn begins_that_fit_a_window_succeed_on_slow_disks() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 8, |it| it).await;
        assert_eq!(begin_all(&pool, &nodes, RANKS, WINDOW_RANGES).await, vec![Ok(()); RANKS]);
    });
}

/// Takes the quorum away so long `after` all have begun, and sees that each begin ends soon.
async fn begin_all_and_lose_quorum(
    world: World,
    (ranks, ranges): (usize, usize),
    after: Duration,
) -> Vec<Result<()>> {
    let (pool, mut nodes) = Pool::found(world, 5, |it| it).await;
    nodes.sort_by_key(|node| node.control.role().leader);
    let kill = async {
        sleep(after).await;
        nodes[..3].iter().for_each(|node| node.host.kill());
        Instant::now()
    };
    let (begun, killed_at) = futures::join!(time_begins(&pool, &nodes[3..], ranks, ranges), kill);
    assert!(killed_at.elapsed() < Duration::from_secs(20));
    assert!(begun.iter().all(|(it, at)| it.is_ok() || *at > killed_at), "one gave up too early");
    begun.into_iter().map(|(begun, _)| begun).collect()
}

fn is_unavailable(begun: &Result<()>) -> bool {
    matches!(begun, Err(Error { kind: ErrorKind::Unavailable, reason: None, .. }))
}

#[test]
fn begins_that_have_waited_long_fail_once_the_directory_has_no_quorum() {
    World::run(0, async |world| {
        let after = Duration::from_secs(15);
        let begun = begin_all_and_lose_quorum(world, (RANKS, LARGE_RANGES), after).await;
        assert!(is_unavailable(&begun[RANKS - 1]));
    });
}

#[test]
fn begins_that_fit_a_window_fail_once_the_directory_has_no_quorum() {
    World::run(0, async |world| {
        let after = Duration::from_secs(1);
        let begun = begin_all_and_lose_quorum(world, (RANKS, WINDOW_RANGES), after).await;
        assert!(is_unavailable(&begun[RANKS - 1]));
    });
}

/// So many are not served in the order of their ranks. Those that had their locks may still succeed.
#[test]
fn so_do_those_that_have_waited_long() {
    const MANY_RANKS: usize = 600;
    World::run(0, async |world| {
        let after = Duration::from_secs(15);
        let begun = begin_all_and_lose_quorum(world, (MANY_RANKS, WINDOW_RANGES), after).await;
        assert!(begun.iter().all(|it| it.is_ok() || is_unavailable(it)));
        assert!(begun.iter().any(is_unavailable), "none was still waiting");
    });
}

#[test]
fn every_commit_of_a_barrier_succeeds_at_an_overloaded_directory() {
    const RUNS: usize = 12_000;
    World::run(0, async |world| {
        let whole = |it| Config {
            record_pieces: RUNS * 2,
            least_tile_runs: u64::MAX,
            directory_bytes: 1 << 32,
            ..it
        };
        let (pool, nodes) = Pool::found(world, 5, whole).await;
        create(&nodes[0].engine, RANKS * 2 * RUNS).await;
        let runs = Vec::from_iter((0..RUNS as u64).map(|at| (2 * at, &[1][..])));
        let mut ranks = Vec::new();
        for rank in 0..RANKS {
            let own = rank * 2 * RUNS..(rank + 1) * 2 * RUNS;
            ranks.push(begin(&nodes[rank % 5].engine, Intent::Write, own).await.unwrap());
            ranks[rank].write(0, &runs).await.unwrap();
        }
        pool.disks.iter().for_each(|disk| disk.set_latency_ms(200..201));
        let ended = join_all(ranks.iter().map(|it| it.commit(Duration::from_secs(10)))).await;
        assert!(ended.iter().any(Result::is_ok));
        assert!(ended.iter().all(Result::is_ok), "a barrier's commit failed");
    });
}

const BYTES_PER_S: u64 = 2 << 20;

/// A holder dies `before_end` the end call, and the network then carries `bytes_per_s` to each node.
struct Loss {
    before_end: Duration,
    bytes_per_s: u64,
}

/// Writes what takes the network 20 s, and commits. What has been confirmed must survive two more losses.
fn commit_a_long_write(loss: Option<Loss>) -> Result<()> {
    const BYTES: usize = 120 << 20;
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 5, |it| it).await;
        create(&nodes[0].engine, BYTES).await;
        pool.limit_bandwidth(BYTES_PER_S);
        let txn = begin(&nodes[0].engine, Intent::Write, 0..BYTES).await.unwrap();
        for at in (0..BYTES as u64).step_by(1 << 20) {
            txn.write(0, &[(at, &vec![1; 1 << 20])]).await.unwrap();
        }
        sleep(Duration::from_secs(30)).await;
        if let Some(Loss { before_end, bytes_per_s }) = loss {
            nodes[4].host.kill();
            pool.limit_bandwidth(bytes_per_s);
            sleep(before_end).await;
        }
        let (called, within) = (Instant::now(), Duration::from_secs(10));
        let ended = txn.commit(within).await.map(drop);
        assert!(called.elapsed() <= within);
        if ended.is_ok() {
            let reader = begin(&nodes[1].engine, Intent::Read, 0..BYTES).await.unwrap();
            nodes[2..4].iter().for_each(|node| node.host.kill());
            pool.limit_bandwidth(1 << 40);
            assert!(read(&reader).await.unwrap() == vec![1; BYTES], "two more losses cost bytes");
        }
        ended
    })
}

#[test]
fn a_write_that_outlasts_an_end_call_commits() {
    commit_a_long_write(None).unwrap();
}

#[test]
fn so_it_does_if_it_has_lost_a_holder_whose_shards_have_been_made_again() {
    let loss = Loss { before_end: Duration::from_secs(180), bytes_per_s: BYTES_PER_S };
    commit_a_long_write(Some(loss)).unwrap();
}

/// Unless it is cut anew for four nodes, it survives only one more loss.
#[test]
fn so_it_does_if_it_loses_a_holder_just_before_its_end() {
    let loss = Loss { before_end: Duration::from_secs(2), bytes_per_s: BYTES_PER_S };
    commit_a_long_write(Some(loss)).unwrap();
}

#[test]
fn it_is_refused_in_time_if_the_network_is_too_slow_to_protect_it_again() {
    let loss = Loss { before_end: Duration::from_secs(2), bytes_per_s: BYTES_PER_S / 8 };
    let ended = commit_a_long_write(Some(loss));
    assert!(matches!(ended, Err(Error { kind: ErrorKind::Refused, .. })), "{ended:?}");
}
