//! Decides where a program's large allocations go: NumPy's, and `malloc`'s under `saltpan exec`.
//!
//! An allocation gets the ordinary heap whenever the node grants the process a `claim` on that much
//! memory. Only one that would break the cap becomes a *spill*: a view of nameless scratch space,
//! which the node keeps in memory or on flash.

mod claim;
mod heap;
mod malloc;
mod spills;

use std::ffi::c_void;
use std::sync::atomic::{AtomicBool, Ordering};

pub use saltpan_proto::preload::LARGE_BYTES;
use saltpan_proto::{PAGE_BYTES, Size};

use self::claim::Place;
use crate::trap::advice_filter::Obstacle;
use crate::view::pins::{discard, pin, unpin};
use crate::{Pool, Result, background, deferring_signals, fork, interposer, mapping, preload};
use saltpan_proto::preload::Client;

type Address = *mut c_void;

/// From now on, has the node of `pool` account for this process's large allocations. The caller must
/// have [`preload::HeapOnly`] or [`crate::NeverWaiting`] as its global allocator.
pub fn start(pool: &Pool) -> Result<()> {
    let (node_memory_bytes, is_preloaded) =
        (pool.memory_bytes() as usize, interposer::is_preloaded());
    interposer::connect(Client {
        pin,
        unpin,
        discard,
        has_view: crate::fork::has_view,
        node_memory_bytes,
        is_preloaded,
    })?;
    claim::start(pool)?;
    malloc::install();
    fork::make_handlers_oldest();
    Ok(())
}

/// A large allocation: from `on_heap`, or else a spill, which starts as zeros. Null if neither can be had.
///
/// If it is to replace `old`, then `on_heap` resizes that if it is on the heap, and otherwise the
/// caller copies and frees it. `may_spill` is asked only before the node is.
pub fn allocate(
    bytes: usize,
    old: Address,
    may_spill: impl Fn() -> bool,
    on_heap: impl FnOnce() -> Address,
) -> Address {
    let place = || {
        let growth = bytes.saturating_sub(heap::size_of(old).unwrap_or(0));
        let place = match heap::is_negligible(bytes) {
            true => Place::Heap(None),
            false => claim::reserve(growth, may_spill),
        };
        // Room to grow costs a spill nothing, and each move copies all of it.
        let spill_bytes = if old.is_null() { bytes } else { bytes.saturating_mul(2) };
        let reservation = match place {
            Place::Heap(reservation) => reservation,
            Place::Spill(pool) => match spills::allocate(&pool, spill_bytes) {
                Some(address) => return mapping::pointer(address),
                // With no node to spill to, the program does what it would without saltpan.
                None => None,
            },
            Place::Nowhere(obstacle) => return refuse(bytes, obstacle),
        };
        let old_bytes = heap::remove(old);
        let new = on_heap();
        match old_bytes {
            _ if !new.is_null() => heap::insert(new, bytes),
            Some(old_bytes) => heap::insert(old, old_bytes),
            None => {}
        }
        drop(reservation);
        new
    };
    deferring_signals(|| preload::on_heap(place))
}

/// Fails an allocation, and says why the first time.
fn refuse(bytes: usize, obstacle: Obstacle) -> Address {
    static HAS_TOLD: AtomicBool = AtomicBool::new(false);
    if !HAS_TOLD.swap(true, Ordering::Relaxed) {
        let why = match obstacle {
            Obstacle::Kernel => {
                "without userfaultfd, its write-protection (see `saltpan doctor`) and seccomp; \
                 allow those, or run the program on a larger node"
            }
            Obstacle::Ring => {
                "in a process that uses io_uring; if it gives no memory advice that way \
                 (IORING_OP_MADVISE), set SALTPAN_IO_URING=1"
            }
        };
        let size = Size(bytes as u64);
        background::warn(&format!(
            "an allocation of {size} does not fit in memory, and cannot spill {why}"
        ));
    }
    std::ptr::null_mut()
}

/// The size of the spill that starts at an address.
pub fn size_of(address: Address) -> Option<usize> {
    is_page(address).then(|| deferring_signals(|| spills::size_of(address.addr())))?
}

/// Frees the spill that starts at an address, and says whether there was one.
pub fn free(address: Address) -> bool {
    is_page(address) && deferring_signals(|| spills::free(address.addr()))
}

/// The size of an allocation that [`allocate`] put on the heap.
pub fn size_on_heap(address: Address) -> Option<usize> {
    heap::size_of(address)
}

/// Stops counting an allocation on the heap, which the caller is about to resize or free.
///
/// # Safety
/// If `is_freed`, its bytes must never be read again.
pub unsafe fn forget(address: Address, is_freed: bool) {
    // glibc keeps a freed block in its thread's arena, where no other thread can use it and where
    // `malloc_trim` leaves it. Fresh pages are slower, so they go back only if memory is short.
    if let Some(bytes) = deferring_signals(|| heap::remove(address))
        && is_freed
        && claim::is_short_of(2 * bytes)
        && rustix::thread::gettid() != rustix::process::getpid()
    {
        // SAFETY: these pages lie within the allocation, so none has the heap's own records.
        let _ = unsafe { mapping::drop_pages(heap::pages(address.addr(), bytes)) };
    }
}

fn is_page(address: Address) -> bool {
    !address.is_null() && address.addr().is_multiple_of(PAGE_BYTES as usize)
}
