//! `saltpan key`: rotating the pool's key, in two steps that each end with copying its file.
//!
//! The secrets never travel through the pool, since the old one may be why they are changed.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use saltpan_node::Config;

use crate::status::{self, Node};
use crate::target::Target;
use crate::words::list;

#[derive(clap::Args)]
pub struct KeyArgs {
    #[command(subcommand)]
    step: Step,
    /// On real machines: this node's configuration [default: /etc/saltpan/node.toml]
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Add a new secret to the key's file. Nodes accept both, until the old one is retired
    Rotate,
    /// Remove the old secret from the key's file, once every node has the new one
    Retire {
        /// Even if some nodes have not shown that they have it, which shuts them out until they do
        #[arg(long)]
        // Off by default, since it can shut out a node that is only late. It lets a rotation end
        // without every node; there is no gain to measure. Use it when nodes are down or switched
        // off, or on a copy of a pool. See journal/key-rotation.md.
        force: bool,
    },
}

pub fn run(target: &Target, args: &KeyArgs) -> Result<()> {
    // A file that is named wins over a pool that the environment may be left pointing to.
    let mut stand_ins = if args.config.is_some() { None } else { target.stand_ins()? };
    let _lock = stand_ins.as_mut().map(|pool| pool.lock()).transpose()?;
    let config = match &stand_ins {
        Some(pool) => pool.nodes[0].clone(),
        None => Config::load(args.config.as_deref().unwrap_or("/etc/saltpan/node.toml".as_ref()))?,
    };
    let (key, path) = (config.load_key()?, config.key.display());
    let (new, done, next) = match args.step {
        Step::Rotate => {
            ensure!(
                !key.has_previous(),
                "a rotation is under way; end it with `saltpan key retire`"
            );
            (key.rotated(), "has a new secret beside the old", "then run `saltpan key retire`")
        }
        Step::Retire { force } => {
            ensure!(
                key.has_previous(),
                "{path} has no old secret; begin with `saltpan key rotate`"
            );
            if !force {
                let report = match &stand_ins {
                    Some(pool) => status::gather(Some(pool))?,
                    None => status::gather_at(&config.socket)?,
                };
                ensure!(
                    report.directory.is_some(),
                    "the pool cannot list its nodes; see `saltpan status`"
                );
                let lacks =
                    |node: &&Node| node.counter("key_fingerprint") != u64::from(key.fingerprint());
                let lacking = Vec::from_iter(report.nodes.iter().filter(lacks).map(|node| node.id));
                ensure!(
                    lacking.is_empty(),
                    "{} did not show the new secret; copy {path} there and try again, or add --force",
                    list("node", &lacking)
                );
            }
            (key.without_previous(), "has the new secret alone", "and replace its backup")
        }
    };
    new.replace(&config.key).with_context(|| format!("cannot replace {path}"))?;
    let copy = if stand_ins.is_some() { "Wait a second" } else { "Copy it to every other machine" };
    println!("{path} {done}. {copy}, {next}");
    Ok(())
}
