//! Voters that hold no shards and run no programs.

use saltpan_engine::Config;
use saltpan_proto::{Error, ErrorKind, Intent};
use saltpan_runtime::fake::World;

use crate::pool::{Node, Pool, begin};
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
