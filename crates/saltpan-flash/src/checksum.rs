//! A checksum for each block of a shard, bound to the pool, the shard's name and the block's place,
//! so that the right bytes in the wrong place fail as surely as wrong bytes do.

use std::collections::BTreeMap;

use bytes::Bytes;
use saltpan_proto::{PoolId, ShardName};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::slab::SlotId;

/// The least that is read. Flash delivers this about as soon as it delivers one page.
pub const CHECKED_BYTES: usize = 16 << 10;
pub const SUM_BYTES: usize = size_of::<u64>();

/// Enough for 4 GiB of shards.
const CACHE_BYTES: usize = 2 << 20;
const CACHE_ENTRY_OVERHEAD_BYTES: usize = 96;

/// Computes and checks one shard's checksums.
#[derive(Clone, Copy)]
pub struct Summer {
    seed: u64,
}

impl Summer {
    pub fn new(pool: PoolId, name: ShardName) -> Self {
        let mut identity = [0; 18];
        identity[..16].copy_from_slice(&name.extent.0.to_le_bytes());
        identity[16..].copy_from_slice(&[name.data, name.index]);
        Self { seed: xxh3_64_with_seed(&identity, pool.0) }
    }

    /// The checksums of a whole shard, one after another.
    pub fn sum_all(self, shard: &[u8]) -> Bytes {
        self.sums(0, shard).flatten().collect()
    }

    /// Whether `blocks`, which start at `first_block`, agree with the whole shard's `sums`.
    pub fn matches(self, first_block: usize, blocks: &[u8], sums: &[u8]) -> bool {
        let mut expected = sums.chunks_exact(SUM_BYTES).skip(first_block);
        self.sums(first_block, blocks).all(|sum| expected.next() == Some(&sum))
    }

    fn sums(self, first_block: usize, blocks: &[u8]) -> impl Iterator<Item = [u8; SUM_BYTES]> {
        (first_block as u64..).zip(blocks.chunks(CHECKED_BYTES)).map(move |(place, block)| {
            xxh3_64_with_seed(block, self.seed.wrapping_add(place)).to_le_bytes()
        })
    }
}

/// The checksums of recently used shards, which save a read its second I/O.
#[derive(Default)]
pub struct SumCache {
    sums: BTreeMap<SlotId, Bytes>,
    bytes: usize,
}

impl SumCache {
    pub fn get(&self, slot: SlotId) -> Option<Bytes> {
        self.sums.get(&slot).cloned()
    }

    /// Evicts the neighbours of `slot`. As nothing depends on age, a cyclic sweep keeps most of
    /// what it had, where evicting the oldest would keep nothing.
    pub fn insert(&mut self, slot: SlotId, sums: Bytes) {
        self.remove(slot);
        self.bytes += sums.len() + CACHE_ENTRY_OVERHEAD_BYTES;
        while self.bytes > CACHE_BYTES {
            let mut victims = self.sums.range(slot..).chain(&self.sums);
            let Some((&victim, _)) = victims.next() else { break };
            self.remove(victim);
        }
        self.sums.insert(slot, sums);
    }

    pub fn remove(&mut self, slot: SlotId) {
        if let Some(sums) = self.sums.remove(&slot) {
            self.bytes -= sums.len() + CACHE_ENTRY_OVERHEAD_BYTES;
        }
    }
}
