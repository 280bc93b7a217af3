//! The programs on a node, which act out scripts and record every call.

pub mod clones;
mod steps;
pub mod survivors;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use saltpan_engine::{BeginRequest, Transaction, Urgency};
use saltpan_proto::directory::LockOwner;
use saltpan_proto::{ArrayListing, CatalogChange, Declared, Error, Result, TxnId, Version};
use saltpan_runtime::fake::SeededRng;
use tokio::time::{sleep, timeout};

use crate::arrays::{Array, Purpose, Slice, Tile};
use crate::cluster::{Cluster, Node, operator};
use crate::history::{Begun, Moment, Seen, Step, Txn};
use crate::protection;
use crate::revisions;
use crate::script::{Action, Ending, Script, draw_bytes, draw_part};

/// What a node allows an end call, so as to answer its program within ten seconds.
const COMMIT_WITHIN: Duration = Duration::from_millis(9500);
const PULSE_REST_MS: Range<u64> = 300..1200;
const SWEEP_EVERY_MS: u64 = 1500;
/// How many slabs the field is cut into for sweeps.
const SLABS: usize = 8;
/// How many ranks share a slab, where a scenario has ranks.
const RANKS: usize = 10;

#[derive(Clone, Copy)]
enum Role {
    /// Only writes a row of its own, so it waits for nothing but the pool itself.
    Pulse,
    /// Draws its transactions at random.
    Competitor,
}

pub async fn start_all(cluster: Arc<Cluster>, node: Node) {
    if node.number >= cluster.scenario.storing() {
        return;
    }
    let _ = cluster.arrays.subscribe().wait_for(Option::is_some).await;
    if cluster.scenario.has_steps && node.number < SLABS {
        node.engine.host().spawn(Program::new(cluster.clone(), node.clone()).take_steps());
        if cluster.scenario.has_halos {
            node.engine.host().spawn(Program::new(cluster.clone(), node.clone()).read_halos());
        }
    } else if cluster.scenario.has_sweeps && node.number < SLABS {
        let ranks =
            if cluster.scenario.has_ranks { (0..RANKS).map(Some).collect() } else { vec![None] };
        for rank in ranks {
            node.engine.host().spawn(Program::new(cluster.clone(), node.clone()).sweep(rank));
        }
    }
    if !cluster.scenario.competes(node.number) {
        return Program::new(cluster, node).run(Role::Pulse).await;
    }
    let others = std::iter::repeat_n(Role::Competitor, cluster.scenario.programs_per_node);
    for role in std::iter::once(Role::Pulse).chain(others) {
        node.engine.host().spawn(Program::new(cluster.clone(), node.clone()).run(role));
    }
    if cluster.scenario.has_archives {
        node.engine
            .host()
            .spawn(crate::archives::archive_shared_arrays(cluster.clone(), node.clone()));
    }
    if cluster.scenario.has_rarities {
        node.engine.host().spawn(Program::new(cluster.clone(), node.clone()).keep_snapshots());
    }
    if cluster.scenario.clones_arrays {
        node.engine.host().spawn(Program::new(cluster.clone(), node.clone()).make_clones());
    }
    if cluster.scenario.bloats_log {
        bloat_log(&cluster, &node).await;
    }
}

async fn bloat_log(cluster: &Cluster, node: &Node) {
    while !cluster.is_winding_down() {
        let attrs = format!("{{{}}}", " ".repeat(200_000));
        let change = CatalogChange::SetAttrs { name: Array::Pulse.name(), attrs, replacing: None };
        let _ = node.engine.catalog(&operator(), change).await;
        sleep(Duration::from_millis(node.engine.host().random() % 6000)).await;
    }
}

pub struct Program {
    cluster: Arc<Cluster>,
    node: Node,
    rng: SeededRng,
    /// The batch of which its transactions are parts.
    batch: Option<OpenBatch>,
}

#[derive(Clone, Copy)]
struct OpenBatch {
    /// In the history.
    place: usize,
    id: TxnId,
    version: Version,
}

impl Program {
    pub fn new(cluster: Arc<Cluster>, node: Node) -> Self {
        Self { rng: cluster.world.rng(), cluster, node, batch: None }
    }

