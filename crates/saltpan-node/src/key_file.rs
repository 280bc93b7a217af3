//! Follows the key's file, so that the key can be rotated while the node runs.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use saltpan_net::{PoolKey, TcpNetwork};
use saltpan_runtime::Metrics;

use crate::config::Config;

const READ_EVERY: Duration = Duration::from_secs(1);

/// A file that is missing, damaged or another pool's changes nothing: it may be being copied.
pub fn follow(
    config: Config,
    mut key: PoolKey,
    network: Arc<TcpNetwork>,
    metrics: Metrics,
) -> io::Result<()> {
    let publish = move |key: &PoolKey, is_usable: bool| {
        metrics.counter("key_fingerprint").set(key.fingerprint().into());
        metrics.counter("key_has_previous").set(key.has_previous().into());
        metrics.counter("key_file_unusable").set((!is_usable).into());
    };
    let (pool, mut was_usable) = (key.pool_id(), true);
    let load = move || {
        let found = config.load_key()?;
        ensure!(found.pool_id() == pool, "{} is another pool's key", config.key.display());
        Ok(found)
    };
    let follow = move || {
        loop {
            publish(&key, was_usable);
            std::thread::sleep(READ_EVERY);
            let loaded = load();
            match &loaded {
                Ok(new) if *new != key => {
                    tracing::info!(has_previous = new.has_previous(), "the key has changed");
                    key = new.clone();
                    network.set_key(new.clone());
                }
                Err(error) if was_usable => tracing::warn!("keeping the present key: {error:#}"),
                _ => {}
            }
            was_usable = loaded.is_ok();
        }
    };
    // A thread of its own, since the file may be on a network's disk, and hang.
    std::thread::Builder::new().name("key".into()).spawn(follow).map(drop)
}
