//! What a reader sees of a map: an array's, perhaps under what a batch has staged for it.

use std::ops::Range;

use saltpan_proto::{ArrayId, Piece, Version};

use super::Array;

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

    pub fn layers(&self) -> impl Iterator<Item = (&Array, Version)> {
        self.staged.into_iter().chain([self.array])
    }

    /// The start of `bytes`, which is not empty: how far the answer reaches, and its pieces.
    pub fn page(&self, bytes: Range<u64>) -> (Range<u64>, Vec<Piece>) {
        let (covers, below) = self.array.0.map.page(self.array.1, bytes);
        let Some((staging, from)) = self.staged else { return (covers, below) };
        let (covers, mut pieces) = staging.map.page(from, covers);
        let starts = [covers.start].into_iter().chain(pieces.iter().map(|piece| piece.bytes.end));
        let ends = pieces.iter().map(|piece| piece.bytes.start).chain([covers.end]);
        let showing = |gap: Range<u64>| {
            let first = below.partition_point(|piece| piece.bytes.end <= gap.start);
            below[first..].iter().map_while(move |piece| piece.clip(&gap))
        };
        let showing: Vec<_> =
            starts.zip(ends).flat_map(|(start, end)| showing(start..end)).collect();
        pieces.extend(showing);
        pieces.sort_unstable_by_key(|piece| piece.bytes.start);
        (covers, pieces)
    }
}
