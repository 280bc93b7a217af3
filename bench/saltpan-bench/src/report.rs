//! The result of an experiment, as it is shown and saved.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use crate::output::Output;
use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::Value;

use crate::histogram::Latency;
use crate::log::Log;

const FORMAT: u32 = 1;

#[derive(Debug, Serialize)]
pub struct Report {
    format: u32,
    /// Its name and settings.
    experiment: Value,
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
    pub fn new(experiment: Value, workers: u64, log: &Log) -> Self {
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

    /// Shows the report even if it is bad news, and only then fails.
    pub fn deliver(&self, output: &Output) -> Result<()> {
        output.show(self, self)?;
        ensure!(self.failures.is_empty(), "{}", self.failures.join("; "));
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, value) in &self.figures {
            match value.as_f64().filter(|_| value.is_f64()) {
                Some(number) => writeln!(f, "{name:<44} {number:>16.3}")?,
                None => writeln!(f, "{name:<44} {:>12}", value.to_string())?,
            }
        }
        self.counts.iter().try_for_each(|(name, count)| writeln!(f, "{name:<44} {count:>12}"))?;
        for (name, Latency { count, median_ms, p99_ms, max_ms }) in &self.latencies {
            write!(f, "{name:<44} {count:>12} calls: median {median_ms} ms, ")?;
            writeln!(f, "slowest 1% {p99_ms} ms, slowest {max_ms} ms")?;
        }
        self.errors.iter().try_for_each(|error| writeln!(f, "{error}"))
    }
}
