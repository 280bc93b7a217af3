//! A node's ranks send their commands in groups, and their small writes in shared extents.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use saltpan_engine::{Config, Engine, Transaction};
use saltpan_proto::{ArraySpec, CatalogChange, Error, ErrorKind, Intent};
use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::pool::{Pool, begin, begin_as, create, operator, read, total, user};

const NODES: usize = 8;
const RANKS: usize = 64;
const BYTES: usize = 20_000;
const WITHIN: Duration = Duration::from_secs(9);

fn contents(rank: usize) -> Vec<u8> {
    (0..BYTES).map(|at| (1 + (at / 7 + rank * 3) % 251) as u8).collect()
}

async fn write_all(engine: &Engine, ranks: usize) -> Vec<Transaction> {
    let begin = |rank| begin_as(user(), engine, Intent::Write, rank * BYTES..(rank + 1) * BYTES);
    let txns = try_join_all((0..ranks).map(begin)).await.unwrap();
    for (rank, txn) in txns.iter().enumerate() {
        txn.write(0, &[(0, &contents(rank))]).await.unwrap();
    }
    txns
}

/// The array has just the committed ranks' bytes, and each rank can still read its own.
async fn check(reader: &Engine, txns: &[Transaction], has_committed: impl Fn(usize) -> bool) {
    sleep(Duration::from_secs(120)).await;
    let all = read(&begin(reader, Intent::Read, 0..txns.len() * BYTES).await.unwrap()).await;
    for (rank, (found, txn)) in all.unwrap().chunks(BYTES).zip(txns).enumerate() {
        let wanted = if has_committed(rank) { contents(rank) } else { vec![0; BYTES] };
        assert!(found == wanted, "rank {rank} in the array");
        assert!(read(txn).await.unwrap() == contents(rank), "rank {rank} in its view");
    }
}

#[test]
fn ranks_that_end_together_share_an_extent_and_those_that_abort_leave_no_trace() {
    for compress in [false, true] {
        World::run(0, async |world| {
            let (_pool, nodes) =
                Pool::found(world, NODES, move |it| Config { compress, ..it }).await;
            create(&nodes[0].engine, RANKS * BYTES).await;
            let txns = write_all(&nodes[0].engine, RANKS).await;
            txns[5].abort().await;
            // Refused by the directory alone, and so only once it is in the pack.
            nodes[0].control.submit(refusal_of(&txns[0]), WITHIN).await.unwrap().unwrap();
            let ended = join_all(txns.iter().map(|txn| txn.commit(WITHIN))).await;
            let has_committed = |rank| rank != 0 && rank != 5;
            assert!((0..RANKS).all(|rank| ended[rank].is_ok() == has_committed(rank)));
            assert_eq!(total(&nodes, "packs_placed"), 1);
            assert!(total(&nodes, "extents_placed") <= 2, "the pack, and the refused rank's own");
            let groups = total(&nodes, "command_groups");
            assert!((2..=4).contains(&groups), "{groups} groups");
            assert!(total(&nodes, "holders_called") < NODES as u64, "one call to each holder");
            nodes[6..].iter().for_each(|node| node.host.kill());
            check(&nodes[1].engine, &txns, has_committed).await;
        });
    }
}

fn refusal_of(txn: &Transaction) -> saltpan_proto::directory::Command {
    saltpan_proto::directory::Command::Refuse { txn: txn.id() }
}

#[test]
fn two_nodes_may_die_at_any_moment_of_a_packed_commit() {
    let mut unpacked = 0;
    for seed in 0..24 {
        World::run(seed, async |world| {
            let (pool, nodes) = Pool::found(world, NODES, |it| it).await;
            create(&nodes[7].engine, RANKS * BYTES).await;
            let txns = write_all(&nodes[7].engine, RANKS).await;
            pool.set_delay_ms(7, 100..101);
            let kill = async {
                sleep(Duration::from_millis(30 * seed)).await;
                nodes[seed as usize % 5..][..2].iter().for_each(|node| node.host.kill());
                join_all([0, 1].map(|it| pool.start(seed as usize % 5 + it))).await
            };
            let (ended, _restarted) =
                futures::join!(join_all(txns.iter().map(|it| it.commit(WITHIN))), kill);
            assert!(ended.iter().all(Result::is_ok), "seed {seed}: {ended:?}");
            check(&nodes[6].engine, &txns, |_| true).await;
            unpacked += total(&nodes, "commits_unpacked");
        });
    }
    assert!(unpacked > 0, "no holder was lost between a pack and its records");
}

