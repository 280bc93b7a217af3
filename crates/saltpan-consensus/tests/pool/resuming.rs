//! `saltpan resume`: what it accepts, and how far the operator's word reaches.

use saltpan_consensus::{Freshness, on_behalf_of};
use saltpan_proto::directory::Query;
use saltpan_proto::recovery::Resumed;
use saltpan_proto::{ArrayListing, Reason};
use saltpan_runtime::fake::{DiskImage, World};
use tokio::time::sleep;

use crate::agent::Agent;
use crate::harness::{Pool, address, for_seeds, seconds};

/// A pool of five after a power cut, from which nodes 3 and 4 have not returned.
async fn waiting_for_two(world: World) -> Pool {
    let mut pool = Pool::up(world, 5).await;
    pool.cut_power(&pool.all());
    pool.start_all(vec![0, 1, 2]).await;
    pool
}

#[test]
fn a_wrong_list_of_lost_nodes_is_refused_and_changes_nothing() {
    for_seeds(0..2, async |world| {
        let pool = waiting_for_two(world).await;
        for (lost, saying) in [
            (&[][..], "`saltpan resume --lost 3 4`"),
            (&[3], "`saltpan resume --lost 3 4`"),
            (&[2, 3, 4], "node 2 answers"),
            (&[3, 4, 9], "no node 9"),
        ] {
            let refusal = pool.resume(lost).await.unwrap_err();
            assert!(refusal.contains(saying), "{refusal}");
        }
        sleep(seconds(10)).await;
        pool.resume_as_asked(&[3, 4]).await;
        pool.await_health(seconds(10)).await;
    });
}

#[test]
fn a_pool_that_runs_is_left_alone() {
    for_seeds(0..2, async |world| {
        let mut pool = Pool::up(world, 5).await;
        pool.cut_power(&[3, 4]);
        assert_eq!(pool.resume(&[3, 4]).await, Ok(Resumed::ByItself));
        pool.start(0);
        sleep(seconds(10)).await;
        pool.resume_as_asked(&[3, 4]).await;
    });
}

/// The two may have returned meanwhile, and taken commits that the restarted disk has forgotten.
#[test]
fn a_consent_covers_one_restart() {
    for_seeds(0..6, async |world| {
        let mut pool = waiting_for_two(world).await;
        for restarted in [vec![0], vec![1], vec![2], vec![0, 1, 2]] {
            pool.resume_as_asked(&[3, 4]).await;
            pool.await_health(seconds(10)).await;
            pool.start_all(restarted).await;
            sleep(seconds(8)).await;
        }
        pool.start_all(vec![3, 4]).await;
        pool.await_health(seconds(15)).await;
    });
}

/// Nodes 0 and 1 are lost in their turn, and node 2 has forgotten a commit. Only the two old logs
/// could make up a majority.
#[test]
fn the_old_logs_of_lost_voters_never_count_again() {
    for_seeds(0..6, async |world| {
        let mut pool = waiting_for_two(world).await;
        pool.resume_as_asked(&[3, 4]).await;
        pool.await_health(seconds(10)).await;
        sleep(seconds(1)).await;
        let image = pool.nodes[2].disk.copy();
        pool.write(0, seconds(2)).await.unwrap();
        pool.cut_power(&pool.all());
        pool.nodes[2].disk.roll_back(&image);
        pool.start_all(vec![2, 3, 4]).await;
        let refusal = pool.resume(&[0, 1]).await.unwrap_err();
        assert!(refusal.contains("only 1 of its 5 voters"), "{refusal}");
        assert!(refusal.contains("`saltpan rebuild-directory`"), "{refusal}");
        pool.start_all(vec![0, 1]).await;
        pool.await_health(seconds(15)).await;
    });
}

