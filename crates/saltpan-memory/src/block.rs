//! How a cached block is named, and what its users say of it.

use std::time::Duration;

use saltpan_proto::ArrayId;

use crate::course::TrackId;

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

/// Whom a cached block is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Owner {
    /// A user's programs, which may map it.
    User(u32),
    /// A peer that has no room for it.
    Peer,
    /// The node itself, which keeps it compressed.
    Node,
}

/// A whole block of an array, in one user's memory, at whatever version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Place {
    /// The user.
    pub uid: u32,
    /// The array.
    pub array: ArrayId,
    /// Counted from the array's start.
    pub block: u64,
}

/// One stay of a block in the cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EntryId(pub(crate) u64);

impl EntryId {
    pub(crate) const FIRST: Self = Self(0);
}

/// What a block is used for, which foretells its next use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// A step of a pass over a range, as [`Cache::visit`](crate::Cache::visit) numbered it.
    #[allow(missing_docs, reason = "the variant explains its fields")]
    Pass { track: TrackId, tick: u64 },
    /// A small or random read.
    Loose,
    /// A peer wants it kept for this long.
    Guest(Duration),
}

/// How strong a new block's claim to memory is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    /// A program cannot go on without it, and is within its allowance: admitted even if every
    /// block is held, since whoever holds them may be waiting for this program.
    Owed,
    /// Wanted now. Displaces any idle block.
    Demand,
    /// Wanted after this many more ticks of its track. Displaces only what is wanted later.
    Ahead(u64),
    /// May be wanted later. Displaces only blocks with no foreseen use.
    Spare,
    /// Likewise, but as the only copy nearby it also displaces blocks that have another.
    Copy,
}
