//! Nodes that get new addresses: one by `move-node`, and a stopped pool by `renumber`.

use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::harness::{Pool, address, for_seeds, seconds};
use crate::histories::files;

fn move_all(pool: &mut Pool, nodes: &[usize]) {
    nodes.iter().for_each(|&node| pool.addresses[node].insert_str(0, "moved-"));
}

/// Stops the pool, and gives these nodes new addresses as the runbook says.
async fn stop_and_move(pool: &mut Pool, nodes: &[usize]) {
    pool.cut_power(&pool.all());
    move_all(pool, nodes);
    pool.renumber(&pool.all(), &pool.all()).await;
}

#[test]
fn a_node_at_a_new_address_is_refused_until_its_move_is_recorded() {
    for_seeds(0..12, async |world| {
        let size = [3, 5, 8][world.rng().index(3)];
        let mut pool = Pool::up(world, size).await;
        let node = pool.choose(1, pool.all())[0];
        let via = pool.all_but(&[node])[0];
        pool.cut_power(&[node]);
        if pool.rng.percent(50) {
            pool.nodes[node].disk.wipe();
        }
        move_all(&mut pool, &[node]);
        pool.start(node);
        sleep(seconds(10)).await;
        let why = pool.why_unanswered(node).await;
        assert!(why.contains(&format!("`saltpan move-node {node} moved-node-{node}`")), "{why}");
        assert!(!pool.voters().contains(&node) && pool.write(node, seconds(1)).await.is_err());
        pool.record_move(via, node).await.unwrap();
        pool.await_health(seconds(10)).await;
    });
}

#[test]
fn a_move_is_refused_for_a_node_that_runs_or_is_unknown_and_to_anothers_address() {
    for_seeds(0..1, async |world| {
        let mut pool = Pool::up(world, 5).await;
        move_all(&mut pool, &[3]);
        assert!(pool.record_move(0, 3).await.unwrap_err().contains("still runs"));
        pool.kill(3);
        pool.addresses[3] = address(4);
        assert!(pool.record_move(0, 3).await.unwrap_err().contains("node 4's address"));
        pool.addresses.push(address(5));
        assert!(pool.record_move(0, 5).await.unwrap_err().contains("no node 5"));
        pool.addresses[3] = address(3);
        pool.start(3);
        pool.await_health(seconds(10)).await;
    });
}

#[test]
fn a_frozen_node_that_was_replaced_elsewhere_stops_when_it_wakes() {
    for_seeds(0..8, async |world| {
        let mut pool = Pool::up(world, 6).await;
        let node = pool.leader().filter(|_| pool.rng.percent(50)).unwrap_or(pool.rng.index(6));
        pool.nodes[node].host.pause();
        let mut new = pool.copy();
        (new.addresses, new.ledger) = (pool.addresses.clone(), pool.ledger.clone());
        move_all(&mut new, &[node]);
        pool.addresses = new.addresses.clone();
        pool.record_move(pool.all_but(&[node])[0], node).await.unwrap();
        new.start(node);
        sleep(pool.rng.millis(0..6000)).await;
        pool.nodes[node].host.resume();
        assert!(pool.gives_way(node).await && !new.gives_way(node).await);
        pool.kill(node);
        new.write(node, seconds(5)).await.unwrap();
        pool.check_ledger().await;
    });
}

#[test]
fn a_renumbered_pool_restarts_whether_or_not_its_seeds_have_moved() {
    for_seeds(0..12, async |world| {
        let size = [3, 5, 6, 9][world.rng().index(4)];
        let mut pool = Pool::up(world, size).await;
        pool.seeds = 1;
        for staying in [&[][..], &[0]] {
            let moving = pool.all_but(staying);
            stop_and_move(&mut pool, &moving).await;
            pool.start_all(pool.all()).await;
            if size < 5 {
                pool.resume_as_asked(&[]).await;
            }
            pool.await_health(seconds(20)).await;
        }
        sleep(seconds(3)).await;
        assert!(pool.all().iter().all(|&it| files(&pool, it, "directory-renumbered").is_empty()));
        pool.cut_power(&pool.all());
        pool.start_all(pool.all()).await;
        if size < 5 {
            pool.resume_as_asked(&[]).await;
        }
        pool.await_health(seconds(20)).await;
    });
}

