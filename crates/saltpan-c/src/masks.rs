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

/// As the C library does it: its own two signals stay unblocked, or `setuid` and `pthread_cancel` would hang.
unsafe extern "C-unwind" fn set_directly(
    how: c_int,
    new: *const sigset_t,
    old: *mut sigset_t,
) -> c_int {
    const RESERVED: u64 = 0b11 << 31;
    // SAFETY: the kernel's masks are the first word of a set, and `errno` is this thread's.
    unsafe {
        let new = new.cast::<u64>().as_ref().map(|signals| signals & !RESERVED);
        let new = new.as_ref().map_or(null(), std::ptr::from_ref);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_that_was_filled_by_hand_blocks_none_of_the_c_librarys_own_signals() {
        // SAFETY: any bits are a valid set, and only this test's thread is changed.
        let blocked = unsafe {
            let mut set = std::mem::transmute::<[u8; size_of::<sigset_t>()], sigset_t>([0xFF; _]);
            let mut before = set;
            assert_eq!(set_directly(libc::SIG_SETMASK, &set, &mut before), 0);
            assert_eq!(set_directly(libc::SIG_SETMASK, &before, &mut set), 0);
            (&raw const set).cast::<u64>().read()
        };
        let is_blocked = |signal: c_int| blocked >> (signal - 1) & 1 == 1;
        assert_eq!([31, 32, 33, 34].map(is_blocked), [true, false, false, true]);
    }
}
