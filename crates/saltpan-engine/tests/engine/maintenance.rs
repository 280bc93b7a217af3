//! Drains, rebalancing and failure domains, beside open transactions and faults.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use saltpan_engine::{BeginRequest, Config, Engine, Transaction, Urgency};
use saltpan_flash::Durability;
use saltpan_proto::directory::{Command, DrainMode, LockOwner, Maintenance, NodeState};
use saltpan_proto::{
    ArraySpec, Axis, CatalogChange, Declared, Incarnation, Index, Intent, Layout, NodeId, Series,
    SeriesId, ShardKey, TxnId,
};
use saltpan_runtime::fake::World;
use tokio::time::{Instant, sleep};

use crate::pool::{Node, Pool, begin, create, operator, read, total};

const SLAB_BYTES: usize = 900 << 10;
const WITHIN: Duration = Duration::from_secs(9);

fn contents(slab: usize) -> Vec<u8> {
    (0..SLAB_BYTES).map(|at| ((at + slab) % 251) as u8).collect()
}

async fn write(engine: &Engine, slab: usize) -> Transaction {
    let txn = begin(engine, Intent::Write, slab * SLAB_BYTES..(slab + 1) * SLAB_BYTES).await;
    let txn = txn.unwrap();
    txn.write(0, &[(0, &contents(slab))]).await.unwrap();
    txn
}

async fn wait_s(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

async fn state(asked: &Node, node: usize) -> NodeState {
    asked.engine.status().await.nodes[node].state
}

/// Two racks of four, and node 8 in a domain of its own.
fn in_racks(config: Config) -> Config {
    Config { domain: format!("rack {}", config.node.0 / 4), ..config }
}

#[test]
fn a_transaction_that_is_open_when_a_third_domain_returns_commits_in_three() {
    for pause_s in [0, 5] {
        World::run(pause_s, async |world| {
            let (pool, nodes) = Pool::found(world, 9, in_racks).await;
            let engine = &nodes[0].engine;
            create(engine, 30 * SLAB_BYTES).await;
            nodes[8].host.kill();
            wait_s(15).await;
            let txn = begin(engine, Intent::Write, 0..30 * SLAB_BYTES).await.unwrap();
            txn.write(0, &[(0, &contents(0).repeat(30))]).await.unwrap();
            wait_s(5).await;
            let returned = pool.start(8).await;
            while state(&nodes[0], 8).await != NodeState::Up {
                sleep(Duration::from_millis(10)).await;
            }
            wait_s(pause_s).await;
            txn.commit(WITHIN).await.unwrap();
            assert!(returned.store.shard_count() > 0, "the third domain has no copy");
            assert_eq!(engine.status().await.directory.unwrap().under_protected_bytes, 0);
            let reader = begin(&returned.engine, Intent::Read, 0..30 * SLAB_BYTES).await.unwrap();
            assert!(read(&reader).await.unwrap() == contents(0).repeat(30));
        });
    }
}

#[test]
fn a_commit_survives_either_rack_if_a_third_has_joined_and_died() {
    World::run(0, async |world| {
        let (mut pool, nodes) = Pool::found(world, 8, in_racks).await;
        create(&nodes[0].engine, 30 * SLAB_BYTES).await;
        let txn = begin(&nodes[0].engine, Intent::Write, 0..30 * SLAB_BYTES).await.unwrap();
        txn.write(0, &[(0, &contents(0).repeat(30))]).await.unwrap();
        wait_s(5).await;
        let number = pool.add_machine();
        let third = pool.start(number).await;
        third.engine.ready().await;
        third.host.kill();
        wait_s(30).await;
        txn.commit(WITHIN).await.unwrap();
        for rack in nodes.chunks(4) {
            for key in nodes.iter().flat_map(|node| node.store.keys()) {
                let extent = key.name.extent;
                let kept =
                    Vec::from_iter(rack.iter().flat_map(|it| it.store.keys_of(extent..=extent)));
                assert!(
                    kept.iter().any(|it| it.name.data == 1),
                    "a rack has no copy of {extent:?}"
                );
            }
        }
    });
}

#[test]
fn a_begin_waits_for_holders_that_have_lost_only_their_leases() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, 8, |it| it).await;
        let (engine, holders) = (&nodes[0].engine, [5, 6, 7]);
        create(engine, 30 * SLAB_BYTES).await;
        let txn = begin(engine, Intent::Write, 0..30 * SLAB_BYTES).await.unwrap();
        txn.write(0, &[(0, &contents(0).repeat(30))]).await.unwrap();
        txn.commit(WITHIN).await.unwrap();
        let members = nodes[0].control.last_membership().members;
        let lapse = |number: usize| {
            let node = NodeId(number as u32);
            let lapse = Maintenance::Lapse { node, incarnation: members[&node].incarnation };
            nodes[0].control.submit(Command::Maintenance(lapse), WITHIN)
        };
        assert!(join_all(holders.map(lapse)).await.iter().all(|it| matches!(it, Ok(Ok(_)))));
        let reader = begin(engine, Intent::Read, 0..30 * SLAB_BYTES).await.unwrap();
        assert!(read(&reader).await.unwrap() == contents(0).repeat(30));
    });
}

