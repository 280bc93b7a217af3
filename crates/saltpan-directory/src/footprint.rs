//! How much of a voter's memory the directory takes, and whether it may take more.
//!
//! Every voter must decide alike, so this is reckoned from counts and never measured.

use saltpan_proto::directory::ArrayWrite;
use saltpan_proto::{ArraySpec, Error, Extent, Piece, Result, SnapshotInfo, Source};

use crate::Directory;

/// Each includes its part of an image. An entry is priced as if it were retired, which is dearer,
/// since deleting an array must never be refused.
const ENTRY_BYTES: u64 = 160;
const EXTENT_BYTES: u64 = 400;
const SHARD_BYTES: u64 = 56;
const ARRAY_BYTES: u64 = 2560;
const ARRAY_IN_SNAPSHOT_BYTES: u64 = 576;
/// While an image is made, a name or attributes are in the directory, its frozen copy and the image.
const COPIES_OF_TEXT: u64 = 3;

fn weight(entries: u64, extents: u64, shards: u64) -> u64 {
    entries * ENTRY_BYTES + extents * EXTENT_BYTES + shards * SHARD_BYTES
}

fn weight_of<'a>(pieces: impl Iterator<Item = &'a Piece>, extents: &[Extent]) -> u64 {
    let shards = extents.iter().map(|extent| extent.holders.len() as u64).sum();
    // A hole has no entry of its own, but may split another.
    let entries = pieces.map(|piece| if piece.source == Source::Hole { 1 } else { 2 }).sum();
    weight(entries, extents.len() as u64, shards)
}

pub(crate) fn weight_of_text(text: &str) -> u64 {
    COPIES_OF_TEXT * text.len() as u64
}

fn weight_of_texts(spec: &ArraySpec, attrs: &str) -> u64 {
    weight_of_text(&spec.name)
        + weight_of_text(&spec.dtype)
        + weight_of_text(attrs)
        + COPIES_OF_TEXT * spec.fill.leading_bytes().len() as u64
}

pub(crate) fn weight_of_array(spec: &ArraySpec, attrs: &str) -> u64 {
    ARRAY_BYTES + weight_of_texts(spec, attrs)
}

pub(crate) fn weight_of_snapshot(snapshot: &SnapshotInfo) -> u64 {
    let specs = snapshot.arrays.iter().map(|array| &array.spec);
    let arrays = specs.map(|spec| ARRAY_IN_SNAPSHOT_BYTES + weight_of_texts(spec, &spec.attrs));
    ARRAY_IN_SNAPSHOT_BYTES + weight_of_text(&snapshot.name) + arrays.sum::<u64>()
}

impl Directory {
    /// About the most memory that the maps, extents and catalog take on a voter, with an image.
    pub fn footprint_bytes(&self) -> u64 {
        weight(self.arrays.map_entries(), self.extents.count(), self.extents.shards())
            + self.catalog.footprint_bytes
    }

    /// The catalog's share, from nothing. An image does not hold it.
    pub(crate) fn weigh_catalog(&self) -> u64 {
        let arrays = self.under("").map(|array| weight_of_array(&array.spec, &array.attrs));
        arrays.chain(self.catalog.snapshots.values().map(weight_of_snapshot)).sum()
    }

    /// The last check of a change to the catalog, which must then be made. One that adds nothing
    /// always passes. So does any while the catalog is small: the map may be full only for the
    /// moment, as just after a delete, and a catalog change does not wait as a commit does.
    pub(crate) fn reweigh_catalog(&mut self, old_bytes: u64, new_bytes: u64) -> Result<()> {
        let catalog_bytes = self.catalog.footprint_bytes - old_bytes + new_bytes;
        let wanted_bytes = self.footprint_bytes() - old_bytes + new_bytes;
        if new_bytes > old_bytes
            && catalog_bytes > self.reserve_bytes() / 4
            && wanted_bytes > self.nodes.room_bytes - self.reserve_bytes()
        {
            let advice = "delete arrays or snapshots, or store large attributes as arrays";
            return Err(Error::NoSpace(format!("the directory's memory is full; {advice}")));
        }
        self.catalog.footprint_bytes = catalog_bytes;
        Ok(())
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
