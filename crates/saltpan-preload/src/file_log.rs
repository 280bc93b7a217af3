//! Tells a rank of a restartable job which files its compiled code and its child processes use.
//!
//! The log is a file in memory. A rank's processes reach it through `/proc`, by a name that they
//! inherit. A record is one `write` and is made on the stack, so signal handlers and the children of
//! `vfork` may add one. Its format is that of [`FileUse`].
//!
//! Code that clears a file only if it is there does nothing in a first run, and so is not refused then.
//! After a restart its call fails, and the committed steps' output stays.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_long};
use std::io::{Cursor, Write};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use libc::{AT_FDCWD, syscall};
use saltpan_proto::preload::{
    FileUse, Hint, LIBRARY_PLACES, REPEATABLE_VARIABLE, Shown, UNDO_BASE_OFFSET,
    inherited_file_log, is_in_hidden_folder, is_of_the_system,
};

use crate::support::{describe, keeping_errno, path_of, warn};
use crate::undo::{Change, Claim};
use crate::{appends, attempt, exec, first_write, next, stdio, syscalls, undo};

/// Records are dropped while so much is unread, as all is after a job's last loop. Reads and looks go first.
const MAX_UNREAD_BYTES: i64 = 32 << 20;
const MAX_UNREAD_BYTES_FOR_READS: i64 = 16 << 20;
const MAX_RECORD_BYTES: usize = libc::PATH_MAX as usize + 64;
/// No ordinary file has a seal.
const SEALS: c_int = libc::F_SEAL_SHRINK;
#[rustfmt::skip]
const CALLS: &[&CStr] = &[
    c"open", c"open64", c"__open_2", c"__open64_2", c"openat", c"openat64", c"__openat_2",
    c"__openat64_2", c"creat", c"creat64", c"fopen", c"fopen64", c"freopen", c"freopen64", c"unlink",
    c"unlinkat", c"remove", c"truncate", c"truncate64", c"rename", c"renameat", c"renameat2",
    c"ftruncate", c"ftruncate64", c"mkdir", c"mkdirat", c"rmdir", c"link", c"linkat", c"symlink",
    c"symlinkat", c"access", c"eaccess", c"euidaccess", c"faccessat", c"stat", c"stat64", c"lstat",
    c"lstat64", c"fstatat", c"fstatat64", c"statx", c"__xstat", c"__xstat64", c"__lxstat", c"__lxstat64",
    c"__fxstatat", c"__fxstatat64", c"mkdtemp", c"mkstemp", c"mkstemp64", c"mkostemp", c"mkostemp64",
    c"mkstemps", c"mkstemps64", c"mkostemps", c"mkostemps64", c"posix_spawn", c"posix_spawnp",
    c"chmod", c"lchmod", c"fchmod", c"fchmodat", c"chown", c"lchown", c"fchown", c"fchownat",
    c"setxattr", c"lsetxattr", c"fsetxattr",
];

/// The log's process, or zero; its descriptor there; and its inode.
static LOG: [AtomicU64; 3] = [const { AtomicU64::new(0) }; _];
static IS_REPEATABLE: AtomicBool = AtomicBool::new(false);
/// Whether the writes of the C library's streams pass [`first_write`].
static SEES_STREAMS: AtomicBool = AtomicBool::new(false);

thread_local! {
    static ARE_LOOKS_MUTED: Cell<bool> = const { Cell::new(false) };
}

pub extern "C" fn mute_looks(is_muted: bool) -> bool {
    ARE_LOOKS_MUTED.replace(is_muted)
}

/// Whether this process belongs to a restartable job.
#[inline]
pub fn is_kept() -> bool {
    LOG[0].load(SeqCst) != 0
}

#[used]
#[unsafe(link_section = ".init_array")]
static INHERIT: extern "C" fn() = inherit;

