//! A pool that loses its quorum: when it must come back by itself, and when it must not.

use saltpan_consensus::{inspect, rebuild};
use saltpan_runtime::fake::DiskImage;
use tokio::time::sleep;

use crate::harness::{Pool, address, for_seeds, seconds};

fn copy_disks(pool: &Pool) -> Vec<DiskImage> {
    pool.nodes.iter().map(|node| node.disk.copy()).collect()
}

async fn assert_stays_stopped(pool: &Pool, saying: &str) {
    assert_stays_stopped_but_for(pool, saying, &[]).await;
}

/// The pool stays stopped, and the operator's word that these nodes are lost does not help.
async fn assert_cannot_resume(pool: &Pool, saying: &str, lost: &[usize]) {
    let refusal = pool.resume(lost).await.unwrap_err();
    assert!(refusal.contains("`saltpan rebuild-directory`"), "{refusal}");
    assert_stays_stopped(pool, saying).await;
}

/// The `excused` writes may still be acknowledged, by answers that were sent before the pool stopped.
async fn assert_stays_stopped_but_for(pool: &Pool, saying: &str, excused: &[String]) {
    let acknowledged = pool.ledger.lock().acknowledged.len();
    sleep(seconds(15)).await;
    let reasons = pool.why_stopped().await.expect("a node answered");
    assert!(reasons.iter().all(|why| why.contains(saying)), "{reasons:#?}");
    let late = pool.ledger.lock().acknowledged[acknowledged..].to_vec();
    assert!(late.iter().all(|name| excused.contains(name)), "{late:?} were acknowledged");
}

#[test]
fn a_pool_of_any_size_comes_back_from_a_power_cut() {
    for_seeds(0..4, async |world| {
        for size in [1, 2, 3, 4, 5, 8] {
            let mut pool = Pool::up(world.clone(), size).await;
            for _ in 0..2 {
                pool.cut_power(&pool.all());
                pool.start_all(pool.all()).await;
                if size < 5 {
                    pool.resume_as_asked(&[]).await;
                }
                pool.await_health(seconds(6)).await;
            }
            pool.cut_power(&pool.all());
        }
    });
}

#[test]
fn hazard_2_it_comes_back_from_a_power_cut_with_two_voters_wiped_old_damaged_or_gone() {
    for_seeds(0..48, async |world| {
        let size = [5, 6, 8][world.rng().index(3)];
        let mut pool = Pool::up(world, size).await;
        let old = copy_disks(&pool);
        sleep(pool.rng.millis(0..2000)).await;
        let victims = pool.choose(2, pool.voters());
        pool.cut_power(&pool.all());
        let (mut gone, mut keeps_a_log) = (Vec::new(), false);
        for victim in victims {
            let (disk, harm) = (&pool.nodes[victim].disk, pool.rng.index(4));
            match harm {
                0 => disk.wipe(),
                1 => disk.roll_back(&old[victim]),
                2 => (0..3).for_each(|_| drop(disk.flip_bit(|_| true))),
                _ => gone.push(victim),
            }
            keeps_a_log |= harm == 1;
        }
        pool.ledger.lock().may_rest_on_one_disk = size == 5 && !keeps_a_log;
        // It may crash again at any point of its recovery.
        for _ in 0..pool.rng.index(4) {
            pool.start_all(pool.all_but(&gone)).await;
            sleep(pool.rng.millis(0..5000)).await;
            pool.cut_power(&pool.all());
        }
        pool.start_all(pool.all_but(&gone)).await;
        if !gone.is_empty() {
            assert_stays_stopped(&pool, "saltpan resume").await;
            // An empty directory says as well as the command that a voter's log is lost.
            if pool.rng.percent(30) {
                gone.iter().for_each(|&node| pool.nodes[node].disk.wipe());
                pool.start_all(gone).await;
            } else {
                pool.resume_as_asked(&gone).await;
            }
        }
        pool.await_health(seconds(20)).await;
    });
}

#[test]
fn it_comes_back_from_a_power_cut_while_it_grows() {
    for_seeds(0..32, async |world| {
        let mut pool = Pool::found(world, 8, 8).await;
        sleep(pool.rng.millis(0..900)).await;
        pool.cut_power(&pool.all());
        pool.start_all(pool.all()).await;
        pool.resume_whole(&pool.all()).await.unwrap();
        pool.await_health(seconds(10)).await;
    });
}

