//! What a fetch gives, and decoding it. Pure.

use std::ops::Range;

use bytes::{Buf, Bytes};
use saltpan_codec::{Decoder, FRAME_BYTES};
use saltpan_runtime::Buffer;

#[derive(Debug)]
pub(crate) enum FetchError {
    /// The directory agrees that these offsets of the extent are on no live node.
    Lost(Range<u64>),
    Unavailable(String),
}

/// The checksums passed, so only a fault in memory or in the code leads here.
fn undecodable() -> FetchError {
    FetchError::Unavailable("its compressed bytes do not decode; please report this".into())
}

/// Some bytes of an extent, still as they were stored, so that they can be decoded straight into
/// the place where they are wanted.
pub(crate) struct Fetched {
    /// The last first. They start with the first byte that is wanted, or with its slot.
    parts: Vec<Bytes>,
    slot_bytes: Option<u32>,
    extent_len: usize,
    wanted: Range<usize>,
}

impl Fetched {
    pub fn new(
        mut parts: Vec<Bytes>,
        slot_bytes: Option<u32>,
        extent_len: u64,
        wanted: Range<u64>,
    ) -> Self {
        parts.reverse();
        let wanted = wanted.start as usize..wanted.end as usize;
        Self { parts, slot_bytes, extent_len: extent_len as usize, wanted }
    }

    pub fn verbatim(bytes: Bytes) -> Self {
        let len = bytes.len() as u64;
        Self::new(vec![bytes], None, len, 0..len)
    }

    pub fn into_bytes(mut self) -> Result<Bytes, FetchError> {
        if self.slot_bytes.is_none() {
            return Ok(self.take(self.wanted.len()));
        }
        let mut plain = Buffer::new(self.wanted.len());
        self.copy_to(&mut plain)?;
        Ok(plain.freeze())
    }

    /// `out` is as long as the bytes that were wanted.
    pub fn copy_to(mut self, out: &mut [u8]) -> Result<(), FetchError> {
        let Some(slot_bytes) = self.slot_bytes else {
            self.take_into(out);
            return Ok(());
        };
        let (mut decoder, wanted) = (Decoder::default(), self.wanted.clone());
        for start in (wanted.start - wanted.start % FRAME_BYTES..wanted.end).step_by(FRAME_BYTES) {
            let frame = start..self.extent_len.min(start + FRAME_BYTES);
            let part = frame.start.max(wanted.start)..frame.end.min(wanted.end);
            let out = &mut out[part.start - wanted.start..part.end - wanted.start];
            let slot = self.take(slot_bytes as usize);
            let mut decode =
                |into: &mut [u8]| decoder.decode(&mut &slot[..], into).ok_or_else(undecodable);
            if part == frame {
                decode(out)?;
            } else {
                let mut whole = Buffer::new(frame.len());
                decode(&mut whole)?;
                out.copy_from_slice(&whole[part.start - start..part.end - start]);
            }
        }
        Ok(())
    }

    /// The next stored bytes, copied only if they lie in several parts.
    fn take(&mut self, len: usize) -> Bytes {
        self.parts.pop_if(|part| part.is_empty());
        if let Some(part) = self.parts.last_mut().filter(|part| part.len() >= len) {
            return part.split_to(len);
        }
        let mut joined = Buffer::new(len);
        self.take_into(&mut joined);
        joined.freeze()
    }

    fn take_into(&mut self, mut out: &mut [u8]) {
        while !out.is_empty() {
            let part = self.parts.last_mut().expect("a fetch gives every byte asked for");
            let (front, rest) = out.split_at_mut(part.len().min(out.len()));
            part.copy_to_slice(front);
            self.parts.pop_if(|part| part.is_empty());
            out = rest;
        }
    }
}
