//! What a node knows of one array's map, for all its recent versions at once. Pure.
//!
//! The array is cut into *slices*, each of which has been mapped alike from some version up to the
//! newest that the node has heard of. A commit ends only the slices that it wrote, so a new version
//! costs as much as its changes, and readers of different versions share everything else.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeMap;
use saltpan_proto::Version;

use super::map_page::{Listing, Page};

/// A fetch reaches over no more slices than this.
const MAX_SLICES_PER_FETCH: usize = 4096;

#[derive(Clone)]
struct Slice {
    since: Version,
    /// Absent until it has been fetched.
    listing: Option<Arc<Listing>>,
}

impl Slice {
    fn at(&self, version: Version) -> Option<&Arc<Listing>> {
        self.listing.as_ref().filter(|_| self.since <= version)
    }
}

impl PartialEq for Slice {
    fn eq(&self, other: &Self) -> bool {
        let address = |slice: &Self| slice.listing.as_ref().map(Arc::as_ptr);
        (self.since, address(self)) == (other.since, address(other))
    }
}

/// Every `version` that it is given must be one of those that it has been told about.
pub(super) struct Slices {
    /// Covers every byte.
    by_bytes: RangeMap<u64, Slice>,
    newest: Version,
    /// Of all the pages that have been added, though some may have been replaced since.
    added_weight: usize,
    max_weight: usize,
    /// The map has been too large to keep.
    pub has_overflowed: bool,
}

impl Slices {
    pub fn new(version: Version, max_weight: usize) -> Self {
        let by_bytes = [(0..u64::MAX, Slice { since: version, listing: None })].into();
        Self { by_bytes, newest: version, added_weight: 0, max_weight, has_overflowed: false }
    }

    /// About how many pieces' worth of memory it takes.
    pub fn weight(&self) -> usize {
        self.added_weight + 2 * self.by_bytes.len()
    }

    /// Moves on to a version in which only these `spans` have changed.
    pub fn advance(&mut self, version: Version, spans: &[Range<u64>]) {
        self.newest = version;
        for span in spans.iter().filter(|span| !span.is_empty()) {
            self.by_bytes.insert(span.clone(), Slice { since: version, listing: None });
        }
        self.make_room();
    }

    pub fn get(&self, version: Version, offset: u64) -> Option<Page> {
        let (covers, slice) = self.by_bytes.get_key_value(&offset)?;
        Some(Page { covers: covers.clone(), listing: slice.at(version)?.clone() })
    }

    /// Keeps the parts of a page that no later version has changed. Says whether those are all.
    pub fn insert(&mut self, version: Version, page: &Page) -> bool {
        self.make_room();
        self.added_weight += page.listing.weight();
        let mut runs: Vec<(Range<u64>, Version)> = Vec::new();
        for (bytes, slice) in self.by_bytes.overlapping(&page.covers) {
            let bytes = bytes.start.max(page.covers.start)..bytes.end.min(page.covers.end);
            match runs.last_mut() {
                _ if slice.since > version => {}
                Some((run, since)) if run.end == bytes.start => {
                    (run.end, *since) = (bytes.end, slice.since.max(*since));
                }
                _ => runs.push((bytes, slice.since)),
            }
        }
        let is_whole = runs.first().is_some_and(|(run, _)| *run == page.covers);
        for (run, since) in runs {
            self.by_bytes.insert(run, Slice { since, listing: Some(page.listing.clone()) });
        }
        is_whole
    }

    /// From the start of the slice in which `wanted` starts to the first known byte after `wanted`.
    pub fn gap_around(&self, version: Version, wanted: &Range<u64>) -> Range<u64> {
        let first = self.by_bytes.get_key_value(&wanted.start);
        let later = self.by_bytes.overlapping(wanted.end..u64::MAX).take(MAX_SLICES_PER_FETCH);
        let unknown = later.take_while(|(_, slice)| slice.at(version).is_none());
        let start = first.map_or(wanted.start, |(bytes, _)| bytes.start);
        start..unknown.last().map_or(wanted.end, |(bytes, _)| bytes.end)
    }

    /// Whether some of `bytes` are known and others are not.
    pub fn is_partly_known(&self, version: Version, bytes: &Range<u64>) -> bool {
        let mut known = self.by_bytes.overlapping(bytes).map(|(_, it)| it.at(version).is_some());
        known.next().is_some_and(|first| known.any(|other| other != first))
    }

    /// Drops all that it knows. From then on it takes pages only of its newest version, and later ones.
    pub fn forget(&mut self) {
        let has_overflowed = self.has_overflowed;
        *self = Self { has_overflowed, ..Self::new(self.newest, self.max_weight) };
    }

    fn make_room(&mut self) {
        if self.weight() <= self.max_weight {
            return;
        }
        let kept = self.by_bytes.iter().filter_map(|(_, slice)| slice.listing.as_ref());
        let kept = BTreeMap::from_iter(kept.map(|it| (Arc::as_ptr(it), it.weight())));
        self.added_weight = kept.values().sum();
        if self.weight() > self.max_weight / 4 * 3 {
            self.forget();
            self.has_overflowed = true;
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use proptest::prelude::*;
    use saltpan_proto::directory::MapPage;
    use saltpan_proto::{Piece, SeriesId, Source};

    use super::*;

    /// Each byte lies in the series that is named after the version which wrote it.
    pub fn page_of(written: &[u32], covers: Range<u64>) -> Page {
        let piece = |at: u64| Piece {
            bytes: at..at + 1,
            source: Source::Series { id: SeriesId([written[at as usize]; 3]), offset: 0 },
        };
        let pieces = covers.clone().map(piece).collect();
        let (tiles, overlay, staged, series, grid, as_of, more_tiles) = Default::default();
        Page::of(MapPage {
            covers,
            pieces,
            tiles,
            overlay,
            staged,
            series,
            grid,
            as_of,
            more_tiles,
            is_boxed: false,
            mosaics: Vec::new(),
        })
    }

    proptest! {
        #[test]
        fn a_reader_of_any_version_gets_only_what_that_version_maps(
            steps in prop::collection::vec((0..40u64, 1..24u64, any::<Option<usize>>()), 0..40),
            max_weight in 20..400usize,
        ) {
            let (mut slices, mut versions) = (Slices::new(Version(0), max_weight), vec![[0; 64]]);
            for (start, len, reader) in steps {
                let (bytes, count) = (start..start + len, versions.len());
                if let Some(at) = reader.map(|reader| reader % count) {
                    let page = page_of(&versions[at], bytes.clone());
                    let is_whole = slices.insert(Version(at as u64), &page);
                    let mut found = bytes.map(|byte| slices.get(Version(at as u64), byte));
                    prop_assert_eq!(is_whole, found.all(|page| page.is_some()));
                    prop_assert!(is_whole || at + 1 < count);
                } else {
                    versions.push(versions[count - 1]);
                    bytes.clone().for_each(|byte| versions[count][byte as usize] = count as u32);
                    slices.advance(Version(count as u64), &[bytes]);
                }
                for (at, written) in (0..).zip(&versions) {
                    let pages = Vec::from_iter((0..64).filter_map(|it| slices.get(Version(at), it)));
                    for entry in pages.iter().flat_map(|page| page.entries_in(0..64)) {
                        prop_assert_eq!(entry.series.0[0], written[entry.bytes.start as usize]);
                    }
                }
            }
        }
    }
}
