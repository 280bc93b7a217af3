//! `saltpan upgrade`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use saltpan_node::{Config, Upgrade};
use saltpan_proto::NodeId;

use crate::standin::StandIns;
use crate::target::Target;
use crate::words::{count, node_id};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct UpgradeArgs {
    #[command(subcommand)]
    command: Option<UpgradeCommand>,
    /// On real machines: this stopped node's configuration. Run it on each of them
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The other voters' checkpoints, if this one stopped amid commits
    #[arg(long, value_name = "FILE", num_args = 1.., requires = "config")]
    checkpoint: Vec<PathBuf>,
    /// Write this node's checkpoint to a new file, for another's --checkpoint, and change nothing
    #[arg(long, value_name = "FILE", requires = "config", conflicts_with_all = ["checkpoint", "accept_group", "dry_run"])]
    save_checkpoint: Option<PathBuf>,
    /// Go on although this group's attributes depended on which name a reader opened
    #[arg(long, value_name = "NAME")]
    accept_group: Vec<String>,
    /// Show the plan, and change nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Subcommand)]
enum UpgradeCommand {
    /// Let a pool whose nodes all run the new release use its format. After this no node can go back
    Finalize {
        /// Go on although these drained nodes last ran an earlier release
        #[arg(long, value_name = "K", value_parser = node_id, num_args = 1.., value_delimiter = ',')]
        without: Vec<NodeId>,
    },
}

pub fn run(target: &Target, args: &UpgradeArgs) -> Result<()> {
    let Some(UpgradeCommand::Finalize { without }) = &args.command else {
        return convert(target, args);
    };
    let format = target.connect()?.finalize(without.clone())?;
    println!("the pool uses format {format}, the newest that its nodes know");
    Ok(())
}

fn convert(target: &Target, args: &UpgradeArgs) -> Result<()> {
    let (nodes, _lock) = match &args.config {
        Some(path) => (vec![Config::load(path)?], Vec::new()),
        None => {
            let mut pool = StandIns::open(target.dir()?)?;
            let lock = pool.lock()?;
            ensure!(
                pool.running().next().is_none(),
                "nodes are running; stop them with `saltpan down` first"
            );
            (pool.nodes, lock)
        }
    };
    if let Some(file) = &args.save_checkpoint {
        return Upgrade::save_checkpoint(&nodes[0], file);
    }
    let Some(upgrade) = Upgrade::plan(&nodes, &args.checkpoint)? else {
        println!("nothing to upgrade: this release starts every node here as it is");
        return Ok(());
    };
    upgrade.check_readers(&args.accept_group)?;
    let nodes = count(upgrade.nodes().len(), "node");
    println!("The plan for {nodes}:");
    upgrade.lines().iter().for_each(|line| println!("- {line}"));
    if args.dry_run {
        println!("nothing was changed; run it without --dry-run to upgrade");
        return Ok(());
    }
    let kept = Vec::from_iter(upgrade.kept_folders()).join("/ or ");
    upgrade.carry_out()?;
    println!(
        "upgraded {nodes}. Start the pool once every node is; each keeps its old files in {kept}/"
    );
    Ok(())
}
