//! Programs that outlive their node's process, and return to the next for a version or a batch.

use std::sync::Arc;
use std::time::Duration;

use saltpan_engine::BeginRequest;
use saltpan_proto::{Declared, Result, TxnId, Version};
use tokio::time::sleep;

use super::{OpenBatch, Program, Record};
use crate::arrays::{Array, Purpose, Slice, Tile};
use crate::cluster::{Cluster, operator};
use crate::script::{Action, Script};

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Starts a reader and an opener of batches on each machine, if the scenario has such programs.
pub fn start(cluster: &Arc<Cluster>) {
    for number in (0..cluster.scenario.storing()).filter(|_| cluster.scenario.has_survivors) {
        let survivor = Survivor { cluster: cluster.clone(), number };
        let reader = survivor.clone();
        cluster.world.spawn(async move { while reader.read().await.is_some() {} });
        cluster.world.spawn(async move { while survivor.publish().await.is_some() {} });
    }
}

#[derive(Clone)]
struct Survivor {
    cluster: Arc<Cluster>,
    number: usize,
}

impl Survivor {
    /// Holds a version for a while, and reads it at the next process if this one dies meanwhile.
    async fn read(&self) -> Option<()> {
        let program = self.await_node().await?;
        let array = Array::ALL[program.rng.index(Array::ALL.len())];
        let tile = Tile::of_rows(array, Purpose::Read, Slice::ALL);
        let record = Arc::new(Record::open(&self.cluster, self.number, vec![tile], None, None));
        let array = self.cluster.arrays.borrow().as_ref()?[array as usize];
        let (owner, ranges) = (record.owner(), vec![Declared { array, intent: tile.intent() }]);
        let request = BeginRequest {
            user: operator(),
            owner,
            ranges,
            at: None,
            batch: None,
            may_defer_lock: false,
        };
        let (first, own) = (request.clone(), record.clone());
        let hold = move |program: Program| async move {
            let _txn = own.note_begun(program.node.engine.begin(first).await)?;
            sleep(program.rng.millis(1000..10_000)).await;
            Ok(())
        };
        let Some((id, version)) = left_open(program, hold, &record).await else { return Some(()) };
        let read = move |program: Program| async move {
            let request = BeginRequest { at: Some(version), ..request };
            let txn = program.node.engine.read_again(id, request).await;
            program.count_return("reader", &txn);
            program.act(&record, &txn?, Action::ReadAll(0)).await
        };
        attempt(self.await_node().await?, read).await;
        Some(())
    }

    /// Holds a batch with a part for a while. The next process adds another and commits, if this one dies.
    async fn publish(&self) -> Option<()> {
        let program = self.await_node().await?;
        let record = Arc::new(Record::open(&self.cluster, self.number, Vec::new(), None, None));
        let (place, own) = (record.index, record.clone());
        let hold = move |program: Program| async move {
            let txn =
                own.note_begun(program.node.engine.begin_batch(&operator(), own.owner()).await)?;
            let program =
                program.add_part(OpenBatch { place, id: txn.id(), version: txn.version() }).await;
            sleep(program.rng.millis(1000..4000)).await;
            program.commit(&own, &txn).await
        };
        let Some((id, version)) = left_open(program, hold, &record).await else { return Some(()) };
        let end = move |program: Program| async move {
            let txn = program.node.engine.adopt_batch(id, &operator(), record.owner()).await;
            program.count_return("batch", &txn);
            let txn = txn?;
            let program = program.add_part(OpenBatch { place, id, version }).await;
            let committed = program.commit(&record, &txn).await;
            program.count_return("commit", &committed);
            committed
        };
        attempt(self.await_node().await?, end).await;
        Some(())
    }

    /// A program at the machine's process, once it has one. Nothing once the run is winding down.
    async fn await_node(&self) -> Option<Program> {
        loop {
            sleep(LOOK_EVERY).await;
            if self.cluster.is_winding_down() {
                return None;
            } else if let Some(node) =
                self.cluster.running().into_iter().find(|it| it.number == self.number)
            {
                return Some(Program::new(self.cluster.clone(), node));
            }
        }
    }
}

impl Program {
    /// Runs a part, unless its locks take long. The batch must end before the run does.
    async fn add_part(self, batch: OpenBatch) -> Self {
        let program = Self { batch: Some(batch), ..self };
        let part = program.perform(Script::draw(&program.rng));
        let _ = tokio::time::timeout(Duration::from_secs(3), part).await;
        program
    }

    fn count_return<T>(&self, what: &str, result: &Result<T>) {
        let how = if result.is_ok() { "succeeded" } else { "failed" };
        self.cluster.history().count(format!("after a restart: {what} {how}"), 1);
    }
}

/// Does some work in a program's node. Says whether its process lived to the end of that.
async fn attempt<F>(program: Program, work: impl FnOnce(Program) -> F) -> bool
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    program.node.host.clone().run(work(program)).await.is_some()
}

/// The record's transaction, if the process died while `work` had it open.
async fn left_open<F>(
    program: Program,
    work: impl FnOnce(Program) -> F,
    record: &Record,
) -> Option<(TxnId, Version)>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let has_lived = attempt(program, work).await;
    let txn = &record.cluster.history().transactions[record.index];
    let begun = txn.begun().filter(|_| !has_lived && txn.commit_called.is_none())?;
    Some((begun.id, begun.version))
}