/// They kept running, so their replicas would otherwise vote with no admission.
#[test]
fn lost_voters_that_were_only_cut_off_do_not_vote_with_their_old_logs() {
    for_seeds(0..6, async |world| {
        let mut pool = Pool::up(world, 5).await;
        [3, 4].iter().for_each(|&node| pool.network.isolate(&address(node)));
        pool.start_all(vec![0, 1, 2]).await;
        sleep(seconds(3)).await;
        assert_ne!(pool.resume(&[3, 4]).await.unwrap(), Resumed::ByItself);
        sleep(seconds(1)).await;
        pool.cut_power(&[0, 1]);
        sleep(seconds(3)).await;
        pool.network.heal();
        sleep(seconds(15)).await;
        assert!(pool.why_stopped().await.is_some(), "the old logs have elected a leader");
        pool.start_all(vec![0, 1]).await;
        pool.await_health(seconds(15)).await;
    });
}

#[test]
fn lost_voters_that_have_caught_up_count_again() {
    for_seeds(0..4, async |world| {
        let mut pool = waiting_for_two(world).await;
        pool.resume_as_asked(&[3, 4]).await;
        pool.start_all(vec![3, 4]).await;
        pool.await_health(seconds(10)).await;
        pool.cut_power(&pool.all());
        pool.start_all(vec![2, 3, 4]).await;
        pool.resume_as_asked(&[0, 1]).await;
        pool.await_health(seconds(10)).await;
    });
}

#[test]
fn a_small_pool_needs_the_word_at_every_start_also_from_an_image_of_its_running_disks() {
    for_seeds(0..4, async |world| {
        let size = 1 + world.rng().index(4);
        let mut pool = Pool::up(world, size).await;
        for _ in 0..3 {
            pool.cut_power(&pool.all());
            pool.start_all(pool.all()).await;
            sleep(seconds(10)).await;
            pool.resume_as_asked(&[]).await;
        }
        pool.await_health(seconds(10)).await;
    });
}

/// The node that kept running would know if the pool had grown.
#[test]
fn a_pool_of_two_needs_nobody_while_its_nodes_restart_in_turn() {
    for_seeds(0..4, async |world| {
        let mut pool = Pool::up(world, 2).await;
        for node in [0, 1, 0] {
            pool.start(node);
            pool.await_health(seconds(10)).await;
        }
    });
}

#[test]
fn the_word_of_up_needs_every_node_of_its_layout_and_no_other_member() {
    for_seeds(0..2, async |world| {
        let mut pool = Pool::up(world, 3).await;
        pool.cut_power(&pool.all());
        pool.start_all(pool.all()).await;
        for layout in [&[0, 1][..], &[0, 1, 2, 3]] {
            let refusal = pool.resume_whole(layout).await.unwrap_err();
            assert!(refusal.contains("nodes 0, 1, 2 are the whole pool"), "{refusal}");
        }
        let Ok(Resumed::From { members, .. }) = pool.resume_whole(&[0, 1, 2]).await else {
            panic!("it was not resumed")
        };
        assert_eq!(members.len(), 3);
    });
}

/// Whether a user who accepts nothing is shown the arrays. `None` if the directory does not answer.
async fn serves_user(pool: &Pool, node: usize) -> Option<bool> {
    let list = async |it: Agent| {
        let query = Query::Arrays(ArrayListing::default());
        on_behalf_of(7, it.control.ask(query, Freshness::Newest, seconds(1) / 50)).await
    };
    match pool.on(node, list).await {
        Ok(_) => Some(true),
        Err(error) => (error.reason == Some(Reason::InDoubt)).then_some(false),
    }
}

/// CON11. Any voter may be elected, also one that kept running, and the first leader may die at once.
#[test]
fn no_leader_answers_a_user_between_a_forced_restart_and_its_entry() {
    for_seeds(0..24, async |world| {
        let mut pool = Pool::up(world, 5).await;
        let restarted = pool.choose(1 + pool.rng.index(3), vec![0, 1, 2]);
        pool.cut_power(&[&restarted[..], &[3, 4]].concat());
        sleep(seconds(2)).await;
        pool.start_all(restarted).await;
        pool.start_resume(0, &[3, 4]).await;
        if pool.rng.percent(50) {
            pool.await_that(seconds(20), "a leader", || pool.leader().is_some()).await;
            pool.start(pool.leader().unwrap());
            pool.start_resume(0, &[3, 4]).await;
        }
        let deadline = pool.world.now() + seconds(30);
        let is_served = loop {
            assert!(pool.world.now() < deadline, "the directory stays stopped");
            if let Some(is_served) = serves_user(&pool, pool.rng.index(3)).await {
                break is_served;
            }
        };
        assert!(!is_served);
    });
}

