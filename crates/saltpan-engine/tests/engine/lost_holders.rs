//! Long writes that lose holders before they end.

use std::collections::BTreeSet;
use std::time::Duration;

use saltpan_engine::{BeginRequest, Config, LayoutPolicy, Transaction};
use saltpan_proto::directory::LockOwner;
use saltpan_proto::{
    ArraySpec, CatalogChange, Declared, Edit, Error, ErrorKind, Index, Intent, Revision,
};
use saltpan_runtime::fake::World;
use tokio::time::{Instant, sleep};

use crate::pool::{Node, Pool, begin, begin_in, create, operator, read, total};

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

fn configure(config: Config) -> Config {
    Config {
        layout: LayoutPolicy::Striped,
        shard_bytes: 128 << 10,
        least_coded_bytes: 64 << 10,
        repair_grace: Duration::from_secs(600),
        ..config
    }
}

impl Write {
    /// The same bytes, staged through node 1 in a batch that node 0 has opened.
    async fn in_batch(world: World, size: usize) -> Self {
        let (pool, nodes) = Pool::found(world, size, configure).await;
        create(&nodes[0].engine, BYTES).await;
        let (user, owner) = (operator(), LockOwner { pid: 1, thread: 1 });
        let txn = nodes[0].engine.begin_batch(&user, owner).await.unwrap();
        let array = nodes[1].engine.array("field").await.unwrap().id;
        let ranges = vec![Declared { array, intent: Intent::Write(Index(Vec::new())) }];
        let batch = Some(txn.id());
        let request = BeginRequest { user, owner, ranges, at: None, batch, may_defer_lock: false };
        let part = nodes[1].engine.begin(request).await.unwrap();
        part.write(0, &[(0, &contents())]).await.unwrap();
        part.commit(WITHIN).await.unwrap();
        Self { pool, nodes, txn, dead: BTreeSet::new() }
    }

    /// Stops a holder that has no vote, so that calls to it neither fail nor are answered.
    fn silence_one(&mut self) -> usize {
        let holders = (2..self.nodes.len()).filter(|&it| !self.nodes[it].control.role().voter);
        let victim = holders.max_by_key(|&it| self.nodes[it].store.shard_count()).unwrap();
        self.nodes[victim].host.pause();
        self.dead.insert(victim);
        victim
    }

    async fn on(world: World, size: usize) -> Self {
        Self::with_flash(world, size, 1 << 30).await
    }

