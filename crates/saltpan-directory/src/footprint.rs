//! How much of a voter's memory the directory takes.
//!
//! Every voter must decide alike, so this is reckoned from counts and never measured.

use std::collections::VecDeque;

use saltpan_proto::history::LoggedCommit;
use saltpan_proto::{GroupInfo, Piece, Series, Source};

use crate::snapshot::Snapshot;

/// Each includes its part of a Raft snapshot. An entry is priced as if it were retired, which is dearer,
/// since deleting an array must never be refused.
pub(crate) const ENTRY_BYTES: u64 = 160;
/// A tile takes about as much memory as this many runs, with its entries in the index.
pub(crate) const ENTRIES_PER_TILE: usize = 3;
const MOSAIC_BYTES: usize = 96;
const SERIES_BYTES: u64 = 448;
/// A row of a series' table, its part of a snapshot, and the count that it gets once parts of the series are overwritten.
const EXTENT_BYTES: u64 = 30;
const HOLDER_BYTES: u64 = 56;
/// What a series lists of one clone, and of its origin.
pub(crate) const CLONE_BYTES: u64 = 256;
pub(crate) const HOLE_BYTES: u64 = 96;
const ARRAY_BYTES: u64 = 2560;
const ARRAY_IN_SNAPSHOT_BYTES: u64 = 576;
const PURGED_NAME_BYTES: u64 = 128;
/// An array's log of commits, and each commit in it.
pub(crate) const LOG_BYTES: u64 = 128;
const COMMIT_BYTES: u64 = 128;
/// While a Raft snapshot is made, a name or attributes are in the directory, its frozen copy and the encoding.
const COPIES_OF_TEXT: u64 = 3;

/// How many entries a mosaic's table counts as, given its size. A Raft snapshot has a copy of it.
pub(crate) fn entries_of_table(bytes: usize) -> usize {
    (MOSAIC_BYTES + 2 * bytes).div_ceil(ENTRY_BYTES as usize)
}

pub(crate) fn weight_of_series(series: &Series) -> u64 {
    let holders: usize = series.sets().iter().map(|set| set.holders.len()).sum();
    SERIES_BYTES + u64::from(series.count()) * EXTENT_BYTES + holders as u64 * HOLDER_BYTES
}

/// What a user is charged for a series. Its holders are the pool's choice, and may change.
pub(crate) fn charge_for_series(series: &Series) -> u64 {
    SERIES_BYTES + u64::from(series.count()) * EXTENT_BYTES + 3 * HOLDER_BYTES
}

/// What a clone's owner is charged for a series, which it may be the last to keep.
pub(crate) fn charge_for_clone(series: &Series) -> u64 {
    charge_for_series(series) + CLONE_BYTES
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

pub(crate) fn weight_of_text(text_bytes: usize) -> u64 {
    COPIES_OF_TEXT * text_bytes as u64
}

/// The weight of an array or a group whose texts are so long together.
pub(crate) fn weight_of_array(text_bytes: usize) -> u64 {
    ARRAY_BYTES + weight_of_text(text_bytes)
}

/// What it adds to a snapshot.
pub(crate) fn weight_of_copy(text_bytes: usize) -> u64 {
    ARRAY_IN_SNAPSHOT_BYTES + weight_of_text(text_bytes)
}

/// What is left of that once the array has been purged.
pub(crate) fn weight_of_purged(name: &str) -> u64 {
    PURGED_NAME_BYTES + weight_of_text(name.len())
}

pub(crate) fn weight_of_snapshot(snapshot: &Snapshot) -> u64 {
    let groups = snapshot.groups.iter().map(|it| &**it).chain(&snapshot.ancestors);
    let arrays = snapshot.arrays.iter().map(|array| array.spec.text_bytes());
    let texts = arrays.chain(groups.map(GroupInfo::text_bytes)).chain([snapshot.name.len()]);
    texts.map(weight_of_copy).sum()
}

/// With the names of the arrays that have been purged from it.
pub(crate) fn weight_with_purged<'a>(
    snapshot: &Snapshot,
    purged: impl IntoIterator<Item = &'a String>,
) -> u64 {
    weight_of_snapshot(snapshot) + purged.into_iter().map(|it| weight_of_purged(it)).sum::<u64>()
}

pub(crate) fn weight_of_commit(commit: &LoggedCommit) -> u64 {
    COMMIT_BYTES + weight_of_text(commit.job.as_deref().map_or(0, str::len))
}

/// Only a queue's entries are counted, so one that has shrunk must give its capacity back. That takes
/// constant time for each entry that has left.
pub(crate) fn trim_capacity<T>(queue: &mut VecDeque<T>) {
    if queue.capacity() > 2 * queue.len() + 4 {
        queue.shrink_to(queue.len() / 2 * 3);
    }
}
