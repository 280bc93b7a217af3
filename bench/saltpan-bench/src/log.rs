//! What a thread or a worker saw. Logs merge, in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use serde::{Deserialize, Serialize};

use crate::clock::wall_clock;
use crate::histogram::{Histogram, Latency};
use crate::metrics::{Interval, Sample};

const MAX_EXAMPLES: usize = 8;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Log {
    pub latencies: BTreeMap<String, Histogram>,
    pub counts: BTreeMap<String, u64>,
    sets: BTreeMap<String, BTreeSet<u64>>,
    /// The first and last time that each event was marked, in seconds of the wall clock.
    marks: BTreeMap<String, (f64, f64)>,
    pub samples: BTreeMap<String, Sample>,
    /// By tick of the wall clock: the newest commit that returned in it,
    pub newest_committed: BTreeMap<u64, u64>,
    /// and the oldest version given to a begin that was called in it.
    pub oldest_begun: BTreeMap<u64, u64>,
    /// A few of the answers that were wrong. Any fails the experiment.
    pub wrong: BTreeSet<String>,
    /// A few of the errors that calls gave.
    pub errors: BTreeSet<String>,
}

fn entry<'a, T: Default>(map: &'a mut BTreeMap<String, T>, name: &str) -> &'a mut T {
    map.entry(name.into()).or_default()
}

fn keep_example(examples: &mut BTreeSet<String>, text: String) {
    if examples.len() < MAX_EXAMPLES {
        examples.insert(text);
    }
}

impl Log {
    pub fn time<T>(&mut self, name: &str, call: impl FnOnce() -> T) -> T {
        let started = Instant::now();
        let result = call();
        self.record(name, started.elapsed());
        result
    }

    pub fn record(&mut self, name: &str, took: Duration) {
        entry(&mut self.latencies, name).record(took);
    }

    pub fn latency(&self, name: &str) -> Latency {
        self.latencies.get(name).map(Histogram::summary).unwrap_or_default()
    }

    pub fn add(&mut self, name: &str, amount: u64) {
        *entry(&mut self.counts, name) += amount;
    }

    pub fn count(&self, name: &str) -> u64 {
        self.counts.get(name).copied().unwrap_or(0)
    }

    pub fn insert(&mut self, set: &str, member: u64) {
        entry(&mut self.sets, set).insert(member);
    }

    pub fn set(&self, name: &str) -> BTreeSet<u64> {
        self.sets.get(name).cloned().unwrap_or_default()
    }

    pub fn mark(&mut self, event: &str) {
        let now_s = wall_clock().as_secs_f64();
        self.widen(event.into(), (now_s, now_s));
    }

    /// From the first mark of one event to the last of another.
    pub fn seconds(&self, from: &str, to: &str) -> f64 {
        self.marks.get(from).zip(self.marks.get(to)).map_or(f64::NAN, |(from, to)| to.1 - from.0)
    }

    /// The time between two samples, if both were taken.
    pub fn interval(&self, before: &str, after: &str) -> Option<Interval<'_>> {
        Some(Interval { before: self.samples.get(before)?, after: self.samples.get(after)? })
    }

    pub fn check(&mut self, is_right: bool, wrong: impl FnOnce() -> String) {
        if !is_right {
            keep_example(&mut self.wrong, wrong());
        }
    }

    /// Counts a call's error under `name`.
    pub fn tolerate<T>(&mut self, name: &str, result: saltpan_client::Result<T>) -> Option<T> {
        let note = |error| {
            self.add(name, 1);
            keep_example(&mut self.errors, format!("{name}: {error}"));
        };
        result.map_err(note).ok()
    }

    pub fn note_committed(&mut self, tick: u64, version: u64) {
        let newest = self.newest_committed.entry(tick).or_insert(version);
        *newest = version.max(*newest);
    }

    pub fn note_begun(&mut self, tick: u64, version: u64) {
        let oldest = self.oldest_begun.entry(tick).or_insert(version);
        *oldest = version.min(*oldest);
    }

    fn widen(&mut self, event: String, (first, last): (f64, f64)) {
        let span = self.marks.entry(event).or_insert((first, last));
        *span = (span.0.min(first), span.1.max(last));
    }

    pub fn merge(&mut self, other: Self) {
        for (name, histogram) in other.latencies {
            entry(&mut self.latencies, &name).merge(histogram);
        }
        other.counts.into_iter().for_each(|(name, count)| self.add(&name, count));
        other.sets.into_iter().for_each(|(name, set)| entry(&mut self.sets, &name).extend(set));
        other.marks.into_iter().for_each(|(event, span)| self.widen(event, span));
        self.samples.extend(other.samples);
        other.newest_committed.into_iter().for_each(|(tick, at)| self.note_committed(tick, at));
        other.oldest_begun.into_iter().for_each(|(tick, at)| self.note_begun(tick, at));
        other.wrong.into_iter().for_each(|text| keep_example(&mut self.wrong, text));
        other.errors.into_iter().for_each(|text| keep_example(&mut self.errors, text));
    }

    /// Does each job on a thread of its own, with a log of its own, and merges those.
    pub fn of_threads<J: Send>(
        jobs: impl IntoIterator<Item = J>,
        work: impl Fn(J, &mut Log) -> Result<()> + Sync,
    ) -> Result<Log> {
        let run = |job| {
            let mut log = Log::default();
            work(job, &mut log).map(|()| log)
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> = jobs.into_iter().map(|job| scope.spawn(|| run(job))).collect();
            let ends = threads.into_iter().map(|thread| thread.join());
            ends.map(|end| end.map_err(|_| anyhow!("a thread panicked"))?).collect()
        })
    }
}

impl FromIterator<Log> for Log {
    fn from_iter<I: IntoIterator<Item = Log>>(logs: I) -> Self {
        let mut all = Self::default();
        logs.into_iter().for_each(|log| all.merge(log));
        all
    }
}
