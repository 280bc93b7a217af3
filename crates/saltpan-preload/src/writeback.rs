//! Keeps the writes of views from filling memory with a file's dirty pages.
//!
//! Under a cap of cgroup v1 a program can be killed for those, but waits for pages that are being
//! written. All of this may run in a signal handler.

use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::support::{keeping_errno, uncancelled};

/// Half of the slack that a node leaves for the pages of files, whatever its size.
pub const MOST_DIRTY_BYTES: usize = 16 << 20;
pub const STEP_BYTES: usize = 4 << 20;

/// What has been written from views, by descriptor.
static WRITTEN_BYTES: [AtomicUsize; 256] = [const { AtomicUsize::new(0) }; _];

/// Has `write` start the file's writeback at each step, however many calls that takes.
pub fn as_it_goes(
    file: c_int,
    mut write: impl FnMut(*mut c_void, usize, usize) -> isize,
) -> impl FnMut(*mut c_void, usize, usize) -> isize {
    move |from, len, done| {
        let moved = write(from, len, done);
        let (count, bytes) =
            (&WRITTEN_BYTES[file as usize % WRITTEN_BYTES.len()], moved.max(0) as usize);
        if count.fetch_add(bytes, Relaxed) % STEP_BYTES + bytes >= STEP_BYTES {
            keeping_errno(|| uncancelled(|| start(file)));
        }
        moved
    }
}

/// To wait here would take the file's errors from a later `fsync`.
fn start(file: c_int) {
    // SAFETY: a zeroed description is valid, and no call changes the file's bytes.
    unsafe {
        let mut system: libc::statfs = std::mem::zeroed();
        if libc::fstatfs(file, &mut system) == 0 && system.f_type == libc::OVERLAYFS_SUPER_MAGIC {
            // Only this reaches the file beneath. It also drops the pages that are clean.
            libc::posix_fadvise(file, 0, 0, libc::POSIX_FADV_DONTNEED);
        } else {
            libc::sync_file_range(file, 0, 0, libc::SYNC_FILE_RANGE_WRITE);
        }
    }
}
