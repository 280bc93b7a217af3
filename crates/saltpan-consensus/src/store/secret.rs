//! The key of the MAC on a replica's frames. Entries and snapshots hold users' bytes, which stay in
//! a file when it is reused, and only a secret tells them from the log's own.
//!
//! Each replica draws its own, so rotating the pool's key does not touch it. Each file has it on
//! both of its first two pages, where no user's bytes ever lie.

use std::io;

use bytes::Bytes;
use ring::hmac;
use ring::rand::{SecureRandom, SystemRandom};

const SECRET_BYTES: usize = 32;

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

    pub(super) fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub(super) fn new(bytes: Bytes) -> Self {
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