#[test]
fn it_needs_the_founder_no_more_the_moment_that_five_nodes_say_they_vote() {
    for_seeds(0..16, async |world| {
        let mut pool = Pool::found(world, 8, 8).await;
        pool.await_that(seconds(5), "five voters", || pool.voters().len() == 5).await;
        let other = pool.choose(1, pool.voters()[1..].to_vec())[0];
        pool.cut_power(&pool.all());
        pool.start_all(pool.all_but(&[0, other])).await;
        pool.resume_as_asked(&[0, other]).await;
        pool.await_health(seconds(20)).await;
    });
}

#[test]
fn it_comes_back_from_a_power_cut_in_the_middle_of_replacing_a_voter() {
    for_seeds(0..32, async |world| {
        let mut pool = Pool::up(world, 8).await;
        let before = pool.voters();
        let lost = pool.choose(2, before.clone());
        pool.kill(lost[0]);
        let has_log = |&node: &usize| pool.nodes[node].disk.files().len() > 2;
        let has_learner = || pool.all_but(&before).iter().any(has_log);
        pool.await_that(seconds(10), "a learner is added", has_learner).await;
        sleep(pool.rng.millis(0..300)).await;
        pool.cut_power(&pool.all());
        pool.nodes[lost[1]].disk.wipe();
        pool.start_all(pool.all_but(&lost[..1])).await;
        pool.resume_if_asked(&lost[..1]).await;
        pool.await_health(seconds(20)).await;
    });
}

#[test]
fn most_voters_restart_while_the_rest_run() {
    for_seeds(0..16, async |world| {
        let mut pool = Pool::up(world, 8).await;
        for count in [3, 4, 5] {
            let victims = pool.choose(count, pool.voters());
            pool.cut_power(&victims);
            sleep(pool.rng.millis(0..4000)).await;
            pool.start_all(victims).await;
            pool.await_health(seconds(10)).await;
        }
    });
}

#[test]
fn a_small_pool_survives_the_wiped_disks_that_its_size_allows() {
    for_seeds(0..8, async |world| {
        for (size, wiped) in [(2, 1), (3, 1), (4, 2)] {
            let mut pool = Pool::up(world.clone(), size).await;
            let victims = pool.choose(wiped, pool.all());
            pool.cut_power(&victims);
            victims.iter().for_each(|&victim| pool.nodes[victim].disk.wipe());
            pool.start_all(victims).await;
            pool.await_health(seconds(10)).await;
            pool.cut_power(&pool.all());
        }
    });
}

/// Has three voters commit what the other two do not get, cuts all power, and puts two of the three
/// back to before that. Returns the third, which has the only copy.
async fn hide_commits(pool: &mut Pool) -> usize {
    let (old, voters) = (copy_disks(pool), pool.choose(5, pool.voters()));
    pool.cut_power(&voters[..2]);
    pool.write(voters[2], seconds(2)).await.unwrap();
    // Long enough for the other nodes to have noted it, and too short for new voters.
    sleep(seconds(1)).await;
    pool.cut_power(&pool.all());
    voters[2..4].iter().for_each(|&voter| pool.nodes[voter].disk.roll_back(&old[voter]));
    voters[4]
}

#[test]
fn hazard_2_two_old_disks_do_not_outvote_the_one_that_has_a_commit() {
    for_seeds(0..16, async |world| {
        let mut pool = Pool::up(world, 5).await;
        let holder = hide_commits(&mut pool).await;
        pool.start_all(pool.all_but(&[holder])).await;
        sleep(pool.rng.millis(0..2000)).await;
        pool.start(holder);
        pool.await_health(seconds(10)).await;
    });
}

#[test]
fn hazard_2_two_old_disks_and_a_cut_off_voter_cannot_hide_a_commit() {
    for_seeds(0..8, async |world| {
        let mut pool = Pool::up(world, 8).await;
        let holder = hide_commits(&mut pool).await;
        pool.start_all(pool.all_but(&[holder])).await;
        assert_cannot_resume(&pool, &format!("start nodes {holder},"), &[holder]).await;
        pool.start(holder);
        pool.await_health(seconds(10)).await;
    });
}

