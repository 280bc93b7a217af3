//! What the preloaded library calls for `malloc`'s large allocations.

use std::ffi::c_void;

use saltpan_proto::preload::{Request, Spiller};

use crate::{interposer, uncancelled};

/// Has `malloc` and its relatives go through this module.
pub(super) fn install() {
    static SPILLER: Spiller = Spiller { allocate, size_of, free, forget };
    interposer::preloaded().inspect(|it| (it.start_spilling)(&SPILLER));
}

unsafe extern "C" fn allocate(request: &Request) -> *mut c_void {
    let &Request { bytes, old, may_spill, on_heap, context } = request;
    // SAFETY: the function gets its own context.
    let allocate = || super::allocate(bytes, old, || may_spill(), || unsafe { on_heap(context) });
    keeping_errno(allocate, |address| address.is_null())
}

extern "C" fn size_of(address: *mut c_void) -> usize {
    super::size_of(address).unwrap_or(0)
}

extern "C" fn free(address: *mut c_void) {
    keeping_errno(|| super::free(address), |_| false);
}

unsafe extern "C" fn forget(address: *mut c_void, is_freed: bool) {
    // SAFETY: the caller's promise.
    keeping_errno(|| unsafe { super::forget(address, is_freed) }, |()| false);
}

/// None of these calls is a cancellation point, either.
fn keeping_errno<T>(work: impl FnOnce() -> T, has_failed: impl FnOnce(&T) -> bool) -> T {
    // SAFETY: it is this thread's own.
    unsafe {
        let (errno, result) = (*libc::__errno_location(), uncancelled(work));
        *libc::__errno_location() = if has_failed(&result) { libc::ENOMEM } else { errno };
        result
    }
}
