//! The secret that makes a machine a member, and its file.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;

use ring::rand::{SecureRandom, SystemRandom};
use saltpan_proto::PoolId;

const SECRET_PREFIX: &str = "saltpan-key-v1:";
const POOL_PREFIX: &str = "saltpan-pool:";

pub(crate) type Secret = [u8; 32];

/// A pool's key. Whoever holds it can read and change everything in the pool.
///
/// While it is being rotated it has two secrets, and either admits a peer.
#[derive(Clone, PartialEq, Eq)]
pub struct PoolKey {
    pool: PoolId,
    current: Secret,
    previous: Option<Secret>,
}

impl PoolKey {
    /// The key of a new pool.
    pub fn generate() -> Self {
        let current = random_secret();
        Self { pool: PoolId(public_name(&current)), current, previous: None }
    }

    /// The same pool's key with a new secret, and the present one beside it.
    pub fn rotated(&self) -> Self {
        Self { pool: self.pool, current: random_secret(), previous: Some(self.current) }
    }

    /// The same pool's key with a new secret alone, which shows that it was made for this `occasion`.
    pub fn replaced_for(&self, occasion: &str) -> Self {
        Self { pool: self.pool, current: stamped(random_secret(), occasion), previous: None }
    }

    /// Whether it is what [`Self::replaced_for`] gave for this `occasion`.
    pub fn is_for(&self, occasion: &str) -> bool {
        self.previous.is_none() && stamped(self.current, occasion) == self.current
    }

    /// The key with its newest secret alone.
    pub fn without_previous(&self) -> Self {
        Self { previous: None, ..self.clone() }
    }

    /// Whether it still has the secret from before a rotation.
    pub fn has_previous(&self) -> bool {
        self.previous.is_some()
    }

    /// The pool's public name, which tells nothing about the key and outlasts its rotations.
    pub fn pool_id(&self) -> PoolId {
        self.pool
    }

    /// A public name for the newest secret.
    pub fn fingerprint(&self) -> u32 {
        public_name(&self.current) as u32
    }

    /// A secret for another `purpose`. It tells nothing about the key, and changes when that is rotated.
    pub fn derive(&self, purpose: &str) -> [u8; 32] {
        derive(&self.current, purpose)
    }

    /// The newest first.
    pub(crate) fn secrets(&self) -> impl Iterator<Item = Secret> + use<> {
        [self.current].into_iter().chain(self.previous)
    }

    /// Reads a key file, which only its owner and group may be able to read.
    pub fn load(path: &Path) -> io::Result<Self> {
        let bad = |why: &str| io::Error::new(io::ErrorKind::InvalidData, why);
        if fs::metadata(path)?.permissions().mode() & 0o007 != 0 {
            return Err(bad("it is open to every user; chmod it to 600"));
        }
        Self::parse(&String::from_utf8_lossy(&fs::read(path)?))
            .ok_or_else(|| bad("it is not a saltpan key; copy the pool's from another node"))
    }

    fn parse(text: &str) -> Option<Self> {
        let secret = |line: &str| hex::FromHex::from_hex(line.strip_prefix(SECRET_PREFIX)?).ok();
        let pool = |line: &str| u64::from_str_radix(line.strip_prefix(POOL_PREFIX)?, 16).ok();
        let (current, previous, pool) = match Vec::from_iter(text.split_whitespace())[..] {
            [only] => (secret(only)?, None, public_name(&secret(only)?)),
            [current, name] => (secret(current)?, None, pool(name)?),
            [current, previous, name] => (secret(current)?, Some(secret(previous)?), pool(name)?),
            _ => return None,
        };
        Some(Self { pool: PoolId(pool), current, previous })
    }

    /// Writes a new key file, durably and for its owner's eyes only. Never replaces one.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        self.write_new(path)?.sync_all()?;
        sync_folder_of(path)
    }

    /// Replaces a key file in one step, and keeps its owner and mode.
    pub fn replace(&self, path: &Path) -> io::Result<()> {
        let path = path.canonicalize()?;
        let (old, draft) = (fs::metadata(&path)?, path.with_added_extension("new"));
        let _ = fs::remove_file(&draft);
        let file = self.write_new(&draft)?;
        fchown(&file, Some(old.uid()), Some(old.gid()))?;
        file.set_permissions(old.permissions())?;
        file.sync_all()?;
        fs::rename(&draft, &path)?;
        sync_folder_of(&path)
    }

    /// The pool's name comes last, so that a file which is half copied is never taken for its key.
    fn write_new(&self, path: &Path) -> io::Result<File> {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        for secret in self.secrets() {
            writeln!(file, "{SECRET_PREFIX}{}", hex::encode(secret))?;
        }
        writeln!(file, "{POOL_PREFIX}{:016x}", self.pool.0)?;
        Ok(file)
    }
}

fn random_secret() -> Secret {
    let mut secret = Secret::default();
    SystemRandom::new().fill(&mut secret).expect("the kernel has randomness");
    secret
}

/// The stamp is part of the secret, so a rotation ends it, and the file needs no line for it.
fn stamped(mut secret: Secret, occasion: &str) -> Secret {
    const STAMP_BYTES: usize = 8;
    secret[..STAMP_BYTES].fill(0);
    let stamp = derive(&secret, occasion);
    secret[..STAMP_BYTES].copy_from_slice(&stamp[..STAMP_BYTES]);
    secret
}

fn derive(secret: &Secret, purpose: &str) -> [u8; 32] {
    let key = ring::hmac::Key::new(ring::hmac::HMAC_SHA256, secret);
    *ring::hmac::sign(&key, purpose.as_bytes()).as_ref().first_chunk().expect("a tag has 32 bytes")
}

fn public_name(secret: &Secret) -> u64 {
    u64::from_le_bytes(*derive(secret, "saltpan pool id").first_chunk().expect("it has 32 bytes"))
}

fn sync_folder_of(path: &Path) -> io::Result<()> {
    File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replaced_key_is_for_its_occasion_alone_and_shares_no_secret() {
        let old = PoolKey::generate().rotated();
        let new = old.replaced_for("a move");
        assert!(new.is_for("a move") && !new.is_for("a copy") && !old.is_for("a move"));
        assert!(!new.rotated().is_for("a move") && new.pool == old.pool);
        assert!(new.secrets().all(|secret| old.secrets().all(|it| it != secret)));
    }

    #[test]
    fn no_part_of_a_rotated_keys_file_is_another_key_of_that_pool() {
        let (dir, key) = (tempfile::tempdir().unwrap(), PoolKey::generate().rotated());
        key.save(&dir.path().join("key")).unwrap();
        let text = fs::read_to_string(dir.path().join("key")).unwrap();
        assert!(PoolKey::parse(&text).unwrap() == key);
        let mut parts = (0..text.len()).filter_map(|len| PoolKey::parse(&text[..len]));
        assert!(parts.all(|part| part == key || part.pool != key.pool));
    }
}
