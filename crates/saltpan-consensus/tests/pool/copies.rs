//! Copies of a pool's disks on other machines of its network. No node of one serves the other.

use std::ops::Range;

use saltpan_consensus::Freshness;
use saltpan_proto::directory::Query;
use saltpan_proto::{Error, ErrorKind};
use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::agent::Agent;
use crate::harness::{Pool, address, for_seeds, seconds};

/// Runs a test with a copy that has only been given new addresses, and with one that is renumbered.
fn for_both(seeds: Range<u64>, test: impl AsyncFn(World, bool)) {
    for is_renumbered in [false, true] {
        for_seeds(seeds.clone(), async |world| test(world, is_renumbered).await);
    }
}

/// A copy that will never have the `lacking` nodes. At worst, its list has the original's in their place.
async fn copy_of(pool: &Pool, lacking: &[usize], is_renumbered: bool) -> Pool {
    let mut copy = pool.copy();
    if is_renumbered {
        let own = copy.addresses.clone();
        lacking.iter().for_each(|&node| copy.addresses[node].clone_from(&pool.addresses[node]));
        copy.renumber(&copy.all_but(lacking), &copy.all()).await;
        copy.addresses = own;
    }
    copy
}

/// Starts all that a copy has, and tells it to go on without the rest.
async fn run_without(copy: &mut Pool, lacking: &[usize]) {
    let nodes = copy.all_but(lacking);
    copy.start_all(nodes.clone()).await;
    copy.start_resume(nodes[0], lacking).await;
}

/// A stopped pool of nodes 0 to 6, and a running copy that lacks node 6, and has five new nodes as voters.
async fn grow_a_copy(world: World) -> (Pool, Pool) {
    let mut pool = Pool::found(world, 12, 12).await;
    pool.cut_power(&pool.all());
    for nodes in [0..5, 5..7] {
        pool.start_all(nodes.collect()).await;
        pool.resume(&[]).await.unwrap();
        pool.await_health(seconds(10)).await;
    }
    sleep(seconds(1)).await;
    pool.cut_power(&pool.all());
    let mut copy = pool.copy();
    copy.ledger.lock().is_closed = true;
    let copied = copy.all_but(&[6]);
    copy.renumber(&copied, &copied).await;
    copy.start_all(copied).await;
    for node in 0..6 {
        copy.await_health(seconds(20)).await;
        copy.kill(node);
    }
    copy.await_health(seconds(20)).await;
    copy.start_all((0..6).collect()).await;
    copy.await_health(seconds(20)).await;
    (pool, copy)
}

#[test]
fn a_copy_that_has_outgrown_the_original_halts_none_of_its_nodes() {
    for_seeds(0..3, async |world| {
        let (mut pool, _copy) = grow_a_copy(world).await;
        pool.start_all((0..7).collect()).await;
        sleep(seconds(10)).await;
        pool.await_health(seconds(10)).await;
    });
}

#[test]
fn the_new_nodes_of_a_copy_do_not_capture_an_original_that_has_not_run_since() {
    for_seeds(0..3, async |world| {
        let (mut pool, mut copy) = grow_a_copy(world).await;
        copy.cut_power(&copy.all());
        pool.start(6);
        copy.start_all(copy.all_but(&[6])).await;
        sleep(seconds(10)).await;
        copy.cut_power(&copy.all());
        pool.start_all((0..6).collect()).await;
        pool.await_health(seconds(20)).await;
    });
}

#[test]
fn a_node_of_the_original_that_runs_alone_does_not_join_a_copy() {
    for_both(0..1, async |world, is_renumbered| {
        let mut pool = Pool::up(world, 7).await;
        let node = pool.all_but(&pool.voters())[0];
        pool.cut_power(&pool.all());
        let mut copy = copy_of(&pool, &[node], is_renumbered).await;
        pool.ledger = copy.ledger.clone();
        pool.start(node);
        copy.start_all(copy.all_but(&[node])).await;
        sleep(seconds(15)).await;
        assert!(pool.write(node, seconds(2)).await.is_err(), "it writes to the copy");
    });
}

