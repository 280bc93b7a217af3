//! A rebuild waits for the operator to name each silent member.

use saltpan_consensus::{Freshness, rebuild};
use saltpan_proto::directory::Query;
use saltpan_proto::recovery::Accepted;
use saltpan_proto::{Error, NodeId, Result};
use tokio::time::sleep;

use crate::agent::Agent;
use crate::harness::{Pool, for_seeds, seconds};
use crate::histories::{files, start_apart};

pub async fn order_rebuild(pool: &Pool, node: usize) {
    pool.kill(node);
    rebuild(pool.nodes[node].disk.mount(&pool.world.boot()), &pool.config(node)).await.unwrap();
}

impl Pool {
    /// Runs `saltpan rebuild-directory --accept ...` on a node that is not among those.
    pub async fn accept(&self, destroyed: &[usize]) -> Result<Accepted> {
        let node = self.running().into_iter().rfind(|node| !destroyed.contains(node)).unwrap();
        let destroyed = destroyed.iter().map(|&node| NodeId(node as u32)).collect();
        self.on(node, async |agent: Agent| agent.control.accept_rebuild(destroyed).await).await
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
            assert!(matches!(&refusal, Err(Error::BadValue(why)) if why.contains(&command)));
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
