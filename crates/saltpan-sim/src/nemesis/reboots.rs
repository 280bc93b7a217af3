//! Planned work: nodes that reboot under a hold, and a pool whose machines boot one after another.

use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::NodeId;
use saltpan_runtime::fake::SeededRng;
use tokio::time::sleep;

use crate::arrays::Array;
use crate::cluster::{Cluster, operator};
use crate::history::Excuse;
use crate::{Promise, Violation, health};

/// The hold may run out at any point of the faults that follow.
pub(super) async fn hold_all(cluster: &Cluster, rng: &SeededRng) {
    let for_s = 1 + rng.index(60) as u32;
    let all = Vec::from_iter(cluster.numbers().map(|node| NodeId(node as u32)));
    cluster.on_any(rng, async move |node| node.engine.hold(&operator(), all, for_s).await).await;
}

/// It outlasts the grace, and no byte may be called lost meanwhile.
pub(super) async fn boot_in_turn(cluster: &Arc<Cluster>, rng: &SeededRng) -> Result<(), Violation> {
    cluster.excuse(Excuse::Outage);
    let mut stopped = Vec::from_iter(cluster.numbers());
    stopped.iter().for_each(|&node| cluster.kill(node));
    while !stopped.is_empty() {
        cluster.start(stopped.swap_remove(rng.index(stopped.len())));
        sleep(Duration::from_secs(1) + rng.millis(0..5000)).await;
        let Ok((status, _)) = health::status(cluster, rng).await else { continue };
        cluster.history().count("bytes awaited", status.awaited_bytes);
        if let Some(lost) = status.lost.iter().find(|(name, _)| *name != Array::Scratch.name()) {
            return Promise::Saved.broken(format!("{lost:?} is called lost during a boot"));
        }
    }
    Ok(())
}
