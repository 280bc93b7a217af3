//! Counts the bytes that a step appends to each file, so that a rollback can tell if another writer has
//! appended too. The count is raised before the write, so a crash can only leave it too high.
//!
//! As in `first_write`, a mark on the file description says that its writes are counted.

use std::ffi::c_int;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use libc::syscall;

use crate::file_log;
use crate::support::describe;

/// Each count is a call to the file server. After this many in a step, a process gives its files' counts up.
const MAX_COUNTED_WRITES: u64 = 64;
/// A script's redirections and a logger's files are among these.
const LOW_DESCRIPTORS: c_int = 64;

/// The number of the step, and how many writes have been counted in it.
static COUNTED: [AtomicU64; 2] = [const { AtomicU64::new(0) }; _];

/// Whether the process appends to this file already, as a script's `>>` has it do without being counted.
pub fn is_open(file: &libc::stat) -> bool {
    // SAFETY: the call takes no memory.
    let flags = |it: c_int| unsafe { syscall(libc::SYS_fcntl, it, libc::F_GETFL) } as c_int;
    let appending = (0..LOW_DESCRIPTORS).filter(|&it| flags(it).max(0) & libc::O_APPEND != 0);
    appending
        .filter_map(|it| describe(it, c"".as_ptr()))
        .any(|it| (it.st_dev, it.st_ino) == (file.st_dev, file.st_ino))
}

/// So many bytes, if that is known, are about to be appended. Gives whether to count later ones.
#[cold]
pub fn count(file: c_int, bytes: Option<usize>) -> bool {
    file_log::in_undo_log(|log @ [.., step]| {
        if COUNTED[0].swap(step, SeqCst) != step {
            COUNTED[1].store(0, SeqCst);
        }
        let bytes = bytes.filter(|_| COUNTED[1].fetch_add(1, SeqCst) < MAX_COUNTED_WRITES);
        crate::undo::count_append(file, bytes, log, file_log::read_base)
    })
    .unwrap_or(false)
}
