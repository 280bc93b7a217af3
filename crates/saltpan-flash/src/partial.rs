//! A put of a shard that comes in parts, for a node that cannot hold all of it in memory.
//!
//! Its slot is written last, so until then a crash leaves only free pages.

use std::sync::Arc;

use bytes::Bytes;
use saltpan_proto::{PAGE_BYTES, ShardKey};

use crate::catalog::Room;
use crate::checksum::{SUM_BYTES, Summer};
use crate::config::Durability;
use crate::error::{Result, StoreError};
use crate::record::Record;
use crate::shared::Shared;
use crate::slab::Class;
use crate::{flusher, writer};

/// A shard of which only the first bytes are on flash. Dropping it frees its room.
pub struct PartialPut {
    shared: Arc<Shared>,
    /// `None` once the shard is listed.
    room: Option<Room>,
    record: Record,
    written_bytes: usize,
    sums: Vec<u8>,
    /// The slab's count before the first part. A sync that fails may lose any of the parts.
    failed_flushes: u64,
    is_rewrite: bool,
}

impl PartialPut {
    pub(crate) async fn start(shared: Arc<Shared>, key: ShardKey, len: usize) -> Result<Self> {
        let pages = Record::pages_for(len);
        writer::admit(&shared, key, len)?;
        let (room, _) = writer::find_room(&shared, Class::Bulk, pages)
            .await
            .inspect_err(|_| shared.catalog.lock().refund(pages))?;
        let (first_page, first_sum) = (room.pages.start, [0; SUM_BYTES]);
        let record = Record { key, first_page, len: len as u32, first_sum };
        let failed_flushes = shared.catalog.lock().slab(room.id.slab).failed_flushes;
        let (room, sums) = (Some(room), Vec::new());
        Ok(Self { shared, room, record, written_bytes: 0, sums, failed_flushes, is_rewrite: false })
    }

    /// Writes a listed shard to a new place. If it is deleted meanwhile, it stays deleted.
    pub(crate) async fn start_rewrite(
        shared: Arc<Shared>,
        key: ShardKey,
        len: usize,
    ) -> Result<Self> {
        let mut put = Self::start(shared, key, len).await?;
        put.is_rewrite = true;
        Ok(put)
    }

    /// Where the next part starts.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes as u64
    }

    /// Writes the next part, which is whole pages unless it is the last. After the last, the shard is
    /// stored and synced, and this gives `None`.
    pub async fn append(self, part: Bytes) -> Result<Option<Self>> {
        self.shared.clone().run_to_end(self.write(part)).await
    }

    async fn write(mut self, part: Bytes) -> Result<Option<Self>> {
        let (start, len) = (self.written_bytes, self.record.len as usize);
        let end = start + part.len();
        if end != len && !(end < len && end.is_multiple_of(PAGE_BYTES as usize)) {
            return Err(StoreError::Io(format!("a part cannot end at byte {end} of {len}")));
        }
        let summer = Summer::new(self.shared.config.pool, self.record.key.name, len);
        self.sums.extend(summer.sums(start / PAGE_BYTES as usize, &part).flatten());
        let mut parts = vec![part];
        if end == len {
            parts.push(Bytes::copy_from_slice(&self.sums));
        }
        let file = self.shared.catalog.lock().slab(self.room().id.slab).file.clone();
        let written = file.write_at(self.record.offset() + start as u64, parts).await;
        let drive = self.room().id.slab.set.drive;
        written.map_err(StoreError::from).inspect_err(|it| self.shared.note_error(drive, it))?;
        self.written_bytes = end;
        if end < len { Ok(Some(self)) } else { self.finish().await.map(|()| None) }
    }

    async fn finish(mut self) -> Result<()> {
        self.record.first_sum = *self.sums.first_chunk().expect("a shard is never empty");
        let (shared, id) = (self.shared.clone(), self.room().id);
        let flushed = {
            let mut catalog = shared.catalog.lock();
            let slab = catalog.slab(id.slab);
            slab.table.set(id.slot, self.record.encode(shared.config.pool));
            flusher::request(&shared, id.slab, slab, Durability::Synced)
        };
        flushed.await?;
        let mut catalog = shared.catalog.lock();
        let slab = catalog.slab(id.slab);
        if slab.is_lost || slab.failed_flushes != self.failed_flushes {
            return Err(StoreError::Io(format!("{} failed between a shard's parts", id.slab)));
        }
        if self.is_rewrite && catalog.find(self.record.key).is_none() {
            return Ok(());
        }
        self.room = None;
        if let Some(displaced) = catalog.list(self.record.key, id) {
            catalog.retire_shard(displaced);
        }
        Ok(())
    }

    fn room(&self) -> &Room {
        self.room.as_ref().expect("it has its room until it is finished")
    }
}

impl Drop for PartialPut {
    fn drop(&mut self) {
        if let Some(room) = self.room.take() {
            self.shared.catalog.lock().retire(room);
        }
    }
}
