//! Nodes that run programs, and keep no shards and no vote.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use saltpan_engine::Config;
use saltpan_proto::directory::{NodeState, ProgramsOnly};
use saltpan_proto::{Intent, NodeId};
use saltpan_runtime::fake::{FakeDisk, World};

use crate::pool::{Node, Pool, begin, operator, total};
use crate::reboots::{check, fill, status, wait_s};

fn from(first: u32) -> impl Fn(Config) -> Config {
    move |config| Config { programs_only: config.node.0 >= first, ..config }
}

async fn commit_a_byte(node: &Node) {
    let txn = begin(&node.engine, Intent::Write, 0..1).await.unwrap();
    txn.write(0, &[(0, &[0])]).await.unwrap();
    txn.commit(Duration::from_secs(9)).await.unwrap();
}

fn standing(asked: &Node, node: u32) -> (NodeState, ProgramsOnly) {
    let member = &asked.engine.membership().members[&NodeId(node)];
    (member.state, member.programs_only)
}

#[test]
fn what_they_write_is_kept_by_others_and_their_going_starts_no_repair() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 11, from(8)).await;
        fill(&nodes).await;
        assert!(
            nodes[8..].iter().all(|it| it.store.shard_count() == 0 && !it.control.role().voter)
        );
        wait_s(120).await;
        let (before, repaired) = (status(&nodes[0]).await, total(&nodes, "repair_placed_bytes"));
        nodes[8..].iter().for_each(|it| it.host.kill());
        for _ in 0..600 {
            wait_s(1).await;
            assert_eq!(status(&nodes[0]).await.under_protected_bytes, 0);
        }
        let back = pool.start(8).await;
        wait_s(120).await;
        assert_eq!(status(&back).await.held_bytes, before.held_bytes);
        assert_eq!(total(&nodes, "repair_placed_bytes"), repaired);
        nodes[..2].iter().for_each(|it| it.host.kill());
        wait_s(20).await;
        check(&back, nodes.len()).await.unwrap();
    });
}

#[test]
fn a_small_pool_gets_neither_votes_nor_copies_from_them() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, 6, from(2)).await;
        fill(&nodes).await;
        let directory = status(&nodes[5]).await;
        assert_eq!((directory.safety.voters.len(), directory.under_protected_bytes), (2, 0));
        nodes[2..].iter().for_each(|it| it.host.kill());
        commit_a_byte(&nodes[0]).await;
    });
}

/// A commit that is on three voters alone must be recorded by most of the other nodes, but not by these.
#[test]
fn commits_go_on_when_they_and_two_voters_are_lost_at_once() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let (_pool, nodes) = Pool::found(world, 9, from(5)).await;
            fill(&nodes[..5]).await;
            nodes[3..].iter().for_each(|it| it.host.kill());
            wait_s(10).await;
            commit_a_byte(&nodes[0]).await;
            check(&nodes[1], 5).await.unwrap();
        });
    }
}

#[test]
fn a_pool_starts_after_a_power_cut_without_them() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 9, from(5)).await;
        fill(&nodes).await;
        nodes.iter().for_each(|it| it.host.kill());
        pool.disks.iter().for_each(FakeDisk::cut_power);
        let back = futures::future::join_all((0..5).map(|it| pool.start(it))).await;
        wait_s(20).await;
        assert!(status(&back[0]).await.awaited.is_empty());
        check(&back[0], nodes.len()).await.unwrap();
    });
}

#[test]
fn their_settings_do_not_shape_the_others_stripes() {
    let held = |first_small| {
        World::run(0, async |world| {
            let configure = move |config: Config| match config.node.0 {
                8 => Config {
                    programs_only: true,
                    data_shards: if first_small { 1 } else { 6 },
                    ..config
                },
                _ => config,
            };
            let (_pool, nodes) = Pool::found(world, 9, configure).await;
            fill(&nodes[..8]).await;
            nodes[7].host.kill();
            wait_s(900).await;
            let directory = status(&nodes[0]).await;
            assert_eq!(directory.under_protected_bytes, 0);
            directory.held_bytes.values().sum::<u64>()
        })
    };
    assert_eq!(held(true), held(false));
}

#[test]
fn the_setting_takes_no_shard_and_no_vote_away_until_a_drain_has_moved_them() {
    for is_wiped in [false, true] {
        World::run(0, async |world| {
            let first = Rc::new(Cell::new(u32::MAX));
            let setting = Rc::clone(&first);
            let configure =
                move |it: Config| Config { programs_only: it.node.0 == setting.get(), ..it };
            let (mut pool, mut nodes) = Pool::found(world.clone(), 6, configure).await;
            fill(&nodes).await;
            let voter = (1..6).find(|&it| nodes[it].control.role().voter).unwrap();
            let id = NodeId(voter as u32);
            first.set(id.0);
            nodes[voter].host.kill();
            if is_wiped {
                pool.disks[voter] = FakeDisk::new(&world);
            }
            nodes[voter] = pool.start(voter).await;
            wait_s(120).await;
            assert_eq!(standing(&nodes[0], id.0), (NodeState::Up, ProgramsOnly::AfterDrain));
            let directory = status(&nodes[0]).await;
            assert!(directory.held_bytes[&id] > 0 && directory.under_protected_bytes == 0);

            nodes[0].engine.drain(&operator(), id).await.unwrap();
            wait_s(120).await;
            nodes[0].engine.undrain(&operator(), id).await.unwrap();
            wait_s(120).await;
            assert_eq!(standing(&nodes[0], id.0), (NodeState::Up, ProgramsOnly::Yes));
            commit_a_byte(&nodes[voter]).await;
            let directory = status(&nodes[0]).await;
            assert_eq!((directory.held_bytes[&id], directory.safety.voters.len()), (0, 5));
            assert!(!directory.safety.voters.contains(&id));

            let others = Vec::from_iter((1..6).filter(|&it| it != voter));
            [voter, others[0], others[1]].iter().for_each(|&it| nodes[it].host.kill());
            wait_s(20).await;
            check(&nodes[0], 6).await.unwrap();

            first.set(u32::MAX);
            nodes[voter] = pool.start(voter).await;
            wait_s(900).await;
            assert!(
                status(&nodes[0]).await.held_bytes[&id] > 0 && nodes[voter].control.role().voter
            );
        });
    }
}
