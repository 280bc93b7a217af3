//! The path of one read through the cache and the tiers behind it.

use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use saltpan_engine::{Plan, Urgency, WrittenBlock};
use saltpan_memory::{Access, BlockAddress, Direction, Key, Owner, Priority};
use saltpan_proto::{Error, Result};

use super::range::OpenRange;
use super::small_reads;
use super::state::Session;
use super::transaction::OpenTxn;
use crate::account::Metric;
use crate::block_cache::{Filling, NewBlock, PinnedBlock};
use crate::found::Found;
use crate::plan_room::Held;
use crate::shared_memory::{Shape, Slot};
use crate::tiers::memory_failure;

/// Some bytes of one block of a range, and which immutable bytes they turned out to be.
pub(super) struct BlockRead {
    txn: Arc<OpenTxn>,
    range: usize,
    block: u64,
    packed: Range<u64>,
    in_slot: Range<u64>,
    plan: Plan,
    room: Held,
    /// The plan's key.
    content: u128,
    access: Access,
}

impl BlockRead {
    /// Checks the bytes now. The future plans them, after the stores that were sent before.
    pub fn prepare(
        session: Arc<Session>,
        txn: Arc<OpenTxn>,
        range: usize,
        packed: Range<u64>,
    ) -> Result<impl Future<Output = Result<Self>>> {
        let (block, _) = txn.ranges[range].locate(&packed)?;
        let stored = txn.ranges[range].write_order.after_writes_to(&[block]);
        Ok(stored.then(move |()| async move { Self::plan(&session, txn, range, packed).await }))
    }

    pub async fn plan(
        session: &Session,
        txn: Arc<OpenTxn>,
        range: usize,
        packed: Range<u64>,
    ) -> Result<Self> {
        let (block, in_slot) = txn.ranges[range].locate(&packed)?;
        let (plan, room) = session.share.plans.plan(&txn.engine, range, packed.clone()).await?;
        let (content, plan) = (plan.key(), plan.looking_in(&session.whole_blocks));
        Ok(Self { txn, range, block, packed, in_slot, plan, room, content, access: Access::Random })
    }

    pub fn visit(&mut self, session: &Session, direction: Direction) {
        let (range, blocks) = (self.range(), &session.gateway.blocks);
        self.access = range.visit(blocks, direction, self.block, self.content);
    }

    pub fn is_zeros(&self) -> bool {
        self.plan.is_zeros()
    }

    pub fn len_bytes(&self) -> u64 {
        self.plan.len()
    }

    /// Copies the bytes to their place in a workspace slot. Those of a writable range are about to
    /// change, so the cache is looked in but takes no new block for them.
    pub async fn load(mut self, session: &Session, slot: &mut Slot) -> Result<()> {
        let out = slot.bytes_mut(self.in_slot.clone());
        if self.is_zeros() {
            session.account.add(Metric::ZeroBytes, self.plan.len());
            out.fill(0);
            return Ok(());
        }
        if !self.is_large() {
            // It makes plans of its own.
            drop((self.plan, self.room));
            let runs = [self.packed];
            return small_reads::read(session, (&self.txn, self.range), &runs, out).await;
        }
        self.visit(session, Direction::Reading);
        if self.range().writable && self.access == Access::Random {
            // It must not pass for a block that others read at random.
            self.access = Access::Peek;
        }
        let pinned = match self.range().writable {
            true => self.find(session),
            false => self.reserve(session, Priority::Demand),
        };
        let Some(pinned) = pinned else { return self.read_uncached(session, out).await };
        self.fill(session, &pinned, Urgency::Demand).await?;
        pinned.mark_used();
        let cache_slot = pinned.slot().expect("it was just filled");
        cache_slot.read(self.in_slot.start, out).map_err(memory_failure)
    }

