//! Nodes that were retired while they were down, and are started when bytes have been lost.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use saltpan_engine::{Config, Engine};
use saltpan_proto::directory::NodeState;
use saltpan_proto::{Intent, NodeId};
use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::pool::{Pool, begin, create, operator, read};

const MIB: usize = 1 << 20;
const ARRAY_BYTES: usize = 48 * MIB;

#[derive(Clone, Copy)]
struct Case {
    nodes: usize,
    retired: usize,
    killed: usize,
    data_shards: u8,
    shard_mib: u64,
    /// The retired nodes return with too little memory for a whole extent.
    returns_small: bool,
}

const CASE: Case =
    Case { nodes: 9, retired: 1, killed: 3, data_shards: 6, shard_mib: 1, returns_small: false };

async fn wait_s(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

/// Checks every MiB that can be read, and counts the others.
async fn unreadable_mib(engine: &Engine, data: &[u8]) -> usize {
    let mut count = 0;
    for start in (0..data.len()).step_by(MIB) {
        let read = async { read(&begin(engine, Intent::Read, start..start + MIB).await?).await };
        match read.await {
            Ok(bytes) => assert!(bytes == data[start..start + MIB], "wrong bytes at {start}"),
            Err(_) => count += 1,
        }
    }
    count
}

/// How much is unreadable before the retired nodes start, and afterwards.
async fn start_retired(world: World, case: Case, is_cancelled: bool) -> (usize, usize) {
    let is_small = Rc::new(Cell::new(false));
    let is_small_now = is_small.clone();
    let configure = move |config| match is_small_now.get() {
        true => Config { memory_bytes: 32 << 20, ..config },
        false => {
            Config { data_shards: case.data_shards, shard_bytes: case.shard_mib << 20, ..config }
        }
    };
    let (pool, mut nodes) = Pool::found(world, case.nodes, configure).await;
    let (voters, others): (Vec<_>, Vec<_>) =
        (0..case.nodes).partition(|&node| nodes[node].control.role().voter);
    let (engine, (retired, others)) =
        (nodes[voters[0]].engine.clone(), others.split_at(case.retired));
    let data: Vec<_> = (0..ARRAY_BYTES).map(|at| (at % 251 + at / MIB) as u8).collect();
    create(&engine, ARRAY_BYTES).await;
    for (number, slab) in data.chunks(12 * MIB).enumerate() {
        let (writer, start) =
            (&nodes[[retired, others].concat()[number]].engine, number * slab.len());
        let txn = begin(writer, Intent::Write, start..start + slab.len()).await.unwrap();
        txn.write(0, &[(0, slab)]).await.unwrap();
        txn.commit(Duration::from_secs(9)).await.unwrap();
    }
    retired.iter().for_each(|&node| nodes[node].host.kill());
    for &node in retired {
        engine.drain(&operator(), NodeId(node as u32)).await.unwrap();
    }
    wait_s(30).await;
    let are_drained = async || {
        let status = engine.status().await;
        retired.iter().all(|&node| status.nodes[node].state == NodeState::Drained)
    };
    assert!(are_drained().await);
    others[..case.killed].iter().for_each(|&node| nodes[node].host.kill());
    wait_s(30).await;
    let before = unreadable_mib(&engine, &data).await;

    is_small.set(case.returns_small);
    if case.returns_small {
        pool.limit_bandwidth(2 << 20);
    }
    for &node in retired {
        nodes[node] = pool.start(node).await;
        nodes[node].engine.ready().await;
        if is_cancelled {
            engine.undrain(&operator(), NodeId(node as u32)).await.unwrap();
        }
    }
    for _ in 0..if case.returns_small { 150 } else { 30 } {
        wait_s(1).await;
        assert!(is_cancelled || are_drained().await, "a retired node is back in service");
    }
    if !is_cancelled {
        retired.iter().for_each(|&node| nodes[node].host.kill());
        wait_s(10).await;
    }
    (before, unreadable_mib(&engine, &data).await)
}

/// They heal as much as if their drains were called off, and can then be switched off again.
///
/// Whether they hold anything that is lost depends on which nodes became voters, and so are spared.
/// Every world must pass, up to the first in which they do.
fn check(case: Case) {
    let run = |seed, is_cancelled| {
        let outcome = Cell::new((0, 0));
        World::run(seed, async |world| outcome.set(start_retired(world, case, is_cancelled).await));
        outcome.get()
    };
    let have_healed = |seed| {
        let ((before, in_service), (_, drained)) = (run(seed, true), run(seed, false));
        assert!(in_service <= before, "{in_service} MiB are lost, and only {before} were");
        assert!(drained <= in_service, "{drained} of {before} MiB stay lost, and not {in_service}");
        in_service < before
    };
    assert!((0..4).any(have_healed), "they never hold any of what is lost");
}

#[test]
fn a_retired_node_heals_stripes_although_every_node_in_service_holds_a_shard_of_them() {
    check(CASE);
}

#[test]
fn a_retired_node_heals_copies() {
    check(Case { data_shards: 1, nodes: 20, killed: 14, ..CASE });
}

#[test]
fn two_retired_nodes_heal_what_neither_could_alone() {
    check(Case { nodes: 11, retired: 2, killed: 4, ..CASE });
}

#[test]
fn a_retired_node_gives_back_its_part_of_a_stripe_that_cannot_be_decoded() {
    for shard_mib in [1, 2] {
        check(Case { nodes: 13, killed: 7, shard_mib, ..CASE });
    }
}

#[test]
fn a_retired_node_heals_extents_that_are_too_large_for_its_memory() {
    check(Case { shard_mib: 2, returns_small: true, ..CASE });
}

/// It loses power again and again while it heals, and the lost nodes return meanwhile.
#[test]
fn a_retired_node_that_keeps_stopping_costs_no_byte_that_the_lost_nodes_still_have() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let rng = world.rng();
            let (pool, mut nodes) = Pool::found(world, 9 + rng.index(4), |config| config).await;
            let (voters, others): (Vec<_>, Vec<_>) =
                (0..nodes.len()).partition(|&node| nodes[node].control.role().voter);
            let (engine, retired) = (nodes[voters[0]].engine.clone(), others[0]);
            let data: Vec<_> = (0..24 * MIB).map(|at| (at % 251 + at / MIB) as u8).collect();
            create(&engine, data.len()).await;
            let txn = begin(&nodes[retired].engine, Intent::Write, 0..data.len()).await.unwrap();
            txn.write(0, &[(0, &data)]).await.unwrap();
            txn.commit(Duration::from_secs(9)).await.unwrap();
            nodes[retired].host.kill();
            engine.drain(&operator(), NodeId(retired as u32)).await.unwrap();
            wait_s(30).await;
            others.iter().for_each(|&node| nodes[node].host.kill());
            wait_s(15).await;
            pool.limit_bandwidth(8 << 20);
            for &lost in &others[1..] {
                nodes[retired] = pool.start(retired).await;
                sleep(rng.millis(2000..4000)).await;
                nodes[lost] = pool.start(lost).await;
                sleep(rng.millis(0..2000)).await;
                nodes[retired].host.kill();
                pool.disks[retired].cut_power();
            }
            wait_s(60).await;
            others[1..3].iter().for_each(|&node| nodes[node].host.kill());
            assert_eq!(unreadable_mib(&engine, &data).await, 0, "seed {seed}");
        });
    }
}
