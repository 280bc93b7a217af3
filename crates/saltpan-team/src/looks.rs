//! No step may make or remove a file that the code outside the steps has looked for, since a restart
//! would get the other answer. Each rank tells rank 0 what it has looked for, and the undo log shows what
//! all ranks' step has done. So the first run is refused, before that step commits.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::inputs::digest;

/// A rank follows this many names between two steps.
pub(crate) const MAX_LOOKS: usize = 65_536;
/// To look for this name in a folder is to list the folder.
const EVERY_NAME: &str = "*";

/// The digests of names that were looked for, and of the folders above them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Looks(BTreeSet<u64>);

fn key(path: &Path) -> u64 {
    digest(&path.as_os_str().as_bytes())
}

impl Looks {
    pub fn of(paths: &BTreeSet<PathBuf>) -> Self {
        let (mut keys, mut folders) = (BTreeSet::new(), BTreeMap::new());
        for path in paths {
            let Some((folder, name)) = path.parent().zip(path.file_name()) else { continue };
            let named = folders.entry(folder).or_insert_with(|| real(folder)).join(name);
            let target = named.read_link().ok().map(|it| real(&named.with_file_name(it)));
            for found in [path, &named].into_iter().chain(&target) {
                keys.extend(found.ancestors().map(key));
            }
        }
        Self(keys)
    }

    pub fn extend(&mut self, other: &Self) {
        self.0.extend(&other.0);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The first of these names that was looked for.
    pub fn find<'a>(&self, names: &'a [PathBuf]) -> Option<&'a PathBuf> {
        let has = |path: &Path| self.0.contains(&key(path));
        names.iter().find(|it| has(it) || has(&it.with_file_name(EVERY_NAME)))
    }
}

pub(crate) fn changed_by_step(path: &Path) -> String {
    format!(
        "a step makes or removes {path:?}, which this job has looked for outside its steps, so a restart \
         would find otherwise; look in a step, such as `team.once()`, and keep the answer in \
         `team.state`, or look inside `team.repeatable()` if either answer will do"
    )
}

pub(crate) fn changed_by_rollback(path: &Path) -> String {
    format!(
        "this job has looked for {path:?} before its team had formed, and its last attempt's change to \
         that was undone only then; carry the job on again"
    )
}

/// The file may be gone, and so may the folders above it.
pub(crate) fn real(path: &Path) -> PathBuf {
    let within = || Some(real(path.parent()?).join(path.file_name()?));
    path.canonicalize().ok().or_else(within).unwrap_or_else(|| path.into())
}