extern "C" fn inherit() {
    // SAFETY: this only reads what the kernel gave the process.
    if unsafe { libc::getauxval(libc::AT_SECURE) } == 0
        && let Some(log) = inherited_file_log()
    {
        IS_REPEATABLE
            .store(std::env::var_os(REPEATABLE_VARIABLE).is_some_and(|it| it == "1"), SeqCst);
        std::sync::LazyLock::force(&LIBRARY_PLACES);
        exec::find_own_path();
        SEES_STREAMS.fetch_or(stdio::wrap_writes(), SeqCst);
        LOG.iter().zip(log).for_each(|(to, it)| to.store(it, SeqCst));
        keeping_errno(|| with_log(i64::MAX, attempt::follow));
    }
}

pub extern "C" fn start(is_late: bool) {
    static WRAP: std::sync::Once = std::sync::Once::new();
    inherit();
    if is_late {
        WRAP.call_once(|| {
            next::wrap_direct_calls(
                &[CALLS, exec::CALLS, first_write::CALLS, &syscalls::WRITES].concat(),
            )
        });
    }
}

/// What `open` does with these flags.
pub fn of_flags(flags: usize) -> Change {
    let kind = match flags as c_int {
        flags if flags & libc::O_EXCL != 0 => FileUse::Create,
        flags if flags & libc::O_TRUNC != 0 => FileUse::Anew,
        flags if flags & libc::O_ACCMODE == libc::O_RDONLY => FileUse::Read,
        flags if flags & libc::O_APPEND != 0 && flags & libc::O_ACCMODE == libc::O_WRONLY => {
            FileUse::Append
        }
        _ => FileUse::Write,
    };
    // Direct I/O may reach the kernel by a ring, and so pass no wrapper.
    let may_only_read = flags as c_int & (libc::O_ACCMODE | libc::O_DIRECT) == libc::O_RDWR;
    let is_counted = kind == FileUse::Append && flags as c_int & libc::O_DIRECT == 0;
    Change { may_only_read, is_counted, ..Change::new(kind, flags as c_int & libc::O_CREAT != 0) }
}

/// What `fopen` does with this mode.
///
/// # Safety
/// It must be a C string.
pub unsafe fn of_mode(mode: usize) -> Change {
    // SAFETY: the caller's promise.
    let mode = unsafe { CStr::from_ptr(mode as *const c_char) }.to_bytes();
    let kind = match mode {
        [b'w', ..] => FileUse::Anew,
        [b'a', rest @ ..] if !rest.contains(&b'+') => FileUse::Append,
        [b'r', rest @ ..] if !rest.contains(&b'+') => FileUse::Read,
        _ => FileUse::Write,
    };
    let is_counted = kind == FileUse::Append;
    Change { may_only_read: true, is_counted, ..Change::new(kind, !mode.starts_with(b"r")) }
}

/// Makes a call that gives -1 if it fails, and logs it otherwise.
///
/// # Safety
/// If the call succeeds, `path` must be a C string.
#[inline]
pub unsafe fn logged(
    change: Change,
    dir: usize,
    path: usize,
    call: impl FnOnce() -> usize,
) -> usize {
    // SAFETY: the caller's promise.
    unsafe {
        logged_if(change, (dir as c_int, path as _), call, usize::MAX, |result| {
            Some(result as c_int).filter(|&it| it >= 0)
        })
    }
}

/// Likewise, for one that gives null.
///
/// # Safety
/// As for [`logged`], but `path` may be null.
#[inline]
pub unsafe fn logged_stream(change: Change, path: usize, call: impl FnOnce() -> usize) -> usize {
    // SAFETY: the caller's promise, and the call has given a stream.
    unsafe {
        let descriptor = |result| (result != 0).then(|| libc::fileno(result as _));
        logged_if(change, (AT_FDCWD, path as _), call, 0, descriptor)
    }
}

