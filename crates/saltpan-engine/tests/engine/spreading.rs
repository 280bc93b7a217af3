//! A pool grows to ten nodes in five racks, so its stripes must be cut anew as 3+2. In every case, those
//! take 80% of the flash.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use saltpan_engine::{Config, LayoutPolicy};
use saltpan_proto::Intent;
use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::pool::{Pool, begin, create, read};

const NODES: usize = 10;
const FLASH_BYTES: u64 = 16 << 20;
const SPREAD_WITHIN: Duration = Duration::from_secs(300);

/// The pool before it has racks.
#[derive(Clone, Copy)]
struct Start {
    nodes: usize,
    data_shards: u8,
    shard_bytes: usize,
    extents: usize,
}

const SIX_WIDE: Start = Start { nodes: 8, data_shards: 6, shard_bytes: 128 << 10, extents: 101 };
const FIVE_WIDE: Start = Start { data_shards: 5, extents: 120, ..SIX_WIDE };

async fn check_spreading(world: World, start: Start) {
    let nodes_per_rack = Rc::new(Cell::new(1));
    let per_rack = nodes_per_rack.clone();
    let configure = move |config: Config| Config {
        domain: format!("rack {}", config.node.0 / per_rack.get()),
        layout: LayoutPolicy::Striped,
        data_shards: start.data_shards,
        shard_bytes: start.shard_bytes as u64,
        least_coded_bytes: 64 << 10,
        memory_bytes: 32 << 20,
        ..config
    };
    let (mut pool, mut nodes) = Pool::with_flash(world, start.nodes, FLASH_BYTES, configure).await;
    let extent_bytes = usize::from(start.data_shards) * start.shard_bytes;
    let bytes_of = |nth: usize| nth * extent_bytes..(nth + 1) * extent_bytes;
    let contents = |nth| Vec::from_iter(bytes_of(nth).map(|at| (at % 251 + at / 4099) as u8));
    create(&nodes[0].engine, start.extents * extent_bytes).await;
    for nth in 0..start.extents {
        let engine = &nodes[nth % start.nodes].engine;
        let txn = begin(engine, Intent::Write, bytes_of(nth)).await.unwrap();
        txn.write(0, &[(0, &contents(nth))]).await.unwrap();
        txn.commit(Duration::from_millis(9500)).await.unwrap();
    }

    nodes_per_rack.set(2);
    nodes.iter().for_each(|node| node.host.kill());
    nodes = join_all((0..start.nodes).map(|number| pool.start(number))).await;
    while nodes.len() < NODES {
        let number = pool.add_machine();
        nodes.push(pool.start(number).await);
    }
    sleep(SPREAD_WITHIN).await;

    let engine = &nodes[0].engine;
    for nth in 0..start.extents {
        let reader = begin(engine, Intent::Read, bytes_of(nth)).await.unwrap();
        assert!(read(&reader).await.unwrap() == contents(nth), "extent {nth} is wrong");
    }
    let left_bytes = engine.status().await.directory.unwrap().under_protected_bytes;
    let percents = Vec::from_iter(nodes.iter().map(|it| it.store.used_bytes() * 100 / FLASH_BYTES));
    assert!(left_bytes == 0, "{left_bytes} bytes are not spread, {percents:?}% full");
}

/// Eight nodes are 79% full, and a new shard takes 8% of one.
#[test]
fn large_extents_are_spread_over_new_racks() {
    let start = Start { shard_bytes: 680 << 10, extents: 19, ..SIX_WIDE };
    World::run(0, |world| check_spreading(world, start));
}

#[test]
fn control_as_many_bytes_in_small_extents_are_spread_over_new_racks() {
    World::run(0, |world| check_spreading(world, SIX_WIDE));
}

/// Both nodes of a rack are over 85% full. They hold two fifths of most extents, and would hold a third.
#[test]
fn stripes_are_spread_if_that_frees_a_full_rack() {
    World::run(0, |world| check_spreading(world, FIVE_WIDE));
}

#[test]
fn control_the_same_stripes_are_spread_if_no_rack_is_full() {
    World::run(0, |world| check_spreading(world, Start { nodes: 9, ..FIVE_WIDE }));
}
