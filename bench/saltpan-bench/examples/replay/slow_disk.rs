//! A folder whose files take longer to sync, as on a shared or distant disk.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use saltpan_runtime::{Disk, File, Tampering};

pub struct Slow<T: ?Sized> {
    pub inner: Arc<T>,
    pub sync: Duration,
}

#[async_trait]
impl Disk for Slow<dyn Disk> {
    async fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Slow { inner: self.inner.open(name).await?, sync: self.sync }))
    }

    async fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list().await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name).await
    }

    async fn sync(&self) -> io::Result<()> {
        self.inner.sync().await
    }

    async fn free_bytes(&self) -> io::Result<u64> {
        self.inner.free_bytes().await
    }
}

#[async_trait]
impl File for Slow<dyn File> {
    async fn read_at(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        self.inner.read_at(offset, len).await
    }

    async fn write_at(&self, offset: u64, parts: Vec<Bytes>) -> io::Result<()> {
        self.inner.write_at(offset, parts).await
    }

    async fn sync(&self) -> io::Result<()> {
        tokio::time::sleep(self.sync).await;
        self.inner.sync().await
    }

    async fn tampering(&self) -> io::Result<Option<Tampering>> {
        self.inner.tampering().await
    }

    async fn size(&self) -> io::Result<u64> {
        self.inner.size().await
    }

    async fn allocate(&self, bytes: Range<u64>) -> io::Result<()> {
        self.inner.allocate(bytes).await
    }

    async fn punch(&self, bytes: Range<u64>) -> io::Result<()> {
        self.inner.punch(bytes).await
    }
}