/// Logs a call that has looked for a file, and gives its result.
///
/// # Safety
/// If the kernel has read `path`, it must be a C string or null.
#[inline]
pub unsafe fn looking(dir: usize, path: usize, result: usize) -> usize {
    let is_missing = || {
        matches!(std::io::Error::last_os_error().raw_os_error(), Some(libc::ENOENT | libc::ENOTDIR))
    };
    if is_kept() && path != 0 && (result as c_int == 0 || is_missing()) && !ARE_LOOKS_MUTED.get() {
        // SAFETY: the caller's promise.
        let path = unsafe { CStr::from_ptr(path as _) };
        if !path.is_empty() {
            keeping_errno(|| note(FileUse::Look, dir as c_int, path, None));
        }
    }
    result
}

/// Makes a call that gives -1 if it fails, and that only the undo log needs to hear of. An empty path
/// stands for `dir` itself.
#[inline]
pub fn undoable(
    change: impl Into<Change>,
    dir: usize,
    path: usize,
    call: impl FnOnce() -> usize,
) -> usize {
    if !is_kept() {
        return call();
    }
    let Some(claim) = saved(change.into(), (dir as c_int, path as _), is_excused) else {
        return usize::MAX;
    };
    let result = call();
    if (result as c_int) < 0 {
        withdraw(claim);
    }
    result
}

/// Saves and logs a file that is about to be written through a descriptor, for the first time. It was
/// opened outside any repeatable block. Sets `errno` if that fails.
#[cold]
pub fn is_saved_through(file: c_int) -> bool {
    let is_saved = saved(FileUse::Write.into(), (file, c"".as_ptr()), |_| false).is_some();
    if is_saved {
        keeping_errno(|| note(FileUse::Write, file, c"", describe(file, c"".as_ptr())));
    }
    is_saved
}

/// The three numbers by which a child finds the rank's log.
pub fn place() -> [u64; 3] {
    LOG.each_ref().map(|it| it.load(SeqCst))
}

/// Does some work with the numbers that name the undo log, if one is kept.
pub fn in_undo_log<T>(work: impl FnOnce([u64; 3]) -> T) -> Option<T> {
    let [pool, record, next] = shown().undo_log.each_ref().map(|it| it.load(SeqCst));
    next.checked_sub(1).map(|step| work([pool, record, step]))
}

/// Whether a restart would undo a change that is made now.
pub fn is_undone() -> bool {
    let shown = shown();
    shown.undo_log[2].load(SeqCst) != 0 && !is_excused(&shown)
}

/// The kernel must have read the path.
pub fn hint(kind: Hint, (dir, path): Place) {
    // SAFETY: it is a C string, then.
    in_undo_log(|log| undo::hint(kind, (dir, unsafe { CStr::from_ptr(path) }), log, read_base));
}

pub fn read_base(to: &mut [u8]) {
    let (to, len) = (to.as_mut_ptr(), to.len() - UNDO_BASE_OFFSET);
    // SAFETY: there is room for that much of the log.
    with_log(i64::MAX, |log| unsafe { syscall(libc::SYS_pread64, log, to, len, UNDO_BASE_OFFSET) });
}

/// Has the undo log save what a call will change, if one is kept. `None`, with `errno` set, if that fails.
fn saved(
    change: Change,
    (dir, path): Place,
    is_excused: fn(&Shown) -> bool,
) -> Option<Option<Claim>> {
    if !attempt::may_change() {
        return None;
    }
    let save = || {
        let shown = shown();
        let [pool, record, next] = shown.undo_log.each_ref().map(|it| it.load(SeqCst));
        let is_bad = || {
            describe(dir, path).is_none()
                && std::io::Error::last_os_error().raw_os_error() == Some(libc::EFAULT)
        };
        if next == 0 || path.is_null() || is_bad() {
            return Ok(None);
        }
        if is_excused(&shown) {
            if change.changes_bytes() {
                hint(Hint::Free, (dir, path));
            }
            return Ok(None);
        }
        // SAFETY: the kernel has read the path.
        undo::save(
            change,
            (dir, unsafe { CStr::from_ptr(path) }),
            [pool, record, next - 1],
            read_base,
        )
    };
    let code = |error: &std::io::Error| error.raw_os_error().unwrap_or(libc::EPERM);
    // SAFETY: it is this thread's own.
    keeping_errno(save).inspect_err(|it| unsafe { *libc::__errno_location() = code(it) }).ok()
}

