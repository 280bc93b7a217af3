//! Reading every shard now and then, so that damage is found while other copies are still good.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::node::Node;

pub(super) async fn scrub_for_ever(node: Arc<Node>) {
    loop {
        // Damage seldom comes alone, so finding some cuts the rest short.
        let _ = timeout(node.config.scrub_rest, node.damage_found.notified()).await;
        let mut owed = Duration::ZERO;
        for key in node.store.keys() {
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