/// The node's lease is still fresh when the copy calls.
#[test]
fn a_node_does_not_join_a_copy_that_starts_as_its_own_pool_stops() {
    for_both(0..6, async |world, is_renumbered| {
        let mut pool = Pool::up(world, 7).await;
        let mut staying = pool.choose(1, pool.all());
        // It goes on renewing leases for a moment.
        staying.extend(pool.leader().filter(|_| pool.rng.percent(50)));
        staying.dedup();
        pool.cut_power(&pool.all_but(&staying));
        let mut copy = copy_of(&pool, &staying, is_renumbered).await;
        pool.ledger = copy.ledger.clone();
        run_without(&mut copy, &staying).await;
        sleep(seconds(15)).await;
        for node in staying {
            assert!(pool.write(node, seconds(2)).await.is_err(), "it writes to the copy");
        }
    });
}

/// A firewall stands between the copied machines and their originals. The node's own pool runs all
/// the while that the copy calls, and stops only afterwards.
#[test]
fn a_node_that_a_copy_has_called_does_not_join_it_later() {
    for_seeds(0..2, async |world| {
        let mut pool = Pool::up(world, 7).await;
        let node = pool.all_but(&pool.voters())[0];
        pool.ledger.lock().is_closed = true;
        sleep(seconds(4)).await;
        let (mut copy, copied) = (copy_of(&pool, &[node], true).await, pool.all_but(&[node]));
        pool.ledger = copy.ledger.clone();
        for &original in &copied {
            copy.addresses.iter().for_each(|other| pool.network.cut(&address(original), other));
        }
        copy.start_all(copied.clone()).await;
        copy.await_that(seconds(30), "the copy runs", || copy.voters().len() == 5).await;
        pool.cut_power(&copied);
        sleep(seconds(10)).await;
        assert!(pool.write(node, seconds(2)).await.is_err(), "it writes to the copy");
    });
}

/// The same firewall, but the original has stopped: only three voters run, and `node`.
async fn joins_a_copy_beside_a_stopped_pool(world: World, is_voter: bool) -> bool {
    let mut pool = Pool::up(world, 7).await;
    let mut running = pool.choose(3, pool.voters());
    running.extend((!is_voter).then(|| pool.all_but(&pool.voters())[0]));
    let node = running[running.len() - 1];
    pool.cut_power(&pool.all());
    let (mut copy, copied) = (copy_of(&pool, &[node], true).await, pool.all_but(&[node]));
    pool.ledger = copy.ledger.clone();
    for &original in &copied {
        copy.addresses.iter().for_each(|other| pool.network.cut(&address(original), other));
    }
    pool.start_all(running).await;
    sleep(seconds(2)).await;
    run_without(&mut copy, &[node]).await;
    sleep(seconds(15)).await;
    assert!(copy.leader().is_some());
    pool.write(node, seconds(2)).await.is_ok()
}

#[test]
fn a_non_voter_of_a_stopped_pool_does_not_join_a_copy_that_reaches_only_it() {
    for_seeds(0..2, async |world| assert!(!joins_a_copy_beside_a_stopped_pool(world, false).await));
}

#[test]
fn a_voter_of_a_stopped_pool_does_not_join_a_copy_that_reaches_only_it() {
    for_seeds(0..2, async |world| assert!(!joins_a_copy_beside_a_stopped_pool(world, true).await));
}

/// Two of the copy's voters call the voter first. The others start once its own have stopped,
/// at once or later, and it may be cut off meanwhile.
#[test]
fn a_voter_does_not_join_a_copy_that_starts_in_two_steps() {
    for (pause_s, is_cut_off) in [(0, false), (5, false), (0, true)] {
        for_seeds(5..6, async |world| {
            let mut pool = Pool::up(world, 7).await;
            let running = pool.choose(3, pool.voters());
            let (node, others) = (running[0], running[1..].to_vec());
            pool.cut_power(&pool.all());
            let mut copy = copy_of(&pool, &[node], true).await;
            pool.ledger = copy.ledger.clone();
            for original in pool.all_but(&[node]) {
                copy.addresses.iter().for_each(|other| pool.network.cut(&address(original), other));
            }
            pool.start_all(running.clone()).await;
            sleep(seconds(2)).await;
            copy.start_all(pool.all_but(&running)).await;
            sleep(seconds(5)).await;
            pool.cut_power(&others);
            sleep(seconds(pause_s)).await;
            if is_cut_off {
                copy.addresses.iter().for_each(|other| pool.network.cut(&address(node), other));
            }
            copy.start_all(others).await;
            copy.resume_if_asked(&[node]).await;
            if is_cut_off {
                copy.await_that(seconds(30), "the copy runs", || copy.voters().len() == 5).await;
                pool.network.heal();
            }
            sleep(seconds(12)).await;
            assert!(pool.write(node, seconds(2)).await.is_err(), "it writes to the copy");
        });
    }
}

