//! Tells the user of a program that fails why that may be. The kernel's `EFAULT` names no cause.

use std::ffi::{c_int, c_void};
use std::sync::Once;

use saltpan_client::{SYSTEM_CALL_ADVICE, has_paged_views, system_calls_work};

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
