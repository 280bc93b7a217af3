//! `malloc` and its relatives, and so also Fortran's `allocate`, C++'s `new` and Numba's arrays.
//!
//! Large allocations get the heap until together they hold a share of the node's memory. Further
//! ones are spills, which the node keeps in memory or on flash as its budget allows.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicPtr, AtomicUsize};

use saltpan_proto::PAGE_BYTES;
use saltpan_proto::preload::{LEAST_SPILLED_BYTES, Spiller};

use crate::callers;
use crate::next::Next;
use crate::spans::{self, Span};

type Address = *mut c_void;

static SPILLER: AtomicPtr<Spiller> = AtomicPtr::new(null_mut());
static HEAP_SHARE_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
/// The large allocations that are on the heap.
static HEAP_BYTES: AtomicIsize = AtomicIsize::new(0);

thread_local! {
    static KEEP_ON_HEAP: Cell<bool> = const { Cell::new(false) };
}

pub extern "C" fn start_spilling(spiller: &'static Spiller, heap_bytes: usize) {
    HEAP_SHARE_BYTES.store(heap_bytes, SeqCst);
    SPILLER.store(std::ptr::from_ref(spiller).cast_mut(), SeqCst);
}

pub extern "C" fn keep_on_heap(keep: bool) -> bool {
    KEEP_ON_HEAP.replace(keep)
}

/// How much of the node's memory a program's large allocations may take.
pub fn share_bytes() -> usize {
    HEAP_SHARE_BYTES.load(Relaxed)
}

/// The allocator behind this one.
struct Heap {
    malloc: unsafe extern "C" fn(usize) -> Address,
    calloc: unsafe extern "C" fn(usize, usize) -> Address,
    realloc: unsafe extern "C" fn(Address, usize) -> Address,
    memalign: unsafe extern "C" fn(usize, usize) -> Address,
    free: unsafe extern "C" fn(Address),
    usable_size: unsafe extern "C" fn(Address) -> usize,
}

/// `None` only for the allocations that finding it makes, which the loader can do without. That
/// happens at the first allocation, before the process has a second thread.
#[inline]
fn heap() -> Option<&'static Heap> {
    static HEAP: std::sync::OnceLock<Heap> = std::sync::OnceLock::new();
    static IS_FINDING: AtomicBool = AtomicBool::new(false);
    #[allow(clippy::missing_transmute_annotations, reason = "the fields have the types")]
    let find = || {
        let next = |name| Next::new(name).address();
        // SAFETY: the C library has functions of these names and types.
        unsafe {
            Heap {
                malloc: std::mem::transmute(next("malloc\0")),
                calloc: std::mem::transmute(next("calloc\0")),
                realloc: std::mem::transmute(next("realloc\0")),
                memalign: std::mem::transmute(next("memalign\0")),
                free: std::mem::transmute(next("free\0")),
                usable_size: std::mem::transmute(next("malloc_usable_size\0")),
            }
        }
    };
    HEAP.get().or_else(|| (!IS_FINDING.swap(true, SeqCst)).then(|| HEAP.get_or_init(find)))
}

impl Heap {
    /// What an allocation on the heap, or null, adds to the large ones.
    ///
    /// # Safety
    /// It must be live.
    #[inline]
    unsafe fn large_bytes(&self, address: Address) -> isize {
        // SAFETY: the caller's promise.
        let bytes = unsafe { (self.usable_size)(address) };
        if bytes >= LEAST_SPILLED_BYTES { bytes as isize } else { 0 }
    }
}

#[inline]
fn count(change: isize) {
    if change != 0 {
        HEAP_BYTES.fetch_add(change, Relaxed);
    }
}

/// A spill, which starts as zeros, if the heap's share has no room for `bytes` in place of `freed`.
fn spill(bytes: usize, freed: isize) -> Option<Address> {
    // SAFETY: it is null, or came from a reference that lasts for ever.
    let spiller = unsafe { SPILLER.load(SeqCst).as_ref() }?;
    let others = usize::try_from(HEAP_BYTES.load(Relaxed) - freed).unwrap_or(0);
    if bytes < LEAST_SPILLED_BYTES || others.saturating_add(bytes) <= share_bytes() {
        return None;
    }
    if keep_on_heap(true) {
        return None;
    }
    let spill = (!callers::forbid_spilling()).then(|| (spiller.allocate)(bytes));
    keep_on_heap(false);
    let spill = spill.filter(|spill| !spill.address.is_null())?;
    let Some(span) = spans::starting_at(spill.address.addr()) else {
        // SAFETY: the table of spans is full, so nobody has seen this spill.
        unsafe { (spiller.free)(spill.handle) };
        return None;
    };
    span.handle.store(spill.handle, SeqCst);
    span.spiller.store(std::ptr::from_ref(spiller).cast_mut(), SeqCst);
    Some(spill.address)
}

