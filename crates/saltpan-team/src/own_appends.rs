//! Tells whether all that has been appended to a file since its note was made is the step's own.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{self, OFlags};
use saltpan_proto::preload::{COUNTED_CLAIM, Was};

use crate::undo_notes::{Note, open};

/// What the log says of the names that the step has only appended to, and whose every write it counted.
pub(crate) struct OwnAppends(BTreeMap<OsString, Vec<PathBuf>>);

impl OwnAppends {
    /// `entries` are the log's.
    pub fn read(entries: &[PathBuf]) -> Self {
        let stem = |it: &PathBuf| it.file_prefix().unwrap_or_default().to_owned();
        let of_kind =
            |kind| entries.iter().filter(move |it| it.extension().is_some_and(|it| it == kind));
        let mut sums = BTreeMap::from_iter(of_kind("by").map(|it| (stem(it), Vec::new())));
        for claim in of_kind("by").filter(|it| !it.to_string_lossy().ends_with(COUNTED_CLAIM)) {
            sums.remove(&stem(claim));
        }
        for sum in of_kind("sum") {
            sums.entry(stem(sum)).and_modify(|it| it.push(sum.clone()));
        }
        Self(sums)
    }

    fn sums(&self, note: &Note) -> Option<&[PathBuf]> {
        self.0.get(note.entry.file_prefix()?).map(Vec::as_slice)
    }

    /// If the file has more bytes than the step can have added: how many that is.
    fn own_bytes_among_others(&self, note: &Note) -> Option<u64> {
        let own = self.sums(note)?.iter().map(|it| len(it)).sum::<Option<u64>>()?;
        let now = note.path.symlink_metadata().ok()?;
        // Its other names have their own counts.
        let is_it = now.is_file()
            && now.nlink() == 1
            && (note.was == Was::Nothing || now.ino() == note.inode);
        (is_it && now.len() > note.bytes + own).then_some(own)
    }

    /// Whether the file is to be put back. Fails with why, if that would take another writer's bytes.
    pub fn must_undo(&self, note: &Note) -> Result<bool, String> {
        match self.own_bytes_among_others(note) {
            None => Ok(true),
            // An earlier rollback has taken all. With no count at all, the step may have written unseen.
            Some(0) if self.sums(note).is_some_and(|it| !it.is_empty()) => Ok(false),
            Some(own) => Err(format!(
                "the job cannot be restarted, because its uncommitted step appended {own} bytes to {:?}, \
                 after the first {}, and another writer has appended too; take the step's bytes out, \
                 delete {:?}, and carry the job on. Write a file that others share inside \
                 `team.repeatable()`, or use `step.log`",
                note.path, note.bytes, note.entry
            )),
        }
    }

    /// The file has been put back, so what a second rollback finds in it is not these bytes.
    pub fn clear(&self, note: &Note) -> std::io::Result<()> {
        let clear = |sum: &PathBuf| Ok(fs::ftruncate(open(sum, OFlags::WRONLY, 0)?, 0)?);
        self.sums(note).unwrap_or_default().iter().try_for_each(clear)
    }
}

/// Unlike `stat`, an open makes NFS ask its server.
fn len(sum: &Path) -> Option<u64> {
    Some(open(sum, OFlags::RDONLY, 0).ok()?.metadata().ok()?.len())
}
