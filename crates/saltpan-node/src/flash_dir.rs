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

use crate::{formats, wear};

const FORMAT: &str = "8";
const FORMAT_LABEL: &str = "(saltpan format ";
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
            let format = found.rsplit_once(FORMAT_LABEL).map(|(_, it)| it.trim_end_matches(')'));
            if let Some(format) = format.filter(|&format| format != FORMAT) {
                bail!(formats::refusal(format));
            }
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
    format!("node {node} of pool {pool} {FORMAT_LABEL}{FORMAT})")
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
    fn any_other_format_is_refused_untouched_with_its_own_remedy() {
        for (format, remedy) in [
            ("1", "`saltpan export`"),
            ("3", "1a7b8c16"),
            ("6", "`saltpan backup`"),
            ("7", "start the pool with that version"),
            ("7.1", "1a7b8c16"),
            ("99", "do not empty it"),
        ] {
            let temp = tempfile::tempdir().unwrap();
            let found = format!("node 1 of pool {} (saltpan format {format})", PoolId(1));
            let mark = format!("{found}\n{}\n", checksum(&found));
            fs::write(temp.path().join(IDENTITY), &mark).unwrap();
            let refusal = FlashDir::claim(temp.path(), PoolId(1), NodeId(1)).err().unwrap();
            assert!(format!("{refusal:#}").contains(remedy), "{refusal:#}");
            assert_eq!(fs::read_to_string(temp.path().join(IDENTITY)).unwrap(), mark);
            assert_eq!(fs::read_dir(temp.path()).unwrap().count(), 1);
        }
    }
}
