//! `saltpan hold`.

use anyhow::{Result, anyhow, ensure};
use clap::{ArgGroup, Args};
use jiff::{Span, SpanRelativeTo};
use saltpan_proto::NodeId;
use saltpan_proto::directory::NodeState;

use crate::target::Target;
use crate::words::{duration, list, node_id};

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

/// A bare number is seconds.
pub fn seconds(text: &str) -> Result<u32, &'static str> {
    let with_units = || {
        let span = text.parse::<Span>().ok()?;
        span.to_duration(SpanRelativeTo::days_are_24_hours()).ok()?.as_secs().try_into().ok()
    };
    let seconds = text.parse().ok().or_else(with_units).filter(|&it| it > 0);
    seconds.ok_or("a time reads like 90s, 20m or 1h30m, and is at least a second")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_has_units_or_is_seconds() {
        let good = ["45", "90s", "20m", "10min", "1h30m", "1.5h", "2d"].map(seconds);
        assert_eq!(good, [45, 90, 1200, 600, 5400, 5400, 172_800].map(Ok));
        for bad in ["", "0", "0s", "-5m", "soon", "1mo", "5ms", "99999999999"] {
            assert!(seconds(bad).is_err(), "{bad}");
        }
    }
}
