//! Eight nodes rewrite their slabs at once, and cache them or not.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use saltpan_engine::{Config, Engine, LayoutPolicy, Transaction};
use saltpan_proto::directory::NodeState;
use saltpan_proto::status::DirectoryStatus;
use saltpan_proto::{Intent, NodeId, Result};
use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::pool::{Node, Pool, begin, create, operator, read, total};

const NODES: usize = 8;
const SHARD_BYTES: usize = 8 << 10;
/// Not a whole number of shards.
const SLAB_BYTES: usize = 3 * SHARD_BYTES - 100;
const LAYOUTS: [LayoutPolicy; 2] = [LayoutPolicy::Striped, LayoutPolicy::Local];

async fn found(world: World, layout: LayoutPolicy) -> (Pool, Vec<Node>) {
    let shard_bytes = SHARD_BYTES as u64;
    let (least_coded_bytes, memory_bytes) = (shard_bytes / 2, 2 << 20);
    let configure =
        move |config| Config { layout, shard_bytes, least_coded_bytes, memory_bytes, ..config };
    let (pool, nodes) = Pool::found(world, NODES, configure).await;
    create(&nodes[0].engine, NODES * SLAB_BYTES).await;
    for _ in 0..2 {
        assert!(sweep(&nodes, 0, 10).await.iter().all(|&committed| committed));
    }
    (pool, nodes)
}

fn contents(slab: usize, sweep: usize) -> Vec<u8> {
    (0..SLAB_BYTES).map(|at| (at % 251 + at / 509 + 7 * slab + 59 * sweep) as u8).collect()
}

async fn write(engine: &Engine, slab: usize, sweep: usize) -> Result<Transaction> {
    let txn = begin(engine, Intent::Write, slab * SLAB_BYTES..(slab + 1) * SLAB_BYTES).await?;
    txn.write(0, &[(0, &contents(slab, sweep))]).await?;
    Ok(txn)
}

/// Says of each node whether its end call returned. A node that lives must commit.
async fn sweep(nodes: &[Node], number: usize, pause_ms: u64) -> Vec<bool> {
    let ranks = nodes.iter().map(|node| {
        let (engine, slab) = (node.engine.clone(), node.engine.node().0 as usize);
        node.host.run(async move {
            let txn = write(&engine, slab, number).await.unwrap();
            sleep(Duration::from_millis(pause_ms)).await;
            txn.commit(Duration::from_millis(9500)).await.unwrap();
        })
    });
    join_all(ranks).await.iter().map(Option::is_some).collect()
}

/// The sweep that each slab is wholly from.
async fn sweeps_seen(node: &Node) -> Vec<usize> {
    let txn = begin(&node.engine, Intent::Read, 0..NODES * SLAB_BYTES).await.unwrap();
    let bytes = read(&txn).await.unwrap();
    let sweep_of = |(slab, bytes)| (0..4).find(|&sweep| contents(slab, sweep) == bytes).unwrap();
    bytes.chunks(SLAB_BYTES).enumerate().map(sweep_of).collect()
}

async fn status(node: &Node) -> DirectoryStatus {
    node.engine.status().await.directory.unwrap()
}

#[test]
fn two_losses_at_any_moment_of_a_sweep_lose_nothing_and_refuse_no_survivor() {
    for (layout, pause_ms) in
        [(LayoutPolicy::Striped, 10), (LayoutPolicy::Striped, 0), (LayoutPolicy::Local, 0)]
    {
        let mut cut_short = 0;
        for moment_ms in 0..120 {
            cut_short += World::run(moment_ms, async |world| {
                let (_pool, mut nodes) = found(world, layout).await;
                let turn = moment_ms as usize;
                let victims = [turn % NODES, (turn + 1 + turn / NODES % 7) % NODES];
                let kill = async {
                    sleep(Duration::from_millis(moment_ms)).await;
                    victims.iter().for_each(|&victim| nodes[victim].host.kill());
                };
                let (committed, ()) = futures::join!(sweep(&nodes, 1, pause_ms), kill);
                nodes.retain(|node| !node.host.is_dead());
                let seen = sweeps_seen(&nodes[0]).await;
                for slab in 0..NODES {
                    assert!(seen[slab] == 1 || !committed[slab], "{layout:?} at {moment_ms} ms");
                }

                // Once repair is over, the pool owes two more.
                sleep(Duration::from_secs(40)).await;
                assert_eq!(status(&nodes[0]).await.under_protected_bytes, 0);
                let seen = sweeps_seen(&nodes[0]).await;
                nodes[..2].iter().for_each(|node| node.host.kill());
                assert_eq!(sweeps_seen(&nodes[2]).await, seen, "{layout:?} at {moment_ms} ms");
                usize::from(committed.contains(&false))
            });
        }
        assert!((10..120).contains(&cut_short), "the moments must span a sweep: {cut_short}");
    }
}

