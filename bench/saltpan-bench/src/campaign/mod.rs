//! The campaign: a stencil over an ocean field twice the pool's memory, then three analyses at once.
//!
//! The ranks are the C programs in this crate's `c/`, which use the pool as any scientist's code would. The Rust
//! here plays the scheduler: it starts a pool and the ranks, kills some if asked, and reports.

mod demo;
mod event;
mod launcher;
mod progress;
mod rank;
mod report;
mod run;
mod settings;
mod summary;
mod timing;
mod workload;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
pub use demo::{DemoArgs, demo};
// The C code links against its functions.
use saltpan_c as _;

use self::report::Report;
use self::run::run;
use self::summary::Summary;
use crate::output::Output;

/// The subcommands of `saltpan bench` that are about the campaign.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Run the campaign on a temporary stand-in pool, check every answer, and report by phase.
    Campaign {
        #[command(flatten)]
        settings: settings::Settings,
        #[command(flatten)]
        output: Output,
    },
    /// Be one rank of one of the campaign's jobs, for any scheduler to start.
    Rank(rank::RankArgs),
    /// Check the answers and report the times in the saved output of ranks.
    Report {
        /// Files that together hold every rank's standard output.
        #[arg(required = true)]
        logs: Vec<PathBuf>,
        #[command(flatten)]
        output: Output,
    },
}

/// Runs one of them.
pub fn bench(command: Command) -> Result<()> {
    match command {
        Command::Campaign { settings, output } => deliver(&run(&settings)?, &output),
        Command::Rank(rank) => rank.run(),
        Command::Report { logs, output } => {
            let mut events = Vec::new();
            for log in logs {
                events.extend(read_events(&log)?);
            }
            deliver(&Report::from_events(&events)?, &output)
        }
    }
}

/// Shows the report even if it is bad news, and only then fails.
fn deliver(report: &Report, output: &Output) -> Result<()> {
    output.show(report, Summary(report))?;
    report.verdict()
}

/// Skips other lines, since a scheduler's log may hold anything.
fn read_events(log: &Path) -> Result<Vec<event::Event>> {
    let bytes = fs::read(log).with_context(|| format!("cannot read {}", log.display()))?;
    Ok(String::from_utf8_lossy(&bytes).lines().filter_map(event::Event::parse).collect())
}
