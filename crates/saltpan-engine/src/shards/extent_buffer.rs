//! The bytes of an extent that is still growing. Pure.
//!
//! Each frame is compressed as it is completed, so the extent is filled to a *stored* size. The
//! buffer holds the finished frames, and then the plain bytes that make no frame yet.

use std::ops::Range;

use saltpan_codec::FRAME_BYTES;
use saltpan_proto::Extent;
use saltpan_runtime::{Buffer, copy_past_cache};

use super::compressor::{Compressor, shrink};
use super::encoded::Encoded;
use super::frame_index::FrameIndex;
use super::stored::Stored;

/// However well it compresses, an extent stands for at most this many times its stored size. That
/// bounds its index, and what depends on one extent.
const MAX_RATIO: u64 = 16;

/// How large an extent may grow.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    /// As it is stored, with its index.
    pub stored_bytes: u64,
    /// Before compression.
    pub plain_bytes: u64,
    /// It is compressed only once it is this long. `u64::MAX` means never.
    pub compress_from_bytes: u64,
}

pub(crate) struct ExtentBuffer {
    buffer: Buffer,
    compressor: Compressor,
    max_len: usize,
    compress_from: u64,
    len: usize,
    /// Where each finished frame ends in the buffer.
    ends: Vec<u32>,
    /// The room that the last block took, and that the next will probably need.
    block_bytes: usize,
}

impl ExtentBuffer {
    pub fn new(limits: Limits, compressor: Compressor) -> Self {
        Self {
            buffer: Buffer::new(limits.stored_bytes.min(limits.plain_bytes) as usize),
            max_len: limits.plain_bytes.min(MAX_RATIO * limits.stored_bytes) as usize,
            compress_from: if compressor.is_off { u64::MAX } else { limits.compress_from_bytes },
            compressor,
            len: 0,
            ends: Vec::new(),
            block_bytes: 0,
        }
    }

    /// Its size before compression.
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_full(&self) -> bool {
        self.len == self.max_len || self.room_for(1) < self.block_bytes.max(1)
    }

    /// Frees its memory beyond `stored_bytes`, unless it needs that already. Says whether it has.
    pub fn limit_to(&mut self, stored_bytes: u64) -> bool {
        let fits = self.used() as u64 + Extent::index_bytes(self.len as u64) < stored_bytes;
        if fits {
            self.buffer.truncate(stored_bytes as usize);
        }
        fits
    }

    /// Takes as much of `bytes` as it will, and says where that went.
    pub fn append(&mut self, bytes: &[u8]) -> Range<u64> {
        let (start, at) = (self.len, self.used());
        let room = self.room_for(bytes.len()).min(self.max_len - start);
        // A block that starts the next extent is later read from one extent, not from two.
        let better_whole = start > 0 && bytes.len() > room && bytes.len() <= self.buffer.len() / 2;
        let taken = if better_whole { 0 } else { room.min(bytes.len()) };
        copy_past_cache(&mut self.buffer[at..at + taken], &bytes[..taken]);
        (self.len, self.block_bytes) = (start + taken, 0);
        if self.len as u64 >= self.compress_from {
            self.finish_frames(self.len - self.len % FRAME_BYTES);
        }
        start as u64..self.len as u64
    }

    /// Takes whole frames that are compressed already, if they fit, and says where they went. Zeros
    /// complete the frame before them, so that they need not be compressed again.
    pub fn append_block(&mut self, block: &Encoded) -> Option<Range<u64>> {
        let padding = self.len.next_multiple_of(FRAME_BYTES) - self.len;
        let index_bytes = Extent::index_bytes((self.len + padding + block.len()) as u64) as usize;
        if self.len + block.len() > self.max_len
            || self.used() + padding + block.stored_len() + index_bytes > self.buffer.len()
            || !block.len().is_multiple_of(FRAME_BYTES)
        {
            return None;
        }
        let at = self.used();
        self.buffer[at..at + padding].fill(0);
        (self.len, self.max_len) = (self.len + padding, self.max_len + padding);
        self.finish_frames(self.len);
        for frame in block.frames() {
            let at = self.frames_end();
            copy_past_cache(&mut self.buffer[at..at + frame.len()], frame);
            self.ends.push((at + frame.len()) as u32);
        }
        (self.len, self.block_bytes) = (self.len + block.len(), block.stored_len());
        Some((self.len - block.len()) as u64..self.len as u64)
    }

