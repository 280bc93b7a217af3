//! Whether a range has been written since a version: yes, no, or no longer known.
//!
//! A map never understates when its bytes were written, but may overstate it. It notes a tile of holes
//! by its span, and compaction gives merged entries their newest version. So recent writes are kept
//! exactly, and for older ones the map is believed only where it is known not to overstate.
//!
//! None of this decides a command.

use std::ops::Range;

use crate::proto::{ArrayId, Source, Tile, Version};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::write_log::WriteLog;

/// Which of a map's stamps may be too late.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Overstated {
    /// Those of holes, up to this version.
    holes: Version,
    /// From the oldest write that has been merged with a later one, to the newest of the later ones.
    merged: Range<Version>,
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
}

/// What a map has to tell of the change that is being made to it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Notes {
    pub writes: Vec<(Version, Tile)>,
    pub overstated: Overstated,
    /// The last write whose stored bytes have now become a hole.
    pub emptied: Option<Version>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WriteHistory {
    writes: WriteLog,
    /// Those that made holes, again. They are fewer, so this goes further back.
    holes: WriteLog,
    overstated: OrdMap<ArrayId, Overstated>,
    /// Up to this version nothing was noted, so any stamp may be too late.
    unnoted: Version,
}

impl WriteHistory {
    /// For a directory that was stored without one at `version`.
    pub fn starting_after(version: Version) -> Self {
        let (writes, holes) = (WriteLog::after(version), WriteLog::after(version));
        Self { writes, holes, overstated: OrdMap::new(), unnoted: version }
    }

    pub(super) fn add(&mut self, id: ArrayId, all: impl Iterator<Item = Box<Notes>>) {
        for notes in all {
            let Notes { writes, overstated, emptied } = *notes;
            self.writes.extend(id, writes.iter());
            self.holes.extend(id, writes.iter().filter(|it| it.1.source == Source::Hole));
            emptied.into_iter().for_each(|version| self.holes.forget_through(id, version));
            if overstated != Overstated::default() {
                let known = self.overstated.entry(id).or_default();
                known.add_holes(overstated.holes);
                known.add_merged(overstated.merged);
            }
        }
    }

    pub(super) fn remove(&mut self, id: ArrayId) {
        self.overstated.remove(&id);
    }
}
