//! The tiers between this node's memory and the durable copies.
//!
//! A range that will be swept again and does not fit in memory gets disposable copies of its
//! blocks: compressed in this node's memory, in the memory of idle peers, or failing both on local
//! flash. Copies are named by content, and those that leave this process are checksummed by it. So
//! one that is missing, damaged or on a dead peer costs a read from the next tier and nothing else.

mod compressed;
mod copy;
mod flash;
mod lender;
mod messages;
mod peers;
mod relay;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use saltpan_engine::{Engine, Plan, Transaction, Urgency};
use saltpan_memory::{Key, Purpose};
use saltpan_proto::{Error, Result};
use saltpan_runtime::{Buffer, Disk, Host, Service};

pub(crate) use self::compressed::{CompressedCopies, Compressor};
use self::copy::Reuse;
use self::flash::FlashCopies;
use self::lender::Lender;
use self::peers::PeerCopies;
use crate::account::Figure;
use crate::blocks::{Blocks, Lease};
use crate::config::GatewayConfig;
use crate::shared_memory::Shape;

pub(crate) struct Tiers {
    engine: Engine,
    host: Host,
    blocks: Arc<Blocks>,
    pub compressed: Option<CompressedCopies>,
    peers: Arc<PeerCopies>,
    flash: Option<Arc<FlashCopies>>,
}

