//! Stores of an unsaved step, whose only copy is a block of the cache. The next step maps that very block.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use saltpan_engine::MemoryWrite;
use saltpan_memory::{Direction, Key, Owner, Position, Priority};
use saltpan_runtime::copy_past_cache;

use super::state::Session;
use super::transaction::OpenTxn;
use crate::block_cache::{BlockCache, NewBlock, PinnedBlock};
use crate::shared_memory::Shape;

/// It stays pinned until later steps have overwritten it, or it has gone to flash to make room.
struct OnlyCopy(PinnedBlock, Position, Arc<BlockCache>);

impl AsRef<[u8]> for OnlyCopy {
    fn as_ref(&self) -> &[u8] {
        self.0.as_ref()
    }
}

impl Drop for OnlyCopy {
    fn drop(&mut self) {
        self.2.leave_spare(self.0.id, self.1);
    }
}

/// Copies a store into the cache, if it is all of a large block, belongs to an unsaved step, and has room.
pub(super) async fn copy_to_cache(
    session: &Session,
    (txn, range): (&OpenTxn, usize),
    runs: &[(u64, &[u8])],
) -> Option<(MemoryWrite, Bytes)> {
    let (&[(offset, bytes)], open) = (runs, &txn.ranges[range]) else { return None };
    let (len, blocks) = (bytes.len() as u64, &session.gateway.blocks);
    let packed: Range<u64> = offset..offset + len;
    let (block, in_slot) = open.locate(&packed).ok()?;
    if packed != open.grid.packed(block) || Shape::for_len(len) != Shape::Whole {
        return None;
    }
    let (write, plan) = txn.engine.reserve_block(range, packed)?;
    let key = Key {
        owner: Owner::User(session.user.uid),
        content: plan.key(),
        lead: in_slot.start as u32,
    };
    let wanted = NewBlock {
        arena: &session.arena,
        key,
        len,
        shape: Shape::Whole,
        place: open.place(block).filter(|place| open.fills(place, &in_slot)).map(|it| (it, &plan)),
        position: Some(open.position(block)),
        access: open.visit(blocks, Direction::Writing, block, key.content),
        most_bytes: session.most_cached_bytes(),
    };
    let pinned = blocks.reserve(&wanted, Priority::Demand)?;
    let mut filling = pinned.claim_fill().await?;
    copy_past_cache(filling.slot().bytes_mut(in_slot), bytes);
    filling.finish();
    Some((write, Bytes::from_owner(OnlyCopy(pinned, open.position(block), blocks.clone()))))
}
