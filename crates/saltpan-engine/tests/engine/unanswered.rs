//! A view keeps its bytes although a record of its end call has landed without an answer.

use std::time::Duration;

use saltpan_consensus::Freshness;
use saltpan_engine::{BeginRequest, Config, Transaction};
use saltpan_proto::directory::{Answer, LockOwner, Query};
use saltpan_proto::{Committed, Declared, Error, Index, Intent, NodeId, Outcome, Result};
use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::pool::{Node, Pool, begin, create, operator, read};

const NODES: usize = 6;
const SECOND: Duration = Duration::from_secs(1);
const BYTES: usize = 900 << 10;

struct Scene {
    pool: Pool,
    nodes: Vec<Node>,
    /// No voter, so that cutting it off costs the pool nothing.
    writer: usize,
    leader: usize,
}

impl Scene {
    async fn new(world: World) -> Self {
        let configure = |it| Config { record_pieces: 800, least_tile_runs: u64::MAX, ..it };
        let (pool, nodes) = Pool::found(world, NODES, configure).await;
        let writer = nodes.iter().position(|it| !it.control.role().voter).unwrap();
        let leader = nodes.iter().position(|it| it.control.role().leader).unwrap();
        create(&nodes[leader].engine, BYTES).await;
        Self { pool, nodes, writer, leader }
    }

    /// Writes so many runs. Gives the view's bytes too.
    async fn write(&self, runs: usize, batch: Option<&Transaction>) -> (Transaction, Vec<u8>) {
        let engine = &self.nodes[self.writer].engine;
        let array = engine.array("field").await.unwrap().id;
        let request = BeginRequest {
            user: operator(),
            owner: LockOwner { pid: 1, thread: 1 },
            ranges: vec![Declared { array, intent: Intent::Update(Index::default()) }],
            at: None,
            batch: batch.map(Transaction::id),
            may_defer_lock: false,
        };
        let (txn, step) = (engine.begin(request).await.unwrap(), BYTES / runs);
        let (run, mut bytes) = (vec![7; step - 10], vec![0; BYTES]);
        (0..runs).for_each(|at| bytes[at * step..][..run.len()].fill(7));
        let runs = Vec::from_iter((0..runs).map(|at| ((at * step) as u64, &run[..])));
        txn.write(0, &runs).await.unwrap();
        (txn, bytes)
    }

    async fn lists_shards(&self) -> bool {
        for node in (0..NODES as u32).map(NodeId) {
            let (control, query) =
                (&self.nodes[self.leader].control, Query::Holdings { node, after: None });
            let listed = control.ask(query, Freshness::Newest, SECOND).await.unwrap();
            if listed != Answer::Holdings(Vec::new()) {
                return true;
            }
        }
        false
    }

    /// Returns once the writer's first record has landed, long before the answer can reach it.
    async fn until_landed(&self) {
        self.pool.set_delay_ms(self.writer, 200..201);
        while !self.lists_shards().await {
            sleep(Duration::from_millis(5)).await;
        }
    }

    /// The writer's node is cut off from then on, until its end call has failed.
    async fn commit_cut_off(&self, txn: &Transaction) -> Result<Committed> {
        let cut = async {
            self.until_landed().await;
            (0..NODES).for_each(|other| self.pool.cut(self.writer, other));
        };
        let (committed, ()) = futures::join!(txn.commit(9 * SECOND), cut);
        self.pool.set_delay_ms(self.writer, 0..3);
        committed
    }

    /// With zeros, which take no shards.
    async fn overwrite(&self) {
        let txn = begin(&self.nodes[self.leader].engine, Intent::Write, 0..BYTES).await.unwrap();
        txn.clear(0).unwrap();
        txn.commit(9 * SECOND).await.unwrap();
    }

