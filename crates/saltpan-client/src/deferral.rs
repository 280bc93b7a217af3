//! Puts off a thread's signal handlers while it may have a lock that serving a fault needs. A handler
//! that touched a view then would wait for its own thread.

use std::cell::Cell;
use std::time::{Duration, Instant};

use crate::fork;
use crate::signals::is_handled;

/// A call that goes on lets handlers run about this often, or else between its sleeps.
const RUN_EVERY: Duration = Duration::from_millis(10);
/// These come from the thread's own instructions, and kill it if they are blocked.
const SYNCHRONOUS: [libc::c_int; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP, libc::SIGSYS];
/// Unless they have a handler, these must end a program even in a fault that is never served.
const ENDING: [libc::c_int; 3] = [libc::SIGHUP, libc::SIGINT, libc::SIGTERM];

thread_local! {
    /// The mask that the program gave this thread, and since when it is replaced.
    static DEFERRED: Cell<Option<(libc::sigset_t, Instant)>> = const { Cell::new(None) };
}

/// Runs `work` with this thread's signal handlers put off, except where it waits with no such lock.
/// It costs nothing in a process that has never had a paged view.
pub fn deferring_signals<T>(work: impl FnOnce() -> T) -> T {
    struct Resume;
    impl Drop for Resume {
        fn drop(&mut self) {
            resume();
        }
    }
    if fork::PREPARE.get().is_none() || DEFERRED.get().is_some() {
        return work();
    }
    defer();
    let _resume = Resume;
    work()
}

/// Runs some of the program's code with its own mask. The caller must have no such lock.
pub(crate) fn taking_signals<T>(work: impl FnOnce() -> T) -> T {
    let was_deferred = resume();
    let result = work();
    if was_deferred {
        defer();
    }
    result
}

/// Runs the handlers that were put off, if it is time. The caller must have no such lock.
pub(crate) fn run_due_handlers() {
    if DEFERRED.get().is_some_and(|(_, since)| since.elapsed() >= RUN_EVERY) {
        taking_signals(|| ());
    }
}

fn defer() {
    // SAFETY: a zeroed set is valid, and the calls only change this thread's mask.
    unsafe {
        let (mut blocked, mut own) = (std::mem::zeroed(), std::mem::zeroed());
        libc::sigfillset(&mut blocked);
        for signal in
            SYNCHRONOUS.into_iter().chain(ENDING.into_iter().filter(|&it| !is_handled(it)))
        {
            libc::sigdelset(&mut blocked, signal);
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, &blocked, &mut own);
        // The call may open a view whose faults come by this signal.
        libc::sigdelset(&mut own, libc::SIGSEGV);
        DEFERRED.set(Some((own, Instant::now())));
    }
}

/// Says whether they were put off.
fn resume() -> bool {
    let Some((own, _)) = DEFERRED.take() else { return false };
    // SAFETY: this puts back the mask that the thread had.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &own, std::ptr::null_mut()) };
    true
}
