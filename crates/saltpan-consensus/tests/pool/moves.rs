//! Pools whose machines get new addresses while they are stopped.

use saltpan_consensus::Freshness;
use saltpan_proto::directory::Query;
use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::agent::Agent;
use crate::harness::{Pool, for_seeds, seconds};

fn move_all(pool: &mut Pool, nodes: &[usize]) {
    nodes.iter().for_each(|&node| pool.addresses[node].insert_str(0, "moved-"));
}

#[test]
fn a_pool_finds_itself_at_new_addresses_through_one_seed() {
    for_seeds(0..12, async |world| {
        let size = [3, 5, 6, 9][world.rng().index(4)];
        let mut pool = Pool::up(world, size).await;
        pool.seeds = 1;
        for staying in [&[][..], &[0]] {
            pool.cut_power(&pool.all());
            let moving = pool.all_but(staying);
            move_all(&mut pool, &moving);
            pool.start_all(pool.all()).await;
            if !staying.is_empty() {
                // The others could be a copy, so the seed waits to be told.
                sleep(seconds(10)).await;
                assert!(pool.write(0, seconds(2)).await.is_err());
                pool.cut_power(&[0]);
                pool.seeds = 2;
                pool.start(0);
            }
            pool.resume_if_asked(&[]).await;
            pool.await_health(seconds(20)).await;
        }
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
        pool.start_all(left).await;
        pool.resume_if_asked(&lost).await;
        pool.await_health(seconds(30)).await;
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
        pool.start(0);
        copies[0].start_all(vec![1, 2]).await;
        copies[1].start_all(vec![3, 4]).await;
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
        lost.extend(pool.choose(2 - lost.len(), pool.voters()));
        pool.cut_power(&pool.all());
        pool.start_all(pool.all_but(&lost)).await;
        sleep(seconds(10)).await;
        let reasons = pool.why_stopped().await.expect("a node answered");
        assert!(reasons.iter().all(|why| why.contains("resume --lost")), "{reasons:#?}");
        lost.iter().for_each(|&node| pool.nodes[node].disk.wipe());
        move_all(&mut pool, &lost);
        pool.start_all(lost).await;
        pool.await_health(seconds(20)).await;
    });
}

/// No seed tells of the moves, and a node that was away learns of the restart from those that stayed.
#[test]
fn two_nodes_may_move_at_each_restart() {
    let test = async |world: World| {
        let size = [5, 6, 9][world.rng().index(3)];
        let mut pool = Pool::up(world, size).await;
        pool.seeds = 1;
        for _ in 0..3 {
            let (voters, moving) = (pool.voters(), pool.choose(2, pool.all_but(&[0])));
            let mut stopping = moving.clone();
            stopping.extend(pool.choose(pool.rng.index(size), pool.all_but(&moving)));
            pool.cut_power(&stopping);
            move_all(&mut pool, &moving);
            let away = pool.choose(usize::from(size == 9), stopping.clone());
            stopping.retain(|node| !away.contains(node));
            pool.start_all(stopping).await;
            // If two voters move and a third is away, they could be a copy's, so the others wait to be told.
            // The movers need new seeds too, if the one that is away was theirs.
            if voters.iter().filter(|it| moving.contains(it) || away.contains(it)).count() == 3 {
                sleep(seconds(5)).await;
                pool.seeds = size;
                pool.start_all(pool.running()).await;
                pool.seeds = 1;
            }
            pool.resume_if_asked(&away).await;
            pool.await_health(seconds(20)).await;
            pool.start_all(away).await;
            pool.await_health(seconds(20)).await;
        }
    };
    for_seeds(0..3, test);
    // Two voters move, and a third is away.
    for_seeds(24..25, test);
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
        pool.start_all(moving).await;
        pool.await_health(seconds(20)).await;
    });
}

/// The late node has none of its seeds on record, and one of them never runs.
#[test]
fn a_node_follows_a_pool_that_moved_before_it_through_one_seed_that_runs() {
    for_seeds(0..4, async |world| {
        let mut pool = Pool::up(world, 9).await;
        let (all, seeds_and_voters) = (pool.all(), [vec![0, 1], pool.voters()].concat());
        let late = pool.choose(1, pool.all_but(&seeds_and_voters))[0];
        pool.cut_power(&all);
        move_all(&mut pool, &all);
        pool.seeds = 2;
        pool.start_all(pool.all_but(&[0, late])).await;
        pool.resume_if_asked(&[0]).await;
        pool.await_health(seconds(30)).await;
        pool.start(late);
        pool.await_health(seconds(20)).await;
    });
}

