//! What is done to a stopped node's copy of the range directory.

use std::sync::Arc;

use anyhow::Result;
use saltpan_consensus::{Inspection, Rebuilt};
use saltpan_runtime::{Disk, Metrics};

use crate::config::Config;
use crate::flash_dir::{FlashDir, REPLICA};

/// Starts a pool's directory on this node. Must be done once for each key, and never again.
pub fn found(config: &Config) -> Result<()> {
    with_replica(config, saltpan_consensus::found)
}

/// What the node's flash has of the directory.
pub fn inspect(config: &Config) -> Result<Inspection> {
    with_replica(config, saltpan_consensus::inspect)
}

/// Makes this node the one voter of a directory that goes on from its copy.
pub fn rebuild(config: &Config) -> Result<Rebuilt> {
    with_replica(config, saltpan_consensus::rebuild)
}

fn with_replica<T>(
    config: &Config,
    work: impl AsyncFnOnce(Arc<dyn Disk>, &saltpan_consensus::Config) -> saltpan_proto::Result<T>,
) -> Result<T> {
    let key = config.load_key()?;
    let dir = FlashDir::claim(&config.dir, key.pool_id(), config.id)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        Ok(work(dir.disk(REPLICA, &Metrics::default())?, &config.consensus(&key)).await?)
    })
}