    /// A copy of some of its bytes.
    pub fn read(&self, bytes: Range<u64>) -> Encoded {
        let copy = |stored: Range<u64>| {
            let mut copy = Buffer::new((stored.end - stored.start) as usize);
            copy.copy_from_slice(&self.buffer[stored.start as usize..stored.end as usize]);
            copy.freeze()
        };
        match self.index() {
            Some(index) => index.frames(&bytes, vec![copy(index.stored(&bytes))]),
            None => Encoded::verbatim(copy(bytes)),
        }
    }

    /// Some of its bytes where they lie, unless any of them is compressed.
    pub fn verbatim(&self, bytes: Range<u64>) -> Option<&[u8]> {
        let (start, end) = (bytes.start as usize, bytes.end as usize);
        // How much the frames before this one have shrunk.
        let saved_before = |frame: usize| {
            let finished = &self.ends[..frame.min(self.ends.len())];
            let stored_bytes = finished.last().map_or(0, |&end| end as usize);
            self.len.min(finished.len() * FRAME_BYTES) - stored_bytes
        };
        let saved = saved_before(start / FRAME_BYTES);
        (saved == saved_before(end.div_ceil(FRAME_BYTES)))
            .then(|| &self.buffer[start - saved..end - saved])
    }

    pub fn finish(mut self) -> Stored {
        if self.is_compressed() {
            self.finish_frames(self.len);
        }
        let (index, used) = (self.index(), self.used());
        let end = used + index.as_ref().map_or(0, |index| index.size_bytes() as usize);
        if let Some(index) = &index {
            index.write(&mut self.buffer[used..end]);
        }
        self.buffer.truncate(end);
        Stored { bytes: self.buffer.freeze(), len: self.len as u64, index }
    }

    /// Compresses, in place, the plain bytes before offset `until`.
    fn finish_frames(&mut self, until: usize) {
        let (mut from, used, mut next) = (self.frames_end(), self.used(), self.framed_len());
        if next == until {
            return;
        }
        self.compressor.clone().with_encoder(|encoder| {
            while next < until {
                let (len, to) = (FRAME_BYTES.min(until - next), self.frames_end());
                let shrunk = shrink(encoder, &self.buffer[from..from + len]);
                match shrunk {
                    Some(shrunk) => self.buffer[to..to + shrunk.len()].copy_from_slice(shrunk),
                    None if from != to => self.buffer.copy_within(from..from + len, to),
                    None => {}
                }
                self.ends.push((to + shrunk.map_or(len, <[u8]>::len)) as u32);
                (from, next) = (from + len, next + len);
            }
        });
        let to = self.frames_end();
        self.buffer.copy_within(from..used, to);
    }

    /// Of all its bytes, counting those that make no frame yet as verbatim frames.
    fn index(&self) -> Option<FrameIndex> {
        self.is_compressed().then(|| {
            let (starts, used) = (self.frames_end()..self.used(), self.used());
            let rest =
                starts.step_by(FRAME_BYTES).map(|start| used.min(start + FRAME_BYTES) as u32);
            let ends: Vec<_> = self.ends.iter().copied().chain(rest).collect();
            FrameIndex::new(&ends, self.len as u64)
        })
    }

    /// The free room, less the index that it would need with `more` bytes. An extent that is not
    /// compressed yet keeps none for that: the first frame that shrinks frees more than enough.
    fn room_for(&self, more: usize) -> usize {
        let index_bytes = Extent::index_bytes(self.max_len.min(self.len + more) as u64) as usize;
        let reserved = if self.is_compressed() { index_bytes } else { 0 };
        self.buffer.len().saturating_sub(self.used() + reserved)
    }

    fn is_compressed(&self) -> bool {
        self.frames_end() < self.framed_len()
    }

