//! Locking, `errno`, cancellation, sockets' options, and stopping the program.

use std::ffi::c_int;
use std::sync::{Mutex, MutexGuard, PoisonError};

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn keeping_errno<T>(work: impl FnOnce() -> T) -> T {
    // SAFETY: it is this thread's own.
    unsafe {
        let (errno, result) = (*libc::__errno_location(), work());
        *libc::__errno_location() = errno;
        result
    }
}

// From pthread.h.
const CANCEL_DISABLE: c_int = 1;

unsafe extern "C-unwind" {
    fn pthread_setcancelstate(state: c_int, old: *mut c_int) -> c_int;
    /// Ends the thread, if it has been cancelled.
    pub safe fn pthread_testcancel();
}

/// Puts off the thread's cancellation. One that met a function of the `libc` crate, which is declared
/// never to unwind, could abort the program.
pub fn uncancelled<T>(work: impl FnOnce() -> T) -> T {
    let mut state = 0;
    // SAFETY: it is this thread's own, and is put back.
    unsafe {
        pthread_setcancelstate(CANCEL_DISABLE, &mut state);
        let result = work();
        pthread_setcancelstate(state, &mut state);
        result
    }
}

/// An option that is one `int`. `None` if it is no socket.
pub fn socket_option(file: c_int, name: c_int) -> Option<c_int> {
    let (mut value, mut len): (c_int, _) = (0, size_of::<c_int>() as libc::socklen_t);
    let out = (&raw mut value).cast();
    // SAFETY: there is room for that much.
    let ask = || unsafe { libc::getsockopt(file, libc::SOL_SOCKET, name, out, &mut len) };
    (keeping_errno(ask) == 0).then_some(value)
}

/// Prints a line. Signal handlers may call this.
pub fn warn(problem: &str) {
    for part in ["saltpan: ", problem, "\n"] {
        // SAFETY: the text is this long.
        unsafe { libc::syscall(libc::SYS_write, libc::STDERR_FILENO, part.as_ptr(), part.len()) };
    }
}

/// Ends the program, when going on would give it wrong bytes.
pub fn die(problem: &str) -> ! {
    warn(problem);
    std::process::abort()
}
