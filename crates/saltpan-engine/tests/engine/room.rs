//! Pools that are short of flash, or whose nodes differ in size.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use saltpan_engine::{Config, Engine, LayoutPolicy, Transaction};
use saltpan_proto::directory::NodeState;
use saltpan_proto::status::DirectoryStatus;
use saltpan_proto::{Error, Intent, NodeId};
use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::pool::{Node, Pool, begin, begin_as, create, operator, read, total, user};

const SHARD_BYTES: usize = 128 << 10;
const EXTENT_BYTES: usize = 6 * SHARD_BYTES;
const WITHIN: Duration = Duration::from_millis(9500);

fn small(config: Config) -> Config {
    let shard_bytes = SHARD_BYTES as u64;
    let (layout, least_coded_bytes) = (LayoutPolicy::Striped, shard_bytes / 2);
    Config { layout, shard_bytes, least_coded_bytes, memory_bytes: 32 << 20, ..config }
}

fn contents(bytes: usize) -> Vec<u8> {
    (0..bytes).map(|at| (at % 251 + at / 4099) as u8).collect()
}

async fn write(engine: &Engine, bytes: usize) -> Transaction {
    let txn = begin_as(user(), engine, Intent::Write, 0..bytes).await.unwrap();
    txn.write(0, &[(0, &contents(bytes))]).await.unwrap();
    txn
}

async fn fill(engine: &Engine, bytes: usize) {
    create(engine, bytes).await;
    write(engine, bytes).await.commit(WITHIN).await.unwrap();
}

async fn assert_intact(engine: &Engine, bytes: usize) {
    let reader = begin(engine, Intent::Read, 0..bytes).await.unwrap();
    assert!(read(&reader).await.unwrap() == contents(bytes));
}

async fn wait_s(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

async fn status(node: &Node) -> DirectoryStatus {
    node.engine.status().await.directory.unwrap()
}

/// The most cuts of any one extent that are on flash.
fn most_cuts(nodes: &[Node]) -> usize {
    let keys = nodes.iter().flat_map(|node| node.store.keys());
    let cuts = Vec::from_iter(BTreeSet::from_iter(keys.map(|it| (it.name.extent, it.name.data))));
    cuts.chunk_by(|a, b| a.0 == b.0).map(<[_]>::len).max().unwrap_or(0)
}

#[test]
fn a_writer_frees_the_cut_that_a_full_holder_has_turned_down() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 8, small).await;
        create(&nodes[0].engine, 10 * EXTENT_BYTES).await;
        pool.disks[7].set_full(true);
        let txn = write(&nodes[0].engine, 10 * EXTENT_BYTES).await;
        wait_s(5).await;
        assert_eq!(most_cuts(&nodes), 1);
        txn.commit(WITHIN).await.unwrap();
        nodes[..2].iter().for_each(|node| node.host.kill());
        assert_intact(&nodes[2].engine, 10 * EXTENT_BYTES).await;
    });
}

#[test]
fn an_open_transaction_frees_the_cut_that_a_top_up_has_replaced() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, 8, small).await;
        create(&nodes[0].engine, 10 * EXTENT_BYTES).await;
        let txn = write(&nodes[0].engine, 10 * EXTENT_BYTES).await;
        wait_s(1).await;
        nodes[7].host.kill();
        wait_s(20).await;
        assert!(total(&nodes, "topped_up_bytes") > 0);
        assert_eq!(most_cuts(&nodes[..7]), 1);
        txn.commit(WITHIN).await.unwrap();
        nodes[..2].iter().for_each(|node| node.host.kill());
        assert_intact(&nodes[2].engine, 10 * EXTENT_BYTES).await;
    });
}

/// Five of the seven that are left are full, so no layout fits, and every task fails.
#[test]
fn a_repair_that_finds_no_room_leaves_none_of_its_attempts_on_flash() {
    World::run(0, async |world| {
        let (mut pool, mut nodes) = Pool::with_flash(world, 8, 64 << 20, small).await;
        fill(&nodes[0].engine, 10 * EXTENT_BYTES).await;
        pool.flash_bytes = nodes[2].store.used_bytes();
        for (number, node) in nodes.iter_mut().enumerate().take(7).skip(2) {
            node.host.kill();
            *node = pool.start(number).await;
            wait_s(5).await;
        }
        nodes[7].host.kill();
        wait_s(10).await;
        let mut cluttered = 0;
        for _ in 0..300 {
            sleep(Duration::from_millis(100)).await;
            assert!(most_cuts(&nodes[..7]) <= 2, "an attempt has outlived the next");
            cluttered += u32::from(most_cuts(&nodes[..7]) > 1);
        }
        assert!(total(&nodes, "tasks_failed") > 0 && cluttered < 60, "{cluttered} of 300 looks");
        nodes[7] = pool.start(7).await;
        wait_s(10).await;
        assert_eq!(status(&nodes[0]).await.under_protected_bytes, 0);
        assert_intact(&nodes[0].engine, 10 * EXTENT_BYTES).await;
    });
}