    async fn read_uncached(&self, session: &Session, out: &mut [u8]) -> Result<()> {
        let tiers = &session.gateway.tiers;
        let wanted = (&self.txn.engine, &self.plan);
        let found = tiers.read(wanted, (self.access, Urgency::Demand), None, Some(out)).await?;
        session.account.add(found.metric, self.plan.len());
        if self.range().writable {
            tiers.supersede(&self.plan, self.access);
        }
        Ok(())
    }

    fn range(&self) -> &OpenRange {
        &self.txn.ranges[self.range]
    }

    /// Whether the bytes are enough to take a whole slot of the cache.
    fn is_large(&self) -> bool {
        Shape::for_len(self.plan.len()) == Shape::Whole
    }

    fn key(&self, session: &Session) -> Key {
        let lead = self.in_slot.start as u32;
        Key { owner: Owner::User(session.user.uid), content: self.content, lead }
    }

    /// The block's place in the array, and whether the read is for all of it.
    fn place(&self) -> Option<(BlockAddress, bool)> {
        let range = self.range();
        range.place(self.block).map(|place| (place, range.fills(&place, &self.in_slot)))
    }

    /// Whether a block of just these bytes is in memory.
    pub fn is_cached(&self, session: &Session) -> bool {
        session.gateway.blocks.has(&self.key(session))
    }

    /// A cached block that has these bytes, or is about to.
    pub fn find(&self, session: &Session) -> Option<PinnedBlock> {
        let blocks = &session.gateway.blocks;
        blocks.find(self.key(session), self.access).or_else(|| {
            let (place, _) = self.place().filter(|&(_, whole)| !whole)?;
            blocks.find_within(&place, (self.in_slot.start, &self.plan), self.access)
        })
    }

    pub fn reserve(&self, session: &Session, priority: Priority) -> Option<PinnedBlock> {
        let is_swept = self.access != Access::Random || matches!(priority, Priority::Prefetch(_));
        let reserve = || session.gateway.blocks.reserve(&self.wanted(session, is_swept), priority);
        self.find(session).or_else(reserve)
    }

    /// Likewise, for a view that will not keep the block. `None` unless it is better cached compressed.
    pub fn reserve_passing(&self, session: &Session) -> Option<PinnedBlock> {
        let may_pass = self.is_large() && !self.range().writable && !session.arena.is_behind();
        let reserve = || session.gateway.blocks.reserve_passing(&self.wanted(session, true));
        (may_pass && session.gateway.tiers.would_pass(&self.plan, self.access))
            .then(|| self.find(session).unwrap_or_else(reserve))
    }

    fn wanted<'a>(&'a self, session: &'a Session, is_swept: bool) -> NewBlock<'a> {
        let place = self.place().filter(|&(_, whole)| whole);
        NewBlock {
            arena: &session.arena,
            key: self.key(session),
            len: self.plan.len(),
            shape: Shape::for_len(self.plan.len()),
            place: place.map(|(place, _)| (place, &self.plan)),
            position: is_swept.then(|| self.range().position(self.block)),
            access: self.access,
            most_bytes: session.most_cached_bytes(),
        }
    }

    /// Gets a passing block its frames, unless another does. It takes no slot until it is [filled](Self::fill).
    pub async fn prefetch(&self, session: &Session, pinned: &PinnedBlock) -> Result<()> {
        if let Some(mut filling) = self.txn.engine.wait_for(&self.plan, pinned.claim_fill()).await {
            let found = self.frames(session, (pinned, &mut filling), Urgency::Ahead).await?;
            *filling.frames() = Some(found);
        }
        Ok(())
    }

