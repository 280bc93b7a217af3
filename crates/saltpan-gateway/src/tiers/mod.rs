//! The tiers between this node's cache and the durable copies.
//!
//! A range that will be swept again and does not fit in memory gets disposable copies of its
//! blocks, compressed as they arrived: in this node's memory, or in the memory of idle peers. Copies
//! are named by content, and those that leave this process are checksummed by it. So one that is
//! missing, damaged or on a dead peer costs a read from the next tier and nothing else. Where no tier
//! has room, the engine may cache the block's shards on local flash.

mod memory;
mod messages;
mod peers;
mod relay;
mod server;
mod tier;
mod whole_blocks;

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use saltpan_engine::{Encoded, Engine, Plan, Transaction, Urgency};
use saltpan_memory::{Access, Key, Priority};
use saltpan_proto::{Error, Result};
use saltpan_runtime::{Counter, Service};
use tokio::sync::Semaphore;

use self::memory::MemoryCopies;
use self::peers::PeerCopies;
use self::server::RemoteCacheServer;
use self::tier::{Offer, Reuse, Tier, is_compact, open_copy};
pub(crate) use self::whole_blocks::WholeBlocks;
use crate::account::Metric;
use crate::block_cache::{BlockCache, PinnedBlock};
use crate::config::GatewayConfig;
use crate::found::Found;

/// Caching a shard on flash costs a transfer and a write, so it takes this many more sweeps to pay.
const MIN_SWEEPS_FOR_FLASH: u32 = 3;

pub(crate) struct Tiers {
    engine: Engine,
    blocks: Arc<BlockCache>,
    /// The nearest first.
    tiers: Vec<Arc<dyn Tier>>,
    /// The first of them, which also serves small reads and takes written blocks.
    memory: Arc<MemoryCopies>,
    compress: bool,
    expanded_bytes: Counter,
}

impl Tiers {
    /// Also starts serving this node's spare memory to peers, as a remote cache.
    pub fn start(
        engine: &Engine,
        blocks: &Arc<BlockCache>,
        config: &GatewayConfig,
    ) -> io::Result<Self> {
        let host = engine.host();
        engine.network().serve(Service::Cache, Arc::new(RemoteCacheServer::new(blocks)?));
        let memory = Arc::new(MemoryCopies::new(blocks)?);
        // Each copy that is on its way to a peer holds up to a block of memory.
        let in_flight =
            Arc::new(Semaphore::new((config.memory_bytes >> 28).clamp(8, 256) as usize));
        let peers = Arc::new(PeerCopies::new(engine.clone(), config.memory_bytes, in_flight));
        let tiers: Vec<Arc<dyn Tier>> = vec![memory.clone(), peers];
        let expanded_bytes = host.metrics().counter("cache_expanded_bytes");
        let (engine, blocks, compress) = (engine.clone(), blocks.clone(), config.compress);
        Ok(Self { engine, blocks, tiers, memory, compress, expanded_bytes })
    }

    /// Gets a plan's bytes, into `out` if there is one, from the nearest tier or else from their holders.
    /// They are `cached_as` some key if other nodes can get them from here afterwards.
    pub async fn read(
        &self,
        (txn, plan): (&Transaction, &Plan),
        (access, urgency): (Access, Urgency),
        mut cached_as: Option<Key>,
        mut out: Option<&mut [u8]>,
    ) -> Result<Found> {
        let ttl = self.reuse(access).map_or(Duration::ZERO, |reuse| reuse.ttl);
        let content = plan.key();
        for tier in &self.tiers {
            let copy = tier.get(content, access, ttl).await;
            if let Some(encoded) = copy.and_then(|copy| self.open(copy, plan)) {
                return Found::in_memory(encoded, tier.metric(), out);
            }
        }
        // Only a read that has a name is referred to another reader, so this goes round twice at most.
        loop {
            let name = cached_as.and_then(relay::name);
            let source = match txn.fetch_shared(plan, out.as_deref_mut(), urgency, name).await {
                Ok(fetched) => return fetched.map(Found::at_holders),
                Err(source) => source,
            };
            if let Some(key) = cached_as.take()
                && let Some(encoded) = relay::fetch(&self.engine, source, key, plan.len()).await
            {
                return Found::in_memory(encoded, Metric::PeerMemoryHitBytes, out);
            }
        }
    }

    /// Whether a block that comes by this access is better cached only as its frames.
    pub fn would_pass(&self, plan: &Plan, access: Access) -> bool {
        self.compress
            && matches!(access, Access::Pass { .. })
            && plan.is_stored_compact()
            && !self.blocks.policy(|cache, now| cache.is_likely_to_keep(now, access))
    }

    /// Keeps the frames of a passing block for as long as the cache would have kept the block: for a stream
    /// that trails, or in room that has no better use. Bytes that are overwritten after each pass have none.
    fn keep_passed(&self, content: u128, frames: &Encoded, access: Access) {
        let Access::Pass { scan, .. } = access else { return };
        let priority = self.blocks.policy(|cache, _| match cache.predictor(scan)? {
            it if it.has_trailing_stream() => Some(Priority::Demand),
            it if it.is_rewritten() || it.repeats() => None,
            _ => Some(Priority::Opportunistic),
        });
        priority.and_then(|priority| self.memory.keep(content, frames, (access, priority)));
    }

