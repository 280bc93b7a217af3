//! Programs that clone an array while others write it, and then write, clone and read their clone.
//!
//! A clone begins as a recorded read of its source, which the checker judges. From then on only its
//! program writes it, so that program knows every byte.

use std::sync::Arc;

use saltpan_engine::{BeginRequest, Transaction, Urgency};
use saltpan_proto::directory::LockOwner;
use saltpan_proto::{
    ArrayId, ArrayListing, ArraySpec, CatalogChange, Declared, Error, ErrorKind, Result, Version,
};
use saltpan_runtime::fake::SeededRng;
use tokio::time::sleep;

use super::{COMMIT_WITHIN, Program, len_of};
use crate::arrays::{Array, Purpose, Slice, Tile};
use crate::cluster::{Cluster, Node, operator};
use crate::health::eventually;
use crate::history::{Excuse, KnownClone, Step};
use crate::script::{Action, draw_bytes};
use crate::{Promise, Violation};

const GROUP: &str = "clones";
/// So many are left for the end, when they must outlive their sources.
const MOST_KEPT: usize = 12;

impl Program {
    pub(super) async fn make_clones(self) {
        let _running = self.cluster.history().cloners.clone();
        while !self.cluster.is_winding_down() {
            sleep(self.rng.millis(1..4000)).await;
            if let Err(error) = self.live_with_a_clone().await {
                self.cluster.history().count("clones: calls failed", 1);
                tracing::debug!(target: "sim", "a clone was given up: {error}");
            }
        }
    }

    async fn live_with_a_clone(&self) -> Result<()> {
        let like = [Array::Field, Array::Field, Array::Bytes, Array::Log][self.rng.index(4)];
        let mut clone = self.clone_original(like).await?;
        for _ in 0..self.rng.index(6) {
            sleep(self.rng.millis(1..5000)).await;
            if self.cluster.is_winding_down() {
                break;
            } else if self.rng.percent(25) {
                let txn = begin(&self.node, &clone, Slice::ALL, Slice::ALL, Purpose::Read).await?;
                let next = self.share((clone.id, txn.version()), like, clone.bytes).await?;
                delete(&self.node, std::mem::replace(&mut clone.name, next.name)).await?;
                (clone.id, clone.bytes) = (next.id, next.bytes);
                self.cluster.history().count("clones: of clones", 1);
            } else if self.rng.percent(60) && !clone.bytes.is_empty() {
                self.write_clone(&mut clone).await?;
            }
            check(&self.cluster, &self.node, &clone).await?;
        }
        let kept = &mut self.cluster.history().clones;
        let dropped = (kept.len() == MOST_KEPT).then(|| kept.remove(self.rng.index(MOST_KEPT)));
        kept.push(clone);
        if let Some(dropped) = dropped {
            let node = self.node.clone();
            self.node.engine.host().spawn(async move { drop(delete(&node, dropped.name).await) });
        }
        Ok(())
    }

    async fn clone_original(&self, like: Array) -> Result<KnownClone> {
        let whole = Tile::of_rows(like, Purpose::Read, Slice::ALL);
        let (record, txn) = self.begin(vec![whole], None).await?;
        self.act(&record, &txn, Action::ReadAll(0)).await?;
        let bytes = match self.cluster.history().transactions[record.index].steps.last() {
            Some(Step::Read { result: Ok(seen), .. }) => seen.bytes.clone(),
            _ => unreachable!("the read has succeeded"),
        };
        // Now and then the source is overwritten first.
        sleep(self.rng.millis(0..[1, 2000][self.rng.index(2)])).await;
        self.share((txn.ranges()[0].array.id, txn.version()), like, bytes).await
    }

    async fn share(
        &self,
        (source, version): (ArrayId, Version),
        like: Array,
        bytes: Vec<u8>,
    ) -> Result<KnownClone> {
        let name = format!("{GROUP}/{}", self.cluster.moment().order);
        let mut spec = ArraySpec { name: name.clone(), ..like.spec(0) };
        spec.shape[0] = (bytes.len() / like.row_bytes()) as u64;
        self.node.engine.catalog(&operator(), CatalogChange::Create { spec, mode: 0o600 }).await?;
        let id = self.node.engine.array(&name).await?.id;
        // In two parts, as a large map is.
        let (cut, len) = (self.rng.index(bytes.len() + 1) as u64, bytes.len() as u64);
        let cut = if self.rng.percent(30) { cut } else { len };
        for bytes in [0..cut, cut..len].into_iter().filter(|it| !it.is_empty()) {
            let change = CatalogChange::Reflink { source, version, name: name.clone(), bytes };
            self.node.engine.catalog(&operator(), change).await?;
        }
        self.cluster.history().count("clones: made", 1);
        Ok(KnownClone { name, id, like, bytes })
    }

