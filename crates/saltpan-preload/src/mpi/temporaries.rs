//! What MPI allocates for a message that is too large for memory.
//!
//! A reduction takes a temporary as large as its message. That may not spill, since MPI may hand it to
//! another process or a device. So if the message's own copy had to go to a file, the temporary does too.
//!
//! `free` looks here, also in forked children, so there is no lock.

use std::cell::Cell;
use std::ffi::c_void;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use saltpan_proto::PAGE_BYTES;

use crate::support::keeping_errno;
use crate::{client, mapping};

/// The address and size of each, or zeros. With more alive than this, the next stay on the heap.
static ALL: [[AtomicUsize; 2]; 64] = [const { [AtomicUsize::new(0), AtomicUsize::new(0)] }; _];

thread_local! {
    static IS_IN_LARGE_CALL: Cell<bool> = const { Cell::new(false) };
}

/// Makes a call to MPI, whose large allocations go to files if its message `is_in_file`.
/// The heap's wrappers must then be in place.
pub(super) fn during<T>(is_in_file: bool, call: impl FnOnce() -> T) -> T {
    let before = IS_IN_LARGE_CALL.replace(is_in_file);
    let result = call();
    IS_IN_LARGE_CALL.set(before);
    result
}

/// Zeros that start on a page, if this allocation is one that goes to a file.
pub fn allocate(bytes: usize) -> Option<*mut c_void> {
    (IS_IN_LARGE_CALL.get() && bytes >= client::staging_bytes() / 2).then_some(())?;
    let start = keeping_errno(|| mapping::map_file(bytes, true))?.cast::<c_void>();
    let claim =
        |[at, _]: &&[AtomicUsize; 2]| at.compare_exchange(0, start.addr(), SeqCst, SeqCst).is_ok();
    let Some([_, size]) = ALL.iter().find(claim) else {
        // SAFETY: the mapping is this function's.
        unsafe { libc::munmap(start, bytes) };
        return None;
    };
    size.store(bytes, SeqCst);
    Some(start)
}

/// The size of the one that starts at an address.
#[inline]
pub fn size_of(address: *mut c_void) -> Option<usize> {
    find(address).map(|[_, size]| size.load(SeqCst))
}

/// Frees the one that starts at an address, and says whether there was one.
///
/// # Safety
/// Its bytes must never be used again.
#[inline]
pub unsafe fn free(address: *mut c_void) -> bool {
    let Some([at, size]) = find(address) else { return false };
    let bytes = size.load(SeqCst);
    at.store(0, SeqCst);
    // SAFETY: the caller's promise.
    keeping_errno(|| unsafe { libc::munmap(address, bytes) });
    true
}

#[inline]
fn find(address: *mut c_void) -> Option<&'static [AtomicUsize; 2]> {
    (!address.is_null() && address.addr().is_multiple_of(PAGE_BYTES as usize)).then_some(())?;
    ALL.iter().find(|[at, _]| at.load(SeqCst) == address.addr())
}