#[test]
fn repair_never_gathers_all_copies_in_one_domain() {
    World::run(0, async |world| {
        let (pool, mut nodes) = Pool::found(world, 9, in_racks).await;
        create(&nodes[0].engine, 8 * SLAB_BYTES).await;
        for (slab, node) in nodes[..8].iter().enumerate() {
            write(&node.engine, slab).await.commit(WITHIN).await.unwrap();
        }
        nodes[8].host.kill();
        wait_s(40).await;
        let status = nodes[0].engine.status().await;
        let voters = status.nodes[..4].iter().filter(|it| it.report.as_ref().unwrap().voter);
        let rack = if voters.count() < 3 { 0..4 } else { 4..8 };
        nodes[rack.clone()].iter().for_each(|node| node.host.kill());
        wait_s(40).await;
        nodes.splice(rack.clone(), join_all(rack.map(|number| pool.start(number))).await);
        wait_s(60).await;

        let mut racks = BTreeMap::<_, BTreeSet<_>>::new();
        for (number, node) in nodes[..8].iter().enumerate() {
            for key in node.store.keys() {
                racks.entry(key.name.extent).or_default().insert(number / 4);
            }
        }
        assert!(racks.len() >= 8 && racks.values().all(|it| it.len() == 2), "{racks:?}");
    });
}

#[test]
fn repair_starts_although_no_leader_lasts_as_long_as_its_wait_for_a_restart() {
    for seed in 0..2 {
        World::run(seed, async |world| {
            let (pool, nodes) = Pool::found(world, 8, |config| config).await;
            create(&nodes[0].engine, 8 * SLAB_BYTES).await;
            for (slab, node) in nodes.iter().enumerate() {
                write(&node.engine, slab).await.commit(WITHIN).await.unwrap();
            }
            nodes[7].host.kill();
            wait_s(3).await;
            let mut at_risk = Vec::new();
            for _ in 0..8 {
                let status = nodes[0].engine.status().await;
                at_risk.push(status.directory.unwrap().under_protected_bytes);
                let mut reports = status.nodes.iter().map(|it| it.report.as_ref());
                let leader = reports.position(|it| it.is_some_and(|it| it.leader)).unwrap();
                (0..7).filter(|&it| it != leader).for_each(|other| pool.cut(leader, other));
                wait_s(2).await;
                pool.heal();
                wait_s(4).await;
            }
            assert!(at_risk[1] == at_risk[0] && at_risk[0] > 0, "it did not wait: {at_risk:?}");
            assert_eq!(at_risk[7], 0, "{at_risk:?}");
        });
    }
}

#[test]
fn a_transaction_whose_lease_has_ended_holds_up_no_drain() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 8, |config| config).await;
        create(&nodes[0].engine, SLAB_BYTES).await;
        let _doomed = write(&nodes[7].engine, 0).await;
        wait_s(1).await;
        let holder = (1..7).find(|&it| nodes[it].store.shard_count() > 0).unwrap();
        (0..7).for_each(|other| pool.cut(7, other));
        wait_s(40).await;
        pool.heal();
        wait_s(10).await;
        nodes[0].engine.drain(&operator(), NodeId(holder as u32)).await.unwrap();
        wait_s(10).await;
        assert_eq!(state(&nodes[0], holder).await, NodeState::Drained);
    });
}

