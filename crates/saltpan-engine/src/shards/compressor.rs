//! Blocks in their compressed form, which both extents and the cache are made of. Pure.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use saltpan_codec::{Decoder, Encoder, FRAME_BYTES, Grain, LARGEST_ENCODED_BYTES, Learnt};
use saltpan_runtime::Buffer;

/// Compresses the blocks of one range, several at once if need be.
pub(crate) struct Compressor {
    grain: Grain,
    learnt: Mutex<Learnt>,
}

impl Compressor {
    pub fn new(grain: Grain) -> Self {
        Self { grain, learnt: Mutex::default() }
    }

    /// One for the same kind of data, that has learnt nothing yet.
    pub fn afresh(&self) -> Self {
        Self::new(self.grain)
    }

    /// Gives up at the first frame that does not shrink, so noise costs almost nothing.
    pub fn compress(&self, plain: &[u8]) -> Option<Compressed> {
        let mut encoder = Encoder::new(self.grain, *self.learnt.lock());
        let mut frames = Buffer::new(plain.len().div_ceil(FRAME_BYTES) * LARGEST_ENCODED_BYTES);
        let mut end = 0;
        let ends = plain.chunks(FRAME_BYTES).map(|frame| {
            let encoded = encoder.encode(frame)?;
            frames[end..][..encoded.len()].copy_from_slice(encoded);
            end += encoded.len();
            Some(end)
        });
        let ends = ends.collect::<Option<_>>();
        *self.learnt.lock() = encoder.learnt();
        frames.truncate(end);
        Some(Compressed { frames: frames.freeze(), ends: ends?, len: plain.len() })
    }
}

/// Up to a block of bytes, compressed.
#[derive(Clone)]
pub struct Compressed {
    frames: Bytes,
    ends: Arc<[usize]>,
    len: usize,
}

impl Compressed {
    /// Its frames, end to end.
    pub fn frames(&self) -> &[u8] {
        &self.frames
    }

    /// Undoes it, given its `frames`. `out` is as long as what was compressed.
    pub fn expand(mut frames: &[u8], out: &mut [u8]) -> Option<()> {
        let mut decoder = Decoder::default();
        out.chunks_mut(FRAME_BYTES).try_for_each(|frame| decoder.decode(&mut frames, frame))
    }

    /// How many bytes it stands for.
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn each_frame(&self) -> impl Iterator<Item = &[u8]> {
        let starts = std::iter::once(&0).chain(self.ends.iter());
        starts.zip(self.ends.iter()).map(|(&start, &end)| &self.frames[start..end])
    }
}