    async fn run(self, role: Role) {
        let own_row = Slice::of(self.node.number..self.node.number + 1);
        let pulse = Tile::of_rows(Array::Pulse, Purpose::Write, own_row);
        if let spacing @ 2.. = self.cluster.scenario.pulse_spacing()
            && let Role::Pulse = role
        {
            sleep(self.rng.millis(0..PULSE_REST_MS.start) * spacing).await;
        }
        while !self.cluster.is_winding_down() {
            let (script, rest_ms) = match role {
                Role::Pulse => (Script::plain(pulse), PULSE_REST_MS),
                Role::Competitor => {
                    (Script::draw(&self.rng), self.cluster.scenario.rest_ms.clone())
                }
            };
            let may_batch = self.cluster.scenario.has_batches && matches!(role, Role::Competitor);
            let ended = match may_batch && self.rng.percent(40) {
                true => self.perform_batch(script.ending).await,
                false => self.perform(script).await,
            };
            let spacing = match (role, ended) {
                (Role::Pulse, Ok(())) => self.cluster.scenario.pulse_spacing(),
                _ => 1,
            };
            sleep(self.rng.millis(rest_ms) * spacing + Duration::from_millis(1)).await;
        }
    }

    /// Rewrites this node's slab of the field, or a rank's tile of it, whenever the other nodes rewrite theirs.
    async fn sweep(self, rank: Option<usize>) {
        let rows = Array::Field.geometry().0 / SLABS;
        let slab = Slice::of(self.node.number * rows..(self.node.number + 1) * rows);
        while self.await_sweep().await {
            let script = match rank.map(|rank| Slice::of(2 * rank..2 * rank + 2)) {
                Some(columns) => {
                    let tile =
                        Tile { array: Array::Field, purpose: Purpose::Write, rows: slab, columns };
                    Script::of_rank(vec![tile], &self.rng)
                }
                None => Script::sweep(slab, &self.rng),
            };
            let _ = self.perform(script).await;
        }
    }

    /// False if there is none to come.
    async fn await_sweep(&self) -> bool {
        let now_ms = self.cluster.world.now().as_millis() as u64;
        sleep(Duration::from_millis(SWEEP_EVERY_MS - now_ms % SWEEP_EVERY_MS)).await;
        !self.cluster.is_winding_down()
    }

    /// Names a snapshot of its own, reads it much later, and lets it go.
    async fn keep_snapshots(self) {
        let (engine, name) = (&self.node.engine, format!("of-node-{}", self.node.number));
        while !self.cluster.is_winding_down() {
            let array = Array::ALL[self.rng.index(Array::ALL.len())];
            let is_of_all = self.cluster.scenario.has_large_snapshots;
            let prefix = if is_of_all { String::new() } else { array.name() };
            let create = CatalogChange::CreateSnapshot { name: name.clone(), prefix };
            let _ = engine.catalog(&operator(), create).await;
            sleep(self.rng.millis(1..10_000)).await;
            let _ = self.read_snapshot(&name, array).await;
            let delete =
                CatalogChange::DeleteSnapshot { name: name.clone(), unchanged_since: None };
            let _ = engine.catalog(&operator(), delete).await;
        }
    }

    async fn read_snapshot(&self, name: &str, array: Array) -> Result<()> {
        let (snapshot, after) = (Some(name.into()), Some(array.name()[..1].into()));
        let listing = ArrayListing { snapshot, after, with_attrs: true, ..ArrayListing::default() };
        let page = self.node.engine.arrays(listing).await?;
        if page.items.iter().any(|kept| kept.spec.name == array.name()) {
            let whole = Tile::of_rows(array, Purpose::Read, Slice::ALL);
            let (record, txn) = self.begin(vec![whole], Some(page.stamp)).await?;
            self.act(&record, &txn, Action::ReadAll(0)).await?;
            self.cluster.history().count("snapshots read", 1);
        }
        Ok(())
    }

    pub async fn perform(&self, script: Script) -> Result<()> {
        let (record, txn) = self.begin(script.tiles.clone(), None).await?;
        for (pause, action) in script.actions {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            match action {
                Action::ReadAtSameVersion(range) => {
                    let (record, txn) =
                        self.begin(vec![script.tiles[range]], Some(txn.version())).await?;
                    self.read(&record, &txn, 0, 0..len_of(&txn, 0)).await?;
                }
                action => self.act(&record, &txn, action).await?,
            }
        }
        self.end(&record, &txn, script.ending).await?;
        let is_alive = matches!(script.ending, Ending::Commit | Ending::Abort);
        if let Some(pause) = script.lingers.filter(|_| is_alive) {
            sleep(pause).await;
            self.act(&record, &txn, Action::ReadAll(self.rng.index(script.tiles.len()))).await?;
        }
        Ok(())
    }

