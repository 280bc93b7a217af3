//! Latencies, kept to two digits so that any number of them fits in a log.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Of microseconds. It is saved as pairs of a value and its count.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Histogram(hdrhistogram::Histogram<u64>);

#[derive(Debug, Default, Serialize)]
pub struct Latency {
    pub count: u64,
    pub median_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl Histogram {
    pub fn record(&mut self, took: Duration) {
        self.0 += took.as_micros() as u64;
    }

    pub fn merge(&mut self, other: Self) {
        self.0 += other.0;
    }

    /// Every figure is rounded up.
    pub fn summary(&self) -> Latency {
        let at = |quantile| self.0.value_at_quantile(quantile) as f64 / 1e3;
        Latency { count: self.0.len(), median_ms: at(0.5), p99_ms: at(0.99), max_ms: at(1.0) }
    }
}

impl Default for Histogram {
    fn default() -> Self {
        Self(hdrhistogram::Histogram::new(2).expect("it can keep two digits"))
    }
}

impl From<Vec<(u64, u64)>> for Histogram {
    fn from(counts: Vec<(u64, u64)>) -> Self {
        let mut histogram = Self::default();
        for (us, count) in counts {
            histogram.0.record_n(us, count).expect("it grows as needed");
        }
        histogram
    }
}

impl From<Histogram> for Vec<(u64, u64)> {
    fn from(Histogram(counts): Histogram) -> Self {
        counts.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value())).collect()
    }
}