    /// Offers the tiers a copy of a cached block, if it will be wanted again and cannot stay. It has
    /// just been `found`, or else was there already, and would have to be compressed.
    pub async fn keep_nearer(
        &self,
        block: &PinnedBlock,
        access: Access,
        found: Option<Found>,
        compress: &(dyn Fn(&[u8]) -> Option<Encoded> + Sync),
    ) {
        if access == Access::Random {
            return self.compress_if_crowded(block, found, compress);
        }
        if let Some(found) = found.as_ref().filter(|it| it.metric != Metric::MemoryHitBytes)
            && block.is_passing()
        {
            self.keep_passed(block.key.content, &found.encoded, access);
        }
        let Some(reuse) = self.reuse(access).filter(|_| block.is_passing() || self.is_crowded())
        else {
            // This also queues it apart from the copies, so that the next block can find its slot.
            if found.is_some_and(|found| found.metric == Metric::MemoryHitBytes) {
                self.blocks.policy(|cache, _| cache.mark_copied(block.id));
            }
            return;
        };
        let (arrived, sources) = found.map(|found| (found.encoded, found.sources)).unzip();
        let arrived = arrived.filter(|frames| self.compress && is_compact(frames));
        if arrived.is_some() || !self.compress {
            block.shrinks.get_or_init(|| arrived.is_some());
        }
        let frames = arrived.map_or_else(OnceLock::new, |frames| Some(frames).into());
        let offer = Offer { block, access, reuse, frames, compress };
        let mut copied = false;
        for tier in &self.tiers {
            copied |= tier.clone().offer(&offer, copied).await;
        }
        if let Some(sources) =
            sources.filter(|_| !copied && reuse.sweeps_left >= MIN_SWEEPS_FOR_FLASH)
        {
            self.engine.expect_rereads(&sources, reuse.ttl);
        }
        // Kept uncompressed, a block that shrinks would in time push out several compressed copies.
        if copied || block.shrinks.get() == Some(&true) {
            self.blocks.policy(|cache, _| cache.mark_copied(block.id));
        }
    }

    /// Replaces a block that is read at random by its compressed copy, if such blocks do not all fit.
    fn compress_if_crowded(
        &self,
        block: &PinnedBlock,
        found: Option<Found>,
        compress: &dyn Fn(&[u8]) -> Option<Encoded>,
    ) {
        if !self.compress || !self.blocks.policy(|cache, _| cache.is_random_and_crowded(block.id)) {
            return;
        }
        let content = block.key.content;
        let copy = || {
            let may_shrink = block.shrinks.get() != Some(&false);
            let compressed = || may_shrink.then(|| compress(block.as_ref())).flatten();
            let frames = found.map(|found| found.encoded).or_else(compressed).filter(is_compact);
            block.shrinks.get_or_init(|| frames.is_some());
            self.memory.keep(content, &frames?, (Access::Random, Priority::Demand))
        };
        if self.memory.find(content, Access::Random).is_some() || copy().is_some() {
            self.blocks.policy(|cache, _| cache.mark_dead(block.id));
        }
    }

    /// Offers this node's memory the frames of a block that was just written. Returns false if the
    /// block is better cached as it is: there is room for it, or it hardly shrinks.
    pub fn keep_written(&self, content: u128, frames: &Encoded, access: Access) -> bool {
        let is_better_compressed = self.compress && is_compact(frames) && self.is_crowded();
        if is_better_compressed {
            self.memory.keep_block(content, frames, access);
        }
        is_better_compressed
    }

    /// A plan's bytes, if there is a copy of just those in this node's memory.
    pub fn find_in_memory(&self, plan: &Plan) -> Option<Encoded> {
        open_copy(self.memory.find(plan.key(), Access::Random)?.into_bytes(), plan.len())
    }

    /// Keeps what a small read has fetched, among the least recently used.
    pub fn keep_small(&self, plan: &Plan, bytes: &Encoded) {
        self.memory.keep(plan.key(), bytes, (Access::Random, Priority::Demand));
    }

    /// These bytes are about to be overwritten, so their copy in memory goes first.
    pub fn supersede(&self, plan: &Plan, access: Access) {
        if let Some(copy) = self.memory.find(plan.key(), access) {
            self.blocks.policy(|cache, _| cache.mark_dead(copy.id));
        }
    }

    fn open(&self, copy: bytes::Bytes, plan: &Plan) -> Option<Encoded> {
        if (copy.len() as u64) < plan.len() {
            self.expanded_bytes.add(plan.len());
        }
        open_copy(copy, plan.len())
    }

    /// Whether what will be used again does not fit in memory as it is.
    fn is_crowded(&self) -> bool {
        self.blocks.policy(|cache, now| cache.is_oversubscribed(now))
    }

    fn reuse(&self, access: Access) -> Option<Reuse> {
        let Access::Pass { scan, .. } = access else { return None };
        self.blocks.policy(|cache, _| cache.predictor(scan).and_then(Reuse::of))
    }
}

pub(crate) fn memory_failure(error: io::Error) -> Error {
    Error::unavailable(format!("the node cannot use its cache: {error}"))
}
