//! The node's directory: whose it is, who has it now, and what lies in it.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::fs::{Access, AtFlags, CWD, accessat};
use rustix::io::Errno;
use rustix::process::geteuid;
use saltpan_flash::DirectDisk;
use saltpan_proto::{NodeId, PoolId};
use saltpan_runtime::{Disk, Metrics};
use xxhash_rust::xxh3::xxh3_64;

use crate::wear;

/// The rules of format 7 changed while it was marked as plain 7, so those logs cannot be replayed.
pub(crate) const FORMAT: &str = "saltpan format 7.1";
/// A node reads this too. It marks the directory anew first, so that no older release opens it again.
const READ_FORMAT: &str = "saltpan format 3";
/// Each with what wrote it. The rules of formats 4 to 7 changed under one mark.
const OLD_FORMATS: [(&str, &str); 6] = [
    ("(saltpan format 1)", "saltpan 0.1"),
    ("(saltpan format 2)", DEVELOPMENT),
    ("(saltpan format 4)", DEVELOPMENT),
    ("(saltpan format 5)", DEVELOPMENT),
    ("(saltpan format 6)", DEVELOPMENT),
    ("(saltpan format 7)", DEVELOPMENT),
];
const DEVELOPMENT: &str = "a development version of 0.2";
const IDENTITY: &str = "identity";
/// The subdirectory with the node's replica of the range directory.
pub const REPLICA: &str = "directory";
pub const SHARDS: &str = "shards";
pub const CACHE: &str = "cache";
const WATCH_INTERVAL: Duration = Duration::from_secs(1);

/// A node's directory, which no other process can claim while this lives.
pub struct FlashDir {
    path: PathBuf,
    lock: File,
}

impl FlashDir {
    /// Turns down a directory that is in use or someone else's. Changes nothing.
    pub fn check(path: &Path, pool: PoolId, node: NodeId) -> Result<()> {
        Self::open_unchanged(path, pool, node).map(drop)
    }

    /// Holds a directory, if it exists, to read it. Its mark stays, so that the release which wrote
    /// it can still open it.
    pub(crate) fn open_unchanged(path: &Path, pool: PoolId, node: NodeId) -> Result<Option<Self>> {
        let open = || match path.try_exists()? {
            true => {
                let dir = Self::lock(path)?;
                dir.is_marked(&owner(pool, node))?;
                dir.check_no_file_is_another_users()?;
                anyhow::Ok(Some(dir))
            }
            false => Ok(None),
        };
        open().with_context(|| format!("cannot use the directory {}", path.display()))
    }

    /// Claims a directory, which may be empty or absent.
    pub(crate) fn claim(path: &Path, pool: PoolId, node: NodeId) -> Result<Self> {
        let claim = || {
            create_private(path)?;
            let (dir, owner) = (Self::lock(path)?, owner(pool, node));
            if !dir.is_marked(&owner)? {
                let mut identity = File::create(dir.path.join(IDENTITY))?;
                writeln!(identity, "{owner}\n{}", checksum(&owner))?;
                identity.sync_all()?;
            }
            for part in [REPLICA, SHARDS, CACHE] {
                create_private(&dir.path.join(part))?;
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
        DirectDisk::open(&path, metrics.clone())
            .with_context(|| format!("cannot open {}", path.display()))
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

    pub(crate) fn file_system_bytes(&self) -> Result<u64> {
        let stat = rustix::fs::fstatvfs(&self.lock)?;
        Ok(stat.f_blocks * stat.f_frsize)
    }

    fn lock(path: &Path) -> Result<Self> {
        let lock = File::open(path)?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { path: path.canonicalize()?, lock }),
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

    /// Whether it is marked as `owner`'s, in this format. An error if it is someone else's.
    ///
    /// A mark that is missing or damaged does not keep a node from its own files: each of them
    /// names its pool as well.
    fn is_marked(&self, owner: &str) -> Result<bool> {
        let identity = match fs::read(self.path.join(IDENTITY)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read?,
        };
        if let Some((found, sum)) = String::from_utf8_lossy(&identity).split_once('\n')
            && sum.trim_end() == checksum(found)
        {
            for (format, writer) in OLD_FORMATS {
                ensure!(
                    !found.contains(format),
                    "{writer} wrote it, in a format that this release does not read, and nothing in it \
                     has been changed; start the pool with that version, and move its data to a new \
                     pool with `saltpan backup` and `restore`, or `saltpan export` and `import`"
                );
            }
            if found == owner.replace(FORMAT, READ_FORMAT) {
                return Ok(false);
            }
            let without_format = |mark: &str| mark.split('(').next().map(str::to_owned);
            ensure!(
                found == owner || without_format(found) != without_format(owner),
                "a later release has marked it as {found}; install that release, and do not empty it"
            );
            ensure!(
                found == owner,
                "it belongs to {found}, and this is {owner}; empty it, or choose another `dir`"
            );
            return Ok(true);
        }
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name();
            let known = [IDENTITY, REPLICA, SHARDS, CACHE, wear::FILE, wear::DRAFT, "lost+found"];
            let ours = known.iter().any(|known| name == *known);
            ensure!(ours, "it holds {name:?}, which is not a node's; choose an empty `dir`");
        }
        Ok(false)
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

fn owner(pool: PoolId, node: NodeId) -> String {
    format!("node {node} of pool {pool} ({FORMAT})")
}

fn checksum(line: &str) -> String {
    format!("{:016x}", xxh3_64(line.as_bytes()))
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
        fs::write(temp.path().join(IDENTITY), b"node 1 of p\xffol\n00").unwrap();
        claim(1, 1).unwrap();
        assert!(claim(2, 1).is_err(), "a damaged mark is written anew");
    }

    #[test]
    fn nobody_is_told_to_empty_a_directory_of_a_later_format() {
        let temp = tempfile::tempdir().unwrap();
        let found = owner(PoolId(1), NodeId(1)).replace(FORMAT, "saltpan format 99");
        fs::write(temp.path().join(IDENTITY), format!("{found}\n{}\n", checksum(&found))).unwrap();
        let refusal = FlashDir::claim(temp.path(), PoolId(1), NodeId(1)).err().unwrap();
        assert!(format!("{refusal:#}").contains("do not empty it"));
    }

    #[test]
    fn a_directory_from_before_format_7_was_complete_is_refused() {
        let temp = tempfile::tempdir().unwrap();
        let found = owner(PoolId(1), NodeId(1)).replace(FORMAT, "saltpan format 7");
        fs::write(temp.path().join(IDENTITY), format!("{found}\n{}\n", checksum(&found))).unwrap();
        let refusal = FlashDir::claim(temp.path(), PoolId(1), NodeId(1)).err().unwrap();
        assert!(format!("{refusal:#}").contains("start the pool with that version"));
    }
}
