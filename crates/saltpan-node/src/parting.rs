//! The file in which a node that stops cleanly leaves its programs' ranges to its next process.
//!
//! It is not synced: programs do not outlive their machine either.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use saltpan_gateway::Parting;
use saltpan_proto::local::PROTOCOL;
use saltpan_proto::release::Release;
use saltpan_proto::{PoolId, codec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const FILE: &str = "handover";

/// A program cannot return to a node of another release, so such a node takes the file for damaged.
fn checksum(bytes: &[u8]) -> [u8; 8] {
    let seed = xxh3_64_with_seed(Release::own().without_build().as_bytes(), PROTOCOL.into());
    xxh3_64_with_seed(bytes, seed).to_le_bytes()
}

/// Where the file may be: on the first drive, or beside the socket if that drive is full or has failed.
pub struct Places([PathBuf; 2]);

impl Places {
    pub fn new(dir: &Path, socket: &Path, pool: PoolId) -> Self {
        Self([dir.join(FILE), socket.with_extension(format!("{FILE}-{pool}"))])
    }

    pub fn save(&self, parting: &Parting) {
        let bytes = codec::encode(parting);
        for path in &self.0 {
            let _ = fs::remove_file(path);
            let created = File::options().write(true).create_new(true).mode(0o600).open(path);
            let write =
                |mut file: File| file.write_all(&checksum(&bytes)).and(file.write_all(&bytes));
            let Err(error) = created.and_then(write) else { return };
            tracing::warn!(%error, path = %path.display(), "cannot write the handover");
            let _ = fs::remove_file(path);
        }
        tracing::warn!("cannot hand over; programs will lose their spilled arrays");
    }

    /// Leaves the file for the next start, in case this one fails.
    pub fn read(&self) -> Option<Parting> {
        self.0.iter().find_map(|path| read(path))
    }

    /// Deletes the file, and says whether it did. That must come before any program gets a range back,
    /// since what the file names changes from then on.
    pub fn remove(&self) -> bool {
        self.0.iter().filter(|path| fs::remove_file(path).is_ok()).count() > 0
    }
}

/// A handover grants access to bytes, and others may be able to make files beside the socket.
fn read(path: &Path) -> Option<Parting> {
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    let mut file = File::options().read(true).custom_flags(flags).open(path).ok()?;
    file.metadata().ok().filter(|it| it.uid() == rustix::process::geteuid().as_raw())?;
    let mut all = Vec::new();
    file.read_to_end(&mut all).ok()?;
    let intact = all.split_first_chunk().filter(|&(&sum, bytes)| sum == checksum(bytes));
    let parting = intact.and_then(|(_, bytes)| codec::decode(bytes).ok());
    if parting.is_none() {
        tracing::warn!("the handover is damaged; programs have lost their spilled arrays");
    }
    parting
}
