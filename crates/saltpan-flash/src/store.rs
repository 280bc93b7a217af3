//! The store's public face.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use saltpan_proto::{ExtentId, SeriesId, ShardKey, ShardName};
use saltpan_runtime::{Counter, Disk, Host};

use crate::catalog::Catalog;
use crate::config::{DriveConfig, Durability, MAX_DRIVES, StoreConfig};
use crate::drives::Drives;
use crate::error::{Result, StoreError};
use crate::partial::PartialPut;
use crate::queue::Queue;
use crate::shared::{Drive, Shared};
use crate::slab::Class;
use crate::{monitor, reader, reclaimer, recover, writer};

/// The largest shard.
pub const MAX_SHARD_BYTES: usize = 64 << 20;

/// The shards on one node's flash. Clones share it. Dropping any call's future is safe.
#[derive(Clone)]
pub struct ShardStore(Arc<Shared>);

impl ShardStore {
    /// Opens the store in `disk`'s `*.slab` files, leaving any others alone. Damage costs the shards
    /// that it touches; only another pool's or a newer format's files are an error.
    pub async fn open(host: Host, disk: Arc<dyn Disk>, config: StoreConfig) -> Result<Self> {
        let (size_bytes, reserved_bytes) = (config.capacity_bytes, Counter::default());
        let only = DriveConfig { name: String::new(), disk, size_bytes, reserved_bytes };
        Self::open_drives(host, vec![only], config).await
    }

    /// Likewise on 1 to [`MAX_DRIVES`] drives. They may be added, left out and reordered between starts.
    pub async fn open_drives(
        host: Host,
        drives: Vec<DriveConfig>,
        config: StoreConfig,
    ) -> Result<Self> {
        if !(1..=MAX_DRIVES).contains(&drives.len()) {
            return Err(StoreError::Io(format!("a store cannot have {} drives", drives.len())));
        }
        let (metrics, sizes_bytes) = (host.metrics(), drives.iter().map(|it| it.size_bytes));
        let states = Drives::new(sizes_bytes, metrics.counter("flash_drives_failed"));
        let catalog = Mutex::new(Catalog::new(&config, states, metrics));
        let start = |DriveConfig { name, disk, reserved_bytes, .. }| Drive {
            name,
            disk,
            queue: Queue::new(metrics),
            reserved_bytes,
            sets: Default::default(),
        };
        let drives = drives.into_iter().map(start).collect();
        let shared = Arc::new(Shared { host, drives, config, catalog, is_avoided: false.into() });
        recover::recover(&shared).await?;
        // Each drive has tasks of its own, so that one which hangs holds up no other.
        for drive in shared.drive_ids() {
            shared.host.spawn(reclaimer::run(Arc::downgrade(&shared), drive));
            shared.host.spawn(monitor::watch_files(Arc::downgrade(&shared), drive));
            shared.host.spawn(monitor::retry_failures(Arc::downgrade(&shared), drive));
            shared.host.spawn(monitor::watch_drive(Arc::downgrade(&shared), drive));
            shared.host.spawn(monitor::watch_stranded_shards(Arc::downgrade(&shared), drive));
        }
        Ok(Self(shared))
    }

    /// Stores a shard of 1 byte to [`MAX_SHARD_BYTES`]. Putting a key again is harmless, and repairs
    /// its copy. Bytes that are page-aligned in memory are not copied.
    pub async fn put(&self, key: ShardKey, shard: Bytes, durability: Durability) -> Result<()> {
        if !(1..=MAX_SHARD_BYTES).contains(&shard.len()) {
            return Err(StoreError::Io(format!("a shard cannot have {} bytes", shard.len())));
        }
        let shared = self.0.clone();
        self.0.run_to_end(async move { writer::put(&shared, key, shard, durability).await }).await
    }

    /// Sets room aside for a shard of `len` bytes, over 64 KiB, that is to come in parts.
    pub async fn put_in_parts(&self, key: ShardKey, len: usize) -> Result<PartialPut> {
        if len > MAX_SHARD_BYTES || Class::of(len) != Class::Bulk {
            return Err(StoreError::Io(format!("a shard of {len} bytes cannot come in parts")));
        }
        self.0.run_to_end(PartialPut::start(self.0.clone(), key, len)).await
    }

