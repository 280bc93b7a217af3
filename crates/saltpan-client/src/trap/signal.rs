//! Faults through a SIGSEGV handler, for machines that forbid userfaultfd.
//!
//! The handler does only what is safe in one: it adds its address to a list and sleeps on a
//! futex. Faults that are not a view's go on to the program's own handler.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicPtr, AtomicU32, AtomicU64, Ordering};
use std::time::Instant;

use rustix::io::{Errno, Result};
use rustix::thread::futex;

use super::{Fault, Waker};
use crate::{fork, interposer};

const ASLEEP: u32 = 0;
const RESUME: u32 = 1;
const DISOWN: u32 = 2;

unsafe extern "C" {
    /// The C library's `sigaction`, under a name that the preloaded library does not wrap.
    fn __sigaction(signal: c_int, new: *const libc::sigaction, old: *mut libc::sigaction) -> c_int;
}

/// A fault, on the stack of the thread that waits in the handler.
struct Report {
    address: usize,
    thread: u32,
    verdict: AtomicU32,
    earlier: AtomicPtr<Report>,
}

/// The newest report that the listener has not taken.
static REPORTS: AtomicPtr<Report> = AtomicPtr::new(std::ptr::null_mut());
/// How many there have been. The listener sleeps on this.
static REPORTED: AtomicU32 = AtomicU32::new(0);
/// The process that `REPORTS` is good for.
static GENERATION: AtomicU64 = AtomicU64::new(u64::MAX);
/// The handler that was there before the first view.
static PREVIOUS: OnceLock<libc::sigaction> = OnceLock::new();
/// The last that has taken this one's place since, if any. It is leaked.
static LATER: AtomicPtr<libc::sigaction> = AtomicPtr::new(std::ptr::null_mut());

thread_local! {
    /// [`LATER`] is running. It may pass the signal back to the handler that it found: this one.
    static IN_LATER: Cell<bool> = const { Cell::new(false) };
}

pub(super) struct Signals;

impl Signals {
    pub(super) fn install() -> Result<Self> {
        REPORTS.store(std::ptr::null_mut(), Ordering::SeqCst);
        GENERATION.store(fork::generation(), Ordering::SeqCst);
        interposer::keep_fault_handler();
        Self.come_first()?;
        Ok(Self)
    }

    /// Puts the handler in front of whichever the program has installed past the preloaded
    /// library, and lets this thread take the signal.
    pub(super) fn come_first(&self) -> Result<()> {
        let ours = handle as *const () as usize;
        // SAFETY: a zeroed `sigaction` is valid, and `handle` is safe in a signal handler.
        unsafe {
            let mut faults = std::mem::zeroed();
            libc::sigaddset(&mut faults, libc::SIGSEGV);
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &faults, std::ptr::null_mut());
            let mut action: libc::sigaction = std::mem::zeroed();
            __sigaction(libc::SIGSEGV, std::ptr::null(), &mut action);
            if action.sa_sigaction == ours {
                return Ok(());
            }
            if PREVIOUS.set(action).is_err() {
                LATER.store(Box::into_raw(Box::new(action)), Ordering::SeqCst);
            }
            action.sa_sigaction = ours;
            // Another signal's handler may interrupt this one, and touch a view in its turn.
            action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_NODEFER;
            libc::sigemptyset(&mut action.sa_mask);
            match __sigaction(libc::SIGSEGV, &action, std::ptr::null_mut()) {
                0 => Ok(()),
                _ => Err(Errno::INVAL),
            }
        }
    }

    /// Waits for some faults.
    pub(super) fn listen(&self, mut caught: impl FnMut(Fault)) {
        let reported = REPORTED.load(Ordering::SeqCst);
        let mut next = REPORTS.swap(std::ptr::null_mut(), Ordering::SeqCst);
        if next.is_null() {
            let _ = futex::wait(&REPORTED, futex::Flags::PRIVATE, reported, None);
        }
        // SAFETY: a report stays until it has its verdict, and is not looked at after `caught`.
        while let Some(Report { address, thread, verdict, earlier }) = unsafe { next.as_ref() } {
            next = earlier.load(Ordering::SeqCst);
            let waker = Waker::Signal(Sleeper(std::ptr::from_ref(verdict).expose_provenance()));
            caught(Fault { address: *address, thread: *thread, since: Instant::now(), waker });
        }
    }
}

