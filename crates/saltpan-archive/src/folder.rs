//! An archive that is a folder. Every call here blocks.
//!
//! The operator's own path to it may have links. Below it none is followed: each part of a path is opened
//! from the one before, so nothing that a user renames meanwhile can lead out of the folder.

use std::fmt;
use std::fs::{self, File};
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{
    Advice, AtFlags, FileType, Mode, OFlags, Statx, StatxAttributes, StatxFlags, StatxTimestamp,
};
use rustix::io::Errno;
use saltpan_proto::external::{Fingerprint, SourceFault, SourceFile};
use saltpan_proto::mounts::{MOUNT_TABLE, Mounts};
use saltpan_proto::{Error, Result, User};

use crate::permission::{READ, SEARCH, allows};

const FOLDER: OFlags = OFlags::PATH.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

pub(crate) struct Folder {
    name: String,
    root: PathBuf,
}

/// Why a file was not opened.
enum Refusal {
    /// It, or a folder on the way, is not what was indexed.
    Changed,
    /// The user may not read it.
    Denied,
    System(Errno),
}

impl From<Errno> for Refusal {
    fn from(errno: Errno) -> Self {
        if matches!(errno, Errno::LOOP | Errno::NOTDIR) {
            Self::Changed
        } else {
            Self::System(errno)
        }
    }
}

impl fmt::Display for Folder {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:?} at {}", self.name, self.root.display())
    }
}

impl Folder {
    pub fn new(name: String, root: PathBuf) -> Self {
        Self { name, root }
    }

