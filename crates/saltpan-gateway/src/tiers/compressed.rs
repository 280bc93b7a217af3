//! Compressed copies in this node's own memory. They are entries of the block cache like any other,
//! so the one policy weighs them, but no program can map them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use saltpan_codec::{Decoder, Encoder, FRAME_BYTES, Grain, Learnt};
use saltpan_memory::{Claim, Key, Owner, Purpose};
use saltpan_runtime::{Buffer, Counter, Metrics};

use crate::blocks::{Blocks, Lease, Wanted};
use crate::shared_memory::{Arena, Shape};

/// How one range's blocks are compressed.
pub(crate) struct Compressor {
    grain: Grain,
    learnt: Mutex<Learnt>,
    /// Whether the last one did.
    shrinks: AtomicBool,
}

impl Compressor {
    pub fn new(grain: Grain) -> Self {
        Self { grain, learnt: Mutex::default(), shrinks: AtomicBool::new(true) }
    }

    /// Whether its blocks take much less room compressed, as far as is known.
    pub fn shrinks(&self) -> bool {
        self.shrinks.load(Ordering::Relaxed)
    }

    /// The block's frames end to end, if that saves at least a quarter.
    fn compress(&self, plain: &[u8]) -> Option<Buffer> {
        let mut encoder = Encoder::new(self.grain, *self.learnt.lock());
        let (mut packed, mut len) = (Buffer::new(plain.len() / 4 * 3), 0);
        let fits = plain.chunks(FRAME_BYTES).try_for_each(|frame| {
            let encoded = encoder.encode(frame)?;
            packed.get_mut(len..len + encoded.len())?.copy_from_slice(encoded);
            len += encoded.len();
            Some(())
        });
        *self.learnt.lock() = encoder.learnt();
        self.shrinks.store(fits.is_some(), Ordering::Relaxed);
        packed.truncate(len);
        fits.map(|()| packed)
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
        let (mut decoder, mut rest) = (Decoder::default(), &packed[..]);
        out.chunks_mut(FRAME_BYTES).try_for_each(|frame| decoder.decode(&mut rest, frame))?;
        self.expanded_bytes.add(out.len() as u64);
        Some(lease)
    }

    /// Whether a copy is likely to be admitted. Compressing is too dear to do in vain.
    pub fn has_room(&self) -> bool {
        self.blocks.policy(|cache, now| cache.has_room_for_copy(now))
    }

    /// Makes a copy, if the block shrinks and there is room for it.
    pub async fn keep(
        &self,
        (content, plain): (u128, &[u8]),
        compressor: &Compressor,
        purpose: Purpose,
    ) -> Option<()> {
        let packed = compressor.compress(plain)?;
        let (key, len) = (key(content), packed.len() as u64);
        let wanted =
            Wanted { arena: &self.arena, key, len, shape: Shape::Sparse, place: None, purpose };
        // Another's copy of the same bytes may have come first, and be of another length.
        let lease =
            self.blocks.reserve(&wanted, Claim::Copy).filter(|copy| copy.bytes.end == len)?;
        if let Some(mut filling) = lease.claim_fill().await {
            filling.frame().write(0, &packed).ok()?;
            filling.finish();
        }
        Some(())
    }
}

fn key(content: u128) -> Key {
    Key { owner: Owner::Node, content, lead: 0 }
}
