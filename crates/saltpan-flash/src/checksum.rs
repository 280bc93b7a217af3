//! A checksum for each block of a shard, bound to the pool, the shard's name and the block's place,
//! so that the right bytes in the wrong place fail as surely as wrong bytes do.

use bytes::Bytes;
use saltpan_proto::{PAGE_BYTES, PoolId, ShardName};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const SUM_BYTES: usize = size_of::<u64>();
/// A shard of up to this size is one block. Its checksum fits in its slot, and takes no page.
const MAX_ONE_BLOCK_BYTES: usize = 16 << 10;

/// The least that is read of a shard of `len` bytes.
pub fn block_bytes(len: usize) -> usize {
    if len <= MAX_ONE_BLOCK_BYTES { MAX_ONE_BLOCK_BYTES } else { PAGE_BYTES as usize }
}

/// Computes and checks one shard's checksums.
#[derive(Clone, Copy)]
pub struct Summer {
    seed: u64,
    block_bytes: usize,
}

impl Summer {
    pub fn new(pool: PoolId, name: ShardName, len: usize) -> Self {
        let mut identity = [0; 18];
        identity[..16].copy_from_slice(&name.extent.0.to_le_bytes());
        identity[16..].copy_from_slice(&[name.data, name.index]);
        Self { seed: xxh3_64_with_seed(&identity, pool.0), block_bytes: block_bytes(len) }
    }

    /// The checksums of a whole shard, one after another.
    pub fn sum_all(self, shard: &[u8]) -> Bytes {
        Vec::from_iter(self.sums(0, shard)).into_flattened().into()
    }

    /// Whether `blocks`, which start at `first_block`, have the `expected` checksums.
    pub fn matches<'a>(
        self,
        first_block: usize,
        blocks: &[u8],
        mut expected: impl Iterator<Item = &'a [u8]>,
    ) -> bool {
        self.sums(first_block, blocks).all(|sum| expected.next() == Some(&sum))
    }

    /// The checksums of `blocks`, which start at `first_block`.
    pub fn sums(self, first_block: usize, blocks: &[u8]) -> impl Iterator<Item = [u8; SUM_BYTES]> {
        (first_block as u64..).zip(blocks.chunks(self.block_bytes)).map(move |(place, block)| {
            (crc_fast::crc64_nvme(block) ^ self.seed.wrapping_add(place)).to_le_bytes()
        })
    }
}
