//! A NumPy allocator (NEP 49) that keeps large temporaries from breaking the node's memory cap.
//!
//! Once a program has connected, its large arrays get the heap only up to a share, counted over all
//! of them. The rest are spilled: views of nameless scratch space, which the node keeps in memory or
//! on flash as its budget allows. The share is small while any thread has flat views open, because
//! those need the memory. Otherwise it is as large as the process's own limit safely allows.
//!
//! NumPy's own switch for allocators is a context variable, which new threads do not inherit. So
//! this one is put inside the default handler instead, and passes on all that it does not spill.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::{CStr, c_int, c_void};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use pyo3::ffi;
use pyo3::prelude::*;
use saltpan_client::{Pool, View, preload, system_calls_work};

use crate::arenas;
use crate::connection::Connection;

/// Smaller arrays are not counted: one block is the least that a spill holds in memory anyway.
const LARGE_BYTES: usize = saltpan_proto::BLOCK_BYTES as usize;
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

/// What an array is for. Each purpose has its own share of the heap.
#[derive(Clone, Copy)]
enum Purpose {
    /// It was made while flat views were open.
    Temporary,
    /// It is a copy out of the pool, or was made with no view open.
    Ordinary,
}

/// Where large arrays go.
#[derive(Clone)]
struct Policy {
    pool: Pool,
    purpose: Purpose,
    heap_share_bytes: usize,
    /// An array also spills if the process would then hold more private memory than this.
    most_private_bytes: usize,
}

impl Policy {
    fn has_room_for(&self, bytes: usize) -> bool {
        let on_heap = ledger().heap_bytes[self.purpose as usize];
        on_heap.saturating_add(bytes) <= self.heap_share_bytes
            && (self.most_private_bytes == usize::MAX
                || private_bytes() + bytes <= self.most_private_bytes)
    }
}

/// The process's resident memory that no file backs: the interpreter, its modules and its arrays.
fn private_bytes() -> usize {
    let text = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let mut pages = text.split(' ').skip(1).map(|count| count.parse::<usize>().unwrap_or(0));
    let (resident, shared) = (pages.next().unwrap_or(0), pages.next().unwrap_or(0));
    resident.saturating_sub(shared) * saltpan_proto::PAGE_BYTES as usize
}

/// A large array that is alive.
enum Large {
    OnHeap { bytes: usize, purpose: Purpose, discard: bool },
    Spilled(View),
}

struct Ledger {
    /// One for each [`Spilling`], by its number. The newest decides.
    policies: BTreeMap<u64, Policy>,
    policies_made: u64,
    /// For ordinary arrays. It outlasts the program's own handle on the pool, as its arrays do.
    standing: Option<Policy>,
    /// By address.
    large: BTreeMap<usize, Large>,
    /// By purpose.
    heap_bytes: [usize; 2],
}

static NUMPYS_OWN: OnceLock<Handler> = OnceLock::new();
static FROM_FILE: OnceLock<usize> = OnceLock::new();
/// Never held across a call that waits or that releases the GIL, so a fork finds it free, unless
/// another thread is at that instant in a `realloc` without the GIL.
static LEDGER: Mutex<Ledger> = Mutex::new(Ledger {
    policies: BTreeMap::new(),
    policies_made: 0,
    standing: None,
    large: BTreeMap::new(),
    heap_bytes: [0; 2],
});

thread_local! {
    /// Overrides the ledger's policy during [`allocate_copy`].
    static COPYING: RefCell<Option<Policy>> = const { RefCell::new(None) };
}

fn ledger() -> MutexGuard<'static, Ledger> {
    LEDGER.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Ledger {
    fn policy(&self) -> Option<&Policy> {
        self.policies.values().next_back().or(self.standing.as_ref())
    }

    fn insert(&mut self, address: *mut c_void, large: Large) {
        if let Large::OnHeap { bytes, purpose, .. } = large {
            self.heap_bytes[purpose as usize] += bytes;
        }
        self.large.insert(address.addr(), large);
    }

    fn remove(&mut self, address: *mut c_void) -> Option<Large> {
        let large = self.large.remove(&address.addr())?;
        if let Large::OnHeap { bytes, purpose, .. } = large {
            self.heap_bytes[purpose as usize] -= bytes;
        }
        Some(large)
    }
}

