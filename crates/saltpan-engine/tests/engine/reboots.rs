//! Maintenance moves no more than it must: reboots, holds, a pool that is starting, drains and new nodes.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use saltpan_engine::Config;
use saltpan_proto::directory::REBOOT_GRACE;
use saltpan_proto::status::DirectoryStatus;
use saltpan_proto::{Error, ErrorKind, ExtentId, Intent, NodeId, Result};
use saltpan_runtime::fake::World;
use tokio::time::{Instant, sleep};

use crate::pool::{Node, Pool, begin, create, operator, read, total, user};

const STRIPE_BYTES: usize = 2 << 20;
const SLAB_BYTES: usize = 2 * STRIPE_BYTES;

fn contents(nodes: usize) -> Vec<u8> {
    (0..nodes * SLAB_BYTES).map(|at| (at % 251) as u8).collect()
}

/// Each node writes a stripe to two of its copysets.
pub async fn fill(nodes: &[Node]) {
    let data = contents(nodes.len());
    create(&nodes[0].engine, data.len()).await;
    for (node, start) in nodes.iter().chain(nodes).zip((0..).step_by(STRIPE_BYTES)) {
        let txn = begin(&node.engine, Intent::Write, start..start + STRIPE_BYTES).await.unwrap();
        txn.write(0, &[(0, &data[start..][..STRIPE_BYTES])]).await.unwrap();
        txn.commit(Duration::from_secs(9)).await.unwrap();
    }
}

pub async fn check(asked: &Node, nodes: usize) -> Result<()> {
    let txn = begin(&asked.engine, Intent::Read, 0..nodes * SLAB_BYTES).await?;
    assert!(read(&txn).await? == contents(nodes));
    Ok(())
}

pub async fn status(asked: &Node) -> DirectoryStatus {
    asked.engine.status().await.directory.unwrap()
}

pub async fn wait_s(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

fn machines_in_eight_racks(config: Config) -> Config {
    Config { domain: format!("rack {}", config.node.0 % 8), repair_grace: REBOOT_GRACE, ..config }
}

#[test]
fn a_rack_that_reboots_moves_nothing_and_one_that_stays_away_is_repaired() {
    World::run(0, async |world| {
        let (pool, mut nodes) = Pool::found(world, 16, machines_in_eight_racks).await;
        fill(&nodes).await;
        [7, 15].iter().for_each(|&node| nodes[node].host.kill());
        wait_s(500).await;
        let waiting = status(&nodes[0]).await;
        assert_eq!(waiting.under_protected_bytes, 16 * SLAB_BYTES as u64);
        assert!(waiting.repair_waits_s.is_some_and(|it| (95..110).contains(&it)), "{waiting:?}");
        nodes[7] = pool.start(7).await;
        wait_s(90).await;
        assert_eq!(total(&nodes, "repaired_bytes"), 0);
        let exposed_bytes = status(&nodes[0]).await.under_protected_bytes;
        wait_s(30).await;
        assert_eq!(total(&nodes, "repaired_bytes"), exposed_bytes);
        assert!(exposed_bytes > 0 && status(&nodes[0]).await.under_protected_bytes == 0);
        check(&nodes[0], 16).await.unwrap();
    });
}

#[test]
fn only_data_with_no_loss_to_spare_is_repaired_during_a_grace_or_a_hold() {
    for is_held in [false, true] {
        World::run(1, async |world| {
            let grace = if is_held { Duration::from_secs(10) } else { REBOOT_GRACE };
            let configure = move |it| Config { repair_grace: grace, ..it };
            let (_pool, nodes) = Pool::found(world, 20, configure).await;
            fill(&nodes).await;
            let on = |node: usize| nodes[node].store.keys().into_iter().map(|it| it.name.extent);
            let shared = |other| on(19).filter(|id| on(other).any(|it| it == *id)).count();
            let other = (1..19)
                .find(|&it| (1..on(19).count().max(on(it).count())).contains(&shared(it)))
                .unwrap();
            let on_both = shared(other);
            let on_one = on(19).count() + on(other).count() - 2 * on_both;
            assert!(on_one > 0);
            for node in [other, 19].into_iter().filter(|_| is_held) {
                nodes[0].engine.hold(&operator(), vec![NodeId(node as u32)], 600).await.unwrap();
            }
            [other, 19].iter().for_each(|&node| nodes[node].host.kill());
            for seconds in [9, 60] {
                wait_s(seconds).await;
                assert_eq!(total(&nodes, "repaired_bytes"), (on_both * STRIPE_BYTES) as u64);
            }
            assert_eq!(
                status(&nodes[0]).await.under_protected_bytes,
                (on_one * STRIPE_BYTES) as u64
            );
        });
    }
}

#[test]
fn a_hold_outlasts_its_leader_and_ends_on_time_or_when_it_is_cancelled() {
    for is_cancelled in [false, true] {
        World::run(2, async |world| {
            let (pool, mut nodes) = Pool::found(world, 10, |it| it).await;
            fill(&nodes).await;
            nodes[0].engine.hold(&operator(), vec![NodeId(9)], 100).await.unwrap();
            nodes[9].host.kill();
            wait_s(45).await;
            let leader = nodes[..9].iter().position(|it| it.control.role().leader).unwrap();
            nodes[leader].host.kill();
            nodes[leader] = pool.start(leader).await;
            wait_s(if is_cancelled { 20 } else { 50 }).await;
            assert_eq!(total(&nodes, "repaired_bytes"), 0);
            assert!(status(&nodes[0]).await.under_protected_bytes > 0);
            if is_cancelled {
                nodes[0].engine.hold(&operator(), vec![NodeId(9)], 0).await.unwrap();
            }
            wait_s(15).await;
            let status = status(&nodes[0]).await;
            assert_eq!((status.under_protected_bytes, status.holds.len()), (0, 0));
        });
    }
}

#[test]
fn a_bad_hold_changes_nothing() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, 3, |it| it).await;
        let (engine, known) = (&nodes[0].engine, || vec![NodeId(1)]);
        assert!(matches!(
            engine.hold(&user(), known(), 9).await,
            Err(Error { kind: ErrorKind::PermissionDenied, .. })
        ));
        assert!(matches!(
            engine.hold(&operator(), known(), !0).await,
            Err(Error { kind: ErrorKind::BadValue, reason: None, .. })
        ));
        let unknown = engine.hold(&operator(), vec![NodeId(1), NodeId(3)], 9).await;
        assert!(matches!(unknown, Err(Error { kind: ErrorKind::NotFound, reason: None, .. })));
        assert!(status(&nodes[0]).await.holds.is_empty());
    });
}

