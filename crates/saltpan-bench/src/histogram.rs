//! Latencies, kept to two digits so that any number of them fits in a log.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Counts by microseconds, rounded up.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u64, u64>);

#[derive(Debug, Default, Serialize)]
pub struct Latency {
    pub count: u64,
    pub median_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl Histogram {
    pub fn record(&mut self, took: Duration) {
        let us = took.as_micros().max(1) as u64;
        *self
            .0
            .entry(us.next_multiple_of(10u64.pow(us.ilog10().saturating_sub(1))))
            .or_default() += 1;
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(us, count)| *self.0.entry(us).or_default() += count);
    }

    pub fn summary(&self) -> Latency {
        let count = self.0.values().sum();
        let at_percent = |percent: u64| {
            let mut seen = 0;
            let reached = self.0.iter().find(|&(_, more)| {
                seen += more;
                seen * 100 >= count * percent
            });
            reached.map_or(0.0, |(&us, _)| us as f64 / 1e3)
        };
        Latency {
            count,
            median_ms: at_percent(50),
            p99_ms: at_percent(99),
            max_ms: at_percent(100),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_never_flatters() {
        let mut histogram = Histogram::default();
        (1..=1000).for_each(|ms| histogram.record(Duration::from_micros(ms * 1000 + 1)));
        let Latency { median_ms, p99_ms, max_ms, .. } = histogram.summary();
        assert_eq!((median_ms, p99_ms, max_ms), (510.0, 1000.0, 1100.0));
    }
}
