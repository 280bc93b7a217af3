//! Saves a file for the undo log at its first write, if it was opened to read and write.
//!
//! Fortran opens its inputs so, and a restart must not put back a file that the step only read. Such an
//! open only marks its file description, which `dup`, `fork` and `exec` pass on. Every call that can
//! change a file through a descriptor looks for the mark: those here, and in `syscalls`, `stdio` and `aio`.

use std::ffi::{CStr, c_int, c_void};
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

use libc::syscall;
use saltpan_proto::preload::{FileUse, Hint};

use crate::next::{Next, interpose};
use crate::support::keeping_errno;
use crate::undo::Change;
use crate::{appends, attempt, file_log};

// From fcntl.h.
const F_SETSIG: c_int = 10;
const F_GETSIG: c_int = 11;
/// The mark is a description's signal for I/O, which a regular file never sends. Linux has no use for this one.
const MARK: c_int = libc::SIGSTKFLT;
/// The mark of [`appends`].
const COUNTED: c_int = libc::SIGPWR;

#[rustfmt::skip]
pub const CALLS: &[&CStr] = &[
    c"mmap", c"mmap64", c"sendfile", c"sendfile64", c"splice", c"copy_file_range", c"fallocate",
    c"fallocate64", c"posix_fallocate", c"posix_fallocate64", c"dprintf", c"__dprintf_chk", c"vdprintf",
    c"__vdprintf_chk", c"aio_write", c"aio_write64", c"lio_listio", c"lio_listio64",
];

fn set(file: c_int, signal: c_int) -> bool {
    // SAFETY: the call takes no memory.
    keeping_errno(|| unsafe { syscall(libc::SYS_fcntl, file, F_SETSIG, signal) == 0 })
}

/// Has a file that was just opened saved before its first write, or else now.
pub fn defer(file: c_int) {
    keeping_errno(|| file_log::hint(Hint::Opened, (file, c"".as_ptr())));
    if !set(file, MARK) {
        file_log::is_saved_through(file);
    }
}

/// Has the writes to a file that was just opened to append counted.
pub fn count_writes(file: c_int) {
    if !set(file, COUNTED) {
        keeping_errno(|| appends::count(file, None));
    }
}

/// Call it before a write through this descriptor. If it is false, `errno` is set, and the write must fail.
#[inline]
pub fn may_write(file: c_int) -> bool {
    may_add(file, || None)
}

/// Likewise, for one whose length may be known.
#[inline]
pub fn may_add(file: c_int, bytes: impl FnOnce() -> Option<usize>) -> bool {
    if !file_log::is_kept() {
        return true;
    }
    // SAFETY: the call takes no memory.
    let mark = keeping_errno(|| unsafe { syscall(libc::SYS_fcntl, file, F_GETSIG) }) as c_int;
    if mark == COUNTED
        && attempt::may_write(file)
        && !keeping_errno(|| appends::count(file, bytes()))
    {
        set(file, 0);
    }
    if mark != MARK {
        return attempt::may_write(file);
    }
    let is_saved = file_log::is_saved_through(file);
    if is_saved {
        set(file, 0);
    }
    is_saved
}

interpose! {
    ["sendfile", "sendfile64"] next(to: c_int, b: usize, c: usize, d: usize) -> isize {
        if may_write(to) { next(to, b, c, d) } else { -1 }
    }
    ["splice", "copy_file_range"]
    next(a: usize, b: usize, to: c_int, d: usize, e: usize, f: usize) -> isize {
        if may_write(to) { next(a, b, to, d, e, f) } else { -1 }
    }
    ["fallocate", "fallocate64", "vdprintf", "__vdprintf_chk"]
    next(to: c_int, b: usize, c: usize, d: usize) -> c_int {
        if may_write(to) { next(to, b, c, d) } else { -1 }
    }
    ["posix_fallocate", "posix_fallocate64"] next(to: c_int, b: usize, c: usize) -> c_int {
        if may_write(to) { next(to, b, c) } else { *libc::__errno_location() }
    }
}

type Map = unsafe extern "C" fn(usize, usize, c_int, c_int, c_int, libc::off_t) -> *mut c_void;

