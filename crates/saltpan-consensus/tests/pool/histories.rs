//! Two histories of one pool's directory: neither wins merely by being heard.

use saltpan_consensus::{Freshness, inspect};
use saltpan_proto::directory::Query;
use saltpan_runtime::fake::{DiskImage, World};
use tokio::time::sleep;

use crate::agent::Agent;
use crate::harness::{Pool, address, for_seeds, seconds};
use crate::rebuilds::order_rebuild;

pub fn set_apart(pool: &Pool, some: &[usize]) {
    for &one in some {
        for other in pool.all_but(some) {
            pool.network.cut(&address(one), &address(other));
        }
    }
}

/// With a ledger of their own, since they will run a second pool.
pub fn start_apart(pool: &mut Pool, nodes: &[usize]) {
    set_apart(pool, nodes);
    let ledger = std::mem::take(&mut pool.ledger);
    pool.ledger.lock().is_forced = ledger.lock().is_forced;
    nodes.iter().for_each(|&node| pool.start(node));
    pool.ledger = ledger;
}

pub fn files(pool: &Pool, node: usize, prefix: &str) -> Vec<String> {
    let names = pool.nodes[node].disk.files().into_iter().map(|(name, _)| name);
    names.filter(|name| name.starts_with(prefix)).collect()
}

/// Also after a restart out of everyone's reach. The others then have all that was acknowledged.
async fn assert_halt(pool: &mut Pool, nodes: &[usize]) {
    for _ in 0..2 {
        sleep(seconds(8)).await;
        for &node in nodes {
            let ask = async |agent: Agent| {
                agent.control.ask(Query::Membership, Freshness::Newest, seconds(1)).await
            };
            let why = pool.on(node, ask).await.unwrap_err().to_string();
            assert!(why.contains("has halted"), "{why}");
            assert!(!files(pool, node, "directory-log").is_empty());
        }
        set_apart(pool, nodes);
        nodes.iter().for_each(|&node| pool.start(node));
    }
    nodes.iter().for_each(|&node| pool.kill(node));
    pool.resume_if_asked(nodes).await;
    pool.await_health(seconds(15)).await;
}

/// A pool of eight that has grown from `first` nodes, its only seeds, and their disks of that time.
async fn grow(world: World, first: usize) -> (Pool, Vec<DiskImage>) {
    let mut pool = Pool::found(world, 8, 8).await;
    pool.cut_power(&pool.all());
    pool.seeds = first;
    pool.start_all((0..first).collect()).await;
    pool.resume(&[]).await.unwrap();
    pool.await_health(seconds(10)).await;
    let images = pool.nodes[..first.min(2)].iter().map(|node| node.disk.copy()).collect();
    pool.start_all((first..8).collect()).await;
    pool.await_health(seconds(10)).await;
    (pool, images)
}

#[test]
fn old_disks_that_cannot_know_of_the_growth_halt_when_they_meet_the_pool() {
    for_seeds(0..12, async |world| {
        let (first, is_power_cut) = ([1, 3][world.rng().index(2)], world.rng().percent(50));
        let (mut pool, images) = grow(world, first).await;
        let restored = Vec::from_iter(0..images.len());
        pool.cut_power(&if is_power_cut { pool.all() } else { restored.clone() });
        restored.iter().for_each(|&node| pool.nodes[node].disk.roll_back(&images[node]));
        // Their term ends up the higher, and after a power cut their log the longer.
        for _ in 0..3 {
            start_apart(&mut pool, &restored);
            // An operator who takes these for the whole pool.
            pool.start_resume(0, &Vec::from_iter(restored.len()..first)).await;
            sleep(seconds(10)).await;
        }
        assert!(restored.iter().all(|node| pool.voters().contains(node)));
        pool.network.heal();
        if is_power_cut {
            pool.start_all(pool.all_but(&restored)).await;
        }
        assert_halt(&mut pool, &restored).await;
    });
}

#[test]
fn a_founder_that_is_its_own_seed_hears_the_running_pool_before_it_leads() {
    for_seeds(0..8, async |world| {
        let (mut pool, images) = grow(world, 1).await;
        pool.kill(0);
        sleep(pool.rng.millis(0..10_000)).await;
        pool.nodes[0].disk.roll_back(&images[0]);
        pool.start(0);
        sleep(seconds(5)).await;
        pool.await_health(seconds(15)).await;
    });
}

