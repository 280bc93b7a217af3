//! A rebuild waits for the operator to name each silent member, and leaves in doubt what it cannot know.

use saltpan_consensus::{Freshness, rebuild};
use saltpan_proto::directory::{Answer, Applied, Command, Query};
use saltpan_proto::recovery::Accepted;
use saltpan_proto::{
    ArrayId, CatalogChange, Doubt, Error, ErrorKind, NodeId, Outcome, Reason, Result, TxnId,
};
use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::agent::{Agent, operator};
use crate::harness::{Pool, for_seeds, seconds};
use crate::histories::{files, set_apart, start_apart};

pub async fn order_rebuild(pool: &Pool, node: usize) {
    pool.kill(node);
    pool.ledger.lock().is_forced = true;
    rebuild(pool.nodes[node].disk.mount(&pool.world.boot()), &pool.config(node)).await.unwrap();
}

impl Pool {
    /// Runs `saltpan rebuild-directory --accept ...` on a node that is not among those.
    pub async fn accept(&self, destroyed: &[usize]) -> Result<Accepted> {
        let node = self.running().into_iter().rfind(|node| !destroyed.contains(node)).unwrap();
        let destroyed = destroyed.iter().map(|&node| NodeId(node as u32)).collect();
        let accept = async |agent: Agent| agent.control.accept_rebuild(destroyed).await;
        self.timed(self.on(node, accept)).await
    }

    /// Likewise, and does not wait for it.
    pub async fn start_accept(&self, node: usize, destroyed: &[usize]) {
        let destroyed = destroyed.iter().map(|&node| NodeId(node as u32)).collect();
        let host = self.nodes[node].host.host();
        let accept = async move |it: Agent| {
            host.spawn(async move { drop(it.control.accept_rebuild(destroyed).await) });
        };
        self.on(node, accept).await;
    }

    /// Starts the `rebuild-directory --accept` that a node names, on that node.
    pub async fn accept_as_asked(&self, node: usize) {
        let ask = async |it: Agent| {
            it.control.ask(Query::Membership, Freshness::Newest, seconds(5)).await
        };
        let why = self.on(node, ask).await.unwrap_err().to_string();
        let (named, _) = why.split_once("--accept ").expect(&why).1.split_once('`').unwrap();
        let named = Vec::from_iter(named.split(' ').map(|id| id.parse().unwrap()));
        self.start_accept(node, &named).await;
    }

    async fn ask(&self, query: Query) -> Result<Answer> {
        let ask = async |it: Agent| it.control.ask(query, Freshness::Newest, seconds(9)).await;
        self.on(self.running()[0], ask).await
    }

    async fn doubts(&self) -> Vec<Doubt> {
        let answer = self.ask(Query::Doubts { after: 0 }).await;
        let Ok(Answer::Doubts(doubts)) = answer else { panic!("{answer:?}") };
        doubts
    }

    /// Runs `saltpan doubts keep --all` or `undo --all`, if the directory has been rebuilt.
    pub async fn settle_doubts(&self, outcome: Outcome) {
        let node = self.running()[0];
        if self.agent(node).is_none_or(|agent| agent.control.last_rebuild().is_none()) {
            return;
        }
        for Doubt { id: doubt, .. } in self.doubts().await {
            let has_joined = || self.agent(node).unwrap().next_txn().is_some();
            self.await_that(seconds(5), "the node joins", has_joined).await;
            let settle = async move |agent: Agent| {
                agent.accept_recovery(seconds(9)).await.unwrap();
                let (txn, change) =
                    (agent.next_txn().unwrap(), CatalogChange::Settle { doubt, outcome });
                let command =
                    Command::Catalog { txn, user: operator(), change, fresh_id: ArrayId(!doubt) };
                agent.control.submit(command, seconds(9)).await
            };
            assert_eq!(self.on(node, settle).await, Ok(Ok(Applied::Done)));
        }
    }
}

