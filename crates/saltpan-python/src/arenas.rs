//! Keeps threads from hoarding the memory of arrays that they have freed.
//!
//! glibc gives each thread an arena, which holds on to its last large arrays where no other thread
//! can use them, and which `malloc_trim` does not shrink. Eight such threads fill a small node.

use std::ffi::c_void;
use std::sync::atomic::{AtomicUsize, Ordering};

/// The most that glibc leaves at the top of an arena.
const KEPT_BYTES: usize = 64 << 20;

/// The live threads, other than the main one, that have made a large array.
static WORKERS: AtomicUsize = AtomicUsize::new(0);

struct Worker;

impl Drop for Worker {
    fn drop(&mut self) {
        WORKERS.fetch_sub(1, Ordering::Relaxed);
    }
}

thread_local! {
    static WORKER: Option<Worker> = {
        // SAFETY: neither call has any effect.
        let is_main = unsafe { libc::syscall(libc::SYS_gettid) == libc::c_long::from(libc::getpid()) };
        (!is_main).then(|| {
            WORKERS.fetch_add(1, Ordering::Relaxed);
            Worker
        })
    };
}

/// Whether an array that this thread makes must be [`discard`]ed before it is freed. Fresh pages
/// are slower, so only if the arenas could otherwise keep over `spare_bytes`.
pub fn must_discard(heap_share_bytes: usize, spare_bytes: usize) -> bool {
    let is_worker = WORKER.try_with(Option::is_some).unwrap_or(true);
    let kept = WORKERS.load(Ordering::Relaxed) * heap_share_bytes.min(KEPT_BYTES);
    is_worker && kept > spare_bytes
}

/// Hands an array's whole pages back to the kernel.
///
/// # Safety
/// The bytes must be the caller's, and never be read again.
pub unsafe fn discard(address: *mut c_void, bytes: usize) {
    let page = saltpan_proto::PAGE_BYTES as usize;
    let lead = address.addr().next_multiple_of(page) - address.addr();
    let whole = bytes.saturating_sub(lead) / page * page;
    // SAFETY: these pages lie within the array, so none has the heap's own records.
    unsafe { libc::madvise(address.wrapping_byte_add(lead), whole, libc::MADV_DONTNEED) };
}
