//! What the operator says of lost and moved nodes, and the user's answer to that.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use saltpan_consensus::Freshness;
use saltpan_proto::directory::Query;
use saltpan_proto::recovery::{Accepted, Resume, Resumed};
use saltpan_proto::{CatalogChange, NodeId, Outcome, Reason};
use saltpan_runtime::fake::SeededRng;

use crate::cluster::{Cluster, Node, operator};

/// Declares lost those of the `faulty` nodes that the directory waits for. Each list is tried, since
/// one that names a node that answers is refused.
pub async fn resume_if_asked(cluster: &Cluster, rng: &SeededRng, faulty: &[usize]) {
    cluster.accepts_recoveries.store(true, Relaxed);
    let lists = std::iter::once(faulty).chain(faulty.chunks(1));
    for lost in lists {
        let lost = lost.iter().map(|&node| NodeId(node as u32));
        if resume(cluster, rng, Resume::without(lost)).await {
            return;
        }
    }
}

/// What `saltpan up` says. It moves only a directory of fewer than five voters.
pub async fn resume_whole_pool(cluster: &Cluster, rng: &SeededRng) {
    resume(cluster, rng, Resume::with_all_of(cluster.numbers().map(|it| NodeId(it as u32)))).await;
}

/// Whether the node's new address is known to have been recorded.
pub async fn move_node(cluster: &Cluster, rng: &SeededRng, node: usize, address: String) -> bool {
    let id = NodeId(node as u32);
    let record = async move |node: Node| node.engine.move_node(&operator(), id, address).await;
    let moved = cluster.on_any(rng, record).await;
    tracing::debug!(target: "sim", "`move-node {id}` gives {moved:?}");
    moved == Some(Ok(()))
}

/// Lets a rebuild go on without these nodes.
pub async fn accept_rebuild(cluster: &Cluster, rng: &SeededRng, destroyed: &[usize]) {
    let destroyed = destroyed.iter().map(|&node| NodeId(node as u32)).collect();
    let accept = async |node: Node| node.engine.accept_rebuild(&operator(), destroyed).await;
    let accepted = cluster.on_any(rng, accept).await;
    tracing::debug!(target: "sim", "`rebuild-directory --accept` gives {accepted:?}");
    if let Some(Ok(Accepted::Rebuilt)) = accepted {
        cluster.history().count("rebuilds by the operator's word", 1);
    }
}

/// Runs `saltpan doubts accept` whenever the user is stopped with cause. A pool that stops its user
/// without one makes no progress.
pub async fn accept_recoveries(cluster: Arc<Cluster>) {
    const LOOK_EVERY: Duration = Duration::from_millis(250);
    let rng = cluster.world.rng();
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let is_stopped = async |node: Node| {
            let query = Query::Accepted { uid: operator().uid };
            let answer = node.control.ask(query, Freshness::Newest, LOOK_EVERY * 4).await;
            answer.is_err_and(|error| error.reason == Some(Reason::InDoubt))
        };
        let is_due = || cluster.accepts_recoveries.load(Relaxed);
        if is_due() && cluster.on_any(&rng, is_stopped).await == Some(true) && is_due() {
            let change = CatalogChange::AcceptRecovery { is_for_everyone: false };
            let accept = async |node: Node| node.engine.catalog(&operator(), change).await;
            if cluster.on_any(&rng, accept).await == Some(Ok(())) {
                cluster.history().count("forced recoveries that were accepted", 1);
                crate::archives::note_recovery(&cluster);
            }
        }
    }
}

/// Keeps what a rebuild has left in doubt. Only the newest log is rebuilt, so none of it was refused.
pub async fn keep_doubts(cluster: &Cluster, rng: &SeededRng) {
    let doubts = cluster.on_any(rng, async |node| node.engine.doubts(0).await).await;
    for doubt in doubts.into_iter().flatten().flatten() {
        let change = CatalogChange::Settle { doubt: doubt.id, outcome: Outcome::Committed };
        let keep = async |node: Node| node.engine.catalog(&operator(), change).await;
        if cluster.on_any(rng, keep).await == Some(Ok(())) {
            cluster.history().count("changes in doubt that were kept", 1);
        }
    }
}

/// Whether the directory runs afterwards.
pub async fn resume(cluster: &Cluster, rng: &SeededRng, word: Resume) -> bool {
    let resumed =
        cluster.on_any(rng, async |node| node.engine.resume(&operator(), word).await).await;
    tracing::debug!(target: "sim", "`resume` gives {resumed:?}");
    if let Some(Ok(Resumed::From { .. })) = resumed {
        cluster.history().count("restarts by the operator's word", 1);
    }
    matches!(resumed, Some(Ok(_)))
}
