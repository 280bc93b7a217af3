//! Calls that hand the kernel a path, and take nothing back from it but their result.
//!
//! A path in a span is copied to the stack, which is safe in a signal handler and after `vfork`. Every
//! argument is an integer or a pointer, and is passed on as a machine word. Only functions that every
//! glibc has, in one version, are listed: see journal/bug-CL48-paths-and-small-results.md.

use std::ffi::{c_int, c_void};

use saltpan_proto::preload::FileUse;

use crate::file_log::{logged, logged_stream, looking, of_flags, of_mode, undoable};
use crate::next::interpose;
use crate::spans;
use crate::support::keeping_errno;
use crate::undo::Change;

/// The kernel refuses a path that has this many bytes before its zero.
const MAX_PATH_BYTES: usize = libc::PATH_MAX as usize;
/// Stands for the working folder.
pub const HERE: usize = libc::AT_FDCWD as usize;

/// Makes a call with a path that the kernel can reach.
///
/// # Safety
/// It must be a C string, if it lies in a span.
#[inline]
pub unsafe fn reachable(path: usize, call: impl FnOnce(usize) -> usize) -> usize {
    match spans::contain(path as *const c_void, 1) {
        // SAFETY: the caller's promise.
        true => unsafe { with_copy(path as *const u8, call) },
        false => call(path),
    }
}

/// Not inlined, so that other calls need no room on a small stack.
#[cold]
#[inline(never)]
unsafe fn with_copy(path: *const u8, call: impl FnOnce(usize) -> usize) -> usize {
    let mut copy = [0u8; MAX_PATH_BYTES + 1];
    // SAFETY: nothing is read past the string's zero.
    let bytes = (0..MAX_PATH_BYTES).map(|at| unsafe { *path.add(at) });
    copy.iter_mut().zip(bytes.take_while(|&byte| byte != 0)).for_each(|(to, byte)| *to = byte);
    call(copy.as_ptr().expose_provenance())
}

/// As [`reachable`], for a call that a job's rank must hear of.
#[inline]
unsafe fn using(
    change: impl Into<Change>,
    dir: usize,
    path: usize,
    call: impl FnOnce(usize) -> usize,
) -> usize {
    // SAFETY: the caller's promise.
    unsafe { reachable(path, |path| logged(change.into(), dir, path, || call(path))) }
}

/// Likewise, for one that moves a file. Each path comes with its folder.
///
/// # Safety
/// As for [`reachable`].
#[inline]
pub unsafe fn moving(
    (old_dir, old): (usize, usize),
    (new_dir, new): (usize, usize),
    call: impl FnOnce(usize, usize) -> usize,
) -> usize {
    // SAFETY: the caller's promise.
    unsafe {
        using(FileUse::Move, old_dir, old, |old| {
            using(FileUse::Replace, new_dir, new, |new| call(old, new))
        })
    }
}

/// As [`reachable`], for the name of a new link.
#[inline]
unsafe fn linking(dir: usize, path: usize, call: impl FnOnce(usize) -> usize) -> usize {
    // SAFETY: the caller's promise.
    unsafe { reachable(path, |path| undoable(FileUse::Create, dir, path, || call(path))) }
}

/// Likewise, for both names of a new hard link.
#[inline]
unsafe fn hard_linking(
    (old_dir, old): (usize, usize),
    (new_dir, new): (usize, usize),
    flags: usize,
    call: impl FnOnce(usize, usize) -> usize,
) -> usize {
    let change = Change::link(flags & libc::AT_SYMLINK_FOLLOW as usize != 0);
    // SAFETY: the caller's promise.
    unsafe {
        reachable(old, |old| {
            undoable(change, old_dir, old, || linking(new_dir, new, |new| call(old, new)))
        })
    }
}

/// Tells the undo log of a name that the C library has chosen and made. If that fails, it takes it away.
///
/// # Safety
/// `name` must be a C string.
unsafe fn is_noted(kind: FileUse, name: usize) -> bool {
    let change = Change { has_made: true, ..kind.into() };
    // SAFETY: the caller's promise.
    unsafe {
        let is_noted = reachable(name, |name| undoable(change, HERE, name, || 0)) == 0;
        let flags = if kind == FileUse::MakeFolder { libc::AT_REMOVEDIR } else { 0 };
        if !is_noted {
            keeping_errno(|| libc::syscall(libc::SYS_unlinkat, HERE, name, flags));
        }
        is_noted
    }
}

