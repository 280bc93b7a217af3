//! Reads, each verified against its checksums before anything is returned. A shard with a bad
//! checksum is quarantined and reported for repair, and the engine reads from the other holders.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use saltpan_proto::{PAGE_BYTES, PoolId, ShardKey, ShardName};
use saltpan_runtime::File;

use crate::catalog::Catalog;
use crate::checksum::{SUM_BYTES, Summer, block_bytes};
use crate::checksum_cache::SumPage;
use crate::error::{Result, StoreError};
use crate::record::{Record, SLOT_BYTES};
use crate::shared::Shared;
use crate::slab::SlotId;
use crate::table::Table;

const SUMS_PER_PAGE: usize = PAGE_BYTES as usize / SUM_BYTES;
const VERIFY_STEP_BYTES: usize = 1 << 20;
/// The pauses before a failed read is tried again. They are short, as other holders can serve it.
pub const RETRY_PAUSES: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(10)];

pub async fn read(shared: &Shared, name: ShardName, bytes: Range<u64>) -> Result<Bytes> {
    let (mut failure, mut tried) = (StoreError::Absent, Vec::new());
    while let Some(held) = Held::find(shared, |catalog| catalog.find_any(name, &tried)) {
        let len = held.shard.record.len;
        if bytes.start > bytes.end || bytes.end > len.into() {
            return Err(StoreError::Io(format!("bytes {bytes:?} lie outside a shard of {len}")));
        }
        match held.read(bytes.start as usize..bytes.end as usize).await {
            Ok(bytes) => return Ok(bytes),
            Err(error) => failure = error,
        }
        tried.push(held.id);
    }
    Err(failure)
}

pub async fn verify(shared: &Shared, key: ShardKey) -> Result<u64> {
    let held = Held::find(shared, |catalog| catalog.find(key)).ok_or(StoreError::Absent)?;
    let Stored { file, record, pool, .. } = &held.shard;
    // A slot that has rotted would cost its shard at the next start.
    let (page_offset, at) = Table::locate(held.id.slot);
    let page = file.read_at(page_offset, PAGE_BYTES as usize).await.unwrap_or_default();
    if page.get(at..at + SLOT_BYTES) != Some(&record.encode(*pool)) {
        shared.catalog.lock().slab(held.id.slab).table.mark_dirty(held.id.slot);
    }
    held.verify().await.map(|()| held.shard.record.len.into())
}

/// A shard whose pages stay its own, even if it is deleted, until this is dropped. What its reads
/// find is noted in the catalog.
pub struct Held<'a> {
    shared: &'a Shared,
    pub id: SlotId,
    shard: Stored,
}

impl<'a> Held<'a> {
    pub fn find(shared: &'a Shared, find: impl FnOnce(&Catalog) -> Option<SlotId>) -> Option<Self> {
        let mut catalog = shared.catalog.lock();
        let id = find(&catalog)?;
        catalog.hold(id);
        let (file, record) = (catalog.slab(id.slab).file.clone(), catalog.record(id));
        let shard = Stored { file, record, pool: shared.config.pool };
        Some(Self { shared, id, shard })
    }

    pub fn key(&self) -> ShardKey {
        self.shard.record.key
    }

    pub fn len(&self) -> usize {
        self.shard.record.len as usize
    }

    /// Reads all of it, a part at a time.
    pub async fn check(&self) -> Result<()> {
        self.shard.verify().await.inspect_err(|error| self.note_failure(error))
    }

    /// Likewise, and clears it of suspicion if it is whole.
    pub async fn verify(&self) -> Result<()> {
        self.check().await?;
        self.shared.catalog.lock().note_whole(self.id);
        Ok(())
    }