/// Stops every node, and gives their numbers with the voters first.
fn cut_power(pool: &Pool, nodes: &[Node]) -> Vec<usize> {
    let mut order = Vec::from_iter(0..nodes.len());
    order.sort_by_key(|&node| !nodes[node].control.role().voter);
    nodes.iter().for_each(|node| node.host.kill());
    pool.disks.iter().for_each(|disk| disk.cut_power());
    order
}

#[test]
fn a_staggered_boot_loses_nothing_moves_nothing_and_its_readers_wait() {
    World::run(3, async |world| {
        let (pool, nodes) = Pool::found(world, 24, |it| it).await;
        fill(&nodes).await;
        let order = cut_power(&pool, &nodes);
        let voters = join_all(order[..5].iter().map(|&node| pool.start(node))).await;
        voters[0].engine.ready().await;
        let boot = async {
            let (mut others, mut most_awaited_bytes) = (Vec::new(), 0);
            for &node in &order[5..] {
                wait_s(2).await;
                let status = status(&voters[0]).await;
                assert_eq!(status.lost_bytes, 0);
                assert!(status.under_protected_bytes >= status.awaited_bytes);
                most_awaited_bytes = status.awaited_bytes.max(most_awaited_bytes);
                others.push(pool.start(node).await);
            }
            assert!(most_awaited_bytes > 0);
            others
        };
        let late_reader = async {
            wait_s(8).await;
            check(&voters[1], 24).await
        };
        let (others, early, late) = futures::join!(boot, check(&voters[0], 24), late_reader);
        assert_eq!((early, late), (Ok(()), Ok(())));
        wait_s(30).await;
        assert_eq!(total(&voters, "shards_sent") + total(&others, "shards_sent"), 0);
        let status = status(&voters[0]).await;
        assert_eq!((status.under_protected_bytes, status.awaited.len()), (0, 0));
    });
}

