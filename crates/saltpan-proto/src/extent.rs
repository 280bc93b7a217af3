//! Extents: where the bytes are. An extent never changes; only the list of its holders does.

use std::num::NonZeroU32;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{ExtentId, FRAME_BYTES, NodeId, PAGE_BYTES, TxnId};

/// How an extent is cut into shards, one for each holder. Any `data` of them give all its bytes.
///
/// With one data shard, every shard is a full copy. Otherwise shard `i < data` is the `i`th slice
/// of the bytes as they are, and the spare shards are Reed–Solomon parity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// How many shards it takes to read everything. At least 1.
    pub data: u8,
    /// How many may be lost.
    pub spare: u8,
}

impl Layout {
    /// `count` full copies.
    pub fn copies(count: u8) -> Self {
        Self { data: 1, spare: count - 1 }
    }

    /// How many holders it has.
    pub fn width(self) -> usize {
        usize::from(self.data) + usize::from(self.spare)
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// The node.
    pub node: NodeId,
    /// See [`ShardKey::placed_by`].
    pub placed_by: TxnId,
}

/// Whether one node has an extent's stored bytes in one piece, beside the shards that protect them.
/// That node is the extent's *home*. It is the writer's, which then reads them without the network.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Arrangement {
    /// No node is its home: the holders keep the shards of its [`Layout`].
    #[default]
    Striped,
    /// The last holder keeps a whole copy in place of the last parity shard.
    LocalCopy,
    /// It is one data shard of a parity group, and its holders are those of the whole group.
    Grouped(Box<Group>),
}

/// Several writers' extents, each whole on its writer's node, and two parities over them all.
///
/// Its shards never move. When one is lost or must leave its node, every member is protected anew by
/// itself, and the shards go when the last member has left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// What its shards are named for.
    pub id: ExtentId,
    /// The stored size of each member. For coding, the shorter ones go on with zeros.
    pub member_bytes: Vec<u32>,
    /// Which of them this extent is.
    pub position: u8,
}

/// An extent's descriptor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// Its identity.
    pub id: ExtentId,
    /// Its size in bytes.
    pub len: u64,
    /// If it is compressed, its stored size: frames of [`FRAME_BYTES`] end to end, and then their
    /// index. It is the stored bytes that are cut into shards.
    pub compressed_len: Option<NonZeroU32>,
    /// How it is cut.
    pub layout: Layout,
    /// Whether it has a home.
    pub arrangement: Arrangement,
    /// One for each shard; `None` where the holder reported that it no longer has it.
    pub holders: Vec<Option<Holder>>,
    /// Goes up whenever the layout or the holders change.
    pub generation: u32,
}

impl Extent {
    /// The size of each of its coded shards, or of each copy.
    pub fn shard_bytes(&self) -> u64 {
        match self.group().and_then(|group| group.member_bytes.iter().max()) {
            Some(&longest) => u64::from(longest).next_multiple_of(PAGE_BYTES),
            None => self.layout.shard_bytes(self.stored_len()),
        }
    }

    /// Its parity group, if it is in one.
    pub fn group(&self) -> Option<&Group> {
        if let Arrangement::Grouped(group) = &self.arrangement { Some(group) } else { None }
    }

    /// What its shards are named for: its group, or itself.
    pub fn shard_owner(&self) -> ExtentId {
        self.group().map_or(self.id, |group| group.id)
    }

    /// The position of its home, if it has one.
    pub fn home(&self) -> Option<usize> {
        match &self.arrangement {
            Arrangement::Striped => None,
            Arrangement::Grouped(group) => Some(group.position.into()),
            Arrangement::LocalCopy => Some(self.layout.width() - 1),
        }
    }

    /// The name of the shard at a position.
    pub fn shard_name(&self, position: usize) -> ShardName {
        match self.arrangement {
            Arrangement::LocalCopy if self.home() == Some(position) => {
                Layout::copies(1).shard_name(self.id, 0)
            }
            _ => self.layout.shard_name(self.shard_owner(), position),
        }
    }

    /// The size of the shard at a position.
    pub fn shard_len(&self, position: usize) -> u64 {
        match self.group().and_then(|group| group.member_bytes.get(position)) {
            Some(&member_bytes) => member_bytes.into(),
            None if self.home() == Some(position) => self.stored_len(),
            None => self.shard_bytes(),
        }
    }

