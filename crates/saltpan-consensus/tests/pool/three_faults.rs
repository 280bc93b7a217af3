//! With more than two nodes at fault the pool may stop, but it must not go back in silence.

use std::time::Duration;

use saltpan_consensus::Freshness;
use saltpan_proto::directory::{
    Answer, BeginQuery, Command, LockOwner, LockRequest, Query, SeriesVerdict,
};
use saltpan_proto::planted::Bug;
use saltpan_proto::{
    ArrayId, ArrayListing, CatalogChange, Declared, Error, ErrorKind, Index, Intent, SeriesId,
    SeriesKey, Version,
};
use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::agent::{Agent, operator};
use crate::harness::{Pool, address, for_seeds, seconds};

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

/// The two did not hear each other, so they know that the network was at fault.
#[test]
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

/// Two voters are cut off together. `image_after` that, a third one's disk is copied. A commit is
/// made, the three stop, and the third returns with the copy. Says whether it shows the commit.
async fn shown_after_a_partition(world: World, image_after: Duration) -> Option<bool> {
    let (mut pool, leader, [old, dead, cut_off @ ..]) = quiet_pool(world, 5).await;
    for node in [leader, old, dead] {
        cut_off.iter().for_each(|&other| pool.network.cut(&address(node), &address(other)));
    }
    sleep(image_after).await;
    let image = pool.nodes[old].disk.copy();
    let name = pool.write(leader, seconds(2)).await.unwrap();
    pool.cut_power(&[leader, old, dead]);
    sleep(seconds(5)).await;
    forget_answers(&pool);
    pool.network.heal();
    pool.nodes[old].disk.roll_back(&image);
    pool.start(old);
    let shown = shows(&pool, old, &name).await;
    if shown.is_none() {
        pool.start_all(vec![leader, dead]).await;
        pool.await_health(seconds(20)).await;
        assert_eq!(shows(&pool, old, &name).await, Some(true));
    }
    shown
}

#[test]
fn voters_that_the_pool_went_on_without_vouch_for_no_disk() {
    for_seeds(0..4, async |world| {
        assert_eq!(shown_after_a_partition(world, seconds(10)).await, None);
    });
}

/// To those that answer, this is three nodes that died together, of which one has come back.
#[test]
fn a_disk_from_the_moment_of_a_partition_hides_no_commit() {
    for_seeds(0..4, async |world| {
        assert_eq!(shown_after_a_partition(world, Duration::ZERO).await, None);
    });
}

#[test]
fn with_two_voters_long_dead_a_third_restarts_while_the_network_is_out() {
    for_seeds(0..4, async |world| {
        let (mut pool, leader, [dead @ .., first, second]) = quiet_pool(world, 5).await;
        pool.cut_power(&dead);
        sleep(seconds(10)).await;
        [first, second].iter().for_each(|&node| pool.network.isolate(&address(node)));
        pool.cut_power(&[leader]);
        sleep(seconds(10)).await;
        pool.network.heal();
        pool.start(leader);
        pool.resume_as_asked(&dead).await;
        pool.await_health(seconds(15)).await;
    });
}

#[test]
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
        let _ = pool.resume(&[leader]).await;
        let is_gone = shows(&pool, first, &name).await == Some(false);
        assert!(!(was_read && is_gone), "bug CON12: what was read is gone");
    });
}

/// Begins to read each array, all in one question.
async fn begin(pool: &Pool, node: usize, names: [&str; 2], freshness: Freshness) -> Vec<bool> {
    let begin = |name: &str| {
        let array = ArrayId(name[1..].parse().unwrap());
        let ranges = vec![(Declared { array, intent: Intent::Read(Index::default()) }, None)];
        BeginQuery { user: operator(), ranges, at: None, batch: None, reader: None }
    };
    let query = Query::Begin(names.map(begin).into());
    let ask = async move |agent: Agent| agent.control.ask(query, freshness, seconds(3)).await;
    let Ok(Answer::Begin(answers)) = pool.on(node, ask).await else { panic!("no answer") };
    assert!(
        answers.iter().all(|it| matches!(
            it,
            Ok(_) | Err(Error { kind: ErrorKind::Unavailable, reason: None, .. })
        )),
        "{answers:?}"
    );
    answers.iter().map(Result::is_ok).collect()
}