#[test]
fn a_starting_pool_gives_its_nodes_up_after_the_grace_or_on_an_operators_word() {
    for word_after_s in [60, 700] {
        World::run(4, async |world| {
            let (pool, nodes) = Pool::found(world, 8, machines_in_eight_racks).await;
            fill(&nodes).await;
            let order = cut_power(&pool, &nodes);
            let voters = join_all(order[..5].iter().map(|&node| pool.start(node))).await;
            voters[0].engine.ready().await;
            wait_s(10).await;
            let started = Instant::now();
            let reader = async { (check(&voters[0], 8).await, started.elapsed().as_secs()) };
            let word = async {
                wait_s(word_after_s).await;
                voters[1].engine.hold(&operator(), (0..8).map(NodeId).collect(), 0).await.unwrap();
            };
            let ((answer, waited_s), ()) = futures::join!(reader, word);
            assert!(
                matches!(answer, Err(Error { kind: ErrorKind::RangeLost(_), .. })),
                "{answer:?}"
            );
            assert!(waited_s.abs_diff(word_after_s.min(590)) < 5, "{waited_s}");
            assert!(status(&voters[0]).await.lost_bytes > 0);
        });
    }
}

/// The holders of each extent.
fn holders(nodes: &[Node]) -> BTreeSet<(ExtentId, usize)> {
    let on = |at: usize| nodes[at].store.keys().into_iter().map(move |it| (it.name.extent, at));
    (0..nodes.len()).flat_map(on).collect()
}

#[test]
fn a_drain_copies_only_its_own_shards_and_they_come_back_to_their_copysets() {
    World::run(5, async |world| {
        let (_pool, nodes) = Pool::found(world, 32, machines_in_eight_racks).await;
        fill(&nodes).await;
        let (before, engine) = (holders(&nodes), &nodes[0].engine);
        let held_bytes = status(&nodes[0]).await.held_bytes[&NodeId(20)];
        let traffic =
            || ["shards_received_bytes", "shards_served_bytes"].map(|it| total(&nodes, it));
        let [written_bytes, _] = traffic();
        engine.drain(&operator(), NodeId(20)).await.unwrap();
        wait_s(10).await;
        assert_eq!(nodes[20].store.shard_count(), 0);
        assert_eq!(traffic(), [written_bytes + held_bytes, 0]);
        let stand_ins = BTreeSet::from_iter(holders(&nodes).difference(&before).map(|it| it.1));
        assert!(stand_ins.len() <= 2, "each of its two copysets takes one: {stand_ins:?}");

        engine.undrain(&operator(), NodeId(20)).await.unwrap();
        wait_s(30).await;
        assert!(holders(&nodes) == before);
        assert_eq!(traffic(), [written_bytes + 2 * held_bytes, 0]);
        check(&nodes[0], 32).await.unwrap();
    });
}

#[test]
fn a_new_node_of_a_large_pool_takes_over_whole_seats() {
    World::run(6, async |world| {
        let (mut pool, mut nodes) = Pool::found(world, 32, |it| it).await;
        fill(&nodes).await;
        let count_sets = |nodes: &[Node]| {
            let all = Vec::from_iter(holders(nodes));
            let sets = all.chunk_by(|a, b| a.0 == b.0);
            BTreeSet::from_iter(sets.map(|set| Vec::from_iter(set.iter().map(|it| it.1)))).len()
        };
        let (before, new) = (count_sets(&nodes), pool.add_machine());
        nodes.push(pool.start(new).await);
        wait_s(60).await;
        assert_eq!((count_sets(&nodes), nodes[new].store.shard_count()), (before, 16));
        check(&nodes[new], 32).await.unwrap();
    });
}

#[test]
fn a_drain_leaves_the_shards_of_a_rebooting_node_where_they_are() {
    World::run(7, async |world| {
        let (pool, mut nodes) = Pool::found(world, 16, machines_in_eight_racks).await;
        fill(&nodes).await;
        let before = status(&nodes[0]).await.held_bytes;
        [7, 15].iter().for_each(|&node| nodes[node].host.kill());
        wait_s(20).await;
        nodes[0].engine.drain(&operator(), NodeId(6)).await.unwrap();
        wait_s(20).await;
        assert_eq!(nodes[6].store.shard_count(), 0);
        assert_eq!(total(&nodes, "forwarded_bytes"), before[&NodeId(6)]);
        assert_eq!(total(&nodes, "shards_served_bytes"), 0);
        for node in [7, 15] {
            nodes[node] = pool.start(node).await;
        }
        wait_s(5).await;
        assert_eq!(status(&nodes[0]).await.under_protected_bytes, 0);
        check(&nodes[0], 16).await.unwrap();
    });
}