#[test]
fn two_voters_of_a_copy_do_not_join_a_stopped_pool_that_lacks_their_originals() {
    for_both(0..1, async |world, is_renumbered| {
        let mut pool = Pool::up(world, 5).await;
        pool.cut_power(&pool.all());
        let mut copy = copy_of(&pool, &[0, 1, 2], is_renumbered).await;
        copy.ledger = pool.ledger.clone();
        pool.start_all(vec![0, 1, 2]).await;
        copy.start_all(vec![3, 4]).await;
        pool.resume(&[3, 4]).await.unwrap();
        sleep(seconds(15)).await;
        assert!(copy.write(3, seconds(2)).await.is_err(), "it writes to the original");
    });
}

/// All of the copy is started, so its seeds answer until they find their originals.
#[test]
fn a_copy_does_not_stand_in_for_the_nodes_that_the_original_lacks() {
    for_seeds(0..8, async |world| {
        let size = [3, 5, 7][world.rng().index(3)];
        let mut pool = Pool::up(world, size).await;
        let lacking = pool.choose(if size == 3 { 1 } else { 2 }, pool.all());
        let has_stopped = pool.rng.percent(50);
        pool.cut_power(&if has_stopped { pool.all() } else { lacking.clone() });
        let mut copy = pool.copy();
        copy.ledger = pool.ledger.clone();
        if has_stopped {
            pool.start_all(pool.all_but(&lacking)).await;
        }
        sleep(seconds(5)).await;
        copy.start_all(copy.all()).await;
        sleep(seconds(15)).await;
        for &node in &lacking {
            assert!(copy.write(node, seconds(2)).await.is_err(), "it writes to the original");
        }
        copy.cut_power(&copy.all());
        pool.start_all(lacking).await;
        if size < 5 {
            pool.resume_if_asked(&[]).await;
        }
        pool.await_health(seconds(20)).await;
    });
}

/// The seed stops as a clone, but the others hear it first.
#[test]
fn a_copys_only_seed_does_not_lead_it_to_the_original() {
    for_seeds(0..4, async |world| {
        let pool = Pool::up(world, 5).await;
        pool.cut_power(&[4]);
        let mut copy = pool.copy();
        (copy.ledger, copy.seeds) = (pool.ledger.clone(), 1);
        sleep(seconds(5)).await;
        copy.start_all(vec![4]).await;
        copy.start(0);
        sleep(seconds(15)).await;
        assert!(copy.write(4, seconds(2)).await.is_err(), "it writes to the original");
    });
}

/// It has no original, and learns the original's addresses from its seeds.
#[test]
fn a_node_that_is_added_to_a_copy_does_not_join_the_original() {
    for_seeds(0..8, async |world| {
        let mut pool = Pool::found(world, 6, 6).await;
        pool.kill(5);
        pool.nodes[5].disk.wipe();
        pool.await_health(seconds(10)).await;
        sleep(seconds(1)).await;
        let mut copy = pool.copy();
        (copy.ledger, copy.seeds) = (pool.ledger.clone(), 1 + pool.rng.index(5));
        copy.start_all(copy.all()).await;
        sleep(seconds(15)).await;
        assert!(copy.write(5, seconds(2)).await.is_err(), "it writes to the original");
        pool.start(5);
        pool.await_health(seconds(10)).await;
    });
}

