//! Voters that hold no shards and run no programs.

use std::time::Duration;

use saltpan_engine::Config;
use saltpan_proto::{Error, ErrorKind, Intent, NodeId};
use saltpan_runtime::fake::World;

use crate::pool::{Node, Pool, begin, operator};
use crate::reboots::{check, fill, status, wait_s};

const STORING: usize = 6;

fn later_nodes_only_vote(config: Config) -> Config {
    Config { is_directory_only: config.node.0 as usize >= STORING, ..config }
}

fn with_role(nodes: &[Node], has: impl Fn(saltpan_consensus::Role) -> bool) -> Vec<usize> {
    (0..nodes.len()).filter(|&it| has(nodes[it].control.role())).collect()
}

#[test]
fn directory_only_nodes_take_every_vote_and_no_shard_through_losses_of_both_kinds() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let (_pool, nodes) = Pool::found(world, STORING + 6, later_nodes_only_vote).await;
            let voters = with_role(&nodes, |it| it.voter);
            assert!(voters.len() == 5 && voters[0] >= STORING, "{voters:?}");
            fill(&nodes[..STORING]).await;
            let refused = begin(&nodes[STORING].engine, Intent::Read, 0..1).await;
            assert!(matches!(refused, Err(Error { kind: ErrorKind::BadValue, reason: None, .. })));

            let leader = with_role(&nodes, |it| it.leader)[0];
            [1, 2, leader].iter().for_each(|&node| nodes[node].host.kill());
            wait_s(120).await;
            check(&nodes[0], STORING).await.unwrap();
            assert_eq!(status(&nodes[0]).await.under_protected_bytes, 0);
            let mut voters = with_role(&nodes, |it| it.voter);
            voters.retain(|&it| it != leader);
            assert!(voters.len() == 5 && voters[0] >= STORING, "{voters:?}");
            let held = status(&nodes[0]).await.held_bytes;
            assert!(held.values().skip(STORING).all(|&bytes| bytes == 0), "{held:?}");
        });
    }
}

#[test]
fn a_pool_of_two_storing_nodes_keeps_two_copies_however_many_only_vote() {
    World::run(0, async |world| {
        let configure = |config: Config| Config { is_directory_only: config.node.0 >= 2, ..config };
        let (_pool, nodes) = Pool::found(world, 7, configure).await;
        fill(&nodes[..2]).await;
        assert_eq!(status(&nodes[0]).await.under_protected_bytes, 0);
        nodes[1].host.kill();
        wait_s(20).await;
        check(&nodes[0], 2).await.unwrap();
    });
}

#[test]
fn opt7_the_vote_of_a_dead_directory_only_node_moves_to_a_storage_node_and_back() {
    World::run(0, async |world| {
        let (pool, mut nodes) = Pool::found(world, STORING + 5, later_nodes_only_vote).await;
        fill(&nodes[..STORING]).await;
        for dead in STORING..STORING + 3 {
            nodes[dead].host.kill();
            wait_s(15).await;
            assert_eq!(status(&nodes[0]).await.safety.spare_votes(|it| it.0 as usize == dead), 2);
        }
        check(&nodes[0], STORING).await.unwrap();
        for (dead, node) in nodes.iter_mut().enumerate().skip(STORING).take(3) {
            *node = pool.start(dead).await;
        }
        wait_s(30).await;
        assert_eq!(with_role(&nodes, |it| it.voter), Vec::from_iter(STORING..STORING + 5));
    });
}

/// No storage node has the memory for a vote.
fn only_later_nodes_can_vote(config: Config) -> Config {
    let is_small = (1..STORING).contains(&(config.node.0 as usize));
    let directory_bytes = if is_small { 4 } else { config.directory_bytes };
    later_nodes_only_vote(Config { directory_bytes, ..config })
}

#[test]
fn a_drain_that_would_leave_four_voters_is_refused() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, STORING + 6, only_later_nodes_can_vote).await;
        fill(&nodes[..STORING]).await;
        [0, STORING].into_iter().for_each(|node| nodes[node].host.kill());
        wait_s(30).await;
        let refusal = nodes[1].engine.drain(&operator(), NodeId(STORING as u32 + 1)).await;
        assert_eq!(refusal.unwrap_err().kind, ErrorKind::NoSpace);
    });
}

#[test]
fn opt3_a_large_pool_confirms_no_commit_that_only_two_voters_would_have() {
    World::run(0, async |world| {
        // The storage nodes join once the directory has outgrown them.
        let (mut pool, mut nodes) = Pool::found(world, 5, |config: Config| {
            let is_directory_only = config.node.0 < 5;
            let directory_bytes = if is_directory_only { config.directory_bytes } else { 4 };
            Config { is_directory_only, directory_bytes, ..config }
        })
        .await;
        for _ in 0..3 {
            let number = pool.add_machine();
            nodes.push(pool.start(number).await);
        }
        wait_s(10).await;
        crate::pool::create(&nodes[5].engine, 100).await;
        nodes.iter().for_each(|node| node.host.kill());
        pool.rebuild_on(0).await;
        for number in [0, 1, 5, 6, 7] {
            nodes[number] = pool.start(number).await;
        }
        let (engine, user) = (nodes[5].engine.clone(), operator());
        wait_s(10).await;
        engine.accept_rebuild(&user, (2..5).map(NodeId).collect()).await.unwrap();
        wait_s(20).await;
        let accept = saltpan_proto::CatalogChange::AcceptRecovery { is_for_everyone: true };
        engine.catalog(&user, accept).await.unwrap();
        let keep = saltpan_proto::CatalogChange::Settle {
            doubt: 1,
            outcome: saltpan_proto::Outcome::Committed,
        };
        engine.catalog(&user, keep).await.unwrap();
        let write = async || {
            let txn = begin(&engine, Intent::Write, 0..100).await?;
            txn.write(0, &[(0, &[7; 100])]).await?;
            txn.commit(Duration::from_secs(10)).await
        };
        let refusal = write().await.unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::Refused, "{refusal}");

        for number in [2, 3] {
            pool.disks[number].wipe();
            nodes[number] = pool.start(number).await;
        }
        wait_s(20).await;
        write().await.unwrap();
    });
}