    /// How many of its bytes are in finished frames.
    fn framed_len(&self) -> usize {
        self.len.min(self.ends.len() * FRAME_BYTES)
    }

    fn frames_end(&self) -> usize {
        self.ends.last().map_or(0, |&end| end as usize)
    }

    fn used(&self) -> usize {
        self.frames_end() + self.len - self.framed_len()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use saltpan_proto::{BLOCK_BYTES, ExtentId};

    use super::*;
    use crate::shards::Placed;
    use crate::shards::samples::{compressor, field};

    const BLOCK: usize = BLOCK_BYTES as usize;

    fn filling(stored_bytes: usize) -> ExtentBuffer {
        let stored_bytes = stored_bytes as u64;
        let limits = Limits { stored_bytes, plain_bytes: u64::MAX, compress_from_bytes: 100_000 };
        ExtentBuffer::new(limits, compressor())
    }

    fn filled_with(stored_bytes: usize, block: &[u8]) -> Stored {
        let mut buffer = filling(stored_bytes);
        while !buffer.append(block).is_empty() {}
        buffer.finish()
    }

    #[test]
    fn a_field_fills_the_stored_size_and_noise_is_left_alone() {
        let smooth = filled_with(6 * BLOCK, &field(BLOCK, 8));
        assert!(smooth.len > 14 * BLOCK_BYTES && smooth.bytes.len() > 5 * BLOCK);
        let noise = filled_with(6 * BLOCK, &field(BLOCK, 32));
        assert_eq!((noise.bytes.len(), noise.compressed_len()), (6 * BLOCK, None));
    }

    #[test]
    fn a_frame_takes_no_more_room_for_having_a_noisy_neighbour() {
        let block = [field(BLOCK - FRAME_BYTES, 0), field(FRAME_BYTES, 32)].concat();
        let stored = filled_with(2 * BLOCK, &block);
        assert!(stored.len > 6 * stored.bytes.len() as u64);
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(96))]

        #[test]
        fn any_mix_of_blocks_and_runs_reads_back_however_it_is_cut(
            capacity in 1..3 * BLOCK,
            writes in prop::collection::vec(
                (prop_oneof![Just(BLOCK), 1..BLOCK, 1..9000usize], prop_oneof![0u32..=32, Just(32)]),
                1..8,
            ),
            part_bytes in 1usize..100_000,
            (from, to) in any::<(usize, usize)>(),
        ) {
            let (mut buffer, mut taken) = (filling(capacity), Vec::new());
            for (len, noise_bits) in writes {
                let bytes = field(len, noise_bits);
                let block = compressor().compress(&bytes).and_then(|block| buffer.append_block(&block));
                let place = block.unwrap_or_else(|| buffer.append(&bytes));
                prop_assert!(place.start as usize >= taken.len());
                taken.resize(place.start as usize, 0);
                taken.extend_from_slice(&bytes[..place.count()]);
            }
            let from = from % taken.len();
            let part = from..from + 1 + to % (taken.len() - from);
            let wanted = part.start as u64..part.end as u64;
            prop_assert!(buffer.read(wanted.clone()).into_bytes().unwrap() == taken[part.clone()]);
            prop_assert!(buffer.verbatim(wanted.clone()).map_or(buffer.is_compressed(), |it| *it == taken[part.clone()]));
            let stored = buffer.finish();
            prop_assert!(stored.bytes.len() <= capacity);
            prop_assert!(stored.read(wanted.clone()).into_bytes().unwrap() == taken[part.clone()]);

            let extent = Placed::nowhere(ExtentId(1), &stored).extent;
            if extent.compressed_len.is_some() {
                let slice = |at: Range<u64>| &stored.bytes[at.start as usize..at.end as usize];
                let index = FrameIndex::parse(&extent, slice(FrameIndex::place_in(&extent))).unwrap();
                let parts = slice(index.stored(&wanted)).chunks(part_bytes);
                let parts = parts.map(bytes::Bytes::copy_from_slice).collect();
                prop_assert!(index.frames(&wanted, parts).into_bytes().unwrap() == taken[part]);
            }
        }
    }
}