/// All that it has and hears is as if it were the one survivor.
#[test]
fn a_node_that_is_rebuilt_while_it_is_cut_off_runs_no_directory() {
    for_seeds(0..4, async |world| {
        let mut pool = Pool::up(world, 5).await;
        order_rebuild(&pool, 0).await;
        start_apart(&mut pool, &[0]);
        sleep(seconds(15)).await;
        assert!(!pool.voters().contains(&0), "it runs a second directory");

        pool.network.heal();
        sleep(seconds(5)).await;
        assert!(files(&pool, 0, "directory-rebuild").is_empty(), "it keeps its order");
        pool.start(0);
        pool.await_health(seconds(15)).await;
    });
}

#[test]
fn a_rebuild_waits_until_exactly_the_silent_members_are_named() {
    for_seeds(0..6, async |world| {
        let mut pool = Pool::up(world, 8).await;
        let mut lost = pool.choose(5, pool.voters());
        lost.sort_by_key(|&voter| Some(voter) == pool.leader());
        let (non_voter, leader) = (pool.all_but(&lost)[0], lost[4]);
        lost.truncate(3);
        lost.push(non_voter);
        lost.sort_unstable();
        pool.cut_power(&pool.all());
        order_rebuild(&pool, leader).await;
        pool.start_all(pool.all_but(&lost)).await;
        sleep(seconds(10)).await;

        let ids = Vec::from_iter(lost.iter().map(usize::to_string)).join(" ");
        let command = format!("`saltpan rebuild-directory --accept {ids}`");
        for wrong in [&lost[1..], &[&lost[..], &[leader]].concat()] {
            let refusal = pool.accept(wrong).await;
            assert!(
                matches!(&refusal, Err(Error { kind: ErrorKind::BadValue, reason: None, message: why, .. }) if why.contains(&command))
            );
        }
        let reasons = pool.why_stopped().await.expect("it went on without the operator");
        assert!(reasons.iter().all(|why| why.contains(&command)), "{reasons:#?}");
        assert!(files(&pool, leader, "directory-replaced").is_empty());

        assert_eq!(pool.accept(&lost).await, Ok(Accepted::Rebuilt));
        pool.await_health(seconds(20)).await;
        assert_eq!(pool.accept(&lost).await, Ok(Accepted::NotNeeded));
    });
}

#[test]
fn a_rebuild_that_waits_is_dropped_when_the_voters_return() {
    for_seeds(0..4, async |world| {
        let mut pool = Pool::up(world, 5).await;
        let leader = pool.leader().unwrap();
        pool.cut_power(&pool.all());
        order_rebuild(&pool, leader).await;
        pool.start(leader);
        sleep(seconds(20)).await;
        pool.start_all(pool.all_but(&[leader])).await;
        pool.await_health(seconds(20)).await;
        assert_eq!(pool.agent(leader).unwrap().control.last_rebuild(), None);
    });
}

#[test]
fn accepting_starts_no_rebuild_that_was_not_ordered() {
    for_seeds(0..1, async |world| {
        let pool = Pool::up(world, 5).await;
        pool.cut_power(&[0, 1, 2]);
        sleep(seconds(5)).await;
        let refusal = pool.accept(&[0, 1, 2]).await.unwrap_err().to_string();
        assert!(refusal.contains("no node that answers waits"), "{refusal}");
    });
}

async fn ask_outcome(pool: &Pool, node: usize, txn: TxnId) -> Result<Applied> {
    let ask = async move |it: Agent| it.control.submit(Command::Refuse { txn }, seconds(9)).await;
    pool.on(node, ask).await.unwrap()
}

/// What `outcome` would say on this node. `None` if it says that it does not know.
async fn outcome(pool: &Pool, node: usize, txn: TxnId) -> Option<Outcome> {
    match ask_outcome(pool, node, txn).await {
        Ok(Applied::Outcome(outcome)) => Some(outcome),
        Err(Error { kind: ErrorKind::NotFound, reason: None, message: why, .. })
            if why.contains("rebuilt") =>
        {
            None
        }
        other => panic!("no outcome: {other:?}"),
    }
}

