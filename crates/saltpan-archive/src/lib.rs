//! Reading chunks of netCDF and Zarr files where they lie, outside the pool.
//!
//! - `folder`: reaching a file under an archive's folder without following a link.
//! - `permission`: whether a user may read it.
//! - `stores`: writing and deleting the pool's own stores in such a folder.
//! - `bucket`: all that for a prefix on S3.
//! - `codecs`: decoding a chunk, within a known size, and encoding one.
//!
//! The index of a file comes from a user, and so do its bytes. Nothing here trusts either.
#![forbid(unsafe_code)]

pub mod bucket;
pub mod codecs;
mod folder;
mod permission;
mod stores;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use saltpan_proto::external::{Codec, Fingerprint, SourceFault, SourceFile, StoredChunk};
use saltpan_proto::{Error, Result, User};
use saltpan_runtime::ArchiveRoot;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use self::bucket::Bucket;
use self::folder::Folder;
pub use self::stores::check_takes_stores;

/// How many threads may wait for one archive. One that hangs holds no more than these.
const CALLS_AT_ONCE: usize = 32;
/// An archive that takes longer, beside the time for the bytes and files, counts as unavailable.
const ANSWER_WITHIN: Duration = Duration::from_secs(20);
const LEAST_BYTES_PER_S: u64 = 4 << 20;
const LEAST_FILES_PER_S: u64 = 100;
/// A sync may wait for what others have written to the same file system.
const SYNC_WITHIN_S: u64 = 100;
const DELETE_WITHIN_S: u64 = 3600;

/// The archives of one node.
pub struct Archives {
    folders: BTreeMap<String, Archive>,
    buckets: BTreeMap<String, Bucket>,
}

/// Where an archive is.
pub enum Place {
    /// An absolute path.
    Folder(PathBuf),
    /// A prefix on S3.
    Bucket(Bucket),
}

struct Archive {
    folder: Arc<Folder>,
    calls: Arc<Semaphore>,
}

impl Archives {
    /// Each has its name. It waits for none, so a node starts although one is down.
    pub fn new(places: impl IntoIterator<Item = (String, Place)>) -> Self {
        let (mut folders, mut buckets) = (BTreeMap::new(), BTreeMap::new());
        for (name, place) in places {
            match place {
                Place::Folder(root) => {
                    let folder = Arc::new(Folder::new(name.clone(), root));
                    let calls = Semaphore::new(CALLS_AT_ONCE);
                    folders.insert(name, Archive { folder, calls: calls.into() });
                }
                Place::Bucket(bucket) => drop(buckets.insert(name, bucket)),
            }
        }
        Self { folders, buckets }
    }

    /// Where prefixes overlap, any one that the user may use will do.
    async fn admit_objects(&self, user: &User, files: &mut [SourceFile]) -> Result<()> {
        let mut refusals = Vec::new();
        for bucket in self.buckets.values() {
            refusals.extend(bucket.admit(user, files).await.err().map(|error| (bucket, error)));
        }
        let left = Vec::from_iter(files.iter().filter(|file| file.archive.is_empty()));
        let is_needed = |bucket: &Bucket| left.iter().any(|it| bucket.inside(&it.path).is_some());
        refusals.into_iter().find(|it| is_needed(it.0)).map_or(Ok(()), |it| Err(it.1))
    }

    /// A chunk as it is stored, and its file's name for messages.
    async fn stored(
        &self,
        file: SourceFile,
        bytes: Range<u64>,
    ) -> Result<(Vec<u8>, PathBuf), SourceFault> {
        if let Some(bucket) = self.buckets.get(&file.archive) {
            return Ok((bucket.read(&file, bytes).await?, bucket.url_of(&file.path).into()));
        }
        let is_object = matches!(file.fingerprint, Fingerprint::ETag { .. });
        let Some(archive) = self.folders.get(&file.archive).filter(|_| !is_object) else {
            return Err(SourceFault::Unavailable(format!(
                "{:?} lies in archive {:?}, which this node's configuration does not name{}",
                file.path,
                file.archive,
                if is_object { " as a prefix on S3" } else { "" }
            )));
        };
        let path = archive.folder.path_of(&file);
        let extra_s = (bytes.end - bytes.start) / LEAST_BYTES_PER_S;
        // The caller's room for these bytes ends with this future, and the thread may outlast that.
        let waiting = Arc::new(());
        let caller = Arc::downgrade(&waiting);
        let read = move |folder: &Folder| folder.read(&file, bytes, &|| caller.strong_count() > 0);
        let stored = archive.call(extra_s, read).await;
        Ok((stored.map_err(|why| SourceFault::Unavailable(format!("{path:?}: {why}")))??, path))
    }

    fn listed(&self) -> String {
        let folders = self.folders.values().map(|it| it.folder.to_string());
        let named = Vec::from_iter(folders.chain(self.buckets.values().map(Bucket::to_string)));
        if named.is_empty() { "none".into() } else { named.join(", ") }
    }

