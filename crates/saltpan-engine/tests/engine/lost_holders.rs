//! Long writes that lose holders before they end.

use std::collections::BTreeSet;
use std::time::Duration;

use saltpan_engine::{Config, LayoutPolicy, Transaction};
use saltpan_proto::{Error, ErrorKind, Intent};
use saltpan_runtime::fake::World;
use tokio::time::{Instant, sleep};

use crate::pool::{Node, Pool, begin, create, read, total};

const EXTENT_BYTES: usize = 768 << 10;
const BYTES: usize = 32 * EXTENT_BYTES;
const WITHIN: Duration = Duration::from_secs(10);

/// An open write on node 0, whose extents have all landed.
struct Write {
    pool: Pool,
    nodes: Vec<Node>,
    txn: Transaction,
    dead: BTreeSet<usize>,
}

fn contents() -> Vec<u8> {
    (0..BYTES).map(|at| (at % 251 + at / 4099) as u8).collect()
}

impl Write {
    async fn on(world: World, size: usize) -> Self {
        let configure = |config| Config {
            layout: LayoutPolicy::Striped,
            shard_bytes: 128 << 10,
            least_coded_bytes: 64 << 10,
            ..config
        };
        let (pool, nodes) = Pool::found(world, size, configure).await;
        create(&nodes[0].engine, BYTES).await;
        let txn = begin(&nodes[0].engine, Intent::Write, 0..BYTES).await.unwrap();
        txn.write(0, &[(0, &contents())]).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        Self { pool, nodes, txn, dead: BTreeSet::new() }
    }

    /// Kills the other nodes that have the most shards and no vote.
    fn kill(&mut self, count: usize) {
        let may_die = |it: &usize| !self.dead.contains(it) && !self.nodes[*it].control.role().voter;
        let mut victims = Vec::from_iter((1..self.nodes.len()).filter(may_die));
        victims.sort_by_key(|&it| self.nodes[it].store.shard_count());
        for victim in victims.into_iter().rev().take(count) {
            self.nodes[victim].host.kill();
            self.dead.insert(victim);
        }
    }

    /// Commits, and reads everything back after two more losses. Gives the time of the end call.
    async fn commit_and_lose_two(&mut self) -> Duration {
        let called = Instant::now();
        self.txn.commit(WITHIN).await.unwrap();
        let took = called.elapsed();
        self.kill(2);
        self.pool.limit_bandwidth(1 << 30);
        let reader = begin(&self.nodes[0].engine, Intent::Read, 0..BYTES).await.unwrap();
        assert!(read(&reader).await.unwrap() == contents());
        took
    }
}

/// To send the lost shards again would take 20 s.
#[test]
fn wide_stripes_commit_at_once_without_one_holder() {
    for (size, pause_s) in [(15, 0), (15, 3), (16, 3), (20, 3)] {
        World::run(0, async |world| {
            let mut write = Write::on(world, size).await;
            write.pool.limit_bandwidth(100_000);
            write.kill(1);
            if pause_s == 0 {
                // A loss that the directory has not heard of is one of the two.
                while write.nodes[0].engine.status().await.nodes.iter().all(|it| it.state.serves())
                {
                }
            }
            sleep(Duration::from_secs(pause_s)).await;
            assert!(write.commit_and_lose_two().await < Duration::from_secs(1));
        });
    }
}

#[test]
fn the_holders_make_up_for_more_losses_side_by_side() {
    for (size, losses) in [(8, 1), (12, 2), (15, 2), (16, 2), (20, 2)] {
        World::run(0, async |world| {
            let mut write = Write::on(world, size).await;
            write.pool.limit_bandwidth(2 << 20);
            let read_by_writer = |it: &Write| total(&it.nodes[..1], "read_requested_bytes");
            write.kill(losses);
            sleep(Duration::from_secs(3)).await;
            write.txn.commit(WITHIN).await.unwrap();
            assert!(read_by_writer(&write) < BYTES as u64 / 3, "{size} nodes");
            assert!(total(&write.nodes, "remade_bytes") > 0);
            write.kill(2);
            write.pool.limit_bandwidth(1 << 30);
            let reader = begin(&write.nodes[0].engine, Intent::Read, 0..BYTES).await.unwrap();
            assert!(read(&reader).await.unwrap() == contents());
        });
    }
}

#[test]
fn a_third_parity_comes_back_while_the_write_is_open_so_that_the_next_loss_is_free() {
    World::run(0, async |world| {
        let mut write = Write::on(world, 17).await;
        write.kill(1);
        sleep(Duration::from_secs(10)).await;
        assert!(write.txn.saved_extents().iter().all(|it| it.shards().count() == 15));
        write.pool.limit_bandwidth(100_000);
        write.kill(1);
        sleep(Duration::from_secs(3)).await;
        assert!(write.commit_and_lose_two().await < Duration::from_secs(1));
    });
}

#[test]
fn what_cannot_be_protected_in_time_is_refused_in_time() {
    World::run(0, async |world| {
        let mut write = Write::on(world, 16).await;
        write.pool.limit_bandwidth(20_000);
        write.kill(2);
        sleep(Duration::from_secs(3)).await;
        let called = Instant::now();
        let ended = write.txn.commit(WITHIN).await;
        assert!(matches!(ended, Err(Error { kind: ErrorKind::Refused, .. })), "{ended:?}");
        assert!(called.elapsed() <= WITHIN);
    });
}

#[test]
fn an_end_call_goes_round_a_holder_that_has_fallen_silent_within_a_second() {
    for size in [8, 15, 16] {
        World::run(0, async |world| {
            let write = Write::on(world, size).await;
            let may_pause = |it: &&Node| !it.control.role().voter;
            let holders = write.nodes[1..].iter().filter(may_pause);
            holders.max_by_key(|it| it.store.shard_count()).unwrap().host.pause();
            write.txn.write(0, &[(0, &contents()[..4 * EXTENT_BYTES])]).await.unwrap();
            let called = Instant::now();
            write.txn.commit(WITHIN).await.unwrap();
            assert!(called.elapsed() < Duration::from_secs(1), "{size}: {:?}", called.elapsed());
            let reader = begin(&write.nodes[0].engine, Intent::Read, 0..BYTES).await.unwrap();
            assert!(read(&reader).await.unwrap() == contents());
        });
    }
}
