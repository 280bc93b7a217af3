//! The node's directory: whose it is, who has it now, and what lies in it.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{ErrorKind, Read};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::fs::{Access, AtFlags, CWD, accessat};
use rustix::io::Errno;
use rustix::process::geteuid;
use saltpan_flash::DirectDisk;
use saltpan_proto::{NodeId, PAGE_BYTES, PoolId};
use saltpan_runtime::{Disk, Metrics};
use saltpan_upgrade::{Format, Stage};

use crate::{mark, mount_points, parting, replica_room, wear};

/// The subdirectory with the node's replica of the range directory.
pub const REPLICA: &str = "directory";
pub const SHARDS: &str = "shards";
/// The records of the jobs that have run on the node.
pub const JOBS: &str = "jobs";
const JOBS_DRAFT: &str = "jobs.new";
/// Release 0.2 kept disposable copies of blocks here.
const CACHE: &str = "cache";
const WATCH_INTERVAL: Duration = Duration::from_secs(1);

/// A node's directory, which no other process can claim while this lives.
pub(crate) struct FlashDir {
    path: PathBuf,
    lock: File,
}

impl FlashDir {
    /// Holds a directory, if it exists, to read it. Its mark stays, so that the release which wrote
    /// it can still open it.
    pub(crate) fn open_unchanged(path: &Path, pool: PoolId, node: NodeId) -> Result<Option<Self>> {
        Self::open_with(path, pool, node, &[REPLICA, SHARDS])
    }

    /// Likewise for one of which only these subdirectories are used.
    pub(crate) fn open_with(
        path: &Path,
        pool: PoolId,
        node: NodeId,
        parts: &[&str],
    ) -> Result<Option<Self>> {
        let open = || {
            let Some((dir, stage)) = Self::open_at_any_stage(path, pool, node)? else {
                return Ok(None);
            };
            check_stage(stage, parts).map(|()| Some(dir))
        };
        open().with_context(|| format!("cannot use the directory {}", path.display()))
    }

    /// Likewise for one that may need an upgrade. It has no stage if it has neither a mark nor a log.
    pub(crate) fn open_at_any_stage(
        path: &Path,
        pool: PoolId,
        node: NodeId,
    ) -> Result<Option<(Self, Option<Stage>)>> {
        if !path.try_exists()? {
            return Ok(None);
        }
        let dir = Self::lock(path)?;
        let marked = mark::read(&dir.path, pool, node)?;
        dir.check_no_file_is_another_users()?;
        let stage = if marked.is_some() { marked } else { dir.stage_of_unmarked()? };
        Ok(Some((dir, stage)))
    }

    /// Claims a directory, which may be empty or absent.
    pub(crate) fn claim(path: &Path, pool: PoolId, node: NodeId) -> Result<Self> {
        Self::claim_with(path, pool, node, &[REPLICA, SHARDS])
    }

