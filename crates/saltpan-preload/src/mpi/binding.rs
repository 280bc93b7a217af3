//! Leads the program's MPI calls to this library's wrappers, however the program finds them.
//!
//! References that are bound already are pointed at the wrappers. So are the entries in MPI's own
//! table of symbols, by which later libraries are bound and `dlsym` answers. If MPI itself is loaded
//! later, that is noticed when `dlsym` is first asked for one of its calls, or looks in a library
//! that needs it.

use std::ffi::{CStr, c_char, c_ulong, c_void};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use libc::{iovec, pid_t};

use crate::support::die;
use crate::{bounce, client, loaded, next};

/// Python looks one of these up when it has loaded a module that calls `dlsym` for the program.
const CALLERS_BY_NAME: [&CStr; 2] = [c"PyInit__ctypes", c"PyInit__cffi_backend"];

/// Does that for all libraries that are loaded.
pub fn rebind() {
    static LOADED_BEFORE: AtomicU64 = AtomicU64::new(0);
    let count = loaded::count();
    if LOADED_BEFORE.load(SeqCst) == count {
        return;
    }
    match loaded::find(c"PMPI_Comm_rank") {
        Some(in_mpi) => {
            loaded::redirect(wrapper_of, next::note_redirection);
            super::entries::make_detours();
            loaded::rebind(|_| true, binding_of);
            loaded::rebind(|library| library.contains(in_mpi), |name, _| checked_copy_of(name));
        }
        None => {
            let hook = |name: &CStr, _| (name == c"dlsym").then_some(dlsym as *const () as usize);
            // If the program has a stub for `dlsym`, this library's own calls go through that.
            loaded::rebind(|library| !library.contains(libc::dlsym as *const () as usize), hook);
        }
    }
    LOADED_BEFORE.store(count, SeqCst);
}

fn is_mpi(name: &CStr) -> bool {
    name.to_bytes().starts_with(b"MPI") || name.to_bytes().starts_with(b"PMPI")
}

fn wrapper_of(name: &CStr) -> Option<usize> {
    is_mpi(name).then(|| loaded::own(name))?
}

/// `None` leaves a reference as it is.
fn binding_of(name: &CStr, reference: loaded::Reference) -> Option<usize> {
    let wrapper = wrapper_of(name)?;
    if reference.is_weak && loaded::find(name).is_none() {
        // This is how mpi4py asks whether the library has a call.
        return Some(0);
    }
    // With no `LD_PRELOAD`, or with `RTLD_DEEPBIND`, a library may have been bound to MPI itself.
    let function = next::behind_wrapper(wrapper as *mut c_void) as usize;
    (!client::is_preloaded() || reference.bound_to == function).then_some(wrapper)
}

unsafe extern "C" fn before_dlsym(library: *mut c_void, name: *const c_char) {
    // SAFETY: the program has given `dlsym` this name.
    let name = if name.is_null() { c"" } else { unsafe { CStr::from_ptr(name) } };
    // SAFETY: it has given this handle too. Its own call clears the error of one that finds nothing.
    let needs_mpi = || unsafe {
        ![libc::RTLD_DEFAULT, libc::RTLD_NEXT].contains(&library)
            && !libc::dlsym(library, c"PMPI_Comm_rank".as_ptr()).is_null()
    };
    if is_mpi(name) || CALLERS_BY_NAME.contains(&name) || needs_mpi() {
        rebind();
    }
}

/// What `dlsym` finds depends on its return address. So this jumps there, and leaves no frame.
#[unsafe(naked)]
unsafe extern "C" fn dlsym(library: *mut c_void, name: *const c_char) -> *mut c_void {
    #[cfg(target_arch = "x86_64")]
    std::arch::naked_asm!(
        "endbr64; push rdi; push rsi; push rax; call {before}; pop rax; pop rsi; pop rdi",
        "jmp qword ptr [rip + {dlsym}@GOTPCREL]",
        before = sym before_dlsym,
        dlsym = sym libc::dlsym,
    );
    #[cfg(target_arch = "aarch64")]
    std::arch::naked_asm!(
        "stp x29, x30, [sp, -32]!",
        "stp x0, x1, [sp, 16]",
        "bl {before}",
        "ldp x0, x1, [sp, 16]",
        "ldp x29, x30, [sp], 32",
        "b {dlsym}",
        before = sym before_dlsym,
        dlsym = sym libc::dlsym,
    );
}

/// A program may still hold an address that it looked up before it connected. MPI then gets the view
/// itself, and MPICH takes no notice if its single copy fails.
fn checked_copy_of(name: &CStr) -> Option<usize> {
    match name.to_bytes() {
        b"process_vm_readv" => Some(checked_copy::<false> as *const () as usize),
        b"process_vm_writev" => Some(checked_copy::<true> as *const () as usize),
        _ => None,
    }
}

unsafe extern "C" fn checked_copy<const WRITES: bool>(
    peer: pid_t,
    own: *const iovec,
    own_count: c_ulong,
    peers: *const iovec,
    peer_count: c_ulong,
    flags: c_ulong,
) -> isize {
    let copy = if WRITES { libc::process_vm_writev } else { libc::process_vm_readv };
    // SAFETY: MPI's call, passed on. If it has copied bytes, the kernel has read both lists.
    unsafe {
        let copied = copy(peer, own, own_count, peers, peer_count, flags);
        let bytes = |parts, count| bounce::total_bytes(std::slice::from_raw_parts(parts, count));
        let wanted = || bytes(own, own_count as usize).min(bytes(peers, peer_count as usize));
        if copied < 0 && *libc::__errno_location() == libc::EFAULT
            || copied > 0 && (copied as usize) < wanted().min(bounce::MAX_TRANSFER_BYTES)
        {
            die(
                "MPI could not reach a buffer. If that is a view or a spilled array, the call was \
                 looked up before the program connected, or the buffer was too large to pin; \
                 connect first, or start the program with `saltpan exec`, and leave single copy off",
            );
        }
        copied
    }
}
