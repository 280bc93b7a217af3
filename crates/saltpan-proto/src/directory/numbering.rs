//! Which version each entry of the log has.

use serde::{Deserialize, Serialize};

use crate::Version;

/// An entry's version is its index, until a forced recovery skips the versions that missing commits may
/// have had. Holds the index and the version at which each later run of consecutive versions starts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbering(Vec<(u64, Version)>);

impl Numbering {
    /// Counts on from `version` at the entry `index`. Both are greater than all before.
    pub fn skip_to(&mut self, index: u64, version: Version) {
        self.0.push((index, version));
    }

    /// The version of an entry.
    pub fn version_of(&self, index: u64) -> Version {
        let run = self.0.iter().rev().find(|(first, _)| *first <= index);
        Version(run.map_or(index, |&(first, version)| version.0.saturating_add(index - first)))
    }

    /// The last entry whose version is not later than this.
    pub fn index_of(&self, version: Version) -> u64 {
        let runs = self.0.partition_point(|(_, first)| *first <= version);
        let (index, first) = self.0[..runs].last().copied().unwrap_or_default();
        let last = self.0.get(runs).map_or(u64::MAX, |(next, _)| next.saturating_sub(1));
        index.saturating_add(version.0 - first.0).min(last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_skipped_version_belongs_to_the_entry_before_the_skip() {
        let mut numbering = Numbering::default();
        numbering.skip_to(10, Version(100));
        numbering.skip_to(20, Version(500));
        for (index, version) in [(0, 0), (9, 9), (10, 100), (19, 109), (20, 500), (25, 505)] {
            assert_eq!(numbering.version_of(index), Version(version));
            assert_eq!(numbering.index_of(Version(version)), index);
        }
        assert_eq!([10, 99, 110, 499].map(|it| numbering.index_of(Version(it))), [9, 9, 19, 19]);
    }
}
