//! Faults through a SIGSEGV handler, for machines that forbid userfaultfd.
//!
//! The handler does only what is safe in one: it writes its address to a pipe and sleeps on a
//! futex. Faults that are not a view's go on to the program's own handler.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI32, AtomicPtr, AtomicU32, AtomicU64, Ordering};
use std::time::Instant;

use rustix::io::{Errno, Result};
use rustix::pipe::{PipeFlags, pipe_with};
use rustix::thread::futex;

use super::{Fault, Waker};
use crate::fork::{self, PrivateFd};

const ASLEEP: u32 = 0;
const RESUME: u32 = 1;
const DISOWN: u32 = 2;

/// The address, the thread, and where its verdict goes. Short enough to be written whole.
type Report = [[u8; size_of::<usize>()]; 3];

static REPORTS: AtomicI32 = AtomicI32::new(-1);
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

pub(super) struct Signals {
    reports: PrivateFd,
    _handlers_end: PrivateFd,
}

impl Signals {
    pub(super) fn install() -> Result<Self> {
        let (reports, handlers_end) = pipe_with(PipeFlags::CLOEXEC)?;
        let (reports, handlers_end) = (PrivateFd::adopt(reports), PrivateFd::adopt(handlers_end));
        REPORTS.store(handlers_end.as_fd().as_raw_fd(), Ordering::SeqCst);
        GENERATION.store(fork::generation(), Ordering::SeqCst);
        let signals = Self { reports, _handlers_end: handlers_end };
        signals.come_first()?;
        Ok(signals)
    }

    /// Puts the handler in front of whichever the program has installed meanwhile.
    pub(super) fn come_first(&self) -> Result<()> {
        let ours = handle as *const () as usize;
        // SAFETY: a zeroed `sigaction` is valid, and `handle` is safe in a signal handler.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            libc::sigaction(libc::SIGSEGV, std::ptr::null(), &mut action);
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
            match libc::sigaction(libc::SIGSEGV, &action, std::ptr::null_mut()) {
                0 => Ok(()),
                _ => Err(Errno::INVAL),
            }
        }
    }

    /// Waits for a fault.
    pub(super) fn listen(&self, mut caught: impl FnMut(Fault)) -> Result<()> {
        let mut report = Report::default();
        if rustix::io::read(&self.reports, report.as_flattened_mut())? != size_of::<Report>() {
            return Err(Errno::PIPE);
        }
        let [address, thread, verdict] = report.map(usize::from_ne_bytes);
        let waker = Waker::Signal(Sleeper(verdict));
        caught(Fault { address, thread: thread as u32, since: Instant::now(), waker });
        Ok(())
    }
}

/// The address of the word that a thread in the handler sleeps on.
pub(super) struct Sleeper(usize);

impl Sleeper {
    pub(super) fn resume(self) {
        self.wake(RESUME);
    }

    pub(super) fn disown(self) {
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
    let verdict = AtomicU32::new(ASLEEP);
    let thread = rustix::thread::gettid().as_raw_nonzero().get() as usize;
    let report: Report =
        [address, thread, (&raw const verdict).expose_provenance()].map(usize::to_ne_bytes);
    // SAFETY: this generation's pipe is never closed.
    let pipe = unsafe { std::os::fd::BorrowedFd::borrow_raw(REPORTS.load(Ordering::SeqCst)) };
    if rustix::io::retry_on_intr(|| rustix::io::write(pipe, report.as_flattened())).is_err() {
        return DISOWN;
    }
    while verdict.load(Ordering::Acquire) == ASLEEP {
        let _ = futex::wait(&verdict, futex::Flags::PRIVATE, ASLEEP, None);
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
                libc::signal(signal, libc::SIG_DFL);
                libc::raise(signal);
            }
        }
    }
}