impl Tiers {
    /// Also starts lending this node's spare memory.
    pub async fn start(
        engine: &Engine,
        blocks: &Arc<Blocks>,
        cache_disk: Arc<dyn Disk>,
        config: &GatewayConfig,
    ) -> Self {
        let host = engine.host().clone();
        match Lender::new(host.clone(), blocks) {
            Ok(lender) => engine.network().serve(Service::Cache, Arc::new(lender)),
            Err(error) => tracing::warn!(%error, "cannot lend memory to peers"),
        }
        let flash = FlashCopies::open(host.clone(), cache_disk, config.flash_cache_bytes).await;
        let flash = flash.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot keep disposable copies on flash");
            None
        });
        let peers = Arc::new(PeerCopies::new(engine.clone(), config.memory_bytes));
        let compressed = config.compress.then(|| CompressedCopies::new(blocks, host.metrics()));
        let compressed = compressed.transpose().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot keep compressed copies in memory");
            None
        });
        Self { engine: engine.clone(), host, blocks: blocks.clone(), compressed, peers, flash }
    }

    /// Fills a reserved block, unless somebody else does. Returns the tier that was read, if any.
    pub async fn fill(
        &self,
        txn: &Transaction,
        plan: &Plan,
        lease: &Lease,
        urgency: Urgency,
        purpose: Purpose,
    ) -> Result<Option<Figure>> {
        let Some(mut filling) = txn.wait_for(plan, lease.claim_fill()).await else {
            return Ok(None);
        };
        let frame = filling.frame();
        let tier = match frame.shape() {
            Shape::Whole => {
                let out = frame.bytes_mut(lease.bytes.clone());
                self.read_block(txn, plan, out, urgency, (lease.key, purpose)).await?
            }
            Shape::Sparse => {
                let mut buffer = Buffer::new(plan.len() as usize);
                let tier = self.read(txn, plan, &mut buffer, urgency).await?;
                frame.write(lease.bytes.start, &buffer).map_err(memory_failure)?;
                tier
            }
        };
        filling.finish();
        Ok(Some(tier))
    }

    /// Reads from the nearest tier that has the bytes, and says which that was.
    pub async fn read(
        &self,
        txn: &Transaction,
        plan: &Plan,
        out: &mut [u8],
        urgency: Urgency,
    ) -> Result<Figure> {
        match self.read_copy(plan, out, Duration::ZERO).await {
            Some(tier) => Ok(tier),
            None => read_holders(txn, plan, out, urgency).await,
        }
    }

    /// Likewise for a whole block that goes into the cache, where other readers may find it.
    async fn read_block(
        &self,
        txn: &Transaction,
        plan: &Plan,
        out: &mut [u8],
        urgency: Urgency,
        (key, purpose): (Key, Purpose),
    ) -> Result<Figure> {
        if self.read_compressed(plan, purpose, out).is_some() {
            return Ok(Figure::MemoryHitBytes);
        }
        let reuse = self.reuse(purpose);
        let stay = reuse.map_or(Duration::ZERO, |reuse| reuse.stay);
        if let Some(tier) = self.read_copy(plan, out, stay).await {
            return Ok(tier);
        }
        let started = self.host.now();
        if let Some(bytes) = relay::fetch(&self.engine, key, plan).await {
            out.copy_from_slice(&bytes);
            return Ok(Figure::PeerMemoryHitBytes);
        }
        let tier = read_holders(txn, plan, out, urgency).await?;
        if let (Figure::PeerFlashHitBytes, Some(flash), Some(_)) = (tier, &self.flash, reuse) {
            flash.note_remote_read(self.host.now().saturating_sub(started));
        }
        Ok(tier)
    }

    /// Reads a compressed copy, if there is one, and gives it.
    pub fn read_compressed(&self, plan: &Plan, purpose: Purpose, out: &mut [u8]) -> Option<Lease> {
        self.compressed.as_ref()?.read(plan.key(), purpose, out)
    }

    /// Reads a disposable copy, if there is one, and renews its stay.
    async fn read_copy(&self, plan: &Plan, out: &mut [u8], stay: Duration) -> Option<Figure> {
        let (tier, bytes) = match self.peers.get(plan.key(), stay).await {
            Some(bytes) => (Figure::PeerMemoryHitBytes, bytes),
            None => (Figure::FlashCacheHitBytes, self.flash.as_ref()?.get(plan.key(), stay).await?),
        };
        out.copy_from_slice(&bytes);
        Some(tier)
    }

    /// Starts a copy of a block in a nearer tier than its holders' flash, if that will pay.
    pub async fn keep_nearer(
        &self,
        lease: &Lease,
        plan: &Plan,
        (txn, compressor): (&Transaction, &Compressor),
        purpose: Purpose,
    ) {
        let Some(reuse) = self.reuse(purpose) else { return };
        let content = lease.key.content;
        if !self.is_crowded() || !lease.is_shareable() || content != plan.key() {
            return;
        }
        let compressed = match &self.compressed {
            Some(copies) if copies.find(content, purpose).is_some() => true,
            Some(copies) if copies.has_room() || compressor.shrinks().is_none() => {
                match compressor.compress(txn, lease.as_ref()) {
                    Some(block) => copies.keep(content, &block, purpose).await.is_some(),
                    None => false,
                }
            }
            _ => false,
        };
        // Peers get a copy in any case, since the compressed one may have to make way.
        let mut copied = self.peers.offer(lease, reuse.stay).await || compressed;
        if !copied && let Some(flash) = &self.flash {
            copied = !plan.is_local() && flash.offer(lease, reuse);
        }
        // Kept uncompressed, a block that shrinks would in time push out several compressed copies.
        let wasteful = compressor.shrinks() == Some(true);
        if copied || wasteful {
            self.blocks.policy(|cache, _| cache.mark_copied(lease.id));
        }
    }

    /// Whether what will be used again does not fit in memory as it is.
    pub fn is_crowded(&self) -> bool {
        self.blocks.policy(|cache, now| cache.is_oversubscribed(now))
    }

    fn reuse(&self, purpose: Purpose) -> Option<Reuse> {
        let Purpose::Pass { track, .. } = purpose else { return None };
        self.blocks.policy(|cache, _| cache.course(track).and_then(Reuse::of))
    }
}

async fn read_holders(
    txn: &Transaction,
    plan: &Plan,
    out: &mut [u8],
    urgency: Urgency,
) -> Result<Figure> {
    txn.read(plan, out, urgency).await?;
    Ok(if plan.is_local() { Figure::LocalFlashHitBytes } else { Figure::PeerFlashHitBytes })
}

pub(crate) fn memory_failure(error: io::Error) -> Error {
    Error::Unavailable(format!("the node cannot use its cache: {error}"))
}
