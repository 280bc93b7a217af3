//! Being one worker, starting one on each stand-in, and bringing their logs together.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use crate::output::Output;
use crate::standins::Standins;
use anyhow::{Context, Result, ensure};
use saltpan_proto::Size;
use serde::{Deserialize, Serialize};

use crate::experiment::Experiment;
use crate::log::Log;
use crate::report::Report;
use crate::team::Team;

/// Where an experiment runs.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Where it runs")]
pub struct Site {
    /// How many stand-in nodes.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..=1024))]
    nodes: u32,
    /// The memory of each stand-in and its worker together.
    #[arg(long, default_value = "256MiB")]
    memory: Size,
    /// A setting for every stand-in, as for `saltpan up`. May be repeated.
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Where to make the pool's directory, which is deleted afterwards.
    #[arg(long, default_value = "/var/tmp")]
    dir: PathBuf,
    /// Start no pool: be this worker, from 0, on the node that this program is attached to, and
    /// print a log for `saltpan bench summarize`.
    #[arg(long, requires = "workers")]
    worker: Option<u64>,
    /// How many workers there are: one on each node.
    #[arg(long, requires = "worker")]
    workers: Option<u64>,
    /// What the names of this run's arrays start with. Every run on a pool needs its own.
    #[arg(long, default_value = "bench")]
    prefix: String,
}

/// The one line that a worker prints.
#[derive(Serialize, Deserialize)]
struct Line {
    experiment: Experiment,
    worker: u64,
    workers: u64,
    log: Log,
}

impl Site {
    pub fn run(&self, experiment: Experiment, output: &Output) -> Result<()> {
        let Some((worker, workers)) = self.worker.zip(self.workers) else {
            return self.run_on_standins(&experiment)?.deliver(output);
        };
        ensure!(worker < workers, "there is no worker {worker} among {workers}; they count from 0");
        let log = experiment.work(&mut Team::join(&self.prefix, worker, workers)?)?;
        println!("{}", serde_json::to_string(&Line { experiment, worker, workers, log })?);
        Ok(())
    }

    /// Each worker is this very command, with its number added.
    fn run_on_standins(&self, experiment: &Experiment) -> Result<Report> {
        let mut settings = experiment.tiny_stripe().map(tiny_stripes).unwrap_or_default();
        let key = |setting: &str| setting.split('=').next().map(str::to_owned);
        settings.retain(|default| self.set.iter().all(|given| key(given) != key(default)));
        settings.extend_from_slice(&self.set);
        let mut pool = Standins::start(&self.dir, self.nodes, self.memory, &settings)?;
        let logs: Vec<_> =
            (0..self.nodes).map(|node| pool.dir().join(format!("worker-{node}.log"))).collect();
        let mut workers = Vec::new();
        for (node, log) in (0..).zip(&logs) {
            let attach = pool.on_node(node);
            let mut command = Command::new(&attach[0]);
            command
                .args(&attach[1..])
                .arg(std::env::current_exe()?)
                .args(std::env::args_os().skip(1));
            command.args([format!("--worker={node}"), format!("--workers={}", self.nodes)]);
            workers.push(command.stdin(Stdio::null()).stdout(fs::File::create(log)?).spawn()?);
        }
        wait_for_all(workers)?;
        let mut report = summarize(&logs)?;
        pool.status()?;
        let (peak_bytes, kills) = (pool.highest("memory_peak_bytes"), pool.highest("oom_kills"));
        report.figure("memory_cap_bytes", self.memory.0);
        report.check(kills == 0 && peak_bytes <= self.memory.0, "a node passed its memory cap");
        Ok(report)
    }
}

/// The settings that give stand-ins stripes of this size, with shards of one page.
fn tiny_stripes(stripe: Size) -> Vec<String> {
    let data_shards = stripe.0.div_ceil(saltpan_proto::PAGE_BYTES);
    vec!["shard_size=4KiB".into(), format!("data_shards={data_shards}"), "layout=striped".into()]
}

/// Gives up at the first that fails. The others then end when the pool does.
fn wait_for_all(mut workers: Vec<Child>) -> Result<()> {
    while !workers.is_empty() {
        std::thread::sleep(Duration::from_millis(50));
        for mut worker in std::mem::take(&mut workers) {
            match worker.try_wait()? {
                Some(end) => ensure!(end.success(), "a worker failed ({end})"),
                None => workers.push(worker),
            }
        }
    }
    Ok(())
}

/// Skips other lines, since a scheduler's log may hold anything.
pub fn summarize(logs: &[PathBuf]) -> Result<Report> {
    let mut lines: Vec<Line> = Vec::new();
    for log in logs {
        let bytes = fs::read(log).with_context(|| format!("cannot read {}", log.display()))?;
        let found = bytes.split(|&byte| byte == b'\n').map(serde_json::from_slice::<Line>);
        lines.extend(found.flatten());
    }
    let first = lines.first().context("no worker's log is in these files")?;
    let (experiment, workers) = (first.experiment.clone(), first.workers);
    let numbers: BTreeSet<_> = lines.iter().map(|line| line.worker).collect();
    ensure!(
        numbers.len() == lines.len()
            && lines.iter().all(|line| line.experiment == experiment && line.workers == workers),
        "these logs are of more than one run; give those of one"
    );
    ensure!(lines.len() as u64 == workers, "only {} of {workers} workers finished", lines.len());
    Ok(experiment.report(workers, &lines.into_iter().map(|line| line.log).collect()))
}
