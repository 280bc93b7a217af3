//! What a store's calls and tasks share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use saltpan_proto::PoolId;
use saltpan_runtime::{Disk, File, Host};

use crate::catalog::Catalog;
use crate::queue::Queue;
use crate::slab::Class;

/// What a store must be told.
#[derive(Clone, Copy, Debug)]
pub struct StoreConfig {
    /// Another pool's files are refused, and its bytes fail every checksum.
    pub pool: PoolId,
    /// The most that shards and their checksums may take.
    pub capacity_bytes: u64,
    /// Memory for checksums. Each byte saves the reads of 512 bytes of shards a second I/O.
    pub checksum_cache_bytes: usize,
}

impl StoreConfig {
    /// The settings for a small node.
    pub const fn new(pool: PoolId, capacity_bytes: u64) -> Self {
        Self { pool, capacity_bytes, checksum_cache_bytes: 3 << 20 }
    }

    /// The same for a node with this much memory.
    pub fn for_memory(self, memory_bytes: u64) -> Self {
        let share_bytes = (memory_bytes / 256) as usize;
        Self { checksum_cache_bytes: self.checksum_cache_bytes.max(share_bytes), ..self }
    }
}

/// What a put has survived by the time it returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// A power cut.
    Synced,
    /// The death of the process. After a power cut the shard may be absent or damaged.
    Unsynced,
}

pub(crate) struct Shared {
    pub host: Host,
    pub disk: Arc<dyn Disk>,
    pub queue: Arc<Queue>,
    pub config: StoreConfig,
    pub catalog: Mutex<Catalog>,
    pub classes: [ClassState; 2],
}

#[derive(Default)]
pub(crate) struct ClassState {
    /// Held while a slab is made, grown, punched or removed.
    pub resizing: tokio::sync::Mutex<()>,
    pub demand: Demand,
}

impl Shared {
    pub async fn open(&self, name: &str) -> std::io::Result<Arc<dyn File>> {
        Ok(self.queue.attach(self.disk.open(name).await?))
    }

    pub fn class(&self, class: Class) -> &ClassState {
        &self.classes[class as usize]
    }
}

/// What puts of one class have asked for lately.
#[derive(Default)]
pub(crate) struct Demand {
    pub has_put: AtomicBool,
    pub least_warm_pages: AtomicU64,
}

impl Demand {
    pub fn note_put(&self, warm_pages_left: u64) {
        self.has_put.store(true, Relaxed);
        self.least_warm_pages.fetch_min(warm_pages_left, Relaxed);
    }
}