    /// Nothing but the view is kept while it is open, and nothing at all afterwards.
    async fn check(&self, view: Transaction, expected: &[u8]) {
        self.pool.heal();
        sleep(20 * SECOND).await;
        let engine = &self.nodes[self.leader].engine;
        let shards = || self.nodes.iter().map(|node| node.store.used_bytes()).sum::<u64>();
        let kept_bytes = shards();
        let txn = begin(engine, Intent::Write, 0..BYTES).await.unwrap();
        txn.write(0, &[(0, &vec![9; BYTES])]).await.unwrap();
        txn.commit(9 * SECOND).await.unwrap();
        drop(txn);
        self.overwrite().await;
        sleep(60 * SECOND).await;
        assert_eq!(read(&view).await.map(|bytes| bytes == expected), Ok(true));
        assert!(shards() < kept_bytes + BYTES as u64 / 2, "later versions are not collected");
        drop(view);
        sleep(20 * SECOND).await;
        assert!(!self.lists_shards().await);
    }
}

#[test]
fn a_view_outlasts_a_commit_whose_outcome_was_unknown() {
    World::run(0, async |world| {
        let scene = Scene::new(world).await;
        let (txn, expected) = scene.write(1, None).await;
        assert_eq!(scene.commit_cut_off(&txn).await, Err(Error::outcome_unknown(txn.id())));
        scene.overwrite().await;
        scene.check(txn, &expected).await;
    });
}

#[test]
fn a_view_outlasts_a_part_whose_outcome_was_unknown() {
    for outcome in [Outcome::Committed, Outcome::Refused] {
        World::run(0, async |world| {
            let scene = Scene::new(world).await;
            let (engine, owner) = (&scene.nodes[scene.leader].engine, LockOwner::default());
            let batch = engine.begin_batch(&operator(), owner).await.unwrap();
            let (txn, expected) = scene.write(1, Some(&batch)).await;
            assert_eq!(scene.commit_cut_off(&txn).await, Err(Error::outcome_unknown(txn.id())));
            match outcome {
                Outcome::Committed => drop(batch.commit(9 * SECOND).await.unwrap()),
                Outcome::Refused => batch.abort().await,
            }
            drop(batch);
            scene.check(txn, &expected).await;
        });
    }
}

#[test]
fn a_view_outlasts_a_large_transaction_whose_first_record_got_no_answer() {
    World::run(0, async |world| {
        let scene = Scene::new(world).await;
        let (txn, expected) = scene.write(1000, None).await;
        scene.commit_cut_off(&txn).await.unwrap_err();
        let outcome = scene.nodes[scene.leader].engine.outcome(&operator(), txn.id()).await;
        assert_eq!(outcome, Ok(Outcome::Refused));
        scene.check(txn, &expected).await;
    });
}

/// As when a program is killed. It ends after one record, after a few, or after all.
#[test]
fn a_fork_outlasts_an_end_call_that_is_dropped() {
    for (runs, later_ms) in [(1, 0), (1000, 0), (1000, 900), (1000, u64::MAX)] {
        World::run(0, async |world| {
            let scene = Scene::new(world).await;
            let (txn, expected) = scene.write(runs, None).await;
            let fork = txn.fork(0).unwrap();
            let killed = async {
                scene.until_landed().await;
                let (control, query) =
                    (&scene.nodes[scene.leader].control, Query::Outcome { txn: txn.id() });
                let ask = || control.ask(query.clone(), Freshness::Newest, SECOND);
                let decided = async {
                    while ask().await == Ok(Answer::Pending) {
                        sleep(Duration::from_millis(5)).await;
                    }
                };
                let _ = tokio::time::timeout(Duration::from_millis(later_ms), decided).await;
            };
            tokio::select! {
                biased;
                ended = txn.commit(30 * SECOND) => panic!("{ended:?}"),
                () = killed => scene.pool.set_delay_ms(scene.writer, 0..3),
            }
            drop(txn);
            scene.check(fork, &expected).await;
        });
    }
}
