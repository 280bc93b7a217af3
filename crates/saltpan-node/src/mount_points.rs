//! Where each of a node's other drives was mounted, so that it notices one that has not been.
//!
//! The path of such a drive leads to the file system above its mount point. Shards that were put there
//! would fill that, and be hidden once the drive is mounted again.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::mark;

/// In the first directory. One that is missing or damaged says nothing.
pub(crate) const FILE: &str = "drive-mounts";

/// For each of `dir` but the first, the mount point under which it last was.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct MountPoints(BTreeMap<PathBuf, PathBuf>);

impl MountPoints {
    pub fn load(first: &Path) -> Self {
        let bytes = fs::read(first.join(FILE)).unwrap_or_default();
        Self(serde_json::from_slice(&bytes).unwrap_or_default())
    }

    /// Where the drive of `dir` should be mounted, if it is not. An empty drive in its place is a new one.
    pub fn missing_for(&self, dir: &Path) -> Option<&Path> {
        let expected = self.0.get(dir).filter(|_| !dir.join(mark::FILE).exists())?;
        mount_point(dir).filter(|found| found != expected).map(|_| &**expected)
    }

    /// Records the directories that are `in_use`, and forgets those that are no longer `listed`.
    pub fn update(&self, first: &Path, listed: &[PathBuf], in_use: &[&PathBuf]) -> io::Result<()> {
        let mut new = self.clone();
        new.0.retain(|dir, _| listed.contains(dir));
        new.0.extend(in_use.iter().filter_map(|&dir| Some((dir.clone(), mount_point(dir)?))));
        if new == *self {
            return Ok(());
        }
        let mut file = File::create(first.join(FILE))?;
        file.write_all(&serde_json::to_vec(&new.0)?)?;
        file.sync_all()
    }
}

/// That of the file system on which `dir` is, or would be made.
fn mount_point(dir: &Path) -> Option<PathBuf> {
    let nearest = dir.ancestors().find_map(|it| it.canonicalize().ok())?;
    let device = |path: &Path| Some(path.metadata().ok()?.dev());
    let own = device(&nearest)?;
    nearest.ancestors().take_while(|it| device(it) == Some(own)).last().map(Path::to_owned)
}
