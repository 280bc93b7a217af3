//! An extent's bytes as they are stored. Pure.
//!
//! An extent is compressed frame by frame, and every frame is given a slot as large as the worst
//! one needs. That wastes a little on a uniform field, but a frame's place follows from its number,
//! so there is no index to store, fetch or lose.

use std::ops::Range;

use bytes::Bytes;
use saltpan_codec::FRAME_BYTES;
use saltpan_proto::BLOCK_BYTES;
use saltpan_runtime::Buffer;

use super::{Compressed, Compressor, Fetched};

/// A block's worth of slots is then whole pages, so that blocks still start where shards do.
const SLOT_STEP_BYTES: usize = 256;

/// An extent's bytes as its holders keep them.
#[derive(Clone)]
pub(crate) struct Stored {
    pub bytes: Bytes,
    /// How many bytes they stand for.
    pub len: u64,
    /// See [`saltpan_proto::Extent::slot_bytes`].
    pub slot_bytes: Option<u32>,
}

impl Stored {
    pub fn verbatim(bytes: Bytes) -> Self {
        Self { len: bytes.len() as u64, bytes, slot_bytes: None }
    }

    /// Verbatim, unless every frame shrinks.
    pub async fn compress(plain: Bytes, compressor: &Compressor) -> Self {
        let mut blocks = Vec::new();
        for block in plain.chunks(BLOCK_BYTES as usize) {
            let Some(block) = compressor.compress(block) else { return Self::verbatim(plain) };
            blocks.push(block);
            tokio::task::yield_now().await;
        }
        let stored = Self::of_blocks(&blocks);
        if stored.bytes.len() < plain.len() { stored } else { Self::verbatim(plain) }
    }

    /// Puts each frame in its slot. All blocks but the last are whole.
    pub fn of_blocks(blocks: &[Compressed]) -> Self {
        let frames = || blocks.iter().flat_map(Compressed::each_frame);
        let longest = frames().map(<[u8]>::len).max().unwrap_or(1);
        let slot_bytes = longest.next_multiple_of(SLOT_STEP_BYTES);
        let mut slots = Buffer::new(frames().count() * slot_bytes);
        for (slot, frame) in slots.chunks_mut(slot_bytes).zip(frames()) {
            slot[..frame.len()].copy_from_slice(frame);
            slot[frame.len()..].fill(0);
        }
        let len = blocks.iter().map(|block| block.len() as u64).sum();
        Self { bytes: slots.freeze(), len, slot_bytes: Some(slot_bytes as u32) }
    }

    /// Some of the bytes that they stand for.
    pub fn read(&self, bytes: Range<u64>) -> Fetched {
        let start = bytes.start as usize;
        let first = self.slot_bytes.map_or(start, |slot| start / FRAME_BYTES * slot as usize);
        Fetched::new(vec![self.bytes.slice(first..)], self.slot_bytes, self.len, bytes)
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use proptest::prelude::*;

    use super::*;

    fn compress(plain: Bytes) -> Stored {
        block_on(Stored::compress(plain, &Compressor::new(saltpan_codec::Grain::default())))
    }

    /// A slow ramp of 32-bit numbers, with noise in their lowest `noise_bits`.
    fn field(len: usize, noise_bits: u32) -> Bytes {
        let noise = |at: u32| xxhash_rust::xxh3::xxh3_64(&at.to_le_bytes()) as u32;
        let word = |at: u32| (at / 7).wrapping_add(noise(at).unbounded_shr(32 - noise_bits));
        (0..).flat_map(|at| word(at).to_le_bytes()).take(len).collect()
    }

    #[test]
    fn a_field_shrinks_and_noise_is_left_alone() {
        let stored = |bits| compress(field(1 << 20, bits));
        assert!(stored(12).bytes.len() < 600 << 10);
        assert_eq!(stored(32).slot_bytes, None);
    }

    proptest! {
        #[test]
        fn any_part_reads_back_however_it_was_cut(
            len in 1usize..300_000,
            noise_bits in 0u32..=32,
            part_bytes in 1usize..100_000,
            (from, to) in any::<(usize, usize)>(),
        ) {
            let plain = field(len, noise_bits);
            let from = from % len;
            let wanted = from..from + 1 + to % (len - from);
            let stored = compress(plain.clone());
            let slot_bytes = stored.slot_bytes.map(|bytes| bytes as usize);
            let first = slot_bytes.map_or(from, |slot_bytes| from / FRAME_BYTES * slot_bytes);
            let end = slot_bytes.map_or(wanted.end, |slot_bytes| wanted.end.div_ceil(FRAME_BYTES) * slot_bytes);
            let needed = &stored.bytes[first..end.min(stored.bytes.len())];
            let parts = needed.chunks(part_bytes).map(Bytes::copy_from_slice).collect();
            let bytes = wanted.start as u64..wanted.end as u64;
            prop_assert!(stored.read(bytes.clone()).into_bytes().unwrap() == plain[wanted.clone()]);
            let fetched = Fetched::new(parts, stored.slot_bytes, stored.len, bytes);
            prop_assert_eq!(fetched.into_bytes().ok(), Some(plain.slice(wanted)));
        }
    }
}