/// Drains these nodes in turn, and switches each off as soon as it may be.
async fn retire(nodes: &[Node], retired: impl IntoIterator<Item = usize>) {
    for node in retired {
        nodes[7].engine.drain(&operator(), NodeId(node as u32)).await.unwrap();
        let give_up = Instant::now() + Duration::from_secs(200);
        while state(&nodes[7], node).await != NodeState::Drained {
            assert!(Instant::now() < give_up, "the drain of node {node} does not end");
            sleep(Duration::from_millis(50)).await;
        }
        nodes[node].host.kill();
    }
}

/// An open transaction of node 7, with shards on every node.
async fn write_everywhere(nodes: &[Node]) -> (Transaction, Vec<u8>) {
    let data = contents(0).repeat(20);
    create(&nodes[7].engine, data.len()).await;
    let txn = begin(&nodes[7].engine, Intent::Write, 0..data.len()).await.unwrap();
    txn.write(0, &[(0, &data)]).await.unwrap();
    wait_s(2).await;
    assert!(nodes.iter().all(|node| node.store.shard_count() > 0));
    (txn, data)
}

fn uncompressed(config: Config) -> Config {
    Config { compress: false, ..config }
}

#[test]
fn a_transaction_that_has_not_committed_stays_readable_through_drains_and_single_losses() {
    for (ending, is_drained) in
        [("abort", true), ("abort", false), ("refusal", true), ("lapse", true), ("fork", true)]
    {
        World::run(0, async |world| {
            let (pool, nodes) = Pool::found(world, 8, uncompressed).await;
            let (mut txn, data) = write_everywhere(&nodes).await;
            match ending {
                "abort" => txn.abort().await,
                "refusal" => {
                    nodes[7].engine.outcome(&operator(), txn.id()).await.unwrap();
                    txn.commit(WITHIN).await.unwrap_err();
                }
                "lapse" => {
                    (0..7).for_each(|other| pool.cut(7, other));
                    wait_s(8).await;
                    pool.heal();
                    wait_s(10).await;
                }
                _ => txn = txn.fork(0).unwrap(),
            }
            wait_s(2).await;
            for node in 0..4 {
                if is_drained {
                    retire(&nodes, [node]).await;
                } else {
                    nodes[node].host.kill();
                    wait_s(30).await;
                }
            }
            assert!(read(&txn).await.is_ok_and(|it| it == data), "{ending}, {is_drained}");
        });
    }
}

#[test]
fn the_open_writes_of_a_silent_node_outlast_drains_and_two_more_losses() {
    for (seed, afterwards) in (0..).zip(["switched off", "restarted first", "back empty"]) {
        World::run(seed, async |world| {
            let (mut pool, mut nodes) = Pool::found(world, 8, uncompressed).await;
            let (txn, data) = write_everywhere(&nodes).await;
            let added = [(); 2].map(|()| pool.add_machine());
            (0..10).filter(|&other| other != 7).for_each(|other| pool.cut(7, other));
            nodes.extend(join_all(added.map(|number| pool.start(number))).await);
            wait_s(8).await;
            for node in 3..7 {
                nodes[0].engine.drain(&operator(), NodeId(node as u32)).await.unwrap();
                if afterwards == "restarted first" {
                    nodes[node].host.kill();
                    nodes[node] = pool.start(node).await;
                }
                wait_s(30).await;
                assert_eq!(state(&nodes[0], node).await, NodeState::Drained, "{afterwards}");
                nodes[node].host.kill();
                if afterwards == "back empty" {
                    pool.disks[node].wipe();
                    nodes[node] = pool.start(node).await;
                    wait_s(10).await;
                }
            }
            nodes[1..3].iter().for_each(|node| node.host.kill());
            pool.heal();
            assert!(read(&txn).await.is_ok_and(|it| it == data), "{afterwards}");
            assert!(total(&nodes, "handoffs_followed") > 0, "{afterwards}");
            drop(txn);
            wait_s(60).await;
            assert_eq!([0, 7, 8, 9].map(|node| nodes[node].store.shard_count()), [0; 4]);
        });
    }
}

