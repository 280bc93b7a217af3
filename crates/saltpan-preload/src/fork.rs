//! Keeps the place of the process's oldest fork handlers for the client.
//!
//! The oldest run nearest to the fork. The client's make other threads wait, so no handler that may
//! wait for one of those should run after them.

use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use saltpan_proto::preload::ForkHandler;

use crate::heap;
use crate::next::interpose;

type Handler = Option<ForkHandler>;

static HAS_PLACE: AtomicBool = AtomicBool::new(false);
static HANDLERS: OnceLock<[ForkHandler; 3]> = OnceLock::new();

/// They allocate, so they cannot come after the handlers of an allocator. The C library's has none.
pub extern "C" fn add_handlers(
    before: ForkHandler,
    in_parent: ForkHandler,
    in_child: ForkHandler,
) -> bool {
    HAS_PLACE.load(SeqCst)
        && heap::is_spilling()
        && HANDLERS.set([before, in_parent, in_child]).is_ok()
}

extern "C" fn run<const NTH: usize>() {
    HANDLERS.get().inspect(|handlers| handlers[NTH]());
}

interpose! {
    // `pthread_atfork` is linked into each library, and calls this.
    ["__register_atfork"]
    next(before: Handler, in_parent: Handler, in_child: Handler, library: *mut c_void) -> c_int {
        static IS_FIRST: AtomicBool = AtomicBool::new(true);
        if IS_FIRST.swap(false, SeqCst) {
            let result = next(Some(run::<0>), Some(run::<1>), Some(run::<2>), std::ptr::null_mut());
            HAS_PLACE.store(result == 0, SeqCst);
        }
        next(before, in_parent, in_child, library)
    }
}
