//! Cache keys, and the hints that callers give with a block.

use std::time::Duration;

use saltpan_proto::ArrayId;

use crate::predictor::ScanId;

/// Names immutable bytes in one slot. Nothing is ever invalidated: new bytes, new key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Key {
    /// Whose memory it is in.
    pub owner: Owner,
    /// Which bytes.
    pub content: u128,
    /// Where in the slot they start.
    pub lead: u32,
}

/// Who a block is cached for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Owner {
    /// A user's programs, which may map it.
    User(u32),
    /// Another node, which uses this one's spare memory as a remote cache.
    Peer,
    /// The node itself, which keeps it compressed.
    Node,
}

/// A whole block of an array, in one user's memory, at whatever version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BlockAddress {
    /// The user.
    pub uid: u32,
    /// The array.
    pub array: ArrayId,
    /// Counted from the array's start.
    pub block: u64,
}

/// Identifies a cache entry. A block that is evicted and cached again gets a new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EntryId(pub(crate) u64);

impl EntryId {
    pub(crate) const FIRST: Self = Self(0);
}

/// The kind of access to a block, from which its next use is predicted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// A step of a pass over a range, as [`Cache::visit`](crate::Cache::visit) numbered it.
    #[allow(missing_docs, reason = "the variant explains its fields")]
    Pass { scan: ScanId, tick: u64 },
    /// A small or random read.
    Random,
    /// It is cached for another node, with this time to live.
    Remote(Duration),
    /// A look at part of it, which says nothing about its next use.
    Peek,
}

/// Which cached blocks a new block may evict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// A program within its allowance is waiting for it. It is admitted even if every block is
    /// pinned, since the programs that pin them may be waiting for this one at a barrier.
    Required,
    /// Wanted now. Displaces any idle block.
    Demand,
    /// Wanted after this many more ticks of its scan. Displaces only what is wanted later.
    Prefetch(u64),
    /// May be wanted later. Displaces only blocks with no foreseen use.
    Opportunistic,
    /// Likewise, but as the only copy nearby it also displaces blocks that have another.
    Copy,
    /// As `Opportunistic`, but it takes the slot of the block that it overwrites, even if there is room.
    Successor,
}
