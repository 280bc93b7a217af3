//! Reading every shard now and then, so that damage is found while other copies are still good.

use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::{Series, ShardKey};
use tokio::time::{Instant, sleep, timeout};

use crate::Config;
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
            let (started, bytes) = (Instant::now(), verify(&node, key).await);
            node.count("scrubbed_bytes", bytes);
            owed += pause_after(&node.config, node.store.used_bytes(), bytes, started.elapsed());
            if owed >= Duration::from_millis(10) {
                sleep(std::mem::take(&mut owed)).await;
            }
        }
        node.count("scrub_passes", 1);
    }
}

/// How long to rest after a shard of `bytes` that `took` so long to read, on a node that holds `used_bytes`.
/// A disk that is busy or slow keeps at least half of its time, even if the pass then takes longer.
fn pause_after(config: &Config, used_bytes: u64, bytes: u64, took: Duration) -> Duration {
    let time_at = |bytes_per_s: f64| Duration::from_secs_f64(bytes as f64 / bytes_per_s.max(1.0));
    let for_pass = time_at(used_bytes as f64 / config.scrub_pass_within.as_secs_f64());
    time_at(config.scrub_bytes_per_s as f64).min(for_pass.saturating_sub(took).max(took))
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

#[cfg(test)]
mod tests {
    use saltpan_proto::NodeId;

    use super::*;

    #[test]
    fn a_pass_takes_a_day_on_a_large_drive_unless_the_drive_is_busy_or_a_rate_is_set() {
        let usual = Config::new(NodeId(0), String::new(), 1 << 30);
        let hours = |config: &Config, used_bytes: u64, took_ms| {
            let took = Duration::from_millis(took_ms);
            let each = took + pause_after(config, used_bytes, 4 << 20, took);
            (each * (used_bytes >> 22) as u32).as_secs_f64().div_euclid(360.0).round() / 10.0
        };
        assert_eq!(hours(&usual, 100 << 30, 2), 1.7);
        assert!(
            [4 << 40, 30 << 40].iter().all(|&it| (23.9..=24.0).contains(&hours(&usual, it, 2)))
        );
        assert_eq!(hours(&usual, 30 << 40, 20), 87.3);
        let fixed = Config { scrub_pass_within: Duration::MAX, ..usual };
        assert_eq!(hours(&fixed, 4 << 40, 0), 72.8);
    }
}
