//! One flat directory of files, read and written past the kernel's page cache.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;

/// A directory. Creating and removing are durable once [`Disk::sync`] returns.
#[async_trait]
pub trait Disk: Send + Sync + 'static {
    /// Opens a file, creating it empty if there is none.
    async fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// The names of the files, in order.
    async fn list(&self) -> io::Result<Vec<String>>;
    /// Removes a file.
    async fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes the list of files durable.
    async fn sync(&self) -> io::Result<()>;
    /// How much more the file system would take.
    async fn free_bytes(&self) -> io::Result<u64>;
}

/// What another program has done to an open file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Tampering {
    /// Its name now stands for another file, or for none. It can still be read.
    #[error("deleted, renamed or replaced")]
    Unlinked,
    /// It is shorter than it was.
    #[error("truncated")]
    Truncated,
    /// It was written to, or merely touched.
    #[error("modified by another program")]
    Modified,
}

impl Tampering {
    /// Whether the next start would certainly not find all that was written to the file.
    pub fn is_loss(self) -> bool {
        self != Self::Modified
    }
}

/// A file. Every offset is a multiple of the page size.
///
/// Until a [`File::sync`] that began after it, a write may be lost in a power cut, whole or page by
/// page. Dropping a call's future does not stop the call.
///
/// Once the file is [lost](Tampering::is_loss), every write and sync fails.
#[async_trait]
pub trait File: Send + Sync + 'static {
    /// Reads `len` bytes, or fewer at the end of the file.
    async fn read_at(&self, offset: u64, len: usize) -> io::Result<Bytes>;
    /// Reads the first page, only to see that the drive answers. That does not count as traffic.
    async fn ping(&self) -> io::Result<()> {
        self.read_at(0, 1).await.map(drop)
    }
    /// Writes `parts` one after another, each padded with zeros to whole pages. Parts that are
    /// page-aligned in memory, as a frozen [`Buffer`](crate::Buffer) is, are not copied.
    async fn write_at(&self, offset: u64, parts: Vec<Bytes>) -> io::Result<()>;
    /// Makes finished writes durable. After an error, nothing written before it can be trusted.
    async fn sync(&self) -> io::Result<()>;
    /// A few writes, each with its offset, and then a sync. A real disk does them on one visit to its thread.
    async fn write_and_sync(&self, writes: Vec<(u64, Vec<Bytes>)>) -> io::Result<()> {
        for (offset, parts) in writes {
            self.write_at(offset, parts).await?;
        }
        self.sync().await
    }
    /// What others have done to the file. A loss is for good; a modification is told once.
    async fn tampering(&self) -> io::Result<Option<Tampering>>;
    /// The file's length.
    async fn size(&self) -> io::Result<u64>;
    /// Sets flash aside for these bytes, growing the file with zeros if need be.
    async fn allocate(&self, bytes: Range<u64>) -> io::Result<()>;
    /// Gives these bytes' flash back to the file system. They then read as zeros.
    /// A file system that cannot do that gives an error, and keeps them as they are.
    async fn punch(&self, bytes: Range<u64>) -> io::Result<()>;
}
