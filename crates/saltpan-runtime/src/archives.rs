//! Storage outside the pool, whose files external extents point at.

use async_trait::async_trait;
use bytes::Bytes;
use saltpan_proto::external::{Codec, SourceFault, SourceFile, StoredChunk};
use saltpan_proto::{Result, User};

/// The archives that the operator has named. Every call ends in bounded time, even if an archive hangs.
#[async_trait]
pub trait Archives: Send + Sync + 'static {
    /// Checks that each of a program's files lies in an archive, that `user` may read it, and that it
    /// still has its fingerprint. Gives them as a stored table names them.
    async fn admit(&self, user: &User, files: Vec<SourceFile>) -> Result<Vec<SourceFile>>;

    /// A chunk's decoded bytes, if its file had the fingerprint both before and after they were read.
    /// Of a `Fingerprint::Checksum` only the size is compared; the caller checks the sum.
    async fn read(&self, chunk: &StoredChunk) -> Result<Bytes, SourceFault>;

    /// The name of each archive.
    fn names(&self) -> Vec<String>;

    /// For those of these paths or URLs that lie in archives: the archive's name, and the path that a
    /// stored table would have. The paths are absolute and have no link, or are
    /// [origins](saltpan_proto::mounts).
    async fn locate(&self, paths: &[String]) -> Result<Vec<(String, String)>>;

    /// Checks that `user` may send arrays to an archive.
    async fn prepare(&self, user: &User, archive: &str) -> Result<ArchiveRoot>;

    /// A chunk as it is to be stored, and the codecs that decode it: Zarr's `blosc`, with LZ4 and a byte
    /// shuffle, and then `crc32c`.
    async fn encode(&self, values: Bytes, item_bytes: u64) -> Result<(Bytes, Vec<Codec>)>;

    /// Writes a file under a new name, and returns once it is durable. This and the next two take paths
    /// from the archive's top, whose first part is the pool's private folder.
    async fn put(&self, archive: &str, path: &str, bytes: Bytes) -> Result<()>;

    /// The names that are directly in a folder; none if there is no such folder.
    async fn list(&self, archive: &str, folder: &str) -> Result<Vec<String>>;

    /// Deletes a folder and all that is in it. After a failure, the next call has less to do.
    async fn delete(&self, archive: &str, folder: &str) -> Result<()>;
}

/// An archive that is about to be written to.
#[derive(Clone, Debug)]
pub struct ArchiveRoot {
    /// Its path or URL, for people.
    pub url: String,
    /// As in a [`SourceFile`].
    pub archive_inode: u64,
}
