//! A new node has the address of one that has just died.

use std::time::Duration;

use futures::future::join_all;
use saltpan_proto::Intent;
use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::pool::{Node, Pool, address, begin, create, total};

const WRITES: usize = 300;

#[test]
fn every_commit_has_three_copies_although_two_members_have_one_address() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let (mut pool, mut nodes) = Pool::found(world, 3 + seed as usize, |it| it).await;
            create(&nodes[0].engine, WRITES).await;
            nodes[2].host.kill();
            let newcomer = pool.add_machine();
            nodes[2] = pool.start_at(newcomer, address(2), None).await.0;
            nodes[2].engine.ready().await;
            sleep(Duration::from_millis(500)).await;
            let write = async |at: usize| {
                sleep(Duration::from_millis(15) * at as u32).await;
                let txn = begin(&nodes[at % 2].engine, Intent::Write, at..at + 1).await.unwrap();
                txn.write(0, &[(0, &[1])]).await.unwrap();
                txn.commit(Duration::from_secs(9)).await.unwrap();
                let holds =
                    |it: &&Node| it.store.keys().iter().any(|key| key.placed_by == txn.id());
                assert!(
                    nodes.iter().filter(holds).count() >= 3,
                    "seed {seed}: commit {at} lacks a copy"
                );
            };
            join_all((0..WRITES).map(&write)).await;
            assert_eq!(total(&nodes, "commits_topped_up"), 0, "the newcomer took another's shards");
        });
    }
}
