//! The unit in which this crate writes to flash: whole pages, checksummed, and bound to their pool,
//! their generation and their place in the file.
//!
//! Anyone can compute a checksum. So a frame that lies where a user's bytes may once have lain has
//! a MAC in place of each, under the replica's [`Secret`].

use bytes::{Buf, BufMut, Bytes};
use saltpan_proto::PoolId;
use saltpan_runtime::Buffer;
use xxhash_rust::xxh3::xxh3_64;

use super::StoreError;
use super::secret::Secret;

pub(crate) const PAGE_BYTES: usize = saltpan_proto::PAGE_BYTES as usize;
pub(crate) const HEADER_BYTES: usize = 56;
/// Where the payload's length is in the header.
const LENGTH_AT: usize = 32;
const SECRET_OFFSETS: [usize; 2] = [0, PAGE_BYTES];
/// Where a file's first authenticated frame is.
pub(super) const FRAMES_START: usize = SECRET_OFFSETS.len() * PAGE_BYTES;
const MAGIC: u32 = u32::from_le_bytes(*b"SPDR");
pub(super) const FORMAT: u16 = 7;
const HEADER_LABEL: &[u8] = b"header";
const PAYLOAD_LABEL: &[u8] = b"payload";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    SnapshotHead = 1,
    SnapshotPart = 2,
    LogWrite = 3,
    Watermark = 4,
    Secret = 5,
    Renumbering = 6,
    LaterCommit = 7,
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

    /// With checksums alone.
    pub fn encode(&self, offset: u64, pool: PoolId) -> Bytes {
        self.encode_with(offset, pool, None)
    }

    pub fn encode_with(&self, offset: u64, pool: PoolId, secret: Option<&Secret>) -> Bytes {
        let mut buffer = Buffer::new(self.size_bytes());
        let (header, rest) = buffer.split_at_mut(HEADER_BYTES);
        let (fields, checksum) = header.split_at_mut(HEADER_BYTES - 8);
        let mut cursor = &mut *fields;
        cursor.put_u32_le(MAGIC);
        cursor.put_u16_le(FORMAT);
        cursor.put_u16_le(self.kind as u16);
        let length = self.payload.len() as u64;
        let payload_tag = tag(secret, PAYLOAD_LABEL, &self.payload);
        for field in [pool.0, self.generation, offset, length, payload_tag] {
            cursor.put_u64_le(field);
        }
        checksum.copy_from_slice(&tag(secret, HEADER_LABEL, fields).to_le_bytes());
        let (payload, padding) = rest.split_at_mut(self.payload.len());
        payload.copy_from_slice(&self.payload);
        padding.fill(0);
        buffer.freeze()
    }

    /// The frame with checksums alone at `offset`, if one is there and intact.
    pub fn parse(file: &Bytes, offset: usize, pool: PoolId) -> Result<Option<Self>, StoreError> {
        Self::parse_with(file, offset, pool, None)
    }

    /// The frame at `offset`, if one is there, intact, and was encoded with this `secret`.
    pub fn parse_with(
        file: &Bytes,
        offset: usize,
        pool: PoolId,
        secret: Option<&Secret>,
    ) -> Result<Option<Self>, StoreError> {
        let rest = file.slice(offset.min(file.len())..);
        Self::parse_first(&rest, offset, pool, secret)
    }

    /// How much of the file the frame takes that `bytes` start with, if its header is intact.
    pub(super) fn claimed_bytes(bytes: &[u8], secret: &Secret) -> Option<usize> {
        let length = (&intact_fields(bytes, Some(secret))?[LENGTH_AT..]).get_u64_le();
        usize::try_from(length)
            .ok()?
            .checked_add(HEADER_BYTES)?
            .checked_next_multiple_of(PAGE_BYTES)
    }

    /// [`Self::parse_with`], given only the file's `bytes` from `offset` on.
    pub(super) fn parse_first(
        bytes: &Bytes,
        offset: usize,
        pool: PoolId,
        secret: Option<&Secret>,
    ) -> Result<Option<Self>, StoreError> {
        let Some(fields) = intact_fields(bytes, secret) else { return Ok(None) };
        let mut cursor = &fields[size_of_val(&MAGIC)..];
        let (format, kind) = (cursor.get_u16_le(), cursor.get_u16_le());
        let [owner, generation, place, length, payload_tag] =
            std::array::from_fn(|_| cursor.get_u64_le());
        // Only a file's first frame speaks for the file: anything further in may be a user's bytes.
        match (offset, format == FORMAT, owner == pool.0) {
            (_, true, true) => {}
            (0, false, _) => return Err(StoreError::Format(format)),
            (0, true, false) => return Err(StoreError::OtherPool(PoolId(owner))),
            _ => return Ok(None),
        }
        if place != offset as u64 || length > (bytes.len() - HEADER_BYTES) as u64 {
            return Ok(None);
        }
        let payload = bytes.slice(HEADER_BYTES..HEADER_BYTES + length as usize);
        let kinds = [
            Kind::SnapshotHead,
            Kind::SnapshotPart,
            Kind::LogWrite,
            Kind::Watermark,
            Kind::Secret,
            Kind::Renumbering,
            Kind::LaterCommit,
        ];
        let kind = kinds.into_iter().find(|&known| known as u16 == kind);
        let kind = kind.filter(|_| tag(secret, PAYLOAD_LABEL, &payload) == payload_tag);
        Ok(kind.map(|kind| Self { kind, generation, payload }))
    }
}

/// The header that `bytes` start with, without its checksum, if that is right.
fn intact_fields<'a>(bytes: &'a [u8], secret: Option<&Secret>) -> Option<&'a [u8]> {
    let (fields, mut checksum) = bytes.get(..HEADER_BYTES)?.split_at(HEADER_BYTES - 8);
    let is_intact = fields.starts_with(&MAGIC.to_le_bytes())
        && checksum.get_u64_le() == tag(secret, HEADER_LABEL, fields);
    is_intact.then_some(fields)
}

/// Whether a file that begins with these bytes is a log or a watermark of an earlier release.
pub fn is_of_earlier_format(start: Bytes) -> bool {
    let any_pool = PoolId(0);
    matches!(LogRecord::parse(&start, 0, any_pool), Err(StoreError::Format(..FORMAT)))
}

/// A file's first pages.
pub(super) fn encode_secret(secret: &Secret, generation: u64, pool: PoolId) -> Vec<Bytes> {
    let frame = LogRecord { kind: Kind::Secret, generation, payload: secret.bytes().clone() };
    SECRET_OFFSETS.map(|offset| frame.encode(offset as u64, pool)).into()
}

/// The copies of its secret that are intact in a file.
pub(super) fn parse_secrets(file: &Bytes, pool: PoolId) -> Result<Vec<Secret>, StoreError> {
    let [first, second] = SECRET_OFFSETS.map(|offset| LogRecord::parse(file, offset, pool));
    let copies = first?.into_iter().chain(second?).filter(|frame| frame.kind == Kind::Secret);
    // Copied, or it would keep the whole file in memory.
    Ok(copies.map(|frame| Secret::new(Bytes::copy_from_slice(&frame.payload))).collect())
}

fn tag(secret: Option<&Secret>, label: &[u8], bytes: &[u8]) -> u64 {
    secret.map_or_else(|| xxh3_64(bytes), |secret| secret.tag(label, bytes))
}