/// FMT5. Non-voters that kept running prove nothing, since others may have joined unknown to them.
#[test]
fn a_forced_restart_stops_the_users_whichever_non_voters_kept_running() {
    for_seeds(0..12, async |world| {
        let size = 6 + world.rng().index(3);
        let mut pool = Pool::up(world, size).await;
        let mut stopped = pool.choose(3, pool.voters());
        if pool.rng.percent(50) {
            stopped.extend(pool.choose(1, pool.all_but(&stopped)));
        }
        pool.cut_power(&stopped);
        pool.start_all(stopped[2..].to_vec()).await;
        pool.resume(&stopped[..2]).await.unwrap();
        pool.await_health(seconds(20)).await;
        assert!(pool.ledger.lock().stops > 0);
    });
}

/// Cuts every node's power, and puts the images back. The ledger forgets what they lack.
fn go_back(pool: &Pool, images: &[(usize, DiskImage)]) {
    pool.cut_power(&pool.running());
    images.iter().for_each(|(node, image)| pool.nodes[*node].disk.roll_back(image));
    let mut ledger = pool.ledger.lock();
    ledger.acknowledged.clear();
    ledger.newest = Default::default();
}

/// The id of a node's next transaction, once it has joined.
async fn first_txn(pool: &Pool, node: usize) -> saltpan_proto::TxnId {
    let next = || pool.agent(node)?.next_txn();
    pool.await_that(seconds(60), "the node to join", || next().is_some()).await;
    next().unwrap()
}

/// FMT1 and FMT2. These nodes have no clock.
#[test]
fn no_incarnation_is_given_out_again_after_a_forced_restart() {
    for_seeds(0..4, async |world| {
        let mut pool = Pool::up(world, 5).await;
        let images = [0, 1, 2].map(|node| (node, pool.nodes[node].disk.copy()));
        sleep(seconds(3)).await;
        let newest = pool.ledger.lock().newest.0;
        go_back(&pool, &images);
        pool.start_all(vec![0, 1, 2]).await;
        pool.resume(&[3, 4]).await.unwrap();
        let txn = first_txn(&pool, 0).await;
        assert!(txn.incarnation.0 > newest.0, "{txn} after version {newest}");
    });
}

/// FMT4. The witnesses follow the leader, or are kept out if they know of a restart that the images lack.
#[test]
fn late_witnesses_of_a_missing_commit_stop_the_users_once() {
    for_seeds(0..8, async |world| {
        let mut pool = Pool::up(world, 7).await;
        let (voters, witnesses) = (pool.voters(), pool.all_but(&pool.voters()));
        let images = Vec::from_iter(voters.iter().map(|&it| (it, pool.nodes[it].disk.copy())));
        if pool.rng.percent(50) {
            pool.cut_power(&pool.all());
            pool.start_all(pool.all()).await;
            pool.await_health(seconds(20)).await;
        }
        sleep(seconds(3)).await;
        go_back(&pool, &images);
        pool.start_all(voters.clone()).await;
        first_txn(&pool, voters[0]).await;
        pool.write(voters[0], seconds(60)).await.unwrap();
        assert_eq!(pool.ledger.lock().stops, 0);
        // No operator has spoken, but from here on a stop is due.
        pool.ledger.lock().is_forced = true;
        pool.start(witnesses[0]);
        sleep(seconds(10)).await;
        let stops = pool.ledger.lock().stops;
        assert!(stops > 0);
        pool.start(witnesses[1]);
        sleep(seconds(10)).await;
        assert_eq!(pool.ledger.lock().stops, stops);
    });
}
