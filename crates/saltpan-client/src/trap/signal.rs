//! Faults through a SIGSEGV handler, for machines that forbid userfaultfd.
//!
//! The handler does only what is safe in one: it adds its address to a list and sleeps on a
//! futex. Faults that are not a view's go on to the program's own handler.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicPtr, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use rustix::io::{Errno, Result};
use rustix::thread::futex;

use super::{Fault, Waker, signal_masks};
use crate::interposer;
use crate::per_process;

// The states of a report. It is free unless its thread is asleep.
const ASLEEP: u32 = 1;
const RESUMED: u32 = 2;
const DISOWNED: u32 = 3;
const STATES: u32 = 4;
/// With more faults under way, a thread waits and tries again.
const MAX_REPORTS: usize = 1024;

unsafe extern "C" {
    /// The C library's `sigaction`, under a name that the preloaded library does not wrap.
    fn __sigaction(signal: c_int, new: *const libc::sigaction, old: *mut libc::sigaction) -> c_int;
}

/// A fault. It is not on its thread's stack, since another signal's handler may jump out of the wait.
struct Report {
    /// Its thread sleeps on this. It counts up, and the remainder by [`STATES`] is the state.
    turn: AtomicU32,
    address: AtomicUsize,
    thread: AtomicU32,
    earlier: AtomicPtr<Report>,
}

impl Report {
    /// Takes it if it is free, and returns its turn. If the last thread has yet to see its verdict,
    /// that one tries its access again.
    fn claim(&self) -> Option<u32> {
        let next = |turn: u32| (turn - turn % STATES).wrapping_add(STATES + ASLEEP);
        let take = |turn| (turn % STATES != ASLEEP).then(|| next(turn));
        self.turn.fetch_update(Ordering::SeqCst, Ordering::SeqCst, take).ok().map(next)
    }

    fn answer(&self, verdict: u32) {
        self.turn.fetch_add(verdict - ASLEEP, Ordering::SeqCst);
        let _ = futex::wake(&self.turn, futex::Flags::PRIVATE, i32::MAX as u32);
    }
}

// SAFETY: a zeroed report is a free one.
static ALL_REPORTS: [Report; MAX_REPORTS] = unsafe { std::mem::zeroed() };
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
        ALL_REPORTS.iter().for_each(|report| report.turn.store(0, Ordering::SeqCst));
        GENERATION.store(per_process::generation(), Ordering::SeqCst);
        interposer::keep_fault_handler();
        Self.come_first()?;
        signal_masks::unblock_faults_in_other_threads();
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
        // SAFETY: reports are static.
        while let Some(report) = unsafe { next.as_ref() } {
            next = report.earlier.load(Ordering::SeqCst);
            caught(Fault {
                address: report.address.load(Ordering::SeqCst),
                thread: report.thread.load(Ordering::SeqCst),
                since: Instant::now(),
                waker: Waker::Signal(Sleeper(report)),
            });
        }
    }
}

/// A thread in the handler, unless it has jumped out.
pub(super) struct Sleeper(&'static Report);

impl Sleeper {
    pub(super) fn resume(self) {
        self.0.answer(RESUMED);
    }

    pub(super) fn pass_on(self) {
        self.0.answer(DISOWNED);
    }
}

extern "C" fn handle(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes a valid `siginfo_t`, and `errno` is this thread's.
    let (from_kernel, address, errno) =
        unsafe { ((*info).si_code > 0, (*info).si_addr().addr(), *libc::__errno_location()) };
    let served = from_kernel && report(address);
    // SAFETY: as above.
    unsafe { *libc::__errno_location() = errno };
    if !served {
        pass_on(signal, info, context);
    }
}

/// Waits for the verdict on a fault, and says whether the access is to be tried again.
fn report(address: usize) -> bool {
    if GENERATION.load(Ordering::SeqCst) != per_process::generation() {
        return false;
    }
    let thread = rustix::thread::gettid().as_raw_nonzero().get().unsigned_abs();
    let (before, from_own) = ALL_REPORTS.split_at(thread as usize % MAX_REPORTS);
    let Some((report, turn)) = from_own.iter().chain(before).find_map(|it| Some((it, it.claim()?)))
    else {
        let pause = futex::Timespec::try_from(Duration::from_millis(1)).unwrap_or_default();
        let _ = rustix::thread::nanosleep(&pause);
        return true;
    };
    report.address.store(address, Ordering::SeqCst);
    report.thread.store(thread, Ordering::SeqCst);
    let _ = REPORTS.fetch_update(Ordering::SeqCst, Ordering::SeqCst, |earlier| {
        report.earlier.store(earlier, Ordering::SeqCst);
        Some(std::ptr::from_ref(report).cast_mut())
    });
    REPORTED.fetch_add(1, Ordering::SeqCst);
    let _ = futex::wake(&REPORTED, futex::Flags::PRIVATE, 1);
    while report.turn.load(Ordering::SeqCst) == turn {
        let _ = futex::wait(&report.turn, futex::Flags::PRIVATE, turn, None);
    }
    report.turn.load(Ordering::SeqCst) != turn + (DISOWNED - ASLEEP)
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
