//! What the preloaded library asks of views, by address.

use std::ffi::c_void;

use super::PinnedSpan;
use super::inherit::view_before;
use crate::pager::Paged;
use crate::{deferring_signals, fork, mapping};

pub(crate) extern "C" fn pin(start: usize, end: usize) -> *mut c_void {
    let pinned = view_before(start).and_then(|view| {
        let offset = |address| (address - view.as_ptr().addr()) as u64;
        deferring_signals(|| view.pin(offset(start)..offset(end)).ok())
    });
    pinned.map_or(std::ptr::null_mut(), |pinned| Box::into_raw(Box::new(pinned)).cast())
}

pub(crate) unsafe extern "C" fn discard(start: usize, end: usize) {
    let is_spill =
        |view: &super::View| view.0.opened.is_none() && start < view.0.address + view.len();
    let Some(view) = view_before(start).filter(is_spill) else { return };
    // A fork cannot make the kernel's drop wait, as it does a store.
    let drop_pages = || {
        let _no_fork = fork::between_forks();
        // SAFETY: these pages are a spill's, and the program has given up their bytes.
        unsafe { mapping::drop_pages(start..end) }.is_ok()
    };
    if !(view.0.paged().is_some_and(Paged::is_ordinary) && deferring_signals(drop_pages)) {
        // SAFETY: as above.
        unsafe { mapping::pointer(start).write_bytes(0, end - start) };
    }
}

pub(crate) unsafe extern "C" fn unpin(pin: *mut c_void) {
    // SAFETY: `pin` made it, and each is given back once.
    deferring_signals(|| drop(unsafe { Box::from_raw(pin.cast::<PinnedSpan>()) }));
}
