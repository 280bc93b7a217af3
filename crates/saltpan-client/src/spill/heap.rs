//! The process's large allocations on the heap, and how much memory it will hold once they are used.
//!
//! The kernel counts a page only when it is first written. So the rest is counted here.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_void;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES};

use crate::per_process::PerProcess;
use crate::{lock, mapping, pager};

const PAGE: usize = PAGE_BYTES as usize;
const BLOCK: usize = BLOCK_BYTES as usize;

#[derive(Default)]
struct Heap {
    /// Sizes, by address.
    allocations: BTreeMap<usize, usize>,
    /// Those that had pages missing when they were last looked at.
    unfilled: BTreeSet<usize>,
    /// The sum of the sizes that are less than a block.
    small_bytes: usize,
    /// Of allocations that are being made.
    reserved_bytes: usize,
    /// The last measurement, unless an allocation has changed since: resident and missing bytes.
    measured: Option<(usize, usize)>,
    has_freed: bool,
}

fn heap() -> MutexGuard<'static, Heap> {
    static OF_PROCESS: PerProcess<Mutex<Heap>> = PerProcess::new();
    lock(OF_PROCESS.get(|_| true, Mutex::default))
}

/// Counts an allocation that is about to be made, until this is dropped.
pub(super) struct Reservation(usize);

impl Reservation {
    pub(super) fn new(bytes: usize) -> Self {
        heap().reserved_bytes += bytes;
        Self(bytes)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        heap().reserved_bytes -= self.0;
    }
}

pub(super) fn insert(address: *mut c_void, bytes: usize) {
    let mut heap = heap();
    heap.allocations.insert(address.addr(), bytes);
    heap.unfilled.insert(address.addr());
    heap.small_bytes += if bytes < BLOCK { bytes } else { 0 };
    heap.measured = None;
}

pub(super) fn remove(address: *mut c_void) -> Option<usize> {
    let mut heap = heap();
    let bytes = heap.allocations.remove(&address.addr())?;
    heap.unfilled.remove(&address.addr());
    heap.small_bytes -= if bytes < BLOCK { bytes } else { 0 };
    (heap.measured, heap.has_freed) = (None, true);
    Some(bytes)
}

/// How many allocations there are. Those of less than a block count in part.
pub(super) fn count() -> usize {
    heap().allocations.values().map(|&bytes| bytes.min(BLOCK)).sum::<usize>() / BLOCK
}

/// Whether the slack covers an allocation. A loop's small temporaries come and go too fast to spill.
pub(super) fn is_negligible(bytes: usize) -> bool {
    bytes < BLOCK && heap().small_bytes < 8 * BLOCK
}

pub(super) fn size_of(address: *mut c_void) -> Option<usize> {
    heap().allocations.get(&address.addr()).copied()
}

/// Has glibc hand back the memory of freed allocations, and says whether there may have been any.
pub(super) fn trim() -> bool {
    let has_freed = std::mem::take(&mut heap().has_freed);
    // SAFETY: it only hands free pages back to the kernel.
    has_freed && unsafe { libc::malloc_trim(0) } != 0
}

/// The private memory that the process will hold when it has written all its large allocations.
pub(super) fn committed_bytes() -> usize {
    let (resident_bytes, unwritten_bytes) = measure();
    resident_bytes + unwritten_bytes
}

/// The part of that which it holds now, and the rest.
pub(super) fn measure() -> (usize, usize) {
    let Heap { allocations, unfilled, reserved_bytes, measured, .. } = &mut *heap();
    let resident = resident_bytes();
    if measured.is_none_or(|(then, _)| then != resident) {
        let mut missing = 0;
        unfilled.retain(|address| {
            let bytes =
                mapping::missing_pages(pages(*address, allocations[address])).count() * PAGE;
            missing += bytes;
            bytes > 0
        });
        // Read again, so that a page that was written meanwhile is counted twice and not never.
        *measured = Some((if missing > 0 { resident_bytes() } else { resident }, missing));
    }
    let (resident, missing) = measured.unwrap_or_default();
    (resident, missing + *reserved_bytes)
}

/// The whole pages of an allocation.
pub(super) fn pages(address: usize, bytes: usize) -> Range<usize> {
    address.next_multiple_of(PAGE)..(address + bytes) / PAGE * PAGE
}

/// What the process holds that no file backs, but for its pagers' part, which their allowances cover.
fn resident_bytes() -> usize {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let mut pages = statm.split(' ').skip(1).map(|count| count.parse::<usize>().unwrap_or(0));
    let (resident, shared) = (pages.next().unwrap_or(0), pages.next().unwrap_or(0));
    (resident.saturating_sub(shared) * PAGE).saturating_sub(pager::private_bytes())
}
