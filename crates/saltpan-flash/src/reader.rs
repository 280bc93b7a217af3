//! Reads, each checked before anything is returned.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use saltpan_proto::{PAGE_BYTES, PoolId, ShardKey, ShardName};
use saltpan_runtime::File;

use crate::catalog::Catalog;
use crate::checksum::{CHECKED_BYTES, Summer};
use crate::error::{Result, StoreError};
use crate::record::{Record, SLOT_BYTES};
use crate::shared::Shared;
use crate::slab::SlotId;
use crate::table::Table;

/// Checksums that lie this near are fetched by reading on, instead of with an I/O of their own.
const MAX_SKIPPED_BYTES: usize = 64 << 10;
const VERIFY_STEP_BYTES: usize = 1 << 20;
/// The pauses before a failed read is tried again. They are short, as other holders can serve it.
pub const RETRY_PAUSES: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(10)];

pub async fn read(shared: &Shared, name: ShardName, bytes: Range<u64>) -> Result<Bytes> {
    let (mut failure, mut tried) = (StoreError::Absent, Vec::new());
    while let Some(mut held) = Held::find(shared, |catalog| catalog.find_any(name, &tried)) {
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
    let mut held = Held::find(shared, |catalog| catalog.find(key)).ok_or(StoreError::Absent)?;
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
        let shard = Stored { file, record, pool: shared.config.pool, sums: catalog.sums.get(id) };
        Some(Self { shared, id, shard })
    }

    pub fn key(&self) -> ShardKey {
        self.shard.record.key
    }

    pub async fn read_whole(&mut self) -> Result<Bytes> {
        self.read(0..self.shard.record.len as usize).await
    }

    pub async fn verify(&mut self) -> Result<()> {
        self.shard.verify().await.inspect_err(|error| self.note_failure(error))?;
        self.shared.catalog.lock().note_whole(self.id);
        Ok(())
    }

    async fn read(&mut self, bytes: Range<usize>) -> Result<Bytes> {
        let cached = self.shard.sums.as_ref().map(|sums| sums.as_ptr().addr());
        let read = self.shard.read(bytes).await.inspect_err(|error| self.note_failure(error))?;
        if let Some(sums) = self.shard.sums.clone().filter(|it| Some(it.as_ptr().addr()) != cached)
        {
            self.shared.catalog.lock().sums.insert(self.id, sums);
        }
        Ok(read)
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
    /// What its trailer holds, once that is known.
    pub sums: Option<Bytes>,
}

impl Stored {
    /// Checks every block against the checksums that are on flash.
    pub async fn verify(&mut self) -> Result<()> {
        self.sums = None;
        let len = self.record.len as usize;
        for start in (0..len).step_by(VERIFY_STEP_BYTES) {
            self.read(start..len.min(start + VERIFY_STEP_BYTES)).await?;
        }
        Ok(())
    }

    async fn read(&mut self, bytes: Range<usize>) -> Result<Bytes> {
        for pause in RETRY_PAUSES {
            if let Ok(read) = self.read_once(bytes.clone()).await {
                return Ok(read);
            }
            // It may be the checksums that were read wrongly.
            self.sums = None;
            tokio::time::sleep(pause).await;
        }
        self.read_once(bytes).await
    }

    async fn read_once(&mut self, bytes: Range<usize>) -> Result<Bytes> {
        if bytes.is_empty() {
            return Ok(Bytes::new());
        }
        let first_block = bytes.start / CHECKED_BYTES;
        let start = first_block * CHECKED_BYTES;
        let end = bytes.end.next_multiple_of(CHECKED_BYTES).min(self.record.len as usize);
        let blocks = self.fetch_with_sums(start..end).await?;
        let sums = self.sums.as_deref().unwrap_or(&self.record.first_sum);
        if !Summer::new(self.pool, self.record.key.name).matches(first_block, &blocks, sums) {
            return Err(StoreError::Damaged);
        }
        Ok(blocks.slice(bytes.start - start..bytes.end - start))
    }

    async fn fetch_with_sums(&mut self, bytes: Range<usize>) -> Result<Bytes> {
        let trailer = self.record.trailer();
        if trailer.is_empty() || self.sums.is_some() {
            return self.fetch(bytes).await;
        }
        let (blocks, sums) = if trailer.start - bytes.end <= MAX_SKIPPED_BYTES {
            let both = self.fetch(bytes.start..trailer.end).await?;
            (both.slice(..bytes.len()), both.slice(trailer.start - bytes.start..))
        } else {
            let (blocks, sums) = join(self.fetch(bytes), self.fetch(trailer)).await;
            (blocks?, sums?)
        };
        // Copied, or the cache would keep the whole buffer alive.
        self.sums = Some(Bytes::copy_from_slice(&sums));
        Ok(blocks)
    }

    async fn fetch(&self, bytes: Range<usize>) -> Result<Bytes> {
        let read =
            self.file.read_at(self.record.offset() + bytes.start as u64, bytes.len()).await?;
        if read.len() == bytes.len() { Ok(read) } else { Err(StoreError::Damaged) }
    }
}