/// An allocator may call `mmap` from within `dlsym`, so the wrapper never looks this up itself.
static NEXT_MMAP: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
static NEXT_DPRINTF: [Next; 2] = [Next::new("dprintf\0"), Next::new("__dprintf_chk\0")];

#[used]
#[unsafe(link_section = ".init_array")]
static FIND_EARLY: extern "C" fn() = {
    extern "C" fn find() {
        NEXT_MMAP.store(Next::new("mmap\0").address(), Relaxed);
        NEXT_DPRINTF.iter().for_each(|it| _ = it.address());
    }
    find
};

fn may_map(file: c_int) -> bool {
    // SAFETY: the call takes no memory.
    let writes = || unsafe { syscall(libc::SYS_fcntl, file, libc::F_GETFL) } as c_int & libc::O_ACCMODE == libc::O_RDWR;
    if !file_log::is_kept() || !keeping_errno(writes) {
        return true;
    }
    let (change, own) =
        (Change { maps: true, ..FileUse::Write.into() }, c"".as_ptr().expose_provenance());
    may_write(file) && file_log::undoable(change, file as usize, own, || 0) == 0
}

macro_rules! mapping {
    ($($name:ident),+) => {$(
        /// Stores make no call, and `mprotect` can allow them later. So any shared mapping counts as a write.
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(
            at: usize, len: usize, rights: c_int, flags: c_int, file: c_int, offset: libc::off_t,
        ) -> *mut c_void {
            if flags & libc::MAP_SHARED != 0 && file >= 0 && !may_map(file) {
                return libc::MAP_FAILED;
            }
            // SAFETY: the program's call, passed on to a function of this type or to the kernel.
            unsafe {
                match std::mem::transmute::<*mut c_void, Option<Map>>(NEXT_MMAP.load(Relaxed)) {
                    Some(next) => next(at, len, rights, flags, file, offset),
                    None => syscall(libc::SYS_mmap, at, len, rights, flags, file, offset) as _,
                }
            }
        }
    )+};
}
mapping!(mmap, mmap64);

/// Gives the function to go on to.
extern "C" fn before_dprintf<const NTH: usize>(file: c_int) -> *mut c_void {
    extern "C" fn fail() -> c_int {
        -1
    }
    if may_write(file) { NEXT_DPRINTF[NTH].address() } else { fail as *mut c_void }
}

macro_rules! printing {
    ($($name:ident $nth:literal),+) => {$(
        /// It is variadic, so this keeps every register that may hold an argument, and jumps on.
        #[unsafe(naked)]
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name() {
            #[cfg(target_arch = "x86_64")]
            std::arch::naked_asm!(
                "endbr64; push rdi; push rsi; push rdx; push rcx; push r8; push r9; push rax; sub rsp, 128",
                ".irp n,0,1,2,3,4,5,6,7", "movups [rsp + 16 * \\n], xmm\\n", ".endr",
                "call {before}; mov r11, rax",
                ".irp n,0,1,2,3,4,5,6,7", "movups xmm\\n, [rsp + 16 * \\n]", ".endr",
                "add rsp, 128; pop rax; pop r9; pop r8; pop rcx; pop rdx; pop rsi; pop rdi; jmp r11",
                before = sym before_dprintf::<$nth>,
            );
            #[cfg(target_arch = "aarch64")]
            std::arch::naked_asm!(
                "stp x29, x30, [sp, -208]!",
                ".irp n,0,1,2,3,4,5,6,7", "str x\\n, [sp, 16 + 8 * \\n]", "str q\\n, [sp, 80 + 16 * \\n]", ".endr",
                "bl {before}",
                "mov x16, x0",
                ".irp n,0,1,2,3,4,5,6,7", "ldr x\\n, [sp, 16 + 8 * \\n]", "ldr q\\n, [sp, 80 + 16 * \\n]", ".endr",
                "ldp x29, x30, [sp], 208",
                "br x16",
                before = sym before_dprintf::<$nth>,
            );
        }
    )+};
}
printing!(dprintf 0, __dprintf_chk 1);
