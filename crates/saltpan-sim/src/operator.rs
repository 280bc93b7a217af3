//! What the operator says to a directory that has stopped.

use saltpan_proto::NodeId;
use saltpan_proto::recovery::{Resume, Resumed};
use saltpan_runtime::fake::SeededRng;

use crate::cluster::{Cluster, operator};

/// Declares lost those of the `faulty` nodes that the directory waits for. Each list is tried, since
/// one that names a node that answers is refused.
pub async fn resume_if_asked(cluster: &Cluster, rng: &SeededRng, faulty: &[usize]) {
    let lists = std::iter::once(faulty).chain(faulty.chunks(1));
    for lost in lists {
        let lost = lost.iter().map(|&node| NodeId(node as u32)).collect();
        if resume(cluster, rng, Resume { lost }).await {
            return;
        }
    }
}

/// Whether the directory runs afterwards.
async fn resume(cluster: &Cluster, rng: &SeededRng, word: Resume) -> bool {
    let resumed =
        cluster.on_any(rng, async |node| node.engine.resume(&operator(), word).await).await;
    tracing::debug!(target: "sim", "`resume` gives {resumed:?}");
    if let Some(Ok(Resumed::From { .. })) = resumed {
        cluster.history().count("restarts by the operator's word", 1);
    }
    matches!(resumed, Some(Ok(_)))
}
