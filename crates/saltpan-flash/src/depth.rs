//! How many large transfers to keep at the disk. No I/O.
//!
//! While a device has idle channels, one more transfer does not slow the others. Once it is full,
//! more only wait inside it, ahead of small ones. So, as TCP Vegas does, this compares each
//! transfer's time with the best seen for its size, and goes deeper only while the two are close.

use std::collections::BTreeMap;
use std::time::Duration;

const MAX_DEPTH: usize = 32;
/// In multiples of the best time.
const DEEPEN_BELOW: f64 = 1.5;
const BACK_OFF_ABOVE: f64 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Deepen,
    BackOff,
}

pub struct Depth {
    least: usize,
    depth: usize,
    /// Seconds for each byte, by size in half octaves. It is never forgotten: under a steady load
    /// it would creep up, and the depth with it.
    best: BTreeMap<u32, f64>,
    /// Quick transfers less slow ones, since the last step.
    balance: isize,
}

impl Depth {
    pub fn new(least: usize) -> Self {
        Self { least, depth: least, best: BTreeMap::new(), balance: 0 }
    }

    pub fn get(&self) -> usize {
        self.depth
    }

    /// A transfer that has not `queued` shows no need for more depth.
    pub fn handle_transfer(&mut self, bytes: usize, took: Duration, queued: bool) -> Option<Step> {
        let pace = took.as_secs_f64() / bytes as f64;
        let best = self.best.entry((bytes as u64).saturating_pow(2).ilog2()).or_insert(pace);
        *best = pace.min(*best);
        self.balance += isize::from(queued && pace < *best * DEEPEN_BELOW);
        self.balance -= isize::from(pace > *best * BACK_OFF_ABOVE);
        // At most one step for each round of transfers, since a step shows only in the next round.
        if self.balance.unsigned_abs() < self.depth {
            return None;
        }
        let (step, depth) = match std::mem::take(&mut self.balance) {
            1.. => (Step::Deepen, self.depth + 1),
            _ => (Step::BackOff, self.depth - 1),
        };
        (self.least..=MAX_DEPTH).contains(&depth).then(|| {
            self.depth = depth;
            step
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps busy a device that serves `channels` transfers at once, each in a millisecond.
    fn settle(depth: &mut Depth, channels: usize) -> usize {
        for _ in 0..1000 {
            let took = Duration::from_millis(1).mul_f64(depth.depth.max(channels) as f64);
            depth.handle_transfer(1 << 20, took / channels as u32, true);
        }
        depth.depth
    }

    #[test]
    fn the_depth_follows_the_parallelism_of_the_device() {
        let mut depth = Depth::new(2);
        assert!((8..=16).contains(&settle(&mut depth, 8)));
        assert_eq!(settle(&mut depth, 1), 2);
        assert_eq!(settle(&mut depth, 100), MAX_DEPTH);
    }
}
