//! How fast this node protects extents, and so how much its programs may leave to their end calls.

use parking_lot::Mutex;
use saltpan_runtime::Counter;
use tokio::time::Instant;

use crate::calls::SMALL_BYTES;

/// Of an end call's 10 s. The rest is for the outbox, the record, and a network that has got slower.
const FLUSH_WITHIN_S: f64 = 3.0;
/// A measurement loses half its weight in this much time of sending.
const HALF_LIFE_S: f64 = 2.0;
/// A node starts as if it had sent at about 1 Gbit/s to two holders, for a moment.
const FIRST_BYTES: f64 = (16 << 20) as f64;
const FIRST_BUSY_S: f64 = 0.25;

pub(crate) struct Throughput {
    pub most_unsent_bytes: Counter,
    state: Mutex<State>,
}

/// Only time in which some extent is in flight counts.
struct State {
    in_flight: usize,
    counted_until: Instant,
    bytes: f64,
    busy_s: f64,
}

/// An extent that is being protected.
pub(crate) struct Sending<'a> {
    throughput: &'a Throughput,
    bytes: usize,
    landed_bytes: usize,
}

impl Sending<'_> {
    /// Counts its bytes. Of one that is given up, only the time counts.
    pub fn finish(mut self) {
        self.landed_bytes = self.bytes;
    }
}

impl Throughput {
    pub fn new() -> Self {
        let (bytes, busy_s, most_unsent_bytes) = (FIRST_BYTES, FIRST_BUSY_S, Counter::default());
        most_unsent_bytes.set((bytes / busy_s * FLUSH_WITHIN_S) as u64);
        let state = State { in_flight: 0, counted_until: Instant::now(), bytes, busy_s };
        Self { most_unsent_bytes, state: state.into() }
    }

    /// Times an extent until the result is dropped. A small one would show only the latency.
    pub fn start(&self, bytes: usize) -> Option<Sending<'_>> {
        (bytes as u64 > SMALL_BYTES).then(|| {
            let mut state = self.state.lock();
            if state.in_flight == 0 {
                state.counted_until = Instant::now();
            }
            state.in_flight += 1;
            Sending { throughput: self, bytes, landed_bytes: 0 }
        })
    }
}

impl Drop for Sending<'_> {
    fn drop(&mut self) {
        let (mut state, now) = (self.throughput.state.lock(), Instant::now());
        let busy_s = (now - std::mem::replace(&mut state.counted_until, now)).as_secs_f64();
        let weight = (-busy_s / HALF_LIFE_S).exp2();
        state.bytes = state.bytes * weight + self.landed_bytes as f64;
        state.busy_s = state.busy_s * weight + busy_s;
        state.in_flight -= 1;
        self.throughput.most_unsent_bytes.set((state.bytes / state.busy_s * FLUSH_WITHIN_S) as u64);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_limit_follows_the_rate_and_idle_time_does_not_count() {
        let throughput = Throughput::new();
        for (each_ms, mib) in [(1000, 24), (10, 2400), (1000, 24)] {
            for _ in 0..30_000 / each_ms {
                let both = [throughput.start(4 << 20), throughput.start(4 << 20)];
                sleep(Duration::from_millis(each_ms)).await;
                both.into_iter().flatten().for_each(Sending::finish);
                sleep(Duration::from_secs(5)).await;
            }
            let limit_mib = throughput.most_unsent_bytes.get() >> 20;
            assert!(limit_mib.abs_diff(mib) <= mib / 10, "{limit_mib} MiB, not {mib}");
        }
    }
}
