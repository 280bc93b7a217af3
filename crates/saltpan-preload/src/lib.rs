//! `LD_PRELOAD` this, and a view can be handed to anything, and any large allocation can spill.
//!
//! The kernel does not wait for a view's pages on behalf of an unprivileged user, and never holds
//! them still for a device or another process. So `syscalls`, `stdio` and `mpi` copy a view's bytes
//! through a `bounce` buffer of ordinary memory. `heap` sends large allocations to the node.
//!
//! The library is in every process that a job starts, shells and compilers included. It does nothing
//! until the client library, in the same process, tells it of `spans` or starts it spilling.

mod bounce;
mod callers;
mod client;
mod heap;
mod loaded;
mod mpi;
mod next;
mod spans;
mod staging;
mod stdio;
mod syscalls;

use std::sync::{Mutex, MutexGuard, PoisonError};

use saltpan_proto::preload::Interface;

/// What the client library looks up.
#[unsafe(export_name = "saltpan_preload_2")]
pub static INTERFACE: Interface = Interface {
    connect: client::connect,
    add_span: spans::add,
    remove_span: spans::remove,
    start_spilling: heap::start_spilling,
    keep_on_heap: heap::keep_on_heap,
};

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Ends the program, when going on would give it wrong bytes.
fn die(problem: &str) -> ! {
    for part in ["saltpan: ", problem, "\n"] {
        // SAFETY: the text is this long.
        unsafe { libc::syscall(libc::SYS_write, libc::STDERR_FILENO, part.as_ptr(), part.len()) };
    }
    std::process::abort()
}
