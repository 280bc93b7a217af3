//! The client's side of the preloaded library, `saltpan-preload`. Without that, none of this does
//! anything.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::c_void;
use std::path::PathBuf;
use std::sync::{Mutex, OnceLock};

use saltpan_proto::Size;
use saltpan_proto::preload::{LEAST_SPILLED_BYTES, Spill, Spiller};

use crate::fork::PerProcess;
use crate::interposer::{self, preloaded as interface};
use crate::{Error, Pool, Result, View, lock};

/// How much of the heap large allocations get before they spill: a size, or `all`.
const HEAP_VARIABLE: &str = "SALTPAN_HEAP";

pub use crate::interposer::is_preloaded as is_loaded;

/// Runs `work` with none of this thread's allocations spilling.
pub fn on_heap<T>(work: impl FnOnce() -> T) -> T {
    let Some(interface) = interface() else { return work() };
    let before = (interface.keep_on_heap)(true);
    let result = work();
    (interface.keep_on_heap)(before);
    result
}

/// The system's allocator, kept from spilling. Whatever calls [`spill_large_allocations`] must have
/// this as its `#[global_allocator]`, or the client could wait for itself to page its own buffers.
pub struct HeapOnly;

impl HeapOnly {
    #[inline]
    fn allocate(bytes: usize, allocate: impl FnOnce() -> *mut u8) -> *mut u8 {
        if bytes < LEAST_SPILLED_BYTES { allocate() } else { on_heap(allocate) }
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

/// Where spills go, and the connection for them. That is made at the first spill, and is not the
/// program's, which it may close whenever it likes.
type Destination = Option<(PathBuf, Option<Pool>)>;

fn destination() -> &'static Mutex<Destination> {
    static OF_PROCESS: PerProcess<Mutex<Destination>> = PerProcess::new();
    OF_PROCESS.get(|_| true, Mutex::default)
}

/// The first node that the program connected to, for forked children that connect to none.
static FIRST_SOCKET: OnceLock<PathBuf> = OnceLock::new();

/// From now on, sends this process's large allocations to the node of `pool`, once they have filled
/// their share of its memory. See [`HeapOnly`].
pub fn spill_large_allocations(pool: &Pool) -> Result<()> {
    static SPILLER: Spiller = Spiller { allocate, free };
    interposer::connect(pool);
    let Some(interface) = interface() else { return Ok(()) };
    let heap_bytes = match std::env::var(HEAP_VARIABLE).unwrap_or_default().as_str() {
        "" => pool.memory_bytes() / 8,
        "all" => u64::MAX,
        size => {
            size.parse::<Size>()
                .map_err(|why| Error::BadValue(format!("{HEAP_VARIABLE}: {why}")))?
                .0
        }
    };
    FIRST_SOCKET.get_or_init(|| pool.socket().into());
    let mut destination = lock(destination());
    if destination.as_ref().is_none_or(|(socket, _)| socket != pool.socket()) {
        *destination = Some((pool.socket().into(), None));
    }
    (interface.start_spilling)(&SPILLER, heap_bytes as usize);
    Ok(())
}

/// With no node to spill to, the allocation goes to the heap as it would without saltpan.
extern "C" fn allocate(bytes: usize) -> Spill {
    let pool = || {
        let mut destination = lock(destination());
        let first = || Some((FIRST_SOCKET.get()?.clone(), None));
        *destination = destination.take().or_else(first);
        let (socket, pool) = destination.as_mut()?;
        *pool = pool.take().or_else(|| Pool::connect_socket(socket).ok());
        pool.clone()
    };
    match pool().and_then(|pool| pool.spill(bytes as u64).ok()) {
        Some(view) => {
            Spill { address: view.as_ptr().cast(), handle: Box::into_raw(Box::new(view)).cast() }
        }
        None => Spill { address: std::ptr::null_mut(), handle: std::ptr::null_mut() },
    }
}

unsafe extern "C" fn free(handle: *mut c_void) {
    // SAFETY: `allocate` made it, and each spill is freed once.
    drop(unsafe { Box::from_raw(handle.cast::<View>()) });
}
