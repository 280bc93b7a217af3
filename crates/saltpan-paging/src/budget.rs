//! What follows from the size of the node, and what is asked of it.

use saltpan_proto::BLOCK_BYTES;

/// The most that an end call may find dirty in a view, so that it stays short.
pub(crate) const MOST_DIRTY_BYTES: u64 = 512 * BLOCK_BYTES;

/// Limits in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// What keeps the node's disks and wires busy, for all its streams together. Any more would only
    /// be taken from the node's cache.
    pub ahead_bytes: u64,
    /// The blocks that a view may keep behind a sweep, without having all that it comes back to.
    pub(crate) trail_bytes: u64,
    /// The pieces that a view keeps before it is known to come back to them. The node's cache has
    /// blocks, but not these.
    pub(crate) piece_bytes: u64,
    /// The most that views keep.
    pub(crate) keep_bytes: u64,
}

impl Budget {
    /// For a node with this much memory.
    pub fn new(node_bytes: u64) -> Self {
        Self {
            ahead_bytes: (node_bytes / 16).clamp(4 * BLOCK_BYTES, 2048 * BLOCK_BYTES),
            trail_bytes: node_bytes / 8,
            piece_bytes: (node_bytes / 3).min(MOST_DIRTY_BYTES),
            keep_bytes: (node_bytes * 2 / 3)
                .max((node_bytes / 32 * 29).saturating_sub(384 * BLOCK_BYTES)),
        }
    }
}

/// What views may hold just now.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// Their memory.
    pub bytes: u64,
    /// How many separate runs.
    pub runs: u64,
    /// How many whole blocks.
    pub blocks: u64,
    /// How many programs share the node's read-ahead.
    pub programs: u64,
    /// How much of what they hold may have to be sent by end calls.
    pub unsent_bytes: u64,
}

/// The bytes that views could use.
#[derive(Clone, Copy, Debug, Default)]
pub struct Want {
    /// To go at full speed. Any part of it helps.
    pub flowing: u64,
    /// To keep all the blocks that they come back to. A part of it would be of no use.
    pub most: u64,
}
