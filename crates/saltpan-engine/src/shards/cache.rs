//! Disposable copies, on this node's flash, of shards that other nodes hold.
//!
//! They spare the network. A writer keeps the data shards of its stripes beside the one that it holds,
//! until that goes. A reader keeps those that it [reads again and again](super::rereads), until it
//! stops. The [staged chunks](crate::external) of archives are kept here too.
//! The directory knows nothing of them, and they protect nothing. All go when flash is needed,
//! or when the node restarts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use saltpan_flash::{Durability, ShardStore};
use saltpan_proto::{Incarnation, ShardKey, ShardName, TxnId};
use saltpan_runtime::{Counter, Host, Metrics};
use tokio::sync::oneshot;

use crate::config::Config;

/// Nothing is added once the flash is this full.
const INSERT_BELOW_PERCENT: u64 = 60;
/// Between the two levels nothing changes, so no entry is evicted as soon as it is made.
const EVICT_ABOVE_PERCENT: u64 = 70;
const LEAST_STAGED_IDLE: Duration = Duration::from_secs(600);
/// A staged piece may be tiny, and takes some hundreds of bytes of memory here and in the store's catalog.
/// So a node keeps one for so much of its memory.
const MEMORY_FOR_A_PIECE: u64 = 8 << 10;

#[derive(Clone)]
pub(crate) struct ShardCache {
    store: ShardStore,
    /// Read-only, like a temporary's, so the shards are never reported, and a restart deletes them.
    placed_by: TxnId,
    entries: Arc<Mutex<BTreeMap<ShardName, Entry>>>,
    bytes: Counter,
    /// Of the entries that are kept [`Keep::WhileRead`].
    reread_bytes: Counter,
    most_reread_bytes: u64,
    staged_bytes: Counter,
    staged_pieces: Counter,
    most_staged_pieces: u64,
}

struct Entry {
    keep: Keep,
    bytes: u64,
    used_at: Duration,
}