/// Their disks, their seeds and all that they hear are those of two voters that have moved.
#[test]
fn two_voters_of_a_copy_whose_seeds_name_the_original_do_not_join_it() {
    for_both(0..4, async |world, is_renumbered| {
        let mut pool = Pool::up(world, 5).await;
        pool.cut_power(&pool.all());
        let mut copy = copy_of(&pool, &[0, 1, 2], is_renumbered).await;
        (copy.ledger, copy.addresses[0]) = (pool.ledger.clone(), address(0));
        pool.start_all(vec![0, 1, 2]).await;
        copy.start_all(vec![3, 4]).await;
        pool.resume(&[3, 4]).await.unwrap();
        sleep(seconds(15)).await;
        assert!(copy.write(3, seconds(2)).await.is_err(), "it writes to the original");
    });
}

#[test]
fn a_clone_finds_its_original_in_a_pool_that_has_stopped() {
    for_seeds(0..4, async |world| {
        let pool = Pool::up(world, 5).await;
        let original = pool.choose(1, pool.all())[0];
        pool.cut_power(&pool.all_but(&[original]));
        sleep(seconds(5)).await;
        let mut copy = pool.copy();
        copy.start(original);
        assert!(copy.gives_way(original).await, "two processes are one node");
        assert!(!pool.gives_way(original).await);
    });
}

/// Node 0 is its own only seed, and runs alone. Says whether it can write once a copy has started.
async fn lone_seed_joins_a_copy(world: World, is_seed_of_copy: bool) -> bool {
    let mut pool = Pool::up(world, 5).await;
    pool.cut_power(&pool.all());
    let mut copy = copy_of(&pool, &[0], true).await;
    (pool.seeds, pool.ledger) = (1, copy.ledger.clone());
    if is_seed_of_copy {
        (copy.seeds, copy.addresses[0]) = (1, address(0));
    }
    pool.start(0);
    run_without(&mut copy, &[0]).await;
    sleep(seconds(15)).await;
    pool.write(0, seconds(2)).await.is_ok()
}

#[test]
fn a_node_that_is_its_own_only_seed_does_not_join_a_copy_that_has_other_seeds() {
    for_seeds(0..2, async |world| assert!(!lone_seed_joins_a_copy(world, false).await));
}

/// Every disk and every configuration is that of a pool that has moved, but for its seed.
#[test]
fn a_node_that_is_its_own_only_seed_does_not_join_a_copy_that_names_it() {
    for_seeds(0..1, async |world| assert!(!lone_seed_joins_a_copy(world, true).await));
}

#[test]
fn a_copy_takes_nothing_from_the_nodes_that_it_lacks_and_the_original_starts_again() {
    for_seeds(0..8, async |world| {
        let size = [3, 5, 7][world.rng().index(3)];
        let mut pool = Pool::up(world, size).await;
        let lacks_voter = size < 7 || pool.rng.percent(30);
        let lacking =
            if lacks_voter { pool.choose(1, pool.voters()) } else { pool.all_but(&pool.voters()) };
        // They have been running all along, or have just started.
        pool.cut_power(&pool.all_but(&lacking));
        sleep(seconds(5)).await;
        if pool.rng.percent(50) {
            pool.start_all(lacking.clone()).await;
        }
        let mut copy = copy_of(&pool, &lacking, true).await;
        run_without(&mut copy, &lacking).await;
        sleep(seconds(15)).await;
        assert!(copy.leader().is_some());
        for &node in &lacking {
            assert!(pool.write(node, seconds(2)).await.is_err(), "it writes to the copy");
        }
        copy.cut_power(&copy.all());
        pool.start_all(pool.all_but(&lacking)).await;
        if size < 5 {
            pool.resume_if_asked(&[]).await;
        }
        pool.await_health(seconds(20)).await;
    });
}

/// Its nodes are added while it restarts, and only its own list tells them where the voters are.
#[test]
fn a_node_that_is_added_to_a_renumbered_copy_joins_that_and_not_the_original() {
    for_seeds(0..6, async |world| {
        let mut pool = Pool::found(world, 6, 6).await;
        pool.kill(5);
        pool.nodes[5].disk.wipe();
        pool.await_health(seconds(10)).await;
        sleep(seconds(1)).await;
        let (mut copy, lacking) = (pool.copy(), 1 + pool.rng.index(4));
        let copied = copy.all_but(&[lacking, 5]);
        copy.renumber(&copied, &copied).await;
        copy.start(5);
        copy.start_all(copied).await;
        sleep(seconds(5)).await;
        copy.resume(&[lacking]).await.unwrap();
        copy.await_health(seconds(20)).await;
        pool.start(5);
        pool.await_health(seconds(10)).await;
        copy.await_health(seconds(10)).await;
    });
}