/// Leaves no node room for another shard, or gives all their room back.
async fn set_flash_full(nodes: &[Node], is_full: bool) {
    for Node { store, .. } in nodes {
        let temporary = |number| ShardKey {
            name: Layout::copies(1).shard_name(SeriesId([9; 3]).extent(number), 0),
            placed_by: TxnId { node: NodeId(0), incarnation: Incarnation(0), sequence: u64::MAX },
        };
        let filler = Bytes::from(vec![0; 256 << 10]);
        for key in (0..Series::MAX_EXTENTS).map(temporary) {
            if !is_full {
                store.delete(key);
            } else if store.put(key, filler.clone(), Durability::Unsynced).await.is_err() {
                break;
            }
        }
    }
}

#[test]
fn a_drain_waits_for_the_open_writes_of_a_silent_node_that_no_other_has_room_for() {
    for is_restarted in [false, true] {
        World::run(0, async |world| {
            let (pool, mut nodes) = Pool::with_flash(world, 8, 64 << 20, uncompressed).await;
            let (txn, data) = write_everywhere(&nodes).await;
            set_flash_full(&nodes, true).await;
            (0..7).for_each(|other| pool.cut(7, other));
            wait_s(8).await;
            for node in 4..7 {
                nodes[0].engine.drain(&operator(), NodeId(node as u32)).await.unwrap();
                if is_restarted {
                    nodes[node].host.kill();
                    nodes[node] = pool.start(node).await;
                }
                wait_s(60).await;
                assert_eq!(state(&nodes[0], node).await, NodeState::Draining);
            }
            pool.heal();
            wait_s(10).await;
            set_flash_full(&nodes, false).await;
            retire(&nodes, 4..7).await;
            assert!(read(&txn).await.is_ok_and(|it| it == data));
        });
    }
}

#[test]
fn a_drain_waits_for_a_silent_writer_although_its_own_node_goes_away() {
    for ending in ["returns", "restarts", "stays away"] {
        World::run(0, async |world| {
            let (pool, mut nodes) = Pool::with_flash(world, 8, 64 << 20, uncompressed).await;
            let (txn, data) = write_everywhere(&nodes).await;
            set_flash_full(&nodes, true).await;
            let cut_off = |node| (0..8).filter(|&it| it != node).for_each(|it| pool.cut(node, it));
            cut_off(7);
            wait_s(8).await;
            nodes[0].engine.drain(&operator(), NodeId(4)).await.unwrap();
            wait_s(2).await;
            if ending == "restarts" {
                nodes[4].host.kill()
            } else {
                cut_off(4)
            }
            wait_s(20).await;
            assert_eq!(state(&nodes[0], 4).await, NodeState::Down, "{ending}");
            if ending == "stays away" {
                wait_s(300).await;
                return assert_eq!(state(&nodes[0], 4).await, NodeState::Drained);
            }
            pool.heal();
            cut_off(7);
            if ending == "restarts" {
                nodes[4] = pool.start(4).await;
            }
            wait_s(20).await;
            assert_eq!(state(&nodes[0], 4).await, NodeState::Draining, "{ending}");
            pool.heal();
            wait_s(10).await;
            set_flash_full(&nodes, false).await;
            retire(&nodes, [4]).await;
            nodes[5..7].iter().for_each(|node| node.host.kill());
            assert!(read(&txn).await.is_ok_and(|it| it == data), "{ending}");
        });
    }
}

#[test]
fn a_drain_ends_within_90_s_although_a_writer_has_died_in_silence() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 8, uncompressed).await;
        let _open = write_everywhere(&nodes).await;
        (0..7).for_each(|other| pool.cut(7, other));
        wait_s(8).await;
        nodes[7].host.kill();
        nodes[0].engine.drain(&operator(), NodeId(6)).await.unwrap();
        wait_s(90).await;
        assert_eq!(state(&nodes[0], 6).await, NodeState::Drained);
    });
}

#[test]
fn a_drain_waits_for_a_silent_node_only_while_writes_are_kept_for_it() {
    for (is_committed, wait) in [(true, 20), (false, 320)] {
        World::run(0, async |world| {
            let (pool, nodes) = Pool::with_flash(world, 8, 64 << 20, uncompressed).await;
            let (txn, _) = write_everywhere(&nodes).await;
            set_flash_full(&nodes, !is_committed).await;
            if is_committed {
                txn.commit(WITHIN).await.unwrap();
            }
            (0..7).for_each(|other| pool.cut(7, other));
            wait_s(8).await;
            // Unless it is forced, the drain of the silent node itself waits for its program.
            for (node, mode) in [(7, DrainMode::Force), (6, DrainMode::Wait)] {
                nodes[0].engine.drain_in(mode, &operator(), NodeId(node)).await.unwrap();
            }
            wait_s(20).await;
            assert_eq!(state(&nodes[0], 7).await, NodeState::Drained);
            assert_eq!(state(&nodes[0], 6).await == NodeState::Drained, is_committed);
            wait_s(wait).await;
            assert_eq!(state(&nodes[0], 6).await, NodeState::Drained);
        });
    }
}

