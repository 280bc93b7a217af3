//! What a node keeps in memory for reading external extents.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use saltpan_proto::external::ChunkTable;
use saltpan_proto::{Error, ExtentId, Result};
use saltpan_runtime::Archives;

use super::memo::Memo;
use crate::budget::ByteSemaphore;

pub(crate) struct External {
    pub archives: OnceLock<Arc<dyn Archives>>,
    pub(super) tables: Memo<ExtentId, Arc<ChunkTable>>,
    /// Decoded chunks for which the flash has no room. The next blocks of a sweep need them again.
    pub(super) chunks: Memo<ExtentId, Bytes>,
    /// Chunks that are being read, decoded or written to flash.
    pub(super) decoding: ByteSemaphore,
    /// Chunks that are on their way to an archive. To read one may take room for decoding.
    pub encoding: ByteSemaphore,
}

impl External {
    pub fn new(memory_bytes: u64) -> Self {
        Self {
            archives: OnceLock::new(),
            tables: Memo::new(memory_bytes / 32, |table| table.memory_bytes()),
            chunks: Memo::new(memory_bytes / 12, |chunk| chunk.len() as u64),
            decoding: ByteSemaphore::new(memory_bytes / 8),
            encoding: ByteSemaphore::new(memory_bytes / 8),
        }
    }

    pub fn archives(&self) -> Result<&Arc<dyn Archives>> {
        self.archives.get().ok_or_else(|| Error::bad_value("this node has no archives"))
    }
}
