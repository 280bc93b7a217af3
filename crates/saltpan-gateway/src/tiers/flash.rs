//! Disposable copies, on this node's flash, of blocks that other nodes hold.
//!
//! A copy costs a write, and gains only where the network is the bottleneck. So copies are made
//! only while several sweeps remain and remote reads are measured to be slower than local ones.
//! The index is in memory: after a restart the file means nothing, and is removed.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use saltpan_memory::Access;
use saltpan_proto::BLOCK_BYTES;
use saltpan_runtime::{Counter, Disk, File, Host};
use tokio::sync::Semaphore;

use super::tier::{Fingerprint, Offer, Tier};
use crate::account::Metric;
use crate::config::GatewayConfig;

const FILE_NAME: &str = "copies";
const MIN_SWEEPS_LEFT: u32 = 3;
/// How many times slower than a local read a remote one must be.
const MIN_SLOWDOWN: u32 = 2;
/// While copying does not pay, one block is copied and read back this often, to notice a change.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Copies outstay their sweep by this long, for a job's next transaction.
const LINGER: Duration = Duration::from_secs(30);
const EXPIRE_INTERVAL: Duration = Duration::from_secs(1);
/// Durable data comes first: with less than this free, all copies go.
const MIN_FREE_BYTES: u64 = 1 << 30;

pub(super) struct FlashCopies {
    host: Host,
    disk: Arc<dyn Disk>,
    file: Arc<dyn File>,
    capacity_slots: u64,
    /// A sweep never waits for these: a block that finds none free is left for the next sweep.
    writes: Arc<Semaphore>,
    state: Mutex<State>,
    used: Counter,
}

#[derive(Default)]
struct State {
    copies: HashMap<u128, FlashCopy>,
    free_slots: Vec<u64>,
    next_slot: u64,
    disk_is_short: bool,
    remote_read: Option<Duration>,
    local_read: Option<Duration>,
    probed_at: Option<Duration>,
}

#[derive(Clone, Copy)]
struct FlashCopy {
    slot: u64,
    /// None once it has been found damaged.
    fingerprint: Option<Fingerprint>,
    wanted_until: Duration,
}

impl FlashCopies {
    /// None if there is no room for even one block.
    pub async fn open(
        host: Host,
        disk: Arc<dyn Disk>,
        config: &GatewayConfig,
        writes: Arc<Semaphore>,
    ) -> io::Result<Option<Arc<Self>>> {
        let capacity_bytes = config.flash_cache_bytes;
        if disk.list().await?.iter().any(|name| name == FILE_NAME) {
            disk.remove(FILE_NAME).await?;
        }
        if capacity_bytes < BLOCK_BYTES {
            return Ok(None);
        }
        let copies = Arc::new(Self {
            file: disk.open(FILE_NAME).await?,
            capacity_slots: capacity_bytes / BLOCK_BYTES,
            writes,
            state: Mutex::default(),
            used: host.metrics().counter("flash_cache_bytes"),
            host,
            disk,
        });
        copies.host.spawn(Self::expire_while_open(Arc::downgrade(&copies)));
        Ok(Some(copies))
    }

    async fn write(&self, content: u128, slot: u64, bytes: Bytes, ttl: Duration) {
        let fingerprint = Some(Fingerprint::of(&bytes));
        let written = self.file.write_at(slot * BLOCK_BYTES, vec![bytes]).await;
        let copy = FlashCopy { slot, fingerprint, wanted_until: self.host.now() + ttl + LINGER };
        let unused = match written {
            Ok(()) => self.state.lock().copies.insert(content, copy),
            Err(_) => Some(copy),
        };
        if let Some(copy) = unused {
            self.free(copy.slot).await;
        }
    }

    async fn free(&self, slot: u64) {
        let _ = self.file.punch(slot * BLOCK_BYTES..(slot + 1) * BLOCK_BYTES).await;
        self.state.lock().free_slots.push(slot);
    }

    async fn expire_while_open(this: Weak<Self>) {
        while let Some(copies) = this.upgrade() {
            copies.expire().await;
            drop(copies);
            tokio::time::sleep(EXPIRE_INTERVAL).await;
        }
    }

