//! `saltpan checkpoint`, which a node also becomes when it is told to stop.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use saltpan_node::Config;

use crate::standin::{StandIns, own_dir};
use crate::target::Target;
use crate::words::count;

pub fn write(target: &Target, config: Option<&Path>) -> Result<()> {
    if let Some(config) = config {
        return saltpan_node::checkpoint(&Config::load(config)?);
    }
    let mut pool = StandIns::open(target.dir()?)?;
    own_dir(&pool.dir)?;
    let _lock = pool.lock()?;
    for node in &pool.nodes {
        saltpan_node::checkpoint(node).with_context(|| format!("node {}", node.id))?;
    }
    println!("wrote the checkpoints of {}", count(pool.nodes.len(), "node"));
    Ok(())
}

/// Runs a node, and then writes its checkpoint. `exec` ends the node's threads, which could still
/// write to its log, and frees its memory.
pub fn after_node(config: &Path) -> Result<()> {
    saltpan_node::run(&Config::load(config)?)?;
    // This is the running binary even if a later release has been installed over it.
    let mut command = Command::new("/proc/self/exe");
    let error = command.arg0("saltpan").args(["checkpoint", "--config"]).arg(config).exec();
    Err(error).context("the node has stopped with no checkpoint; run `saltpan checkpoint`")
}
