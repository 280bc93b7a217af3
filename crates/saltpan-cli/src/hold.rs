//! `saltpan hold`.

use anyhow::{Result, anyhow, ensure};
use clap::{ArgGroup, Args};
use saltpan_proto::NodeId;
use saltpan_proto::directory::NodeState;

use crate::target::Target;
use crate::words::{duration, list, node_id, seconds};

#[derive(Args)]
#[command(group = ArgGroup::new("which").args(["nodes", "domain", "all"]))]
pub struct HoldArgs {
    /// The nodes that will be back
    #[arg(value_name = "K", value_parser = node_id)]
    nodes: Vec<NodeId>,
    /// Every node of this failure domain
    #[arg(long, value_name = "NAME")]
    domain: Option<String>,
    /// Every node
    #[arg(long)]
    all: bool,
    /// For how long, such as 90s, 20m or 1h30m
    #[arg(long = "for", value_name = "TIME", value_parser = seconds)]
    #[arg(required_unless_present = "cancel", requires = "which")]
    for_s: Option<u32>,
    /// End the hold on these nodes, or on all. A pool that is starting stops waiting for them too
    #[arg(long, conflicts_with = "for_s")]
    cancel: bool,
}

pub fn run(target: &Target, args: HoldArgs) -> Result<()> {
    let (pool, mut nodes) = (target.connect()?, args.nodes);
    if nodes.is_empty() {
        let status = pool.status()?;
        status.directory.map_err(|why| anyhow!(why))?;
        let chosen = status.nodes.into_iter().filter(|node| {
            (args.cancel || node.state != NodeState::Drained)
                && args.domain.as_ref().is_none_or(|name| *name == node.domain)
        });
        nodes.extend(chosen.map(|node| node.id));
        ensure!(
            !nodes.is_empty(),
            "no node is in the domain {:?}; `saltpan status --json` gives each node's",
            args.domain.unwrap_or_default()
        );
    }
    nodes.sort();
    nodes.dedup();
    let names = list("node", &nodes);
    pool.hold(nodes, args.for_s.unwrap_or(0))?;
    match args.for_s {
        Some(seconds) => println!(
            "for {}, repair waits for {names}, unless data has no loss to spare",
            duration(seconds.into())
        ),
        None => println!("there is no hold on {names}"),
    }
    Ok(())
}
