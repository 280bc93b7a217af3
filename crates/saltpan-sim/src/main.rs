//! Runs a range of seeds on all cores, or replays one with the nodes' logs.

use std::fmt;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::OnceLock;
use std::time::Instant;

use clap::Parser;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

/// Simulates a pool under faults, once for each seed, and checks every promise.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(default_value_t = 0)]
    seed: u64,
    /// How many seeds.
    #[arg(default_value_t = 1)]
    count: u64,
    /// How many to run at once [default: one for each core].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// How many nodes the pool has [default: drawn from the seed, up to 9].
    #[arg(long)]
    nodes: Option<NonZeroUsize>,
    /// Prints the log of a single seed, such as `info` or `info,sim=debug`.
    #[arg(long, conflicts_with = "count")]
    log: Option<String>,
}

fn main() -> ExitCode {
    let Arguments { seed, count, threads, nodes, log } = Arguments::parse();
    if let Some(filter) = log {
        let timer: fn(&mut Writer<'_>) -> fmt::Result = simulated_time;
        tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::new(filter))
            .with_timer(timer)
            .with_ansi(false)
            .init();
    }
    let threads =
        threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let (seeds, started) = (seed..seed.saturating_add(count), Instant::now());
    let summary = saltpan_sim::run_all(seeds.clone(), threads, |seed| {
        let report = saltpan_sim::run_with(seed, nodes.map(NonZeroUsize::get));
        report.violation.iter().for_each(|violation| println!("seed {seed}: {violation}"));
        report
    });
    println!("{summary} (seeds {seeds:?}, {:.0?} on {threads} threads)", started.elapsed());
    if summary.failures().next().is_some() { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}

/// The first line is logged when the world begins.
fn simulated_time(writer: &mut Writer<'_>) -> fmt::Result {
    static BEGAN: OnceLock<tokio::time::Instant> = OnceLock::new();
    write!(writer, "{:8.3}", BEGAN.get_or_init(tokio::time::Instant::now).elapsed().as_secs_f64())
}