/// Makes a commit while one voter is cut off, there or elsewhere. The others say what became of it,
/// and are lost. The directory is rebuilt on that voter, which is all that runs in the end.
async fn rebuild_after_a_commit(
    world: World,
    is_made_there: bool,
) -> (Pool, TxnId, Option<Outcome>) {
    let mut pool = Pool::up(world, 5).await;
    pool.ledger.lock().is_closed = true;
    sleep(seconds(4)).await;
    let leader = pool.leader().unwrap();
    let other = pool.all_but(&[leader])[0];
    let (survivor, lost) = if is_made_there { (leader, other) } else { (other, leader) };
    set_apart(&pool, &[survivor]);
    let txn = pool.agent(leader).unwrap().next_txn().unwrap();
    assert_eq!(pool.write(leader, seconds(1)).await.is_err(), is_made_there);
    let txn = TxnId { sequence: txn.sequence + 1, ..txn };
    let before = outcome(&pool, lost, txn).await;
    pool.cut_power(&pool.all());
    order_rebuild(&pool, survivor).await;
    start_apart(&mut pool, &[survivor]);
    pool.accept(&pool.all_but(&[survivor])).await.unwrap();
    (pool, txn, before)
}

/// The survivor cannot know, so it says so until it is told.
#[test]
fn a_commit_that_was_refused_stays_refused_through_a_rebuild() {
    for_seeds(0..4, async |world| {
        let (pool, txn, before) = rebuild_after_a_commit(world, true).await;
        let survivor = pool.running()[0];
        assert_eq!(before, Some(Outcome::Refused));
        assert_eq!(ask_outcome(&pool, survivor, txn).await, Err(Error::outcome_unknown(txn)));
        let [doubt] = &pool.doubts().await[..] else { panic!("one change is in doubt") };
        assert_eq!(doubt.transactions, [txn]);
        let open = async || pool.ask(Query::Array { name: doubt.names[0].clone() }).await;
        assert_eq!(open().await.unwrap_err().reason, Some(Reason::InDoubt));

        pool.settle_doubts(Outcome::Refused).await;
        assert_eq!(outcome(&pool, survivor, txn).await, before);
        assert!(matches!(open().await, Err(Error { kind: ErrorKind::NotFound, reason: None, .. })));
    });
}

#[test]
fn a_commit_that_a_rebuild_gave_up_is_not_called_refused() {
    for_seeds(0..1, async |world| {
        let (pool, txn, before) = rebuild_after_a_commit(world, false).await;
        let after = outcome(&pool, pool.running()[0], txn).await;
        assert_eq!([before, after], [Some(Outcome::Committed), None]);
    });
}

#[test]
fn a_rebuild_keeps_the_outcomes_that_the_survivor_knew() {
    for_seeds(0..1, async |world| {
        let mut pool = Pool::up(world, 5).await;
        pool.ledger.lock().is_closed = true;
        sleep(seconds(4)).await;
        let (refused, of_ended_life) = (pool.agent(1).unwrap(), pool.agent(2).unwrap());
        let [refused, of_ended_life] = [refused, of_ended_life].map(|it| it.next_txn().unwrap());
        assert_eq!(outcome(&pool, 1, refused).await, Some(Outcome::Refused));
        pool.write(1, seconds(1)).await.unwrap();
        let committed = TxnId { sequence: refused.sequence + 1, ..refused };
        pool.start(2);
        pool.await_health(seconds(10)).await;
        pool.cut_power(&pool.all());
        order_rebuild(&pool, 0).await;
        pool.start(0);
        pool.accept(&[1, 2, 3, 4]).await.unwrap();
        assert_eq!(outcome(&pool, 0, committed).await, Some(Outcome::Committed));
        for txn in [refused, of_ended_life] {
            assert_eq!(outcome(&pool, 0, txn).await, Some(Outcome::Refused));
        }
    });
}