#[test]
fn nodes_may_swap_their_addresses() {
    for_seeds(0..4, async |world| {
        let mut pool = Pool::up(world, 6).await;
        pool.addresses.rotate_left(1);
        stop_and_move(&mut pool, &[]).await;
        pool.start_all(pool.all()).await;
        pool.await_health(seconds(20)).await;
    });
}

#[test]
fn a_pool_at_new_addresses_says_that_it_must_be_renumbered() {
    for_seeds(0..4, async |world| {
        let mut pool = Pool::up(world, 6).await;
        let (all, moving) = (pool.all(), pool.choose(1 + pool.rng.index(5), pool.voters()));
        pool.cut_power(&all);
        move_all(&mut pool, &moving);
        pool.start_all(pool.all()).await;
        sleep(seconds(10)).await;
        let reasons = pool.why_stopped().await.expect("a node answered");
        assert!(
            moving.iter().all(|&it| reasons[it].contains("`saltpan renumber`")),
            "{reasons:#?}"
        );
        stop_and_move(&mut pool, &[]).await;
        pool.start_all(all).await;
        pool.await_health(seconds(20)).await;
    });
}

/// The old process of node 4 could vote with the nodes that have the old list.
#[test]
fn a_voter_that_was_not_renumbered_is_named() {
    for_seeds(0..4, async |world| {
        let mut pool = Pool::up(world, 5).await;
        pool.cut_power(&pool.all());
        move_all(&mut pool, &[4]);
        pool.renumber(&[1, 2, 3, 4], &pool.all()).await;
        pool.start_all(pool.all()).await;
        sleep(seconds(10)).await;
        let reasons = pool.why_stopped().await.expect("a node answered");
        assert!(reasons[..4].iter().all(|why| why.contains("`saltpan renumber`")), "{reasons:#?}");
        pool.kill(0);
        pool.renumber(&[0], &pool.all()).await;
        pool.start(0);
        pool.await_health(seconds(20)).await;
    });
}

#[test]
fn a_pool_restarts_at_new_addresses_although_a_voter_is_lost() {
    for_seeds(0..6, async |world| {
        let mut pool = Pool::up(world, 8).await;
        pool.seeds = 1;
        let lost = pool.choose(1, pool.voters().into_iter().filter(|&it| it != 0).collect());
        pool.cut_power(&pool.all());
        let left = pool.all_but(&lost);
        move_all(&mut pool, &left);
        pool.renumber(&left, &left).await;
        pool.start_all(left).await;
        pool.resume_as_asked(&lost).await;
        pool.await_health(seconds(30)).await;
        // It was left out of the list, so even its old address must be recorded.
        pool.start(lost[0]);
        sleep(seconds(5)).await;
        assert!(pool.why_unanswered(lost[0]).await.contains("`saltpan move-node"));
        pool.record_move(0, lost[0]).await.unwrap();
        pool.await_health(seconds(20)).await;
    });
}

/// Both copies call the original's node, which must not tell either where the other is.
#[test]
fn two_copies_do_not_meet_through_a_node_of_the_original() {
    for_seeds(0..4, async |world| {
        let mut pool = Pool::up(world, 5).await;
        pool.cut_power(&pool.all());
        let mut copies = [pool.copy(), pool.copy()];
        move_all(&mut copies[1], &pool.all());
        for copy in &mut copies {
            copy.addresses[0] = address(0);
            copy.renumber(&[1, 2, 3, 4], &pool.all()).await;
        }
        pool.start(0);
        copies[0].start_all(vec![1, 2]).await;
        copies[1].start_all(vec![3, 4]).await;
        // If the four met, only this word would be missing.
        copies[0].start_resume(1, &[0]).await;
        copies[1].start_resume(3, &[0]).await;
        sleep(seconds(15)).await;
        assert!(copies.iter().all(|copy| copy.voters().is_empty()));
    });
}