    /// The path from here of each of these that is here. Those that have all of it give an empty one.
    pub fn inside(&self, paths: &[String]) -> Vec<String> {
        let Ok(real) = fs::canonicalize(&self.root) else { return Vec::new() };
        let inside = |path: String| match Path::new(&path).strip_prefix(&real) {
            Ok(rest) => rest.to_str().map(String::from),
            Err(_) => real.starts_with(path).then(String::new),
        };
        let mounts = Mounts::parse(&fs::read(MOUNT_TABLE).unwrap_or_default());
        let seen_here = paths.iter().flat_map(|it| mounts.paths_of(it));
        paths.iter().cloned().chain(seen_here).filter_map(inside).collect()
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    /// Whether a path starts as the operator wrote this folder's. It does not block.
    pub fn seems_to_have(&self, path: &Path) -> bool {
        path.starts_with(&self.root)
    }

    /// Where a file of a stored table is. It does not block.
    pub fn path_of(&self, file: &SourceFile) -> PathBuf {
        self.root.join(&file.path)
    }

    /// Checks and renames those of the `files` that lie here and have no archive yet.
    pub fn admit(&self, user: &User, mut files: Vec<SourceFile>) -> Result<Vec<SourceFile>> {
        let Ok(real) = fs::canonicalize(&self.root) else { return Ok(files) };
        // Thousands of a Zarr array's files are in one folder.
        let (mut root, mut last) = (None, None::<(String, OwnedFd, u64)>);
        for file in files.iter_mut().filter(|file| file.archive.is_empty()) {
            let inside = Path::new(&file.path).strip_prefix(&real).ok().and_then(Path::to_str);
            let Some(inside) = inside.map(String::from) else { continue };
            let (parent, name) = inside.rsplit_once('/').unwrap_or(("", &inside));
            let mut check = || {
                let root = match &root {
                    Some(known) => known,
                    None => root.insert(open_for(user, &real)?),
                };
                let (_, folder, mark) = match last.take_if(|(path, ..)| path == parent) {
                    Some(known) => last.insert(known),
                    None => {
                        let folder = descend(root, parent, Some(user))?;
                        let mark = mount_marks(root, parent)?.pop().unwrap_or_default();
                        last.insert((parent.into(), folder, mark))
                    }
                };
                open_file(folder, name, file, Some(user))?;
                Ok(*mark)
            };
            file.archive_inode = check().map_err(|why| self.not_admitted(user, &file.path, why))?;
            (file.archive, file.path) = (self.name.clone(), inside);
        }
        Ok(files)
    }

    fn not_admitted(&self, user: &User, path: &str, why: Refusal) -> Error {
        match why {
            Refusal::Denied => {
                Error::permission_denied(format!("user {} may not read {path:?}", user.uid))
            }
            Refusal::System(Errno::ACCESS | Errno::PERM) => Error::permission_denied(format!(
                "the user who runs the node may not read {path:?}; let them, or import it without \
                 `--in-place`"
            )),
            Refusal::Changed | Refusal::System(Errno::NOENT) => Error::bad_value(format!(
                "{path:?} changed while it was indexed, or is no plain file; import it again once it is whole"
            )),
            Refusal::System(errno) => Error::unavailable(format!(
                "{path:?}, in archive {self}, cannot be opened: {errno}"
            )),
        }
    }

    /// Some bytes of a file that has its fingerprint both before and after they are read.
    pub fn read(
        &self,
        file: &SourceFile,
        bytes: Range<u64>,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<Vec<u8>, SourceFault> {
        let path = self.path_of(file);
        let unavailable = |why: &dyn fmt::Display| {
            SourceFault::Unavailable(format!("{path:?}, in archive {:?}: {why}", self.name))
        };
        let root = rustix::fs::open(&self.root, FOLDER, Mode::empty());
        let root = root.map_err(|it| unavailable(&format!("its folder cannot be opened: {it}")))?;
        let parent = file.path.rsplit_once('/').map_or("", |it| it.0);
        let is_mounted =
            || mount_marks(&root, parent).is_ok_and(|it| it.contains(&file.archive_inode));
        let is_archived = matches!(file.fingerprint, Fingerprint::Checksum { .. });
        read_under(&root, file, bytes, is_wanted).map_err(|why| match why {
            Refusal::Changed if is_archived => SourceFault::altered(&path),
            Refusal::System(Errno::NOENT) if is_archived && is_mounted() => SourceFault::Lost(
                format!("{path:?}, which the pool archived, is gone; restore it from a backup of the archive"),
            ),
            Refusal::Changed | Refusal::Denied => SourceFault::Changed(format!(
                "{path:?} has changed since it was imported in place; import it again"
            )),
            Refusal::System(Errno::NOENT) if is_mounted() => {
                SourceFault::Lost(format!("{path:?}, which was imported in place, is gone"))
            }
            Refusal::System(Errno::NOENT) => {
                unavailable(&"another folder is in the place of the archive, or of a mount in it; is it mounted?")
            }
            Refusal::System(errno) => unavailable(&errno),
        })
    }
}

fn read_under(
    root: &OwnedFd,
    file: &SourceFile,
    bytes: Range<u64>,
    is_wanted: &dyn Fn() -> bool,
) -> Result<Vec<u8>, Refusal> {
    let (parent, name) = file.path.rsplit_once('/').unwrap_or(("", &file.path));
    let opened = open_file(&descend(root, parent, None)?, name, file, None)?;
    // The page cache would count against the node's memory, and the decoded chunk is what is kept.
    let _ = rustix::fs::fadvise(&opened, 0, None, Advice::Random);
    let read = read_while_wanted(&opened, &bytes, is_wanted);
    let len = (bytes.end - bytes.start).try_into().ok();
    let _ = rustix::fs::fadvise(&opened, bytes.start, len, Advice::DontNeed);
    check_unchanged(&stat(&opened, "")?, file)?;
    read.map_err(|error| Refusal::System(Errno::from_io_error(&error).unwrap_or(Errno::IO)))
}

/// Reads in steps that double. So the threads whose callers have left during a hang fill next to no
/// memory when the file system comes back.
fn read_while_wanted(
    file: &impl FileExt,
    bytes: &Range<u64>,
    is_wanted: &dyn Fn() -> bool,
) -> std::io::Result<Vec<u8>> {
    const FIRST_STEP_BYTES: usize = 512 << 10;
    let (len, mut stored) = ((bytes.end - bytes.start) as usize, Vec::new());
    while stored.len() < len {
        is_wanted().then_some(()).ok_or(Errno::CANCELED)?;
        let done = stored.len();
        stored.reserve_exact(len - done);
        stored.resize(len.min(FIRST_STEP_BYTES.max(2 * done)), 0);
        file.read_exact_at(&mut stored[done..], bytes.start + done as u64)?;
    }
    Ok(stored)
}

/// A folder whose path has no link, if `user` may search it and all above it.
fn open_for(user: &User, real: &Path) -> Result<OwnedFd, Refusal> {
    let top = rustix::fs::open("/", FOLDER, Mode::empty())?;
    let path = real.to_str().ok_or(Errno::ILSEQ)?.trim_start_matches('/');
    descend(&top, path, Some(user))
}

/// A mark for the archive's folder, and for each mount on the way from there to `path`, as far as that
/// exists. It is the folder's inode with its depth added, since the roots of file systems share one inode.
fn mount_marks(root: &OwnedFd, path: &str) -> Result<Vec<u64>, Refusal> {
    let device = |it: &Statx| (it.stx_dev_major, it.stx_dev_minor);
    let (mut folder, mut above) = (descend(root, "", None)?, stat(root, "")?);
    let mut marks = vec![above.stx_ino];
    for (depth, name) in (1u64..).zip(path.split('/').filter(|_| !path.is_empty())) {
        folder = match descend(&folder, name, None) {
            Err(Refusal::System(Errno::NOENT)) => break,
            next => next?,
        };
        let found = stat(&folder, "")?;
        if found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
            || device(&found) != device(&above)
        {
            marks.push(found.stx_ino.wrapping_add(depth << 52));
        }
        above = found;
    }
    Ok(marks)
}

/// The folder at `path` under another. A `user` must be allowed to search each on the way.
fn descend(from: &OwnedFd, path: &str, user: Option<&User>) -> Result<OwnedFd, Refusal> {
    let mut folder = rustix::io::fcntl_dupfd_cloexec(from, 0)?;
    for name in path.split('/').filter(|_| !path.is_empty()) {
        check_allowed(&folder, user, SEARCH)?;
        let flags = FOLDER | OFlags::NOFOLLOW;
        folder = rustix::fs::openat(&folder, plain(name)?, flags, Mode::empty())?;
    }
    check_allowed(&folder, user, SEARCH).map(|()| folder)
}

fn open_file(
    folder: &OwnedFd,
    name: &str,
    file: &SourceFile,
    user: Option<&User>,
) -> Result<File, Refusal> {
    // To open a device or a FIFO may itself have an effect, so it is looked at first.
    check_unchanged(&stat(folder, plain(name)?)?, file)?;
    let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    let opened = rustix::fs::openat(folder, name, OFlags::RDONLY | flags, Mode::empty())?;
    check_allowed(&opened, user, READ)?;
    check_unchanged(&stat(&opened, "")?, file)?;
    Ok(opened.into())
}

fn plain(name: &str) -> Result<&str, Refusal> {
    if matches!(name, "" | "." | "..") { Err(Refusal::Changed) } else { Ok(name) }
}

fn check_allowed(opened: &OwnedFd, user: Option<&User>, wanted: u16) -> Result<(), Refusal> {
    match user {
        Some(user) if !allows(opened.as_fd(), &stat(opened, "")?, user, wanted)? => {
            Err(Refusal::Denied)
        }
        _ => Ok(()),
    }
}

fn check_unchanged(now: &Statx, file: &SourceFile) -> Result<(), Refusal> {
    let ns = |time: StatxTimestamp| {
        time.tv_sec.saturating_mul(1_000_000_000).saturating_add(time.tv_nsec.into())
    };
    let (mtime_ns, ctime_ns) = (ns(now.stx_mtime), ns(now.stx_ctime));
    let found = Fingerprint::Stat { inode: now.stx_ino, size: now.stx_size, mtime_ns, ctime_ns };
    let is_plain = FileType::from_raw_mode(now.stx_mode.into()) == FileType::RegularFile;
    let is_same = match file.fingerprint {
        Fingerprint::Checksum { size, .. } => size == now.stx_size,
        _ => found == file.fingerprint,
    };
    if is_plain && is_same { Ok(()) } else { Err(Refusal::Changed) }
}

/// Asks a network file system's server, and not its client's cache.
fn stat(at: impl AsFd, name: &str) -> Result<Statx, Errno> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_FORCE_SYNC;
    rustix::fs::statx(at, name, flags, StatxFlags::BASIC_STATS)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Each byte is its offset's lowest.
    #[derive(Default)]
    struct Counting(Cell<usize>);

    impl FileExt for Counting {
        fn read_at(&self, out: &mut [u8], offset: u64) -> std::io::Result<usize> {
            out.iter_mut().zip(offset..).for_each(|(byte, at)| *byte = at as u8);
            self.0.set(self.0.get() + out.len());
            Ok(out.len())
        }

        fn write_at(&self, _: &[u8], _: u64) -> std::io::Result<usize> {
            Err(Errno::ROFS.into())
        }
    }

    #[test]
    fn a_read_whose_caller_has_left_during_a_hang_fills_little_of_its_chunk() {
        let (file, bytes) = (Counting::default(), 3..(32 << 20) + 7);
        assert!(read_while_wanted(&file, &bytes, &|| file.0.get() == 0).is_err());
        assert!(file.0.get() <= 1 << 20);
        let whole = read_while_wanted(&file, &bytes, &|| true).unwrap();
        assert!(whole.into_iter().eq(bytes.map(|at| at as u8)));
    }
}