#[test]
fn hazard_2_a_commit_on_three_voters_is_witnessed_at_once() {
    for_seeds(0..16, async |world| {
        let mut pool = Pool::up(world, 8).await;
        let (mut voters, old) = (pool.choose(5, pool.voters()), copy_disks(&pool));
        voters.sort_by_key(|&voter| Some(voter) == pool.leader());
        pool.cut_power(&voters[..2]);
        pool.write(voters[4], seconds(2)).await.unwrap();
        sleep(seconds(1) / 10).await;
        pool.cut_power(&pool.all());
        voters[2..4].iter().for_each(|&voter| pool.nodes[voter].disk.roll_back(&old[voter]));
        pool.start_all(pool.all_but(&voters[4..])).await;
        assert_cannot_resume(&pool, "start nodes", &voters[4..]).await;
        pool.start(voters[4]);
        pool.await_health(seconds(10)).await;
    });
}

/// Kills two voters, has the leader commit, and cuts all power the moment that it says so. Two more
/// voters get old disks. Returns the leader, which has the only log with the commit.
async fn hide_a_commit_at_once(pool: &mut Pool) -> usize {
    let (mut voters, old) = (pool.choose(5, pool.voters()), copy_disks(pool));
    voters.sort_by_key(|&voter| Some(voter) == pool.leader());
    // Nothing else is committed, whose news could stop the pool by luck.
    pool.ledger.lock().is_closed = true;
    sleep(seconds(1)).await;
    let quiet = copy_disks(pool);
    pool.cut_power(&voters[..2]);
    pool.write(voters[4], seconds(1) / 2).await.unwrap();
    pool.cut_power(&pool.all());
    let old = if pool.rng.percent(75) { quiet } else { old };
    voters[2..4].iter().for_each(|&voter| pool.nodes[voter].disk.roll_back(&old[voter]));
    voters[4]
}

#[test]
fn hazard_2_a_power_cut_at_the_moment_of_the_acknowledgement_hides_no_commit() {
    for_seeds(0..40, async |world| {
        let size = [6, 7, 8, 10, 24][world.rng().index(5)];
        let mut pool = Pool::up(world, size).await;
        let witnesses = pool.all_but(&pool.voters());
        let holder = hide_a_commit_at_once(&mut pool).await;
        // As many witnesses stay away as a census would do without.
        let mut away = pool.choose(((witnesses.len() - 1) / 2).max(1), witnesses);
        away.push(holder);
        pool.start_all(pool.all_but(&away)).await;
        if size == 6 {
            // All four nodes that recorded the commit are old or away, so only waiting saves it.
            assert_stays_stopped(&pool, "start nodes").await;
        } else {
            assert_cannot_resume(&pool, "start nodes", &away).await;
        }
        pool.start_all(away).await;
        pool.await_health(seconds(10)).await;
    });
}

#[test]
fn a_voter_whose_flash_hangs_does_not_pass_for_one_with_an_empty_disk() {
    for_seeds(0..8, async |world| {
        let mut pool = Pool::up(world, 5).await;
        pool.ledger.lock().is_closed = true;
        sleep(seconds(1)).await;
        let (leader, old) = (pool.leader().unwrap(), copy_disks(&pool));
        let followers = pool.choose(4, pool.all_but(&[leader]));
        let (holder, hung) = (followers[2], &pool.nodes[followers[2]].disk.clone());
        pool.cut_power(&followers[..2]);
        pool.write(leader, seconds(2)).await.unwrap();
        pool.cut_power(&pool.all());
        [leader, followers[3]].iter().for_each(|&node| pool.nodes[node].disk.roll_back(&old[node]));
        pool.start(holder);
        sleep(seconds(1)).await;
        hung.set_hung(true);
        pool.start_all(pool.all_but(&[holder])).await;
        sleep(seconds(30)).await;
        hung.set_hung(false);
        pool.await_health(seconds(20)).await;
    });
}

#[test]
fn a_commit_is_not_confirmed_until_a_fourth_node_has_recorded_it() {
    for_seeds(0..8, async |world| {
        let pool = Pool::up(world, 8).await;
        let (leader, voters) = (pool.leader().unwrap(), pool.voters());
        let followers = voters.iter().copied().filter(|&voter| voter != leader).collect();
        let frozen = [pool.choose(2, followers), pool.all_but(&voters)].concat();
        frozen.iter().for_each(|&node| pool.nodes[node].host.pause());
        let acknowledged = pool.ledger.lock().acknowledged.len();
        let in_flight = pool.ledger.lock().begun();
        // Also once the leader has found the others to be down.
        for _ in 0..10 {
            pool.write(leader, seconds(3) / 2).await.unwrap_err();
        }
        let late = pool.ledger.lock().acknowledged[acknowledged..].to_vec();
        assert!(late.iter().all(|name| in_flight.contains(name)), "{late:?} were acknowledged");
        // One more record is enough.
        pool.nodes[frozen[0]].host.resume();
        pool.write(leader, seconds(3) / 2).await.unwrap();
    });
}

