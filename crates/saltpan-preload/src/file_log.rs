//! Tells a rank of a job which files its compiled code and its child processes use.
//!
//! The log is a file in the rank's memory. Children reach it through `/proc`, by a name that they
//! inherit. A record is one `write` and is made on the stack, so signal handlers and the children of
//! `vfork` may add one. Its format is that of [`FileUse`].

use std::ffi::{CStr, CString, c_char, c_int};
use std::io::{Cursor, Write};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use libc::{AT_FDCWD, syscall};
use saltpan_proto::preload::{FILE_LOG_VARIABLE, FileUse};

use crate::support::keeping_errno;
use crate::{client, next};

/// Records are dropped while so much is unread. A process that has no team never reads any.
const MAX_UNREAD_BYTES: i64 = 4 << 20;
const MAX_RECORD_BYTES: usize = libc::PATH_MAX as usize + 64;
/// No ordinary file has a seal.
const SEALS: c_int = libc::F_SEAL_SHRINK;
#[rustfmt::skip]
const CALLS: [&CStr; 24] = [
    c"open", c"open64", c"__open_2", c"__open64_2", c"openat", c"openat64", c"__openat_2",
    c"__openat64_2", c"creat", c"creat64", c"fopen", c"fopen64", c"freopen", c"freopen64", c"unlink",
    c"unlinkat", c"remove", c"truncate", c"truncate64", c"ftruncate", c"ftruncate64", c"rename",
    c"renameat", c"renameat2",
];

/// The log's process, or zero; its descriptor there; and its inode.
static LOG: [AtomicU64; 3] = [const { AtomicU64::new(0) }; _];

#[used]
#[unsafe(link_section = ".init_array")]
static INHERIT: extern "C" fn() = inherit;

extern "C" fn inherit() {
    // SAFETY: the result is null or a string, and the other call has no effect.
    let given = unsafe {
        let text = libc::getenv(FILE_LOG_VARIABLE.as_ptr());
        (!text.is_null() && libc::getauxval(libc::AT_SECURE) == 0).then(|| CStr::from_ptr(text))
    };
    let numbers = given.and_then(|it| it.to_str().ok()).unwrap_or_default().split(':');
    LOG.iter().zip(numbers).for_each(|(to, it)| to.store(it.parse().unwrap_or(0), SeqCst));
}

pub extern "C" fn start() -> c_int {
    let pid = u64::from(std::process::id());
    if LOG[0].load(SeqCst) == pid {
        return LOG[1].load(SeqCst) as c_int;
    }
    // SAFETY: the strings end in zeros. Replacing a variable does not move the environment under
    // other threads, as adding one could.
    unsafe {
        let flags = libc::MFD_CLOEXEC | libc::MFD_ALLOW_SEALING;
        let file = libc::memfd_create(c"saltpan-files".as_ptr(), flags);
        let Some(found) = describe(file, c"".as_ptr()) else { return -1 };
        libc::fcntl(file, libc::F_ADD_SEALS, SEALS);
        libc::fcntl(file, libc::F_SETFL, libc::O_APPEND);
        LOG.iter().zip([pid, file as u64, found.st_ino]).for_each(|(to, it)| to.store(it, SeqCst));
        if !libc::getenv(FILE_LOG_VARIABLE.as_ptr()).is_null()
            && let Ok(value) = CString::new(format!("{pid}:{file}:{}", found.st_ino))
        {
            libc::setenv(FILE_LOG_VARIABLE.as_ptr(), value.as_ptr(), 1);
        }
        static WRAP: std::sync::Once = std::sync::Once::new();
        if !client::is_preloaded() {
            WRAP.call_once(|| next::wrap_direct_calls(&CALLS));
        }
        file
    }
}

/// What `open` does with these flags.
pub fn of_flags(flags: usize) -> FileUse {
    match flags as c_int {
        flags if flags & libc::O_EXCL != 0 => FileUse::Make,
        flags if flags & libc::O_TRUNC != 0 => FileUse::Anew,
        flags if flags & libc::O_ACCMODE == libc::O_RDONLY => FileUse::Read,
        _ => FileUse::Write,
    }
}

/// What `fopen` does with this mode.
///
/// # Safety
/// It must be a C string.
pub unsafe fn of_mode(mode: usize) -> FileUse {
    // SAFETY: the caller's promise.
    match unsafe { CStr::from_ptr(mode as *const c_char) }.to_bytes() {
        [b'w', b'x', ..] | [b'w', _, b'x', ..] => FileUse::Make,
        [b'w', ..] => FileUse::Anew,
        [b'r', rest @ ..] if !rest.contains(&b'+') => FileUse::Read,
        _ => FileUse::Write,
    }
}

/// Makes a call that gives -1 if it fails, and logs it otherwise.
///
/// # Safety
/// If the call succeeds, `path` must be a C string.
#[inline]
pub unsafe fn logged(
    kind: FileUse,
    dir: usize,
    path: usize,
    call: impl FnOnce() -> usize,
) -> usize {
    // SAFETY: the caller's promise.
    unsafe { logged_if(kind, (dir as c_int, path as _), call, |result| result as c_int >= 0) }
}

