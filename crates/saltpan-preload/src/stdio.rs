//! The C library's streams, which reach the kernel without passing through `syscalls`.
//!
//! `fread`, `fputs`, `fprintf` and the rest hand a large buffer straight to the kernel, and any call
//! may hand it the buffer of `setvbuf`. All do so through two functions that glibc finds in tables,
//! so those entries are replaced.

use std::ffi::{CStr, c_int, c_void};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use libc::FILE;

use crate::first_write::may_add;
use crate::support::keeping_errno;
use crate::syscalls::{appends, write_whole_if};
use crate::transfer::{in_view, is_seekable};
use crate::{bounce, loaded};

type Transfer = unsafe extern "C-unwind" fn(*mut FILE, *mut c_void, isize) -> isize;

// From bits/types/struct_FILE.h.
const ERROR_SEEN: c_int = 0x20;

static READ: AtomicUsize = AtomicUsize::new(0);
static WRITE: AtomicUsize = AtomicUsize::new(0);

pub fn install() {
    replace(c"_IO_file_read", &READ, read);
    wrap_writes();
}

/// Whether streams' writes pass here from now on.
pub fn wrap_writes() -> bool {
    replace(c"_IO_file_write", &WRITE, write)
}

fn replace(name: &CStr, original: &AtomicUsize, hook: Transfer) -> bool {
    original.load(SeqCst) != 0
        || loaded::global(name).is_some_and(|address| {
            original.store(address, SeqCst);
            loaded::replace_pointers(address, hook as usize)
        })
}

unsafe extern "C-unwind" fn read(file: *mut FILE, to: *mut c_void, len: isize) -> isize {
    // SAFETY: the C library's call, passed on to its own function.
    unsafe {
        let next = std::mem::transmute::<usize, Transfer>(READ.load(SeqCst));
        let Some(parts) = in_view(to, len as usize) else { return next(file, to, len) };
        let may_repeat = is_seekable(libc::fileno(file));
        bounce::read(&parts, may_repeat, |to, len, _| next(file, to, len as isize))
    }
}

unsafe extern "C-unwind" fn write(file: *mut FILE, from: *mut c_void, len: isize) -> isize {
    // SAFETY: as in `read`.
    unsafe {
        let next = std::mem::transmute::<usize, Transfer>(WRITE.load(SeqCst));
        if crate::file_log::is_kept()
            && !may_add(keeping_errno(|| libc::fileno(file)), || len.try_into().ok())
        {
            // The C library's own function fails likewise.
            *file.cast::<c_int>() |= ERROR_SEEN;
            return 0;
        }
        let Some(parts) = in_view(from, len as usize) else { return next(file, from, len) };
        let descriptor = libc::fileno(file);
        let write = |from, len, _| next(file, from, len as isize);
        // Every byte must pass through `next`, which keeps the stream's own note of its position.
        write_whole_if(descriptor, || appends(descriptor), &parts, write).max(0)
    }
}