/// Large temporaries may spill for as long as this object lives.
#[pyclass(frozen, module = "saltpan._native")]
pub struct Spilling {
    number: u64,
}

#[pymethods]
impl Spilling {
    #[new]
    fn new(py: Python<'_>, connection: &Connection, heap_share_bytes: usize) -> PyResult<Self> {
        install(py)?;
        let pool = connection.pool.clone();
        let mut ledger = ledger();
        ledger.policies_made += 1;
        let number = ledger.policies_made;
        let policy = Policy {
            pool,
            purpose: Purpose::Temporary,
            heap_share_bytes,
            most_private_bytes: usize::MAX,
        };
        ledger.policies.insert(number, policy);
        Ok(Self { number })
    }
}

impl Drop for Spilling {
    fn drop(&mut self) {
        let policy = ledger().policies.remove(&self.number);
        drop(policy);
    }
}

/// Lets ordinary arrays spill to this connection's node, in a process that may have `limit_bytes`.
#[pyfunction]
pub fn spill_beyond(py: Python<'_>, connection: &Connection, limit_bytes: usize) -> PyResult<()> {
    install(py)?;
    let replaced = ledger().standing.replace(ordinary(connection, limit_bytes));
    drop(replaced);
    Ok(())
}

/// Calls `make`, whose array counts as an ordinary one even if views are open.
#[pyfunction]
pub fn allocate_copy<'py>(
    connection: &Connection,
    limit_bytes: usize,
    make: &Bound<'py, PyAny>,
) -> PyResult<Bound<'py, PyAny>> {
    let outer = COPYING.replace(Some(ordinary(connection, limit_bytes)));
    let made = make.call0();
    COPYING.set(outer);
    made
}

/// On a stand-in the limit also covers the node, and the windows through which spills are used.
fn ordinary(connection: &Connection, limit_bytes: usize) -> Policy {
    Policy {
        pool: connection.pool.clone(),
        purpose: Purpose::Ordinary,
        heap_share_bytes: limit_bytes / 8 * 3,
        most_private_bytes: limit_bytes / 8 * 5,
    }
}

/// The spill that starts at `address`, if there is one.
#[pyfunction]
pub fn spill_holding(address: usize) -> Option<crate::view::View> {
    match ledger().large.get(&address)? {
        Large::Spilled(view) => Some(crate::view::View::new(view.clone())),
        Large::OnHeap { .. } => None,
    }
}