    async fn with_flash(world: World, size: usize, flash_bytes: u64) -> Self {
        let (pool, nodes) = Pool::with_flash(world, size, flash_bytes, configure).await;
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

#[test]
fn rkd1_a_holder_that_fell_silent_before_the_end_call_is_not_one_of_its_two_losses() {
    for (size, silent_ms) in [(8, 0), (8, 1000), (12, 1000), (16, 1000)] {
        World::run(0, async |world| {
            let mut write = Write::on(world, size).await;
            let victim = write.silence_one() as u32;
            sleep(Duration::from_millis(silent_ms)).await;
            write.commit_and_lose_two().await;
            let mut shards = write.txn.saved_extents().into_iter().map(|it| it.holders);
            assert!(shards.all(|it| it.iter().flatten().all(|it| it.node.0 != victim)));
        });
    }
}

/// The stripes span all nodes, and the flash has no room to cut them anew for one node fewer.
#[test]
fn brk4_a_holder_that_answers_after_a_pause_keeps_its_shards() {
    for (size, flash_mib) in [(5, 16), (6, 12), (8, 8)] {
        for (pause_ms, last_extents) in [(700, 0), (1000, 0), (1000, 1), (2500, 0), (2500, 1)] {
            World::run(0, async |world| {
                let write = Write::with_flash(world, size, flash_mib << 20).await;
                let holder = &write.nodes[size - 1].host;
                holder.pause();
                if last_extents > 0 {
                    let last = &contents()[..last_extents * EXTENT_BYTES];
                    write.txn.write(0, &[(0, last)]).await.unwrap();
                }
                let (called, pause) = (Instant::now(), Duration::from_millis(pause_ms));
                let resume = async {
                    sleep(pause).await;
                    holder.resume();
                };
                let commit = async { (write.txn.commit(WITHIN).await, called.elapsed()) };
                let ((ended, took), ()) = tokio::join!(commit, resume);
                let case = format!("{size} nodes, {pause_ms} ms, {last_extents} last extents");
                assert!(ended.is_ok(), "{case}: {ended:?}");
                assert!(took >= pause && took < pause + Duration::from_secs(1), "{case}: {took:?}");
                assert!(total(&write.nodes, "silent_holders_replaced") > 0, "{case}");
                write.nodes[1..3].iter().for_each(|it| it.host.kill());
                let reader = begin(&write.nodes[0].engine, Intent::Read, 0..BYTES).await.unwrap();
                assert!(read(&reader).await.unwrap() == contents(), "{case}");
            });
        }
    }
}

#[test]
fn a_long_write_calls_each_holder_once_and_a_small_one_calls_none() {
    World::run(0, async |world| {
        let write = Write::on(world, 8).await;
        write.txn.commit(WITHIN).await.unwrap();
        assert_eq!(total(&write.nodes, "holders_called"), 7);
        let small = begin(&write.nodes[0].engine, Intent::Write, 0..4096).await.unwrap();
        small.write(0, &[(0, &[1; 4096])]).await.unwrap();
        small.commit(WITHIN).await.unwrap();
        assert_eq!(total(&write.nodes, "holders_called"), 7);
    });
}

#[test]
fn rkd3_a_batch_that_has_lost_a_holder_is_protected_again_before_it_is_confirmed() {
    for (size, silent_s) in [(8, 0), (8, 1), (8, 20), (12, 1), (12, 20)] {
        World::run(0, async |world| {
            let mut write = Write::in_batch(world, size).await;
            write.silence_one();
            sleep(Duration::from_secs(silent_s)).await;
            let took = write.commit_and_lose_two().await;
            assert!(silent_s < 20 || took < Duration::from_secs(1), "repair has waited: {took:?}");
        });
    }
}

#[test]
fn a_batch_is_not_held_back_by_a_holder_that_it_can_spare_or_that_only_its_opener_cannot_reach() {
    for (size, is_cut) in [(16, false), (8, true)] {
        World::run(0, async |world| {
            let mut write = Write::in_batch(world, size).await;
            if is_cut {
                write.pool.cut(0, 7);
            } else {
                write.silence_one();
            }
            let called = Instant::now();
            write.txn.commit(WITHIN).await.unwrap();
            assert!(called.elapsed() < Duration::from_secs(1), "{:?}", called.elapsed());
        });
    }
}

#[test]
fn a_batch_that_cannot_be_protected_again_in_time_is_refused_in_time() {
    World::run(0, async |world| {
        let mut write = Write::in_batch(world, 8).await;
        write.pool.limit_bandwidth(20_000);
        write.kill(1);
        let called = Instant::now();
        let ended = write.txn.commit(WITHIN).await;
        assert!(matches!(ended, Err(Error { kind: ErrorKind::Refused, .. })), "{ended:?}");
        assert!(called.elapsed() <= WITHIN);
    });
}

/// That is how a dataset is written.
#[test]
fn a_hidden_array_that_has_lost_a_holder_is_protected_again_before_it_gets_its_name() {
    World::run(0, async |world| {
        let mut write = Write::on(world, 8).await;
        let (engine, hidden) = (write.nodes[0].engine.clone(), ".staging/import-home/new");
        let spec = ArraySpec::of_bytes(hidden, &[BYTES as u64]);
        let revise = |edit| {
            let (revision, lengths) = (Revision::of([edit]).into(), Vec::new());
            CatalogChange::Revise { revision, lengths }
        };
        let home = Edit::create_group(".staging/import-home", Some(0o700));
        engine.catalog(&operator(), revise(home)).await.unwrap();
        let edit = Edit::CreateArray { spec, mode: None };
        engine.catalog(&operator(), revise(edit)).await.unwrap();
        let txn = begin_in(hidden, operator(), &engine, Intent::Write, 0..BYTES).await.unwrap();
        txn.write(0, &[(0, &contents())]).await.unwrap();
        txn.commit(WITHIN).await.unwrap();
        write.silence_one();

        engine.catalog(&operator(), revise(Edit::rename(hidden, "shown"))).await.unwrap();

        write.kill(2);
        let reader = begin_in("shown", operator(), &engine, Intent::Read, 0..BYTES).await.unwrap();
        assert!(read(&reader).await.unwrap() == contents());
    });
}
