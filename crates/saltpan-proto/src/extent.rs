//! Extents: where the bytes are. An extent never changes; only the list of its holders does.

use std::num::NonZeroU32;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::planted::Bug;
use crate::{ExtentId, FRAME_BYTES, NodeId, PAGE_BYTES, SeriesId, TxnId};

/// What a shard of `bytes` takes of its holder's flash: whole pages and, beyond four of them, more for a
/// checksum of each.
pub fn shard_bytes_on_flash(bytes: u64) -> u64 {
    let pages = bytes.div_ceil(PAGE_BYTES);
    let sum_bytes = if pages > 4 { pages * size_of::<u64>() as u64 } else { 0 };
    (pages + sum_bytes.div_ceil(PAGE_BYTES)) * PAGE_BYTES
}

/// How an extent is cut into shards, one for each holder. Any `data` of them give all its bytes.
///
/// With one data shard, every shard is a full copy. Otherwise shard `i < data` is the `i`th slice
/// of the bytes as they are, and the spare shards are Reed–Solomon parity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Layout {
    /// How many shards it takes to read everything. At least 1.
    pub data: u8,
    /// How many may be lost.
    pub spare: u8,
}

impl Layout {
    /// The stripe of large extents in a large pool. It survives one loss more than is promised.
    pub const WIDE: Self = Self { data: 12, spare: 3 };

    /// `count` full copies.
    pub fn copies(count: u8) -> Self {
        Self { data: 1, spare: count - 1 }
    }

    /// How many holders it has.
    pub fn width(self) -> usize {
        usize::from(self.data) + usize::from(self.spare)
    }

    /// Whether an extent of this layout may be committed, in a pool that promises to survive so many
    /// `losses`. `domains` has the failure domain of each shard that is on a node in service.
    ///
    /// This is the one rule behind the promise that saved bytes survive. An extent that lacks a shard must
    /// be readable without any `losses` of its domains. One that has them all need only have that many spares:
    /// its writer has kept them apart, unless the pool has too few domains in service for that.
    pub fn is_protected<D: Ord>(self, losses: u8, domains: impl Iterator<Item = D>) -> bool {
        let mut domains = Vec::from_iter(domains);
        if domains.len() == self.width() {
            return self.spare >= losses;
        }
        domains.sort_unstable();
        let mut shards = Vec::from_iter(domains.chunk_by(D::eq).map(<[D]>::len));
        shards.sort_unstable();
        let losses = losses.saturating_sub(Bug::CommitTooThin.is_planted().into());
        shards.into_iter().rev().skip(losses.into()).sum::<usize>() >= self.data.into()
    }

    /// The size of every shard of an extent of `extent_bytes`. Coded shards are padded with zeros.
    pub fn shard_bytes(self, extent_bytes: u64) -> u64 {
        match self.data {
            1 => extent_bytes,
            data => extent_bytes.div_ceil(data.into()).next_multiple_of(PAGE_BYTES),
        }
    }

    /// The name of the shard that the holder at `position` keeps.
    pub fn shard_name(self, extent: ExtentId, position: usize) -> ShardName {
        let index = if self.data == 1 { 0 } else { position as u8 };
        ShardName { extent, data: self.data, index }
    }
}

/// Names a shard's contents. Two shards of one name hold the same bytes, for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardName {
    /// The extent.
    pub extent: ExtentId,
    /// [`Layout::data`]: an extent may be cut anew when the pool shrinks.
    pub data: u8,
    /// Which shard of that cut.
    pub index: u8,
}

/// Names one placement of a shard on a node. Deletes name a key, so a late one cannot remove a
/// shard that a repair has since put back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardKey {
    /// What it holds.
    pub name: ShardName,
    /// The transaction or repair that put it there.
    pub placed_by: TxnId,
}

/// A node that keeps a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holder {
    /// The node.
    pub node: NodeId,
    /// See [`ShardKey::placed_by`].
    pub placed_by: TxnId,
}

/// An extent's descriptor. The directory keeps those of a [`Series`](crate::Series) as one table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// Its identity.
    pub id: ExtentId,
    /// Its size in bytes.
    pub len: u64,
    /// If it is compressed, its stored size: frames of [`FRAME_BYTES`] end to end, and then their
    /// index. It is the stored bytes that are cut into shards. Those of an [external](crate::external)
    /// extent are a table of chunks.
    pub compressed_len: Option<NonZeroU32>,
    /// How it is cut.
    pub layout: Layout,
    /// One for each shard; `None` where the holder reported that it no longer has it.
    pub holders: Vec<Option<Holder>>,
    /// That of its series, when the descriptor was taken from it.
    pub generation: u32,
}

impl Extent {
    /// The size of each of its coded shards, or of each copy.
    pub fn shard_bytes(&self) -> u64 {
        self.layout.shard_bytes(self.stored_len())
    }

    /// The name of the shard at a position.
    pub fn shard_name(&self, position: usize) -> ShardName {
        self.layout.shard_name(self.id, position)
    }

