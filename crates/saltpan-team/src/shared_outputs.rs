//! A rank measures its outputs when it ends a step, while other ranks may still remove, move or rewrite
//! them. So rank 0 measures again, once all have voted, each output that another rank has changed.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use crate::inputs::digest;
use crate::undo_notes::open;

/// A rank that has changed more names in a step counts as having changed all.
const MAX_CHANGED: usize = 16_384;

/// What a rank's vote says of its files.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct FileReport {
    /// Digests of the names that its step has changed.
    pub changed: Vec<u64>,
    pub has_changed_all: bool,
    /// Its outputs, each with its length and inode.
    pub measured: Vec<(OsString, u64, u64)>,
}

impl FileReport {
    pub fn new(changed: &BTreeSet<PathBuf>, measured: Vec<(OsString, u64, u64)>) -> Self {
        let has_changed_all = changed.len() > MAX_CHANGED;
        let changed = changed.iter().filter(|_| !has_changed_all).map(|it| digest_of(it)).collect();
        Self { changed, has_changed_all, measured }
    }
}

/// Outputs that have another length than their rank found, or none since they are gone.
pub(crate) type Corrections = Vec<(OsString, Option<u64>)>;

/// Those of each rank.
pub(crate) fn corrections(reports: &[&FileReport]) -> Vec<Corrections> {
    // A name has the rank that changed it, or `None` if several did.
    let mut changers = HashMap::new();
    for (rank, report) in reports.iter().enumerate() {
        for &name in &report.changed {
            changers.entry(name).and_modify(|it| *it = None).or_insert(Some(rank));
        }
    }
    let of_all = Vec::from_iter((0..reports.len()).filter(|&it| reports[it].has_changed_all));
    let mut found = HashMap::new();
    let mut correct = |rank, (path, bytes, inode): &(OsString, u64, u64)| {
        let by_other =
            |name: &Path| changers.get(&digest_of(name)).is_some_and(|&it| it != Some(rank));
        if !of_all.iter().any(|&it| it != rank) && !Path::new(path).ancestors().any(by_other) {
            return None;
        }
        let now = *found.entry(path.clone()).or_insert_with(|| measure(path.as_ref()));
        // Another inode may be a namesake on this machine's own disk, which is no reason to ask for more.
        let now = now.map(|(len, it)| if it == *inode { len } else { len.min(*bytes) });
        (now != Some(*bytes)).then(|| (path.clone(), now))
    };
    let of_rank = |(rank, report): (usize, &&FileReport)| {
        report.measured.iter().filter_map(|it| correct(rank, it)).collect()
    };
    reports.iter().enumerate().map(of_rank).collect()
}

/// As a `Path`, a name that is not UTF-8 could not be encoded.
pub(crate) fn digest_of(name: &Path) -> u64 {
    digest(&name.as_os_str())
}

/// The length and inode. Unlike `stat`, an open makes NFS ask its server.
fn measure(path: &Path) -> Option<(u64, u64)> {
    let found = open(path, OFlags::RDONLY | OFlags::NONBLOCK, 0).ok()?.metadata().ok()?;
    found.is_file().then(|| (found.len(), found.ino()))
}
