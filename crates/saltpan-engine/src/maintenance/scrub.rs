//! Reading every shard now and then, so that damage is found while other copies are still good.

use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::{Series, ShardKey};
use tokio::time::{sleep, timeout};

use crate::node::Node;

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
            // The store quarantines a shard that fails, and hands its key to the collector.
            let bytes = node.store.verify(key).await.unwrap_or(0);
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