#[test]
fn a_quota_refuses_only_the_ranks_that_it_has_no_room_for() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, NODES, |it| it).await;
        let (engine, spec) =
            (&nodes[0].engine, ArraySpec::of_bytes("field", &[(RANKS * BYTES) as u64]));
        engine.catalog(&user(), CatalogChange::Create { spec, mode: 0o666 }).await.unwrap();
        let quota = CatalogChange::SetQuota { uid: user().uid, bytes: Some(10 * BYTES as u64) };
        engine.catalog(&operator(), quota).await.unwrap();
        let txns = write_all(engine, RANKS).await;
        let ended = join_all(txns.iter().map(|txn| txn.commit(WITHIN))).await;
        assert_eq!(ended.iter().flatten().count(), 10);
        assert!(ended.iter().all(|it| matches!(
            it,
            Ok(_) | Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })
        )));
        check(&nodes[1].engine, &txns, |rank| ended[rank].is_ok()).await;
        drop(txns);
        sleep(Duration::from_secs(600)).await;
        let keys = nodes.iter().flat_map(|node| node.store.keys());
        assert_eq!(keys.filter(|key| key.placed_by.is_pack()).count(), 0);
    });
}

#[test]
fn begins_wait_for_as_long_as_the_directory_answers() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, NODES, |it| it).await;
        create(&nodes[7].engine, 2000).await;
        pool.set_delay_ms(7, 350..351);
        let started = tokio::time::Instant::now();
        let begins =
            (0..2000).map(|at| begin_as(user(), &nodes[7].engine, Intent::Write, at..at + 1));
        assert!(join_all(begins).await.iter().all(Result::is_ok));
        assert!(started.elapsed() > Duration::from_secs(10));
    });
}

#[test]
fn any_number_of_begins_may_wait_for_a_lock_on_one_node() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, 3, |it| it).await;
        create(&nodes[1].engine, 3001).await;
        let lock = |bytes| begin_as(user(), &nodes[1].engine, Intent::Write, bytes);
        let holder = begin_as(user(), &nodes[0].engine, Intent::Write, 0..3000).await.unwrap();
        let release = async {
            sleep(Duration::from_secs(12)).await;
            // Those that wait must keep nobody from locks that are free.
            drop(lock(3000..3001).await.unwrap());
            holder.abort().await;
        };
        let (begun, ()) = futures::join!(join_all((0..3000).map(|at| lock(at..at + 1))), release);
        assert_eq!(begun.into_iter().find_map(Result::err), None);
    });
}

#[test]
fn ranks_that_end_long_after_their_pack_was_freed_make_another() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, NODES, |it| it).await;
        create(&nodes[0].engine, RANKS * BYTES).await;
        let mut txns = write_all(&nodes[0].engine, RANKS).await;
        txns.pop().unwrap().commit(WITHIN).await.unwrap();
        sleep(Duration::from_secs(120)).await;
        assert!(total(&nodes, "compacted_bytes") > 0);
        let before = total(&nodes, "extents_placed");
        try_join_all(txns.iter().map(|txn| txn.commit(WITHIN))).await.unwrap();
        assert_eq!(total(&nodes, "extents_placed") - before, 1);
        nodes[6..].iter().for_each(|node| node.host.kill());
        check(&nodes[1].engine, &txns, |_| true).await;
    });
}

#[test]
fn a_pack_whose_ranks_all_abort_is_deleted() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, NODES, |it| it).await;
        create(&nodes[0].engine, RANKS * BYTES).await;
        let txns = write_all(&nodes[0].engine, RANKS).await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(total(&nodes, "packs_placed"), 1);
        drop(txns);
        sleep(Duration::from_secs(600)).await;
        assert_eq!(nodes.iter().flat_map(|node| node.store.keys()).count(), 0);
    });
}

#[test]
fn a_pack_that_was_placed_before_a_third_domain_joined_is_not_committed() {
    World::run(0, async |world| {
        let in_racks = |it: Config| Config { domain: format!("rack {}", it.node.0 / 4), ..it };
        let (mut pool, nodes) = Pool::found(world, NODES, in_racks).await;
        create(&nodes[0].engine, RANKS * BYTES).await;
        let txns = write_all(&nodes[0].engine, RANKS).await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(total(&nodes, "packs_placed"), 1);
        let number = pool.add_machine();
        let third = pool.start(number).await;
        sleep(Duration::from_secs(10)).await;
        try_join_all(txns.iter().map(|txn| txn.commit(WITHIN))).await.unwrap();
        assert!(third.store.keys().iter().any(|key| key.placed_by.is_pack()));
        assert_eq!(nodes[0].engine.status().await.directory.unwrap().under_protected_bytes, 0);
        check(&nodes[1].engine, &txns, |_| true).await;
    });
}
