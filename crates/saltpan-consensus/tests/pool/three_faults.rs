//! With more than two nodes at fault the pool may stop, but it must not go back in silence.

use saltpan_consensus::Freshness;
use saltpan_proto::ArrayListing;
use saltpan_proto::directory::{Answer, Query};
use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::agent::Agent;
use crate::harness::{Pool, address, seconds};

/// A pool in which nothing is written, its leader, and the other voters.
async fn quiet_pool(world: World, size: usize) -> (Pool, usize, [usize; 4]) {
    let pool = Pool::up(world, size).await;
    pool.ledger.lock().is_closed = true;
    sleep(seconds(2)).await;
    let leader = pool.leader().unwrap();
    let followers = Vec::from_iter(pool.voters().into_iter().filter(|&voter| voter != leader));
    (pool, leader, followers.try_into().unwrap())
}

/// Whether a node shows the array, if it answers.
async fn shows(pool: &Pool, node: usize, name: &str) -> Option<bool> {
    let listing = ArrayListing { prefix: name.into(), ..ArrayListing::default() };
    let list = async |agent: Agent| {
        agent.control.ask(Query::Arrays(listing), Freshness::Newest, seconds(10)).await
    };
    let Answer::Arrays(page) = pool.on(node, list).await.ok()? else { return None };
    Some(page.items.iter().any(|array| array.spec.name == name))
}

/// Keeps the nodes' own readers from noticing first that the pool has gone back.
fn forget_answers(pool: &Pool) {
    let mut ledger = pool.ledger.lock();
    ledger.acknowledged.clear();
    ledger.newest = Default::default();
}

/// To those that answer, this is three nodes that died together, of which one has come back.
#[test]
#[should_panic(expected = "bug CON11")] // Known issue CON11.
fn one_old_disk_and_two_dead_voters_hide_no_commit_from_two_that_were_cut_off() {
    World::run(0, async |world| {
        let (mut pool, leader, [old, dead, cut_off @ ..]) = quiet_pool(world, 5).await;
        let image = pool.nodes[old].disk.copy();
        cut_off.iter().for_each(|&node| pool.network.isolate(&address(node)));
        let name = pool.write(leader, seconds(2)).await.unwrap();
        pool.cut_power(&[leader, old, dead]);
        sleep(seconds(5)).await;
        forget_answers(&pool);
        pool.network.heal();
        pool.nodes[old].disk.roll_back(&image);
        pool.start(old);
        assert_ne!(shows(&pool, old, &name).await, Some(false), "bug CON11: a commit is lost");
    });
}

#[test]
#[should_panic(expected = "bug CON12")] // Known issue CON12.
fn a_commit_that_was_read_but_never_confirmed_is_not_undone() {
    World::run(0, async |world| {
        let (mut pool, leader, [first, second, ..]) = quiet_pool(world, 6).await;
        let images = [first, second].map(|node| (node, pool.nodes[node].disk.copy()));
        let frozen = pool.all_but(&[leader, first, second]);
        frozen.iter().for_each(|&node| pool.nodes[node].host.pause());
        pool.write(leader, seconds(1)).await.unwrap_err();
        let name = pool.ledger.lock().begun().pop().unwrap();
        let was_read = shows(&pool, leader, &name).await == Some(true);
        pool.cut_power(&pool.all());
        forget_answers(&pool);
        images.iter().for_each(|(node, image)| pool.nodes[*node].disk.roll_back(image));
        pool.start_all(pool.all_but(&[leader])).await;
        let is_gone = shows(&pool, first, &name).await == Some(false);
        assert!(!(was_read && is_gone), "bug CON12: what was read is gone");
    });
}