#[test]
fn repair_yields_to_programs_unless_data_has_no_loss_to_spare() {
    let repair_ms = |losses: usize, is_busy: bool| {
        World::run(8, async |world| {
            let (pool, nodes) = Pool::found(world, 8, |it| it).await;
            fill(&nodes).await;
            (0..8).for_each(|node| pool.set_delay_ms(node, 20..21));
            nodes[8 - losses..].iter().for_each(|node| node.host.kill());
            let mut started = Instant::now();
            while total(&nodes, "repaired_bytes") < 8 * SLAB_BYTES as u64 {
                if total(&nodes, "shards_served_bytes") == 0 {
                    started = Instant::now();
                }
                if is_busy {
                    begin(&nodes[0].engine, Intent::Read, 0..1).await.unwrap();
                    // As the gateway counts a program's stores.
                    let written = nodes[0].host.host().metrics().counter("program_written_bytes");
                    written.add(2 * STRIPE_BYTES as u64);
                }
                sleep(Duration::from_millis(50)).await;
            }
            let took = started.elapsed();
            check(&nodes[0], 8).await.unwrap();
            took.as_millis()
        })
    };
    let [idle, busy, urgent] = [repair_ms(1, false), repair_ms(1, true), repair_ms(2, true)];
    assert!(busy > 3 * idle && urgent < 2 * idle, "{idle} {busy} {urgent}");
}

#[test]
fn wide_stripes_get_their_third_parity_back_and_survive_three_losses() {
    World::run(9, async |world| {
        let (_pool, nodes) = Pool::found(world, 16, |it| Config { wide_stripes: true, ..it }).await;
        let (data, engine) = (contents(6), &nodes[0].engine);
        create(engine, data.len()).await;
        let txn = begin(engine, Intent::Write, 0..data.len()).await.unwrap();
        txn.write(0, &[(0, &data)]).await.unwrap();
        txn.commit(Duration::from_secs(9)).await.unwrap();
        let stored_bytes =
            async || status(&nodes[0]).await.held_bytes.values().sum::<u64>() as usize;
        assert_eq!(stored_bytes().await, data.len() * 15 / 12);

        let is_victim = |it: &&Node| !it.control.role().voter && it.store.shard_count() == 4;
        let victims = Vec::from_iter(nodes[1..].iter().filter(is_victim));
        victims[0].host.kill();
        wait_s(6).await;
        assert_eq!(status(&nodes[0]).await.under_protected_bytes, 0);
        wait_s(20).await;
        assert_eq!(total(&nodes, "repaired_bytes"), data.len() as u64);
        victims[1..4].iter().for_each(|node| node.host.kill());
        check(&nodes[0], 6).await.unwrap();
        wait_s(20).await;
        assert_eq!(stored_bytes().await, data.len() * 8 / 6, "twelve nodes take only 6+2");
        check(&nodes[0], 6).await.unwrap();
    });
}

#[test]
fn opt10_a_hold_is_refused_if_the_pool_could_not_do_without_its_nodes() {
    for racks in [2, 3] {
        World::run(0, async |world| {
            let in_racks =
                move |it: Config| Config { domain: (it.node.0 % racks).to_string(), ..it };
            let (_pool, nodes) = Pool::found(world, 9, in_racks).await;
            fill(&nodes).await;
            let hold = async |held: Vec<u32>| {
                nodes[0].engine.hold(&operator(), held.into_iter().map(NodeId).collect(), 60).await
            };
            for rack in 0..racks {
                let held = hold((0..9).filter(|it| it % racks == rack).collect()).await;
                assert_eq!(held.is_ok(), racks == 3, "{held:?}");
            }
            assert_eq!(status(&nodes[0]).await.holds.len(), if racks == 3 { 9 } else { 0 });
            hold(vec![3, 4]).await.unwrap();
            hold((0..9).collect()).await.unwrap();
        });
    }
}