#[test]
fn a_rebuild_on_a_node_that_was_cut_off_halts_when_it_meets_the_pool() {
    for_seeds(0..12, async |world| {
        let size = [5, 8][world.rng().index(2)];
        let mut pool = Pool::up(world, size).await;
        let node = pool.choose(1, pool.voters())[0];
        set_apart(&pool, &[node]);
        sleep(seconds(6)).await;
        order_rebuild(&pool, node).await;
        start_apart(&mut pool, &[node]);
        // An operator who takes the others for destroyed.
        pool.start_accept(node, &pool.all_but(&[node])).await;
        pool.await_that(seconds(15), "it leads", || {
            pool.agent(node).is_some_and(|agent| agent.control.role().leader)
        })
        .await;
        let others = pool.all_but(&[node]);
        if size == 8 && pool.rng.percent(50) {
            pool.cut_power(&others);
            pool.network.heal();
            pool.start_all(others).await;
        }
        pool.network.heal();
        assert_halt(&mut pool, &[node]).await;
    });
}

#[test]
fn lost_voters_that_knew_more_follow_a_rebuild_and_keep_their_logs_aside() {
    for_seeds(0..8, async |world| {
        let mut pool = Pool::up(world, 8).await;
        let mut lost = pool.choose(5, pool.voters());
        lost.sort_by_key(|&voter| Some(voter) != pool.leader());
        let survivors = lost.split_off(3);
        pool.ledger.lock().is_closed = true;
        sleep(seconds(1)).await;
        set_apart(&pool, &lost);
        pool.cut_power(&pool.all_but(&lost));
        // A commit that the others never hear of, and that the rebuild gives up.
        let write = async |agent: Agent| agent.write(0, seconds(1) / 10).await;
        let acknowledged = pool.ledger.lock().acknowledged.len();
        let _ = pool.on(lost[0], write).await;
        sleep(seconds(1)).await;
        pool.cut_power(&lost);
        pool.network.heal();
        pool.ledger.lock().acknowledged.truncate(acknowledged);
        pool.ledger.lock().newest.1 = None;
        order_rebuild(&pool, survivors[0]).await;
        pool.start_all(pool.all_but(&lost)).await;
        pool.accept(&lost).await.unwrap();
        pool.await_health(seconds(20)).await;
        pool.start_all(lost.clone()).await;
        pool.await_health(seconds(15)).await;

        for node in [lost[0], survivors[0]] {
            let [aside] = &files(&pool, node, "directory-replaced")[..] else { panic!("no copy") };
            pool.kill(node);
            let disk = pool.nodes[node].disk.mount(&pool.world.boot());
            for name in files(&pool, node, "directory-").iter().filter(|&name| name != aside) {
                disk.remove(name).await.unwrap();
            }
            let file = disk.open(aside).await.unwrap();
            let bytes = file.read_at(0, file.size().await.unwrap() as usize).await.unwrap();
            disk.open("directory-log-0").await.unwrap().write_at(0, vec![bytes]).await.unwrap();
            let last = inspect(disk, &pool.config(node)).await.unwrap().last.unwrap();
            assert!(aside.ends_with(&last.index.to_string()), "{aside} ends at {last:?}");
        }
    });
}

/// Nine nodes, of which six are given up, three voters among them. Returns those, still stopped.
async fn give_up_six(world: World) -> (Pool, Vec<usize>) {
    let mut pool = Pool::up(world, 9).await;
    let mut lost = pool.choose(5, pool.voters());
    lost.sort_by_key(|&voter| Some(voter) == pool.leader());
    let (others, leader) = (pool.choose(3, pool.all_but(&lost)), lost[4]);
    lost.truncate(3);
    lost.extend(others);
    pool.ledger.lock().is_closed = true;
    sleep(seconds(1)).await;
    pool.cut_power(&pool.all());
    order_rebuild(&pool, leader).await;
    pool.start_all(pool.all_but(&lost)).await;
    pool.accept(&lost).await.unwrap();
    pool.await_health(seconds(20)).await;
    (pool, lost)
}

#[test]
fn machines_that_were_given_up_and_have_no_directory_can_only_join() {
    for_seeds(0..4, async |world| {
        let (mut pool, lost) = give_up_six(world).await;
        for &node in &lost {
            files(&pool, node, "directory-").iter().for_each(|it| pool.nodes[node].disk.delete(it));
        }
        start_apart(&mut pool, &lost);
        sleep(seconds(15)).await;
        assert!(pool.voters().iter().all(|voter| !lost.contains(voter)));
        pool.network.heal();
        pool.start_all(lost).await;
        pool.await_health(seconds(15)).await;
    });
}

