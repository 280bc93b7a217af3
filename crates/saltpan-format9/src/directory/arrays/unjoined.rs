//! The tiles of a map that joining has yet to look at.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::directory::index::spans::hull;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Unjoined {
    /// Where those start that the pass under way has left.
    pub pass: Range<u64>,
    /// Where those of the next pass start, and how many are new.
    pub starts: Range<u64>,
    pub count: usize,
}

impl Unjoined {
    pub fn note(&mut self, start: u64) {
        let own = start..start + 1;
        self.starts = if self.count == 0 { own } else { hull(&self.starts, &own) };
        self.count += 1;
    }
}
