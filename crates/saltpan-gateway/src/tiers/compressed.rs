//! Compressed copies in this node's own memory. They are entries of the block cache like any other,
//! so the one policy weighs them, but no program can map them.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_engine::{Encoded, Transaction};
use saltpan_memory::{Claim, Key, Owner, Purpose};
use saltpan_runtime::{Buffer, Counter, Metrics};

use crate::blocks::{Blocks, Lease, Wanted};
use crate::shared_memory::{Arena, Shape};

/// Compresses one range's blocks for the cache, and remembers whether that pays.
pub(crate) struct Compressor {
    range: usize,
    shrinks: Mutex<Option<bool>>,
}

impl Compressor {
    pub fn new(range: usize) -> Self {
        Self { range, shrinks: Mutex::default() }
    }

    /// Whether the last block took much less room compressed. `None` before the first.
    pub fn shrinks(&self) -> Option<bool> {
        *self.shrinks.lock()
    }

    pub fn compress(&self, txn: &Transaction, plain: &[u8]) -> Option<Encoded> {
        self.judge(txn.compress(self.range, plain), plain.len())
    }

    /// A block of `len` bytes is worth keeping compressed if that saves a quarter.
    pub fn judge(&self, block: Option<Encoded>, len: usize) -> Option<Encoded> {
        let block = block.filter(|block| block.flat_len() <= len / 4 * 3);
        *self.shrinks.lock() = Some(block.is_some());
        block
    }
}

pub(crate) struct CompressedCopies {
    blocks: Arc<Blocks>,
    arena: Arc<Arena>,
    expanded_bytes: Counter,
}

impl CompressedCopies {
    pub fn new(blocks: &Arc<Blocks>, metrics: &Metrics) -> io::Result<Self> {
        let expanded_bytes = metrics.counter("cache_expanded_bytes");
        Ok(Self { blocks: blocks.clone(), arena: blocks.arena(None)?, expanded_bytes })
    }

    /// The copy of these bytes, which is then expected for the same `purpose`.
    pub fn find(&self, content: u128, purpose: Purpose) -> Option<Lease> {
        self.blocks.find(key(content), purpose)
    }

    /// Fills `out`, which is as long as the block, and gives the copy that was read.
    pub fn read(&self, content: u128, purpose: Purpose, out: &mut [u8]) -> Option<Lease> {
        let lease = self.find(content, purpose)?;
        let mut packed = Buffer::new(lease.bytes.end as usize);
        lease.frame()?.read(0, &mut packed).ok()?;
        Encoded::from_flat(packed.freeze())?.decode(0, out)?;
        self.expanded_bytes.add(out.len() as u64);
        Some(lease)
    }

    /// Whether a copy is likely to be admitted. Compressing is too dear to do in vain.
    pub fn has_room(&self) -> bool {
        self.blocks.policy(|cache, now| cache.has_room_for_copy(now))
    }

    /// Keeps a copy, if there is room for it.
    pub async fn keep(&self, content: u128, block: &Encoded, purpose: Purpose) -> Option<()> {
        let mut packed = Buffer::new(block.flat_len());
        block.write_flat(&mut packed);
        let (key, len) = (key(content), packed.len() as u64);
        let wanted =
            Wanted { arena: &self.arena, key, len, shape: Shape::Sparse, place: None, purpose };
        // Another's copy of the same bytes may have come first, and be of another length.
        let lease =
            self.blocks.reserve(&wanted, Claim::Copy).filter(|copy| copy.bytes.end == len)?;
        lease.fill_with(&packed).await.ok()
    }
}

fn key(content: u128) -> Key {
    Key { owner: Owner::Node, content, lead: 0 }
}
