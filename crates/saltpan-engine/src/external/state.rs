//! What a node keeps in memory for reading external extents.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use saltpan_proto::external::ChunkTable;
use saltpan_proto::{Error, ExtentId, Result};
use saltpan_runtime::Archives;

use super::memo::Memo;
use super::seen::Seen;
use super::streams::Streams;
use crate::budget::ByteSemaphore;

pub(crate) struct External {
    pub archives: OnceLock<Arc<dyn Archives>>,
    pub(super) tables: Memo<ExtentId, Arc<ChunkTable>>,
    /// Decoded chunks for which the flash has no room. The next blocks of a sweep need them again.
    pub(super) chunks: Memo<ExtentId, Bytes>,
    /// Whether a timer will empty `chunks`.
    pub(super) is_expiring_chunks: AtomicBool,
    /// Parts of chunks that are on their way to other nodes. It is not the budget for shards, since a
    /// chunk that has left the caches meanwhile is read from its archive again.
    pub(super) serving: ByteSemaphore,
    /// Chunks that are being read, decoded or written to flash.
    pub(super) decoding: ByteSemaphore,
    /// Chunks that are on their way to an archive. To read one may take room for decoding.
    pub encoding: ByteSemaphore,
    pub streams: Streams,
    pub(super) seen: Seen,
    /// By archive, the stores that nothing maps and that may be the only copy, if this node looks after it.
    pub unmapped_stores: Mutex<BTreeMap<String, BTreeSet<String>>>,
    /// The failed reads of stores that are being looked into, each by its extent and its first byte.
    pub(super) suspects: Mutex<BTreeSet<(ExtentId, u64)>>,
    /// When a read last decoded each of some chunks that the flash did not take.
    pub(super) misses: Mutex<BTreeMap<ExtentId, Duration>>,
}

impl External {
    pub fn new(memory_bytes: u64) -> Self {
        Self {
            archives: OnceLock::new(),
            tables: Memo::new(memory_bytes / 32, |table| table.memory_bytes()),
            chunks: Memo::new(memory_bytes / 12, |chunk| chunk.len() as u64),
            is_expiring_chunks: AtomicBool::new(false),
            serving: ByteSemaphore::new(memory_bytes / 32),
            decoding: ByteSemaphore::new(memory_bytes / 8),
            encoding: ByteSemaphore::new(memory_bytes / 8),
            streams: Streams::new((memory_bytes / 4).min(1 << 30)),
            seen: Seen::new(memory_bytes),
            unmapped_stores: Mutex::default(),
            suspects: Mutex::default(),
            misses: Mutex::default(),
        }
    }

    pub fn archives(&self) -> Result<&Arc<dyn Archives>> {
        self.archives.get().ok_or_else(|| Error::bad_value("this node has no archives"))
    }
}