    /// Likewise for one that is to have only these subdirectories.
    pub(crate) fn claim_with(
        path: &Path,
        pool: PoolId,
        node: NodeId,
        parts: &[&str],
    ) -> Result<Self> {
        let claim = || {
            create_private(path)?;
            let dir = Self::lock(path)?;
            let marked = mark::read(&dir.path, pool, node)?;
            let stage = if marked.is_some() { marked } else { dir.stage_of_unmarked()? };
            check_stage(stage, parts)?;
            // A replica that is not in use stays in its format.
            if stage.is_none_or(|it| it == Stage::Done) || dir.replica_written_at().is_none() {
                mark::bring_up_to_date(&dir.path, pool, node)?;
            }
            if dir.path.join(CACHE).exists() {
                fs::remove_dir_all(dir.path.join(CACHE))?;
            }
            for part in parts {
                create_private(&dir.path.join(part))?;
                // A drive that cannot list its files must show that now, while it can still be left out.
                fs::read_dir(dir.path.join(part))?.try_for_each(|entry| entry.map(drop))?;
            }
            dir.lock.sync_all()?;
            File::open(dir.path.join(".."))?.sync_all()?;
            anyhow::Ok(dir)
        };
        claim().with_context(|| format!("cannot use the directory {}", path.display()))
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn disk(&self, part: &str, metrics: &Metrics) -> Result<Arc<dyn Disk>> {
        let path = self.path.join(part);
        let disk = match part {
            REPLICA => DirectDisk::open_for_log(&path, metrics),
            _ => DirectDisk::open(&path, metrics.clone()),
        };
        disk.with_context(|| format!("cannot open {}", path.display()))
    }

    /// A future that gives an error once the directory has been deleted, emptied or replaced.
    ///
    /// Open files outlive their names, so the node would go on counting as a copy of data that its
    /// next start will not find.
    pub(crate) fn watch(&self) -> Result<impl Future<Output = anyhow::Error> + use<>> {
        let hold = |part| {
            let path = self.path.join(part);
            File::open(&path).map(|held| (path, held))
        };
        let parts = Arc::new([hold(REPLICA)?, hold(SHARDS)?]);
        let path = self.path.clone();
        Ok(async move {
            loop {
                tokio::time::sleep(WATCH_INTERVAL).await;
                let parts = parts.clone();
                let look = move || parts.iter().any(|(path, held)| is_gone(path, held));
                if tokio::task::spawn_blocking(look).await.unwrap_or(false) {
                    return anyhow!(
                        "the directory {} was deleted or replaced under the node; start it again",
                        path.display()
                    );
                }
            }
        })
    }

    /// When its replica of the range directory was last written, if it has one.
    pub(crate) fn replica_written_at(&self) -> Option<SystemTime> {
        let files = fs::read_dir(self.path.join(REPLICA)).ok()?;
        let written_at = |file: std::io::Result<fs::DirEntry>| file?.metadata()?.modified();
        files.map(|file| written_at(file).unwrap_or(SystemTime::UNIX_EPOCH)).max()
    }

    pub(crate) fn device(&self) -> Result<u64> {
        Ok(self.lock.metadata()?.dev())
    }

    pub(crate) fn file_system_bytes(&self) -> Result<u64> {
        let stat = rustix::fs::fstatvfs(&self.lock)?;
        Ok(stat.f_blocks * stat.f_frsize)
    }

    pub(crate) fn free_bytes(&self) -> Result<u64> {
        let stat = rustix::fs::fstatvfs(&self.lock)?;
        Ok(stat.f_bavail * stat.f_frsize)
    }

    /// Fails for one that only a later release may touch.
    fn lock(path: &Path) -> Result<Self> {
        let lock = File::open(path)?;
        match lock.try_lock() {
            Ok(()) => {
                // Whether a folder that cannot be listed matters is for the replica to say.
                let files =
                    fs::read_dir(path.join(REPLICA)).into_iter().flatten().map_while(Result::ok);
                saltpan_consensus::required_format(
                    files.flat_map(|it| it.file_name().into_string()),
                )?;
                Ok(Self { path: path.canonicalize()?, lock })
            }
            Err(TryLockError::WouldBlock) => {
                bail!("a running node has it; stop that node, or choose another `dir`")
            }
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    /// One run as root leaves files that the node's own user cannot open. Going on without them
    /// would report intact data as lost, on every node at once.
    fn check_no_file_is_another_users(&self) -> Result<()> {
        let parts = [REPLICA, SHARDS].map(|part| self.path.join(part));
        let files = parts.iter().flat_map(fs::read_dir).flatten().flatten().map(|file| file.path());
        for path in parts.iter().cloned().chain(files) {
            let Ok(found) = path.metadata() else { continue };
            let access = accessat(CWD, &path, Access::READ_OK | Access::WRITE_OK, AtFlags::empty());
            ensure!(
                found.uid() == geteuid().as_raw() || access != Err(Errno::ACCESS),
                "{} belongs to user {}; give the directory back with `chown -R`",
                path.display(),
                found.uid()
            );
        }
        Ok(())
    }

    /// A mark that is missing or damaged does not keep a node from its own files: each of them names
    /// its pool and its format as well. An error if the directory is not a node's.
    fn stage_of_unmarked(&self) -> Result<Option<Stage>> {
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name();
            let files = [
                mark::FILE,
                mark::DRAFT,
                wear::FILE,
                wear::DRAFT,
                JOBS,
                JOBS_DRAFT,
                parting::FILE,
                replica_room::FILE,
                mount_points::FILE,
            ];
            let [first_kept, second_kept] = [Format::V7, Format::V9].map(Format::kept_folder);
            let folders = [REPLICA, first_kept, second_kept, SHARDS, CACHE, "lost+found"];
            let ours = files.iter().chain(&folders).any(|known| name == *known);
            ensure!(ours, "it holds {name:?}, which is not a node's; choose an empty `dir`");
        }
        let (mut has_files, mut format) = (false, None);
        for file in fs::read_dir(self.path.join(REPLICA)).into_iter().flatten().flatten() {
            // Whether a file that cannot be read matters is for the replica to say.
            let mut start = Vec::new();
            let _ = File::open(file.path())
                .and_then(|it| it.take(2 * PAGE_BYTES).read_to_end(&mut start));
            (has_files, format) = (true, format.max(Format::of_file(start.into())));
        }
        Ok(has_files.then(|| format.map_or(Stage::Done, Stage::Old)))
    }
}

/// Shards are stored as formats 8 and 9 stored them, so only a replica needs an upgrade from those.
fn check_stage(stage: Option<Stage>, parts: &[&str]) -> Result<()> {
    match stage {
        Some(Stage::Old(Format::V8 | Format::V9)) if !parts.contains(&REPLICA) => Ok(()),
        _ => stage.map_or(Ok(()), mark::check_is_done),
    }
}

/// Whether `path` has ceased to name `held`. A disk that merely fails is not judged here.
fn is_gone(path: &Path, held: &File) -> bool {
    match (fs::metadata(path), held.metadata()) {
        (Ok(named), Ok(held)) => (named.dev(), named.ino()) != (held.dev(), held.ino()),
        (Err(error), _) => error.kind() == ErrorKind::NotFound,
        (Ok(_), Err(_)) => false,
    }
}

fn create_private(path: &Path) -> std::io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_has_one_owner_and_one_user_at_a_time() {
        let temp = tempfile::tempdir().unwrap();
        let claim = |pool, node| FlashDir::claim(temp.path(), PoolId(pool), NodeId(node));
        let held = claim(1, 1).unwrap();
        assert!(claim(1, 1).is_err());
        drop(held);
        assert!(claim(2, 1).is_err() && claim(1, 2).is_err());
        fs::write(temp.path().join(mark::FILE), b"node 1 of p\xffol\n00").unwrap();
        claim(1, 1).unwrap();
        assert!(claim(2, 1).is_err(), "a damaged mark is written anew");
    }
}