#[test]
fn open_transactions_outlive_a_drain_and_two_losses() {
    for (seed, layout) in (0..8).zip(LAYOUTS.into_iter().cycle()) {
        World::run(seed, async |world| {
            let (_pool, nodes) = found(world, layout).await;
            let writes = (0..6).map(|slab| write(&nodes[slab].engine, slab, 1));
            let open: Vec<_> =
                join_all(writes).await.into_iter().map(|it| Arc::new(it.unwrap())).collect();
            sleep(Duration::from_secs(1)).await;
            nodes[0].engine.drain(&operator(), NodeId(7)).await.unwrap();
            sleep(Duration::from_secs(30)).await;
            assert_eq!(nodes[0].engine.status().await.nodes[7].state, NodeState::Drained);
            nodes[7].host.kill();
            sleep(Duration::from_secs(5)).await;
            nodes[5..7].iter().for_each(|node| node.host.kill());
            for txn in &open[..5] {
                txn.commit(Duration::from_millis(9500)).await.unwrap();
            }
            assert_eq!(sweeps_seen(&nodes[0]).await, [1, 1, 1, 1, 1, 0, 0, 0]);
        });
    }
}

#[test]
fn cached_shards_that_a_transaction_overwrites_are_freed_while_it_is_open() {
    World::run(0, async |world| {
        let (_pool, nodes) = found(world, LayoutPolicy::Local).await;
        let stored_before = total(&nodes, "extents_stored_bytes");
        let ranks = nodes.iter().enumerate().map(async |(slab, node)| {
            let txn = write(&node.engine, slab, 1).await.unwrap();
            for _ in 0..20 {
                txn.write(0, &[(0, &contents(slab, 2))]).await.unwrap();
                sleep(Duration::from_millis(100)).await;
            }
            txn
        });
        let _open = join_all(ranks).await;
        sleep(Duration::from_secs(5)).await;
        let field_bytes = (NODES * SLAB_BYTES) as u64;
        assert!(total(&nodes, "extents_stored_bytes") - stored_before > 10 * field_bytes);
        let used: u64 = nodes.iter().map(|node| node.store.used_bytes()).sum();
        assert!(used < 6 * field_bytes, "{used} bytes for a field of {field_bytes}");
    });
}

#[test]
fn a_slow_disk_never_makes_a_rewrite_fail_for_space_or_time() {
    const SHARD_BYTES: u64 = 256 << 10;
    // Two versions with their parity take 81% of the flash, or over 90% if one disk is left out.
    for (seed, (latency_ms, slab_shards)) in
        (0..).zip([(120, 39), (300, 39), (1500, 30), (200, 39), (500, 30), (800, 30), (3000, 30)])
    {
        World::run(seed, async |world| {
            let configure = |config| Config {
                layout: LayoutPolicy::Striped,
                shard_bytes: SHARD_BYTES,
                least_coded_bytes: SHARD_BYTES / 2,
                memory_bytes: 64 << 20,
                ..config
            };
            let (pool, nodes) = Pool::with_flash(world, NODES, 128 * SHARD_BYTES, configure).await;
            let bytes = vec![7; slab_shards * SHARD_BYTES as usize];
            create(&nodes[0].engine, NODES * bytes.len()).await;
            pool.disks[6].set_latency_ms(latency_ms..latency_ms + 1);
            for _ in 0..4 {
                join_all(nodes.iter().zip(0..).map(async |(node, at)| {
                    let own = at * bytes.len()..(at + 1) * bytes.len();
                    let txn = begin(&node.engine, Intent::Write, own).await.unwrap();
                    txn.write(0, &[(0, &bytes)]).await.unwrap();
                    txn.commit(Duration::from_millis(9500)).await.unwrap();
                }))
                .await;
            }
            sleep(Duration::from_secs(10)).await;
            assert_eq!(total(&nodes, "flash_slow"), 1);
        });
    }
}

