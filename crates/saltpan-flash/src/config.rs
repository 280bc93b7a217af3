//! A store's settings, and a put's.

use std::sync::Arc;

use saltpan_proto::PoolId;
use saltpan_runtime::{Counter, Disk};

/// The most drives that one store may have.
pub const MAX_DRIVES: usize = 64;

/// One of a store's drives.
pub struct DriveConfig {
    /// What the log calls it.
    pub name: String,
    /// Where its slabs are.
    pub disk: Arc<dyn Disk>,
    /// Drives share the capacity in proportion to this.
    pub size_bytes: u64,
    /// How much of its free space is for other files, and not for shards. It may change at any time.
    pub reserved_bytes: Counter,
}

/// What a store must be told.
#[derive(Clone, Copy, Debug)]
pub struct StoreConfig {
    /// Another pool's files are refused, and its bytes fail every checksum.
    pub pool: PoolId,
    /// The most that shards and their checksums may take, on all drives together.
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
