//! A job that saves only some of its steps, with a reader and a writer outside it.
//!
//! The job's array is a function of how many steps it has taken, which the array itself counts. So each
//! read, inside the job or outside, can be checked as it returns. A failed call of any kind ends an
//! attempt, and the next starts from whatever is saved, on other nodes.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use saltpan_engine::{BeginRequest, Transaction, UnsavedSteps, Urgency};
use saltpan_proto::directory::LockOwner;
use saltpan_proto::team::StepNews;
use saltpan_proto::{
    ArrayId, ArraySpec, Axis, CatalogChange, Declared, Error, ErrorKind, Index, Intent, Result,
    TxnId,
};
use saltpan_runtime::fake::SeededRng;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Node, operator};
use crate::health::eventually;
use crate::{Promise, Violation};

const NAME: &str = "unsaved";
const RANKS: usize = 4;
/// After these rows comes one more, with two counters: of the ranks' steps, and of an outsider's commits.
const ROWS: usize = 16;
const COLUMNS: usize = 1024;
const COMMIT_WITHIN: Duration = Duration::from_millis(9500);
/// A real team breaks sooner than this once a node is silent.
const STEP_WITHIN: Duration = Duration::from_secs(12);

/// A box of the array.
#[derive(Clone)]
struct Tile(Range<usize>, Range<usize>);

const WHOLE: Tile = Tile(0..ROWS + 1, 0..COLUMNS);
const COUNTERS: Tile = Tile(ROWS..ROWS + 1, 0..16);

impl Tile {
    fn index(&self) -> Index {
        Index([&self.0, &self.1].map(|it| Axis::range(it.start as i64, it.end as i64)).into())
    }

    fn offsets(&self) -> impl Iterator<Item = usize> {
        self.0.clone().flat_map(|row| self.1.clone().map(move |column| row * COLUMNS + column))
    }

    fn of(&self, field: &[u8]) -> Vec<u8> {
        self.offsets().map(|at| field[at]).collect()
    }
}

/// What one rank does in one step.
#[derive(Clone)]
struct Move {
    seen: Tile,
    own: Tile,
    updates: bool,
    /// Some of its own tile's bytes, from this packed offset on.
    written: (usize, Vec<u8>),
}

/// One step, and the field before it.
struct Step {
    before: Vec<u8>,
    moves: Vec<Move>,
}

#[derive(Default)]
struct Facts {
    steps: Vec<Arc<Step>>,
    /// The numbers of steps with which a commit has been asked for, and the greatest that has returned.
    offered: BTreeSet<u64>,
    saved: u64,
    /// The outside writer's counter, as of its last commit that has returned.
    outside_count: u64,
    violation: Option<Violation>,
    is_ending: bool,
    /// How many of the job and its outsiders have yet to end.
    running: usize,
}

#[derive(Clone)]
pub struct Job {
    cluster: Arc<Cluster>,
    array: ArrayId,
    facts: Arc<Mutex<Facts>>,
}

impl Job {
    pub async fn start(cluster: &Arc<Cluster>) -> Result<Self, Violation> {
        let spec = ArraySpec::of_bytes(NAME, &[ROWS as u64 + 1, COLUMNS as u64]);
        let created =
            cluster.on_any(&cluster.world.rng(), |node| crate::cluster::create(node, spec)).await;
        let Some(Ok(array)) = created else {
            return Promise::Progress.broken(format!("creating {NAME:?} gave {created:?}"));
        };
        let facts = Facts { offered: [0].into(), running: 3, ..Facts::default() };
        let job = Self { cluster: cluster.clone(), array, facts: Arc::new(facts.into()) };
        cluster.world.spawn(job.clone().repeat(0..1500, Self::attempt));
        cluster.world.spawn(job.clone().repeat(0..700, Self::read_outside));
        cluster.world.spawn(job.clone().repeat(0..3000, Self::write_outside));
        Ok(job)
    }

