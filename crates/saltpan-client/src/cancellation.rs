//! Keeps `pthread_cancel` from ending a thread half way through this library's work.

use std::ffi::c_int;

// From pthread.h.
const CANCEL_DISABLE: c_int = 1;

unsafe extern "C" {
    fn pthread_setcancelstate(state: c_int, old: *mut c_int) -> c_int;
}

/// Leaves a cancellation for the program's next cancellation point. Even `close` is one.
pub fn uncancelled<T>(work: impl FnOnce() -> T) -> T {
    let mut state = 0;
    // SAFETY: it is this thread's own.
    unsafe { pthread_setcancelstate(CANCEL_DISABLE, &mut state) };
    let result = work();
    // SAFETY: this puts it back.
    unsafe { pthread_setcancelstate(state, &mut state) };
    result
}