/// The rebuilt node is one of their voters, and never answers as such again.
#[test]
fn machines_that_were_given_up_run_no_directory_out_of_reach_of_the_rebuilt_one() {
    for_seeds(0..4, async |world| {
        let (mut pool, lost) = give_up_six(world).await;
        start_apart(&mut pool, &lost);
        sleep(seconds(15)).await;
        assert!(pool.voters().iter().all(|voter| !lost.contains(voter)));
    });
}

#[test]
fn when_two_pools_meet_one_halts_and_the_operator_can_still_choose_it() {
    for_seeds(0..4, async |world| {
        let (mut pool, lost) = give_up_six(world).await;
        let rebuilt = pool.all_but(&lost);
        start_apart(&mut pool, &lost);
        // A second operator, who takes the rebuilt nodes for lost.
        pool.start_resume(lost[0], &rebuilt).await;
        sleep(seconds(15)).await;
        pool.network.heal();
        sleep(seconds(5)).await;
        assert!(pool.voters().iter().all(|voter| lost.contains(voter)));

        pool.cut_power(&pool.all());
        for node in pool.all() {
            let prefix = if rebuilt.contains(&node) { "directory-halted" } else { "directory-" };
            files(&pool, node, prefix).iter().for_each(|it| pool.nodes[node].disk.delete(it));
        }
        pool.start_all(pool.all()).await;
        pool.resume_as_asked(&[]).await;
        pool.await_health(seconds(20)).await;
    });
}

#[test]
fn a_sound_pool_stays_one_through_many_restarts_that_some_nodes_miss() {
    for_seeds(0..4, async |world| {
        let size = [3, 4, 5, 7, 9][world.rng().index(5)];
        let mut pool = Pool::up(world, size).await;
        // Most voters must be there, and a pool of five waits for all five.
        let most_away = if size == 5 { 0 } else { 2.min((size - 1) / 2) };
        let away = pool.choose(pool.rng.index(most_away + 1), pool.all());
        for _ in 0..[2, 5, 24][pool.rng.index(3)] {
            let rest = pool.all_but(&away);
            let count = if pool.rng.percent(70) { size } else { 1 + pool.rng.index(size) };
            let mut cut = pool.choose(count, rest.clone());
            pool.cut_power(&[&cut[..], &away].concat());
            if away.len() < 2 && size > 4 && pool.rng.percent(20) {
                let node = pool.choose(1, cut.clone())[0];
                pool.addresses[node].push('+');
                let via = pool.running().first().copied();
                // With no directory to log it, the whole pool is renumbered.
                if via.is_none() || pool.record_move(via.unwrap(), node).await.is_err() {
                    pool.cut_power(&pool.all());
                    pool.renumber(&pool.all(), &pool.all()).await;
                    cut = rest;
                }
            }
            pool.start_all(cut).await;
            if pool.rng.percent(30) {
                sleep(pool.rng.millis(0..500)).await;
                continue;
            }
            if !away.is_empty() || size < 5 {
                pool.resume_if_asked(&away).await;
            }
            pool.await_that(seconds(30), "a leader", || pool.leader().is_some()).await;
            sleep(pool.rng.millis(0..[10, 100, 3000][pool.rng.index(3)])).await;
        }
        if pool.rng.percent(50) {
            pool.cut_power(&pool.all());
        }
        pool.start_all(pool.all_but(&pool.running())).await;
        if size < 5 {
            pool.resume_if_asked(&[]).await;
        }
        pool.await_health(seconds(30)).await;
    });
}

#[test]
fn a_rebuild_is_carried_out_on_survivors_that_have_been_renumbered() {
    for_seeds(0..4, async |world| {
        let mut pool = Pool::up(world, 8).await;
        pool.ledger.lock().is_closed = true;
        sleep(seconds(4)).await;
        let mut lost = pool.choose(5, pool.voters());
        let survivors = lost.split_off(3);
        let (left, rebuilt) = (pool.all_but(&lost), survivors[pool.rng.index(2)]);
        pool.cut_power(&pool.all());
        pool.addresses[survivors[0]].push('+');
        pool.renumber(&left, &left).await;
        order_rebuild(&pool, rebuilt).await;
        pool.start_all(left).await;
        pool.accept_as_asked(rebuilt).await;
        pool.await_health(seconds(20)).await;
    });
}

