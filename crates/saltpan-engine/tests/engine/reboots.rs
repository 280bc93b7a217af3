//! A reboot is not a loss: the grace, holds, and a pool that is starting.

use std::time::Duration;

use futures::future::join_all;
use saltpan_engine::Config;
use saltpan_proto::directory::REBOOT_GRACE;
use saltpan_proto::status::DirectoryStatus;
use saltpan_proto::{Error, Intent, NodeId, Result};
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
        assert!(matches!(engine.hold(&user(), known(), 9).await, Err(Error::PermissionDenied(_))));
        assert!(matches!(engine.hold(&operator(), known(), !0).await, Err(Error::BadValue(_))));
        let unknown = engine.hold(&operator(), vec![NodeId(1), NodeId(3)], 9).await;
        assert!(matches!(unknown, Err(Error::NotFound(_))));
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
            assert!(matches!(answer, Err(Error::RangeLost { .. })), "{answer:?}");
            assert!(waited_s.abs_diff(word_after_s.min(590)) < 5, "{waited_s}");
            assert!(status(&voters[0]).await.lost_bytes > 0);
        });
    }
}