    /// Reads and checks some bytes of any placement of `name`, even one in quarantine.
    pub async fn read(&self, name: ShardName, bytes: Range<u64>) -> Result<Bytes> {
        reader::read(&self.0, name, bytes).await
    }

    /// Forgets a shard, if it is here. A crash within the next second may bring it back, whole.
    pub fn delete(&self, key: ShardKey) {
        self.0.catalog.lock().unlist(key);
    }

    /// Checks all of a shard against the flash, and returns its length. One that fails is
    /// quarantined: kept and tried again, but no longer counted as a copy.
    pub async fn verify(&self, key: ShardKey) -> Result<u64> {
        reader::verify(&self.0, key).await
    }

    /// Whether this placement is here, and not in quarantine.
    pub fn contains(&self, key: &ShardKey) -> bool {
        self.0.catalog.lock().is_sound(*key)
    }

    /// The size of a placement that is here.
    pub fn shard_bytes(&self, key: ShardKey) -> Option<u64> {
        let catalog = self.0.catalog.lock();
        catalog.find(key).map(|id| catalog.record(id).len.into())
    }

    /// Every placement that is here, in order, with those in quarantine.
    pub fn keys(&self) -> Vec<ShardKey> {
        self.0.catalog.lock().keys()
    }

    /// Those of them that are of these extents.
    pub fn keys_of(&self, extents: RangeInclusive<ExtentId>) -> Vec<ShardKey> {
        self.0.catalog.lock().keys_of(extents)
    }

    /// Whether an earlier process left a shard of this series here, even in a file that was read late.
    pub fn has_inherited(&self, series: SeriesId) -> bool {
        self.0.catalog.lock().inherited.contains(&series)
    }

    /// How many placements are here.
    pub fn shard_count(&self) -> usize {
        self.0.catalog.lock().shard_count()
    }

    /// What the shards take, with those that are being put.
    pub fn used_bytes(&self) -> u64 {
        self.0.catalog.lock().used_bytes()
    }

    /// How much more the capacity allows. Shards in quarantine leave room for their replacements.
    pub fn free_bytes(&self) -> u64 {
        self.0.catalog.lock().free_bytes()
    }

    /// Says whether the pool sends this store no work because it is slow. It then times its drives itself.
    pub fn set_avoided(&self, is_avoided: bool) {
        self.0.is_avoided.store(is_avoided, Ordering::Relaxed);
    }

    /// How long the slowest drive in use takes for a call, if it is slow at all. Time in the queue does
    /// not count.
    pub fn latency(&self) -> Duration {
        let catalog = self.0.catalog.lock();
        let usable = self.0.drive_ids().filter(|&it| !catalog.drives.is_abandoned(it));
        usable.map(|drive| self.0.drive(drive).queue.latency()).max().unwrap_or_default()
    }

    /// Says how long a small, synced put `took`, to which large transfers should yield. The drives space
    /// those out for as long as such puts come, and are late.
    pub fn yield_to_small_put(&self, took: Duration) {
        self.0.drive_ids().for_each(|drive| self.0.drive(drive).queue.yield_to_small_put(took));
    }

    /// Whether every drive has failed, so that no shard can be put.
    pub fn has_no_drive(&self) -> bool {
        self.0.catalog.lock().drives.have_all_failed()
    }

    /// [`StoreConfig::capacity_bytes`], less the share of the drives that have failed, unless all have.
    pub fn capacity_bytes(&self) -> u64 {
        self.0.catalog.lock().capacity_bytes()
    }

    /// Takes the place of [`StoreConfig::capacity_bytes`] if it is less. No shard is deleted for it.
    pub fn lower_capacity(&self, bytes: u64) {
        self.0.catalog.lock().lower_capacity(bytes);
    }

    /// Says that a shard is garbage, though it is kept. Damage to it then calls for no repair.
    pub fn note_unneeded(&self, key: ShardKey) {
        let mut catalog = self.0.catalog.lock();
        if let Some(id) = catalog.find(key) {
            catalog.quarantine.note_unneeded(id);
        }
    }

    /// The shards that have stopped counting as copies since the last call.
    pub fn take_damaged(&self) -> Vec<ShardKey> {
        self.0.catalog.lock().take_damaged()
    }

    /// The shards that have left quarantine, or were found in a file that could not be read
    /// before, since the last call.
    pub fn take_recovered(&self) -> Vec<ShardKey> {
        self.0.catalog.lock().take_recovered()
    }
}
