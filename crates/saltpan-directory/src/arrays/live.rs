//! The newest version of an array's map.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use saltpan_proto::{ExtentId, Piece, Source, Version};
use serde::{Deserialize, Serialize};

use crate::leaves::{Keyed, Leaves};
use crate::spans::{hull, intersection, length};

/// Compaction works on one aligned window at a time.
pub(crate) const WINDOW_BYTES: u64 = 4 << 20;
/// One compaction takes on no more than this many segments, so that its record is quick to apply.
pub(crate) const MAX_COMPACTED_SEGMENTS: usize = 128 << 10;
/// A written run shorter than this is a fragment.
const FRAGMENT_BYTES: u64 = 64 << 10;
/// A window with this many fragments is worth compacting.
const FRAGMENTED: u32 = 32;

/// A run of an array's bytes that lies in one extent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub start: u64,
    pub extent: ExtentId,
    /// An extent is under 4 GiB.
    pub offset: u32,
    pub len: u32,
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
        self.start..self.start + u64::from(self.len)
    }

    pub fn clip(&self, bytes: &Range<u64>) -> Option<Self> {
        let part = intersection(&self.bytes(), bytes);
        (!part.is_empty()).then(|| Self {
            start: part.start,
            offset: self.offset + (part.start - self.start) as u32,
            len: length(&part) as u32,
            ..*self
        })
    }

    pub fn piece(&self) -> Piece {
        let source = Source::Extent { id: self.extent, offset: self.offset.into() };
        Piece { bytes: self.bytes(), source }
    }

    /// What compaction made is never a fragment, so compaction comes to an end.
    fn is_fragment(&self) -> bool {
        self.born == self.written && u64::from(self.len) < FRAGMENT_BYTES
    }
}

/// Those of some disjoint segments that lie within `bytes`, ascending and clipped.
pub(super) fn within(
    segments: &Leaves<Segment>,
    bytes: Range<u64>,
) -> impl Iterator<Item = Segment> + '_ {
    segments.from(bytes.start.saturating_add(1)).map_while(move |segment| segment.clip(&bytes))
}

/// A window in which fragments start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Window {
    pub fragments: u32,
    /// The last commit that added a fragment.
    pub touched: Version,
    /// How many commits have added one since it was last compacted.
    pub commits: u32,
}

/// Disjoint segments. Bytes in none of them hold the fill value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LiveMap {
    segments: Leaves<Segment>,
    bytes: u64,
    windows: BTreeMap<u64, Window>,
    fragmented: BTreeSet<u64>,
}

impl LiveMap {
    pub fn entries(&self) -> usize {
        self.segments.len()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The segments within `bytes`, ascending and clipped.
    pub fn within(&self, bytes: Range<u64>) -> impl Iterator<Item = Segment> + '_ {
        within(&self.segments, bytes)
    }

    /// How many segments lie wholly within `bytes`.
    pub fn covered(&self, bytes: &Range<u64>) -> usize {
        let after = self.segments.from(bytes.start.saturating_add(1));
        let ending = after.take_while(|segment| segment.bytes().end <= bytes.end);
        ending.filter(|segment| segment.start >= bytes.start).count()
    }

    /// Adds a segment where there is none.
    pub fn insert(&mut self, segment: Segment) {
        self.bytes += u64::from(segment.len);
        if segment.is_fragment() {
            let number = segment.start / WINDOW_BYTES;
            let window = self.windows.entry(number).or_default();
            window.fragments += 1;
            if segment.born > window.touched {
                window.touched = segment.born;
                window.commits = window.commits.saturating_add(1);
            }
            if window.fragments == FRAGMENTED {
                self.fragmented.insert(number);
            }
        }
        self.segments.insert(segment);
    }

    /// Takes out exactly `bytes`. What is left of a segment stays as old as it was.
    pub fn cut(&mut self, bytes: &Range<u64>) -> Vec<Segment> {
        let taken: Vec<_> = self.within(bytes.clone()).collect();
        for part in &taken {
            let end = self.segments.from(part.start + 1).next().map(Segment::key);
            let Some(whole) = end.and_then(|end| self.segments.remove(end)) else { continue };
            for rest in [0..bytes.start, bytes.end..u64::MAX] {
                whole.clip(&rest).into_iter().for_each(|rest| self.insert(rest));
            }
            self.uncount(&whole);
        }
        taken
    }

    /// Takes out the segments that lie wholly within `bytes`, far quicker than [`Self::cut`] would.
    pub fn cut_in_bulk(&mut self, bytes: &Range<u64>) -> Leaves<Segment> {
        let first = self.segments.from(bytes.start + 1).find(|it| it.start >= bytes.start);
        let first = first.map(Segment::key).filter(|&first| first <= bytes.end);
        let taken = first.map(|first| self.segments.split_off(first..=bytes.end));
        let taken = taken.unwrap_or_default();
        taken.iter().for_each(|segment| self.uncount(segment));
        taken
    }

    pub fn into_segments(self) -> Leaves<Segment> {
        self.segments
    }

    fn uncount(&mut self, segment: &Segment) {
        self.bytes -= u64::from(segment.len);
        let number = segment.start / WINDOW_BYTES;
        if segment.is_fragment()
            && let Some(window) = self.windows.get_mut(&number)
        {
            window.fragments -= 1;
            if window.fragments + 1 == FRAGMENTED {
                self.fragmented.remove(&number);
            } else if window.fragments == 0 {
                self.windows.remove(&number);
            }
        }
    }

    /// Notes that the window around `offset` has just been compacted.
    pub fn compacted(&mut self, offset: u64) {
        if let Some(window) = self.windows.get_mut(&(offset / WINDOW_BYTES)) {
            window.commits = 0;
        }
    }

    /// The numbers of the fragmented windows, from `first` on.
    pub fn fragmented_from(&self, first: u64) -> impl Iterator<Item = u64> + '_ {
        self.fragmented.range(first..).copied()
    }

    pub fn fragmented_window(&self, number: u64) -> Option<Window> {
        self.windows.get(&number).copied().filter(|window| window.fragments >= FRAGMENTED)
    }

    /// From the first fragment of a window to its last, or as far as one remap may go. Large
    /// neighbours need no rewriting.
    pub fn fragments_span(&self, number: u64) -> Option<Range<u64>> {
        let window = number * WINDOW_BYTES..(number + 1) * WINDOW_BYTES;
        self.segments
            .from(window.start + 1)
            .take_while(|segment| segment.start < window.end)
            .skip_while(|segment| segment.start < window.start || !segment.is_fragment())
            .take(MAX_COMPACTED_SEGMENTS)
            .filter(|segment| segment.is_fragment())
            .map(Segment::bytes)
            .reduce(|span, bytes| hull(&span, &bytes))
    }
}