/// A call that has failed has changed nothing.
fn withdraw(claim: Option<Claim>) {
    claim.inspect(|it| keeping_errno(|| it.withdraw(read_base)));
}

/// Whether an open is of a file that exists, and is to count as a write only once something is written.
fn is_deferred(change: Change, before: Option<&libc::stat>) -> bool {
    (change.kind == FileUse::Write && change.may_only_read && SEES_STREAMS.load(SeqCst))
        && before.is_some_and(|it| it.st_mode & libc::S_IFMT == libc::S_IFREG)
        && keeping_errno(is_undone)
}

type Place = (c_int, *const c_char);

#[inline]
unsafe fn logged_if(
    change: Change,
    (dir, path): Place,
    call: impl FnOnce() -> usize,
    failure: usize,
    descriptor_of: impl FnOnce(usize) -> Option<c_int>,
) -> usize {
    if !is_kept() || path.is_null() {
        return call();
    }
    let kind = change.kind;
    let before = if kind == FileUse::Read { None } else { keeping_errno(|| describe(dir, path)) };
    let clears = !matches!(kind.general(), FileUse::Read | FileUse::Write);
    // SAFETY: the kernel has found a file of that name, and `errno` is this thread's own.
    unsafe {
        if before.is_some_and(|it| clears && keeping_errno(|| may_be_committed(&it)))
            && keeping_errno(|| note(kind, dir, CStr::from_ptr(path), before)).is_some()
        {
            warn(KEPT);
            *libc::__errno_location() = libc::EPERM;
            return failure;
        }
    }
    let is_deferred = is_deferred(change, before.as_ref());
    // A count is kept by name.
    let is_countable = |it: &libc::stat| {
        it.st_mode & libc::S_IFMT == libc::S_IFREG && it.st_nlink == 1 && !appends::is_open(it)
    };
    let is_counted = change.is_counted
        && SEES_STREAMS.load(SeqCst)
        && keeping_errno(|| is_undone() && before.as_ref().is_none_or(is_countable));
    let change = Change { is_counted, ..change };
    let kind = if is_deferred { FileUse::Read } else { kind };
    let claim =
        if kind == FileUse::Read { Some(None) } else { saved(change, (dir, path), is_excused) };
    let Some(claim) = claim else { return failure };
    let result = call();
    let descriptor = descriptor_of(result);
    match descriptor {
        Some(file) if is_deferred => first_write::defer(file),
        Some(file) if is_counted => first_write::count_writes(file),
        Some(_) => {}
        None => withdraw(claim),
    }
    // `rm -f` finds nothing in a first run, and the steps' output after a restart.
    let is_missing = || std::io::Error::last_os_error().raw_os_error() == Some(libc::ENOENT);
    if descriptor.is_some() || kind == FileUse::Remove && is_missing() {
        // SAFETY: the caller's promise.
        keeping_errno(|| note(kind, dir, unsafe { CStr::from_ptr(path) }, before));
    }
    result
}

const KEPT: &str = "NotRepeatable: after its restart, this job tried to empty, move or remove a file outside \
    its steps, and was not let; do that in `team.once()`, or inside `team.repeatable()`";

fn shown() -> Shown {
    let mut shown = Shown::default();
    // SAFETY: the log begins with such a value.
    with_log(i64::MAX, |log| unsafe {
        syscall(libc::SYS_pread64, log, &raw mut shown, size_of::<Shown>(), 0)
    });
    shown
}

fn is_excused(shown: &Shown) -> bool {
    shown.open_blocks.load(SeqCst) > 0 || IS_REPEATABLE.load(SeqCst)
}