    /// Has rounds of parts run on any nodes. Now and then it ends without waiting for them.
    async fn perform_batch(&self, ending: Ending) -> Result<()> {
        let record = Record::open(&self.cluster, self.node.number, Vec::new(), None, None);
        let txn =
            record.note_begun(self.node.engine.begin_batch(&operator(), record.owner()).await)?;
        let batch = Some(OpenBatch { place: record.index, id: txn.id(), version: txn.version() });
        let run_part = || {
            let (script, cluster) = (Script::draw(&self.rng), self.cluster.clone());
            let part =
                async move |node| Self { batch, ..Self::new(cluster, node) }.perform(script).await;
            self.cluster.on_one_of(0..self.cluster.scenario.storing(), &self.rng, part)
        };
        for _ in 0..=self.rng.index(2) {
            let round = join_all((0..=self.rng.index(3)).map(|_| run_part()));
            let patience_ms = if self.rng.percent(15) { 0..100 } else { 0..8000 };
            let _ = timeout(self.rng.millis(patience_ms), round).await;
        }
        self.end(&record, &txn, ending).await
    }

    async fn end(&self, record: &Record, txn: &Transaction, ending: Ending) -> Result<()> {
        match ending {
            Ending::Commit => self.commit(record, txn).await?,
            Ending::Abort => txn.abort().await,
            Ending::Drop => {}
            Ending::DieCommitting(after) => {
                timeout(after, self.commit(record, txn)).await.unwrap_or(Ok(()))?;
            }
        }
        Ok(())
    }

    async fn begin(&self, tiles: Vec<Tile>, at: Option<Version>) -> Result<(Record, Transaction)> {
        let ids =
            self.cluster.arrays.borrow().clone().expect("programs start after the arrays are made");
        let declare =
            |tile: &Tile| Declared { array: ids[tile.array as usize], intent: tile.intent() };
        let ranges = tiles.iter().map(declare).collect();
        let batch = self.batch.filter(|_| at.is_none());
        let is_fixed = tiles.iter().all(|tile| tile.array != Array::Log);
        let record = Record::open(&self.cluster, self.node.number, tiles, at, batch);
        let may_defer_lock = is_fixed && record.index.is_multiple_of(2);
        let (owner, batch) = (record.owner(), batch.map(|batch| batch.id));
        let request = BeginRequest { user: operator(), owner, ranges, at, batch, may_defer_lock };
        let txn = record.note_begun(self.node.engine.begin(request).await)?;
        if self.cluster.scenario.has_revocations {
            crate::pins::check(&self.cluster, &self.node, &txn);
        }
        Ok((record, txn))
    }

    async fn act(&self, record: &Record, txn: &Transaction, action: Action) -> Result<()> {
        let (all, part) =
            (|range| 0..len_of(txn, range), |range| draw_part(&self.rng, len_of(txn, range)));
        match action {
            Action::ReadAll(range) | Action::ReadAtSameVersion(range) => {
                self.read(record, txn, range, all(range)).await
            }
            Action::ReadPart(range) => self.read(record, txn, range, part(range)).await,
            Action::WriteAll(range) => self.write(record, txn, range, vec![all(range)]).await,
            Action::WriteParts(range) => {
                let parts = (0..=self.rng.index(3)).map(|_| part(range)).collect();
                self.write(record, txn, range, parts).await
            }
            Action::Clear(range) => {
                txn.clear(range)?;
                record.note(|txn, _| txn.steps.push(Step::Clear { range }));
                Ok(())
            }
        }
    }

    async fn read(
        &self,
        record: &Record,
        txn: &Transaction,
        range: usize,
        bytes: Range<usize>,
    ) -> Result<()> {
        let urgency = if self.rng.percent(70) { Urgency::Demand } else { Urgency::Ahead };
        let reading = async {
            let plan = txn.plan(range, bytes.start as u64..bytes.end as u64).await?;
            // Not zeros, so that a byte which the read forgets to fill shows.
            let mut out = vec![0xa5; bytes.len()];
            txn.read(&plan, &mut out, urgency).await?;
            Ok(Seen { bytes: out, cache_key: plan.key() })
        };
        let result: Result<Seen> = reading.await;
        let error = result.as_ref().err().cloned();
        tracing::debug!(target: "sim", "{} read {bytes:?} of range {range}: {error:?}", txn.id());
        record.note(|txn, returned| txn.steps.push(Step::Read { range, bytes, returned, result }));
        error.map_or(Ok(()), Err)
    }

