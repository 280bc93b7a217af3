//! How much of a voter's memory the directory takes, and whether it may take more.
//!
//! Every voter must decide alike, so this is reckoned from counts and never measured.

use saltpan_proto::directory::ArrayWrite;
use saltpan_proto::{Extent, Piece, Source};

use crate::Directory;

/// Each includes its part of an image. An entry is priced as if it were retired, which is dearer,
/// since deleting an array must never be refused.
const ENTRY_BYTES: u64 = 160;
const EXTENT_BYTES: u64 = 400;
const SHARD_BYTES: u64 = 56;

fn weight(entries: u64, extents: u64, shards: u64) -> u64 {
    entries * ENTRY_BYTES + extents * EXTENT_BYTES + shards * SHARD_BYTES
}

fn weight_of<'a>(pieces: impl Iterator<Item = &'a Piece>, extents: &[Extent]) -> u64 {
    let shards = extents.iter().map(|extent| extent.holders.len() as u64).sum();
    // Zeros have no entry of their own, but may split another.
    let entries = pieces.map(|piece| if piece.source == Source::Zeros { 1 } else { 2 }).sum();
    weight(entries, extents.len() as u64, shards)
}

impl Directory {
    /// About the most memory that the maps and extents take on a voter, with an image of them.
    pub fn footprint_bytes(&self) -> u64 {
        weight(self.arrays.map_entries(), self.extents.count(), self.extents.shards())
    }

    /// A commit that replaces at least as many entries as it adds may use the reserve.
    pub(crate) fn has_room_to_commit(&self, writes: &[ArrayWrite], extents: &[Extent]) -> bool {
        let pieces = || writes.iter().flat_map(|write| &write.pieces);
        let wanted_bytes = self.footprint_bytes() + weight_of(pieces(), extents);
        let replaced = || writes.iter().map(|write| self.entries_replaced(write)).sum::<usize>();
        wanted_bytes <= self.nodes.room_bytes - self.reserve_bytes()
            || (wanted_bytes <= self.nodes.room_bytes - self.reserve_bytes() / 2
                && replaced() >= pieces().count())
    }

    pub(crate) fn has_room_to_remap(&self, pieces: &[Piece], extents: &[Extent]) -> bool {
        self.footprint_bytes() + weight_of(pieces.iter(), extents) <= self.nodes.room_bytes
    }

    /// Kept for what makes the directory smaller in the end.
    fn reserve_bytes(&self) -> u64 {
        self.nodes.room_bytes / 8
    }

    /// How many entries lie wholly under the pieces of a write.
    fn entries_replaced(&self, write: &ArrayWrite) -> usize {
        let array = self.arrays.get(write.array).filter(|_| write.appended_rows.is_none());
        let covered = |piece: &Piece| array.map_or(0, |array| array.map.live.covered(&piece.bytes));
        write.pieces.iter().map(covered).sum()
    }
}
