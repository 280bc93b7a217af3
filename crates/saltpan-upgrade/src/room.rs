//! Whether the converted directory fits the voters' memory. Each prefix of a name has become a group,
//! which weighs as much as an array, so it may be many times as large as it was.

use anyhow::{Result, bail};
use saltpan_directory::{Directory, Overflow};
use saltpan_proto::Size;

use crate::Format;

/// A node gives the directory a quarter of its memory, unless it is directory-only.
const MEMORY_PER_ROOM: u64 = 4;
const MEMORY_STEP_BYTES: u64 = 64 << 20;

pub(crate) fn check(directory: &Directory, groups: usize) -> Result<()> {
    let Some(Overflow { room_bytes, needed_bytes, uid, held_bytes }) = directory.overflow() else {
        return Ok(());
    };
    // With less, the first snapshot of all would bring the largest user close to their limit.
    let advised_bytes = needed_bytes + needed_bytes / 8;
    let memory_mib = (advised_bytes * MEMORY_PER_ROOM).next_multiple_of(MEMORY_STEP_BYTES) >> 20;
    bail!(
        "with its {groups} groups, the directory needs {} on each voter for writes and snapshots to \
         go on, and they have {}; give each node that may vote a `memory` of {memory_mib}MiB (a \
         directory-only node half that), or have arrays deleted: user {uid} would hold {}. Then \
         start and stop the pool again with {}",
        Size(needed_bytes),
        Size(room_bytes),
        Size(held_bytes),
        Format::V7.release()
    )
}
