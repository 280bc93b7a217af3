//! `malloc` and its relatives, and so also Fortran's `allocate`, C++'s `new` and Numba's arrays.
//!
//! Once the program has connected, the client library decides where each large allocation goes.
//! Until then, and for good in a program with an allocator of its own, every call is passed on.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::null_mut;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Once, OnceLock};

use saltpan_proto::PAGE_BYTES;
use saltpan_proto::preload::{LARGE_BYTES, Request, Spiller};

use crate::callers::may_spill;
use crate::mpi::temporaries;
use crate::next::Next;
use crate::{client, loaded, next, spans};

type Address = *mut c_void;

static SPILLER: OnceLock<&'static Spiller> = OnceLock::new();
static IS_WRAPPED_LATE: AtomicBool = AtomicBool::new(false);
const WRAPPED_LATE: [&CStr; 8] = [
    c"malloc",
    c"calloc",
    c"realloc",
    c"memalign",
    c"aligned_alloc",
    c"posix_memalign",
    c"free",
    c"malloc_usable_size",
];

thread_local! {
    static KEEP_ON_HEAP: Cell<bool> = const { Cell::new(false) };
}

/// Other allocators, such as mimalloc's and the sanitizers', free through functions of their own,
/// which would take a spill for one of their blocks.
pub extern "C" fn start_spilling(spiller: &'static Spiller) {
    if loaded::is_first_to_define(c"free") && is_c_librarys_next() {
        SPILLER.get_or_init(|| spiller);
    }
}

/// Leads the program's calls here for the sake of [`temporaries`], although this library was loaded late.
pub fn wrap_late() {
    static WRAPPED: Once = Once::new();
    WRAPPED.call_once(|| {
        let next_is_first =
            |heap: &Heap| loaded::first_definition(c"free") == Some(heap.free as usize);
        if !client::is_preloaded() && is_c_librarys_next() && heap().is_some_and(next_is_first) {
            next::wrap_late(&WRAPPED_LATE);
            IS_WRAPPED_LATE.store(true, SeqCst);
        }
    });
}

/// Whether the allocator behind this one is the C library's.
fn is_c_librarys_next() -> bool {
    let library_of = |address: Address| {
        // SAFETY: a zeroed description is valid, and the call only fills it in.
        unsafe {
            let mut found: libc::Dl_info = std::mem::zeroed();
            libc::dladdr(address, &mut found);
            found.dli_fbase
        }
    };
    heap().is_some_and(|heap| {
        library_of(heap.free as Address)
            == library_of(Next::new("gnu_get_libc_version\0").address())
    })
}

/// If so, the allocator is the C library's.
pub fn is_spilling() -> bool {
    SPILLER.get().is_some()
}

pub extern "C" fn keep_on_heap(keep: bool) -> bool {
    KEEP_ON_HEAP.replace(keep)
}

/// AddressSanitizer refuses to start behind a preloaded library, unless it is told that this is safe.
#[unsafe(no_mangle)]
extern "C" fn __asan_default_options() -> *const c_char {
    c"verify_asan_link_order=0".as_ptr()
}

/// ThreadSanitizer sees the client's calls of `memcpy` but not its atomics, so it would take each
/// message between the client's threads for a race.
#[unsafe(no_mangle)]
extern "C" fn __tsan_default_suppressions() -> *const c_char {
    c"race:libsaltpan.so\n".as_ptr()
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
    static HEAP: OnceLock<Heap> = OnceLock::new();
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

/// Who spilled an allocation, if it was spilled.
#[inline]
fn spiller_of(address: Address) -> Option<&'static Spiller> {
    let may_be = address.addr().is_multiple_of(PAGE_BYTES as usize) && !address.is_null();
    SPILLER.get().copied().filter(|_| may_be && spans::contain(address, 1))
}

/// The size of an allocation that is not on the heap.
fn spilled_bytes(address: Address) -> Option<usize> {
    spiller_of(address)
        .map(|spiller| (spiller.size_of)(address))
        .or_else(|| temporaries::size_of(address))
}

/// Has the client stop counting an allocation on the heap, if it is large.
///
/// # Safety
/// It must be live or null. If `is_freed`, it must never be read again.
#[inline]
unsafe fn forget(heap: &Heap, address: Address, is_freed: bool) {
    // SAFETY: the caller's promise.
    unsafe {
        if let Some(spiller) = SPILLER.get()
            && (heap.usable_size)(address) >= LARGE_BYTES
        {
            (spiller.forget)(address, is_freed);
        }
    }
}

/// An allocation from `on_heap`, or a spill. It may be to replace `old`.
///
/// Sanitizers allocate before thread-local variables work, and look at who their caller is. So what
/// is passed on touches none of those, and is a tail call.
#[inline(always)]
fn allocate(bytes: usize, old: Address, on_heap: impl FnMut(&Heap) -> Address) -> Address {
    match bytes >= LARGE_BYTES && is_choosing() {
        true => allocate_large(bytes, old, on_heap),
        false => heap().map_or(null_mut(), on_heap),
    }
}

