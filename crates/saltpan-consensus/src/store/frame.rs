//! The unit in which this crate writes to flash: whole pages, checksummed, and bound to their pool,
//! their generation and their place in the file.

use bytes::{Buf, BufMut, Bytes};
use saltpan_proto::PoolId;
use saltpan_runtime::Buffer;
use xxhash_rust::xxh3::xxh3_64;

use super::StoreError;

pub(crate) const PAGE_BYTES: usize = saltpan_proto::PAGE_BYTES as usize;
pub(crate) const HEADER_BYTES: usize = 56;
const MAGIC: u32 = u32::from_le_bytes(*b"SPDR");
const FORMAT: u16 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    SnapshotHead = 1,
    SnapshotPart = 2,
    Batch = 3,
    Watermark = 4,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct LogRecord {
    pub kind: Kind,
    /// Files are reused. This tells their present frames from earlier ones.
    pub generation: u64,
    pub payload: Bytes,
}

impl LogRecord {
    /// How much of the file it takes.
    pub fn size_bytes(&self) -> usize {
        (HEADER_BYTES + self.payload.len()).next_multiple_of(PAGE_BYTES)
    }

    pub fn encode(&self, offset: u64, pool: PoolId) -> Bytes {
        let mut buffer = Buffer::new(self.size_bytes());
        let (header, rest) = buffer.split_at_mut(HEADER_BYTES);
        let (fields, checksum) = header.split_at_mut(HEADER_BYTES - 8);
        let mut cursor = &mut *fields;
        cursor.put_u32_le(MAGIC);
        cursor.put_u16_le(FORMAT);
        cursor.put_u16_le(self.kind as u16);
        let length = self.payload.len() as u64;
        for field in [pool.0, self.generation, offset, length, xxh3_64(&self.payload)] {
            cursor.put_u64_le(field);
        }
        checksum.copy_from_slice(&xxh3_64(fields).to_le_bytes());
        let (payload, padding) = rest.split_at_mut(self.payload.len());
        payload.copy_from_slice(&self.payload);
        padding.fill(0);
        buffer.freeze()
    }

    /// The frame at `offset`, if one is there and intact.
    pub fn parse(file: &Bytes, offset: usize, pool: PoolId) -> Result<Option<Self>, StoreError> {
        let Some(header) = file.get(offset..offset + HEADER_BYTES) else { return Ok(None) };
        let (fields, mut checksum) = header.split_at(HEADER_BYTES - 8);
        let mut cursor = fields;
        if cursor.get_u32_le() != MAGIC || checksum.get_u64_le() != xxh3_64(fields) {
            return Ok(None);
        }
        let (format, kind) = (cursor.get_u16_le(), cursor.get_u16_le());
        let [owner, generation, place, length, payload_checksum] =
            std::array::from_fn(|_| cursor.get_u64_le());
        // Only a file's first frame speaks for the file: anything further in may be a user's bytes.
        match (offset, format == FORMAT, owner == pool.0) {
            (_, true, true) => {}
            (0, false, _) => return Err(StoreError::Format(format)),
            (0, true, false) => return Err(StoreError::OtherPool(PoolId(owner))),
            _ => return Ok(None),
        }
        let start = offset + HEADER_BYTES;
        if place != offset as u64 || length > (file.len() - start) as u64 {
            return Ok(None);
        }
        let payload = file.slice(start..start + length as usize);
        let kinds = [Kind::SnapshotHead, Kind::SnapshotPart, Kind::Batch, Kind::Watermark];
        let kind = kinds.into_iter().find(|&known| known as u16 == kind);
        let kind = kind.filter(|_| xxh3_64(&payload) == payload_checksum);
        Ok(kind.map(|kind| Self { kind, generation, payload }))
    }
}
