//! Keeps the processes of a job's earlier attempt, which were only paused, from changing its files.
//! [`ATTEMPTS_SUFFIX`] describes the mark. Only system calls and the stack are used, as in `file_log`.

use std::ffi::{CStr, c_int, c_long};
use std::io::Write;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64, Ordering::SeqCst};

use libc::{AT_FDCWD, syscall};
use saltpan_proto::PAGE_BYTES;
use saltpan_proto::preload::{ASIDE_PREFIX, ATTEMPTS_SUFFIX, Shown, UNDO_BASE_OFFSET, WRITE_LEASE};

use crate::support::{describe, keeping_errno, warn};
use crate::undo::open;

/// The first page of the rank's log. It is mapped, since a child must stay fenced once its rank has died.
static PAGE: AtomicPtr<u8> = AtomicPtr::new(std::ptr::null_mut());
/// Until when writes need no further look at the mark, on the clock of [`now_ns`].
static LEASE_ENDS_NS: AtomicU64 = AtomicU64::new(0);
static IS_OVER: AtomicBool = AtomicBool::new(false);

const OVER: &str =
    "TeamBroken: the job has been restarted without this process, which may change no more files";

/// Follows the log that has this descriptor. An earlier one stays mapped, since a thread may be reading it.
pub fn follow(log: c_long) -> c_long {
    let (anywhere, offset) = (0_usize, 0_i64);
    // SAFETY: the kernel picks addresses that are free, and the log cannot shrink.
    let page = unsafe {
        syscall(
            libc::SYS_mmap,
            anywhere,
            PAGE_BYTES,
            libc::PROT_READ,
            libc::MAP_SHARED,
            log,
            offset,
        )
    };
    if page != -1 {
        PAGE.store(page as _, SeqCst);
    }
    page
}

/// Call it before a name is changed. If it is false, `errno` is set, and the call must fail.
pub fn may_change() -> bool {
    keeping_errno(is_current) || refuse()
}

/// Likewise before a write through a descriptor, which relies on a recent look.
#[inline]
pub fn may_write(file: c_int) -> bool {
    let is_file = || {
        describe(file, c"".as_ptr()).is_some_and(|it| it.st_mode & libc::S_IFMT == libc::S_IFREG)
    };
    now_ns() < LEASE_ENDS_NS.load(SeqCst) || !keeping_errno(is_file) || may_change()
}

fn now_ns() -> u64 {
    let mut now = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call only fills the value, and cannot fail.
    unsafe { libc::clock_gettime(libc::CLOCK_BOOTTIME, &mut now) };
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

#[cold]
fn refuse() -> bool {
    if !IS_OVER.swap(true, SeqCst) {
        warn(OVER);
    }
    // SAFETY: it is this thread's own.
    unsafe { *libc::__errno_location() = libc::EPERM };
    false
}

#[inline(never)]
fn is_current() -> bool {
    let (page, asked_ns) = (PAGE.load(SeqCst), now_ns());
    // SAFETY: the page stays mapped, and begins with such a value.
    let Some(shown) = (unsafe { page.cast::<Shown>().as_ref() }) else { return true };
    let own = shown.attempt.load(SeqCst);
    // SAFETY: the path was written before the log was named to any process, and the page ends in a zero.
    let base = unsafe { CStr::from_ptr(page.add(UNDO_BASE_OFFSET).cast()) };
    if IS_OVER.load(SeqCst) || own != 0 && latest(base, shown).is_some_and(|it| it > own) {
        LEASE_ENDS_NS.store(0, SeqCst);
        return false;
    }
    LEASE_ENDS_NS.store(asked_ns + WRITE_LEASE.as_nanos() as u64, SeqCst);
    true
}

/// Unlike `stat`, these opens make NFS ask its server.
fn latest(base: &CStr, shown: &Shown) -> Option<u64> {
    let ([pool, record, _], mut name) =
        (shown.undo_log.each_ref().map(|it| it.load(SeqCst)), [0; 80]);
    write!(&mut name[..79], "{ASIDE_PREFIX}{pool:x}-{record:x}{ATTEMPTS_SUFFIX}").ok()?;
    let base = open(AT_FDCWD, base, libc::O_DIRECTORY).ok()?;
    let flags = libc::O_RDONLY | libc::O_NOFOLLOW | libc::O_NONBLOCK;
    let mark = open(base.0, CStr::from_bytes_until_nul(&name).ok()?, flags).ok()?;
    // SAFETY: the call takes nothing.
    let mark =
        describe(mark.0, c"".as_ptr()).filter(|it| it.st_uid == unsafe { libc::geteuid() })?;
    Some(mark.st_size as u64)
}