/// It could be a copy's until the other seed runs, or its seeds name a node that has stayed.
#[test]
fn a_node_whose_seeds_have_all_moved_says_what_it_waits_for() {
    for_seeds(0..4, async |world| {
        let mut pool = Pool::up(world, 7).await;
        pool.cut_power(&[0, 1]);
        move_all(&mut pool, &[0, 1]);
        pool.seeds = 2;
        pool.start(0);
        sleep(seconds(10)).await;
        let ask =
            async |it: Agent| it.control.ask(Query::Status, Freshness::Newest, seconds(1)).await;
        let why = pool.on(0, ask).await.unwrap_err().to_string();
        assert!(why.contains("start all of this node's `seeds`"), "{why}");
        if pool.rng.percent(50) {
            pool.start(1);
        } else {
            pool.seeds = 3;
            pool.start(0);
        }
        pool.await_health(seconds(20)).await;
    });
}

/// All of it moves. Node 0 joins first, and one node that is no voter starts just then.
async fn move_with_a_seed_that_joins_first(world: World, seeds: usize) -> Pool {
    let mut pool = Pool::up(world, 7).await;
    let (all, late) = (pool.all(), pool.all_but(&[vec![0], pool.voters()].concat())[0]);
    pool.cut_power(&all);
    move_all(&mut pool, &all);
    (pool.seeds, pool.slow_to_join) = (seeds, pool.all_but(&[0]));
    pool.start_all(pool.all_but(&[late])).await;
    let has_joined = || pool.agent(0).is_some_and(|seed| seed.next_txn().is_some());
    pool.await_that(seconds(30), "the seed joins", has_joined).await;
    pool.start(late);
    pool
}

#[test]
fn the_only_seed_of_a_pool_that_moves_may_join_first() {
    for_seeds(0..4, async |world| {
        move_with_a_seed_that_joins_first(world, 1).await.await_health(seconds(20)).await;
    });
}

#[test]
fn two_seeds_of_a_pool_that_moves_may_both_join_first() {
    for_seeds(0..2, async |world| {
        let mut pool = Pool::up(world, 7).await;
        let (all, late) = (pool.all(), pool.all_but(&[vec![0, 1], pool.voters()].concat()));
        pool.cut_power(&all);
        move_all(&mut pool, &all);
        (pool.seeds, pool.slow_to_join) = (2, pool.all_but(&[0, 1]));
        pool.start_all(pool.all_but(&late)).await;
        let has_joined = |seed| pool.agent(seed).is_some_and(|it| it.next_txn().is_some());
        pool.await_that(seconds(30), "the seeds join", || has_joined(0) && has_joined(1)).await;
        pool.start_all(late).await;
        pool.await_health(seconds(20)).await;
    });
}

/// The seed is on record when it starts again, and most voters are not.
#[test]
fn a_move_goes_on_after_a_power_cut_that_follows_the_seeds_join() {
    for_seeds(0..4, async |world| {
        let mut pool = move_with_a_seed_that_joins_first(world, 1).await;
        sleep(pool.rng.millis(0..1000)).await;
        pool.cut_power(&pool.all());
        pool.start_all(pool.all()).await;
        pool.await_health(seconds(20)).await;
    });
}

/// The copy has the seed's record of where the voters restarted, and runs at other addresses.
#[test]
fn a_seed_that_has_joined_first_does_not_join_a_copy() {
    for_seeds(0..2, async |world| {
        let mut pool = move_with_a_seed_that_joins_first(world, 1).await;
        sleep(pool.rng.millis(0..1000)).await;
        pool.cut_power(&pool.all_but(&[0]));
        let mut copy = pool.copy();
        (pool.ledger, copy.seeds) = (copy.ledger.clone(), 3);
        copy.start_all(vec![1, 2]).await;
        sleep(seconds(5)).await;
        copy.start_all(copy.all_but(&[0, 1, 2])).await;
        sleep(seconds(15)).await;
        assert!(pool.write(0, seconds(2)).await.is_err(), "it writes to the copy");
    });
}

#[test]
fn a_seed_may_join_first_in_a_move_if_all_the_voters_are_seeds() {
    for_seeds(0..2, async |world| {
        move_with_a_seed_that_joins_first(world, 5).await.await_health(seconds(20)).await;
    });
}

#[test]
fn a_seed_that_was_left_out_of_a_move_returns_once_its_seeds_name_the_voters() {
    for_seeds(0..2, async |world| {
        let mut pool = move_with_a_seed_that_joins_first(world, 1).await;
        sleep(seconds(10)).await;
        pool.seeds = 5;
        pool.start(0);
        pool.await_health(seconds(20)).await;
    });
}
