//! Large writes in a pool that has room for only some of them at once.

use std::time::Duration;

use futures::future::join_all;
use saltpan_engine::{Config, LayoutPolicy, Transaction};
use saltpan_proto::{Error, ErrorKind, Intent, Result, User};
use saltpan_runtime::fake::World;
use tokio::time::{Instant, sleep};

use crate::pool::{Node, Pool, begin_in, create_named, read, total, user};

const FLASH_BYTES: u64 = 32 << 20;
const EXTENT_BYTES: usize = 384 << 10;
const SLAB_BYTES: usize = 4 * EXTENT_BYTES;
const WRITERS: usize = 8;
const WITHIN: Duration = Duration::from_secs(10);

fn small(config: Config) -> Config {
    let (layout, shard_bytes) = (LayoutPolicy::Striped, EXTENT_BYTES as u64 / 6);
    Config { layout, shard_bytes, least_coded_bytes: 32 << 10, memory_bytes: 16 << 20, ..config }
}

/// Begins to write some bytes of a writer's own array, on its own node.
async fn begin_write(nodes: &[Node], writer: usize, start: usize, len: usize) -> Transaction {
    let (user, name) = (User { uid: 1000 + writer as u32 % 4, ..user() }, writer.to_string());
    begin_in(&name, user, &nodes[writer].engine, Intent::Write, start..start + len).await.unwrap()
}

async fn write(
    nodes: &[Node],
    writer: usize,
    (start, len): (usize, usize),
    value: u8,
) -> Result<()> {
    let txn = begin_write(nodes, writer, start, len).await;
    for at in (0..len).step_by(EXTENT_BYTES) {
        txn.write(0, &[(at as u64, &vec![value; EXTENT_BYTES])]).await?;
        sleep(Duration::from_millis(20)).await;
    }
    txn.commit(WITHIN).await.map(drop)
}

/// Twelve nodes, in which each writer has so many slabs. Each takes half a percent of the flash.
async fn filled(world: World, slabs: usize) -> (Pool, Vec<Node>) {
    let (pool, nodes) = Pool::with_flash(world, 12, FLASH_BYTES, small).await;
    let fill = async |writer: usize| {
        create_named(&writer.to_string(), &nodes[0].engine, 400 * SLAB_BYTES).await;
        for slab in 0..slabs {
            write(&nodes, writer, (slab * SLAB_BYTES, SLAB_BYTES), 1).await.unwrap();
        }
    };
    join_all((0..WRITERS).map(fill)).await;
    (pool, nodes)
}

/// Every writer rewrites `len` bytes at a time, `rounds` times, and reads the last back.
async fn rewrite_together(nodes: &[Node], len: usize, slabs: usize, rounds: usize) {
    let rewrite = async |writer: usize| {
        let start = |round| round * len % (slabs * SLAB_BYTES / len * len);
        for round in 0..rounds {
            let written = write(nodes, writer, (start(round), len), 2 + round as u8).await;
            let percent = |it: &Node| it.store.used_bytes() * 100 / FLASH_BYTES;
            let percents = Vec::from_iter(nodes.iter().map(percent));
            assert_eq!(written, Ok(()), "in round {round} of {rounds}, at {percents:?}%");
        }
        let (name, last) = (writer.to_string(), start(rounds - 1)..start(rounds - 1) + len);
        let reader = begin_in(&name, user(), &nodes[0].engine, Intent::Read, last).await.unwrap();
        assert!(read(&reader).await.unwrap() == vec![1 + rounds as u8; len]);
    };
    join_all((0..WRITERS).map(rewrite)).await;
}

/// Two thirds of the flash are in use, and the rewrites take a twelfth each.
#[test]
fn rewrites_that_fit_only_one_after_another_all_commit() {
    World::run(0, async |world| {
        let (_pool, nodes) = filled(world, 15).await;
        assert_eq!(total(&nodes, "begins_queued_for_flash"), 0, "there was room for all");
        rewrite_together(&nodes, 15 * SLAB_BYTES, 15, 2).await;
    });
}

/// The loss takes the others past the users' part of the flash, so that writers have only the reserve.
#[test]
fn writers_go_on_while_repair_fills_the_flash_and_afterwards() {
    World::run(0, async |world| {
        let (_pool, nodes) = filled(world, 19).await;
        nodes[11].host.kill();
        rewrite_together(&nodes, SLAB_BYTES, 19, 20).await;
        sleep(Duration::from_secs(60)).await;
        assert_eq!(nodes[0].engine.status().await.directory.unwrap().under_protected_bytes, 0);
        let used_bytes: u64 = nodes[..11].iter().map(|it| it.store.used_bytes()).sum();
        assert!(used_bytes > 11 * FLASH_BYTES / 100 * 88, "{used_bytes}");
        let started = Instant::now();
        rewrite_together(&nodes, SLAB_BYTES, 19, 40).await;
        assert!(started.elapsed() < Duration::from_secs(120), "{:?}", started.elapsed());
    });
}

