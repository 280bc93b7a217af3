//! `saltpan-bench`, which `saltpan bench` and `saltpan demo` start: the campaign, and the
//! experiments that show how the pool scales.
//!
//! An experiment is a *worker* on each node. Workers meet through the pool, and each prints a log.
//! The report, and every check that spans workers, is made from the logs alone. So it is the same
//! whether the workers ran on stand-ins or were started by a scheduler on separate machines.

mod arrays;
mod campaign;
mod clock;
mod control;
mod directory;
mod experiment;
mod histogram;
mod hot;
mod launch;
mod log;
mod losses;
mod metrics;
mod output;
mod report;
mod scale;
mod standins;
mod storm;
mod team;
mod wire;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use clap::error::ErrorKind;

use crate::experiment::Experiment;
use crate::launch::Site;
use crate::output::Output;

/// Measure the pool: on its main job, the campaign, and at scale
#[derive(Debug, Parser)]
#[command(bin_name = "saltpan bench", version)]
struct Args {
    /// Every command takes it. A benchmark makes its own pool, or uses the node it is attached to.
    #[arg(long, global = true, hide = true)]
    pool: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Campaign(campaign::Command),
    /// Run a small job on a temporary pool through a crash and a drain, and check its answers.
    #[command(hide = true, override_usage = "saltpan demo [OPTIONS]")]
    Demo(campaign::DemoArgs),
    /// The site's job in small: its thousand ranks and million stripes, with each stripe tiny.
    Scale(Run<scale::Scale>),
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
    /// A day at the institute: forty users at once, through a drain, a reboot and two losses.
    // Only listed here: `saltpan` hands it to the Python package.
    Site,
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

/// A failure is one line on standard error, as it is for `saltpan` itself.
fn main() -> ExitCode {
    let (message, code) = match Args::try_parse().map(|args| run(args.command)) {
        Ok(Ok(())) => return ExitCode::SUCCESS,
        Ok(Err(error)) => (format!("{error:#}"), 1),
        Err(help) if !help.use_stderr() => help.exit(),
        Err(help) if help.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand => {
            help.exit()
        }
        Err(error) => {
            let text = error.to_string();
            let problem = text.trim_start_matches("error: ").split("\n\n").next();
            (format!("{}; see `saltpan bench --help`", problem.unwrap_or_default()), 2)
        }
    };
    eprintln!("saltpan: {}", Vec::from_iter(message.lines().map(str::trim)).join(" "));
    code.into()
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Campaign(command) => campaign::bench(command),
        Command::Demo(args) => campaign::demo(args),
        Command::Scale(run) => run.start(Experiment::Scale),
        Command::Storm(run) => run.start(Experiment::Storm),
        Command::Directory(run) => run.start(Experiment::Directory),
        Command::Hot(run) => run.start(Experiment::Hot),
        Command::Control(run) => run.start(Experiment::Control),
        Command::Wire(run) => run.start(Experiment::Wire),
        Command::Site => anyhow::bail!("run it as `saltpan bench site`, with its options last"),
        Command::Summarize { logs, output } => launch::summarize(&logs)?.deliver(&output),
    }
}
