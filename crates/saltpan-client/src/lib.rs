//! A program's side of a saltpan pool: transactions, copy calls and flat views.
//!
//! Every call blocks, and every object may be shared between threads.
//!
//! ```no_run
//! use saltpan_client::{BeginOptions, Declared, Hints, Index, Intent, Pool};
//!
//! let pool = Pool::connect()?;
//! let array = pool.open("ocean/mask")?;
//! let whole = Declared { array: array.id, intent: Intent::Read(Index::default()) };
//! let txn = pool.begin(&[(whole, Hints::default())], BeginOptions::default())?;
//! let view = txn.view(0)?;
//! // SAFETY: a view's bytes can be read for as long as it lives, and nobody writes these.
//! let bytes = unsafe { std::slice::from_raw_parts(view.as_ptr(), view.len()) };
//! println!("{} wet cells", bytes.iter().filter(|&&cell| cell != 0).count());
//! txn.commit()?;
//! # Ok::<(), saltpan_client::Error>(())
//! ```

mod allocator;
mod background;
mod batch;
mod blank;
mod cancellation;
mod catalog;
mod changes;
mod complaints;
mod connection;
mod copy;
mod cut_off;
mod dask;
mod deferral;
mod dependents;
mod descriptor;
mod fd_table;
mod forecast;
mod fork;
mod fork_gate;
mod gather;
pub mod guard;
mod history;
mod identity;
mod interposer;
mod interrupt;
mod last_thread;
pub mod launcher;
mod link;
mod listing;
mod locate;
mod mapping;
mod memory;
mod pager;
mod per_process;
mod pin;
mod pool;
pub mod preload;
pub mod rank;
mod read_ahead;
mod remote;
mod renewal;
mod restart_wait;
mod service;
mod session;
mod signals;
mod slot_pairs;
mod small_reads;
pub mod spill;
mod transaction;
mod trap;
pub mod trust;
mod umask;
mod view;
mod view_spec;
mod wire;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use allocator::NeverWaiting;
pub use batch::Batch;
pub use cancellation::uncancelled;
pub use complaints::{Complaint, Complaints};
pub use dask::may_be_repeated_by_dask;
pub use deferral::deferring_signals;
pub use gather::Lattice;
pub use history::LogLine;
pub use interrupt::set_interrupt_check;
pub use listing::Listing;
pub use mapping::check_page_size;
pub use pager::set_resident_limit;
pub use pin::{PassingSnapshot, Pin, PinnedTree};
pub use pool::{BeginOptions, GuardedBegin, Pool, set_guard};
pub use restart_wait::limit_restart_wait;
pub use saltpan_proto::local::Hints;
pub use saltpan_proto::status::{self, Counters, PoolStatus};
pub use saltpan_proto::{
    Access, ArrayId, ArrayInfo, ArraySpec, Axis, BLOCK_BYTES, CatalogChange, Committed, Declared,
    Edit, Error, ErrorKind, Expected, GroupInfo, Index, Intent, NodeId, Opened, Outcome,
    PinnedArray, PoolId, Reach, Reason, Result, Revision, Selection, SnapshotSummary, TxnId,
    Version,
};
pub use service::{check_service, silent_peers};
pub use transaction::Transaction;
pub use trap::{
    SYSTEM_CALL_ADVICE, commit_limit, fault_mechanism, has_kernel_faults, has_ordinary_spills,
    has_paged_views, stdio_works, system_calls_work,
};
pub use umask::default_mode;
pub use view::{PinnedSpan, View};

/// What `saltpan-team` needs in order to wait, fork and fail as this crate does.
pub mod process {
    pub use crate::background::warn;
    pub use crate::interposer::{mute_looks, start_file_log};
    pub use crate::interrupt::WaitLimit;
    pub use crate::per_process::PerProcess;
}

/// Locks whether or not a holder panicked: no critical section here is left half done.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The error for a system call that failed on this machine.
pub fn system_error(doing: &str, error: impl Into<std::io::Error>) -> Error {
    Error::unavailable(format!("cannot {doing}: {}", error.into()))
}