#[test]
fn a_pool_that_waits_for_two_lost_nodes_names_the_remedy_that_loses_nothing() {
    for_seeds(0..6, async |world| {
        let size = 5 + world.rng().index(2);
        let mut pool = Pool::up(world, size).await;
        let mut lost = pool.all_but(&pool.voters());
        let lost_voters = pool.choose(2 - lost.len(), pool.voters());
        lost.extend(&lost_voters);
        pool.cut_power(&pool.all());
        pool.start_all(pool.all_but(&lost)).await;
        sleep(seconds(10)).await;
        pool.resume_as_asked(&lost_voters).await;
        lost.iter().for_each(|&node| pool.nodes[node].disk.wipe());
        move_all(&mut pool, &lost);
        for &node in &lost {
            pool.record_move(pool.running()[0], node).await.unwrap();
        }
        pool.start_all(lost).await;
        pool.await_health(seconds(20)).await;
    });
}

/// No seed tells of the moves, and a node that was away learns of them from those that stayed.
#[test]
fn two_nodes_may_move_before_each_restart() {
    for_seeds(0..8, async |world| {
        let size = [5, 6, 9][world.rng().index(3)];
        let mut pool = Pool::up(world, size).await;
        pool.seeds = 1;
        for _ in 0..3 {
            let moving = pool.choose(2, pool.all_but(&[0]));
            let away = pool.choose(usize::from(size == 9), pool.all_but(&pool.voters()));
            pool.cut_power(&[&moving[..], &away].concat());
            move_all(&mut pool, &moving);
            for &node in &moving {
                pool.record_move(pool.running()[0], node).await.unwrap();
            }
            sleep(seconds(1)).await;
            pool.cut_power(&pool.choose(pool.rng.index(size), pool.all()));
            pool.start_all(pool.all_but(&[pool.running(), away.clone()].concat())).await;
            pool.await_health(seconds(20)).await;
            pool.start_all(away).await;
            pool.await_health(seconds(20)).await;
        }
    });
}

/// The nodes that stay keep running, with their old seeds.
#[test]
fn all_the_seeds_may_move_at_once() {
    for_seeds(0..6, async |world| {
        let size = [5, 6, 9][world.rng().index(3)];
        let mut pool = Pool::up(world, size).await;
        pool.seeds = 1 + pool.rng.index(2);
        let moving = Vec::from_iter(0..pool.seeds);
        pool.cut_power(&moving);
        move_all(&mut pool, &moving);
        for &node in &moving {
            pool.record_move(4, node).await.unwrap();
        }
        pool.start_all(moving).await;
        pool.await_health(seconds(20)).await;
    });
}

/// The late node's own record is of no use, and one of its seeds never runs.
#[test]
fn a_node_that_missed_a_renumbering_follows_through_one_seed_that_runs() {
    for_seeds(0..8, async |world| {
        let mut pool = Pool::up(world, 9).await;
        let late = pool.choose(1, pool.all_but(&[0, 1]))[0];
        let (old, stays) = (pool.nodes[late].disk.copy(), pool.rng.percent(50));
        let moving = if stays { pool.all_but(&[late]) } else { pool.all() };
        stop_and_move(&mut pool, &moving).await;
        pool.nodes[late].disk.roll_back(&old);
        pool.seeds = 2;
        pool.start_all(pool.all_but(&[0, late])).await;
        pool.resume_if_asked(&[0, late]).await;
        pool.await_health(seconds(30)).await;
        pool.start(late);
        pool.await_health(seconds(20)).await;
    });
}

