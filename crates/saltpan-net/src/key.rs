//! The secret that makes a machine a member.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use ring::rand::{SecureRandom, SystemRandom};
use saltpan_proto::PoolId;

const FILE_PREFIX: &str = "saltpan-key-v1:";

/// A pool's key. Whoever holds it can read and change everything in the pool.
#[derive(Clone)]
pub struct PoolKey(pub(crate) [u8; 32]);

impl PoolKey {
    /// The key of a new pool.
    pub fn generate() -> Self {
        let mut key = [0; 32];
        SystemRandom::new().fill(&mut key).expect("the kernel has randomness");
        Self(key)
    }

    /// Reads a key file, which only its owner and group may be able to read.
    pub fn load(path: &Path) -> io::Result<Self> {
        let bad = |why: &str| io::Error::new(io::ErrorKind::InvalidData, why);
        if fs::metadata(path)?.permissions().mode() & 0o007 != 0 {
            return Err(bad("it is open to every user; chmod it to 600"));
        }
        let mut key = [0; 32];
        fs::read(path)?
            .trim_ascii()
            .strip_prefix(FILE_PREFIX.as_bytes())
            .and_then(|digits| hex::decode_to_slice(digits, &mut key).ok())
            .ok_or_else(|| bad("it is not a saltpan key; copy the pool's from another node"))?;
        Ok(Self(key))
    }

    /// Writes a new key file, durably and for its owner's eyes only. Never replaces one.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{FILE_PREFIX}{}", hex::encode(self.0))?;
        file.sync_all()?;
        File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
    }

    /// The pool's public name, which tells nothing about the key.
    pub fn pool_id(&self) -> PoolId {
        let key = ring::hmac::Key::new(ring::hmac::HMAC_SHA256, &self.0);
        let tag = ring::hmac::sign(&key, b"saltpan pool id");
        PoolId(u64::from_le_bytes(*tag.as_ref().first_chunk().expect("a tag has 32 bytes")))
    }
}
