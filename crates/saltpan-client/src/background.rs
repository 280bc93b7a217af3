//! The library's own threads, which have no caller to return an error to.

use std::panic::{self, AssertUnwindSafe};

use crate::{Result, system_error};

/// Starts a background thread. It takes none of the program's signals, whose handlers might touch
/// a view.
pub(crate) fn spawn(name: &str, body: impl FnOnce() + Send + 'static) -> Result<()> {
    // SAFETY: a zeroed signal set is valid, and the calls only change this thread's mask.
    let before = unsafe {
        let (mut all, mut before) = (std::mem::zeroed(), std::mem::zeroed());
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_SETMASK, &all, &mut before);
        before
    };
    let spawned = std::thread::Builder::new().name(name.into()).spawn(|| {
        // The program's threads would wait for this one for ever.
        if panic::catch_unwind(AssertUnwindSafe(body)).is_err() {
            die("a background thread failed; please report this bug");
        }
    });
    // SAFETY: this puts back the mask that the thread had.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &before, std::ptr::null_mut()) };
    spawned.map(drop).map_err(|error| system_error("start a thread", error))
}

/// Prints an error. It avoids the lock on `stderr`, which a thread that is stopped in a fault may
/// hold.
pub(crate) fn complain(problem: &str) {
    let line = format!("saltpan: {problem}\n");
    // SAFETY: the line is this long.
    unsafe { libc::write(libc::STDERR_FILENO, line.as_ptr().cast(), line.len()) };
}

/// Ends the program with SIGBUS: the last resort when a view could no longer be trusted.
pub(crate) fn die(problem: &str) -> ! {
    complain(problem);
    // SAFETY: a zeroed signal set is valid, and the process ends here.
    unsafe {
        let none = std::mem::zeroed();
        libc::signal(libc::SIGBUS, libc::SIG_DFL);
        libc::pthread_sigmask(libc::SIG_SETMASK, &none, std::ptr::null_mut());
        libc::raise(libc::SIGBUS);
    }
    std::process::abort()
}
