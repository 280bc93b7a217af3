//! The limit: the same transfers at fixed places in one file, with no names and no checksums.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use saltpan_runtime::{Disk, File};

use crate::workloads::{
    FIRST_LARGE, FIRST_TINY, LARGE_BYTES, LARGE_SHARDS, MAX_BULK_BYTES, SHARDS_PER_SWEEP,
};
use crate::{Result, Store};

pub struct BareFile {
    bulk: Arc<dyn File>,
    tiny: Arc<dyn File>,
}

impl BareFile {
    /// Places come round again, so that all but the first writes are plain overwrites.
    fn place(&self, number: u64) -> (&dyn File, u64) {
        match number {
            FIRST_TINY.. => (&*self.tiny, number % 64 * 4096),
            FIRST_LARGE.. => (&*self.bulk, (number - FIRST_LARGE) * LARGE_BYTES),
            _ => (&*self.bulk, number % (2 * SHARDS_PER_SWEEP) * MAX_BULK_BYTES),
        }
    }
}

impl Store for BareFile {
    async fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        let (bulk, tiny) = (disk.open("bulk").await?, disk.open("tiny").await?);
        bulk.allocate(0..2 * SHARDS_PER_SWEEP * MAX_BULK_BYTES).await?;
        Ok(Self { bulk, tiny })
    }

    async fn put(&self, number: u64, shard: Bytes) -> Result<()> {
        let (file, offset) = self.place(number);
        if number == FIRST_LARGE {
            file.allocate(0..LARGE_SHARDS * LARGE_BYTES).await?;
        }
        file.write_at(offset, vec![shard]).await?;
        Ok(file.sync().await?)
    }

    async fn read(&self, number: u64, bytes: Range<u64>) -> Result<Bytes> {
        let (file, offset) = self.place(number);
        Ok(file.read_at(offset + bytes.start, (bytes.end - bytes.start) as usize).await?)
    }

    async fn delete(&self, _: u64) -> Result<()> {
        Ok(())
    }
}
