//! Reading chunks of netCDF and Zarr files where they lie, outside the pool.
//!
//! - `folder`: reaching a file under an archive's folder without following a link.
//! - `permission`: whether a user may read it.
//! - `codecs`: decoding a chunk, within a known size.
//!
//! The index of a file comes from a user, and so do its bytes. Nothing here trusts either.
#![forbid(unsafe_code)]

pub mod codecs;
mod folder;
mod permission;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use saltpan_proto::external::{SourceFault, SourceFile, StoredChunk};
use saltpan_proto::{Error, Result, User};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use self::folder::Folder;

/// How many threads may wait for one archive. One that hangs holds no more than these.
const CALLS_AT_ONCE: usize = 32;
/// An archive that takes longer, beside the time for the bytes and files, counts as unavailable.
const ANSWER_WITHIN: Duration = Duration::from_secs(20);
const LEAST_BYTES_PER_S: u64 = 4 << 20;
const LEAST_FILES_PER_S: u64 = 100;

/// The archives of one node.
pub struct Archives(BTreeMap<String, Archive>);

struct Archive {
    folder: Arc<Folder>,
    calls: Arc<Semaphore>,
}

impl Archives {
    /// Each is a name and an absolute path. Nothing is opened yet, so a node starts although one is down.
    pub fn new(folders: impl IntoIterator<Item = (String, PathBuf)>) -> Self {
        let archive = |(name, root): (String, PathBuf)| {
            let (folder, calls) = (Folder::new(name.clone(), root), Semaphore::new(CALLS_AT_ONCE));
            (name, Archive { folder: folder.into(), calls: calls.into() })
        };
        Self(folders.into_iter().map(archive).collect())
    }

    fn outside(&self, file: &SourceFile) -> Error {
        let named = Vec::from_iter(self.0.values().map(|it| it.folder.to_string()));
        let named = if named.is_empty() { "none".into() } else { named.join(", ") };
        Error::bad_value(format!(
            "{:?} lies under no archive that this node can reach (it has: {named}); import it \
             without `--in-place`, or ask an operator to name its folder as one",
            file.path
        ))
    }
}

impl Archive {
    /// Runs `call` on a thread that may block. Fails if the archive takes more than `extra_s` too long.
    async fn call<T: Send + 'static>(
        &self,
        extra_s: u64,
        call: impl FnOnce(&Folder) -> T + Send + 'static,
    ) -> Result<T, String> {
        let (folder, within) = (self.folder.clone(), ANSWER_WITHIN + Duration::from_secs(extra_s));
        let answer = async {
            let turn = self.calls.clone().acquire_owned().await.ok()?;
            spawn_blocking(move || (call(&folder), drop(turn)).0).await.ok()
        };
        let silence = || format!("archive {} has not answered in {within:?}", self.folder);
        timeout(within, answer).await.ok().flatten().ok_or_else(silence)
    }
}

#[async_trait]
impl saltpan_runtime::Archives for Archives {
    async fn admit(&self, user: &User, mut files: Vec<SourceFile>) -> Result<Vec<SourceFile>> {
        let (mut silence, extra_s) = (None, files.len() as u64 / LEAST_FILES_PER_S);
        files.iter_mut().for_each(|file| file.archive.clear());
        // An archive that hangs is asked only if no other has the files.
        let mut archives = Vec::from_iter(self.0.values());
        let first = files.first().map_or(Path::new(""), |file| Path::new(&file.path));
        archives.sort_by_key(|it| !it.folder.seems_to_have(first));
        for archive in archives {
            if files.iter().all(|file| !file.archive.is_empty()) {
                break;
            }
            let (user, asked) = (user.clone(), files.clone());
            match archive.call(extra_s, move |folder| folder.admit(&user, asked)).await {
                Ok(admitted) => files = admitted?,
                Err(why) => silence = Some(why),
            }
        }
        match (files.iter().find(|file| file.archive.is_empty()), silence) {
            (None, _) => Ok(files),
            (Some(file), None) => Err(self.outside(file)),
            (Some(file), Some(why)) => Err(Error::unavailable(format!("{:?}: {why}", file.path))),
        }
    }

    async fn read(&self, chunk: &StoredChunk) -> Result<Bytes, SourceFault> {
        let StoredChunk { file, bytes, codecs, decoded_bytes } = chunk.clone();
        let Some(archive) = self.0.get(&file.archive) else {
            return Err(SourceFault::Unavailable(format!(
                "{:?} lies in archive {:?}, which this node's configuration does not name",
                file.path, file.archive
            )));
        };
        let (path, start) = (archive.folder.path_of(&file), bytes.start);
        let extra_s = (bytes.end - bytes.start) / LEAST_BYTES_PER_S;
        let stored = archive.call(extra_s, move |folder| folder.read(&file, bytes)).await;
        let stored =
            stored.map_err(|why| SourceFault::Unavailable(format!("{path:?}: {why}")))??;
        let decode = move || codecs::decode(stored, &codecs, decoded_bytes as usize);
        match spawn_blocking(decode).await.unwrap_or(Err("its decoder gave up")) {
            Ok(decoded) => Ok(decoded.into()),
            Err(why) => Err(SourceFault::Lost(format!(
                "the chunk at byte {start} of {path:?} cannot be decoded: {why}"
            ))),
        }
    }
}