    async fn write_clone(&self, clone: &mut KnownClone) -> Result<()> {
        let lengths = [clone.bytes.len() / clone.like.row_bytes(), clone.like.geometry().1];
        let [rows, columns] = lengths.map(|length| {
            let start = self.rng.index(length);
            Slice::of(start..start + 1 + self.rng.index(length - start))
        });
        let txn = begin(&self.node, clone, rows, columns, Purpose::Write).await?;
        let mut new = draw_bytes(&self.rng, len_of(&txn, 0));
        txn.write(0, &[(0, &new[..])]).await?;
        txn.commit_revised(None, COMMIT_WITHIN).await?;
        let tile = Tile { array: clone.like, purpose: Purpose::Write, rows, columns };
        for run in tile.runs(clone.bytes.len()) {
            clone.bytes[run.clone()].copy_from_slice(&new.split_to(run.len()));
        }
        self.cluster.history().count("clones: written", 1);
        Ok(())
    }
}

async fn begin(
    node: &Node,
    clone: &KnownClone,
    rows: Slice,
    columns: Slice,
    purpose: Purpose,
) -> Result<Transaction> {
    let intent = Tile { array: clone.like, purpose, rows, columns }.intent();
    let (owner, ranges) =
        (LockOwner { pid: 2, thread: clone.id.0 }, vec![Declared { array: clone.id, intent }]);
    let (user, at, batch) = (operator(), None, None);
    node.engine.begin(BeginRequest { user, owner, ranges, at, batch, may_defer_lock: false }).await
}

/// Reads a clone whole. Wrong bytes go into the history.
async fn check(cluster: &Cluster, node: &Node, clone: &KnownClone) -> Result<()> {
    let txn = begin(node, clone, Slice::ALL, Slice::ALL, Purpose::Read).await?;
    let mut seen = vec![0xa5; len_of(&txn, 0)];
    let plan = txn.plan(0, 0..seen.len() as u64).await?;
    txn.read(&plan, &mut seen, Urgency::Demand).await?;
    let mut history = cluster.history();
    history.count("clones: read", 1);
    if seen != clone.bytes {
        let at = seen.iter().zip(&clone.bytes).position(|(seen, due)| seen != due);
        let KnownClone { name, like, .. } = clone;
        history
            .wrong_clones
            .push(format!("{name}, a clone of {like:?}, is wrong from byte {at:?}"));
    }
    Ok(())
}

async fn delete(node: &Node, name: String) -> Result<()> {
    match node.engine.catalog(&operator(), CatalogChange::Delete { name }).await {
        Err(Error { kind: ErrorKind::NotFound, .. }) => Ok(()),
        result => result,
    }
}

/// Reads the clones whose bytes are known. Only a ruin may have lost any, and then that clone is forgotten.
pub async fn check_kept(cluster: &Arc<Cluster>, rng: &SeededRng) -> Result<(), Violation> {
    let is_ruined = cluster.history().disturbances.iter().any(|it| it.kind == Excuse::Ruin);
    let kept = std::mem::take(&mut cluster.history().clones);
    for clone in kept {
        let look = async || {
            let (shared, known) = (cluster.clone(), clone.clone());
            let read = async move |node: Node| check(&shared, &node, &known).await;
            match cluster.on_one_of(0..cluster.scenario.storing(), rng, read).await {
                Some(Ok(())) => {
                    cluster.history().clones.push(clone.clone());
                    Ok(())
                }
                Some(Err(Error { kind: ErrorKind::RangeLost(_), .. })) if is_ruined => Ok(()),
                other => Err(format!("reading {} gives {other:?}", clone.name)),
            }
        };
        eventually(Promise::Saved, look).await?;
    }
    Ok(())
}

/// Deletes all but the clones whose bytes are known.
pub async fn delete_unknown(cluster: &Arc<Cluster>, rng: &SeededRng) -> Result<(), Violation> {
    let look = async || {
        let shared = cluster.clone();
        let tidy = async move |node: Node| {
            let listing = ArrayListing { prefix: GROUP.into(), ..ArrayListing::default() };
            let page = node.engine.arrays(listing).await?;
            for array in page.items {
                if shared.history().clones.iter().all(|it| it.id != array.id) {
                    delete(&node, array.spec.name).await?;
                }
            }
            Ok::<_, Error>(page.is_last)
        };
        match cluster.on_any(rng, tidy).await {
            Some(Ok(true)) => Ok(()),
            other => Err(format!("deleting clones gives {other:?}")),
        }
    };
    eventually(Promise::Progress, look).await.map(drop)
}

/// Waits for the programs, whose last clone would otherwise come after the others have been deleted.
pub async fn finish(cluster: &Arc<Cluster>, rng: &SeededRng) -> Result<(), Violation> {
    let look = async || match Arc::strong_count(&cluster.history().cloners) {
        1 => Ok(()),
        count => Err(format!("{} programs still use their clones", count - 1)),
    };
    eventually(Promise::Progress, look).await?;
    check_kept(cluster, rng).await?;
    delete_unknown(cluster, rng).await
}