/// Two versions take 80% of the flash, or 88% of seven nodes' if the second leaves the slow disk out.
#[test]
fn a_slow_disk_that_has_stalled_once_is_used_again_before_the_others_are_full() {
    const BYTES: usize = 51 * EXTENT_BYTES;
    for latency_ms in [300, 750] {
        World::run(0, async |world| {
            let (pool, nodes) = Pool::with_flash(world, 8, 16 << 20, small).await;
            let engine = &nodes[0].engine;
            fill(engine, BYTES).await;
            pool.disks[7].set_latency_ms(latency_ms..latency_ms + 1);
            write(engine, 10 * EXTENT_BYTES).await.abort().await;
            wait_s(10).await;
            let stall = async {
                pool.disks[7].set_hung(true);
                wait_s(12).await;
                pool.disks[7].set_hung(false);
            };
            futures::join!(stall, async { drop(write(engine, EXTENT_BYTES).await) });
            wait_s(20).await;
            assert_eq!(total(&nodes, "flash_slow"), 1);
            write(engine, BYTES).await.commit(WITHIN).await.unwrap();
            assert_intact(engine, BYTES).await;
        });
    }
}

#[test]
fn a_pool_that_is_a_little_larger_than_a_stripe_fills_evenly() {
    for count in [9, 10, 11, 13] {
        World::run(0, async |world| {
            let (_pool, nodes) = Pool::with_flash(world, count, 16 << 20, small).await;
            let extents = 128 * count * 80 / 100 / 8;
            create(&nodes[0].engine, extents * EXTENT_BYTES).await;
            for at in 0..extents {
                let bytes = at * EXTENT_BYTES..(at + 1) * EXTENT_BYTES;
                let txn = begin_as(user(), &nodes[at % count].engine, Intent::Write, bytes).await;
                let txn = txn.unwrap();
                txn.write(0, &[(0, &contents(EXTENT_BYTES))]).await.unwrap();
                txn.commit(WITHIN).await.unwrap();
            }
            let held = status(&nodes[0]).await.held_bytes;
            assert!(held.values().all(|&it| it < (16 << 20) / 100 * 85), "{held:?}");
        });
    }
}

#[test]
fn a_cached_shard_that_is_damaged_is_dropped() {
    World::run(0, async |world| {
        let scrub_rest = Duration::from_secs(1);
        let configure = move |it| Config { layout: LayoutPolicy::Local, scrub_rest, ..small(it) };
        let (pool, nodes) = Pool::found(world, 8, configure).await;
        fill(&nodes[0].engine, 10 * EXTENT_BYTES).await;
        for _ in 0..20 {
            pool.disks[0].flip_bit(|name| name.ends_with(".slab"));
        }
        wait_s(30).await;
        assert!(total(&nodes, "damaged_shards") > 3);
        assert_eq!(total(&nodes, "quarantined_shards"), 0);
        assert_intact(&nodes[0].engine, 10 * EXTENT_BYTES).await;
    });
}

/// Four nodes hold 2+2, which three would hold as copies: twice as much on each.
#[test]
fn a_drain_is_turned_down_only_if_the_narrower_stripes_would_not_fit() {
    for (nodes, percent, fits) in [(4, 42, true), (4, 48, false), (8, 72, true), (8, 78, false)] {
        World::run(0, async |world| {
            let (_pool, nodes) = Pool::with_flash(world, nodes, 16 << 20, small).await;
            let (engine, last) = (&nodes[0].engine, nodes.len() - 1);
            fill(engine, 128 * percent / 100 * (last - 1) * SHARD_BYTES).await;
            let drain = engine.drain(&operator(), NodeId(last as u32)).await;
            assert!(if fits { drain.is_ok() } else { matches!(drain, Err(Error::NoSpace(_))) });
            wait_s(60).await;
            let expected = if fits { NodeState::Drained } else { NodeState::Up };
            assert_eq!(engine.status().await.nodes[last].state, expected);
            let held = status(&nodes[0]).await.held_bytes;
            assert!(held.values().all(|&it| it <= (16 << 20) / 10 * 9), "{held:?}");
        });
    }
}

/// Node 0 writes extents of 6 MiB. The others can spare a quarter of their memory for one.
fn mixed(others_bytes: u64) -> impl Fn(Config) -> Config {
    move |config| match config.node.0 {
        0..8 if config.node.0 == 0 || others_bytes == 0 => config,
        _ => Config { memory_bytes: others_bytes.max(8 << 20), ..small(config) },
    }
}

#[test]
fn a_large_node_writes_no_extent_that_the_small_ones_could_not_repair() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, 8, mixed(8 << 20)).await;
        fill(&nodes[0].engine, 24 << 20).await;
        assert!(status(&nodes[0]).await.extents >= 12);
        nodes[0].host.kill();
        wait_s(40).await;
        assert_eq!(status(&nodes[1]).await.under_protected_bytes, 0);
        assert_intact(&nodes[1].engine, 24 << 20).await;
    });
}

#[test]
fn small_nodes_are_given_no_task_for_large_extents_from_before_they_joined() {
    World::run(0, async |world| {
        let (mut pool, nodes) = Pool::found(world, 8, mixed(0)).await;
        fill(&nodes[0].engine, 120 << 20).await;
        let numbers = [(); 4].map(|()| pool.add_machine());
        let added = join_all(numbers.map(|number| pool.start(number))).await;
        wait_s(30).await;
        nodes[7].host.kill();
        wait_s(40).await;
        assert_eq!(status(&nodes[0]).await.under_protected_bytes, 0);
        assert!(added.iter().all(|node| node.store.shard_count() > 0));
        assert_eq!(total(&added, "repaired_bytes"), 0);
        assert_intact(&nodes[0].engine, 120 << 20).await;
    });
}
