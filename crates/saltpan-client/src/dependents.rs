//! Asking what in the pool rests on files, before those are replaced or let go.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use saltpan_proto::external::{Dependent, Keeper, MAX_PATHS_OF_CALL};
use saltpan_proto::local::{Call, Reply};
use saltpan_proto::mounts::{MOUNT_TABLE, Mounts};
use saltpan_proto::old_files::{MAX_FILES_OF_CALL, OldFile};

use crate::wire::unpack;
use crate::{Error, Pool, Result};

/// A call's names take no more than this.
const MAX_NAME_BYTES_OF_CALL: usize = 2 << 20;

impl Pool {
    /// One of all the arrays, clones, snapshots and readers in the pool that rest on these files or folders,
    /// by any path to them. Each path is an URL, or is absolute and has no link.
    #[doc(hidden)]
    pub fn find_dependent(&self, paths: &[String]) -> Result<Option<Dependent>> {
        let mounts = Mounts::parse(&fs::read(MOUNT_TABLE).unwrap_or_default());
        let names_of =
            |path: &String| Vec::from_iter(mounts.origins_of(path).chain([path.clone()]));
        let most_names = paths.iter().map(|it| names_of(it).len()).max().unwrap_or(1);
        for some in paths.chunks((MAX_PATHS_OF_CALL / most_names).max(1)) {
            let names = Vec::from_iter(some.iter().flat_map(names_of).take(MAX_PATHS_OF_CALL));
            let mut walk = Walk::of(some);
            loop {
                let found = self.find_among(&names, &walk.next_files()?)?;
                if found.is_some() {
                    return Ok(found);
                } else if walk.left.is_empty() {
                    break;
                }
            }
        }
        Ok(None)
    }

    fn find_among(&self, paths: &[String], files: &[OldFile]) -> Result<Option<Dependent>> {
        let mut after = None;
        loop {
            let call = Call::FindDependent { paths: paths.into(), after, files: files.into() };
            match unpack!(self.call(call)?, Reply::Dependent { found, last } => (found, last))? {
                (None, Some(last)) => after = Some(last),
                (found, _) => return Ok(found),
            }
        }
    }

    /// See [`Call::OtherKeepers`].
    #[doc(hidden)]
    pub fn other_keepers(&self, name: &str) -> Result<Vec<Keeper>> {
        unpack!(self.call(Call::OtherKeepers { name: name.into() })?, Reply::Keepers(it) => it)
    }
}

/// The plain files at and under some paths. It follows no link, as their removal does not.
struct Walk {
    /// Each path with the name that an [`OldFile`] has for it.
    left: Vec<(PathBuf, PathBuf)>,
}

impl Walk {
    fn of(paths: &[String]) -> Self {
        let local = paths.iter().map(Path::new).filter(|it| it.is_absolute());
        let named = local.map(|it| (it.into(), it.file_name().unwrap_or_default().into()));
        Self { left: named.collect() }
    }

    fn next_files(&mut self) -> Result<Vec<OldFile>> {
        let (mut files, mut name_bytes) = (Vec::new(), 0);
        while files.len() < MAX_FILES_OF_CALL
            && name_bytes < MAX_NAME_BYTES_OF_CALL
            && let Some((path, name)) = self.left.pop()
        {
            name_bytes += name.as_os_str().len();
            match self.visit(&path, &name) {
                Ok(file) => files.extend(file),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => {
                    return Err(Error::bad_value(format!(
                        "cannot tell whether the pool rests on {path:?}: {error}"
                    )));
                }
            }
        }
        Ok(files)
    }

    fn visit(&mut self, path: &Path, name: &Path) -> io::Result<Option<OldFile>> {
        let found = path.symlink_metadata()?;
        if found.is_dir() {
            for entry in fs::read_dir(path)? {
                let entry = entry?;
                self.left.push((entry.path(), name.join(entry.file_name())));
            }
        }
        let ns = |seconds: i64, ns: i64| seconds.saturating_mul(1_000_000_000).saturating_add(ns);
        Ok(found.is_file().then(|| OldFile {
            name: name.to_string_lossy().into(),
            inode: found.ino(),
            size: found.size(),
            mtime_ns: ns(found.mtime(), found.mtime_nsec()),
            ctime_ns: ns(found.ctime(), found.ctime_nsec()),
        }))
    }
}
