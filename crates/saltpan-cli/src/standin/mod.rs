//! Pools of stand-in nodes on this machine: `up`, `down` and `exec`.

mod cgroup;
mod copies;
mod launch;
mod layout;
mod ports;
mod process;
mod ready;
mod up;

use std::ffi::OsString;
use std::path::Path;

use anyhow::{Result, bail};
use saltpan_node::presence;
use saltpan_proto::NodeId;

pub use self::cgroup::oom_kills;
pub use self::layout::StandIns;
pub use self::up::{UpArgs, up};
use crate::words::count;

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
    let environment = [
        ("SALTPAN_POOL", dir.into()),
        ("SALTPAN_NODE", id.to_string().into()),
        ("SALTPAN_SOCKET", node.socket.into()),
    ];
    crate::preload::exec(command, &environment)
}