/// The span of an allocation that was spilled.
#[inline]
fn spilled(address: Address) -> Option<&'static Span> {
    let may_be = address.addr().is_multiple_of(PAGE_BYTES as usize) && !address.is_null();
    let span = may_be.then(|| spans::starting_at(address.addr()))??;
    (!span.spiller.load(SeqCst).is_null()).then_some(span)
}

#[inline]
fn allocate(bytes: usize, alignment: usize, on_heap: impl FnOnce(&Heap) -> Address) -> Address {
    let Some(heap) = heap() else { return null_mut() };
    // The heap may round a size up past the limit.
    if bytes < LEAST_SPILLED_BYTES / 2 {
        return on_heap(heap);
    }
    let spill = (alignment <= PAGE_BYTES as usize).then(|| spill(bytes, 0)).flatten();
    spill.unwrap_or_else(|| {
        let address = on_heap(heap);
        // SAFETY: it has just been allocated.
        count(unsafe { heap.large_bytes(address) });
        address
    })
}

#[unsafe(no_mangle)]
extern "C" fn malloc(bytes: usize) -> Address {
    // SAFETY: the program's call, passed on.
    allocate(bytes, 1, |heap| unsafe { (heap.malloc)(bytes) })
}

#[unsafe(no_mangle)]
extern "C" fn calloc(count: usize, item_bytes: usize) -> Address {
    // SAFETY: the program's call, passed on.
    allocate(count.saturating_mul(item_bytes), 1, |heap| unsafe {
        (heap.calloc)(count, item_bytes)
    })
}

#[unsafe(no_mangle)]
extern "C" fn memalign(alignment: usize, bytes: usize) -> Address {
    // SAFETY: the program's call, passed on.
    allocate(bytes, alignment, |heap| unsafe { (heap.memalign)(alignment, bytes) })
}

#[unsafe(no_mangle)]
extern "C" fn aligned_alloc(alignment: usize, bytes: usize) -> Address {
    memalign(alignment, bytes)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn posix_memalign(out: *mut Address, alignment: usize, bytes: usize) -> c_int {
    if !alignment.is_power_of_two() || alignment < size_of::<Address>() {
        return libc::EINVAL;
    }
    let address = memalign(alignment, bytes);
    if address.is_null() {
        return libc::ENOMEM;
    }
    // SAFETY: the program asks for the address to be put here.
    unsafe { out.write(address) };
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn free(address: Address) {
    // SAFETY: the program has this allocation, and gives it up. A spiller lasts for ever.
    unsafe {
        if let Some(span) = spilled(address) {
            let errno = *libc::__errno_location();
            ((*span.spiller.swap(null_mut(), SeqCst)).free)(span.handle.load(SeqCst));
            *libc::__errno_location() = errno;
        } else if let Some(heap) = heap() {
            count(-heap.large_bytes(address));
            (heap.free)(address);
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn realloc(old: Address, bytes: usize) -> Address {
    let Some(heap) = heap() else { return null_mut() };
    // SAFETY: the program has `old`, and each copy is within both allocations.
    unsafe {
        let old_bytes = malloc_usable_size(old);
        let new = match spilled(old) {
            Some(_) if (old_bytes / 2..=old_bytes).contains(&bytes) => return old,
            // Room to grow costs a spill nothing, and each move copies all of it.
            Some(_) if bytes > old_bytes => {
                spill(bytes.saturating_mul(2), 0).unwrap_or_else(|| malloc(bytes))
            }
            Some(_) => malloc(bytes),
            None => {
                let counted = heap.large_bytes(old);
                let Some(new) = (bytes > old_bytes).then(|| spill(bytes, counted)).flatten() else {
                    let new = (heap.realloc)(old, bytes);
                    if !new.is_null() || bytes == 0 {
                        count(heap.large_bytes(new) - counted);
                    }
                    return new;
                };
                new
            }
        };
        if !new.is_null() && !old.is_null() {
            new.copy_from_nonoverlapping(old, old_bytes.min(bytes));
            free(old);
        }
        new
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn malloc_usable_size(address: Address) -> usize {
    match spilled(address) {
        Some(span) => span.end() - address.addr(),
        // SAFETY: the program's call, passed on.
        None => heap().map_or(0, |heap| unsafe { (heap.usable_size)(address) }),
    }
}
