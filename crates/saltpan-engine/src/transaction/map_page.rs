//! A page of an array's map, as a node keeps it. Pure.

use std::ops::Range;
use std::sync::Arc;

use saltpan_proto::directory::MapPage;
use saltpan_proto::{Grid, Piece, SeriesId, Source, Tile};

/// A slice of a map. Bytes that it covers, and does not list, hold the array's fill value.
#[derive(Clone)]
pub(crate) struct Page {
    pub covers: Range<u64>,
    pub(super) listing: Arc<Listing>,
}

/// One answer of the directory. Later versions share the parts of it that are still right.
pub(super) struct Listing {
    entries: Vec<Entry>,
    /// Zeros that were written to an array with another fill value, ascending.
    zeros: Vec<Range<u64>>,
    /// By start, each with its layer. Two may have some of the same bytes.
    tiles: Vec<(Tile, Layer)>,
    /// For each of `tiles`, the furthest that it or an earlier one reaches.
    tiles_reach: Vec<u64>,
    grid: Grid,
}

impl Listing {
    /// About how many pieces' worth of memory it takes.
    pub fn weight(&self) -> usize {
        self.entries.len() + self.zeros.len() + 2 * self.tiles.len() + 8
    }
}

/// Where a tile lies. Each hides those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Layer {
    Map,
    Overlay,
    /// What the reader's batch has staged.
    Staged,
}

impl Layer {
    pub const ALL: [Self; 3] = [Self::Map, Self::Overlay, Self::Staged];
}

/// A run of an array's bytes that lies in a series.
pub(crate) struct Entry {
    pub bytes: Range<u64>,
    pub series: SeriesId,
    /// Where the first byte lies in the series.
    pub offset: u64,
}

impl Page {
    pub(super) fn of(page: MapPage) -> Self {
        let (page, mut entries, mut zeros) = (page.decoded(), Vec::new(), Vec::new());
        for Piece { bytes, source } in page.pieces {
            match source {
                Source::Hole | Source::Series { id: SeriesId::FILL, .. } => {}
                Source::Series { id: SeriesId::ZEROS, .. } => zeros.push(bytes),
                Source::Series { id, offset } => entries.push(Entry { bytes, series: id, offset }),
            }
        }
        let mut tiles = Vec::new();
        for (some, layer) in [page.tiles, page.overlay, page.staged].into_iter().zip(Layer::ALL) {
            tiles.extend(some.into_iter().map(|tile| (tile, layer)));
        }
        entries.shrink_to_fit();
        zeros.shrink_to_fit();
        tiles.shrink_to_fit();
        tiles.sort_by_key(|(tile, _)| tile.span.start);
        let further = |reach: &mut u64, (tile, _): &(Tile, _)| {
            *reach = tile.span.end.max(*reach);
            Some(*reach)
        };
        let tiles_reach = tiles.iter().scan(0, further).collect();
        let listing = Listing { entries, zeros, tiles, tiles_reach, grid: page.grid };
        Self { covers: page.covers, listing: Arc::new(listing) }
    }

    pub fn grid(&self) -> &Grid {
        &self.listing.grid
    }

    fn clip(&self, bytes: Range<u64>) -> Range<u64> {
        bytes.start.max(self.covers.start)..bytes.end.min(self.covers.end)
    }

    /// The parts of its tiles that lie within `bytes`, and within a box if one is given.
    pub fn tiles_in(
        &self,
        bytes: Range<u64>,
        bounds: Option<&[Range<u64>]>,
    ) -> impl Iterator<Item = (Tile, Layer)> + Send {
        let Listing { tiles, tiles_reach, grid, .. } = &*self.listing;
        let Range { start, end } = self.clip(bytes);
        let near = &tiles[tiles_reach.partition_point(|&reach| reach <= start)..];
        let near = near.iter().take_while(move |(tile, _)| tile.span.start < end);
        // A short read lies in the span of every tile of a job, and in the box of very few.
        let run = Piece { bytes: start..end, source: Source::Hole };
        let around =
            (start < end && self.has_tiles()).then(|| grid.tight_bounds(&grid.tile_of_run(&run)));
        let may_meet = move |(tile, _): &&(Tile, _)| {
            tile.span.end > start
                && around.as_ref().is_some_and(|around| grid.may_meet(tile.corners(), around))
        };
        near.filter(may_meet).filter_map(move |(tile, layer)| {
            let part = match bounds {
                Some(bounds) if !grid.may_meet(tile.corners(), bounds) => None,
                Some(bounds) => grid.restrict(tile, bounds, &(start..end)),
                None => grid.clip(tile, &(start..end)),
            };
            Some((part?, *layer))
        })
    }

    pub fn has_tiles(&self) -> bool {
        !self.listing.tiles.is_empty()
    }

    /// The entries within `bytes`, clipped to them.
    pub fn entries_in(&self, bytes: Range<u64>) -> impl Iterator<Item = Entry> {
        let (entries, Range { start, end }) = (&self.listing.entries, self.clip(bytes));
        let first = entries.partition_point(|entry| entry.bytes.end <= start);
        let clip = move |entry: &Entry| {
            let bytes = entry.bytes.start.max(start)..entry.bytes.end.min(end);
            Entry { offset: entry.offset + (bytes.start - entry.bytes.start), bytes, ..*entry }
        };
        entries[first..].iter().map(clip).take_while(|entry| !entry.bytes.is_empty())
    }

    /// The written zeros within `bytes`, clipped to them.
    pub fn zeros_in(&self, bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let (zeros, Range { start, end }) = (&self.listing.zeros, self.clip(bytes));
        let first = zeros.partition_point(|zeros| zeros.end <= start);
        let clip = move |zeros: &Range<u64>| zeros.start.max(start)..zeros.end.min(end);
        zeros[first..].iter().map(clip).take_while(|zeros| !zeros.is_empty())
    }
}
