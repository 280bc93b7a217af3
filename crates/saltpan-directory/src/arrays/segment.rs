//! The entries of a map that are runs.

use std::ops::Range;

use saltpan_proto::{Piece, SeriesId, Source, Version};
use serde::{Deserialize, Serialize};

use crate::index::leaves::{Keyed, Leaves};
use crate::index::spans::{intersection, length};
use crate::series::Reference;

/// Compaction works on one aligned window at a time.
pub(crate) const WINDOW_BYTES: u64 = 4 << 20;
/// A written run shorter than this is a fragment.
const FRAGMENT_BYTES: u64 = 64 << 10;
/// What a fragment weighs that lies within a window's length.
pub(crate) const FRAGMENT_WEIGHT: u64 = 128;

/// A run of an array's bytes that lies in one series.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub start: u64,
    pub series: SeriesId,
    pub offset: u64,
    pub len: u64,
    /// The first version that maps these bytes here.
    pub born: Version,
    /// When a program last wrote them: before `born` if compaction has moved them since.
    pub written: Version,
}

/// By end, so that one descent finds the first segment of a range.
impl Keyed for Segment {
    type Key = u64;

    fn key(&self) -> u64 {
        self.bytes().end
    }
}

impl Segment {
    pub fn bytes(&self) -> Range<u64> {
        self.start..self.start + self.len
    }

    pub fn clip(&self, bytes: &Range<u64>) -> Option<Self> {
        let part = intersection(&self.bytes(), bytes);
        (!part.is_empty()).then(|| Self {
            start: part.start,
            offset: self.offset + (part.start - self.start),
            len: length(&part),
            ..*self
        })
    }

    /// How many of its bytes are in an archive's files: all or none.
    pub fn external_len(&self) -> u64 {
        if self.series.is_external() { self.len } else { 0 }
    }

    pub fn piece(&self) -> Piece {
        let source = Source::Series { id: self.series, offset: self.offset };
        Piece { bytes: self.bytes(), source }
    }

    pub fn reference(&self) -> Reference<'static> {
        Reference::run(self.series, self.offset, self.len)
    }

    /// Compaction leaves external bytes alone, as it does holes.
    pub(super) fn weight(&self) -> u64 {
        if self.series.is_external() {
            0
        } else {
            weight(&self.bytes(), self.len, self.born, self.written)
        }
    }
}

/// How much an entry counts towards compacting the window where it starts: nothing unless it is a
/// fragment. To be rid of a thin tile takes a rewrite of its whole span, so a long one counts for less.
/// What compaction made is never a fragment, so compaction comes to an end.
pub(super) fn weight(span: &Range<u64>, len: u64, born: Version, written: Version) -> u64 {
    let is_fragment = born == written && len < FRAGMENT_BYTES;
    let windows = length(span).div_ceil(WINDOW_BYTES).max(1);
    if is_fragment { FRAGMENT_WEIGHT.div_ceil(windows) } else { 0 }
}

/// Those of some disjoint segments that lie within `bytes`, ascending and clipped.
pub(super) fn within(
    segments: &Leaves<Segment>,
    bytes: Range<u64>,
) -> impl Iterator<Item = Segment> + '_ {
    segments.from(bytes.start.saturating_add(1)).map_while(move |segment| segment.clip(&bytes))
}