/// Each declares a third of the flash, and they meet before any writes.
#[test]
fn writers_that_wait_for_each_other_all_begin_soon() {
    World::run(0, async |world| {
        let (_pool, nodes) = filled(world, 0).await;
        let started = Instant::now();
        let open = (0..WRITERS).map(|writer| begin_write(&nodes, writer, 0, 64 * SLAB_BYTES));
        let _open = join_all(open).await;
        assert!(started.elapsed() < Duration::from_secs(4), "{:?}", started.elapsed());
    });
}

#[test]
fn a_write_that_cannot_fit_is_refused_without_a_wait_for_room() {
    World::run(0, async |world| {
        let (_pool, nodes) = filled(world, 15).await;
        let len = 100 * SLAB_BYTES;
        let txn = begin_write(&nodes, 0, 15 * SLAB_BYTES, len).await;
        txn.foresee(len as u64);
        let mut stored_at = Instant::now();
        for at in (0..len).step_by(EXTENT_BYTES) {
            let result = txn.write(0, &[(at as u64, &vec![1; EXTENT_BYTES])]).await;
            if result.is_err() || txn.failure().is_some() {
                break;
            }
            stored_at = Instant::now();
        }
        let error = txn.commit(WITHIN).await.unwrap_err();
        assert!(matches!(error, Error { kind: ErrorKind::NoSpace, .. }), "{error}");
        assert!(error.to_string().contains("this write is too large"), "{error}");
        assert!(stored_at.elapsed() < Duration::from_secs(2));
    });
}

/// Each large write declares most of the flash, and takes twelve seconds.
#[test]
fn neither_a_modest_write_nor_a_second_of_one_thread_waits_for_large_ones() {
    World::run(0, async |world| {
        let (_pool, nodes) = filled(world, 0).await;
        let large = async |writer| {
            let txn = begin_write(&nodes, writer, 0, 120 * SLAB_BYTES).await;
            let started = Instant::now();
            drop(begin_write(&nodes, writer, 200 * SLAB_BYTES, 120 * SLAB_BYTES).await);
            assert!(started.elapsed() < Duration::from_millis(200));
            for slab in 0..12 {
                txn.write(0, &[((slab * SLAB_BYTES) as u64, &vec![1; 3 * SLAB_BYTES])])
                    .await
                    .unwrap();
                sleep(Duration::from_secs(1)).await;
            }
            txn.commit(WITHIN).await.unwrap();
        };
        let modest = async {
            sleep(Duration::from_secs(1)).await;
            let started = Instant::now();
            write(&nodes, 2, (0, SLAB_BYTES), 1).await.unwrap();
            assert!(started.elapsed() < Duration::from_secs(1));
        };
        let started = Instant::now();
        futures::join!(large(0), large(1), modest);
        assert!(started.elapsed() > Duration::from_secs(24), "they did not take turns");
    });
}

/// Each would take just more of the flash than is left. Afterwards, rewrites that fit
/// one after another still take turns.
#[test]
fn writes_that_do_not_fit_are_not_refused_one_after_another() {
    World::run(0, async |world| {
        let (_pool, nodes) = filled(world, 15).await;
        let (started, len) = (Instant::now(), 54 * SLAB_BYTES);
        let refused = async |writer: usize| {
            for _ in 0..2 {
                let txn = begin_write(&nodes, writer, 15 * SLAB_BYTES, len).await;
                for at in (0..len).step_by(EXTENT_BYTES) {
                    let result = txn.write(0, &[(at as u64, &vec![1; EXTENT_BYTES])]).await;
                    if result.is_err() || txn.failure().is_some() {
                        break;
                    }
                }
                let error = txn.commit(WITHIN).await.unwrap_err();
                assert!(matches!(error, Error { kind: ErrorKind::NoSpace, .. }), "{error}");
            }
        };
        join_all((0..WRITERS).map(refused)).await;
        assert!(started.elapsed() < Duration::from_secs(24), "{:?}", started.elapsed());
        sleep(Duration::from_secs(5)).await;
        rewrite_together(&nodes, 15 * SLAB_BYTES, 15, 2).await;
    });
}
