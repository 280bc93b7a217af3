//! What a map can tell of when its bytes were written. See [`super::write_history`].

use std::ops::Range;

use saltpan_proto::{Tile, Version};
use serde::{Deserialize, Serialize};

/// When a map says that some bytes were last written.
#[derive(Clone, Copy)]
pub(crate) enum Stamp {
    /// They lie where their commit put them, so it is right.
    InPlace(Version),
    /// Their entry has been rewritten since.
    Moved(Version),
    Hole(Version),
}

impl Stamp {
    pub(super) fn of_entry(born: Version, written: Version) -> Self {
        if born == written { Self::InPlace(written) } else { Self::Moved(written) }
    }

    pub(super) fn version(self) -> Version {
        let (Self::InPlace(version) | Self::Moved(version) | Self::Hole(version)) = self;
        version
    }
}

/// Which of a map's stamps may be too late.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Overstated {
    /// Those of holes, up to this version.
    pub holes: Version,
    /// From the oldest write that has been merged with a later one, to the newest of the later ones.
    pub merged: Range<Version>,
}

impl Overstated {
    pub fn add_holes(&mut self, version: Version) {
        self.holes = self.holes.max(version);
    }

    pub fn add_merged(&mut self, versions: Range<Version>) {
        if self.merged.is_empty() && !versions.is_empty() {
            self.merged = versions;
        } else if !versions.is_empty() {
            self.merged = self.merged.start.min(versions.start)..self.merged.end.max(versions.end);
        }
    }

    /// Whether a stamp that is later than `since` shows a write after it.
    pub fn confirms(&self, stamp: Stamp, since: Version) -> bool {
        match stamp {
            Stamp::InPlace(_) => true,
            Stamp::Moved(written) => written > self.merged.end || since < self.merged.start,
            Stamp::Hole(written) => written > self.holes,
        }
    }
}

/// What a map has to tell of the change that is being made to it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Notes {
    pub writes: Vec<(Version, Tile)>,
    pub overstated: Overstated,
    /// The last write whose stored bytes have now become a hole.
    pub emptied: Option<Version>,
}
