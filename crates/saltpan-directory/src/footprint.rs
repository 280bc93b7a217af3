//! How much of a voter's memory the directory takes.
//!
//! Every voter must decide alike, so this is reckoned from counts and never measured.

use saltpan_proto::{ArraySpec, Piece, Series, SnapshotInfo, Source};

/// Each includes its part of a Raft snapshot. An entry is priced as if it were retired, which is dearer,
/// since deleting an array must never be refused.
pub(crate) const ENTRY_BYTES: u64 = 160;
/// A tile takes about as much memory as this many runs, with its entries in the index.
pub(crate) const ENTRIES_PER_TILE: usize = 3;
const SERIES_BYTES: u64 = 448;
/// A row of a series' table, its part of a snapshot, and the count that it gets once parts of the series are overwritten.
const EXTENT_BYTES: u64 = 30;
const HOLDER_BYTES: u64 = 56;
pub(crate) const HOLE_BYTES: u64 = 96;
const ARRAY_BYTES: u64 = 2560;
const ARRAY_IN_SNAPSHOT_BYTES: u64 = 576;
const PURGED_NAME_BYTES: u64 = 128;
pub(crate) const MEMBER_CHANGE_BYTES: u64 = 160;
pub(crate) const SNAPSHOT_DEPTH_BYTES: u64 = 64;
/// While a Raft snapshot is made, a name or attributes are in the directory, its frozen copy and the encoding.
const COPIES_OF_TEXT: u64 = 3;

pub(crate) fn weight_of_series(series: &Series) -> u64 {
    let holders: usize = series.sets().iter().map(|set| set.holders.len()).sum();
    SERIES_BYTES + u64::from(series.count()) * EXTENT_BYTES + holders as u64 * HOLDER_BYTES
}

/// What a user is charged for a series. Its holders are the pool's choice, and may change.
pub(crate) fn charge_for_series(series: &Series) -> u64 {
    SERIES_BYTES + u64::from(series.count()) * EXTENT_BYTES + 3 * HOLDER_BYTES
}

pub(crate) fn weight_of<'a>(
    pieces: impl Iterator<Item = &'a Piece>,
    tiles: usize,
    series: &[Series],
) -> u64 {
    // A hole has no entry of its own, but may split another.
    let entries: u64 = pieces.map(|piece| if piece.source == Source::Hole { 1 } else { 2 }).sum();
    (entries + (tiles * ENTRIES_PER_TILE) as u64) * ENTRY_BYTES
        + series.iter().map(weight_of_series).sum::<u64>()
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

/// What an array adds to a snapshot.
pub(crate) fn weight_of_copy(spec: &ArraySpec, attrs: &str) -> u64 {
    ARRAY_IN_SNAPSHOT_BYTES + weight_of_texts(spec, attrs)
}

/// What is left of that once the array has been purged.
pub(crate) fn weight_of_purged(name: &str) -> u64 {
    PURGED_NAME_BYTES + weight_of_text(name)
}

pub(crate) fn weight_of_snapshot(snapshot: &SnapshotInfo) -> u64 {
    let specs = snapshot.arrays.iter().map(|array| &array.spec);
    weight_of_snapshot_of(&snapshot.name, specs.map(|spec| (spec, &*spec.attrs)))
}

/// The weight of a snapshot of these arrays and their attributes, before any of them is copied.
pub(crate) fn weight_of_snapshot_of<'a>(
    name: &str,
    arrays: impl Iterator<Item = (&'a ArraySpec, &'a str)>,
) -> u64 {
    let arrays = arrays.map(|(spec, attrs)| weight_of_copy(spec, attrs));
    ARRAY_IN_SNAPSHOT_BYTES + weight_of_text(name) + arrays.sum::<u64>()
}