/// Whether some allocations may lie elsewhere than on the heap.
#[inline(always)]
fn is_choosing() -> bool {
    is_spilling() || IS_WRAPPED_LATE.load(SeqCst)
}

#[inline(never)]
fn allocate_large<F>(bytes: usize, old: Address, mut on_heap: F) -> Address
where
    F: FnMut(&Heap) -> Address,
{
    unsafe extern "C" fn call<F: FnMut(&Heap) -> Address>(on_heap: Address) -> Address {
        // SAFETY: it is the request's context.
        heap().map_or(null_mut(), unsafe { &mut *on_heap.cast::<F>() })
    }
    if KEEP_ON_HEAP.get() {
        return heap().map_or(null_mut(), on_heap);
    } else if let Some(in_file) = temporaries::allocate(bytes) {
        return in_file;
    }
    let Some(spiller) = SPILLER.get() else { return heap().map_or(null_mut(), on_heap) };
    let context = (&raw mut on_heap).cast();
    // SAFETY: the context outlives the call.
    unsafe { (spiller.allocate)(&Request { bytes, old, may_spill, on_heap: call::<F>, context }) }
}

#[unsafe(no_mangle)]
extern "C" fn malloc(bytes: usize) -> Address {
    // SAFETY: the program's call, passed on.
    allocate(bytes, null_mut(), move |heap| unsafe { (heap.malloc)(bytes) })
}

#[unsafe(no_mangle)]
extern "C" fn calloc(count: usize, item_bytes: usize) -> Address {
    // SAFETY: the program's call, passed on.
    let on_heap = move |heap: &Heap| unsafe { (heap.calloc)(count, item_bytes) };
    allocate(count.saturating_mul(item_bytes), null_mut(), on_heap)
}

#[unsafe(no_mangle)]
extern "C" fn memalign(alignment: usize, bytes: usize) -> Address {
    allocate_aligned(alignment, bytes)
}

/// The exported functions never call each other: if this library is loaded late, that reaches the C library's.
#[inline(always)]
fn allocate_aligned(alignment: usize, bytes: usize) -> Address {
    // SAFETY: the program's call, passed on.
    let on_heap = |heap: &Heap| unsafe { (heap.memalign)(alignment, bytes) };
    match alignment <= PAGE_BYTES as usize {
        true => allocate(bytes, null_mut(), on_heap),
        false => heap().map_or(null_mut(), on_heap),
    }
}

#[unsafe(no_mangle)]
extern "C" fn aligned_alloc(alignment: usize, bytes: usize) -> Address {
    allocate_aligned(alignment, bytes)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn posix_memalign(out: *mut Address, alignment: usize, bytes: usize) -> c_int {
    if !alignment.is_power_of_two() || alignment < size_of::<Address>() {
        return libc::EINVAL;
    }
    let address = allocate_aligned(alignment, bytes);
    if address.is_null() {
        return libc::ENOMEM;
    }
    // SAFETY: the program asks for the address to be put here.
    unsafe { out.write(address) };
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn free(address: Address) {
    // SAFETY: the program's call.
    unsafe { release(address) }
}

#[inline(always)]
unsafe fn release(address: Address) {
    // SAFETY: the program has this allocation, and gives it up.
    unsafe {
        if let Some(spiller) = spiller_of(address) {
            (spiller.free)(address);
        } else if !temporaries::free(address)
            && let Some(heap) = heap()
        {
            forget(heap, address, true);
            (heap.free)(address);
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn realloc(old: Address, bytes: usize) -> Address {
    // SAFETY: the program's call, passed on.
    unsafe {
        match is_choosing() {
            true => resize(old, bytes),
            false => heap().map_or(null_mut(), |heap| (heap.realloc)(old, bytes)),
        }
    }
}

#[inline(never)]
unsafe fn resize(old: Address, bytes: usize) -> Address {
    let (spilled, mut is_moved) = (spilled_bytes(old), false);
    if spilled.is_some_and(|old_bytes| (old_bytes / 4..=old_bytes).contains(&bytes)) {
        return old;
    }
    // SAFETY: the program has `old`, and the copy is within both allocations.
    unsafe {
        let new = allocate(bytes, old, |heap| {
            if spilled.is_some() {
                return (heap.malloc)(bytes);
            }
            is_moved = true;
            forget(heap, old, false);
            (heap.realloc)(old, bytes)
        });
        if !is_moved && !new.is_null() && !old.is_null() {
            new.copy_from_nonoverlapping(old, usable_bytes(old).min(bytes));
            release(old);
        }
        new
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn malloc_usable_size(address: Address) -> usize {
    // SAFETY: the program's call.
    unsafe { usable_bytes(address) }
}

#[inline(always)]
unsafe fn usable_bytes(address: Address) -> usize {
    // SAFETY: the program's call, passed on.
    let on_heap = || heap().map_or(0, |heap| unsafe { (heap.usable_size)(address) });
    spilled_bytes(address).unwrap_or_else(on_heap)
}