    /// Each holder's node and the size of its shard.
    pub fn shard_lens(&self) -> impl Iterator<Item = (NodeId, u64)> + '_ {
        let holders = self.holders.iter().enumerate();
        holders.filter_map(|(position, holder)| Some(((*holder)?.node, self.shard_len(position))))
    }

    /// How many more losses it can take, counting only the holders that are `reachable`. Negative
    /// if it has had too many.
    pub fn spares(&self, reachable: impl Fn(NodeId) -> bool) -> i16 {
        let present = |holder: &Option<Holder>| holder.is_some_and(|holder| reachable(holder.node));
        let count = self.holders.iter().filter(|holder| present(holder)).count();
        let spares = count as i16 - i16::from(self.layout.data);
        // A home is enough by itself, however few of the others are left.
        if self.home().is_some_and(|home| present(&self.holders[home])) {
            spares.max(0)
        } else {
            spares
        }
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
        let home = self.home().filter(|&home| self.holders[home].is_some());
        let (holders, parts) = match (home, usize::from(self.layout.data)) {
            (Some(home), _) => (&self.holders[home..=home], 1),
            (None, 1) => (&self.holders[..], 1),
            (None, data) => (&self.holders[..data], data as u64),
        };
        holders.iter().flatten().map(move |holder| (holder.node, bytes / parts))
    }

    /// The offsets in this extent that cannot be read from the nodes that are `reachable`.
    pub fn unreadable(&self, reachable: impl Fn(NodeId) -> bool) -> Vec<Range<u64>> {
        let present = |holder: &Option<Holder>| holder.is_some_and(|holder| reachable(holder.node));
        let data = usize::from(self.layout.data);
        if self.spares(&reachable) >= 0 {
            return Vec::new();
        }
        if self.compressed_len.is_some() || self.group().is_some() {
            // A member of a group is one shard. Of compressed bytes, only the index says which
            // frames lie in which shard, and that may be among the lost.
            return std::iter::once(0..self.len).collect();
        }
        let shard_bytes = self.shard_bytes();
        let mut lost: Vec<Range<u64>> = Vec::new();
        for (index, _) in (0u64..).zip(&self.holders[..data]).filter(|(_, holder)| !present(holder))
        {
            let stored = index * shard_bytes..((index + 1) * shard_bytes).min(self.stored_len());
            if stored.is_empty() {
                break;
            }
            lost.push(stored);
        }
        lost
    }
}

/// Where a run of an array's bytes comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Source {
    /// Nowhere: they read as the array's fill value, which is zeros unless it has another.
    Hole,
    /// An extent's bytes from `offset` on.
    Extent { id: ExtentId, offset: u64 },
}

impl Source {
    /// Its extent, unless it is a hole.
    pub fn extent(self) -> Option<ExtentId> {
        match self {
            Self::Hole => None,
            Self::Extent { id, .. } => Some(id),
        }
    }

    /// The place this many bytes further on.
    pub fn advanced_by(self, bytes: u64) -> Self {
        match self {
            Self::Hole => Self::Hole,
            Self::Extent { id, offset } => Self::Extent { id, offset: offset + bytes },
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

impl ExtentId {
    /// Stands for [`ZEROS_BYTES`](Self::ZEROS_BYTES) of zeros, and has no record and no shards.
    /// Zeros that are written to an array with another fill value are mapped to it.
    pub const ZEROS: Self = Self(u128::MAX);
    /// The length of [`ZEROS`](Self::ZEROS).
    pub const ZEROS_BYTES: u64 = 1 << 31;
}

impl Piece {
    /// The pieces that map `bytes` to [`ExtentId::ZEROS`]. Neighbours continue each other there,
    /// so the directory can join them.
    pub fn zeros(bytes: Range<u64>) -> impl Iterator<Item = Self> {
        let step = ExtentId::ZEROS_BYTES;
        (bytes.start / step..bytes.end.div_ceil(step)).filter_map(move |number| {
            let source = Source::Extent { id: ExtentId::ZEROS, offset: 0 };
            Self { bytes: number * step..(number + 1) * step, source }.clip(&bytes)
        })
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
