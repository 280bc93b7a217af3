//! The result of an experiment, as it is shown and saved.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::Value;

use crate::experiment::Experiment;
use crate::histogram::Latency;
use crate::log::Log;

const FORMAT: u32 = 1;

#[derive(Debug, Serialize)]
pub struct Report {
    format: u32,
    experiment: Experiment,
    workers: u64,
    /// Wrong answers and broken promises. A target of speed that is missed is not among them.
    failures: Vec<String>,
    figures: BTreeMap<String, Value>,
    latencies: BTreeMap<String, Latency>,
    counts: BTreeMap<String, u64>,
    /// A few of the errors that calls gave.
    errors: BTreeSet<String>,
}

impl Report {
    pub fn new(experiment: Experiment, workers: u64, log: &Log) -> Self {
        let latencies = log.latencies.keys().map(|name| (name.clone(), log.latency(name)));
        Self {
            format: FORMAT,
            experiment,
            workers,
            failures: log.wrong.iter().cloned().collect(),
            figures: BTreeMap::new(),
            latencies: latencies.collect(),
            counts: log.counts.clone(),
            errors: log.errors.clone(),
        }
    }

    pub fn workers(&self) -> u64 {
        self.workers
    }

    pub fn figure(&mut self, name: &str, value: impl Into<Value>) {
        self.figures.insert(name.into(), value.into());
    }

    pub fn check(&mut self, holds: bool, failure: &str) {
        self.failures.extend((!holds).then(|| failure.into()));
    }

    fn print(&self) {
        for (name, value) in &self.figures {
            match value.as_f64().filter(|_| value.is_f64()) {
                Some(number) => println!("{name:<44} {number:>16.3}"),
                None => println!("{name:<44} {:>12}", value.to_string()),
            }
        }
        self.counts.iter().for_each(|(name, count)| println!("{name:<44} {count:>12}"));
        for (name, Latency { count, median_ms, p99_ms, max_ms }) in &self.latencies {
            println!(
                "{name:<44} {count:>12} calls: median {median_ms} ms, slowest 1% {p99_ms} ms, slowest {max_ms} ms"
            );
        }
        self.errors.iter().for_each(|error| println!("{error}"));
    }
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Output")]
pub struct Output {
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
    /// Also save the report, as JSON, in this file.
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
}

impl Output {
    /// Shows the report even if it is bad news, and only then fails.
    pub fn deliver(&self, report: &Report) -> Result<()> {
        let json = serde_json::to_string_pretty(report)? + "\n";
        if self.json {
            print!("{json}");
        } else {
            report.print();
        }
        if let Some(path) = &self.save {
            fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))?;
        }
        ensure!(report.failures.is_empty(), "{}", report.failures.join("; "));
        Ok(())
    }
}