    /// Once the faults are over: the job must save again, and then leave nothing behind.
    pub async fn finish(self) -> Result<(), Violation> {
        let (rng, saved) = (self.cluster.world.rng(), self.facts.lock().saved);
        let holds = |holds: bool, complaint: &str| holds.then_some(()).ok_or(complaint.into());
        let went_on = eventually(Promise::Progress, async || {
            holds(self.facts.lock().saved > saved, "the job does not save")
        })
        .await;
        self.facts.lock().is_ending = true;
        self.facts.lock().violation.take().map_or(went_on.map(drop), Err)?;
        eventually(Promise::Progress, async || {
            holds(self.facts.lock().running == 0, "the job does not end")
        })
        .await?;
        eventually(Promise::Saved, async || {
            self.clone().read_outside().await.map_err(|it| it.to_string())
        })
        .await?;
        let delete = async |node: Node| {
            node.engine.catalog(&operator(), CatalogChange::Delete { name: NAME.into() }).await
        };
        let is_gone = async || match self.cluster.on_any(&rng, delete).await {
            Some(Ok(()) | Err(Error { kind: ErrorKind::NotFound, .. })) => Ok(()),
            other => Err(format!("deleting {NAME:?} gives {other:?}")),
        };
        eventually(Promise::Progress, is_gone).await?;
        self.facts.lock().violation.take().map_or(Ok(()), Err)
    }

    async fn repeat<F: Future<Output = Result<()>>>(
        self,
        rest_ms: Range<u64>,
        work: fn(Self) -> F,
    ) {
        let rng = self.cluster.world.rng();
        while !self.facts.lock().is_ending {
            if let Err(error) = work(self.clone()).await {
                tracing::debug!(target: "sim", "unsaved steps: {error}");
                self.count("calls failed");
            }
            sleep(rng.millis(rest_ms.clone()) + Duration::from_millis(1)).await;
        }
        self.facts.lock().running -= 1;
    }

    fn count(&self, what: &str) {
        self.cluster.history().count(format!("unsaved steps: {what}"), 1);
    }

    fn expect(&self, holds: bool, promise: Promise, detail: impl FnOnce() -> String) {
        if !holds {
            self.facts.lock().violation.get_or_insert(Violation { promise, detail: detail() });
        }
    }

    /// The step with this number, which is drawn when it is first asked for.
    fn step(&self, number: u64) -> Arc<Step> {
        let (steps, rng) = (&mut self.facts.lock().steps, self.cluster.world.rng());
        while steps.len() as u64 <= number {
            let mut before = steps.last().map_or(vec![0; ROWS * COLUMNS], |it| it.before.clone());
            for Move { own, written: (start, bytes), .. } in
                steps.last().iter().flat_map(|it| &it.moves)
            {
                own.offsets().skip(*start).zip(bytes).for_each(|(at, &byte)| before[at] = byte);
            }
            let by_rows = steps.len() % 7 < 4;
            let moves = (0..RANKS).map(|rank| draw_move(&rng, rank, by_rows)).collect();
            steps.push(Step { before, moves }.into());
        }
        steps[number as usize].clone()
    }

    fn any_node(&self) -> Result<Node> {
        let mut nodes = self.cluster.running();
        nodes.retain(|node| node.number < self.cluster.scenario.storing());
        self.cluster.world.rng().pick(&nodes).cloned().ok_or(Error::unavailable("no node runs"))
    }

    async fn begin(
        &self,
        node: &Node,
        batch: Option<TxnId>,
        intents: Vec<Intent>,
    ) -> Result<Transaction> {
        let ranges =
            intents.into_iter().map(|intent| Declared { array: self.array, intent }).collect();
        let owner = LockOwner { pid: 1, thread: node.engine.host().random() };
        let request = BeginRequest {
            user: operator(),
            owner,
            ranges,
            at: None,
            batch,
            may_defer_lock: false,
        };
        node.engine.begin(request).await
    }

