//! Keeps the library's own allocations from being spilled by the preloaded `malloc`.

use std::alloc::{GlobalAlloc, Layout, System};

use saltpan_proto::preload::LARGE_BYTES;

use crate::interposer::preloaded as interface;

pub use crate::interposer::is_preloaded as is_loaded;

/// Runs `work` with none of this thread's allocations spilling.
pub fn on_heap<T>(work: impl FnOnce() -> T) -> T {
    let Some(interface) = interface() else { return work() };
    let before = (interface.keep_on_heap)(true);
    let result = work();
    (interface.keep_on_heap)(before);
    result
}

/// The system's allocator, kept from spilling. Whatever calls [`crate::spill::start`] must have
/// this or [`crate::NeverWaiting`] as its `#[global_allocator]`, or the client could wait for itself
/// to page its own buffers.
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