#[test]
fn an_aborted_transaction_whose_bytes_are_lost_holds_no_drain_up_for_good() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, 8, uncompressed).await;
        let (txn, _) = write_everywhere(&nodes).await;
        txn.abort().await;
        let status = nodes[7].engine.status().await;
        let is_voter = |node: &usize| status.nodes[*node].report.as_ref().unwrap().voter;
        let (voters, others): (Vec<_>, Vec<_>) = (0..7).partition(is_voter);
        others.iter().chain(&voters).take(3).for_each(|&node| nodes[node].host.kill());
        wait_s(20).await;
        retire(&nodes, voters.last().copied()).await;
    });
}

#[test]
fn an_aborted_transaction_that_finds_no_flash_holds_up_only_the_drain_that_would_cost_its_bytes() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 8, uncompressed).await;
        let (txn, data) = write_everywhere(&nodes).await;
        txn.abort().await;
        pool.disks.iter().for_each(|disk| disk.set_capacity_bytes(disk.used_bytes() + (16 << 20)));
        retire(&nodes, 0..2).await;
        nodes[7].engine.drain(&operator(), NodeId(2)).await.unwrap();
        wait_s(60).await;
        assert_eq!(state(&nodes[7], 2).await, NodeState::Draining);
        pool.disks.iter().for_each(|disk| disk.set_capacity_bytes(1 << 40));
        retire(&nodes, [2]).await;
        assert!(read(&txn).await.is_ok_and(|it| it == data));
    });
}

/// An aborted transaction of node 7, which wrote `data` to a scratch array and then to a saved one.
async fn abort_scratch_and_saved(engine: &Engine, data: &[u8]) -> Transaction {
    let mut ranges = Vec::new();
    for (name, scratch) in [("scratch", true), ("saved", false)] {
        let spec = ArraySpec { scratch, ..ArraySpec::of_bytes(name, &[data.len() as u64]) };
        engine.catalog(&operator(), CatalogChange::Create { spec, mode: 0o666 }).await.unwrap();
        let intent = Intent::Write(Index(vec![Axis::range(0, data.len() as i64)]));
        ranges.push(Declared { array: engine.array(name).await.unwrap().id, intent });
    }
    let (user, owner) = (operator(), LockOwner { pid: 1, thread: 1 });
    let request =
        BeginRequest { user, owner, ranges, at: None, batch: None, may_defer_lock: false };
    let txn = engine.begin(request).await.unwrap();
    for range in 0..2 {
        txn.write(range, &[(0, data)]).await.unwrap();
        wait_s(2).await;
    }
    txn.abort().await;
    txn
}

#[test]
fn a_disk_that_fails_under_an_aborted_transaction_is_waited_for_only_once() {
    for (is_hung, is_remote) in [(false, false), (false, true), (true, false), (true, true)] {
        World::run(0, async |world| {
            let small_shards = |config| Config { shard_bytes: 256 << 10, ..config };
            let (pool, nodes) = Pool::found(world, 10, small_shards).await;
            let (writer, data) = (&nodes[7], contents(0).repeat(30));
            let txn = abort_scratch_and_saved(&writer.engine, &data).await;
            let drain = async |drained: &[usize], within_s| {
                for &node in drained {
                    writer.engine.drain(&operator(), NodeId(node as u32)).await.unwrap();
                    wait_s(2).await;
                }
                wait_s(within_s).await;
                for &node in drained {
                    let case = format!("node {node}, hung: {is_hung}, remote: {is_remote}");
                    assert_eq!(state(writer, node).await, NodeState::Drained, "{case}");
                }
            };
            if is_remote {
                drain(&[7], 10).await;
            }
            let mut others = Vec::from_iter((0..10).filter(|&node| node != 7));
            others.sort_by_key(|&node| nodes[node].store.shard_count());
            let failing = if is_remote { others[8] } else { 7 };
            pool.disks[failing].set_bad_reads(100, 0);
            pool.disks[failing].set_hung(is_hung);
            drain(&[failing, others[6], others[7]], 110).await;
            drain(&[others[5]], 30).await;

            others[5..8].iter().for_each(|&node| nodes[node].host.kill());
            let (plan, mut out) = (txn.plan(1, 0..data.len() as u64).await, vec![0; data.len()]);
            txn.read(&plan.unwrap(), &mut out, Urgency::Demand).await.unwrap();
            assert!(out == data);
        });
    }
}

