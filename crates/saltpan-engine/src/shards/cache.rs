//! Disposable copies, on a writer's flash, of the data shards that it has sent to other nodes.
//!
//! They let it read its own writes back without the network. The directory knows nothing of them,
//! and they protect nothing. They are kept beside the shard that this node holds of the same
//! extent, and go when that goes, when flash is needed, or when the node restarts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use saltpan_flash::{Durability, ShardStore};
use saltpan_proto::{ExtentId, Incarnation, ShardKey, ShardName, TxnId};
use saltpan_runtime::{Counter, Host, Metrics};
use tokio::sync::oneshot;

use crate::config::Config;

/// Nothing is added once the flash is this full.
const INSERT_BELOW_PERCENT: u64 = 60;
/// Between the two levels nothing changes, so no entry is evicted as soon as it is made.
const EVICT_ABOVE_PERCENT: u64 = 70;

#[derive(Clone)]
pub(crate) struct ShardCache {
    store: ShardStore,
    /// Read-only, like a temporary's, so the shards are never reported, and a restart deletes them.
    placed_by: TxnId,
    entries: Arc<Mutex<BTreeMap<ExtentId, Entry>>>,
    bytes: Counter,
}

struct Entry {
    /// The shard that this node holds.
    own: ShardKey,
    names: Vec<ShardName>,
    bytes: u64,
}

impl ShardCache {
    pub fn new(store: ShardStore, config: &Config, metrics: &Metrics) -> Self {
        let placed_by =
            TxnId { node: config.node, incarnation: Incarnation(0), sequence: u64::MAX };
        Self {
            store,
            placed_by,
            entries: Arc::default(),
            bytes: metrics.counter("shard_cache_bytes"),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.get()
    }

    /// Whether a key is one of the cache's, which the directory must not be asked about.
    pub fn owns(&self, key: &ShardKey) -> bool {
        key.placed_by == self.placed_by
    }

    /// Whether the store has a cached copy of this shard.
    pub fn contains(&self, name: ShardName) -> bool {
        self.bytes() > 0 && self.store.contains(&self.key(name))
    }

    /// Starts to write `shards`, if there is room, to be kept for as long as `own` is. The receiver
    /// is woken when that is over.
    pub fn insert(
        &self,
        host: &Host,
        own: ShardKey,
        shards: Vec<(ShardName, Bytes)>,
    ) -> oneshot::Receiver<()> {
        let (done, written) = oneshot::channel();
        let bytes = shards.iter().map(|(_, shard)| shard.len() as u64).sum();
        let mut entries = self.entries.lock();
        if bytes == 0
            || self.exceeds(INSERT_BELOW_PERCENT, bytes)
            || entries.contains_key(&own.name.extent)
        {
            return written;
        }
        let names: Vec<_> = shards.iter().map(|&(name, _)| name).collect();
        entries.insert(own.name.extent, Entry { own, names: names.clone(), bytes });
        self.bytes.add(bytes);
        let this = self.clone();
        host.spawn(async move {
            let put = |(name, shard)| this.store.put(this.key(name), shard, Durability::Unsynced);
            join_all(shards.into_iter().map(put)).await;
            // It may have been removed while there was nothing to delete.
            if this.entries.lock().get(&own.name.extent).is_none_or(|entry| entry.own != own) {
                names.into_iter().for_each(|name| this.store.delete(this.key(name)));
            }
            drop(done);
        });
        written
    }

    /// Removes what is kept beside this shard.
    pub fn remove_beside(&self, own: ShardKey) {
        let mut entries = self.entries.lock();
        let id = own.name.extent;
        entries
            .extract_if(id..=id, |_, entry| entry.own == own)
            .for_each(|(_, it)| self.delete(it));
    }

    /// Removes a cached shard that is damaged, with the others of its extent. Nothing repairs them.
    pub fn remove_damaged(&self, key: ShardKey) {
        if self.owns(&key) {
            self.entries.lock().remove(&key.name.extent).into_iter().for_each(|it| self.delete(it));
            self.store.delete(key);
        }
    }

    /// Removes what has been left without its own shard, as when a file was lost, and what has come
    /// back from an earlier process. `keys` is all that the store has.
    pub fn reconcile(&self, keys: &BTreeSet<ShardKey>) {
        let mut entries = self.entries.lock();
        entries.extract_if(.., |_, it| !keys.contains(&it.own)).for_each(|(_, it)| self.delete(it));
        let is_stray = |key: &&ShardKey| self.owns(key) && !entries.contains_key(&key.name.extent);
        keys.iter().filter(is_stray).for_each(|&key| self.store.delete(key));
    }

    /// Evicts entries until `bytes` more would leave enough flash free. Ids are random, and random
    /// eviction suits a job that sweeps over more than fits.
    pub fn make_room(&self, bytes: u64) {
        while self.bytes() > 0
            && self.exceeds(EVICT_ABOVE_PERCENT, bytes)
            && let Some((_, entry)) = self.entries.lock().pop_first()
        {
            self.delete(entry);
        }
    }

    /// Evicts everything, and says whether there was anything.
    pub fn clear(&self) -> bool {
        let entries = std::mem::take(&mut *self.entries.lock());
        entries.into_values().map(|entry| self.delete(entry)).count() > 0
    }

    fn delete(&self, entry: Entry) {
        entry.names.into_iter().for_each(|name| self.store.delete(self.key(name)));
        self.bytes.sub(entry.bytes);
    }

    fn exceeds(&self, percent: u64, more_bytes: u64) -> bool {
        self.store.used_bytes() + more_bytes > self.store.capacity_bytes() / 100 * percent
    }

    fn key(&self, name: ShardName) -> ShardKey {
        ShardKey { name, placed_by: self.placed_by }
    }
}
