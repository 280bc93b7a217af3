//! The file from which the next release's `saltpan upgrade` converts a stopped node.
//!
//! It is a MessagePack document, followed by its XXH3-64 in 8 little-endian bytes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, bail};
use saltpan_consensus::Checkpoint;
use serde::Serialize;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::config::Config;
use crate::flash_dir::{FORMAT, FlashDir, REPLICA};
use crate::offline;

const FILE: &str = "checkpoint";
const DRAFT: &str = "checkpoint.draft";
/// A write that the stopped node had under way may still land while the first attempt reads.
const ATTEMPTS: usize = 3;

#[derive(Serialize)]
struct Document {
    format: &'static str,
    /// The XXH3-64 of each file beside it. If they have changed, the node has run since.
    files: BTreeMap<String, u64>,
    checkpoint: Checkpoint,
}

/// Writes a stopped node's checkpoint. The node can go on as before, and removes it when it starts.
pub fn checkpoint(config: &Config) -> Result<()> {
    let key = config.load_key()?;
    FlashDir::check(&config.dir, key.pool_id(), config.id)?;
    let dir = FlashDir::claim(&config.dir, key.pool_id(), config.id)?;
    let folder = dir.path().join(REPLICA);
    let write = || {
        for _ in 0..ATTEMPTS {
            let files = hash_files(&folder)?;
            let consensus = config.consensus(&key);
            let checkpoint = offline::run(&dir, &consensus, saltpan_consensus::checkpoint)?;
            if hash_files(&folder)? == files {
                return save(&folder, &Document { format: FORMAT, files, checkpoint });
            }
        }
        bail!("its files keep changing")
    };
    write().with_context(|| format!("cannot write a checkpoint in {}", folder.display()))
}

/// Frees the flash of a checkpoint that is about to be out of date.
pub(crate) fn remove(dir: &FlashDir) {
    for name in [FILE, DRAFT] {
        match fs::remove_file(dir.path().join(REPLICA).join(name)) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                tracing::warn!(%error, "cannot remove the checkpoint of the last stop");
            }
            _ => {}
        }
    }
}

fn save(folder: &Path, document: &Document) -> Result<()> {
    let (bytes, draft) = (rmp_serde::to_vec_named(document)?, folder.join(DRAFT));
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(&bytes)?;
    file.write_all(&xxh3_64(&bytes).to_le_bytes())?;
    file.sync_all()?;
    fs::rename(draft, folder.join(FILE))?;
    Ok(File::open(folder)?.sync_all()?)
}

/// Each file is synced first, so that a power cut cannot take back what the checkpoint was made from.
fn hash_files(folder: &Path) -> io::Result<BTreeMap<String, u64>> {
    let (mut hashes, mut part) = (BTreeMap::new(), vec![0; 1 << 20]);
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if [FILE, DRAFT].contains(&&*name) || !entry.path().is_file() {
            continue;
        }
        let (mut file, mut hash) = (File::open(entry.path())?, Xxh3::new());
        file.sync_all()?;
        while let length @ 1.. = file.read(&mut part)? {
            hash.update(&part[..length]);
        }
        hashes.insert(name, hash.digest());
    }
    Ok(hashes)
}
