//! The file in which a node that stops cleanly leaves its programs' ranges to its next process.
//!
//! It is not synced: programs do not outlive their machine either.

use std::fs;
use std::path::Path;

use saltpan_gateway::Parting;
use saltpan_proto::codec;
use saltpan_proto::local::PROTOCOL;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const FILE: &str = "handover";

/// A program cannot return to a node of another protocol, so such a node takes the file for damaged.
fn checksum(bytes: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(bytes, PROTOCOL.into()).to_le_bytes()
}

pub fn save(dir: &Path, parting: &Parting) {
    let bytes = codec::encode(parting);
    if let Err(error) = fs::write(dir.join(FILE), [&checksum(&bytes)[..], &bytes].concat()) {
        tracing::warn!(%error, "cannot hand over; programs will lose their spilled arrays");
    }
}

/// Deletes the file, and says whether it did. That must come before any program gets a range back, since
/// what the file names changes from then on.
pub fn remove(dir: &Path) -> bool {
    fs::remove_file(dir.join(FILE)).is_ok()
}

/// Leaves the file for the next start, in case this one fails.
pub fn read(dir: &Path) -> Option<Parting> {
    let file = fs::read(dir.join(FILE)).ok()?;
    let intact = file.split_first_chunk().filter(|&(&sum, bytes)| sum == checksum(bytes));
    let parting = intact.and_then(|(_, bytes)| codec::decode(bytes).ok());
    if parting.is_none() {
        tracing::warn!("the handover is damaged; programs have lost their spilled arrays");
    }
    parting
}