/// The clone of `twin` commits with the `near` voters. The original then wakes beside the others.
async fn part_a_clone_from_its_original(
    pool: &mut Pool,
    (twin, near): (usize, [usize; 2]),
    wake_original: impl FnOnce(&mut Pool),
) {
    let others = pool.all_but(&[twin, near[0], near[1]]);
    for near in [near[0], near[1], twin] {
        others.iter().for_each(|&far| pool.network.cut(&address(near), &address(far)));
    }
    let deadline = pool.world.now() + seconds(10);
    let name = loop {
        match pool.write(near[0], seconds(1)).await {
            Ok(name) => break name,
            Err(why) => assert!(pool.world.now() < deadline, "{why}"),
        }
        sleep(seconds(1) / 20).await;
    };
    near.into_iter().for_each(|node| pool.kill(node));
    for &far in &others {
        pool.network.set_cut(&address(twin), &address(far), false);
        pool.network.set_cut(&address(far), &address(twin), false);
    }
    wake_original(pool);
    let ask = async |it: Agent| {
        it.control.ask(Query::Array { name }, Freshness::Newest, seconds(8)).await
    };
    let answer = pool.on(others[0], ask).await;
    assert!(
        !matches!(answer, Err(Error { kind: ErrorKind::NotFound, reason: None, .. })),
        "a confirmed array is missing at Newest"
    );
}

/// KN10. The partition begins the moment that the clone votes, however long it takes to join.
#[test]
fn a_voter_makes_no_quorum_once_its_clone_votes() {
    for_seeds(0..12, async |world| {
        let mut pool = Pool::up(world, 5).await;
        let leader = pool.leader().unwrap();
        let [twin, follower, ..] = pool.all_but(&[leader])[..] else { panic!() };
        pool.slow_to_join.insert(twin, seconds([0, 3, 7][pool.rng.index(3)]));
        let wake_original = pool.start_clone(twin);
        pool.await_that(seconds(12), "the clone votes", || pool.voters().contains(&twin)).await;
        part_a_clone_from_its_original(&mut pool, (twin, [leader, follower]), wake_original).await;
    });
}

/// KN10. With no leader the clone votes before it can join, and the far voters never hear of a `Join`.
#[test]
fn nor_does_it_if_its_clone_entered_a_start_with_no_leader() {
    let_a_clone_enter_with_no_leader(false);
}

/// K105.
#[test]
fn nor_does_it_if_the_far_voters_have_restarted_since() {
    let_a_clone_enter_with_no_leader(true);
}

fn let_a_clone_enter_with_no_leader(restarts_far_voters: bool) {
    for_seeds(0..12, async |world| {
        let mut pool = Pool::up(world, 5).await;
        let [twin, one, other] = pool.choose(3, pool.all())[..] else { panic!() };
        pool.slow_to_join.insert(twin, seconds(60));
        pool.nodes[twin].host.pause();
        let restarted = if pool.rng.percent(50) { pool.all_but(&[twin]) } else { vec![one, other] };
        restarted.into_iter().for_each(|node| pool.start(node));
        sleep(seconds(2)).await;
        let wake_original = pool.start_clone(twin);
        let all_vote = || [twin, one, other].iter().all(|node| pool.voters().contains(node));
        pool.await_that(seconds(12), "the clone votes", all_vote).await;
        for far in pool.all_but(&[twin, one, other]).into_iter().filter(|_| restarts_far_voters) {
            pool.cut_power(&[far]);
            pool.start(far);
            sleep(seconds(1)).await;
            pool.await_that(seconds(12), "it votes again", || pool.voters().contains(&far)).await;
        }
        part_a_clone_from_its_original(&mut pool, (twin, [one, other]), wake_original).await;
    });
}