/// Likewise, for one that gives null.
///
/// # Safety
/// As for [`logged`], but `path` may be null.
#[inline]
pub unsafe fn logged_stream(kind: FileUse, path: usize, call: impl FnOnce() -> usize) -> usize {
    // SAFETY: the caller's promise.
    unsafe { logged_if(kind, (AT_FDCWD, path as _), call, |result| result != 0) }
}

/// Makes and logs a call of `ftruncate`.
pub fn logged_cut(file: usize, len: usize, call: impl FnOnce() -> usize) -> usize {
    // SAFETY: asking for the position changes nothing, and the path is a C string.
    unsafe {
        let position = || keeping_errno(|| libc::lseek(file as c_int, 0, libc::SEEK_CUR));
        match LOG[0].load(SeqCst) != 0 && (len == 0 || position() == len as i64) {
            true => logged(FileUse::Cut, file, c"".as_ptr() as usize, call),
            false => call(),
        }
    }
}

type Place = (c_int, *const c_char);

#[inline]
unsafe fn logged_if(
    kind: FileUse,
    (dir, path): Place,
    call: impl FnOnce() -> usize,
    has_succeeded: impl FnOnce(usize) -> bool,
) -> usize {
    if LOG[0].load(SeqCst) == 0 || path.is_null() {
        return call();
    }
    let before = if kind == FileUse::Read { None } else { keeping_errno(|| describe(dir, path)) };
    let result = call();
    if has_succeeded(result) {
        // SAFETY: the caller's promise.
        keeping_errno(|| note(kind, dir, unsafe { CStr::from_ptr(path) }, before));
    }
    result
}

/// An empty path stands for `dir` itself.
fn describe(dir: c_int, path: *const c_char) -> Option<libc::stat> {
    // SAFETY: zeros are a valid description, and the kernel checks the path's address.
    unsafe {
        let mut found: libc::stat = std::mem::zeroed();
        let result = syscall(libc::SYS_newfstatat, dir, path, &raw mut found, libc::AT_EMPTY_PATH);
        (result == 0).then_some(found)
    }
}

/// Not inlined, so that other calls need no room on a small stack.
#[cold]
#[inline(never)]
fn note(kind: FileUse, dir: c_int, path: &CStr, before: Option<libc::stat>) -> Option<()> {
    let name = path.to_bytes();
    if saltpan_proto::preload::is_of_the_system(name) {
        return None;
    }
    let before = if kind == FileUse::Read { describe(dir, path.as_ptr()) } else { before };
    match before.map(|it| it.st_mode & libc::S_IFMT) {
        None | Some(libc::S_IFREG) => {}
        Some(libc::S_IFDIR) if kind == FileUse::Remove => {}
        _ => return None,
    }
    let (size, s, ns) = before.map_or((0, 0, 0), |it| (it.st_size, it.st_mtime, it.st_mtime_nsec));
    let mut room = [0u8; MAX_RECORD_BYTES];
    let mut record = Cursor::new(&mut room[..]);
    write!(record, "{} {size} {s}{ns:09} ", kind as u8).ok()?;
    if !name.starts_with(b"/") {
        let at = record.position() as usize;
        let len = path_of(dir, &mut record.get_mut()[at..])?;
        record.set_position((at + len) as u64);
        record.write_all(b"/").ok()?;
    }
    record.write_all(path.to_bytes_with_nul()).ok()?;
    let len = record.position() as usize;
    append(&room[..len])
}

/// Gives its length.
fn path_of(dir: c_int, to: &mut [u8]) -> Option<usize> {
    let mut link = [0u8; 40];
    write!(&mut link[..], "/proc/thread-self/fd/{dir}").ok()?;
    // SAFETY: there is room for that much, and the link's name ends in a zero.
    let len = unsafe {
        match dir {
            AT_FDCWD => syscall(libc::SYS_getcwd, to.as_mut_ptr(), to.len()) - 1,
            _ => syscall(libc::SYS_readlinkat, AT_FDCWD, link.as_ptr(), to.as_mut_ptr(), to.len()),
        }
    };
    usize::try_from(len).ok()
}

/// The log's process may have ended or closed it, so whatever has its number now is checked first.
fn append(record: &[u8]) -> Option<()> {
    let ([pid, number, inode], mut link) = (LOG.each_ref().map(|it| it.load(SeqCst)), [0u8; 64]);
    match pid == u64::from(std::process::id()) {
        true => write!(&mut link[..], "/proc/thread-self/fd/{number}").ok()?,
        false => write!(&mut link[..], "/proc/{pid}/fd/{number}").ok()?,
    }
    let has_room = |it: &libc::stat| {
        it.st_ino == inode && it.st_nlink == 0 && it.st_blocks * 512 < MAX_UNREAD_BYTES
    };
    describe(AT_FDCWD, link.as_ptr().cast()).filter(has_room)?;
    let flags = libc::O_WRONLY | libc::O_APPEND | libc::O_CLOEXEC | libc::O_NONBLOCK;
    // SAFETY: the link's name ends in a zero, the record is this long, and the file is this call's own.
    unsafe {
        let file = syscall(libc::SYS_openat, AT_FDCWD, link.as_ptr(), flags);
        if file >= 0 {
            let seals = syscall(libc::SYS_fcntl, file, libc::F_GET_SEALS) as c_int;
            if seals > 0 && seals & SEALS != 0 {
                syscall(libc::SYS_write, file, record.as_ptr(), record.len());
            }
            syscall(libc::SYS_close, file);
        }
    }
    Some(())
}
