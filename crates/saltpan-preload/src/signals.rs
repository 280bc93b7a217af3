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

use libc::{SIG_DFL, SIG_IGN, SIGSEGV, nfds_t, sigaction, sighandler_t, siginfo_t, sigset_t};

use crate::client;
use crate::next::{self, Next, interpose};

type Pointer = *mut c_void;

const WRAPPED: [&CStr; 13] = [
    c"sigaction",
    c"signal",
    c"__sysv_signal",
    c"sigprocmask",
    c"pthread_sigmask",
    c"sigsuspend",
    c"pselect",
    c"ppoll",
    c"__ppoll_chk",
    c"epoll_pwait",
    c"epoll_pwait2",
    c"pthread_attr_setsigmask_np",
    c"timer_create",
];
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

/// How many runs of the program's handler have not returned, of those that asked to block the signal.
static RUNNING: AtomicUsize = AtomicUsize::new(0);

/// A program inherits its mask, perhaps from a parent that does not have this library.
#[used]
#[unsafe(link_section = ".init_array")]
static UNBLOCK_EARLY: extern "C" fn() = unblock_faults;

pub extern "C" fn unblock_faults() {
    // SAFETY: a zeroed set is valid, and the call only changes this thread's mask.
    unsafe {
        let mut faults = std::mem::zeroed();
        libc::sigaddset(&mut faults, SIGSEGV);
        libc::pthread_sigmask(libc::SIG_UNBLOCK, &faults, null_mut());
    }
}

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

/// Makes a call with a mask, if it has one, that lets faults in.
unsafe fn allowing_faults(
    mask: *const sigset_t,
    call: impl FnOnce(*const sigset_t) -> c_int,
) -> c_int {
    // SAFETY: the caller has promised the C library a valid set, or none.
    let mask = unsafe { mask.as_ref() }.map(|&it| without_faults(it));
    call(mask.as_ref().map_or(null(), std::ptr::from_ref))
}

/// For the handlers that were installed before `sigaction` had its wrapper.
fn allow_faults_in_handlers() {
    for signal in (1..=libc::SIGRTMAX()).filter(|&signal| signal != SIGSEGV) {
        let mut old = action(SIG_DFL, 0);
        // SAFETY: the action is the program's, with one signal less in its mask.
        unsafe {
            __sigaction(signal, null(), &mut old);
            if ![SIG_DFL, SIG_IGN].contains(&old.sa_sigaction)
                && libc::sigismember(&old.sa_mask, SIGSEGV) == 1
            {
                __sigaction(
                    signal,
                    &sigaction { sa_mask: without_faults(old.sa_mask), ..old },
                    null_mut(),
                );
            }
        }
    }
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
            allow_faults_in_handlers();
        }
    });
}

/// Whether the program's handler has itself crashed, on the alternate stack. Run again and again, it
/// would overrun that stack and start from its top, for ever. On any other, the kernel ends that.
fn has_handler_crashed(context: &libc::ucontext_t) -> bool {
    #[cfg(target_arch = "x86_64")]
    let interrupted = context.uc_mcontext.gregs[libc::REG_RSP as usize] as usize;
    #[cfg(target_arch = "aarch64")]
    let interrupted = context.uc_mcontext.sp as usize;
    let stack = &context.uc_stack;
    RUNNING.load(SeqCst) > 0 && interrupted.wrapping_sub(stack.ss_sp.addr()) < stack.ss_size
}

/// Does what the kernel would have done with the program's action.
extern "C" fn run_programs(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    type Handler = extern "C" fn(c_int, *mut siginfo_t, *mut c_void);
    let sigaction { sa_sigaction: handler, sa_flags: flags, sa_mask: mask, .. } = exchange(None);
    // SAFETY: the kernel passes a valid `siginfo_t`, and gives every handler these arguments.
    unsafe {
        let has_crashed =
            context.cast::<libc::ucontext_t>().as_ref().is_some_and(has_handler_crashed);
        match if has_crashed && (*info).si_code > 0 { SIG_DFL } else { handler } {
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
                let blocks = usize::from(flags & libc::SA_NODEFER == 0);
                RUNNING.fetch_add(blocks, SeqCst);
                std::mem::transmute::<usize, Handler>(handler)(signal, info, context);
                RUNNING.fetch_sub(blocks, SeqCst);
            }
        }
    }
}

/// Programs look for it, and expect `ENOSYS` if it is missing, as it is before glibc 2.35.
#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn epoll_pwait2(
    epoll: c_int,
    events: Pointer,
    most: c_int,
    limit: Pointer,
    mask: *const sigset_t,
) -> c_int {
    type Wait =
        unsafe extern "C-unwind" fn(c_int, Pointer, c_int, Pointer, *const sigset_t) -> c_int;
    static NEXT: Next = Next::new("epoll_pwait2\0");
    // SAFETY: the C library's function has this type, and gets the program's call.
    unsafe {
        let Some(next) = std::mem::transmute::<Pointer, Option<Wait>>(NEXT.address()) else {
            *libc::__errno_location() = libc::ENOSYS;
            return -1;
        };
        allowing_faults(mask, |mask| next(epoll, events, most, limit, mask))
    }
}

interpose! {
    ["pthread_attr_setsigmask_np"] next(attributes: Pointer, mask: *const sigset_t) -> c_int {
        allowing_faults(mask, |mask| next(attributes, mask))
    }
    ["sigprocmask", "pthread_sigmask"]
    next(how: c_int, new: *const sigset_t, old: *mut sigset_t) -> c_int {
        match new.as_ref().filter(|_| how != libc::SIG_UNBLOCK) {
            Some(&new) => next(how, &without_faults(new), old),
            None => next(how, new, old),
        }
    }
    // Handlers that run during these waits have the wait's mask.
    ["sigsuspend"] next(mask: *const sigset_t) -> c_int {
        allowing_faults(mask, |mask| next(mask))
    }
    ["pselect"]
    next(count: c_int, a: Pointer, b: Pointer, c: Pointer, limit: Pointer, mask: *const sigset_t) -> c_int {
        allowing_faults(mask, |mask| next(count, a, b, c, limit, mask))
    }
    ["ppoll"] next(files: Pointer, count: nfds_t, limit: Pointer, mask: *const sigset_t) -> c_int {
        allowing_faults(mask, |mask| next(files, count, limit, mask))
    }
    ["__ppoll_chk"]
    next(files: Pointer, count: nfds_t, limit: Pointer, mask: *const sigset_t, room: usize) -> c_int {
        allowing_faults(mask, |mask| next(files, count, limit, mask, room))
    }
    ["epoll_pwait"]
    next(epoll: c_int, events: Pointer, most: c_int, limit_ms: c_int, mask: *const sigset_t) -> c_int {
        allowing_faults(mask, |mask| next(epoll, events, most, limit_ms, mask))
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
