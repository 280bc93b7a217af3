//! A NumPy allocator (NEP 49) that sends large arrays through [`spill`], with or without `saltpan exec`.
//!
//! NumPy's own switch for allocators is a context variable, which new threads do not inherit. So
//! this one is put inside the default handler instead, and passes on all that is not spilled.

use std::ffi::{CStr, c_int, c_void};
use std::ptr::null_mut;
use std::sync::OnceLock;

use pyo3::ffi;
use pyo3::prelude::*;
use saltpan_client::spill::{self, LARGE_BYTES};
use saltpan_client::stdio_works;

/// The place of `PyDataMem_DefaultHandler` in NumPy's table, fixed by its ABI.
const DEFAULT_HANDLER_SLOT: usize = 306;
/// Likewise of `PyArray_FromFile`.
const FROM_FILE_SLOT: usize = 72;
const CAPSULE_NAME: &CStr = c"mem_handler";

/// NumPy's `PyDataMem_Handler`, version 1.
#[repr(C)]
#[derive(Clone, Copy)]
struct Handler {
    name: [u8; 127],
    version: u8,
    context: usize,
    malloc: unsafe extern "C" fn(usize, usize) -> *mut c_void,
    calloc: unsafe extern "C" fn(usize, usize, usize) -> *mut c_void,
    realloc: unsafe extern "C" fn(usize, *mut c_void, usize) -> *mut c_void,
    free: unsafe extern "C" fn(usize, *mut c_void, usize),
}

static NUMPYS_OWN: OnceLock<Handler> = OnceLock::new();
static FROM_FILE: OnceLock<usize> = OnceLock::new();

/// Puts this allocator in front of NumPy's default one, once.
pub fn install(py: Python<'_>) -> PyResult<()> {
    if NUMPYS_OWN.get().is_some() {
        return Ok(());
    }
    let api = py.import("numpy._core._multiarray_umath")?.getattr("_ARRAY_API")?;
    // SAFETY: `_ARRAY_API` is a nameless capsule around NumPy's table, where that slot points at a
    // capsule around a handler. The handler that replaces it is never freed.
    unsafe {
        let table = ffi::PyCapsule_GetPointer(api.as_ptr(), std::ptr::null());
        if table.is_null() {
            return Err(PyErr::fetch(py));
        }
        let capsule = **table.cast::<*const *mut ffi::PyObject>().add(DEFAULT_HANDLER_SLOT);
        let own = ffi::PyCapsule_GetPointer(capsule, CAPSULE_NAME.as_ptr()).cast::<Handler>();
        if own.is_null() {
            return Err(PyErr::fetch(py));
        }
        FROM_FILE.get_or_init(|| *table.cast::<usize>().add(FROM_FILE_SLOT));
        if NUMPYS_OWN.set(*own).is_ok() {
            let ours = Box::new(Handler { malloc, calloc, realloc, free, ..*own });
            ffi::PyCapsule_SetPointer(capsule, Box::into_raw(ours).cast());
        }
    }
    Ok(())
}

fn numpys_own() -> &'static Handler {
    NUMPYS_OWN.wait()
}

fn allocate(bytes: usize, old: *mut c_void, on_heap: impl FnOnce() -> *mut c_void) -> *mut c_void {
    if bytes < LARGE_BYTES {
        return on_heap();
    }
    spill::allocate(bytes, old, || stdio_works() || !is_for_a_file(), on_heap)
}

/// Whether `fromfile` is asking. If the kernel cannot write to a spill, NumPy does not notice: it
/// returns zeros.
fn is_for_a_file() -> bool {
    unsafe extern "C" {
        fn _Unwind_FindEnclosingFunction(address: *mut c_void) -> *mut c_void;
    }
    let mut callers = [std::ptr::null_mut(); 20];
    // SAFETY: the first call fills at most this many places, and the second only looks addresses up.
    unsafe {
        let count = libc::backtrace(callers.as_mut_ptr(), callers.len() as c_int) as usize;
        let mut functions = callers[..count].iter().map(|&at| _Unwind_FindEnclosingFunction(at));
        functions.any(|function| Some(&function.addr()) == FROM_FILE.get())
    }
}

unsafe extern "C" fn malloc(context: usize, bytes: usize) -> *mut c_void {
    // SAFETY: NumPy's call, passed on.
    allocate(bytes, null_mut(), || unsafe { (numpys_own().malloc)(context, bytes) })
}

unsafe extern "C" fn calloc(context: usize, count: usize, item_bytes: usize) -> *mut c_void {
    // SAFETY: NumPy's call, passed on.
    let on_heap = || unsafe { (numpys_own().calloc)(context, count, item_bytes) };
    allocate(count.saturating_mul(item_bytes), null_mut(), on_heap)
}

unsafe extern "C" fn realloc(context: usize, old: *mut c_void, bytes: usize) -> *mut c_void {
    let spilled = spill::size_of(old);
    let mut is_moved = false;
    // SAFETY: NumPy's call, passed on for null or for its own memory. NumPy may call this without
    // the GIL. Its own `realloc` is safe then, and its `malloc` is not.
    let mut on_heap = || unsafe {
        is_moved = spilled.is_none();
        spill::forget(old, false);
        (numpys_own().realloc)(context, if is_moved { old } else { null_mut() }, bytes)
    };
    // Only the heap can move an array whose size is not known.
    let Some(old_bytes) = spilled.or_else(|| spill::size_on_heap(old)) else {
        return match bytes < LARGE_BYTES {
            true => on_heap(),
            false => spill::allocate(bytes, old, || false, on_heap),
        };
    };
    let new = allocate(bytes, old, on_heap);
    if !is_moved && !new.is_null() {
        // SAFETY: two live allocations of at least that length. A large one is not in the cache of
        // NumPy's own `free`, which therefore needs no GIL.
        unsafe {
            new.copy_from_nonoverlapping(old, old_bytes.min(bytes));
            free(context, old, old_bytes);
        }
    }
    new
}

unsafe extern "C" fn free(context: usize, address: *mut c_void, bytes: usize) {
    // `bytes` is only NumPy's best guess, so it cannot tell a large array from the rest.
    if !spill::free(address) {
        // SAFETY: NumPy's call, passed on for memory that came from its own allocator.
        unsafe {
            spill::forget(address, true);
            (numpys_own().free)(context, address, bytes);
        }
    }
}
