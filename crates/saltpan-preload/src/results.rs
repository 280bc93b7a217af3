//! Calls that fill in a small result, such as `stat`, and others that only some versions of glibc have.
//!
//! A result that is due in a span is taken on the stack, and copied from there if the call succeeds.
//! Arguments and results are passed on as machine words, as in `paths`.

use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use libc::{AT_FDCWD, AT_SYMLINK_NOFOLLOW, SYS_fstat, SYS_mknodat, SYS_newfstatat};

use crate::file_log::looking;
use crate::next::{Next, interpose};
use crate::paths::{HERE, moving, reachable};
use crate::spans;

/// No link's target is longer.
const MAX_RESULT_BYTES: usize = libc::PATH_MAX as usize;
// From linux/stat.h.
const STATX_BYTES: usize = 256;

/// Makes a call with room for `len` bytes that the kernel can reach. From its result and that room,
/// `filled` says how many are to be kept.
///
/// # Safety
/// So many must be writable at `to`, if that lies in a span.
#[inline]
unsafe fn fill(
    to: usize,
    len: usize,
    call: impl FnOnce(usize, usize) -> usize,
    filled: impl FnOnce(usize, &[u8]) -> usize,
) -> usize {
    match spans::hold_buffer(to as *const c_void, len) {
        // SAFETY: the caller's promise.
        true => unsafe { through_stack(to as *mut u8, len, call, filled) },
        false => call(to, len),
    }
}

/// Not inlined, so that other calls need no room on a small stack.
#[cold]
#[inline(never)]
unsafe fn through_stack(
    to: *mut u8,
    len: usize,
    call: impl FnOnce(usize, usize) -> usize,
    filled: impl FnOnce(usize, &[u8]) -> usize,
) -> usize {
    #[repr(align(16))]
    struct Room([u8; MAX_RESULT_BYTES]);
    let mut room = Room([0; _]);
    let room = &mut room.0[..len.min(MAX_RESULT_BYTES)];
    let result = call(room.as_mut_ptr().expose_provenance(), room.len());
    // SAFETY: the caller's promise.
    unsafe { to.copy_from(room.as_ptr(), filled(result, room).min(room.len())) };
    result
}

/// Like [`fill`], for a call that fills a whole `T` if it returns zero.
unsafe fn fill_one<T>(to: usize, call: impl FnOnce(usize) -> usize) -> usize {
    let filled = |result, room: &[u8]| if result as c_int == 0 { room.len() } else { 0 };
    // SAFETY: the caller's promise.
    unsafe { fill(to, size_of::<T>(), |to, _| call(to), filled) }
}

/// Likewise for a call that takes a path too.
unsafe fn describe<T>(path: usize, to: usize, call: impl FnOnce(usize, usize) -> usize) -> usize {
    // SAFETY: the caller's promise.
    unsafe { reachable(path, |path| fill_one::<T>(to, |to| call(path, to))) }
}

/// Likewise for one that shows whether a file exists, which a job's rank must hear of.
unsafe fn look<T>(
    dir: usize,
    path: usize,
    to: usize,
    call: impl FnOnce(usize, usize) -> usize,
) -> usize {
    // SAFETY: the caller's promise.
    unsafe { describe::<T>(path, to, |path, to| looking(dir, path, call(path, to))) }
}

/// For a call that returns its length, or -1.
fn returned(result: usize, _: &[u8]) -> usize {
    (result as isize).max(0) as usize
}

/// For `getcwd`.
fn up_to_zero(result: usize, room: &[u8]) -> usize {
    room.iter().position(|&byte| byte == 0).filter(|_| result != 0).map_or(0, |at| at + 1)
}

/// A function that is looked for only once, even if there is none.
struct Optional {
    next: Next,
    is_missing: AtomicBool,
}

impl Optional {
    const fn new(name: &'static str) -> Self {
        Self { next: Next::new(name), is_missing: AtomicBool::new(false) }
    }

    /// Null if there is none.
    fn address(&self) -> *mut c_void {
        if self.is_missing.load(Relaxed) {
            return std::ptr::null_mut();
        }
        let address = self.next.address();
        if address.is_null() {
            self.is_missing.store(true, Relaxed);
            // SAFETY: this only clears an error that the program would take for its own.
            unsafe { libc::dlerror() };
        }
        address
    }
}

/// Like `interpose`, for functions that the C library may lack, or hide from `dlsym`. `$next` is then
/// the system call that follows `or`.
macro_rules! interpose_or_call {
    ($([$($name:literal),+] $next:ident $arguments:tt or $call:tt $body:block)+) => {
        $($(interpose_or_call!(@one $name $next $arguments $call $body);)+)+
    };
    (@one $name:literal $next:ident ($($argument:ident),*) ($($word:expr),+) $body:block) => {
        const _: () = {
            static NEXT: Optional = Optional::new(concat!($name, "\0"));

            #[unsafe(export_name = $name)]
            unsafe extern "C-unwind" fn wrapper($($argument: usize),*) -> usize {
                // SAFETY: the function and the system call take these words, and the caller has made
                // the promises that they ask for.
                unsafe {
                    let address = NEXT.address();
                    let function: Option<unsafe extern "C-unwind" fn($($argument: usize),*) -> usize> =
                        std::mem::transmute(address);
                    let $next = |$($argument: usize),*| match function {
                        Some(function) => function($($argument),*),
                        None => libc::syscall($($word as libc::c_long),+) as usize,
                    };
                    $body
                }
            }

            #[used]
            #[unsafe(link_section = ".init_array")]
            static FIND_EARLY: extern "C" fn() = {
                extern "C" fn find() {
                    NEXT.address();
                }
                find
            };
        };
    };
}

