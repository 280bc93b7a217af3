//! The setting `dir`: one directory, or one on each of several drives.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use saltpan_flash::MAX_DRIVES;
use serde::{Deserialize, Serialize};

/// A node's directories. All hold shards, and the first also holds everything else.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, expecting = "`dir` must be a path, or a list of paths")]
pub enum Dirs {
    /// Written as a string.
    One(PathBuf),
    /// Written as a list.
    Several(Vec<PathBuf>),
}

impl Dirs {
    /// The one with the node's replica of the range directory.
    pub fn first(&self) -> &Path {
        &self.all()[0]
    }

    /// All of them, in order.
    pub fn all(&self) -> &[PathBuf] {
        match self {
            Self::One(only) => std::slice::from_ref(only),
            Self::Several(all) => all,
        }
    }

    /// Likewise, to be changed.
    pub fn all_mut(&mut self) -> &mut [PathBuf] {
        match self {
            Self::One(only) => std::slice::from_mut(only),
            Self::Several(all) => all,
        }
    }

    pub(crate) fn check(&self) -> Result<()> {
        ensure!(
            (1..=MAX_DRIVES).contains(&self.all().len()),
            "`dir` must name from 1 to {MAX_DRIVES} directories"
        );
        Ok(())
    }

    /// Looks at the file system, since a link may give one directory two names.
    pub(crate) fn check_apart(&self) -> Result<()> {
        let resolve = |path: &PathBuf| path.canonicalize().unwrap_or_else(|_| path.clone());
        let all = Vec::from_iter(self.all().iter().map(resolve));
        for (at, a) in all.iter().enumerate() {
            for b in &all[..at] {
                ensure!(
                    !a.starts_with(b) && !b.starts_with(a),
                    "{} and {} overlap; give `dir` one directory on each drive",
                    b.display(),
                    a.display()
                );
            }
        }
        Ok(())
    }
}
