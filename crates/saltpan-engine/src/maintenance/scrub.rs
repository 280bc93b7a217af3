//! Reading every shard now and then, so that damage is found while other copies are still good.

use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::{Series, ShardKey};
use tokio::time::{sleep, timeout};

use crate::node::Node;

const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// The order of a pass. A shard keeps its position whatever others come and go.
fn position_of(key: &ShardKey) -> u64 {
    let extent = key.name.extent;
    u64::from(extent.series().0[0]) * u64::from(Series::MAX_EXTENTS) + u64::from(extent.number())
}

/// Each pass goes once round from the metric `scrub_position`, which the node keeps across restarts.
pub(super) async fn scrub_for_ever(node: Arc<Node>) {
    let position = node.host.metrics().counter("scrub_position");
    loop {
        // Damage seldom comes alone, so finding some cuts the rest short.
        let _ = timeout(node.config.scrub_rest, node.damage_found.notified()).await;
        let mut owed = Duration::ZERO;
        let mut keys = node.store.keys();
        let start = position.get();
        keys.sort_unstable_by_key(|key| position_of(key).wrapping_sub(start));
        for key in keys {
            position.set(position_of(&key));
            let bytes = verify(&node, key).await;
            node.count("scrubbed_bytes", bytes);
            owed +=
                Duration::from_secs_f64(bytes as f64 / node.config.scrub_bytes_per_s.max(1) as f64);
            if owed >= Duration::from_millis(10) {
                sleep(std::mem::take(&mut owed)).await;
            }
        }
        node.count("scrub_passes", 1);
    }
}

/// Gives the bytes that were found sound. The store quarantines a shard that fails or whose drive hangs,
/// hands its key to the collector, and tries it again by itself.
async fn verify(node: &Node, key: ShardKey) -> u64 {
    let mut verified = std::pin::pin!(node.store.verify(key));
    while node.store.contains(&key) {
        if let Ok(bytes) = timeout(LOOK_AGAIN_AFTER, &mut verified).await {
            return bytes.unwrap_or(0);
        }
    }
    0
}