/// The simulation's extents are shorter than a frame, and so are never compressed.
#[test]
fn compressed_stripes_of_unequal_lengths_are_rebuilt_after_any_two_losses() {
    const BYTES: usize = 1 << 20;
    // Runs of zeros, more of them on some nodes than on others, between runs of noise.
    let slab = |node: usize| -> Vec<u8> {
        let noise =
            |at: usize| xxhash_rust::xxh3::xxh3_64(&(at + node * BYTES).to_le_bytes()) as u8;
        (0..BYTES).map(|at| if at / 1024 % 16 < 4 + node { 0 } else { noise(at) }).collect()
    };
    let slabs: Vec<_> = (0..NODES).map(slab).collect();
    for victims in (0..NODES).flat_map(|first| (0..first).map(move |second| [first, second])) {
        World::run(victims[0] as u64, async |world| {
            let configure = |config| Config {
                layout: LayoutPolicy::Local,
                compress: true,
                shard_bytes: 256 << 10,
                least_coded_bytes: 64 << 10,
                memory_bytes: 64 << 20,
                ..config
            };
            let (_pool, mut nodes) = Pool::found(world, NODES, configure).await;
            create(&nodes[0].engine, NODES * BYTES).await;
            for _ in 0..3 {
                join_all(nodes.iter().zip(&slabs).zip(0..).map(async |((node, bytes), at)| {
                    let own = at * BYTES..(at + 1) * BYTES;
                    let txn = begin(&node.engine, Intent::Write, own).await.unwrap();
                    txn.write(0, &[(0, bytes)]).await.unwrap();
                    sleep(Duration::from_millis(100)).await;
                    txn.commit(Duration::from_secs(9)).await.unwrap();
                }))
                .await;
            }
            let stored = total(&nodes, "extents_stored_bytes");
            assert!(stored < total(&nodes, "extents_plain_bytes") * 3 / 4);

            victims.iter().for_each(|&victim| nodes.remove(victim).host.kill());
            let txn = begin(&nodes[0].engine, Intent::Read, 0..NODES * BYTES).await.unwrap();
            assert!(read(&txn).await.unwrap() == slabs.concat(), "without {victims:?}");

            // Once repair is over, the pool owes two more.
            drop(txn);
            sleep(Duration::from_secs(40)).await;
            assert_eq!(status(&nodes[0]).await.under_protected_bytes, 0);
            nodes[..2].iter().for_each(|node| node.host.kill());
            let txn = begin(&nodes[2].engine, Intent::Read, 0..NODES * BYTES).await.unwrap();
            assert!(read(&txn).await.unwrap() == slabs.concat(), "after repair of {victims:?}");
        });
    }
}

#[test]
fn shards_that_are_read_again_are_cached_up_to_a_bound_and_for_as_long_as_they_are_read() {
    const BYTES: usize = 12 << 20;
    World::run(0, async |world| {
        let configure = |config| Config { flash_cache_bytes: 4 << 20, ..config };
        let (pool, nodes) = Pool::found(world, 8, configure).await;
        create(&nodes[1].engine, BYTES).await;
        let data = Vec::from_iter((0..BYTES).map(|at| (at % 251) as u8));
        let txn = begin(&nodes[1].engine, Intent::Write, 0..BYTES).await.unwrap();
        txn.write(0, &[(0, &data)]).await.unwrap();
        txn.commit(Duration::from_secs(9)).await.unwrap();

        pool.set_delay_ms(0, 10..11);
        let (reader, used_bytes) = (&nodes[0], nodes[0].store.used_bytes());
        let txn = begin(&reader.engine, Intent::Read, 0..BYTES).await.unwrap();
        let plan = txn.plan(0, 0..BYTES as u64).await.unwrap();
        let fetched =
            txn.fetch(&plan, &mut vec![0; BYTES], saltpan_engine::Urgency::Demand).await.unwrap();
        reader.engine.expect_rereads(&fetched.sources, Duration::from_secs(3));
        for sweep in 1..=4 {
            sleep(Duration::from_secs(20)).await;
            assert!(read(&txn).await.unwrap() == data);
            assert_eq!(total(&nodes, "shard_cache_read_bytes"), sweep * (4 << 20));
        }
        sleep(Duration::from_secs(40)).await;
        assert_eq!(total(&nodes, "shard_cache_bytes"), 0);
        assert_eq!(reader.store.used_bytes(), used_bytes);
    });
}