/// Nobody answers it, so it would take every other member for silent.
#[test]
fn a_rebuild_is_not_carried_out_on_a_node_that_is_not_at_its_address() {
    for_seeds(0..2, async |world| {
        let mut pool = Pool::up(world, 5).await;
        order_rebuild(&pool, 0).await;
        pool.addresses[0].push('+');
        pool.start(0);
        sleep(seconds(10)).await;
        assert!(files(&pool, 0, "directory-rebuild").is_empty());
        pool.record_move(1, 0).await.unwrap();
        pool.await_health(seconds(15)).await;
    });
}

/// Neither survivor knows that the last entry of the longer log was committed.
#[test]
fn a_rebuild_is_not_carried_out_on_the_survivor_with_the_shorter_log() {
    for_seeds(0..6, async |world| {
        let mut pool = Pool::up(world, 5).await;
        pool.ledger.lock().is_closed = true;
        sleep(seconds(4)).await;
        let leader = pool.leader().unwrap();
        let survivors = pool.choose(2, pool.all_but(&[leader]));
        pool.kill(survivors[0]);
        pool.write(leader, seconds(1)).await.unwrap();
        sleep(seconds(1) / 20).await;
        pool.cut_power(&pool.all());
        for &node in &survivors {
            pool.cut_power(&survivors);
            order_rebuild(&pool, node).await;
            pool.start_all(survivors.clone()).await;
            pool.start_accept(node, &pool.all_but(&survivors)).await;
            sleep(seconds(8)).await;
        }
        pool.await_health(seconds(20)).await;
    });
}

#[test]
fn power_cuts_in_the_middle_of_a_rebuild_lose_nothing() {
    for_seeds(0..8, async |world| {
        let mut pool = Pool::up(world, 8).await;
        pool.ledger.lock().is_closed = true;
        sleep(seconds(4)).await;
        let mut lost = pool.choose(5, pool.voters());
        let node = lost.split_off(3)[0];
        pool.cut_power(&pool.all());
        order_rebuild(&pool, node).await;
        for _ in 0..4 {
            pool.all_but(&lost).into_iter().for_each(|node| pool.start(node));
            pool.start_accept(node, &lost).await;
            let started = pool.world.now();
            while files(&pool, node, "directory-replaced").is_empty() {
                assert!(pool.world.now() < started + seconds(10));
                sleep(seconds(1) / 1000).await;
            }
            sleep(pool.rng.millis(0..[10, 50, 3100][pool.rng.index(3)])).await;
            pool.cut_power(&pool.all());
        }
        pool.start_all(pool.all_but(&lost)).await;
        pool.start_accept(node, &lost).await;
        pool.resume_if_asked(&[]).await;
        pool.await_health(seconds(20)).await;
        pool.start_all(lost).await;
        pool.await_health(seconds(20)).await;
    });
}

#[test]
fn a_rebuild_waits_for_room_to_set_the_log_aside() {
    for_seeds(0..2, async |world| {
        let mut pool = Pool::up(world, 5).await;
        pool.ledger.lock().is_closed = true;
        sleep(seconds(4)).await;
        pool.cut_power(&pool.all());
        order_rebuild(&pool, 0).await;
        pool.nodes[0].disk.set_full(true);
        pool.start(0);
        pool.start_accept(0, &[1, 2, 3, 4]).await;
        sleep(seconds(15)).await;
        assert!(pool.voters().is_empty() && files(&pool, 0, "directory-replaced").is_empty());
        pool.nodes[0].disk.set_full(false);
        pool.accept(&[1, 2, 3, 4]).await.unwrap();
        pool.await_health(seconds(20)).await;
        assert_eq!(files(&pool, 0, "directory-replaced").len(), 1);
    });
}

/// Their disks and their seeds are those of a small pool, so only an operator can tell.
#[test]
fn old_disks_that_are_their_own_seeds_do_not_answer_before_the_pool_is_back() {
    for_seeds(0..8, async |world| {
        let first = 1 + world.rng().index(3);
        let (mut pool, images) = grow(world, first).await;
        let restored = Vec::from_iter(0..images.len());
        pool.cut_power(&pool.all());
        restored.iter().for_each(|&node| pool.nodes[node].disk.roll_back(&images[node]));
        start_apart(&mut pool, &restored);
        // Nor on the word of `saltpan up`, which knows of the others.
        pool.resume_whole(&pool.all()).await.unwrap_err();
        sleep(seconds(10)).await;
        let reasons = pool.why_stopped().await.expect("it answers from the old directory");
        assert!(reasons.iter().all(|why| why.contains("are the whole pool")), "{reasons:#?}");
        pool.network.heal();
        pool.start_all(pool.all()).await;
        pool.await_health(seconds(20)).await;
    });
}