    fn named(&self, name: &str) -> Result<&Archive> {
        self.folders.get(name).ok_or_else(|| {
            Error::bad_value(format!(
                "this node has no archive {name:?} (it has: {}); an operator names them in the \
                 nodes' configuration",
                self.listed()
            ))
        })
    }

    /// Runs a call about the pool's own stores.
    async fn in_folder<T: Send + 'static>(
        &self,
        (name, path): (&str, &str),
        extra_s: u64,
        call: impl FnOnce(&Folder, &str) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (archive, owned) = (self.named(name)?, path.to_owned());
        let done = archive.call(extra_s, move |folder| call(folder, &owned)).await;
        done.map_err(Error::unavailable)?.map_err(|error| {
            let why = format!("{path:?}, in archive {}: {error}", archive.folder);
            match error.kind() {
                ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Error::no_space(why),
                ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem => {
                    Error::permission_denied(format!(
                        "{why}; the user who runs the nodes must be able to write there"
                    ))
                }
                _ => Error::unavailable(why),
            }
        })
    }

    fn outside(&self, file: &SourceFile) -> Error {
        let named = self.listed();
        Error::bad_value(format!(
            "{:?} lies under no archive that this node can reach (it has: {named}); import it \
             without `--in-place`, or ask an operator to name its folder or prefix as one",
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
        self.admit_objects(user, &mut files).await?;
        // An archive that hangs is asked only if no other has the files.
        let mut archives = Vec::from_iter(self.folders.values());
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
        let is_archived = matches!(file.fingerprint, Fingerprint::Checksum { .. });
        let start = bytes.start;
        let (stored, path) = self.stored(file, bytes).await?;
        let decode = move || codecs::decode(stored, &codecs, decoded_bytes as usize);
        match spawn_blocking(decode).await.unwrap_or(Err("its decoder gave up")) {
            Ok(decoded) => Ok(decoded.into()),
            Err(_) if is_archived => Err(SourceFault::altered(&path)),
            Err(why) => Err(SourceFault::Lost(format!(
                "the chunk at byte {start} of {path:?} cannot be decoded: {why}"
            ))),
        }
    }

    fn names(&self) -> Vec<String> {
        self.folders.keys().chain(self.buckets.keys()).cloned().collect()
    }

    async fn locate(&self, paths: &[String]) -> Result<Vec<(String, String)>> {
        let mut found = Vec::new();
        for (name, bucket) in &self.buckets {
            let keys = paths.iter().filter_map(|it| bucket.inside(it));
            found.extend(keys.map(|key| (name.clone(), key.into())));
        }
        for (name, archive) in &self.folders {
            let asked = paths.to_vec();
            match archive.call(0, move |folder| folder.inside(&asked)).await {
                Ok(inside) => found.extend(inside.into_iter().map(|it| (name.clone(), it))),
                Err(why) if paths.iter().any(|it| archive.folder.seems_to_have(it.as_ref())) => {
                    return Err(Error::unavailable(why));
                }
                // The caller can reach its paths, so they are not in one that hangs.
                Err(_) => {}
            }
        }
        Ok(found)
    }

    async fn prepare(&self, user: &User, archive: &str) -> Result<ArchiveRoot> {
        if let Some(bucket) = self.buckets.get(archive) {
            return bucket.prepare(user).await;
        }
        self.in_folder((archive, "."), 0, |folder, _| {
            Ok(ArchiveRoot {
                url: folder.root().display().to_string(),
                archive_inode: folder.root().metadata()?.ino(),
            })
        })
        .await
    }

    async fn encode(&self, values: Bytes, item_bytes: u64) -> Result<(Bytes, Vec<Codec>)> {
        let encoded = spawn_blocking(move || codecs::encode(&values, item_bytes as usize)).await;
        let (stored, codecs) = encoded.map_err(|_| Error::unavailable("the encoder gave up"))?;
        Ok((stored.into(), codecs))
    }

    async fn put(&self, archive: &str, path: &str, bytes: Bytes) -> Result<()> {
        if let Some(bucket) = self.buckets.get(archive) {
            return bucket.put(path, bytes).await;
        }
        let extra_s = SYNC_WITHIN_S + bytes.len() as u64 / LEAST_BYTES_PER_S;
        self.in_folder((archive, path), extra_s, move |it, path| {
            stores::put(it.root(), path, &bytes)
        })
        .await
    }

    async fn list(&self, archive: &str, folder: &str) -> Result<Vec<String>> {
        if let Some(bucket) = self.buckets.get(archive) {
            return bucket.list(folder).await;
        }
        self.in_folder((archive, folder), 0, |it, path| stores::list(it.root(), path)).await
    }

    async fn delete(&self, archive: &str, folder: &str) -> Result<()> {
        if let Some(bucket) = self.buckets.get(archive) {
            return bucket.delete(folder).await;
        }
        self.in_folder((archive, folder), DELETE_WITHIN_S, |it, path| {
            stores::delete(it.root(), path)
        })
        .await
    }
}