/// Puts this allocator in front of NumPy's default one, once.
fn install(py: Python<'_>) -> PyResult<()> {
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

/// A new array: spilled, and so zeroed, if it is over its share; otherwise from `on_heap`.
fn allocate(bytes: usize, on_heap: impl FnOnce() -> *mut c_void) -> *mut c_void {
    if bytes < LARGE_BYTES {
        return on_heap();
    }
    let Some(policy) = COPYING.with_borrow(Clone::clone).or_else(|| ledger().policy().cloned())
    else {
        return on_heap();
    };
    let fits = policy.has_room_for(bytes);
    let Policy { pool, purpose, heap_share_bytes, .. } = policy;
    let spilled = if fits || (!system_calls_work() && is_for_a_file()) {
        None
    } else {
        spill(&pool, bytes, heap_share_bytes)
    };
    let (address, large) = match spilled {
        Some(view) => (view.as_ptr().cast(), Large::Spilled(view)),
        None => {
            let spare_bytes = match purpose {
                Purpose::Temporary => pool.memory_bytes() as usize / 8,
                // This share follows the process's limit, so a program outside any cap keeps all.
                Purpose::Ordinary => heap_share_bytes / 3,
            };
            let discard = arenas::must_discard(heap_share_bytes, spare_bytes);
            // It is within this allocator's share, whatever the preloaded library's has left.
            (preload::on_heap(on_heap), Large::OnHeap { bytes, purpose, discard })
        }
    };
    if !address.is_null() {
        ledger().insert(address, large);
    }
    address
}

/// Whether `fromfile` is asking. The kernel cannot write to a spill, and NumPy would not notice: it
/// would return zeros. `np.fromfile` is wrapped to read in pieces; this is for its other names.
fn is_for_a_file() -> bool {
    unsafe extern "C" {
        fn _Unwind_FindEnclosingFunction(address: *mut c_void) -> *mut c_void;
    }
    let mut callers = [std::ptr::null_mut(); 12];
    // SAFETY: the first call fills at most this many places, and the second only looks addresses up.
    unsafe {
        let count = libc::backtrace(callers.as_mut_ptr(), callers.len() as c_int) as usize;
        let mut functions = callers[..count].iter().map(|&at| _Unwind_FindEnclosingFunction(at));
        functions.any(|function| Some(&function.addr()) == FROM_FILE.get())
    }
}

/// `None` with no node to spill to, as in a forked child: NumPy then does what it would without us.
fn spill(pool: &Pool, bytes: usize, heap_share_bytes: usize) -> Option<View> {
    // glibc keeps tens of MiB of freed arrays, which would come out of this one's window.
    #[cfg(target_env = "gnu")]
    if bytes > heap_share_bytes {
        // SAFETY: it only hands free pages back to the kernel.
        unsafe { libc::malloc_trim(0) };
    }
    pool.spill(bytes as u64).ok()
}

unsafe extern "C" fn malloc(context: usize, bytes: usize) -> *mut c_void {
    // SAFETY: NumPy's call, passed on.
    allocate(bytes, || unsafe { (numpys_own().malloc)(context, bytes) })
}

unsafe extern "C" fn calloc(context: usize, count: usize, item_bytes: usize) -> *mut c_void {
    // SAFETY: NumPy's call, passed on.
    let on_heap = || unsafe { (numpys_own().calloc)(context, count, item_bytes) };
    allocate(count.saturating_mul(item_bytes), on_heap)
}

unsafe extern "C" fn realloc(context: usize, old: *mut c_void, bytes: usize) -> *mut c_void {
    // NumPy may call this without the GIL. Its own `realloc` is safe then; its `malloc` is not.
    // SAFETY: each address passed is null or came from NumPy's own allocator.
    let resize = |address, bytes| unsafe { (numpys_own().realloc)(context, address, bytes) };
    let known = ledger().remove(old);
    let Some(large) = known else {
        // Its size is not known, so only the heap can move it. It is counted from here on.
        let new = resize(old, bytes);
        if bytes >= LARGE_BYTES && !new.is_null() {
            let mut ledger = ledger();
            let purpose = ledger.policy().map_or(Purpose::Ordinary, |policy| policy.purpose);
            ledger.insert(new, Large::OnHeap { bytes, purpose, discard: false });
        }
        return new;
    };
    let (old_bytes, was_on_heap) = match &large {
        Large::OnHeap { bytes, .. } => (*bytes, true),
        Large::Spilled(view) => (view.len(), false),
    };
    let mut moved_by_heap = false;
    let new = allocate(bytes, || {
        moved_by_heap = was_on_heap;
        resize(if was_on_heap { old } else { std::ptr::null_mut() }, bytes)
    });
    if new.is_null() {
        ledger().insert(old, large);
    } else if !moved_by_heap {
        // SAFETY: two live allocations of at least that length. A large one is not in the cache of
        // NumPy's own `free`, which therefore needs no GIL.
        unsafe {
            std::ptr::copy_nonoverlapping(old.cast::<u8>(), new.cast(), old_bytes.min(bytes));
            if was_on_heap {
                (numpys_own().free)(context, old, old_bytes);
            }
        }
    }
    new
}

unsafe extern "C" fn free(context: usize, address: *mut c_void, bytes: usize) {
    // `bytes` is only NumPy's best guess, so it cannot tell a spill from the rest.
    let large = ledger().remove(address);
    if let Some(Large::OnHeap { bytes, discard: true, .. }) = large {
        // SAFETY: the array is this long, and is being freed.
        unsafe { arenas::discard(address, bytes) };
    }
    if !matches!(large, Some(Large::Spilled(_))) {
        // SAFETY: NumPy's call, passed on for memory that came from its own allocator.
        unsafe { (numpys_own().free)(context, address, bytes) }
    }
}