fn may_be_committed(file: &libc::stat) -> bool {
    let shown = shown();
    let (written_ns, since_ns) = (
        file.st_mtime.saturating_mul(1_000_000_000).saturating_add(file.st_mtime_nsec),
        shown.replays_since_ns.load(SeqCst),
    );
    since_ns != 0 && written_ns < since_ns && !is_excused(&shown)
}

/// Not inlined, so that other calls need no room on a small stack.
#[cold]
#[inline(never)]
fn note(kind: FileUse, dir: c_int, path: &CStr, before: Option<libc::stat>) -> Option<()> {
    let name = path.to_bytes();
    let only_reads = matches!(kind, FileUse::Read | FileUse::Look);
    let is_free = |shown: Shown| shown.step.load(SeqCst) != 0 || is_excused(&shown);
    if is_of_the_system(name)
        || only_reads && name.ends_with(b".py")
        || kind == FileUse::Look && is_free(shown())
    {
        return None;
    }
    let before = if kind == FileUse::Read { describe(dir, path.as_ptr()) } else { before };
    match before.map(|it| it.st_mode & libc::S_IFMT) {
        None | Some(libc::S_IFREG) => {}
        Some(libc::S_IFDIR) if kind == FileUse::Move => {}
        _ => return None,
    }
    let (size, s, ns) = before.map_or((0, 0, 0), |it| (it.st_size, it.st_mtime, it.st_mtime_nsec));
    let mut room = [0u8; MAX_RECORD_BYTES];
    let mut record = Cursor::new(&mut room[..]);
    let pid = if IS_REPEATABLE.load(SeqCst) { 0 } else { std::process::id() };
    write!(record, "{} {pid} {size} {s}{ns:09} ", kind as u8).ok()?;
    let at = record.position() as usize;
    if !name.starts_with(b"/") {
        let len = path_of(dir, &mut record.get_mut()[at..])?;
        record.set_position((at + len) as u64);
        record.write_all(b"/").ok()?;
    }
    record.write_all(path.to_bytes_with_nul()).ok()?;
    let len = record.position() as usize;
    let whole = &room[at..len - 1];
    if is_of_the_system(whole) || kind == FileUse::Read && is_in_hidden_folder(whole) {
        return None;
    }
    let most_bytes = if only_reads { MAX_UNREAD_BYTES_FOR_READS } else { MAX_UNREAD_BYTES };
    // SAFETY: the record is this long.
    with_log(most_bytes, |log| unsafe { syscall(libc::SYS_write, log, room.as_ptr(), len) })
}

/// The log's process may have ended or closed it, so whatever has its number now is checked first.
fn with_log(most_unread_bytes: i64, call: impl FnOnce(c_long) -> c_long) -> Option<()> {
    let ([pid, number, inode], mut link) = (place(), [0u8; 64]);
    match pid == u64::from(std::process::id()) {
        true => write!(&mut link[..], "/proc/thread-self/fd/{number}").ok()?,
        false => write!(&mut link[..], "/proc/{pid}/fd/{number}").ok()?,
    }
    let has_room = |it: &libc::stat| {
        it.st_ino == inode && it.st_nlink == 0 && it.st_blocks * 512 < most_unread_bytes
    };
    describe(AT_FDCWD, link.as_ptr().cast()).filter(has_room)?;
    let flags = libc::O_RDWR | libc::O_APPEND | libc::O_CLOEXEC | libc::O_NONBLOCK;
    // SAFETY: the link's name ends in a zero, and the file is this call's own.
    unsafe {
        let file = syscall(libc::SYS_openat, AT_FDCWD, link.as_ptr(), flags);
        if file >= 0 {
            let seals = syscall(libc::SYS_fcntl, file, libc::F_GET_SEALS) as c_int;
            if seals > 0 && seals & SEALS != 0 {
                call(file);
            }
            syscall(libc::SYS_close, file);
        }
    }
    Some(())
}