/// How long a shard stays cached.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Keep {
    /// For as long as this node holds that shard, of the same extent.
    Beside(ShardKey),
    /// Until it has not been read for this long.
    WhileRead(Duration),
    /// It is a piece of an archive's decoded chunk, and stays until its room is needed.
    Staged,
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
            reread_bytes: metrics.counter("flash_cache_bytes"),
            staged_bytes: metrics.counter("staged_bytes"),
            staged_pieces: Counter::default(),
            most_staged_pieces: config.memory_bytes / MEMORY_FOR_A_PIECE,
            most_reread_bytes: config.flash_cache_bytes,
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

    pub fn note_read(&self, name: ShardName, now: Duration) {
        self.entries.lock().entry(name).and_modify(|entry| entry.used_at = now);
    }

    /// A full cache keeps what it has: on a cyclic sweep, a fixed part is the best there is.
    pub fn has_room(&self, keep: Keep, bytes: u64) -> bool {
        let is_within_bound = match keep {
            Keep::Beside(_) => true,
            Keep::WhileRead(_) => self.reread_bytes.get() + bytes <= self.most_reread_bytes,
            Keep::Staged => self.staged_pieces.get() < self.most_staged_pieces,
        };
        is_within_bound && !self.exceeds(INSERT_BELOW_PERCENT, bytes)
    }

    /// Starts to write `shards`, if there is room. The receiver is woken when that is over.
    pub fn insert(
        &self,
        host: &Host,
        keep: Keep,
        mut shards: Vec<(ShardName, Bytes)>,
    ) -> oneshot::Receiver<()> {
        let (done, written) = oneshot::channel();
        let mut entries = self.entries.lock();
        shards.retain(|(name, _)| !entries.contains_key(name));
        let bytes = shards.iter().map(|(_, shard)| shard.len() as u64).sum();
        if bytes == 0 || !self.has_room(keep, bytes) {
            return written;
        }
        for (name, shard) in &shards {
            entries.insert(*name, Entry { keep, bytes: shard.len() as u64, used_at: host.now() });
        }
        self.counters(keep).for_each(|counter| counter.add(bytes));
        self.staged_pieces.add(if keep == Keep::Staged { shards.len() as u64 } else { 0 });
        let this = self.clone();
        host.spawn(async move {
            let put = async |(name, shard)| {
                let _ = this.store.put(this.key(name), shard, Durability::Unsynced).await;
                // It may have been removed while there was nothing to delete.
                if !this.entries.lock().contains_key(&name) {
                    this.store.delete(this.key(name));
                }
            };
            join_all(shards.into_iter().map(put)).await;
            drop(done);
        });
        written
    }

    /// [Inserts](Self::insert) the pieces of a chunk, if need be in place of staged ones that are idle.
    ///
    /// One time to count as idle would make every sweep that takes longer evict what it needs next. So
    /// each piece has its own, from ten minutes to a day, by its name.
    ///
    /// A chunk that was last `missed_at` some time also replaces pieces that have been idle for several
    /// times as long. In a cyclic sweep none has. But if chunks span many steps, each block misses them all.
    pub fn stage(
        &self,
        host: &Host,
        pieces: Vec<(ShardName, Bytes)>,
        missed_at: Option<Duration>,
    ) -> oneshot::Receiver<()> {
        let mut wanted_bytes: u64 = pieces.iter().map(|(_, piece)| piece.len() as u64).sum();
        if let Some(&(first, _)) =
            pieces.first().filter(|_| !self.has_room(Keep::Staged, wanted_bytes))
        {
            let (mut entries, now) = (self.entries.lock(), host.now());
            // Names are random, so those that follow are a fair sample.
            let sample =
                entries.range(first..).chain(entries.range(..first)).take(16 + pieces.len());
            let idle = sample.filter(|(name, entry)| {
                let patience = LEAST_STAGED_IDLE * (1 << (name.extent.0 >> 8 & 7));
                let patience = missed_at.map_or(patience, |it| patience.min(4 * (now - it)));
                entry.keep == Keep::Staged && now > entry.used_at + patience
            });
            for name in Vec::from_iter(idle.map(|(&name, _)| name)) {
                if wanted_bytes > 0
                    && let Some(entry) = entries.remove(&name)
                {
                    wanted_bytes = wanted_bytes.saturating_sub(entry.bytes);
                    self.delete((name, entry));
                }
            }
        }
        self.insert(host, Keep::Staged, pieces)
    }

    /// Removes what is kept beside this shard.
    pub fn remove_beside(&self, own: ShardKey) {
        let name = |edge| ShardName { extent: own.name.extent, data: edge, index: edge };
        self.remove(name(0)..=name(u8::MAX), |entry| entry.keep == Keep::Beside(own));
    }

    /// Removes what its readers have stopped reading.
    pub fn remove_unread(&self, now: Duration) {
        if self.reread_bytes.get() > 0 {
            self.remove(.., |it| matches!(it.keep, Keep::WhileRead(ttl) if now > it.used_at + ttl));
        }
    }

    /// Removes a cached shard that is damaged. Nothing repairs it.
    pub fn remove_damaged(&self, key: ShardKey) {
        if self.owns(&key) {
            self.remove(key.name..=key.name, |_| true);
            self.store.delete(key);
        }
    }

    /// Removes what has been left without its own shard, as when a file was lost, and what has come
    /// back from an earlier process. `keys` is all that the store has.
    pub fn reconcile(&self, keys: &BTreeSet<ShardKey>) {
        self.remove(.., |entry| matches!(entry.keep, Keep::Beside(own) if !keys.contains(&own)));
        let entries = self.entries.lock();
        let is_stray = |key: &&ShardKey| self.owns(key) && !entries.contains_key(&key.name);
        keys.iter().filter(is_stray).for_each(|&key| self.store.delete(key));
    }

    /// Evicts entries until `bytes` more would leave enough flash free. Ids are random, and random
    /// eviction suits a job that sweeps over more than fits.
    pub fn make_room(&self, bytes: u64) {
        while self.bytes() > 0
            && self.exceeds(EVICT_ABOVE_PERCENT, bytes)
            && let Some(entry) = self.entries.lock().pop_first()
        {
            self.delete(entry);
        }
    }

    /// Evicts everything, and says whether there was anything.
    pub fn clear(&self) -> bool {
        let entries = std::mem::take(&mut *self.entries.lock());
        entries.into_iter().map(|entry| self.delete(entry)).count() > 0
    }

    fn remove(&self, names: impl RangeBounds<ShardName>, goes: impl Fn(&Entry) -> bool) {
        let mut entries = self.entries.lock();
        entries.extract_if(names, |_, entry| goes(entry)).for_each(|entry| self.delete(entry));
    }

    fn delete(&self, (name, entry): (ShardName, Entry)) {
        self.store.delete(self.key(name));
        self.counters(entry.keep).for_each(|counter| counter.sub(entry.bytes));
        self.staged_pieces.sub((entry.keep == Keep::Staged).into());
    }

    /// Those in which an entry's bytes count.
    fn counters(&self, keep: Keep) -> impl Iterator<Item = &Counter> {
        let reread = matches!(keep, Keep::WhileRead(_)).then_some(&self.reread_bytes);
        let staged = (keep == Keep::Staged).then_some(&self.staged_bytes);
        std::iter::once(&self.bytes).chain(reread).chain(staged)
    }

    fn exceeds(&self, percent: u64, more_bytes: u64) -> bool {
        self.store.used_bytes() + more_bytes > self.store.capacity_bytes() / 100 * percent
    }

    fn key(&self, name: ShardName) -> ShardKey {
        ShardKey { name, placed_by: self.placed_by }
    }
}
