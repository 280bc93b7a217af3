//! Storage outside the pool, whose files external extents point at.

use async_trait::async_trait;
use bytes::Bytes;
use saltpan_proto::external::{SourceFault, SourceFile, StoredChunk};
use saltpan_proto::{Result, User};

/// The archives that the operator has named. Every call ends in bounded time, even if an archive hangs.
#[async_trait]
pub trait Archives: Send + Sync + 'static {
    /// Checks that each of a program's files lies in an archive, that `user` may read it, and that it
    /// still has its fingerprint. Gives them as a stored table names them.
    async fn admit(&self, user: &User, files: Vec<SourceFile>) -> Result<Vec<SourceFile>>;

    /// A chunk's decoded bytes, if its file had the fingerprint both before and after they were read.
    async fn read(&self, chunk: &StoredChunk) -> Result<Bytes, SourceFault>;
}