#[test]
fn rebalancing_moves_nothing_for_a_node_that_cannot_take_shards() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 7, |config| config).await;
        let status = nodes[0].engine.status().await;
        let new = status.nodes.iter().rfind(|it| !it.report.as_ref().unwrap().voter).unwrap().id;
        let engine = &nodes[0].engine;
        engine.drain(&operator(), new).await.unwrap();
        wait_s(5).await;
        create(engine, 32 * SLAB_BYTES).await;
        let txn = begin(engine, Intent::Write, 0..32 * SLAB_BYTES).await.unwrap();
        txn.write(0, &[(0, &contents(0).repeat(32))]).await.unwrap();
        txn.commit(WITHIN).await.unwrap();
        let held_bytes = async || engine.status().await.directory.unwrap().held_bytes;
        let before = held_bytes().await;

        pool.disks[new.0 as usize].set_full(true);
        engine.undrain(&operator(), new).await.unwrap();
        wait_s(60).await;
        assert_eq!(held_bytes().await, before);
        pool.disks[new.0 as usize].set_full(false);
        wait_s(60).await;
        assert!(held_bytes().await[&new] > 0);
    });
}

/// Repair narrows the stripes while two of five nodes are away. Widening then meets a power cut, or two
/// nodes that stop, beside a reader that knows only where the bytes were before.
#[test]
fn widening_under_faults_loses_nothing() {
    const SLABS: usize = 24;
    for seed in 0..4 {
        World::run(seed, async |world| {
            let configure = |config| Config { shard_bytes: 256 << 10, ..config };
            let (pool, mut nodes) = Pool::with_flash(world, 5, 40 << 20, configure).await;
            create(&nodes[0].engine, SLABS * SLAB_BYTES).await;
            for slab in 0..SLABS {
                write(&nodes[slab % 5].engine, slab).await.commit(WITHIN).await.unwrap();
            }
            let all = Vec::from_iter((0..SLABS).flat_map(contents));
            let old = begin(&nodes[0].engine, Intent::Read, 0..all.len()).await.unwrap();
            assert!(read(&old).await.unwrap() == all);
            nodes[3..].iter().for_each(|node| node.host.kill());
            wait_s(30).await;
            nodes.splice(3.., join_all((3..5).map(|number| pool.start(number))).await);
            let is_coded = |node: &Node| node.store.keys().iter().any(|key| key.name.data > 1);
            assert!(!is_coded(&nodes[0]), "repair has not narrowed everything");
            while !is_coded(&nodes[0]) {
                sleep(Duration::from_millis(1)).await;
            }
            sleep(Duration::from_millis(seed * 7)).await;
            let struck =
                if seed % 2 == 0 { 0..5 } else { 1 + seed as usize % 3..3 + seed as usize % 3 };
            for number in struck.clone() {
                nodes[number].host.kill();
                pool.disks[number].cut_power();
            }
            nodes.splice(struck.clone(), join_all(struck.map(|number| pool.start(number))).await);
            wait_s(60).await;
            assert!(seed % 2 == 0 || read(&old).await.unwrap() == all, "seed {seed}");
            let status = nodes[0].engine.status().await.directory.unwrap();
            assert_eq!(status.under_protected_bytes, 0, "seed {seed}");
            assert!(status.held_bytes.values().all(|&it| it < 16 << 20), "{:?}", status.held_bytes);
            nodes[1..3].iter().for_each(|node| node.host.kill());
            wait_s(5).await;
            let reader = begin(&nodes[4].engine, Intent::Read, 0..all.len()).await.unwrap();
            assert!(read(&reader).await.unwrap() == all, "seed {seed}");
        });
    }
}

