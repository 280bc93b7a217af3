//! What a program and its node say while arrays are sent to an archive.
//!
//! The program begins a transaction that reads each array whole, and takes these steps in it: `Open`,
//! `Write` until none is left, `Describe` for each group and array, and `Swap` until none is left.
#![allow(missing_docs, reason = "the variants explain their fields")]

use serde::{Deserialize, Serialize};

/// The most bytes in a chunk of a store, unless one element has more.
pub const CHUNK_BYTES: u64 = 4 << 20;

/// What becomes of one of the transaction's arrays.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its path in the Zarr store.
    pub path: String,
    /// Whether its bytes leave the flash. If not, the store only gets a copy.
    pub is_swapped: bool,
}

/// One call. Several that write, or that swap, may be under way at once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Names a new store, with a member for each range. Answers `Opened`.
    Open { archive: String, members: Vec<Member> },
    /// Writes the next few chunks, and has other nodes read them back. Answers `Advanced` or `Finished`.
    Write,
    /// Writes the `zarr.json` of the group or array at `path`. The root's, whose path is empty, comes
    /// last, so a store that opens is whole. Answers `Finished`.
    Describe { path: String, metadata: String },
    /// Maps the bytes of the next few chunks to the store, but for those that have been written since the
    /// transaction's version. Answers as `Write` does.
    Swap,
}

/// The answer to a [`Step`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// The store's path or URL, and the shape of each member's chunks.
    Opened { url: String, chunk_shapes: Vec<Vec<u64>> },
    /// This many of the arrays' bytes have been dealt with.
    Advanced { bytes: u64 },
    /// Nothing is left to start.
    Finished,
}