    /// Reads the whole array as it is saved. Gives its number of steps.
    async fn read_saved(self, node: Node, batch: Option<TxnId>, least: (u64, u64)) -> Result<u64> {
        let bytes =
            read(&self.begin(&node, batch, vec![Intent::Read(WHOLE.index())]).await?, 0).await?;
        let (field, counters) = bytes.split_at(ROWS * COLUMNS);
        let (count, outside_count) = parse(counters);
        let steps = count / RANKS as u64;
        let is_saved = count % RANKS as u64 == 0 && self.facts.lock().offered.contains(&steps);
        let is_whole = is_saved && field == self.step(steps).before;
        self.expect(is_whole, Promise::Visible, || {
            format!("a reader saw {count} ranks' steps, which no save had")
        });
        self.expect(steps >= least.0, Promise::Saved, || {
            format!("a reader saw {steps} steps after {least:?}")
        });
        self.expect(outside_count >= least.1, Promise::Serialized, || {
            "a save has undone an outsider's commit".into()
        });
        Ok(steps)
    }

    fn confirmed(&self) -> (u64, u64) {
        let facts = self.facts.lock();
        (facts.saved, facts.outside_count)
    }

    async fn read_outside(self) -> Result<()> {
        let node = self.any_node()?;
        on(&node, self.clone().read_saved(node.clone(), None, self.confirmed())).await?;
        self.count("reads outside");
        Ok(())
    }

    async fn write_outside(self) -> Result<()> {
        let node = self.any_node()?;
        let (_, outside_count) = on(&node, self.clone().count_up(node.clone(), None)).await?;
        let known = &mut self.facts.lock().outside_count;
        *known = outside_count.max(*known);
        Ok(())
    }

    /// Adds to the ranks' counter in a step, and else to the outsider's. It writes both.
    async fn count_up(self, node: Node, step: Option<TxnId>) -> Result<(u64, u64)> {
        let txn = self.begin(&node, step, vec![Intent::Update(COUNTERS.index())]).await?;
        let (inside, outside) = parse(&read(&txn, 0).await?);
        let (inside, outside) =
            (inside + u64::from(step.is_some()), outside + u64::from(step.is_none()));
        txn.write(0, &[(0, &inside.to_le_bytes()), (8, &outside.to_le_bytes())]).await?;
        txn.commit(COMMIT_WITHIN).await.map(|_| (inside, outside))
    }

    /// From one save to the next.
    async fn attempt(self) -> Result<()> {
        let (rng, confirmed) = (self.cluster.world.rng(), self.confirmed());
        let hosts = Result::<Vec<_>>::from_iter((0..RANKS).map(|_| self.any_node()))?;
        let (first, owner) =
            (hosts[0].clone(), LockOwner { pid: 1, thread: hosts[0].engine.host().random() });
        let batch = Arc::new(
            on(&hosts[0], async move { first.engine.begin_batch(&operator(), owner).await })
                .await?,
        );
        let start =
            on(&hosts[0], self.clone().read_saved(hosts[0].clone(), Some(batch.id()), confirmed))
                .await?;
        let mut nodes = hosts.clone();
        nodes.sort_by_key(|it| it.number);
        nodes.dedup_by_key(|it| it.number);
        let open =
            |node: &Node| Arc::new(node.engine.open_unsaved_steps(0, batch.id(), batch.version()));
        let all = Closing(nodes.iter().map(open).collect());
        let (count, is_foreseen) = (2 + rng.index(8) as u64, rng.percent(70));
        for number in 0..count {
            let limit_bytes = if rng.percent(70) { 1 << 20 } else { rng.index(8 << 10) as u64 };
            nodes[rng.index(nodes.len())].engine.limit_unsaved_bytes(limit_bytes);
            let take = |(rank, node): (usize, &Node)| {
                let (job, step) = (self.clone(), (batch.id().unsaved_step(number), start + number));
                on(node, job.take_step(node.clone(), step, rank))
            };
            try_join_all(hosts.iter().enumerate().map(take)).await?;
            let mut news = StepNews::default();
            all.0.iter().try_for_each(|it| it.end_step(number).map(|it| news.merge(it)))?;
            let first = nodes.iter().position(|it| it.number == hosts[0].number).unwrap_or(0);
            let first = all.0[first].clone();
            news.version =
                on(&hosts[0], async move { first.fix_next_version(&operator()).await }).await?;
            all.0
                .iter()
                .try_for_each(|it| it.begin_step(&news, is_foreseen && number + 2 == count))?;
            self.count("taken");
            sleep(rng.millis(0..300)).await;
        }
        let save = |(node, steps): (&Node, &Arc<UnsavedSteps>)| {
            let steps = steps.clone();
            on(node, async move { steps.save(&operator(), 1).await })
        };
        try_join_all(nodes.iter().zip(&all.0).map(save)).await?;
        self.facts.lock().offered.insert(start + count);
        on(&hosts[0], async move { batch.commit(COMMIT_WITHIN).await }).await?;
        self.facts.lock().saved = start + count;
        self.count("saves");
        Ok(())
    }