    pub async fn read(&self, bytes: Range<usize>) -> Result<Bytes> {
        let cached = |number, len| self.shared.catalog.lock().sums.page(self.id, number, len);
        if let Ok(read) = self.shard.read_once(bytes.clone(), cached).await {
            return Ok(read);
        }
        // It may be the checksums that were read wrongly.
        self.shared.catalog.lock().sums.remove(self.id);
        self.shard.read(bytes).await.inspect_err(|error| self.note_failure(error))
    }

    fn note_failure(&self, error: &StoreError) {
        let (mut catalog, now) = (self.shared.catalog.lock(), self.shared.host.now());
        if *error == StoreError::Damaged {
            catalog.note_damage(self.id, now);
        } else {
            self.shared.host.metrics().counter("flash_read_errors").add(1);
            catalog.note_io_error(self.id, now);
        }
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.shared.catalog.lock().release(self.id);
    }
}

/// A shard in its file.
pub struct Stored {
    pub file: Arc<dyn File>,
    pub record: Record,
    pub pool: PoolId,
}

impl Stored {
    /// Checks every block against the checksums that are on flash.
    pub async fn verify(&self) -> Result<()> {
        let len = self.record.len as usize;
        for start in (0..len).step_by(VERIFY_STEP_BYTES) {
            self.read(start..len.min(start + VERIFY_STEP_BYTES)).await?;
        }
        Ok(())
    }

    /// Tries a few times, each with checksums that are fresh from flash.
    async fn read(&self, bytes: Range<usize>) -> Result<Bytes> {
        let attempt = || self.read_once(bytes.clone(), |_, _| SumPage::default());
        for pause in RETRY_PAUSES {
            if let Ok(read) = attempt().await {
                return Ok(read);
            }
            tokio::time::sleep(pause).await;
        }
        attempt().await
    }

    /// `sum_page` gives the place for a page of checksums, from its number and length.
    async fn read_once(
        &self,
        bytes: Range<usize>,
        sum_page: impl Fn(usize, usize) -> SumPage,
    ) -> Result<Bytes> {
        if bytes.is_empty() {
            return Ok(Bytes::new());
        }
        let len = self.record.len as usize;
        let block_bytes = block_bytes(len);
        let blocks = bytes.start / block_bytes..bytes.end.div_ceil(block_bytes);
        let start = blocks.start * block_bytes;
        let pages = blocks.start / SUMS_PER_PAGE..blocks.end.div_ceil(SUMS_PER_PAGE);
        let pages = try_join_all(pages.map(|number| self.fetch_sums(number, &sum_page)));
        let (read, pages) =
            try_join(self.fetch(start..len.min(blocks.end * block_bytes)), pages).await?;
        let sums = pages.iter().flat_map(|page| page.chunks_exact(SUM_BYTES));
        let summer = Summer::new(self.pool, self.record.key.name, len);
        if !summer.matches(blocks.start, &read, sums.skip(blocks.start % SUMS_PER_PAGE)) {
            return Err(StoreError::Damaged);
        }
        Ok(read.slice(bytes.start - start..bytes.end - start))
    }

    async fn fetch_sums(
        &self,
        number: usize,
        sum_page: impl Fn(usize, usize) -> SumPage,
    ) -> Result<Bytes> {
        let trailer = self.record.trailer();
        if trailer.is_empty() {
            return Ok(Bytes::copy_from_slice(&self.record.first_sum));
        }
        let start = trailer.start + number * PAGE_BYTES as usize;
        let bytes = start..trailer.end.min(start + PAGE_BYTES as usize);
        // Copied, or the cache would keep a whole page alive for a few checksums.
        let fetch = async || self.fetch(bytes.clone()).await.map(|it| Bytes::copy_from_slice(&it));
        sum_page(number, bytes.len()).get_or_try_init(fetch).await.cloned()
    }

    async fn fetch(&self, bytes: Range<usize>) -> Result<Bytes> {
        let read =
            self.file.read_at(self.record.offset() + bytes.start as u64, bytes.len()).await?;
        if read.len() == bytes.len() { Ok(read) } else { Err(StoreError::Damaged) }
    }
}
