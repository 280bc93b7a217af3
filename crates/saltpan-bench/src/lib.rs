//! `saltpan bench`: the campaign, and the experiments that show how the pool scales.
//!
//! An experiment is a *worker* on each node. Workers meet through the pool, and each prints a log.
//! The report, and every check that spans workers, is made from the logs alone. So it is the same
//! whether the workers ran on stand-ins or were started by a scheduler on separate machines.

mod arrays;
mod clock;
mod control;
mod directory;
mod experiment;
mod histogram;
mod hot;
mod launch;
mod log;
mod losses;
mod report;
mod snapshot;
mod storm;
mod team;
mod wire;

use std::path::PathBuf;

use anyhow::Result;
use saltpan_campaign::Output;

use crate::experiment::Experiment;
use crate::launch::Site;

/// The arguments of `saltpan bench`.
#[derive(Debug, clap::Args)]
pub struct BenchArgs {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Campaign(saltpan_campaign::Command),
    /// Many writers end their transactions at one barrier, most of them in one hot region.
    Storm(Run<storm::Storm>),
    /// Lookups, begins and small commits on a large map.
    Directory(Run<directory::Directory>),
    /// Every node reads one fresh range at once.
    Hot(Run<hot::Hot>),
    /// Control messages for each transaction, and an idle node's traffic.
    Control(Run<control::Control>),
    /// What plain TCP carries between the nodes' machines: the limit for a storm.
    Wire(Run<wire::Wire>),
    /// Check and report an experiment from the saved output of its workers.
    Summarize {
        /// Files that together hold every worker's standard output.
        #[arg(required = true)]
        logs: Vec<PathBuf>,
        #[command(flatten)]
        output: Output,
    },
}

#[derive(Debug, clap::Args)]
struct Run<T: clap::Args> {
    #[command(flatten)]
    settings: T,
    #[command(flatten)]
    site: Site,
    #[command(flatten)]
    output: Output,
}

impl<T: clap::Args> Run<T> {
    fn start(self, named: fn(T) -> Experiment) -> Result<()> {
        self.site.run(named(self.settings), &self.output)
    }
}

/// Runs `saltpan bench`.
pub fn bench(args: BenchArgs) -> Result<()> {
    match args.command {
        Command::Campaign(command) => saltpan_campaign::bench(command),
        Command::Storm(run) => run.start(Experiment::Storm),
        Command::Directory(run) => run.start(Experiment::Directory),
        Command::Hot(run) => run.start(Experiment::Hot),
        Command::Control(run) => run.start(Experiment::Control),
        Command::Wire(run) => run.start(Experiment::Wire),
        Command::Summarize { logs, output } => launch::summarize(&logs)?.deliver(&output),
    }
}
