//! Voters whose flash or link is slow, but not dead.

use std::time::Duration;

use saltpan_runtime::fake::Conditions;
use tokio::time::sleep;

use crate::harness::{Pool, address, for_seeds, seconds};

async fn keeps_the_lead(pool: &Pool, leader: usize, time: Duration) -> bool {
    let until = pool.world.now() + time;
    while pool.world.now() < until && pool.leader() == Some(leader) {
        sleep(Duration::from_millis(10)).await;
    }
    pool.leader() == Some(leader)
}

#[test]
fn a_leader_whose_flash_is_a_little_late_every_time_gives_way() {
    for_seeds(0..4, async |world| {
        let pool = Pool::up(world, 5).await;
        let leader = pool.leader().unwrap();
        pool.nodes[leader].disk.set_latency_ms(60..80);
        assert!(!keeps_the_lead(&pool, leader, seconds(5)).await);
        pool.write(leader, seconds(2)).await.unwrap();
    });
}

#[test]
fn a_leader_whose_flash_stalls_gives_way_although_all_have_just_done_so() {
    for_seeds(0..4, async |world| {
        let pool = Pool::up(world, 3).await;
        for _ in 0..5 {
            let leader = pool.leader().unwrap();
            pool.nodes[leader].disk.set_hung(true);
            assert!(!keeps_the_lead(&pool, leader, seconds(2)).await);
            pool.nodes[leader].disk.set_hung(false);
            pool.write(leader, seconds(2)).await.unwrap();
            pool.await_health(seconds(5)).await;
        }
    });
}

#[test]
fn a_leader_stays_if_all_flash_is_as_slow() {
    for_seeds(0..4, async |world| {
        let pool = Pool::up(world, 5).await;
        pool.nodes.iter().for_each(|node| node.disk.set_latency_ms(0..150));
        assert!(keeps_the_lead(&pool, pool.leader().unwrap(), seconds(30)).await);
    });
}

/// With two voters dead, too few followers are left to show by their silences whose link it is.
#[test]
fn a_leader_whose_link_is_slow_by_fits_gives_way() {
    for_seeds(0..4, async |world| {
        let pool = Pool::up(world, 5).await;
        let leader = pool.leader().unwrap();
        pool.choose(2, pool.all_but(&[leader])).into_iter().for_each(|node| pool.kill(node));
        let fits = async {
            loop {
                for (delay_ms, length_ms) in [(250..300, 500), (0..3, 300)] {
                    let conditions = Conditions { delay_ms, ..Conditions::default() };
                    pool.network.set_conditions_at(&address(leader), Some(conditions));
                    sleep(Duration::from_millis(length_ms)).await;
                }
            }
        };
        tokio::select! {
            biased;
            keeps = keeps_the_lead(&pool, leader, seconds(10)) => assert!(!keeps),
            _ = fits => {}
        }
    });
}

/// Each MiB takes 8 s, and the pool needs this voter.
#[test]
fn a_voter_gets_a_snapshot_over_a_slow_link() {
    for_seeds(0..2, async |world| {
        let mut pool = Pool::up(world, 5).await;
        pool.write_much().await;
        // Until then the leader keeps the small snapshot with which the pool began.
        sleep(seconds(15)).await;
        let [wiped, dead] = pool.choose(2, pool.all_but(&[pool.leader().unwrap()]))[..] else {
            unreachable!()
        };
        pool.cut_power(&[wiped, dead]);
        pool.nodes[wiped].disk.wipe();
        pool.network.set_bandwidth_to(&address(wiped), 128 << 10);
        pool.start(wiped);
        pool.await_that(seconds(90), "it votes", || pool.voters().contains(&wiped)).await;
    });
}