    /// How many more losses it can take, counting only the holders that are `reachable`. Negative
    /// if it has had too many.
    pub fn spares(&self, reachable: impl Fn(NodeId) -> bool) -> i16 {
        let present = |holder: &Option<Holder>| holder.is_some_and(|holder| reachable(holder.node));
        let count = self.holders.iter().filter(|holder| present(holder)).count();
        count as i16 - i16::from(self.layout.data)
    }

    /// Its size after compression.
    pub fn stored_len(&self) -> u64 {
        self.compressed_len.map_or(self.len, |len| len.get().into())
    }

    /// The size of the frame index of a compressed extent of `len` bytes.
    pub fn index_bytes(len: u64) -> u64 {
        len.div_ceil(FRAME_BYTES) * size_of::<u32>() as u64
    }

    /// Each holder's node and what it keeps.
    pub fn shards(&self) -> impl Iterator<Item = (NodeId, ShardKey)> + '_ {
        self.holders.iter().enumerate().filter_map(|(position, holder)| {
            let name = self.shard_name(position);
            holder.map(|Holder { node, placed_by }| (node, ShardKey { name, placed_by }))
        })
    }

    /// The nodes that hold its bytes as they are, each with about how many of any `bytes` of them.
    pub fn shares(&self, bytes: u64) -> impl Iterator<Item = (NodeId, u64)> + '_ {
        let (holders, parts) = match usize::from(self.layout.data) {
            1 => (&self.holders[..], 1),
            data => (&self.holders[..data], data as u64),
        };
        holders.iter().flatten().map(move |holder| (holder.node, bytes / parts))
    }

    /// The offsets in this extent that cannot be read from the nodes that are `reachable`.
    pub fn unreadable(&self, reachable: impl Fn(NodeId) -> bool) -> Vec<Range<u64>> {
        if self.spares(&reachable) >= 0 {
            return Vec::new();
        }
        let has_shard = |at: usize| self.holders[at].is_some_and(|holder| reachable(holder.node));
        lost_ranges(self.layout, self.len, self.compressed_len.is_some(), has_shard).collect()
    }
}

/// The offsets that cannot be read, in an extent of `len` bytes that has too few shards to decode.
pub(crate) fn lost_ranges(
    layout: Layout,
    len: u64,
    is_compressed: bool,
    has_shard: impl Fn(usize) -> bool,
) -> impl Iterator<Item = Range<u64>> {
    // Only the index says which frames lie in which shard, and that may be among the lost.
    let (parts, part_bytes) =
        if is_compressed { (1, len) } else { (layout.data.into(), layout.shard_bytes(len)) };
    let lost = (0..parts).filter(move |&position| is_compressed || !has_shard(position as usize));
    lost.map(move |it| it * part_bytes..len.min((it + 1) * part_bytes)).filter(|it| !it.is_empty())
}

/// Where a run of an array's bytes comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Source {
    /// Nowhere: they read as the array's fill value, which is zeros unless it has another.
    Hole,
    /// The bytes of a series from `offset` on.
    Series { id: SeriesId, offset: u64 },
}

impl Source {
    /// Its series, unless it is a hole.
    pub fn series(self) -> Option<SeriesId> {
        match self {
            Self::Hole => None,
            Self::Series { id, .. } => Some(id),
        }
    }

    /// Whether the bytes are in an archive's files.
    pub fn is_external(self) -> bool {
        self.series().is_some_and(SeriesId::is_external)
    }

    /// The place this many bytes further on.
    pub fn advanced_by(self, bytes: u64) -> Self {
        match self {
            Self::Hole => Self::Hole,
            Self::Series { id, offset } => Self::Series { id, offset: offset + bytes },
        }
    }
}

/// A run of an array's bytes and where they come from.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Piece {
    /// Offsets in the array.
    pub bytes: Range<u64>,
    /// Where the first of them comes from.
    pub source: Source,
}

impl Piece {
    /// The pieces that map `bytes` to a [virtual](SeriesId::is_virtual) series. Neighbours continue
    /// each other there, so the directory can join them.
    pub fn in_virtual(id: SeriesId, bytes: Range<u64>) -> impl Iterator<Item = Self> {
        let step = SeriesId::ZEROS_BYTES;
        (bytes.start / step..bytes.end.div_ceil(step)).filter_map(move |number| {
            let source = Source::Series { id, offset: 0 };
            Self { bytes: number * step..(number + 1) * step, source }.clip(&bytes)
        })
    }

    /// Joins the pieces that continue each other both in the array and in their source.
    pub fn joined(mut pieces: Vec<Self>) -> Vec<Self> {
        pieces.dedup_by(|next, last| {
            let len = last.bytes.end.wrapping_sub(last.bytes.start);
            let continues =
                last.bytes.end == next.bytes.start && last.source.advanced_by(len) == next.source;
            if continues {
                last.bytes.end = next.bytes.end;
            }
            continues
        });
        pieces
    }

    /// The part of this piece within `bytes`, if any.
    pub fn clip(&self, bytes: &Range<u64>) -> Option<Self> {
        let clipped = self.bytes.start.max(bytes.start)..self.bytes.end.min(bytes.end);
        if clipped.is_empty() {
            return None;
        }
        let source = self.source.advanced_by(clipped.start - self.bytes.start);
        Some(Self { bytes: clipped, source })
    }
}