/// Its list is out of date by then, and must not undo the later move.
#[test]
fn a_node_that_was_renumbered_and_starts_much_later_joins() {
    for_seeds(0..6, async |world| {
        let mut pool = Pool::up(world, 8).await;
        let (all, late) = (pool.all(), pool.choose(1, pool.all_but(&[0, 1]))[0]);
        stop_and_move(&mut pool, &all).await;
        pool.start_all(pool.all_but(&[late])).await;
        pool.resume_if_asked(&[late]).await;
        pool.await_health(seconds(30)).await;
        pool.kill(1);
        move_all(&mut pool, &[1]);
        pool.record_move(0, 1).await.unwrap();
        pool.start_all(vec![1, late]).await;
        pool.await_health(seconds(20)).await;
    });
}

/// All of it moves. The seeds join first, and the nodes that are no voters start just then.
async fn move_with_seeds_that_join_first(world: World, seeds: usize) -> Pool {
    let mut pool = Pool::up(world, 7).await;
    let (all, first) = (pool.all(), Vec::from_iter(0..seeds));
    let late = pool.all_but(&[first.clone(), pool.voters()].concat());
    stop_and_move(&mut pool, &all).await;
    (pool.seeds, pool.slow_to_join) = (seeds, three_seconds_each(pool.all_but(&first)));
    pool.start_all(pool.all_but(&late)).await;
    let has_joined = |&seed: &usize| pool.agent(seed).is_some_and(|it| it.next_txn().is_some());
    pool.await_that(seconds(30), "the seeds join", || first.iter().all(has_joined)).await;
    pool.start_all(late).await;
    pool
}

#[test]
fn the_seeds_of_a_pool_that_moves_may_join_first() {
    for seeds in [1, 2, 5] {
        for_seeds(0..4, async |world| {
            move_with_seeds_that_join_first(world, seeds).await.await_health(seconds(20)).await;
        });
    }
}

/// Some nodes then have the list, and others only the record that was made of it.
#[test]
fn a_move_goes_on_after_a_power_cut_at_any_point() {
    for_seeds(0..16, async |world| {
        let mut pool = Pool::up(world, 7).await;
        let all = pool.all();
        stop_and_move(&mut pool, &all).await;
        pool.slow_to_join = three_seconds_each(pool.choose(pool.rng.index(7), all));
        for _ in 0..3 {
            pool.start_all(pool.all()).await;
            sleep(pool.rng.millis(0..2000)).await;
            pool.cut_power(&pool.all());
        }
        pool.start_all(pool.all()).await;
        pool.await_health(seconds(20)).await;
    });
}

/// The copy has the seed's record of where the voters restarted, and runs at other addresses.
#[test]
fn a_seed_that_has_joined_first_does_not_join_a_copy() {
    for_seeds(0..2, async |world| {
        let mut pool = move_with_seeds_that_join_first(world, 1).await;
        sleep(pool.rng.millis(0..1000)).await;
        pool.cut_power(&pool.all_but(&[0]));
        let mut copy = pool.copy();
        copy.addresses[0].clone_from(&pool.addresses[0]);
        copy.renumber(&copy.all_but(&[0]), &copy.all()).await;
        (pool.ledger, copy.seeds) = (copy.ledger.clone(), 3);
        copy.start_all(vec![1, 2]).await;
        sleep(seconds(5)).await;
        copy.start_all(copy.all_but(&[0, 1, 2])).await;
        copy.resume_if_asked(&[0]).await;
        sleep(seconds(15)).await;
        assert!(pool.write(0, seconds(2)).await.is_err(), "it writes to the copy");
    });
}

fn three_seconds_each(nodes: Vec<usize>) -> std::collections::BTreeMap<usize, std::time::Duration> {
    nodes.into_iter().map(|node| (node, seconds(3))).collect()
}
