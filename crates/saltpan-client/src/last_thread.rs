//! Ends a program whose `main` has called `pthread_exit`, once its last thread has ended.
//!
//! The C library would do that, but it counts the library's threads too, and some of those never end.

use std::ffi::c_void;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use crate::lock;
use crate::per_process::PerProcess;

const LOOK_EVERY: Duration = Duration::from_millis(50);
const LOOK_AT_MAIN_EVERY: Duration = Duration::from_millis(500);

/// How many threads the library has, at least.
fn own_threads() -> &'static Mutex<usize> {
    static OF_PROCESS: PerProcess<Mutex<usize>> = PerProcess::new();
    OF_PROCESS.get(|_| true, Mutex::default)
}

/// Runs the body of a library thread.
pub(crate) fn counted(body: impl FnOnce()) {
    *lock(own_threads()) += 1;
    body();
    *lock(own_threads()) -= 1;
}

/// Has the main thread's `pthread_exit` noticed. Only that thread can give its own key a value, so if another
/// comes here first, a thread looks now and then. Returning from `main` runs no key's destructor.
///
/// `spawn_looker` must start a library thread that calls [`await_last_thread`], and then [`exit`].
pub(crate) fn watch_main(spawn_looker: fn()) {
    extern "C" fn at_pthread_exit(_: *mut c_void) {
        start_looking();
    }
    watch().spawn_looker.get_or_init(|| spawn_looker);
    let has_key = &watch().has_key;
    if rustix::thread::gettid() != rustix::process::getpid() {
        if !has_key.load(SeqCst) {
            start_looking();
        }
    } else if !has_key.swap(true, SeqCst) {
        // SAFETY: the key is a new one, and its value is never used.
        unsafe {
            let mut key = 0;
            if libc::pthread_key_create(&mut key, Some(at_pthread_exit)) == 0 {
                libc::pthread_setspecific(key, std::ptr::dangling());
            }
        }
    }
}

#[derive(Default)]
struct Watch {
    has_key: AtomicBool,
    is_looking: AtomicBool,
    spawn_looker: OnceLock<fn()>,
}

fn watch() -> &'static Watch {
    static OF_PROCESS: PerProcess<Watch> = PerProcess::new();
    OF_PROCESS.get(|_| true, Watch::default)
}

fn start_looking() {
    if let Some(spawn_looker) = watch().spawn_looker.get()
        && !watch().is_looking.swap(true, SeqCst)
    {
        spawn_looker();
    }
}

/// Returns once only the library's threads are left.
pub(crate) fn await_last_thread() {
    loop {
        match threads_after_main() {
            Some(0) => break,
            Some(_) => std::thread::sleep(LOOK_EVERY),
            None => std::thread::sleep(LOOK_AT_MAIN_EVERY),
        }
    }
}

/// Ends the process, as the C library would have.
pub(crate) fn exit() {
    // SAFETY: a zeroed signal set is empty, and no thread of the program's is left to call `exit` too.
    unsafe {
        libc::pthread_sigmask(libc::SIG_SETMASK, &std::mem::zeroed(), std::ptr::null_mut());
        libc::exit(0)
    }
}

/// How many threads the program has at most, once its main one has ended.
fn threads_after_main() -> Option<usize> {
    let own = lock(own_threads());
    let stat = std::fs::read("/proc/self/stat").ok()?;
    let after_name = stat.rsplit(|&byte| byte == b')').next()?;
    let fields = Vec::from_iter(str::from_utf8(after_name).ok()?.split_whitespace());
    // The main thread is counted until the process ends.
    let (state, threads) = (*fields.first()?, fields.get(17)?.parse::<usize>().ok()?);
    threads.checked_sub(*own + 1).filter(|_| state == "Z")
}