/// More of them than the outbox has room for, at 2 MB/s each. Copies would take three times the flash.
#[test]
fn slow_writers_that_share_the_outbox_still_have_their_data_coded() {
    const STEP_BYTES: usize = 40_000;
    const ROW_BYTES: usize = 200 * STEP_BYTES;
    for (writers, compress) in [(4, false), (16, false), (16, true)] {
        World::run(0, async |world| {
            let (_pool, nodes) = Pool::found(world, 8, move |it| Config { compress, ..it }).await;
            let engine = &nodes[0].engine;
            create(engine, writers * ROW_BYTES).await;
            // Noise, and a fifth that compresses.
            let byte = |at: usize| match at % 50_000 {
                0..10_000 => 1,
                _ => xxhash_rust::xxh3::xxh3_64(&at.to_le_bytes()) as u8,
            };
            let row = &Vec::from_iter((0..ROW_BYTES).map(byte));
            let write_slowly = async |number: usize| {
                let bytes = number * ROW_BYTES..(number + 1) * ROW_BYTES;
                let txn = begin(engine, Intent::Write, bytes).await.unwrap();
                for (step, bytes) in row.chunks(STEP_BYTES).enumerate() {
                    let (runs, started) = ([((step * STEP_BYTES) as u64, bytes)], Instant::now());
                    txn.write(0, &runs).await.unwrap();
                    assert!(started.elapsed() < Duration::from_secs(3), "a write stalled");
                    sleep(Duration::from_millis(20)).await;
                }
                txn.commit(WITHIN).await.unwrap();
            };
            join_all((0..writers).map(write_slowly)).await;
            let held_bytes = engine.status().await.directory.unwrap().held_bytes;
            let ratio = held_bytes.values().sum::<u64>() as f64 / (writers * ROW_BYTES) as f64;
            assert!(ratio < 1.5, "{writers} writers' data takes {ratio:.2} times its size");
            let reader = begin(&nodes[3].engine, Intent::Read, 0..writers * ROW_BYTES).await;
            assert!(read(&reader.unwrap()).await.unwrap() == row.repeat(writers));
        });
    }
}

/// The directory is the first to know of the third node, so it turns the first record down.
#[test]
fn a_commit_whose_node_has_not_heard_of_the_third_node_is_topped_up() {
    let topped_up = (0..4).map(|seed| {
        World::run(seed, async |world| {
            let (mut pool, nodes) = Pool::found(world, 2, |config| config).await;
            let engine = &nodes[0].engine;
            create(engine, SLAB_BYTES).await;
            let txn = write(engine, 0).await;
            wait_s(1).await;
            let number = pool.add_machine();
            let third = pool.start(number).await;
            while nodes[1].engine.status().await.directory.unwrap().held_bytes.len() < 3 {
                sleep(Duration::from_millis(1)).await;
            }
            txn.commit(WITHIN).await.unwrap();
            assert_eq!(third.store.shard_count(), 1, "the third node has no copy");
            assert_eq!(engine.status().await.directory.unwrap().under_protected_bytes, 0);
            total(&nodes, "commits_topped_up")
        })
    });
    assert!(topped_up.sum::<u64>() > 0, "the writer always heard of the third node first");
}

/// The followers' flash stalls for longer than the operator's call waits.
#[test]
fn a_drain_that_may_have_been_logged_is_not_said_to_have_failed() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 6, |config| config).await;
        let status = nodes[0].engine.status().await;
        let is_leader = |node: &usize| status.nodes[*node].report.as_ref().unwrap().leader;
        let (leader, others): (Vec<_>, Vec<_>) = (0..6).partition(is_leader);
        let voters = others.iter().filter(|&&it| status.nodes[it].report.as_ref().unwrap().voter);
        let (engine, voters) = (&nodes[leader[0]].engine, Vec::from_iter(voters.copied()));
        let drained = NodeId(voters[0] as u32);
        voters.iter().for_each(|&voter| pool.disks[voter].set_hung(true));
        let error = engine.drain(&operator(), drained).await.unwrap_err().to_string();
        voters.iter().for_each(|&voter| pool.disks[voter].set_hung(false));
        wait_s(20).await;
        assert_eq!(state(&nodes[leader[0]], voters[0]).await, NodeState::Drained);
        assert!(error.contains("may take effect all the same"), "{error}");
    });
}
