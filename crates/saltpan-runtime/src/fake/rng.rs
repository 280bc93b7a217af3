//! Seeded draws.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};

/// A stream of draws that is the same on every machine. Clones share it.
#[derive(Clone)]
pub struct SeededRng(Arc<Mutex<Xoshiro256PlusPlus>>);

impl SeededRng {
    /// The stream of this seed.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed))))
    }

    /// A new stream, whose draws do not disturb this one.
    pub fn fork(&self) -> Self {
        Self::new(self.bits())
    }

    /// 64 random bits.
    pub fn bits(&self) -> u64 {
        self.0.lock().next_u64()
    }

    /// A number in `range`, or its start if it is empty.
    pub fn within(&self, range: Range<u64>) -> u64 {
        range.start + self.bits() % range.end.saturating_sub(range.start).max(1)
    }

    /// An index into something of this length.
    pub fn index(&self, len: usize) -> usize {
        self.within(0..len as u64) as usize
    }

    /// One of `items`.
    pub fn pick<'a, T>(&self, items: &'a [T]) -> Option<&'a T> {
        items.get(self.index(items.len()))
    }

    /// True this many times in a hundred.
    pub fn percent(&self, percent: u64) -> bool {
        percent > 0 && self.within(0..100) < percent
    }

    /// A time in `range_ms`. Simulated timers count whole milliseconds.
    pub fn millis(&self, range_ms: Range<u64>) -> Duration {
        Duration::from_millis(self.within(range_ms))
    }
}
