//! The wall clock, which is all that workers on different machines have in common.

use std::time::{Duration, SystemTime};

pub fn wall_clock() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
