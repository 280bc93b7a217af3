//! Recently used pages of checksums, which save a read its second I/O.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use saltpan_proto::PAGE_BYTES;
use tokio::sync::OnceCell;

use crate::slab::SlotId;

const CACHE_ENTRY_OVERHEAD_BYTES: usize = 192;

/// One page of a shard's checksums. Reads that need it at the same time share one fetch.
pub type SumPage = Arc<OnceCell<Bytes>>;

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
