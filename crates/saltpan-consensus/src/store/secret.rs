//! The key of the MAC on a replica's frames. Entries and snapshots hold users' bytes, which stay in
//! a file when it is reused, and only a secret tells them from the log's own.
//!
//! Each replica draws its own, so rotating the pool's key does not touch it. Each file has it on
//! both of its first two pages, where no user's bytes ever lie.

use std::io;

use bytes::Bytes;
use ring::hmac;
use ring::rand::{SecureRandom, SystemRandom};
use saltpan_proto::PoolId;

use super::StoreError;
use super::frame::{Kind, LogRecord, PAGE_BYTES};

const SECRET_BYTES: usize = 32;
const OFFSETS: [usize; 2] = [0, PAGE_BYTES];
/// Where a file's first authenticated frame is.
pub(super) const FRAMES_START: usize = OFFSETS.len() * PAGE_BYTES;

/// Printing it does not show the key.
#[derive(Clone)]
pub(crate) struct Secret {
    bytes: Bytes,
    key: hmac::Key,
}

impl Secret {
    /// Nothing but the tags depends on its value, so a simulation's seed need not replay it.
    pub fn draw() -> io::Result<Self> {
        let mut bytes = vec![0; SECRET_BYTES];
        SystemRandom::new().fill(&mut bytes).map_err(|_| io::Error::other("no random numbers"))?;
        Ok(Self::new(bytes.into()))
    }

    fn new(bytes: Bytes) -> Self {
        Self { key: hmac::Key::new(hmac::HMAC_SHA256, &bytes), bytes }
    }

    /// HMAC-SHA256, cut to 64 bits: a forger gets one try for each page at each restart.
    pub fn tag(&self, label: &[u8], bytes: &[u8]) -> u64 {
        let mut context = hmac::Context::with_key(&self.key);
        context.update(label);
        context.update(bytes);
        let tag = context.sign();
        u64::from_le_bytes(std::array::from_fn(|at| tag.as_ref()[at]))
    }

    /// A file's first pages.
    pub(super) fn encode(&self, generation: u64, pool: PoolId) -> Vec<Bytes> {
        let frame = LogRecord { kind: Kind::Secret, generation, payload: self.bytes.clone() };
        OFFSETS.map(|offset| frame.encode(offset as u64, pool)).into()
    }

    /// The copies that are intact in a file.
    pub(super) fn parse(file: &Bytes, pool: PoolId) -> Result<Vec<Self>, StoreError> {
        let [first, second] = OFFSETS.map(|offset| LogRecord::parse(file, offset, pool));
        let copies = first?.into_iter().chain(second?).filter(|frame| frame.kind == Kind::Secret);
        // Copied, or it would keep the whole file in memory.
        Ok(copies.map(|frame| Self::new(Bytes::copy_from_slice(&frame.payload))).collect())
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Secret")
    }
}
