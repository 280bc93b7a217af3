//! Pins by address, for the preloaded library.

use std::ffi::c_void;

use super::PinnedSpan;
use super::inherit::view_before;

pub(crate) extern "C" fn pin(start: usize, end: usize) -> *mut c_void {
    let pinned = view_before(start).and_then(|view| {
        let offset = |address| (address - view.as_ptr().addr()) as u64;
        view.pin(offset(start)..offset(end)).ok()
    });
    pinned.map_or(std::ptr::null_mut(), |pinned| Box::into_raw(Box::new(pinned)).cast())
}

pub(crate) unsafe extern "C" fn unpin(pin: *mut c_void) {
    // SAFETY: `pin` made it, and each is given back once.
    drop(unsafe { Box::from_raw(pin.cast::<PinnedSpan>()) });
}