    /// Gives back the flash of copies that are no longer wanted, or of all if the disk is short.
    async fn expire(&self) {
        let free_bytes = self.disk.free_bytes().await.unwrap_or(0);
        let now = self.host.now();
        let unwanted: Vec<_> = {
            let mut state = self.state.lock();
            state.disk_is_short = free_bytes < 2 * MIN_FREE_BYTES;
            let goes = |copy: &FlashCopy| free_bytes < MIN_FREE_BYTES || copy.wanted_until < now;
            state.copies.extract_if(|_, copy| goes(copy)).map(|(_, copy)| copy.slot).collect()
        };
        for slot in unwanted {
            self.free(slot).await;
        }
        self.used.set(self.state.lock().copies.len() as u64 * BLOCK_BYTES);
    }
}

#[async_trait]
impl Tier for FlashCopies {
    fn metric(&self) -> Metric {
        Metric::FlashCacheHitBytes
    }

    async fn get(&self, content: u128, _: Access, ttl: Duration) -> Option<Bytes> {
        let started = self.host.now();
        let (slot, fingerprint) = {
            let mut state = self.state.lock();
            let copy = state.copies.get_mut(&content)?;
            let fingerprint = copy.fingerprint?;
            copy.wanted_until = started + ttl + LINGER;
            (copy.slot, fingerprint)
        };
        let bytes = self.file.read_at(slot * BLOCK_BYTES, fingerprint.len).await.ok();
        let bytes = bytes.filter(|bytes| Fingerprint::of(bytes) == fingerprint);
        let mut state = self.state.lock();
        if bytes.is_some() {
            average_in(&mut state.local_read, self.host.now().saturating_sub(started));
        } else if let Some(copy) = state.copies.get_mut(&content) {
            (copy.fingerprint, copy.wanted_until) = (None, Duration::ZERO);
        }
        bytes
    }

    async fn offer(self: Arc<Self>, offer: &Offer<'_>, has_nearer_copy: bool) -> bool {
        let (content, reuse, now) = (offer.content(), offer.reuse, self.host.now());
        let mut state = self.state.lock();
        if let Some(copy) = state.copies.get_mut(&content).filter(|copy| copy.fingerprint.is_some())
        {
            copy.wanted_until = now + reuse.ttl + LINGER;
            return true;
        }
        // What this node's flash holds already, or a nearer tier, gains nothing from a copy here.
        let Some(took) = offer.remote_read.filter(|_| !has_nearer_copy) else { return false };
        average_in(&mut state.remote_read, took);
        let probe = state.probed_at.is_none_or(|at| now > at + PROBE_INTERVAL);
        if reuse.sweeps_left < MIN_SWEEPS_LEFT || state.disk_is_short || !(probe || state.pays()) {
            return false;
        }
        let Ok(permit) = self.writes.clone().try_acquire_owned() else { return false };
        let Some(slot) = state.take_slot(self.capacity_slots) else { return false };
        if probe {
            state.probed_at = Some(now);
        }
        drop(state);
        let (this, bytes) = (self.clone(), offer.to_copy());
        self.host.spawn(async move {
            this.write(content, slot, bytes, reuse.ttl).await;
            if probe {
                this.get(content, Access::Random, reuse.ttl).await;
            }
            drop(permit);
        });
        true
    }
}

impl State {
    fn pays(&self) -> bool {
        let times = self.remote_read.zip(self.local_read);
        times.is_some_and(|(remote, local)| remote > local * MIN_SLOWDOWN)
    }

    /// A full tier keeps what it has: on a cyclic sweep, a fixed part is the best there is.
    fn take_slot(&mut self, capacity_slots: u64) -> Option<u64> {
        self.free_slots.pop().or_else(|| {
            let slot = Some(self.next_slot).filter(|&slot| slot < capacity_slots)?;
            self.next_slot += 1;
            Some(slot)
        })
    }
}

fn average_in(average: &mut Option<Duration>, sample: Duration) {
    *average = Some(average.map_or(sample, |old| (old * 3 + sample) / 4));
}
