//! Tells the user of a program that fails why that may be. The kernel's `EFAULT` and SIGSEGV name no cause.

use std::ffi::{c_int, c_void};
use std::sync::{Once, OnceLock};

use saltpan_client::{
    SYSTEM_CALL_ADVICE, View, fault_mechanism, has_paged_views, system_calls_work,
};

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

/// Has the advice printed if the program exits with an error while it has a large view, in a
/// process where system calls cannot reach one.
pub fn give_on_failure() {
    extern "C" fn advise(status: c_int, _: *mut c_void) {
        if status != 0 && has_paged_views() && !system_calls_work() {
            eprintln!("{SYSTEM_CALL_ADVICE}");
        }
    }
    static ONCE: Once = Once::new();
    // SAFETY: the handler is a plain function, in a library whose threads keep it loaded.
    ONCE.call_once(|| _ = unsafe { on_exit(advise, std::ptr::null_mut()) });
}

const STORE_ADVICE: &str = "saltpan: the program stored to a view that is read-only. Fortran does that \
    when it passes a strided section, such as x(2, :), to a routine that does not declare it intent(in), \
    as MPI's do with mpif.h. Pass a copy, by writing (x(2, :)), or declare the range with saltpan_update\n";

/// For the Fortran module. Its compilers store to arrays that the source only reads, so the program's first
/// SIGSEGV is explained if it is at a view. It then goes to the handler that was there before.
#[unsafe(no_mangle)]
extern "C" fn saltpan_fortran_explain_stores() {
    static PREVIOUS: OnceLock<libc::sigaction> = OnceLock::new();
    extern "C" fn explain(signal: c_int, info: &libc::siginfo_t, _: *mut c_void) {
        // SAFETY: a fault has an address, and comes again once this returns. A signal that was sent does not.
        unsafe {
            libc::sigaction(signal, PREVIOUS.wait(), std::ptr::null_mut());
            if info.si_code <= 0 {
                libc::raise(signal);
            } else if View::forbids_store_at(info.si_addr().addr()) {
                libc::write(libc::STDERR_FILENO, STORE_ADVICE.as_ptr().cast(), STORE_ADVICE.len());
            }
        }
    }
    // With faults by signal, the pager sees the store, and says so itself.
    if fault_mechanism() == Ok("userfaultfd") {
        // SAFETY: a zeroed action is valid, and the handler has the type that its flags say.
        PREVIOUS.get_or_init(|| unsafe {
            let [mut own, mut previous]: [libc::sigaction; 2] = std::mem::zeroed();
            own.sa_sigaction = explain as *const () as usize;
            own.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
            libc::sigaction(libc::SIGSEGV, &own, &mut previous);
            previous
        });
    }
}
