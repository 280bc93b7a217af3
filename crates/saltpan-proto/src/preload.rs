//! What the client library and the preloaded library know of each other.
//!
//! They are built apart, and meet in a process when the client looks up [`SYMBOL`].

use std::ffi::{CStr, c_void};

/// The name of the preloaded library's [`Interface`]. Change its number with the interface.
pub const SYMBOL: &CStr = c"saltpan_preload_1";

/// Smaller allocations never spill: a spill holds about this much in memory anyway.
pub const LEAST_SPILLED_BYTES: usize = 2 << 20;

/// What the preloaded library offers.
#[repr(C)]
pub struct Interface {
    /// Notes that the kernel cannot reach these addresses, which start on a page.
    pub add_span: extern "C" fn(start: usize, end: usize),
    /// Forgets the span that starts here, before it is unmapped.
    pub remove_span: extern "C" fn(start: usize),
    /// Spills each large allocation that would take those on the heap past `heap_bytes`.
    pub start_spilling: extern "C" fn(spiller: &'static Spiller, heap_bytes: usize),
    /// Sets whether this thread's allocations must stay on the heap, and returns what that was.
    pub keep_on_heap: extern "C" fn(keep: bool) -> bool,
}

/// How a client makes and frees spills.
#[repr(C)]
pub struct Spiller {
    /// A span of at least `bytes` zeros, or a null address.
    pub allocate: extern "C" fn(bytes: usize) -> Spill,
    /// Frees a spill, by its handle.
    pub free: unsafe extern "C" fn(handle: *mut c_void),
}

/// Memory that the node keeps, in its cache or on its flash.
#[repr(C)]
pub struct Spill {
    /// The start of its span.
    pub address: *mut c_void,
    /// What [`Spiller::free`] takes.
    pub handle: *mut c_void,
}
