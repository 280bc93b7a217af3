//! A finished extent's bytes, as its holders keep them. Pure.

use std::num::NonZeroU32;
use std::ops::Range;

use bytes::Bytes;

use super::encoded::Encoded;
use super::frame_index::FrameIndex;

#[derive(Clone)]
pub(crate) struct Stored {
    pub bytes: Bytes,
    /// How many bytes they stand for.
    pub len: u64,
    /// If they are compressed. It is also at their end.
    pub index: Option<FrameIndex>,
}

impl Stored {
    pub fn verbatim(bytes: Bytes) -> Self {
        Self { len: bytes.len() as u64, bytes, index: None }
    }

    /// See [`saltpan_proto::Extent::compressed_len`].
    pub fn compressed_len(&self) -> Option<NonZeroU32> {
        self.index.as_ref().and(NonZeroU32::new(self.bytes.len() as u32))
    }

    /// Some of the bytes that they stand for.
    pub fn read(&self, bytes: Range<u64>) -> Encoded {
        let slice = |at: Range<u64>| self.bytes.slice(at.start as usize..at.end as usize);
        match &self.index {
            Some(index) => index.frames(&bytes, vec![slice(index.stored(&bytes))]),
            None => Encoded::verbatim(slice(bytes)),
        }
    }
}
