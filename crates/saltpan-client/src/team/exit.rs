//! Makes a process fail that would exit with success although it left a step uncommitted.

use std::ffi::{c_int, c_void};
use std::sync::Once;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

/// The process that has such a step, or zero. A forked child has none.
static PROCESS: AtomicU32 = AtomicU32::new(0);
static STEP: AtomicU64 = AtomicU64::new(0);

unsafe extern "C" {
    /// Unlike `atexit`, it tells the handler the status.
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

pub(super) fn set_uncommitted(step: Option<u64>) {
    static REGISTER: Once = Once::new();
    // SAFETY: the handler ignores its argument, and the library is never unloaded.
    REGISTER.call_once(|| _ = unsafe { on_exit(check, std::ptr::null_mut()) });
    STEP.store(step.unwrap_or(0), Ordering::SeqCst);
    PROCESS.store(step.map_or(0, |_| std::process::id()), Ordering::SeqCst);
}

pub(super) fn abandoned(step: u64) -> String {
    format!(
        "step {step} was aborted, because the program left its loop; to end a loop early, call \
         `finish`"
    )
}

/// What was printed in a committed step must not be lost if the rank is killed later.
pub(super) fn flush_output() {
    unsafe extern "C" {
        static stdout: *mut libc::FILE;
    }
    // SAFETY: the C library keeps this stream valid, even after it has been closed.
    unsafe { libc::fflush(stdout) };
}

extern "C" fn check(status: c_int, _: *mut c_void) {
    if status == 0 && PROCESS.load(Ordering::SeqCst) == std::process::id() {
        eprintln!("saltpan: {}", abandoned(STEP.load(Ordering::SeqCst)));
        // SAFETY: glibc lets a handler call `exit`. The other handlers still run, and the last
        // status counts.
        unsafe { libc::exit(1) };
    }
}
