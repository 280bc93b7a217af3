//! Makes a process fail that would exit with success although it left a step uncommitted, did
//! not resume its job, or could not record its end.

use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::{Once, OnceLock};

/// The process that has such a step, or zero. A forked child has none.
static PROCESS: AtomicU32 = AtomicU32::new(0);
static STEP: AtomicU64 = AtomicU64::new(0);
/// The process that has been restarted and has yet to resume its job, or zero.
static BEHIND: AtomicU32 = AtomicU32::new(0);

/// What must be done at a successful exit, and by which process.
static LAST_DUTY: OnceLock<(u32, Duty)> = OnceLock::new();

type Duty = Box<dyn Fn() -> saltpan_client::Result<()> + Send + Sync>;

unsafe extern "C" {
    /// Unlike `atexit`, it tells the handler the status.
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

fn register() {
    static REGISTER: Once = Once::new();
    // SAFETY: the handler ignores its argument, and the library is never unloaded.
    REGISTER.call_once(|| _ = unsafe { on_exit(check, std::ptr::null_mut()) });
}

pub(crate) fn set_behind(is_behind: bool) {
    register();
    BEHIND.store(if is_behind { std::process::id() } else { 0 }, Ordering::SeqCst);
}

pub(crate) fn set_uncommitted(step: Option<u64>) {
    register();
    STEP.store(step.unwrap_or(0), Ordering::SeqCst);
    PROCESS.store(step.map_or(0, |_| std::process::id()), Ordering::SeqCst);
}

/// Has a process that uses steps do this before it exits with success.
pub(crate) fn set_last_duty(duty: Duty) {
    register();
    LAST_DUTY.get_or_init(|| (std::process::id(), duty));
}

pub(crate) fn abandoned(step: u64) -> String {
    format!(
        "step {step} was aborted, because the program left its loop; to end a loop early, call \
         `finish`"
    )
}

/// What was printed in a committed step must not be lost if the rank is killed later.
pub(crate) fn flush_output() {
    unsafe extern "C" {
        static stdout: *mut libc::FILE;
    }
    // SAFETY: the C library keeps this stream valid, even after it has been closed.
    unsafe { libc::fflush(stdout) };
}

extern "C" fn check(status: c_int, _: *mut c_void) {
    if status == 0
        && let Some(problem) = conclude()
    {
        eprintln!("saltpan: {problem}");
        // SAFETY: glibc lets a handler call `exit`. The other handlers still run, and the last
        // status counts.
        unsafe { libc::exit(1) };
    }
}

/// Why the process must fail after all, if it must.
fn conclude() -> Option<String> {
    if PROCESS.load(Ordering::SeqCst) == std::process::id() {
        return Some(abandoned(STEP.load(Ordering::SeqCst)));
    }
    if BEHIND.load(Ordering::SeqCst) == std::process::id() {
        let problem = "NotRepeatable: the program has ignored that error, or has ended after a restart \
                       without resuming its job's loop; it must enter the same loops each time";
        return Some(problem.into());
    }
    let (_, duty) = LAST_DUTY.get().filter(|(process, _)| *process == std::process::id())?;
    // The exiting thread has lost its thread-local variables already.
    let problem = match std::thread::Builder::new().spawn(duty).map(|thread| thread.join()) {
        Ok(Ok(result)) => result.err()?.to_string(),
        _ => "its thread failed".into(),
    };
    Some(format!("every step is committed, but the job's end could not be recorded: {problem}"))
}
