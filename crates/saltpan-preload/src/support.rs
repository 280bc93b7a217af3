//! Locking, `errno`, and stopping the program.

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

/// Ends the program, when going on would give it wrong bytes.
pub fn die(problem: &str) -> ! {
    for part in ["saltpan: ", problem, "\n"] {
        // SAFETY: the text is this long.
        unsafe { libc::syscall(libc::SYS_write, libc::STDERR_FILENO, part.as_ptr(), part.len()) };
    }
    std::process::abort()
}
