//! The client's side of the preloaded library, `saltpan-preload`. Without that, none of this does
//! anything.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::c_void;

use saltpan_proto::preload::{LARGE_BYTES, Request, Spiller};

use crate::interposer::preloaded as interface;
use crate::spill;

pub use crate::interposer::is_preloaded as is_loaded;

/// Runs `work` with none of this thread's allocations spilling.
pub fn on_heap<T>(work: impl FnOnce() -> T) -> T {
    let Some(interface) = interface() else { return work() };
    let before = (interface.keep_on_heap)(true);
    let result = work();
    (interface.keep_on_heap)(before);
    result
}

/// The system's allocator, kept from spilling. Whatever calls [`spill::start`] must have
/// this as its `#[global_allocator]`, or the client could wait for itself to page its own buffers.
pub struct HeapOnly;

impl HeapOnly {
    #[inline]
    fn allocate(bytes: usize, allocate: impl FnOnce() -> *mut u8) -> *mut u8 {
        if bytes < LARGE_BYTES { allocate() } else { on_heap(allocate) }
    }
}

// SAFETY: every call is passed on to the system's allocator, with the caller's promises.
#[allow(clippy::undocumented_unsafe_blocks, reason = "the comment above covers them")]
unsafe impl GlobalAlloc for HeapOnly {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        Self::allocate(layout.size(), || unsafe { System.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        Self::allocate(layout.size(), || unsafe { System.alloc_zeroed(layout) })
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        Self::allocate(bytes, || unsafe { System.realloc(old, layout, bytes) })
    }

    unsafe fn dealloc(&self, address: *mut u8, layout: Layout) {
        unsafe { System.dealloc(address, layout) }
    }
}

/// Has `malloc` and its relatives go through [`spill`].
pub(crate) fn start_spilling() {
    static SPILLER: Spiller = Spiller { allocate, size_of, free, forget };
    interface().inspect(|it| (it.start_spilling)(&SPILLER));
}

unsafe extern "C" fn allocate(request: &Request) -> *mut c_void {
    let &Request { bytes, old, may_spill, on_heap, context } = request;
    // SAFETY: the function gets its own context.
    let allocate = || spill::allocate(bytes, old, || may_spill(), || unsafe { on_heap(context) });
    keeping_errno(allocate, |address| address.is_null())
}

extern "C" fn size_of(address: *mut c_void) -> usize {
    spill::find(address).map_or(0, |(bytes, _)| bytes)
}

extern "C" fn free(address: *mut c_void) {
    keeping_errno(|| spill::free(address), |_| false);
}

unsafe extern "C" fn forget(address: *mut c_void, is_freed: bool) {
    // SAFETY: the caller's promise.
    keeping_errno(|| unsafe { spill::forget(address, is_freed) }, |()| false);
}

fn keeping_errno<T>(work: impl FnOnce() -> T, has_failed: impl FnOnce(&T) -> bool) -> T {
    // SAFETY: it is this thread's own.
    unsafe {
        let (errno, result) = (*libc::__errno_location(), work());
        *libc::__errno_location() = if has_failed(&result) { libc::ENOMEM } else { errno };
        result
    }
}