    async fn take_step(self, node: Node, (id, number): (TxnId, u64), rank: usize) -> Result<()> {
        let step = self.step(number);
        let Move { seen, own, updates, written: (start, bytes) } = &step.moves[rank];
        let writes =
            if *updates { Intent::Update(own.index()) } else { Intent::Write(own.index()) };
        let txn = self.begin(&node, Some(id), vec![Intent::Read(seen.index()), writes]).await?;
        for (range, tile) in [seen, own].into_iter().enumerate().take(1 + usize::from(*updates)) {
            let is_right = read(&txn, range).await? == tile.of(&step.before);
            self.expect(is_right, Promise::Visible, || {
                format!("rank {rank} read other bytes in step {number}")
            });
        }
        txn.write(1, &[(*start as u64, bytes)]).await?;
        txn.commit(COMMIT_WITHIN).await?;
        let (count, _) = self.clone().count_up(node, Some(id)).await?;
        let is_in_turn = (count - 1) / RANKS as u64 == number;
        self.expect(is_in_turn, Promise::Serialized, || {
            format!("rank {rank} counted {count} in step {number}")
        });
        Ok(())
    }
}

/// Ends an attempt's calls, as a broken team does.
struct Closing(Vec<Arc<UnsavedSteps>>);

impl Drop for Closing {
    fn drop(&mut self) {
        self.0.iter().for_each(|it| it.close());
    }
}

/// Runs a call on a node, which may die or be frozen.
fn on<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    node: &Node,
    call: F,
) -> impl Future<Output = Result<T>> + use<T, F> {
    let late = || Err(Error::unavailable("the call took too long"));
    let answer = node
        .host
        .clone()
        .run(async move { timeout(STEP_WITHIN, call).await.unwrap_or_else(|_| late()) });
    async move { timeout(STEP_WITHIN, answer).await.ok().flatten().unwrap_or_else(late) }
}

async fn read(txn: &Transaction, range: usize) -> Result<Vec<u8>> {
    let plan = txn.plan(range, 0..txn.ranges()[range].selection.len()).await?;
    let mut bytes = vec![0xa5; plan.len() as usize];
    txn.read(&plan, &mut bytes, Urgency::Demand).await.map(|()| bytes)
}

fn parse(counters: &[u8]) -> (u64, u64) {
    let word = |at: usize| u64::from_le_bytes(std::array::from_fn(|byte| counters[at + byte]));
    (word(0), word(8))
}

fn draw_move(rng: &SeededRng, rank: usize, by_rows: bool) -> Move {
    let share = |length: usize| length * rank / RANKS..length * (rank + 1) / RANKS;
    let own = if by_rows { Tile(share(ROWS), 0..COLUMNS) } else { Tile(0..ROWS, share(COLUMNS)) };
    let stretch = |length: usize| {
        let start = rng.index(length);
        if rng.percent(50) { 0..length } else { start..start + 1 + rng.index(length - start) }
    };
    let written = stretch(own.offsets().count());
    let bytes = crate::script::draw_bytes(rng, written.len());
    Move {
        seen: Tile(stretch(ROWS), stretch(COLUMNS)),
        own,
        updates: rng.percent(50),
        written: (written.start, bytes.to_vec()),
    }
}