/// The address of the word that a thread in the handler sleeps on.
pub(super) struct Sleeper(usize);

impl Sleeper {
    pub(super) fn resume(self) {
        self.wake(RESUME);
    }

    pub(super) fn pass_on(self) {
        self.wake(DISOWN);
    }

    fn wake(self, verdict: u32) {
        let word = std::ptr::with_exposed_provenance::<AtomicU32>(self.0);
        // SAFETY: the word is on the sleeper's stack until this store, provided that no other
        // signal's handler jumps out of the fault. After it, the address is only a key.
        unsafe {
            (*word).store(verdict, Ordering::Release);
            libc::syscall(libc::SYS_futex, word, libc::FUTEX_WAKE | libc::FUTEX_PRIVATE_FLAG, 1);
        }
    }
}

extern "C" fn handle(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes a valid `siginfo_t`, and `errno` is this thread's.
    let (from_kernel, address, errno) =
        unsafe { ((*info).si_code > 0, (*info).si_addr().addr(), *libc::__errno_location()) };
    let served = from_kernel && report(address) == RESUME;
    // SAFETY: as above.
    unsafe { *libc::__errno_location() = errno };
    if !served {
        pass_on(signal, info, context);
    }
}

fn report(address: usize) -> u32 {
    if GENERATION.load(Ordering::SeqCst) != fork::generation() {
        return DISOWN;
    }
    let thread = rustix::thread::gettid().as_raw_nonzero().get().unsigned_abs();
    let report = Report { address, thread, verdict: ASLEEP.into(), earlier: AtomicPtr::default() };
    let _ = REPORTS.fetch_update(Ordering::SeqCst, Ordering::SeqCst, |earlier| {
        report.earlier.store(earlier, Ordering::SeqCst);
        Some((&raw const report).cast_mut())
    });
    REPORTED.fetch_add(1, Ordering::SeqCst);
    let _ = futex::wake(&REPORTED, futex::Flags::PRIVATE, 1);
    let verdict = &report.verdict;
    while verdict.load(Ordering::Acquire) == ASLEEP {
        let _ = futex::wait(verdict, futex::Flags::PRIVATE, ASLEEP, None);
    }
    verdict.load(Ordering::Acquire)
}

fn pass_on(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: it is null or leaked.
    match unsafe { LATER.load(Ordering::SeqCst).as_ref() } {
        Some(later) if !IN_LATER.replace(true) => {
            run(Some(later), signal, info, context);
            IN_LATER.set(false);
        }
        _ => run(PREVIOUS.get(), signal, info, context),
    }
}

fn run(
    action: Option<&libc::sigaction>,
    signal: c_int,
    info: *mut libc::siginfo_t,
    context: *mut c_void,
) {
    type Plain = extern "C" fn(c_int);
    type Informed = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);
    let is_function =
        |action: &&libc::sigaction| ![libc::SIG_DFL, libc::SIG_IGN].contains(&action.sa_sigaction);
    // SAFETY: a handler that is a function has the type that its flags say.
    unsafe {
        match action.filter(is_function) {
            Some(action) if action.sa_flags & libc::SA_SIGINFO != 0 => {
                std::mem::transmute::<usize, Informed>(action.sa_sigaction)(signal, info, context);
            }
            Some(action) => std::mem::transmute::<usize, Plain>(action.sa_sigaction)(signal),
            None => {
                __sigaction(signal, &std::mem::zeroed(), std::ptr::null_mut());
                libc::raise(signal);
            }
        }
    }
}
