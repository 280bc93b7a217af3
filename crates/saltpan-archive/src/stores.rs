//! The pool's own stores in an archive that is a folder. Every call here blocks.
//!
//! They lie in one private folder at the archive's top. Users may be able to write beside it, so it is
//! used only if it is the node's own and closed to all others, and no link is followed.
//!
//! Only an operator makes that folder, and never a node or `saltpan up`. So it also tells the archive
//! from an empty mount point, under which stores would be hidden once the archive is back.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::fd::OwnedFd;
use std::path::Path;

use rustix::fs::{Advice, AtFlags, Dir, Mode, OFlags};
use rustix::io::Errno;
use saltpan_proto::external::private_folder;
use saltpan_proto::{PoolId, shell};

const FOLDER: OFlags = OFlags::RDONLY.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

/// Fails unless the folder `root` has the private folder of a pool whose nodes run as the caller.
pub fn check_takes_stores(root: &Path, pool: PoolId) -> io::Result<()> {
    descend(root, &private_folder(pool), false)?;
    check_cannot_be_renamed(root)
}

/// Writes a new file, and syncs it and every folder above it.
pub(crate) fn put(root: &Path, path: &str, bytes: &[u8]) -> io::Result<()> {
    let (parent, name) = split(path)?;
    let folder = descend(root, parent, true)?;
    check_cannot_be_renamed(root)?;
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let mut file = File::from(rustix::fs::openat(&folder, name, flags, Mode::RUSR)?);
    file.write_all(bytes)?;
    file.sync_all()?;
    // So that a read which checks it gets the storage's bytes, and not this machine's copy.
    let _ = rustix::fs::fadvise(&file, 0, None, Advice::DontNeed);
    Ok(rustix::fs::fsync(&folder)?)
}

/// An archive that is only read has no private folder, and so no stores. Below that, a missing one is an error.
pub(crate) fn list(root: &Path, folder: &str) -> io::Result<Vec<String>> {
    if !folder.contains('/') && !root.join(folder).try_exists()? {
        return Ok(Vec::new());
    }
    unless_gone(descend(root, folder, false).and_then(|folder| names_in(&folder)))
}

pub(crate) fn delete(root: &Path, folder: &str) -> io::Result<()> {
    let (parent, name) = split(folder)?;
    unless_gone(descend(root, parent, false).and_then(|parent| remove(&parent, name)))
}

fn remove(parent: &OwnedFd, name: &str) -> io::Result<()> {
    match rustix::fs::unlinkat(parent, name, AtFlags::empty()) {
        Err(Errno::ISDIR) => {}
        done => return Ok(done?),
    }
    let folder = rustix::fs::openat(parent, name, FOLDER | OFlags::NOFOLLOW, Mode::empty())?;
    names_in(&folder)?.iter().try_for_each(|name| unless_gone(remove(&folder, name)))?;
    Ok(rustix::fs::unlinkat(parent, name, AtFlags::REMOVEDIR)?)
}

fn names_in(folder: &OwnedFd) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in Dir::read_from(folder)? {
        names.extend(
            entry?.file_name().to_str().ok().and_then(|it| plain(it).ok()).map(String::from),
        );
    }
    Ok(names)
}

/// Opens a folder whose path starts with the private one. If it `makes` those below that which are missing,
/// it syncs each one's parent, since another thread may have made it and not synced that yet.
fn descend(root: &Path, path: &str, makes: bool) -> io::Result<OwnedFd> {
    // An archive that is only read need not let the nodes list it.
    let flags = if makes { FOLDER } else { FOLDER | OFlags::PATH };
    let mut folder = rustix::fs::open(root, flags, Mode::empty()).map_err(|errno| match errno {
        Errno::NOENT => io::Error::other("the archive's folder is not there; is it mounted?"),
        errno => errno.into(),
    })?;
    for (depth, name) in path.split('/').enumerate() {
        let open = || rustix::fs::openat(&folder, name, FOLDER | OFlags::NOFOLLOW, Mode::empty());
        let next = match plain(name).map(|_| open())? {
            Err(Errno::NOENT) if depth == 0 => return Err(not_initialised(root, name)),
            Err(Errno::NOENT) if makes => make_folder(&folder, name).and_then(|()| open())?,
            opened => opened?,
        };
        if depth == 0 {
            check_private(&next, name)?;
        }
        if makes {
            rustix::fs::fsync(&folder)?;
        }
        folder = next;
    }
    Ok(folder)
}

fn make_folder(parent: &OwnedFd, name: &str) -> Result<(), Errno> {
    match rustix::fs::mkdirat(parent, name, Mode::RWXU) {
        Err(Errno::EXIST) => Ok(()),
        made => made,
    }
}

fn not_initialised(root: &Path, private: &str) -> io::Error {
    io::Error::other(format!(
        "the archive has no folder for this pool's stores; is it mounted? If so, and it is new, the \
         user who runs the nodes must run `mkdir -m 700 {}` once",
        shell::quoted(root.join(private).display())
    ))
}

/// Whoever may write the archive's folder can rename the private one away, unless it is sticky.
fn check_cannot_be_renamed(root: &Path) -> io::Result<()> {
    let mode = Mode::from_raw_mode(rustix::fs::stat(root)?.st_mode);
    if mode.contains(Mode::SVTX) || !mode.intersects(Mode::WGRP | Mode::WOTH) {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "other users may write the archive's folder, and so could rename the pool's stores away; its \
         owner must run `chmod +t {}` once",
        shell::quoted(root.display())
    )))
}

fn check_private(folder: &OwnedFd, name: &str) -> io::Result<()> {
    let stat = rustix::fs::fstat(folder)?;
    if stat.st_uid == rustix::process::geteuid().as_raw() && stat.st_mode & 0o077 == 0 {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "{name:?} must belong to the user who runs the nodes, with mode 700"
    )))
}

fn split(path: &str) -> io::Result<(&str, &str)> {
    let (parent, name) = path.rsplit_once('/').ok_or(ErrorKind::InvalidInput)?;
    Ok((parent, plain(name)?))
}

fn plain(name: &str) -> io::Result<&str> {
    if matches!(name, "" | "." | "..") { Err(ErrorKind::InvalidInput.into()) } else { Ok(name) }
}

fn unless_gone<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}
