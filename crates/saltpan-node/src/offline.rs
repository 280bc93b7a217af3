//! What is done to a stopped node's copy of the range directory.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::process::geteuid;
use saltpan_consensus::{AddressRecord, Addresses, Inspection, Rebuilt};
use saltpan_flash::DirectDisk;
use saltpan_runtime::{Disk, Metrics};
use tokio::runtime::Runtime;

use crate::config::Config;
use crate::flash_dir::{FlashDir, REPLICA};

/// Starts a pool's directory on this node. Must be done once for each key, and never again.
pub fn found(config: &Config) -> Result<()> {
    anyhow::ensure!(
        !config.is_programs_only(),
        "a pool's first node is its first voter; found it on one without `programs_only`"
    );
    with_replica(config, saltpan_consensus::found)
}

/// What the node's flash has of the directory. Changes nothing.
pub fn inspect(config: &Config) -> Result<Inspection> {
    let key = config.load_key()?;
    match FlashDir::open_unchanged(config.dir.first(), key.pool_id(), config.id)? {
        Some(dir) if dir.path().join(REPLICA).try_exists()? => {
            run(&dir, &config.consensus(&key), saltpan_consensus::inspect)
        }
        _ => Ok(Inspection::default()),
    }
}

/// Makes this node the one voter of a directory that goes on from its copy.
pub fn rebuild(config: &Config) -> Result<Rebuilt> {
    with_replica(config, saltpan_consensus::rebuild)
}

/// The addresses that the node's flash has. The node may be running.
pub fn address_record(config: &Config) -> Result<AddressRecord> {
    let path = config.dir.first().join(REPLICA);
    if !path.try_exists()? {
        return Ok(AddressRecord::default());
    }
    let disk = DirectDisk::open(&path, Metrics::default())?;
    let config = config.consensus(&config.load_key()?);
    Ok(runtime()?.block_on(saltpan_consensus::address_record(disk, &config))?)
}

/// Gives a stopped node the new addresses of its whole pool.
pub fn renumber(config: &Config, addresses: &Addresses) -> Result<()> {
    with_replica(config, async |disk, config| {
        saltpan_consensus::renumber(disk, config, addresses).await
    })
}

/// Fails unless the node could open the files that this process would make beside its directory.
pub fn check_may_change(config: &Config) -> Result<()> {
    let replica = config.dir.first().join(REPLICA);
    match replica.try_exists()? {
        true => {
            check_is_own(&replica).with_context(|| format!("cannot change {}", replica.display()))
        }
        false => Ok(()),
    }
}

/// Fails if a folder is another user's.
pub(crate) fn check_is_own(folder: &Path) -> Result<()> {
    let owner = std::fs::metadata(folder)?.uid();
    anyhow::ensure!(
        owner == geteuid().as_raw(),
        "it belongs to user {owner}, who could not open the new files; run this as that user"
    );
    Ok(())
}

fn runtime() -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

fn with_replica<T>(
    config: &Config,
    work: impl AsyncFnOnce(Arc<dyn Disk>, &saltpan_consensus::Config) -> saltpan_proto::Result<T>,
) -> Result<T> {
    check_may_change(config)?;
    let key = config.load_key()?;
    let dir = FlashDir::claim(config.dir.first(), key.pool_id(), config.id)?;
    run(&dir, &config.consensus(&key), work)
}

fn run<T>(
    dir: &FlashDir,
    config: &saltpan_consensus::Config,
    work: impl AsyncFnOnce(Arc<dyn Disk>, &saltpan_consensus::Config) -> saltpan_proto::Result<T>,
) -> Result<T> {
    runtime()?.block_on(async { Ok(work(dir.disk(REPLICA, &Metrics::default())?, config).await?) })
}