/// The two voters that die have that news in their logs, but a recovery poll does not read it there.
#[test]
fn a_node_that_is_down_is_waited_for_until_four_watermarks_say_so() {
    for_seeds(0..8, async |world| {
        let pool = Pool::up(world, 6).await;
        pool.ledger.lock().is_closed = true;
        sleep(seconds(2)).await;
        let (leader, spare) = (pool.leader().unwrap(), pool.all_but(&pool.voters())[0]);
        let dying = &pool.choose(2, pool.all_but(&[leader, spare]));
        let log = pool.nodes[dying[0]].host.host().metrics().counter("directory_log_used_bytes");
        let log_bytes = log.get();
        // Slow flash on the others, so that those two die before the news is committed.
        pool.all_but(dying).iter().for_each(|&node| pool.nodes[node].disk.set_latency_ms(100..101));
        pool.nodes[spare].host.pause();
        pool.await_that(seconds(10), "the news is logged", || log.get() > log_bytes).await;
        sleep(seconds(1) / 50).await;
        pool.cut_power(dying);
        pool.nodes.iter().for_each(|node| node.disk.set_latency_ms(0..3));
        sleep(seconds(1) / 2).await;
        pool.write(leader, seconds(5)).await.unwrap_err();
        pool.nodes[spare].host.resume();
        pool.write(leader, seconds(2)).await.unwrap();
    });
}

#[test]
fn with_any_two_nodes_down_the_others_commit_also_after_earlier_losses() {
    for_seeds(0..24, async |world| {
        let size = 5 + world.rng().index(4);
        let pool = Pool::up(world, size).await;
        for lost in pool.choose(pool.rng.index(size - 4), pool.all()) {
            pool.kill(lost);
            sleep(seconds(10)).await;
            pool.await_health(seconds(10)).await;
        }
        let from = if pool.rng.percent(70) { pool.voters() } else { pool.running() };
        pool.choose(2, from).into_iter().for_each(|node| pool.kill(node));
        for _ in 0..30 {
            pool.write(pool.running()[0], seconds(2)).await.unwrap();
            sleep(seconds(1) / 2).await;
        }
    });
}

#[test]
fn hazard_2_five_nodes_hide_no_commit_though_nothing_gives_the_old_disks_away() {
    for_seeds(0..16, async |world| {
        let mut pool = Pool::up(world, 5).await;
        let (voters, are_frozen) = (pool.choose(5, pool.voters()), pool.rng.percent(50));
        let ([away @ .., old_a, old_b, holder], old) = (&voters[..], copy_disks(&pool)) else {
            panic!("there are five voters")
        };
        for &node in away {
            pool.network.isolate(&address(node));
            if are_frozen { pool.nodes[node].host.pause() } else { pool.kill(node) }
        }
        // A frozen node finds the answer to its last write waiting for it when it wakes.
        let in_flight = if are_frozen { pool.ledger.lock().begun() } else { Vec::new() };
        pool.write(*holder, seconds(4)).await.unwrap();
        sleep(seconds(1)).await;
        pool.cut_power(&voters[2..]);
        pool.network.heal();
        for &node in away {
            if are_frozen { pool.nodes[node].host.resume() } else { pool.start(node) }
        }
        // One at a time, since the first would already make a majority.
        for &node in [old_a, old_b] {
            pool.nodes[node].disk.roll_back(&old[node]);
            pool.start(node);
            assert_stays_stopped_but_for(&pool, "start nodes", &in_flight).await;
        }
        pool.start(*holder);
        pool.await_health(seconds(10)).await;
    });
}

#[test]
fn a_pool_of_five_goes_on_with_consent_when_one_of_three_stopped_voters_returns() {
    for_seeds(0..8, async |world| {
        let mut pool = Pool::up(world, 5).await;
        let stopped = pool.choose(3, pool.all());
        pool.cut_power(&stopped);
        sleep(pool.rng.millis(0..6000)).await;
        pool.start(stopped[0]);
        assert_stays_stopped(&pool, "saltpan resume").await;
        pool.resume_as_asked(&stopped[1..]).await;
        pool.await_health(seconds(15)).await;
    });
}

