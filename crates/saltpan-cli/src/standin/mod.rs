//! Pools of stand-in nodes on this machine: `up`, `down` and `exec`.

mod addresses;
mod cgroup;
mod copies;
mod disk_shares;
mod launch;
mod layout;
mod ownership;
mod ports;
mod process;
mod ready;
mod systemd;
mod up;

use std::ffi::OsString;
use std::path::Path;

use anyhow::{Result, bail};
use saltpan_node::presence;
use saltpan_proto::NodeId;

pub use self::addresses::move_node;
pub use self::cgroup::oom_kills;
pub use self::layout::{StandIns, own_dir};
pub use self::up::{UpArgs, up};
use crate::words::count;

/// OpenMP is left alone: its threads have no such buffers, and their number changes how sums round.
const THREADS_VARIABLE: &str = "OPENBLAS_NUM_THREADS";
/// Each thread of OpenBLAS fills a buffer of up to 32 MiB, which cannot spill.
const BYTES_PER_THREAD: u64 = 128 << 20;
/// For Dask's threads, of which each holds a chunk and several temporaries of its size. Their number changes
/// no result. Its chunks are left alone: smaller ones make it rechunk in more passes. See journal/xarray-cliffs.md.
const DASK_VARIABLE: &str = "DASK_NUM_WORKERS";
const BYTES_PER_DASK_THREAD: u64 = 256 << 20;

pub fn down(dir: &Path) -> Result<()> {
    let mut pool = StandIns::open(dir)?;
    let _lock = pool.lock()?;
    let stopped = launch::stop(&pool.nodes)?;
    for node in &pool.nodes {
        if let Some(Err(error)) = node.cgroup.as_deref().map(cgroup::remove) {
            eprintln!("saltpan: cannot remove the cgroup of node {}: {error}", node.id);
        }
    }
    println!("stopped {}; the data stays in {}", count(stopped, "node"), pool.dir.display());
    Ok(())
}

pub fn exec(dir: &Path, id: NodeId, command: &[OsString]) -> Result<()> {
    let (dir, node) = StandIns::open_one(dir, id)?;
    if let Some(Err(error)) = node.cgroup.as_deref().map(cgroup::enter)
        && presence(&node.socket).running
    {
        bail!("cannot enter the memory cap of node {id}: {error}; run this where `saltpan up` ran");
    }
    // If memory runs out, the kernel is to kill a program and spare the node.
    if let Err(error) = std::fs::write("/proc/self/oom_score_adj", "1000") {
        eprintln!(
            "saltpan: if memory runs out, the node may be killed before this program: {error}"
        );
    }
    // In huge pages a program fills the cap faster than its node can take memory back.
    if node.cgroup.is_some() {
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
    let mut environment = vec![
        ("SALTPAN_POOL", dir.into()),
        ("SALTPAN_NODE", id.to_string().into()),
        ("SALTPAN_SOCKET", node.socket.into()),
    ];
    // These start a thread for each processor of the whole machine.
    let libraries: [(&[_], _); 2] = [
        (&[THREADS_VARIABLE, "OMP_NUM_THREADS"], BYTES_PER_THREAD),
        (&[DASK_VARIABLE], BYTES_PER_DASK_THREAD),
    ];
    let processors = std::thread::available_parallelism().map_or(1, usize::from);
    for (variables, thread_bytes) in libraries {
        let threads = (node.memory.0 / thread_bytes).max(1) as usize;
        if threads < processors && variables.iter().all(|name| std::env::var_os(name).is_none()) {
            environment.push((variables[0], threads.to_string().into()));
        }
    }
    crate::preload::exec(command, &environment)
}
