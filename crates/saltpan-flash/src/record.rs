//! The 64 bytes of a slot, as they are on flash. A slot never straddles a sector, so a torn write
//! leaves it old or new, and each has its own checksum, so a flipped bit costs one shard.

use std::ops::Range;

use bytes::{Buf, BufMut};
use saltpan_proto::{
    ExtentId, Incarnation, NodeId, PAGE_BYTES, PoolId, ShardKey, ShardName, TxnId,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::checksum::{SUM_BYTES, block_bytes};
use crate::error::{Result, StoreError};

pub const SLOT_BYTES: usize = 64;
pub type Slot = [u8; SLOT_BYTES];
pub const EMPTY: Slot = [0; SLOT_BYTES];

const SEALED_BYTES: usize = SLOT_BYTES - SUM_BYTES;
const MAGIC: &[u8; 12] = b"saltpan slab";
const FORMAT_VERSION: u32 = 2;

/// A [`ShardKey`] in 38 bytes instead of 64, and in the same order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PackedKey([u8; Self::BYTES]);

impl PackedKey {
    const BYTES: usize = 38;
    const NAME_BYTES: usize = 18;

    /// The lowest and the highest key of this name.
    pub fn bounds(name: ShardName) -> (Self, Self) {
        let placed_by = TxnId { node: NodeId(0), incarnation: Incarnation(0), sequence: 0 };
        let lowest = Self::from(ShardKey { name, placed_by });
        let mut highest = lowest;
        highest.0[Self::NAME_BYTES..].fill(u8::MAX);
        (lowest, highest)
    }

    pub fn unpack(self) -> ShardKey {
        let mut from = &self.0[..];
        let name = ShardName {
            extent: ExtentId(from.get_u128()),
            data: from.get_u8(),
            index: from.get_u8(),
        };
        let placed_by = TxnId {
            node: NodeId(from.get_u32()),
            incarnation: Incarnation(from.get_u64()),
            sequence: from.get_u64(),
        };
        ShardKey { name, placed_by }
    }
}

impl From<ShardKey> for PackedKey {
    fn from(ShardKey { name, placed_by }: ShardKey) -> Self {
        let mut packed = [0; Self::BYTES];
        let mut to = &mut packed[..];
        to.put_u128(name.extent.0);
        to.put_slice(&[name.data, name.index]);
        to.put_u32(placed_by.node.0);
        to.put_u64(placed_by.incarnation.0);
        to.put_u64(placed_by.sequence);
        Self(packed)
    }
}

/// Says where in its slab one shard is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    pub key: ShardKey,
    pub first_page: u32,
    pub len: u32,
    /// The checksum of the first block. A shard of one block needs no other, and no page for them.
    pub first_sum: [u8; SUM_BYTES],
}

impl Record {
    /// How many pages a shard of `len` bytes takes with its checksums.
    pub fn pages_for(len: usize) -> u32 {
        let pages = |bytes: usize| bytes.div_ceil(PAGE_BYTES as usize) as u32;
        pages(len) + pages(Self::trailer_bytes_for(len))
    }

    pub fn trailer_bytes_for(len: usize) -> usize {
        let blocks = len.div_ceil(block_bytes(len));
        if blocks <= 1 { 0 } else { blocks * SUM_BYTES }
    }

    pub fn pages(&self) -> Range<u32> {
        self.first_page..self.first_page.saturating_add(Self::pages_for(self.len as usize))
    }

    /// Where the shard starts in its slab.
    pub fn offset(&self) -> u64 {
        u64::from(self.first_page) * PAGE_BYTES
    }

    /// Where its checksums are, counting from [`Record::offset`].
    pub fn trailer(&self) -> Range<usize> {
        let start = (self.len as usize).next_multiple_of(PAGE_BYTES as usize);
        start..start + Self::trailer_bytes_for(self.len as usize)
    }

    pub fn encode(&self, pool: PoolId) -> Slot {
        let mut slot = EMPTY;
        let mut to = &mut slot[..];
        to.put_slice(&PackedKey::from(self.key).0);
        to.put_u32_le(self.first_page);
        to.put_u32_le(self.len);
        to.put_slice(&self.first_sum);
        seal(slot, pool.0)
    }

    /// `None` for an empty or a damaged slot.
    pub fn decode(slot: &Slot, pool: PoolId) -> Option<Self> {
        (*slot != EMPTY && seal(*slot, pool.0) == *slot).then(|| {
            let mut from = &slot[..];
            let mut key = PackedKey([0; PackedKey::BYTES]);
            from.copy_to_slice(&mut key.0);
            let (first_page, len) = (from.get_u32_le(), from.get_u32_le());
            Self { key: key.unpack(), first_page, len, first_sum: from.get_u64_le().to_le_bytes() }
        })
    }
}

/// What a slab keeps in its first slot.
pub fn header(pool: PoolId) -> Slot {
    let mut slot = EMPTY;
    let mut to = &mut slot[..];
    to.put_slice(MAGIC);
    to.put_u32_le(FORMAT_VERSION);
    to.put_u64_le(pool.0);
    seal(slot, 0)
}

/// Refuses a slab that is certainly not ours to write. A damaged header proves nothing, and passes.
pub fn check_header(slot: &Slot, pool: PoolId, file: &str) -> Result<()> {
    let Some(mut from) = slot.strip_prefix(MAGIC).filter(|_| seal(*slot, 0) == *slot) else {
        return Ok(());
    };
    let complaint = match (from.get_u32_le(), PoolId(from.get_u64_le())) {
        (FORMAT_VERSION, owner) if owner == pool => return Ok(()),
        (FORMAT_VERSION, owner) => {
            format!("belongs to pool {owner}, not {pool}; give this node an empty directory")
        }
        (version, _) => {
            format!("has format {version}, not {FORMAT_VERSION}; run the saltpan that wrote it")
        }
    };
    Err(StoreError::Io(format!("{file} {complaint}")))
}

fn seal(mut slot: Slot, seed: u64) -> Slot {
    let sum = xxh3_64_with_seed(&slot[..SEALED_BYTES], seed);
    slot[SEALED_BYTES..].copy_from_slice(&sum.to_le_bytes());
    slot
}
