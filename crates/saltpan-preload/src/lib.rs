//! The `LD_PRELOAD` library by which system calls and MPI work on views, and large allocations spill.
//!
//! The kernel does not wait for a view's pages on behalf of an unprivileged user, and cannot pin
//! them for a device or another process. So `syscalls`, `stdio`, `aio` and `mpi` copy a view's bytes
//! through `staging` buffers of ordinary memory. `heap` sends large allocations to the node, and
//! `waits`, `advice`, `paths` and `results` let those be used like any others. `signals` and `timers`
//! serve the fallback on SIGSEGV. `file_log`, with `spawn`, tells a job's rank which files are used, and `undo`
//! and `first_write` save what a restart needs to put them back.
//!
//! The library is in every process that a job starts, shells and compilers included. It does nothing
//! until the client library, in the same process, tells it of `spans` or starts it spilling,
//! unless the process belongs to a restartable job.

mod advice;
mod aio;
mod appends;
mod attempt;
mod bounce;
mod callers;
mod client;
mod exec;
mod file_log;
mod first_write;
mod fork;
mod heap;
mod layers;
mod loaded;
mod mapping;
mod mpi;
mod next;
mod paths;
mod results;
mod signals;
mod spans;
mod spawn;
mod staging;
mod stdio;
mod support;
mod syscalls;
mod timers;
mod transfer;
mod undo;
mod waits;
mod writeback;

use saltpan_proto::preload::{Client, Interface};

/// What the client library looks up.
#[unsafe(export_name = "saltpan_preload_10")]
pub static INTERFACE: Interface = Interface {
    connect,
    add_span,
    remove_span: spans::remove,
    start_spilling: heap::start_spilling,
    keep_on_heap: heap::keep_on_heap,
    end_receives: mpi::end_receives,
    keep_fault_handler: signals::keep_fault_handler,
    add_fork_handlers: fork::add_handlers,
    wrap_advice: advice::wrap,
    start_file_log: file_log::start,
    mute_looks: file_log::mute_looks,
};

extern "C" fn connect(client: Client) {
    if client::remember(client) {
        stdio::install();
        syscalls::wrap_transfers();
        advice::wrap_protection();
    }
    mpi::rebind();
}

extern "C" fn add_span(start: usize, end: usize, keeps_rights: bool) {
    // A forked child adds its parent's views again, and must not wait for the loader's locks then.
    if !client::is_preloaded() && spans::starting_at(start).is_none() {
        mpi::rebind();
    }
    spans::add(start, end, keeps_rights);
}
