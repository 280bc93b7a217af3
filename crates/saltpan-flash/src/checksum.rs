//! A checksum for each block of a shard, bound to the pool, the shard's name and the block's place,
//! so that the right bytes in the wrong place fail as surely as wrong bytes do.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use saltpan_proto::{PAGE_BYTES, PoolId, ShardName};
use tokio::sync::OnceCell;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::slab::SlotId;

pub const SUM_BYTES: usize = size_of::<u64>();
/// A shard of up to this size is one block. Its checksum fits in its slot, and takes no page.
const MAX_ONE_BLOCK_BYTES: usize = 16 << 10;
const CACHE_ENTRY_OVERHEAD_BYTES: usize = 192;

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

    fn sums(self, first_block: usize, blocks: &[u8]) -> impl Iterator<Item = [u8; SUM_BYTES]> {
        (first_block as u64..).zip(blocks.chunks(self.block_bytes)).map(move |(place, block)| {
            (crc_fast::crc64_nvme(block) ^ self.seed.wrapping_add(place)).to_le_bytes()
        })
    }
}

/// One page of a shard's checksums. Reads that need it at the same time share one fetch.
pub type SumPage = Arc<OnceCell<Bytes>>;

/// Recently used pages of checksums, which save a read its second I/O.
pub struct SumCache {
    /// By slot and number, each with the memory that it takes.
    pages: BTreeMap<(SlotId, usize), (SumPage, usize)>,
    bytes: usize,
    capacity_bytes: usize,
}

impl SumCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { pages: BTreeMap::new(), bytes: 0, capacity_bytes }
    }

    /// A page of `len` bytes, which the caller fills if it is empty.
    ///
    /// A new page evicts its neighbours. As nothing depends on age, a cyclic sweep keeps most of what
    /// it had, where evicting the oldest would keep nothing.
    pub fn page(&mut self, slot: SlotId, number: usize, len: usize) -> SumPage {
        if let Some((page, _)) = self.pages.get(&(slot, number)) {
            return page.clone();
        }
        let (page, bytes) = (SumPage::default(), len + CACHE_ENTRY_OVERHEAD_BYTES);
        self.bytes += bytes;
        while self.bytes > self.capacity_bytes {
            let mut victims = self.pages.range((slot, usize::MAX)..).chain(&self.pages);
            let Some((&victim, &(_, bytes))) = victims.next() else { break };
            self.pages.remove(&victim);
            self.bytes -= bytes;
        }
        self.pages.insert((slot, number), (page.clone(), bytes));
        page
    }

    /// Takes all the checksums of a shard that is being put.
    pub fn insert(&mut self, slot: SlotId, sums: &[u8]) {
        for (number, sums) in sums.chunks(PAGE_BYTES as usize).enumerate() {
            let _ = self.page(slot, number, sums.len()).set(Bytes::copy_from_slice(sums));
        }
    }

    pub fn remove(&mut self, slot: SlotId) {
        let pages = self.pages.extract_if((slot, 0)..=(slot, usize::MAX), |_, _| true);
        self.bytes -= pages.map(|(_, (_, bytes))| bytes).sum::<usize>();
    }
}
