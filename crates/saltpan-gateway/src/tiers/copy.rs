//! How long a disposable copy is kept, and how it is checked.

use std::time::Duration;

use saltpan_memory::Course;

/// A copy is kept for a few periods of its sweep, within these bounds, and each read renews it.
const STAY_PERIODS: u32 = 3;
const MIN_STAY: Duration = Duration::from_secs(3);
const MAX_STAY: Duration = Duration::from_secs(3600);

/// What is foreseen for a block that will be swept again.
#[derive(Clone, Copy)]
pub(super) struct Reuse {
    pub stay: Duration,
    pub sweeps_left: u32,
}

impl Reuse {
    pub fn of(course: &Course) -> Option<Self> {
        let stay = course.period().saturating_mul(STAY_PERIODS).clamp(MIN_STAY, MAX_STAY);
        course.repeats().then_some(Self { stay, sweeps_left: course.sweeps_left() })
    }
}

/// What a copy must match to be believed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Fingerprint {
    pub len: usize,
    checksum: u64,
}

impl Fingerprint {
    pub fn of(bytes: &[u8]) -> Self {
        Self { len: bytes.len(), checksum: xxhash_rust::xxh3::xxh3_64(bytes) }
    }
}