// On x86-64 and AArch64, every version of `struct stat` is the kernel's.
interpose_or_call! {
    ["stat", "stat64"] next(path, to) or (SYS_newfstatat, AT_FDCWD, path, to, 0) {
        look::<libc::stat>(HERE, path, to, next)
    }
    ["lstat", "lstat64"] next(path, to) or (SYS_newfstatat, AT_FDCWD, path, to, AT_SYMLINK_NOFOLLOW) {
        look::<libc::stat>(HERE, path, to, next)
    }
    ["fstat", "fstat64"] next(file, to) or (SYS_fstat, file, to) {
        fill_one::<libc::stat>(to, |to| next(file, to))
    }
    ["fstatat", "fstatat64"] next(dir, path, to, flags) or (SYS_newfstatat, dir, path, to, flags) {
        look::<libc::stat>(dir, path, to, |path, to| next(dir, path, to, flags))
    }
    ["__xstat", "__xstat64"] next(version, path, to) or (SYS_newfstatat, AT_FDCWD, path, to, 0) {
        look::<libc::stat>(HERE, path, to, |path, to| next(version, path, to))
    }
    ["__lxstat", "__lxstat64"]
    next(version, path, to) or (SYS_newfstatat, AT_FDCWD, path, to, AT_SYMLINK_NOFOLLOW) {
        look::<libc::stat>(HERE, path, to, |path, to| next(version, path, to))
    }
    ["__fxstat", "__fxstat64"] next(version, file, to) or (SYS_fstat, file, to) {
        fill_one::<libc::stat>(to, |to| next(version, file, to))
    }
    ["__fxstatat", "__fxstatat64"]
    next(version, dir, path, to, flags) or (SYS_newfstatat, dir, path, to, flags) {
        look::<libc::stat>(dir, path, to, |path, to| next(version, dir, path, to, flags))
    }
    ["statx"] next(dir, path, flags, mask, to) or (libc::SYS_statx, dir, path, flags, mask, to) {
        look::<[u8; STATX_BYTES]>(dir, path, to, |path, to| next(dir, path, flags, mask, to))
    }
    ["mknod"] next(path, mode, device) or (SYS_mknodat, AT_FDCWD, path, mode, device) {
        reachable(path, |path| next(path, mode, device))
    }
    ["mknodat"] next(dir, path, mode, device) or (SYS_mknodat, dir, path, mode, device) {
        reachable(path, |path| next(dir, path, mode, device))
    }
    ["renameat2"]
    next(old_dir, old, new_dir, new, flags) or (libc::SYS_renameat2, old_dir, old, new_dir, new, flags) {
        moving((old_dir, old), (new_dir, new), |old, new| next(old_dir, old, new_dir, new, flags))
    }
}

interpose! {
    ["statfs", "statfs64"] next(path: usize, to: usize) -> usize {
        describe::<libc::statfs>(path, to, |path, to| next(path, to))
    }
    ["fstatfs", "fstatfs64"] next(file: usize, to: usize) -> usize {
        fill_one::<libc::statfs>(to, |to| next(file, to))
    }
    ["readlink"] next(path: usize, to: usize, len: usize) -> usize {
        reachable(path, |path| fill(to, len, |to, len| next(path, to, len), returned))
    }
    ["readlinkat"] next(dir: usize, path: usize, to: usize, len: usize) -> usize {
        reachable(path, |path| fill(to, len, |to, len| next(dir, path, to, len), returned))
    }
    ["getcwd"] next(to: usize, len: usize) -> usize {
        let mut lacks_room = false;
        let ask = |room, room_len| {
            let found = next(room, room_len);
            lacks_room = found == 0 && room_len < len && *libc::__errno_location() == libc::ERANGE;
            if found == room { to } else { found }
        };
        let found = fill(to, len, ask, up_to_zero);
        // The kernel gives no longer path, so the C library puts one together itself.
        if lacks_room { next(to, len) } else { found }
    }
    // What `_FORTIFY_SOURCE` calls in place of the above.
    ["__readlink_chk"] next(path: usize, to: usize, len: usize, room: usize) -> usize {
        match len > room {
            true => next(path, to, len, room),
            false => libc::readlink(path as _, to as _, len) as usize,
        }
    }
    ["__readlinkat_chk"] next(dir: usize, path: usize, to: usize, len: usize, room: usize) -> usize {
        match len > room {
            true => next(dir, path, to, len, room),
            false => libc::readlinkat(dir as _, path as _, to as _, len) as usize,
        }
    }
    ["__getcwd_chk"] next(to: usize, len: usize, room: usize) -> usize {
        if len > room { next(to, len, room) } else { libc::getcwd(to as _, len) as usize }
    }
}
