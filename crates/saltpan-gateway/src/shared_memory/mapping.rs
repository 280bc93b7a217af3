//! A writable shared mapping of part of a file.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::ptr;

use rustix::mm::{self, Advice, MapFlags, ProtFlags};

pub(super) struct Mapping {
    start: *mut u8,
    len: u64,
}

// SAFETY: a mapping is not tied to a thread. It hands out only raw pointers, whose users say why
// their accesses are sound.
unsafe impl Send for Mapping {}
// SAFETY: likewise.
unsafe impl Sync for Mapping {}

impl Mapping {
    pub fn new(file: &File, bytes: Range<u64>) -> io::Result<Self> {
        let len = bytes.end - bytes.start;
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        let flags = MapFlags::SHARED | MapFlags::NORESERVE;
        // SAFETY: a fresh mapping at an address of the kernel's choice aliases nothing of ours.
        let start = unsafe {
            mm::mmap(ptr::null_mut(), len as usize, protection, flags, file, bytes.start)
        }?;
        // Users' data has no place in a core file.
        // SAFETY: this advice changes no contents.
        let _ = unsafe { mm::madvise(start, len as usize, Advice::LinuxDontDump) };
        Ok(Self { start: start.cast(), len })
    }

    /// Some of its bytes, valid for as long as the mapping lives.
    pub fn bytes(&self, bytes: Range<u64>) -> *mut [u8] {
        assert!(bytes.start <= bytes.end && bytes.end <= self.len, "outside the mapping");
        let start = self.start.wrapping_add(bytes.start as usize);
        ptr::slice_from_raw_parts_mut(start, (bytes.end - bytes.start) as usize)
    }

    /// Faults whole pages in with one call. Kernels before 5.14 refuse, and then fault on touch.
    pub fn populate(&self, pages: Range<u64>) {
        let pages = self.bytes(pages);
        // SAFETY: the pages are within the mapping, and this advice changes no contents.
        let _ = unsafe { mm::madvise(pages.cast(), pages.len(), Advice::LinuxPopulateWrite) };
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: `new` mapped exactly this, and every slice of it borrows from the mapping's owner.
        let _ = unsafe { mm::munmap(self.start.cast(), self.len as usize) };
    }
}
