//! Calls that hand the kernel a path, and take nothing back from it but their result.
//!
//! A path in a span is copied to the stack, which is safe in a signal handler and after `vfork`. Every
//! argument is an integer or a pointer, and is passed on as a machine word. Only functions that every
//! glibc has, in one version, are listed: see journal/bug-CL48-paths-and-small-results.md.

use std::ffi::c_void;

use crate::next::interpose;
use crate::spans;

/// The kernel refuses a path that has this many bytes before its zero.
const MAX_PATH_BYTES: usize = libc::PATH_MAX as usize;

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

interpose! {
    [
        "open", "open64", "__open_2", "__open64_2", "creat", "creat64", "fopen", "fopen64", "freopen",
        "freopen64", "opendir", "access", "eaccess", "euidaccess", "mkdir", "rmdir", "chdir", "unlink",
        "remove", "chmod", "chown", "lchown", "truncate", "truncate64", "mkfifo", "statvfs", "statvfs64"
    ]
    next(path: usize, b: usize, c: usize) -> usize {
        reachable(path, |path| next(path, b, c))
    }
    [
        "openat", "openat64", "__openat_2", "__openat64_2", "faccessat", "mkdirat", "unlinkat",
        "fchmodat", "fchownat", "mkfifoat"
    ]
    next(dir: usize, path: usize, c: usize, d: usize, e: usize) -> usize {
        reachable(path, |path| next(dir, path, c, d, e))
    }
    ["rename", "link", "symlink"] next(old: usize, new: usize) -> usize {
        reachable(old, |old| reachable(new, |new| next(old, new)))
    }
    ["renameat", "linkat"]
    next(old_dir: usize, old: usize, new_dir: usize, new: usize, flags: usize) -> usize {
        reachable(old, |old| reachable(new, |new| next(old_dir, old, new_dir, new, flags)))
    }
    ["symlinkat"] next(old: usize, dir: usize, new: usize) -> usize {
        reachable(old, |old| reachable(new, |new| next(old, dir, new)))
    }
}