    async fn frames(
        &self,
        session: &Session,
        (pinned, filling): (&PinnedBlock, &mut Filling<'_>),
        urgency: Urgency,
    ) -> Result<Found> {
        let (tiers, wanted) = (&session.gateway.tiers, (&self.txn.engine, &self.plan));
        match filling.frames().take() {
            Some(found) => Ok(found),
            None => {
                tiers.read(wanted, (self.access, urgency), Some(pinned.key), None).boxed().await
            }
        }
    }

    /// Fills a reserved block unless another does, and gives what was read if so.
    async fn fetch(
        &self,
        session: &Session,
        pinned: &PinnedBlock,
        urgency: Urgency,
    ) -> Result<Option<Found>> {
        if pinned.slot().is_some() {
            return Ok(None);
        }
        let (tiers, txn) = (&session.gateway.tiers, &self.txn.engine);
        let Some(mut filling) = txn.wait_for(&self.plan, pinned.claim_fill()).await else {
            return Ok(None);
        };
        if pinned.is_passing() {
            let found = self.frames(session, (pinned, &mut filling), urgency).await?;
            let slot = filling.give_slot(&session.gateway.blocks).await.ok_or_else(no_slot)?;
            found.encoded.decode_part(0, slot.bytes_mut(pinned.bytes.clone()))?;
            filling.finish();
            return Ok(Some(found));
        }
        // The node does not map a sparse slot.
        let (is_sparse, mut staged) = (filling.slot().shape() == Shape::Sparse, Vec::new());
        let out = if is_sparse {
            staged.resize(self.plan.len() as usize, 0);
            &mut staged
        } else {
            filling.slot().bytes_mut(pinned.bytes.clone())
        };
        let cached_as = self.is_large().then_some(pinned.key);
        let read = tiers.read((txn, &self.plan), (self.access, urgency), cached_as, Some(out));
        let found = read.boxed().await?;
        if is_sparse {
            let copy = |out: &mut [u8]| out.copy_from_slice(&staged);
            filling.slot().fill(pinned.bytes.clone(), copy).map_err(memory_failure)?;
        }
        filling.finish();
        Ok(Some(found))
    }

    /// Caches a block that was just written: compressed if memory is short, and only in room that
    /// has no better use.
    pub async fn keep(&self, session: &Session, written: Option<WrittenBlock>, priority: Priority) {
        // A later store may have replaced it.
        let written = written.filter(|written| written.key == self.content);
        if let Some(written) = &written
            && session.gateway.tiers.keep_written(self.content, &written.compressed, self.access)
        {
            return;
        }
        // Bytes that have gone to their holders already are not worth fetching back.
        let is_at_hand = written.is_some() || self.plan.is_buffered();
        let reserve = || self.reserve(session, priority);
        let pinned = is_at_hand.then(reserve).flatten();
        let Some(pinned) = pinned.filter(|it| !it.is_passing()) else { return };
        let Some(mut filling) = self.txn.engine.wait_for(&self.plan, pinned.claim_fill()).await
        else {
            return;
        };
        let copy = |out: &mut [u8]| match &written {
            Some(written) => written.compressed.decode(0, out).is_some(),
            None => self.plan.copy_buffered(out),
        };
        if self.is_large() && copy(filling.slot().bytes_mut(pinned.bytes.clone())) {
            return filling.finish();
        }
        drop(filling);
        let _ = self.fetch(session, &pinned, Urgency::Demand).await;
    }

    /// Makes sure that a block holds its bytes, for a program's use. Returns whether it was fetched.
    pub async fn fill(
        &self,
        session: &Session,
        pinned: &PinnedBlock,
        urgency: Urgency,
    ) -> Result<bool> {
        let found = self.fetch(session, pinned, urgency).await?;
        let metric = found.as_ref().map(|found| found.metric);
        session.account.add(metric.unwrap_or(Metric::MemoryHitBytes), self.plan.len());
        // A block that was found around these bytes is left to those who read all of it.
        if !self.range().writable && pinned.is_shareable() && pinned.key.content == self.content {
            let compress = |plain: &[u8]| self.txn.engine.compress(self.range, plain);
            session.gateway.tiers.keep_nearer(pinned, self.access, found, &compress).await;
        }
        Ok(metric.is_some())
    }
}

pub(super) fn no_slot() -> Error {
    Error::unavailable("the user's programs hold every slot of the node's cache")
}
