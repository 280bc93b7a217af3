//! Which versions are over a day old, by the time that the log has counted. No date is involved.

use std::collections::VecDeque;

use saltpan_proto::Version;
use serde::{Deserialize, Serialize};

pub(crate) const DAY_S: u64 = 24 * 3600;
const MARK_EVERY_S: u64 = 1800;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ages {
    /// The sum of all ticks. It runs no faster than real time.
    clock_s: u64,
    /// The version at some times within the last day, oldest first.
    marks: VecDeque<(u64, Version)>,
    day_old: Version,
}

impl Ages {
    /// The newest version that is known to be a day old, or 0.
    pub fn day_old(&self) -> Version {
        self.day_old
    }

    pub fn tick(&mut self, elapsed_s: u32, now: Version) {
        self.clock_s = self.clock_s.saturating_add(elapsed_s.into());
        while let Some(&(at_s, version)) = self.marks.front()
            && self.clock_s - at_s >= DAY_S
        {
            self.day_old = version;
            self.marks.pop_front();
        }
        if self.marks.back().is_none_or(|&(at_s, _)| self.clock_s - at_s >= MARK_EVERY_S) {
            self.marks.push_back((self.clock_s, now));
        }
    }
}