#[test]
fn only_what_three_nodes_alone_have_recorded_waits_to_be_read_on_any_voter() {
    for_seeds(0..4, async |world| {
        let (pool, leader, [first, second, ..]) = quiet_pool(world, 6).await;
        let old = pool.write(leader, seconds(1)).await.unwrap();
        let frozen = pool.all_but(&[leader, first, second]);
        frozen.iter().for_each(|&node| pool.nodes[node].host.pause());
        pool.write(leader, seconds(1)).await.unwrap_err();
        let new = pool.ledger.lock().begun().pop().unwrap();
        // By then the followers have applied it.
        sleep(seconds(1)).await;
        let ways = [(leader, Freshness::Newest), (first, Freshness::AtLeast(Version(0)))];
        for (node, freshness) in ways {
            assert_eq!(begin(&pool, node, [&old, &new], freshness).await, [true, false]);
        }
        assert_eq!(shows(&pool, first, &old).await, Some(true));
        pool.nodes[frozen[0]].host.resume();
        for (node, freshness) in ways {
            assert_eq!(begin(&pool, node, [&old, &new], freshness).await, [true, true]);
        }
    });
}

/// Whether a follower shows a commit to a node that has the leader's read index, but has no fourth record.
fn follower_shows_unrecorded() -> bool {
    World::run(0, async |world| {
        let (pool, leader, [first, second, ..]) = quiet_pool(world, 6).await;
        let frozen = pool.all_but(&[leader, first, second]);
        frozen.iter().for_each(|&node| pool.nodes[node].host.pause());
        pool.write(leader, seconds(1)).await.unwrap_err();
        let query = Query::Array { name: pool.ledger.lock().begun().pop().unwrap() };
        let ask = async move |agent: Agent| {
            agent.control.ask_follower(query, Freshness::Newest, seconds(3)).await
        };
        let was_shown = pool.on(first, ask.clone()).await.is_ok();
        pool.nodes[frozen[0]].host.resume();
        pool.on(first, ask).await.unwrap();
        was_shown
    })
}

#[test]
fn a_follower_with_the_read_index_still_waits_for_the_fourth_record() {
    assert!(!follower_shows_unrecorded());
    Bug::NoFourthRecord.plant();
    assert!(follower_shows_unrecorded(), "the planted bug went unnoticed");
}

#[test]
fn no_shard_is_called_garbage_on_the_word_of_three_nodes() {
    for_seeds(0..2, async |world| {
        let (pool, leader, [first, second, ..]) = quiet_pool(world, 6).await;
        let txn = pool.agent(leader).unwrap().next_txn().unwrap();
        let frozen = pool.all_but(&[leader, first, second]);
        frozen.iter().for_each(|&node| pool.nodes[node].host.pause());
        let close =
            async move |it: Agent| it.control.submit(Command::Close { txn }, seconds(1)).await;
        pool.on(leader, close).await.unwrap_err();
        let ask = async move |it: Agent| {
            let keys = vec![SeriesKey { series: SeriesId::default(), placed_by: txn }];
            let query = Query::SeriesVerdicts { node: it.node, keys };
            it.control.ask(query, Freshness::AtLeast(Version(0)), seconds(3)).await.unwrap()
        };
        let verdict = |it| Answer::SeriesVerdicts(vec![it]);
        assert_eq!(pool.on(first, ask).await, verdict(SeriesVerdict::Undecided));
        pool.nodes[frozen[0]].host.resume();
        assert_eq!(pool.on(first, ask).await, verdict(SeriesVerdict::Garbage));
    });
}

#[test]
fn a_writer_is_not_told_of_a_deletion_that_three_nodes_alone_have_recorded() {
    for_seeds(0..1, async |world| {
        let (pool, leader, [first, second, ..]) = quiet_pool(world, 6).await;
        let name = pool.write(leader, seconds(1)).await.unwrap();
        forget_answers(&pool);
        let (array, user) = (ArrayId(name[1..].parse().unwrap()), operator());
        let next_txn = || pool.agent(leader).unwrap().next_txn().unwrap();
        let submit = async |command| {
            pool.on(leader, async |it: Agent| it.control.submit(command, seconds(2)).await).await
        };
        let frozen = pool.all_but(&[leader, first, second]);
        frozen.iter().for_each(|&node| pool.nodes[node].host.pause());
        let (txn, change) = (next_txn(), CatalogChange::Delete { name });
        let delete = Command::Catalog { txn, user: operator(), change, fresh_id: array };
        submit(delete).await.unwrap_err();
        let ranges = vec![Declared { array, intent: Intent::Write(Index::default()) }];
        let (txn, owner) = (next_txn(), LockOwner { pid: 1, thread: 1 });
        let lock = LockRequest {
            txn,
            user,
            owner,
            ranges,
            batch: None,
            may_wait: false,
            despite_drain: false,
        };
        submit(Command::Lock(lock.clone())).await.unwrap_err();
        pool.nodes[frozen[0]].host.resume();
        assert!(matches!(
            submit(Command::Lock(lock)).await,
            Ok(Err(Error { kind: ErrorKind::NotFound, reason: None, .. }))
        ));
    });
}
