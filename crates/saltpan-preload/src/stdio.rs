//! `fread` and `fwrite`, which hand a large buffer straight to the kernel, and not through `syscalls`.

use std::ffi::c_void;

use libc::FILE;

use crate::bounce;
use crate::next::interpose;
use crate::syscalls::in_view;

unsafe extern "C" {
    fn flockfile(file: *mut FILE);
    fn funlockfile(file: *mut FILE);
}

/// Runs a transfer as one call on `file`, and returns how many whole items it moved.
///
/// # Safety
/// The file must be open.
unsafe fn items(file: *mut FILE, item_bytes: usize, transfer: impl FnOnce() -> isize) -> usize {
    // SAFETY: the caller's promise. A thread may take this lock again.
    unsafe {
        flockfile(file);
        let moved = transfer();
        funlockfile(file);
        usize::try_from(moved).map_or(0, |bytes| bytes / item_bytes)
    }
}

interpose! {
    ["fread", "fread_unlocked"]
    next(to: *mut c_void, size: usize, count: usize, file: *mut FILE) -> usize {
        let Some(parts) = in_view(to, size.saturating_mul(count)) else {
            return next(to, size, count, file);
        };
        items(file, size, || bounce::read(&parts, true, |to, len, _| next(to, 1, len, file) as isize))
    }
    ["__fread_chk", "__fread_unlocked_chk"]
    next(to: *mut c_void, room: usize, size: usize, count: usize, file: *mut FILE) -> usize {
        let bytes = size.saturating_mul(count);
        let Some(parts) = in_view(to, bytes).filter(|_| bytes <= room) else {
            return next(to, room, size, count, file);
        };
        let read = |to, len, _| next(to, len, 1, len, file) as isize;
        items(file, size, || bounce::read(&parts, true, read))
    }
    ["fwrite", "fwrite_unlocked"]
    next(from: *mut c_void, size: usize, count: usize, file: *mut FILE) -> usize {
        let Some(parts) = in_view(from, size.saturating_mul(count)) else {
            return next(from, size, count, file);
        };
        items(file, size, || bounce::write(&parts, |from, len, _| next(from, 1, len, file) as isize))
    }
}
