//! Unblocks SIGSEGV in the threads that blocked it before the calls that set masks had their wrappers.
//!
//! Only a thread can change its own mask, and these may block every signal but the C library's own. So each
//! is sent the one by which that makes all threads call `setuid`. Its handler ignores one that was queued.

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;

use super::threads;

const SIGSETXID: c_int = 33;
const MASK_BYTES: usize = size_of::<u64>();

type Handler = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);

/// The kernel's `struct sigaction`. The C library's function refuses this signal.
#[repr(C)]
#[derive(Default)]
struct Action {
    handler: usize,
    flags: u64,
    restorer: usize,
    mask: u64,
}

static OF_C_LIBRARY: OnceLock<Handler> = OnceLock::new();

/// A thread takes the signal before it next leaves the kernel. A call that it sleeps in may fail with `EINTR`.
pub(super) fn unblock_faults_in_other_threads() {
    for thread in threads::others().unwrap_or_default().into_iter().filter(|&it| blocks_faults(it))
    {
        if precede_c_library() {
            // SAFETY: a zeroed description is valid, and the signal has a handler.
            unsafe {
                let mut info: libc::siginfo_t = std::mem::zeroed();
                (info.si_signo, info.si_code) = (SIGSETXID, libc::SI_QUEUE);
                libc::syscall(
                    libc::SYS_rt_tgsigqueueinfo,
                    libc::getpid(),
                    thread,
                    SIGSETXID,
                    &info,
                );
            }
        }
    }
}

/// The library's own threads touch no view.
fn blocks_faults(thread: u32) -> bool {
    let field = |name| {
        let status = threads::read(thread, "status");
        status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or("").trim().to_owned()
    };
    let shown = || u64::from_str_radix(&field("SigBlk:"), 16).unwrap_or(0);
    // The thread may begin or end a wait between two looks.
    let (before, awaited) = (shown(), awaited(thread).unwrap_or(0));
    // A set that `memset` has filled has our signal too, and the program would get it as its own.
    if awaited & (1 << (SIGSETXID - 1)) != 0 {
        return false;
    }
    let blocked = before | awaited | shown();
    blocked & (1 << (libc::SIGSEGV - 1)) != 0 && !field("Name:").starts_with("saltpan-")
}

/// The signals for which a thread is in `sigwait`. The kernel takes them out of its mask until it returns.
fn awaited(thread: u32) -> Option<u64> {
    let call = threads::read(thread, "syscall");
    let address = call.strip_prefix(&format!("{} 0x", libc::SYS_rt_sigtimedwait))?;
    let address = u64::from_str_radix(address.split(' ').next()?, 16).ok()?;
    let mut set = [0; MASK_BYTES];
    // The set may be gone by now, and then this fails where a load would crash.
    File::open(threads::file(thread, "mem")).ok()?.read_exact_at(&mut set, address).ok()?;
    Some(u64::from_ne_bytes(set))
}

/// Says whether [`handle`] now gets the signal.
fn precede_c_library() -> bool {
    let (mut action, none) = (Action::default(), std::ptr::null_mut::<Action>());
    // SAFETY: the calls take such an action, and a handler with this flag has this type.
    unsafe {
        libc::syscall(libc::SYS_rt_sigaction, SIGSETXID, none, &raw mut action, MASK_BYTES);
        if action.handler <= libc::SIG_IGN || action.flags & libc::SA_SIGINFO as u64 == 0 {
            return false;
        }
        OF_C_LIBRARY.get_or_init(|| std::mem::transmute::<usize, Handler>(action.handler));
        action.handler = handle as *const () as usize;
        libc::syscall(libc::SYS_rt_sigaction, SIGSETXID, &raw const action, none, MASK_BYTES) == 0
    }
}

extern "C" fn handle(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes both, and takes the thread's mask from the context when this returns.
    unsafe {
        if (*info).si_code == libc::SI_QUEUE {
            let mask = &raw mut (*context.cast::<libc::ucontext_t>()).uc_sigmask;
            libc::sigdelset(mask, libc::SIGSEGV);
        } else if let Some(handler) = OF_C_LIBRARY.get() {
            handler(signal, info, context);
        }
    }
}
