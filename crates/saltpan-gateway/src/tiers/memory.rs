//! Copies in this node's own memory: compressed blocks, and what small reads have fetched. They are
//! entries of the block cache like any other, so the one policy weighs them, but no program can map
//! them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use saltpan_engine::Encoded;
use saltpan_memory::{Access, Key, Owner, Priority};

use super::tier::{Offer, Tier, is_compact};
use crate::account::Metric;
use crate::block_cache::{BlockCache, NewBlock, PinnedBlock};
use crate::shared_memory::{Arena, Shape};

pub(super) struct MemoryCopies {
    blocks: Arc<BlockCache>,
    arena: Arc<Arena>,
}

impl MemoryCopies {
    pub fn new(blocks: &Arc<BlockCache>) -> io::Result<Self> {
        Ok(Self { blocks: blocks.clone(), arena: blocks.arena(None)? })
    }

    /// The copy of these bytes, which is then expected for this `access`.
    pub fn find(&self, content: u128, access: Access) -> Option<PinnedBlock> {
        self.blocks.find(key(content), access).filter(PinnedBlock::is_shareable)
    }

    /// Keeps the frames of a whole block, if that leaves room for programs' windows.
    pub fn keep_block(&self, content: u128, frames: &Encoded, access: Access) -> bool {
        self.has_room() && self.keep(content, frames, (access, Priority::Copy)).is_some()
    }

    /// Keeps some bytes in the smaller of their two forms, if their priority allows.
    pub fn keep(
        &self,
        content: u128,
        bytes: &Encoded,
        (access, priority): (Access, Priority),
    ) -> Option<()> {
        let is_compact = is_compact(bytes);
        let len = if is_compact { bytes.flat_len() } else { bytes.len() } as u64;
        let shape = Shape::for_copy(len);
        let wanted = NewBlock {
            arena: &self.arena,
            key: key(content),
            len,
            shape,
            place: None,
            position: None,
            access,
            most_bytes: u64::MAX,
        };
        // Another's copy of the same bytes may have come first, and be of another length.
        let copy = self.blocks.reserve(&wanted, priority).filter(|copy| copy.bytes.end == len)?;
        if let Some(mut filling) = copy.try_claim_fill() {
            let out = filling.slot().bytes_mut(0..len);
            if is_compact {
                bytes.write_flat(out)
            } else {
                bytes.decode(0, out)?
            }
            filling.finish();
        }
        Some(())
    }

    fn has_room(&self) -> bool {
        self.blocks.has_passing() || self.blocks.policy(|cache, now| cache.has_room_for_copy(now))
    }
}

#[async_trait]
impl Tier for MemoryCopies {
    fn metric(&self) -> Metric {
        Metric::MemoryHitBytes
    }

    async fn get(&self, content: u128, access: Access, _: Duration) -> Option<Bytes> {
        self.find(content, access).map(PinnedBlock::into_bytes)
    }

    async fn offer(self: Arc<Self>, offer: &Offer<'_>, _: bool) -> bool {
        let (content, access) = (offer.content(), offer.access);
        let keep = |frames| self.keep_block(content, frames, access);
        // Compressing again is too dear to do in vain.
        let is_worth_asking = || offer.block.shrinks.get().is_none() || self.has_room();
        self.find(content, access).is_some()
            || (is_worth_asking() && offer.frames().is_some_and(keep))
    }
}

pub(super) fn key(content: u128) -> Key {
    Key { owner: Owner::Node, content, lead: 0 }
}
