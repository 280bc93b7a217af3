//! Flash that fails or stalls for a while has lost nothing, so it may neither hide a commit nor stop
//! the pool for longer than it lasts.

use saltpan_runtime::fake::FakeDisk;
use tokio::time::sleep;

use crate::harness::{Pool, for_seeds, seconds};

/// Two disks go back, and the one copy of a commit is on flash that is `broken` for half a minute.
fn hides_no_commit(set_broken: fn(&FakeDisk, bool)) {
    for_seeds(0..8, async |world| {
        let mut pool = Pool::up(world, 5).await;
        pool.ledger.lock().is_closed = true;
        sleep(seconds(1)).await;
        let leader = pool.leader().unwrap();
        let old = Vec::from_iter(pool.nodes.iter().map(|node| node.disk.copy()));
        let followers = pool.choose(4, pool.all_but(&[leader]));
        let holder = pool.nodes[followers[2]].disk.clone();
        pool.cut_power(&followers[..2]);
        pool.write(leader, seconds(2)).await.unwrap();
        pool.cut_power(&pool.all());
        [leader, followers[3]].iter().for_each(|&node| pool.nodes[node].disk.roll_back(&old[node]));
        set_broken(&holder, true);
        pool.start_all(pool.all()).await;
        sleep(seconds(30)).await;
        set_broken(&holder, false);
        pool.await_health(seconds(20)).await;
    });
}

#[test]
fn a_voter_that_cannot_read_its_log_does_not_pass_for_one_with_an_empty_disk() {
    hides_no_commit(|disk, is_broken| disk.set_bad_reads(100 * u64::from(is_broken), 0));
}

#[test]
fn a_voter_that_cannot_write_its_log_does_not_pass_for_one_with_an_empty_disk() {
    hides_no_commit(FakeDisk::set_failing_syncs);
}

#[test]
fn a_pool_of_five_does_not_wait_for_a_log_that_cannot_be_written_and_has_nothing_new() {
    for_seeds(0..8, async |world| {
        let mut pool = Pool::up(world, 5).await;
        let failing = pool.choose(2, pool.all());
        failing.iter().for_each(|&node| pool.nodes[node].disk.set_failing_syncs(true));
        sleep(seconds(3)).await;
        pool.write(0, seconds(3)).await.unwrap();
        pool.cut_power(&pool.all());
        pool.start_all(pool.all()).await;
        sleep(seconds(6)).await;
        pool.write(0, seconds(3)).await.unwrap();
        pool.check_ledger().await;
    });
}

#[test]
fn a_pool_with_two_nodes_dead_goes_on_after_the_flash_of_all_others_has_stalled() {
    for_seeds(0..24, async |world| {
        let size = 5 + world.rng().index(3);
        let pool = Pool::up(world, size).await;
        pool.choose(pool.rng.index(3), pool.voters()).into_iter().for_each(|node| pool.kill(node));
        sleep(pool.rng.millis(0..10_000)).await;
        pool.nodes.iter().for_each(|node| node.disk.set_hung(true));
        sleep(pool.rng.millis(9000..40_000)).await;
        for node in pool.choose(size, pool.all()) {
            pool.nodes[node].disk.set_hung(false);
            sleep(pool.rng.millis(0..1000)).await;
        }
        pool.await_health(seconds(60)).await;
    });
}
