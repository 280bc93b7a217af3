//! Archives in memory, which every node shares. They have no codecs.

use std::collections::{BTreeMap, BTreeSet};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use saltpan_proto::external::{Codec, Fingerprint, SourceFault, SourceFile, StoredChunk};
use saltpan_proto::{Error, Result, User};
use tokio::time::sleep;

use super::SeededRng;
use crate::{ArchiveRoot, Archives};

/// What is wrong with one archive.
#[derive(Clone, Copy, Debug, Default)]
pub struct ArchiveFaults {
    /// Every call fails.
    pub is_down: bool,
    /// One in so many of the calls that write, list or delete fails, perhaps after it has taken effect,
    /// or writes another byte and says nothing. With 0 none does.
    pub one_in: u64,
}

/// Some archives, by name.
pub struct FakeArchives {
    rng: SeededRng,
    state: Mutex<BTreeMap<String, Archive>>,
}

#[derive(Default)]
struct Archive {
    faults: ArchiveFaults,
    files: BTreeMap<String, Bytes>,
    /// Files that have been changed, or else removed, until they are healed.
    spoiled: BTreeMap<String, bool>,
}

impl FakeArchives {
    /// They are empty, and sound.
    pub fn new(rng: SeededRng, names: &[&str]) -> Self {
        let state = names.iter().map(|&name| (name.into(), Archive::default())).collect();
        Self { rng, state: Mutex::new(state) }
    }

    /// Makes a user's file, and gives it as a program would index it.
    pub fn add_file(&self, archive: &str, path: &str, bytes: Bytes) -> SourceFile {
        let fingerprint =
            Fingerprint::Stat { inode: 1, size: bytes.len() as u64, mtime_ns: 0, ctime_ns: 0 };
        self.with(archive, |it| it.files.insert(path.into(), bytes));
        SourceFile { archive: archive.into(), path: path.into(), fingerprint, archive_inode: 0 }
    }

    /// The paths of all its files.
    pub fn files(&self, archive: &str) -> Vec<String> {
        self.with(archive, |it| it.files.keys().cloned().collect())
    }

    /// Changes a file, or else removes it. A change to one that the pool wrote shows only in its bytes.
    pub fn spoil(&self, archive: &str, path: &str, is_changed: bool) {
        self.with(archive, |it| it.spoiled.insert(path.into(), is_changed));
    }

    /// Makes every file what it was.
    pub fn heal(&self, archive: &str) {
        self.with(archive, |it| it.spoiled.clear());
    }

    /// They last until the next call.
    pub fn set_faults(&self, archive: &str, faults: ArchiveFaults) {
        self.with(archive, |it| it.faults = faults);
    }

    fn with<T>(&self, archive: &str, call: impl FnOnce(&mut Archive) -> T) -> T {
        call(self.state.lock().get_mut(archive).expect("a test names only its own archives"))
    }

    /// Takes a call's time, and says whether it is to go wrong.
    async fn is_faulty(&self, archive: &str) -> Result<bool> {
        sleep(self.rng.millis(0..40)).await;
        match self.with(archive, |it| it.faults) {
            ArchiveFaults { is_down: true, .. } => Err(failure(archive)),
            ArchiveFaults { one_in, .. } => Ok(one_in > 0 && self.rng.within(0..one_in) == 0),
        }
    }

    fn damaged(&self, bytes: &[u8]) -> Bytes {
        let mut bytes = bytes.to_vec();
        let at = self.rng.index(bytes.len());
        bytes[at] ^= 0x10;
        bytes.into()
    }
}

fn failure(archive: &str) -> Error {
    Error::unavailable(format!("archive {archive:?} fails"))
}

#[async_trait]
impl Archives for FakeArchives {
    async fn admit(&self, _: &User, files: Vec<SourceFile>) -> Result<Vec<SourceFile>> {
        Ok(files)
    }

    async fn read(&self, chunk: &StoredChunk) -> Result<Bytes, SourceFault> {
        let SourceFile { archive, path, fingerprint, .. } = &chunk.file;
        self.is_faulty(archive).await.map_err(|it| SourceFault::Unavailable(it.message))?;
        let found =
            self.with(archive, |it| (it.files.get(path).cloned(), it.spoiled.get(path).copied()));
        let bytes = chunk.bytes.start as usize..chunk.bytes.end as usize;
        match (found, fingerprint) {
            ((Some(file), None), _) => Ok(file.slice(bytes)),
            ((Some(file), Some(true)), Fingerprint::Checksum { .. }) => {
                Ok(self.damaged(&file[bytes]))
            }
            ((Some(_), Some(true)), _) => {
                Err(SourceFault::Changed(format!("{path:?} has changed")))
            }
            _ => Err(SourceFault::Lost(format!("{path:?} is gone"))),
        }
    }

    fn names(&self) -> Vec<String> {
        self.state.lock().keys().cloned().collect()
    }

    async fn locate(&self, paths: &[String]) -> Result<Vec<(String, String)>> {
        let parts = paths.iter().filter_map(|it| it.split_once('/'));
        Ok(parts.map(|(archive, path)| (archive.into(), path.into())).collect())
    }

    async fn prepare(&self, _: &User, archive: &str) -> Result<ArchiveRoot> {
        Ok(ArchiveRoot { url: archive.into(), archive_inode: 0 })
    }

    async fn encode(&self, values: Bytes, _: u64) -> Result<(Bytes, Vec<Codec>)> {
        Ok((values, Vec::new()))
    }

    async fn put(&self, archive: &str, path: &str, bytes: Bytes) -> Result<()> {
        let fault = self.is_faulty(archive).await?.then(|| self.rng.index(3));
        if fault != Some(0) {
            // A table that is believed without its checksum would show as a panic, and not as a wrong byte.
            let is_damaged = fault == Some(1) && !path.contains("/tables/");
            let bytes = if is_damaged { self.damaged(&bytes) } else { bytes };
            let old = self.with(archive, |it| it.files.insert(path.into(), bytes));
            assert!(old.is_none(), "the name {path:?} is used again");
        }
        if matches!(fault, Some(0 | 2)) { Err(failure(archive)) } else { Ok(()) }
    }

    async fn list(&self, archive: &str, folder: &str) -> Result<Vec<String>> {
        if self.is_faulty(archive).await? {
            return Err(failure(archive));
        }
        let (files, start) = (self.files(archive), format!("{folder}/"));
        let names = files.iter().filter_map(|it| it.strip_prefix(&start)?.split('/').next());
        Ok(BTreeSet::from_iter(names).into_iter().map(String::from).collect())
    }

    async fn delete(&self, archive: &str, folder: &str) -> Result<()> {
        let (is_faulty, start) = (self.is_faulty(archive).await?, format!("{folder}/"));
        let stays = |path: &str| !path.starts_with(&start) || (is_faulty && self.rng.percent(50));
        self.with(archive, |it| it.files.retain(|path, _| stays(path)));
        if is_faulty { Err(failure(archive)) } else { Ok(()) }
    }
}
