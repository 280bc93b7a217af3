//! The pool's own stores in an archive that is a folder. Every call here blocks.
//!
//! They lie in one private folder at the archive's top. Users may be able to write beside it, so it is
//! used only if it is the node's own and closed to all others, and no link is followed.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::fd::OwnedFd;
use std::path::Path;

use rustix::fs::{Advice, AtFlags, Dir, Mode, OFlags};
use rustix::io::Errno;

use crate::identity::Identity;

const FOLDER: OFlags = OFlags::RDONLY.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

/// Writes a new file, and syncs it and every folder above it.
pub(crate) fn put(root: &Path, identity: &Identity, path: &str, bytes: &[u8]) -> io::Result<()> {
    let (parent, name) = split(path)?;
    let folder = descend(root, parent, Some(identity))?;
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let mut file = File::from(rustix::fs::openat(&folder, name, flags, Mode::RUSR)?);
    file.write_all(bytes)?;
    file.sync_all()?;
    // So that a read which checks it gets the storage's bytes, and not this machine's copy.
    let _ = rustix::fs::fadvise(&file, 0, None, Advice::DontNeed);
    Ok(rustix::fs::fsync(&folder)?)
}

pub(crate) fn list(root: &Path, folder: &str) -> io::Result<Vec<String>> {
    unless_gone(descend(root, folder, None).and_then(|folder| names_in(&folder)))
}

pub(crate) fn delete(root: &Path, folder: &str) -> io::Result<()> {
    let (parent, name) = split(folder)?;
    unless_gone(descend(root, parent, None).and_then(|parent| remove(&parent, name)))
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

/// Opens a folder whose path starts with the private one. With the archive's `identity` it makes those that
/// are missing, and syncs each one's parent, since another thread may have made it and not synced that yet.
fn descend(root: &Path, path: &str, identity: Option<&Identity>) -> io::Result<OwnedFd> {
    let makes = identity.is_some();
    // An archive that is only read need not let the nodes list it.
    let flags = if makes { FOLDER } else { FOLDER | OFlags::PATH };
    let mut folder = rustix::fs::open(root, flags, Mode::empty())?;
    for (depth, name) in path.split('/').enumerate() {
        let open = || rustix::fs::openat(&folder, name, FOLDER | OFlags::NOFOLLOW, Mode::empty());
        let opened = plain(name).map(|_| open())?;
        if let (0, Some(identity), Err(Errno::NOENT)) = (depth, identity, &opened) {
            check_mounted(&folder, identity, name)?;
        }
        let next = match opened {
            Err(Errno::NOENT) if makes => match rustix::fs::mkdirat(&folder, name, Mode::RWXU) {
                Ok(()) | Err(Errno::EXIST) => open()?,
                Err(errno) => return Err(errno.into()),
            },
            opened => opened?,
        };
        if depth == 0 {
            check_private(&next, name)?;
            identity.map_or(Ok(()), |it| it.adopt(rustix::fs::fstat(&folder)?.st_ino))?;
        }
        if makes {
            rustix::fs::fsync(&folder)?;
        }
        folder = next;
    }
    Ok(folder)
}

/// What is written under an empty mount point is hidden once the archive is back.
fn check_mounted(root: &OwnedFd, identity: &Identity, private: &str) -> io::Result<()> {
    if identity.recognises(rustix::fs::fstat(root)?.st_ino)? {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "another folder is in the archive's place; is it mounted? If this one is to be the archive, \
         the user who runs the nodes must run `mkdir -m 700 {private}` in it"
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
