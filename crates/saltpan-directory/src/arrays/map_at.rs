//! What a reader sees of an array: its map, under its overlay or under what a batch has staged for it.

use std::ops::Range;

use saltpan_proto::directory::MapPage;
use saltpan_proto::{ArrayId, Piece, Version};

use super::{Array, VersionedMap};

/// Each array comes with the start of the reader's epoch. Later changes to a map, within that epoch,
/// are those of a batch that is not yet visible.
pub(crate) struct MapAt<'a> {
    pub array: (&'a Array, Version),
    pub staged: Option<(&'a Array, Version)>,
}

impl MapAt<'_> {
    /// The array and the version by which nodes cache it. Equal names mean equal maps.
    pub fn name(&self) -> (ArrayId, Version) {
        let (top, from) = self.staged.unwrap_or(self.array);
        (top.id, from.max(self.array.1))
    }

    /// The lower one first, each with its array and version.
    pub fn layers(&self) -> [((ArrayId, &VersionedMap), Version); 2] {
        let (array, from) = self.array;
        let staged = self.staged.map(|(staging, from)| ((staging.id, &staging.map), from));
        [((array.id, &array.map), from), staged.unwrap_or(((array.id, &array.overlay), from))]
    }

    /// The start of `bytes`, which is not empty, without the descriptors of its series.
    pub fn page(&self, mut covers: Range<u64>, tiles_from: Option<u64>, as_of: Version) -> MapPage {
        let [below, above] = self.layers().map(|((_, map), from)| {
            let pieces;
            (covers, pieces) = map.page(from, covers.clone());
            pieces
        });
        let [(tiles, more), (mut overlay, more_above)] = self
            .layers()
            .map(|((_, map), from)| map.tiles(from, &mut covers, tiles_from.unwrap_or(0)));
        let more_tiles = more.into_iter().chain(more_above).min().filter(|&it| it < covers.end);
        let mut above: Vec<_> = above.iter().filter_map(|piece| piece.clip(&covers)).collect();
        let grid = self.array.0.map.live.grid().clone();
        if !tiles.is_empty() || more_tiles.or(tiles_from).is_some() {
            overlay.extend(above.drain(..).map(|piece| grid.tile_of_run(&piece)));
        }
        let pieces = lay_over(&below, above, &covers);
        MapPage { covers, pieces, tiles, overlay, more_tiles, as_of, grid, series: Vec::new() }
    }
}

/// The `pieces`, which lie within `covers`, and what shows there of those `below`.
fn lay_over(below: &[Piece], mut pieces: Vec<Piece>, covers: &Range<u64>) -> Vec<Piece> {
    let starts = [covers.start].into_iter().chain(pieces.iter().map(|piece| piece.bytes.end));
    let ends = pieces.iter().map(|piece| piece.bytes.start).chain([covers.end]);
    let showing = |gap: Range<u64>| {
        let first = below.partition_point(|piece| piece.bytes.end <= gap.start);
        below[first..].iter().map_while(move |piece| piece.clip(&gap))
    };
    let showing: Vec<_> = starts.zip(ends).flat_map(|(start, end)| showing(start..end)).collect();
    pieces.extend(showing);
    pieces.sort_unstable_by_key(|piece| piece.bytes.start);
    pieces
}
