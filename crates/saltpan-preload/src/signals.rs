//! Keeps SIGSEGV coming to the client, which catches faults by it where userfaultfd is forbidden.
//!
//! No thread may block it. That holds in every process, since threads are often given their masks
//! before the program connects; a fault with the signal blocked only kills. Once the client has a
//! handler, the program's own is kept here, and is run for the signals that the client passes on.

use std::cell::UnsafeCell;
use std::ffi::{CStr, c_int, c_void};
use std::ptr::{null, null_mut};
use std::sync::Once;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI32, AtomicUsize};

use libc::{SIG_DFL, SIG_IGN, SIGSEGV, sigaction, sighandler_t, siginfo_t, sigset_t};

use crate::client;
use crate::next::{self, interpose};

const WRAPPED: [&CStr; 5] =
    [c"sigaction", c"signal", c"__sysv_signal", c"sigprocmask", c"pthread_sigmask"];
/// How many changes of the action may overlap one reading of it.
const KEPT_ACTIONS: usize = 64;

unsafe extern "C" {
    /// The C library's `sigaction`, under a name that has no wrapper.
    fn __sigaction(signal: c_int, new: *const sigaction, old: *mut sigaction) -> c_int;
}

/// The program's last actions, in a ring. Handlers set and read them, so there is no lock.
struct Actions([UnsafeCell<sigaction>; KEPT_ACTIONS]);

// SAFETY: a place is written before `CURRENT` names it, and long after it last did.
unsafe impl Sync for Actions {}

// SAFETY: a zeroed action is the default one.
static ACTIONS: Actions = unsafe { std::mem::zeroed() };
static CHANGES: AtomicUsize = AtomicUsize::new(0);
static CURRENT: AtomicUsize = AtomicUsize::new(0);
/// The process whose actions they are, if any. A child of `vfork` shares the memory, but not those.
static OWNER: AtomicI32 = AtomicI32::new(0);

/// Returns the program's action, and sets another if one is given.
fn exchange(new: Option<sigaction>) -> sigaction {
    // SAFETY: see `Actions`.
    unsafe {
        let Some(new) = new else { return *ACTIONS.0[CURRENT.load(SeqCst)].get() };
        let place = (CHANGES.fetch_add(1, SeqCst) + 1) % KEPT_ACTIONS;
        *ACTIONS.0[place].get() = new;
        *ACTIONS.0[CURRENT.swap(place, SeqCst)].get()
    }
}

fn is_kept(signal: c_int) -> bool {
    signal == SIGSEGV && OWNER.load(SeqCst) == std::process::id() as i32
}

fn action(handler: sighandler_t, flags: c_int) -> sigaction {
    // SAFETY: a zeroed action is valid.
    sigaction { sa_sigaction: handler, sa_flags: flags, ..unsafe { std::mem::zeroed() } }
}

fn without_faults(mut signals: sigset_t) -> sigset_t {
    // SAFETY: it is a valid set.
    unsafe { libc::sigdelset(&mut signals, SIGSEGV) };
    signals
}

pub extern "C" fn keep_fault_handler() {
    static STARTED: Once = Once::new();
    extern "C" fn take_over() {
        OWNER.store(std::process::id() as i32, SeqCst);
    }
    STARTED.call_once(|| {
        let flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_NODEFER;
        let mut programs = action(SIG_DFL, 0);
        // SAFETY: both functions last as long as the process, and may run where they do.
        unsafe {
            __sigaction(SIGSEGV, null(), &mut programs);
            exchange(Some(programs));
            take_over();
            __sigaction(SIGSEGV, &action(run_programs as *const () as usize, flags), null_mut());
            libc::pthread_atfork(None, None, Some(take_over));
        }
        if !client::is_preloaded() {
            next::wrap_late(&WRAPPED);
        }
    });
}

/// Does what the kernel would have done with the program's action.
extern "C" fn run_programs(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    type Handler = extern "C" fn(c_int, *mut siginfo_t, *mut c_void);
    let sigaction { sa_sigaction: handler, sa_flags: flags, sa_mask: mask, .. } = exchange(None);
    // SAFETY: the kernel passes a valid `siginfo_t`, and gives every handler these arguments.
    unsafe {
        match handler {
            SIG_IGN if (*info).si_code <= 0 => {}
            SIG_DFL | SIG_IGN => {
                __sigaction(signal, &action(SIG_DFL, 0), null_mut());
                libc::raise(signal);
            }
            _ => {
                if flags & libc::SA_RESETHAND != 0 {
                    exchange(Some(action(SIG_DFL, 0)));
                }
                libc::pthread_sigmask(libc::SIG_BLOCK, &without_faults(mask), null_mut());
                std::mem::transmute::<usize, Handler>(handler)(signal, info, context);
            }
        }
    }
}

interpose! {
    ["sigprocmask", "pthread_sigmask"]
    next(how: c_int, new: *const sigset_t, old: *mut sigset_t) -> c_int {
        match new.as_ref().filter(|_| how != libc::SIG_UNBLOCK) {
            Some(&new) => next(how, &without_faults(new), old),
            None => next(how, new, old),
        }
    }
    ["sigaction"] next(signal: c_int, new: *const sigaction, old: *mut sigaction) -> c_int {
        if is_kept(signal) {
            let before = exchange(new.as_ref().copied());
            old.as_mut().into_iter().for_each(|old| *old = before);
            return 0;
        }
        match new.as_ref().filter(|_| signal != SIGSEGV) {
            Some(&it) => next(signal, &sigaction { sa_mask: without_faults(it.sa_mask), ..it }, old),
            None => next(signal, new, old),
        }
    }
    ["signal"] next(signal: c_int, handler: sighandler_t) -> sighandler_t {
        match is_kept(signal) {
            true => exchange(Some(action(handler, libc::SA_RESTART))).sa_sigaction,
            false => next(signal, handler),
        }
    }
    // This is `signal` in strict ISO C.
    ["__sysv_signal"] next(signal: c_int, handler: sighandler_t) -> sighandler_t {
        match is_kept(signal) {
            true => exchange(Some(action(handler, libc::SA_RESETHAND))).sa_sigaction,
            false => next(signal, handler),
        }
    }
}
