//! The C library's streams, which reach the kernel without passing through `syscalls`.
//!
//! `fread`, `fputs`, `fprintf` and the rest hand a large buffer straight to the kernel, and any call
//! may hand it the buffer of `setvbuf`. All do so through two functions that glibc finds in tables,
//! so those entries are replaced.

use std::ffi::c_void;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use libc::FILE;

use crate::syscalls::{appends, write_whole_if};
use crate::transfer::{in_view, is_seekable};
use crate::{bounce, loaded};

type Transfer = unsafe extern "C-unwind" fn(*mut FILE, *mut c_void, isize) -> isize;

static READ: AtomicUsize = AtomicUsize::new(0);
static WRITE: AtomicUsize = AtomicUsize::new(0);

pub fn install() {
    let hooks = [(c"_IO_file_read", &READ, read as Transfer), (c"_IO_file_write", &WRITE, write)];
    for (name, original, hook) in hooks {
        if let Some(address) = crate::loaded::global(name) {
            original.store(address, SeqCst);
            loaded::replace_pointers(address, hook as usize);
        }
    }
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
        let Some(parts) = in_view(from, len as usize) else { return next(file, from, len) };
        let descriptor = libc::fileno(file);
        let write = |from, len, _| next(file, from, len as isize);
        // Every byte must pass through `next`, which keeps the stream's own note of its position.
        write_whole_if(descriptor, || appends(descriptor), &parts, write).max(0)
    }
}
