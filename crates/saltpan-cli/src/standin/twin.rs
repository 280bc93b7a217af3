//! Keeping a pool and a copy of its directory from running at once. They have the same key, ids and
//! addresses, so they would merge, and each would take the other's shards for garbage.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, bail};
use saltpan_node::Config;
use saltpan_proto::PoolId;

use super::layout::StandIns;

/// An error if a node with this pool's key and one of its addresses runs from another directory.
pub fn check_none_runs(pool: &StandIns, pool_id: PoolId) -> Result<()> {
    let is_twin = |other: &Config| {
        pool.nodes.iter().any(|node| node.address == other.address)
            && pool.nodes.iter().all(|node| node.dir != other.dir)
            && other.load_key().is_ok_and(|key| key.pool_id() == pool_id)
    };
    // Any other user could feign such a process, and keep the pool from starting.
    let trusted = [0, fs::metadata(&pool.nodes[0].key)?.uid()];
    let twin = fs::read_dir("/proc")
        .into_iter()
        .flatten()
        .flatten()
        .filter(|process| process.metadata().is_ok_and(|found| trusted.contains(&found.uid())))
        .filter_map(|process| config_of(&process.path()))
        .find(is_twin);
    match twin {
        Some(twin) => bail!(
            "a copy of this pool is running in {}, and the two would destroy each other's data; stop it with `saltpan down` first",
            twin.dir.with_file_name("").display()
        ),
        None => Ok(()),
    }
}

/// The configuration of a process, if it is a node that `up` started.
fn config_of(process: &Path) -> Option<Config> {
    let line = fs::read(process.join("cmdline")).ok()?;
    match line.split(|&byte| byte == 0).collect::<Vec<_>>()[..] {
        [_, b"node", b"--config", path @ [b'/', ..], b""] => {
            Config::load(Path::new(OsStr::from_bytes(path))).ok()
        }
        _ => None,
    }
}