interpose! {
    ["mkdtemp"] next(name: usize) -> usize {
        Some(next(name)).filter(|&it| it != 0 && is_noted(FileUse::MakeFolder, name)).unwrap_or(0)
    }
    [
        "mkstemp", "mkstemp64", "mkostemp", "mkostemp64", "mkstemps", "mkstemps64", "mkostemps",
        "mkostemps64"
    ]
    next(name: usize, b: usize, c: usize) -> c_int {
        let file = next(name, b, c);
        if file >= 0 && !is_noted(FileUse::Create, name) {
            keeping_errno(|| libc::syscall(libc::SYS_close, file));
            return -1;
        }
        file
    }
    [
        "opendir", "chdir", "mkfifo", "statvfs", "statvfs64"
    ]
    next(path: usize, b: usize, c: usize) -> usize {
        reachable(path, |path| next(path, b, c))
    }
    // An ACL is an extended attribute, and sets the mode too.
    ["chmod", "lchmod", "chown", "lchown", "setxattr", "lsetxattr"]
    next(path: usize, b: usize, c: usize, d: usize, e: usize) -> usize {
        reachable(path, |path| undoable(Change::rights(), HERE, path, || next(path, b, c, d, e)))
    }
    ["fchmod", "fchown", "fsetxattr"] next(file: usize, b: usize, c: usize, d: usize, e: usize) -> usize {
        undoable(Change::rights(), file, c"".as_ptr().expose_provenance(), || next(file, b, c, d, e))
    }
    ["fchmodat", "fchownat"] next(dir: usize, path: usize, c: usize, d: usize, e: usize) -> usize {
        reachable(path, |path| undoable(Change::rights(), dir, path, || next(dir, path, c, d, e)))
    }
    ["access", "eaccess", "euidaccess"] next(path: usize, mode: usize) -> usize {
        reachable(path, |path| looking(HERE, path, next(path, mode)))
    }
    ["faccessat"] next(dir: usize, path: usize, mode: usize, flags: usize) -> usize {
        reachable(path, |path| looking(dir, path, next(dir, path, mode, flags)))
    }
    ["open", "open64", "__open_2", "__open64_2"] next(path: usize, flags: usize, c: usize) -> usize {
        using(of_flags(flags), HERE, path, |path| next(path, flags, c))
    }
    ["mkdir"] next(path: usize, mode: usize) -> usize {
        reachable(path, |path| undoable(FileUse::MakeFolder, HERE, path, || next(path, mode)))
    }
    ["mkdirat"] next(dir: usize, path: usize, mode: usize) -> usize {
        reachable(path, |path| undoable(FileUse::MakeFolder, dir, path, || next(dir, path, mode)))
    }
    ["rmdir"] next(path: usize) -> usize {
        reachable(path, |path| undoable(FileUse::Remove, HERE, path, || next(path)))
    }
    ["ftruncate", "ftruncate64"] next(file: usize, len: usize) -> usize {
        let truncate = || undoable(FileUse::Write, file, c"".as_ptr().expose_provenance(), || next(file, len));
        if crate::first_write::may_write(file as _) { truncate() } else { usize::MAX }
    }
    ["creat", "creat64"] next(path: usize, mode: usize) -> usize {
        using(FileUse::Anew, HERE, path, |path| next(path, mode))
    }
    ["fopen", "fopen64", "freopen", "freopen64"] next(path: usize, mode: usize, c: usize) -> usize {
        reachable(path, |path| logged_stream(of_mode(mode), path, || next(path, mode, c)))
    }
    ["unlink", "remove"] next(path: usize) -> usize {
        using(FileUse::Remove, HERE, path, |path| next(path))
    }
    ["truncate", "truncate64"] next(path: usize, len: usize) -> usize {
        let kind = if len == 0 { FileUse::Anew } else { FileUse::Write };
        using(Change::new(kind, false), HERE, path, |path| next(path, len))
    }
    ["openat", "openat64", "__openat_2", "__openat64_2"]
    next(dir: usize, path: usize, flags: usize, d: usize) -> usize {
        using(of_flags(flags), dir, path, |path| next(dir, path, flags, d))
    }
    ["unlinkat"] next(dir: usize, path: usize, flags: usize) -> usize {
        using(FileUse::Remove, dir, path, |path| next(dir, path, flags))
    }
    ["mkfifoat"] next(dir: usize, path: usize, mode: usize) -> usize {
        reachable(path, |path| next(dir, path, mode))
    }
    ["rename"] next(old: usize, new: usize) -> usize {
        moving((HERE, old), (HERE, new), |old, new| next(old, new))
    }
    ["renameat"] next(old_dir: usize, old: usize, new_dir: usize, new: usize) -> usize {
        moving((old_dir, old), (new_dir, new), |old, new| next(old_dir, old, new_dir, new))
    }
    ["link"] next(old: usize, new: usize) -> usize {
        hard_linking((HERE, old), (HERE, new), 0, |old, new| next(old, new))
    }
    ["symlink"] next(old: usize, new: usize) -> usize {
        reachable(old, |old| linking(HERE, new, |new| next(old, new)))
    }
    ["linkat"]
    next(old_dir: usize, old: usize, new_dir: usize, new: usize, flags: usize) -> usize {
        hard_linking((old_dir, old), (new_dir, new), flags, |old, new| {
            next(old_dir, old, new_dir, new, flags)
        })
    }
    ["symlinkat"] next(old: usize, dir: usize, new: usize) -> usize {
        reachable(old, |old| linking(dir, new, |new| next(old, dir, new)))
    }
}