#[test]
fn hazard_2_voters_do_not_go_on_without_the_nodes_that_could_contradict_them() {
    for_seeds(0..8, async |world| {
        let mut pool = Pool::up(world, 8).await;
        let mut voters = pool.voters();
        let holder = hide_commits(&mut pool).await;
        voters.retain(|&voter| voter != holder);
        pool.start_all(voters.clone()).await;
        assert_cannot_resume(&pool, "too few nodes answer", &pool.all_but(&voters)).await;
        pool.start_all(pool.all_but(&voters)).await;
        pool.await_health(seconds(10)).await;
    });
}

#[test]
fn hazard_2_wiped_voters_never_start_an_empty_directory() {
    for_seeds(0..4, async |world| {
        let mut pool = Pool::up(world, 8).await;
        let (voters, saved) = (pool.choose(5, pool.voters()), {
            pool.cut_power(&pool.all());
            copy_disks(&pool)
        });
        for wiped in [3, 5] {
            pool.cut_power(&pool.all());
            voters[..wiped].iter().for_each(|&voter| pool.nodes[voter].disk.wipe());
            pool.start_all(pool.all()).await;
            assert_cannot_resume(&pool, &format!("only {} of its 5 voters", 5 - wiped), &[]).await;
        }
        pool.cut_power(&voters[..3]);
        voters[..3].iter().for_each(|&voter| pool.nodes[voter].disk.roll_back(&saved[voter]));
        pool.start_all(voters[..3].to_vec()).await;
        pool.await_health(seconds(10)).await;
    });
}

/// Rebuilds the directory on the better of two survivors, as an operator would.
async fn rebuild_from(pool: &mut Pool, survivors: &[usize], lost: &[usize]) {
    let (tool, mut logs) = (pool.world.boot(), Vec::new());
    for &node in survivors {
        pool.kill(node);
        let found = inspect(pool.nodes[node].disk.mount(&tool), &pool.config(node)).await.unwrap();
        logs.push((found.last.unwrap(), node));
    }
    let (last, best) = logs.into_iter().max().unwrap();
    pool.ledger.lock().is_forced = true;
    let rebuilt = rebuild(pool.nodes[best].disk.mount(&tool), &pool.config(best)).await.unwrap();
    assert_eq!(rebuilt.kept.0, last.index);
    assert!(rebuilt.resumes_at > pool.ledger.lock().newest.0);
    pool.start_all(survivors.to_vec()).await;
    pool.start_accept(best, lost).await;
}

#[test]
fn three_lost_voters_stop_the_pool_until_it_is_rebuilt_and_cannot_take_it_back() {
    for_seeds(0..8, async |world| {
        let mut pool = Pool::up(world, 8).await;
        let mut lost = pool.choose(5, pool.voters());
        // The leader survives, so every acknowledged command does, and the ledger can hold us to it.
        lost.sort_by_key(|&voter| Some(voter) == pool.leader());
        let survivors = lost.split_off(3);
        pool.cut_power(&lost);
        sleep(seconds(1)).await;
        assert_cannot_resume(&pool, "saltpan rebuild", &lost).await;
        rebuild_from(&mut pool, &survivors, &lost).await;
        pool.await_health(seconds(15)).await;

        // They are a majority of the old voters, and at first hear only each other.
        for (&one, other) in lost
            .iter()
            .flat_map(|one| pool.all_but(&lost).into_iter().map(move |other| (one, other)))
        {
            pool.network.cut(&address(one), &address(other));
        }
        pool.start_all(lost.clone()).await;
        pool.start_resume(lost[0], &pool.all_but(&lost)).await;
        sleep(seconds(15)).await;
        assert!(pool.voters().iter().all(|voter| !lost.contains(voter)));
        pool.network.heal();
        pool.await_health(seconds(15)).await;
    });
}

#[test]
fn old_voters_that_were_only_frozen_give_way_to_a_rebuilt_directory() {
    for_seeds(0..8, async |world| {
        let mut pool = Pool::up(world, 5).await;
        let leader = pool.leader().unwrap();
        let frozen = pool.choose(3, pool.all_but(&[leader]));
        frozen.iter().for_each(|&node| pool.nodes[node].host.pause());
        sleep(seconds(5)).await;
        let survivors = pool.all_but(&frozen);
        rebuild_from(&mut pool, &survivors, &frozen).await;
        pool.await_health(seconds(15)).await;
        frozen.iter().for_each(|&node| pool.nodes[node].host.resume());
        sleep(seconds(2)).await;
        pool.await_health(seconds(15)).await;
    });
}
