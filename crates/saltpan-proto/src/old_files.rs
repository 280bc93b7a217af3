//! Recognising a file that a program is about to replace among those that tables name.
//!
//! A path is not enough: a hard link has another, and so has a file that is seen through NFS, sshfs or
//! bindfs. Its size and times are the same by every way.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use crate::external::{Fingerprint, SourceFile};

/// The most files that one call asks about.
pub const MAX_FILES_OF_CALL: usize = 16_384;
const NS_PER_S: i64 = 1_000_000_000;

/// A plain file, as the program sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of `stat`")]
pub struct OldFile {
    /// The end of its path: its own name, or in a store the store's name and the path inside that.
    pub name: String,
    pub inode: u64,
    pub size: u64,
    pub mtime_ns: i64,
    pub ctime_ns: i64,
}

/// Such files, for quick look-ups.
pub struct OldFiles<'a> {
    by_inode: HashMap<u64, &'a OldFile>,
    by_name: HashMap<&'a str, &'a OldFile>,
}

impl<'a> OldFiles<'a> {
    /// `by_name` also finds files through a mount that makes up its own inode numbers. It can take twins
    /// that were written at one instant for each other, so leave it off where the path has been placed.
    pub fn new(files: &'a [OldFile], by_name: bool) -> Self {
        let named = files.iter().filter(|_| by_name);
        Self {
            by_inode: files.iter().map(|it| (it.inode, it)).collect(),
            by_name: named.map(|it| (it.name.as_str(), it)).collect(),
        }
    }

    /// Whether a table's file is one of them.
    pub fn contains(&self, file: &SourceFile) -> bool {
        let Fingerprint::Stat { inode, size, mtime_ns, ctime_ns } = file.fingerprint else {
            return false;
        };
        let is_alike = |it: &OldFile| it.size == size && is_same_time(it.mtime_ns, mtime_ns);
        // A copy that kept the mtime has a ctime of its own. SFTP has none, and repeats the mtime.
        let is_no_copy =
            |it: &OldFile| is_same_time(it.ctime_ns, ctime_ns) || it.ctime_ns == it.mtime_ns;
        let starts = file.path.match_indices('/').map(|it| it.0 + 1).chain([0]);
        let mut namesakes = starts.filter_map(|start| self.by_name.get(&file.path[start..]));
        self.by_inode.get(&inode).is_some_and(|it| is_alike(it))
            || namesakes.any(|it| is_alike(it) && is_no_copy(it))
    }
}

/// Some mounts drop the fraction of a second.
fn is_same_time(one: i64, other: i64) -> bool {
    let whole = |ns: i64| ns - ns.rem_euclid(NS_PER_S);
    one == other || whole(one) == other || one == whole(other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_known_by_any_way_to_it_and_a_copy_is_not() {
        let (mtime_ns, ctime_ns) = (5 * NS_PER_S + 7, 6 * NS_PER_S + 8);
        let indexed = SourceFile {
            archive: "a".into(),
            path: "run/out.zarr/v/0".into(),
            fingerprint: Fingerprint::Stat { inode: 1, size: 9, mtime_ns, ctime_ns },
            archive_inode: 0,
        };
        let is_found = |name: &str, inode, mtime_ns, ctime_ns| {
            let old = [OldFile { name: name.into(), inode, size: 9, mtime_ns, ctime_ns }];
            OldFiles::new(&old, true).contains(&indexed)
        };
        assert!(is_found("link.nc", 1, mtime_ns, ctime_ns));
        assert!(is_found("out.zarr/v/0", 2, mtime_ns, ctime_ns));
        assert!(is_found("out.zarr/v/0", 2, 5 * NS_PER_S, 5 * NS_PER_S));
        assert!(!is_found("out.zarr/v/0", 2, mtime_ns, 9 * NS_PER_S));
        assert!(!is_found("other.zarr/v/0", 2, mtime_ns, ctime_ns));
        assert!(!is_found("out.zarr/v/0", 1, mtime_ns + 1, ctime_ns));
    }
}
