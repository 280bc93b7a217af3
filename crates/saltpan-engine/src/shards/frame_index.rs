//! Where each frame of a compressed extent lies. Pure.
//!
//! The frames are stored end to end, and the index follows them: for each frame, the offset of its
//! end as 32 bits. So the index is protected and checksummed like any other bytes of the extent, and
//! costs the directory nothing. A frame that did not shrink is stored verbatim, at its full length.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use saltpan_proto::{Extent, FRAME_BYTES};
use saltpan_runtime::Buffer;

use super::encoded::Encoded;

#[derive(Clone)]
pub(crate) struct FrameIndex {
    ends: Arc<[u32]>,
    /// The extent's size before compression.
    len: u64,
}

/// Part of one frame.
struct Wanted {
    /// Offsets in the frame.
    bytes: Range<usize>,
    frame_len: usize,
    /// The stored bytes that it takes: all of a compressed frame, and of a verbatim one only these.
    stored: Range<u64>,
    is_verbatim: bool,
}

impl FrameIndex {
    pub fn new(ends: &[u32], len: u64) -> Self {
        Self { ends: ends.into(), len }
    }

    /// Which of a compressed extent's stored bytes are its index.
    pub fn place_in(extent: &Extent) -> Range<u64> {
        extent.stored_len() - Extent::index_bytes(extent.len)..extent.stored_len()
    }

    /// `None` if `stored` is not the index of that extent.
    pub fn parse(extent: &Extent, stored: &[u8]) -> Option<Self> {
        let ends = stored.as_chunks().0.iter().map(|&end| u32::from_le_bytes(end)).collect();
        let (index, place) = (Self { ends, len: extent.len }, Self::place_in(extent));
        let fits = |frame| {
            let stored = index.stored_frame(frame);
            stored.start < stored.end && stored.end - stored.start <= index.frame_len(frame)
        };
        let is_sound = stored.len() as u64 == place.end - place.start
            && index.ends.last().map(|&end| u64::from(end)) == Some(place.start)
            && (0..index.ends.len() as u64).all(fits);
        is_sound.then_some(index)
    }

    /// Fills `out`, which is [`Self::size_bytes`] long.
    pub fn write(&self, out: &mut [u8]) {
        for (out, end) in out.as_chunks_mut().0.iter_mut().zip(&*self.ends) {
            *out = end.to_le_bytes();
        }
    }

    pub fn size_bytes(&self) -> u64 {
        Extent::index_bytes(self.len)
    }

    /// The stored bytes that it takes to read `bytes`, which is not empty.
    pub fn stored(&self, bytes: &Range<u64>) -> Range<u64> {
        let (first, last) = (bytes.start / FRAME_BYTES, (bytes.end - 1) / FRAME_BYTES);
        self.wanted(first, bytes).stored.start..self.wanted(last, bytes).stored.end
    }

    /// The `bytes` of the extent, given what is [stored](Self::stored) for them, cut in any way.
    pub fn frames(&self, bytes: &Range<u64>, parts: Vec<Bytes>) -> Encoded {
        let (mut encoded, mut parts) = (Encoded::default(), VecDeque::from(parts));
        for frame in bytes.start / FRAME_BYTES..bytes.end.div_ceil(FRAME_BYTES) {
            let wanted = self.wanted(frame, bytes);
            let stored = take(&mut parts, (wanted.stored.end - wanted.stored.start) as usize);
            match wanted.is_verbatim {
                true => encoded.push_verbatim(stored),
                false => encoded.push_frame(wanted.bytes, wanted.frame_len, stored),
            }
        }
        encoded
    }

    /// What a frame decodes to, unless it is stored verbatim.
    pub fn len_if_compressed(&self, frame: u64) -> Option<u32> {
        let (stored, len) = (self.stored_frame(frame), self.frame_len(frame));
        (stored.end - stored.start != len).then_some(len as u32)
    }

    fn wanted(&self, frame: u64, bytes: &Range<u64>) -> Wanted {
        let (start, frame_len) = (frame * FRAME_BYTES, self.frame_len(frame));
        let (from, to) = (bytes.start.saturating_sub(start), (bytes.end - start).min(frame_len));
        let whole = self.stored_frame(frame);
        let is_verbatim = whole.end - whole.start == frame_len;
        let stored = if is_verbatim { whole.start + from..whole.start + to } else { whole };
        let bytes = from as usize..to as usize;
        Wanted { bytes, frame_len: frame_len as usize, stored, is_verbatim }
    }

    fn frame_len(&self, frame: u64) -> u64 {
        FRAME_BYTES.min(self.len - frame * FRAME_BYTES)
    }

    fn stored_frame(&self, frame: u64) -> Range<u64> {
        let end_of = |frame: u64| u64::from(self.ends[frame as usize]);
        frame.checked_sub(1).map_or(0, end_of)..end_of(frame)
    }
}

/// The next `len` bytes, copied only if they lie in several parts.
fn take(parts: &mut VecDeque<Bytes>, len: usize) -> Bytes {
    while parts.front().is_some_and(Bytes::is_empty) {
        parts.pop_front();
    }
    if let Some(part) = parts.front_mut().filter(|part| part.len() >= len) {
        return part.split_to(len);
    }
    let mut joined = Buffer::new(len);
    let mut rest = &mut joined[..];
    for part in parts {
        let (front, later) = rest.split_at_mut(part.len().min(rest.len()));
        part.copy_to_slice(front);
        rest = later;
    }
    assert!(rest.is_empty(), "a fetch gives every byte asked for");
    joined.freeze()
}