    async fn write(
        &self,
        record: &Record,
        txn: &Transaction,
        range: usize,
        parts: Vec<Range<usize>>,
    ) -> Result<()> {
        let parts: Vec<_> =
            parts.into_iter().map(|part| (part.start, draw_bytes(&self.rng, part.len()))).collect();
        let runs: Vec<_> =
            parts.iter().map(|(offset, bytes)| (*offset as u64, &bytes[..])).collect();
        txn.write(range, &runs).await?;
        let steps = parts.into_iter().map(|(offset, bytes)| Step::Write { range, offset, bytes });
        record.note(|txn, _| txn.steps.extend(steps));
        Ok(())
    }

    async fn commit(&self, record: &Record, txn: &Transaction) -> Result<()> {
        record.note(|txn, now| txn.commit_called = Some(now));
        if !txn.id().is_read_only() {
            self.cluster.committing.send_replace(Some(txn.id()));
        }
        let revision =
            revisions::of(record.index, &self.cluster.history().transactions[record.index]);
        let revision = revision.filter(|_| self.cluster.scenario.has_revisions);
        let stopped = protection::Stopped::now(&self.cluster);
        let result = txn.commit_revised(revision, COMMIT_WITHIN).await;
        tracing::debug!(target: "sim", "{} ended with {result:?}", txn.id());
        record.note(|txn, now| txn.commit_returned = Some((now, result.clone())));
        let (version, dead) = (result?.version, stopped.still(&self.cluster));
        protection::check(&self.cluster, txn, self.batch.map(|it| it.id), &dead);
        protection::check_batch(&self.cluster, &self.node, (txn.id(), version), &dead).await;
        Ok(())
    }
}

fn len_of(txn: &Transaction, range: usize) -> usize {
    txn.ranges()[range].selection.len() as usize
}

/// One transaction's place in the history. Dropping it, as a kill does too, marks it as over.
struct Record {
    cluster: Arc<Cluster>,
    index: usize,
}

impl Record {
    fn open(
        cluster: &Arc<Cluster>,
        node: usize,
        tiles: Vec<Tile>,
        at: Option<Version>,
        batch: Option<OpenBatch>,
    ) -> Self {
        let called = cluster.moment();
        let transactions = &mut cluster.history().transactions;
        transactions.push(Txn {
            node,
            tiles,
            at: at.or(batch.map(|batch| batch.version)),
            batch: batch.map(|batch| batch.place),
            called,
            begun: None,
            steps: Vec::new(),
            commit_called: None,
            commit_returned: None,
            is_over: false,
            outcomes: Vec::new(),
            landed: None,
        });
        Self { cluster: cluster.clone(), index: transactions.len() - 1 }
    }

    fn owner(&self) -> LockOwner {
        LockOwner { pid: 1, thread: self.index as u64 }
    }

    fn note_begun(&self, begun: Result<Transaction>) -> Result<Transaction> {
        let summary = begun.as_ref().map_err(Error::clone).map(|txn| Begun {
            id: txn.id(),
            version: txn.version(),
            write_version: txn.write_version(),
            is_lock_deferred: txn.is_lock_deferred(),
            lens: (0..txn.ranges().len()).map(|range| len_of(txn, range)).collect(),
        });
        self.note(|txn, now| {
            tracing::debug!(target: "sim", "begin {:?} gave {summary:?}", txn.tiles);
            txn.begun = Some((now, summary));
        });
        begun
    }

    fn note(&self, change: impl FnOnce(&mut Txn, Moment)) {
        let now = self.cluster.moment();
        change(&mut self.cluster.history().transactions[self.index], now);
    }
}

impl Drop for Record {
    fn drop(&mut self) {
        // The history is gone once the run has ended.
        if let Some(txn) = self.cluster.history().transactions.get_mut(self.index) {
            txn.is_over = true;
        }
    }
}
