//! Asks for outcomes, from any node: of transactions whose programs never heard, of those that are
//! still open, and again of those that are long settled.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use saltpan_proto::directory::{Applied, Command, Commit};
use saltpan_proto::{Committed, Error, ErrorKind, Outcome, Reason, TxnId};
use saltpan_runtime::fake::SeededRng;
use tokio::time::sleep;

use crate::arrays::{Purpose, Tile};
use crate::cluster::{Cluster, Node, operator};
use crate::history::Txn;

pub async fn run(cluster: Arc<Cluster>) {
    let rng = cluster.world.rng();
    loop {
        sleep(rng.millis(1..1000)).await;
        let mut chosen = in_doubt(&cluster);
        let count = cluster.history().transactions.len();
        if count > 0 && !cluster.is_winding_down() {
            chosen.extend([rng.index(count), count - 1 - rng.index(count.min(4))]);
        }
        chosen.retain(|&index| !is_open_pulse(&cluster.history().transactions[index]));
        join_all(chosen.into_iter().map(|index| ask(&cluster, &rng, index))).await;
    }
}

/// Asking would refuse it, and the stall that a pulse measures would be of the arbiter's making.
fn is_open_pulse(txn: &Txn) -> bool {
    !txn.is_over && txn.is_pulse()
}

pub fn in_doubt(cluster: &Cluster) -> Vec<usize> {
    let history = cluster.history();
    (0..history.transactions.len())
        .filter(|&index| history.transactions[index].is_in_doubt())
        .collect()
}

pub async fn ask(cluster: &Cluster, rng: &SeededRng, index: usize) {
    let Some(id) = cluster.history().transactions[index].writer_id() else { return };
    let question = async move |node: Node| {
        let predates_rebuild =
            || node.control.last_rebuild().is_some_and(|it| id.incarnation < it.0);
        match node.engine.outcome(&operator(), id).await {
            // The checker holds it to all that a refusal promises.
            Err(Error { kind: ErrorKind::NotFound, reason: None, .. }) if predates_rebuild() => {
                Ok(Outcome::Refused)
            }
            outcome => outcome,
        }
    };
    let outcome = match cluster.on_any(rng, question).await {
        Some(Ok(outcome)) => outcome,
        Some(Err(Error { kind: ErrorKind::Unavailable, reason: None, .. })) | None => return,
        // Until the operator has settled what a rebuild left in doubt.
        Some(Err(Error { reason: Some(Reason::InDoubt), .. })) => return,
        Some(Err(Error { kind: ErrorKind::OutcomeUnknown(_), .. }))
            if cluster.scenario.has_histories =>
        {
            return;
        }
        Some(Err(error)) => panic!("the outcome of {id} is kept for a day, yet: {error}"),
    };
    tracing::debug!(target: "sim", "the outcome of {id} is {outcome:?}");
    let now = cluster.moment();
    cluster.history().transactions[index].outcomes.push((now, outcome));
    if outcome == Outcome::Committed && cluster.history().transactions[index].is_in_doubt() {
        let landed = cluster.on_any(rng, |node| find_landing(node, id)).await.flatten();
        let txn = &mut cluster.history().transactions[index];
        let landed = landed.map(|landed| with_each_append(txn, landed));
        txn.landed = txn.landed.take().or(landed);
    }
}

/// Of a transaction that was staged, the directory keeps only the place of its first append. The
/// others must follow it, which the checker holds the array's bytes to.
fn with_each_append(txn: &Txn, mut landed: Committed) -> Committed {
    if let [mut next] = landed.appended_at[..]
        && !txn.tiles.is_empty()
    {
        let appends = txn.tiles.iter().filter(|tile| tile.purpose == Purpose::Append);
        let place = |tile: &Tile| {
            next += tile.rows.stop as u64;
            next - tile.rows.stop as u64
        };
        landed.appended_at = appends.map(place).collect();
    }
    landed
}

/// Sending a record that has landed again only fetches its result. The checker takes that as a
/// claim, to be borne out by every read, so a wrong one can fail a run but cannot pass it.
async fn find_landing(node: Node, txn: TxnId) -> Option<Committed> {
    let repeat = Commit {
        txn,
        user: operator(),
        writes: Vec::new(),
        series: Vec::new(),
        incarnations: Vec::new(),
        lengths: Vec::new(),
    };
    match node.control.submit(Command::Commit(repeat), Duration::from_secs(8)).await {
        Ok(Ok(Applied::Committed(committed))) => Some(committed),
        _ => None,
    }
}
