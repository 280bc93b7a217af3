//! Keeps a linked program's threads from blocking SIGSEGV, by which faults come where userfaultfd is
//! forbidden.
//!
//! The preloaded library does that too. But without `saltpan exec` it comes only when the program
//! connects, and nothing can change the masks that other threads have by then.

use std::ffi::{c_int, c_void};
use std::ptr::{null, null_mut};
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

use libc::sigset_t;

type SetMask = unsafe extern "C-unwind" fn(c_int, *const sigset_t, *mut sigset_t) -> c_int;

/// The C library's `pthread_sigmask`. Null before this library starts, and in a static program.
static NEXT: AtomicPtr<c_void> = AtomicPtr::new(null_mut());

#[used]
#[unsafe(link_section = ".init_array")]
static FIND_EARLY: extern "C" fn() = find;

extern "C" fn find() {
    // SAFETY: looking a name up has no other effect.
    NEXT.store(unsafe { libc::dlsym(libc::RTLD_NEXT, c"pthread_sigmask".as_ptr()) }, Relaxed);
}

/// The system call alone. The C library's own signals are never in a set that its functions made.
unsafe extern "C-unwind" fn set_directly(
    how: c_int,
    new: *const sigset_t,
    old: *mut sigset_t,
) -> c_int {
    // SAFETY: the kernel's masks are the first word of a set, and `errno` is this thread's.
    unsafe {
        let result = libc::syscall(libc::SYS_rt_sigprocmask, how, new, old, size_of::<u64>());
        if result == 0 { 0 } else { *libc::__errno_location() }
    }
}

unsafe fn set_mask(how: c_int, new: *const sigset_t, old: *mut sigset_t) -> c_int {
    // SAFETY: the function has this type, and the caller has promised it valid sets, or none.
    unsafe {
        let next = std::mem::transmute::<*mut c_void, Option<SetMask>>(NEXT.load(Relaxed));
        let mut new = new.as_ref().copied();
        if let Some(new) = new.as_mut().filter(|_| how != libc::SIG_UNBLOCK) {
            libc::sigdelset(new, libc::SIGSEGV);
        }
        next.unwrap_or(set_directly)(how, new.as_ref().map_or(null(), std::ptr::from_ref), old)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn pthread_sigmask(
    how: c_int,
    new: *const sigset_t,
    old: *mut sigset_t,
) -> c_int {
    // SAFETY: the program's call, passed on.
    unsafe { set_mask(how, new, old) }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn sigprocmask(
    how: c_int,
    new: *const sigset_t,
    old: *mut sigset_t,
) -> c_int {
    // SAFETY: the program's call, passed on, and `errno` is this thread's.
    unsafe {
        let error = set_mask(how, new, old);
        if error != 0 {
            *libc::__errno_location() = error;
        }
        -c_int::from(error != 0)
    }
}
