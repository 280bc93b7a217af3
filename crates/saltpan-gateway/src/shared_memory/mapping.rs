//! A writable shared mapping of part of a file.

use std::ffi::c_void;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::ptr;

use rustix::mm::{self, Advice, MapFlags, ProtFlags};
use saltpan_proto::local::HUGE_PAGE_BYTES;
use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES};

pub(super) struct Mapping {
    /// Where its addresses start, which are one huge page longer than it.
    reserved: *mut c_void,
    start: *mut u8,
    len: u64,
}

// SAFETY: a mapping is not tied to a thread. It hands out only raw pointers, whose users say why
// their accesses are sound.
unsafe impl Send for Mapping {}
// SAFETY: likewise.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// It starts on a huge page, so that the file's huge pages are mapped whole.
    pub fn new(file: &File, bytes: Range<u64>) -> io::Result<Self> {
        let (len, padded) = (bytes.end - bytes.start, bytes.end - bytes.start + HUGE_PAGE_BYTES);
        // SAFETY: a fresh mapping at an address of the kernel's choice aliases nothing of ours.
        let reserved = unsafe {
            mm::mmap_anonymous(
                ptr::null_mut(),
                padded as usize,
                ProtFlags::empty(),
                MapFlags::PRIVATE,
            )
        }?;
        let start = reserved.map_addr(|it| it.next_multiple_of(HUGE_PAGE_BYTES as usize));
        let mapping = Self { reserved, start: start.cast(), len };
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        let flags = MapFlags::SHARED | MapFlags::NORESERVE | MapFlags::FIXED;
        // SAFETY: the addresses lie within those that were just reserved.
        unsafe { mm::mmap(start, len as usize, protection, flags, file, bytes.start) }?;
        // Users' data has no place in a core file.
        // SAFETY: this advice changes no contents.
        let _ = unsafe { mm::madvise(start, len as usize, Advice::LinuxDontDump) };
        Ok(mapping)
    }

    /// Some of its bytes, valid for as long as the mapping lives.
    pub fn bytes(&self, bytes: Range<u64>) -> *mut [u8] {
        assert!(bytes.start <= bytes.end && bytes.end <= self.len, "outside the mapping");
        let start = self.start.wrapping_add(bytes.start as usize);
        ptr::slice_from_raw_parts_mut(start, (bytes.end - bytes.start) as usize)
    }

    /// Whether some bytes of one block have pages already, so that touching them takes no memory.
    pub fn is_resident(&self, bytes: Range<u64>) -> bool {
        let mut all = [0u8; (BLOCK_BYTES / PAGE_BYTES) as usize];
        let bytes = self.bytes(bytes.start / PAGE_BYTES * PAGE_BYTES..bytes.end);
        let pages = &mut all[..bytes.len().div_ceil(PAGE_BYTES as usize)];
        // SAFETY: the bytes are mapped and start on a page, and `pages` has a byte for each page.
        let is_known = unsafe { libc::mincore(bytes.cast(), bytes.len(), pages.as_mut_ptr()) } == 0;
        is_known && pages.iter().all(|it| it & 1 == 1)
    }

    /// Faults whole pages in with one call. Kernels before 5.14 refuse, and then fault on touch.
    pub fn populate(&self, pages: Range<u64>) {
        let pages = self.bytes(pages);
        // SAFETY: the pages are within the mapping, and this advice changes no contents.
        let _ = unsafe { mm::madvise(pages.cast(), pages.len(), Advice::LinuxPopulateWrite) };
    }

    /// Makes one huge page of the bytes from `start` on, and says whether it could. That needs no
    /// privilege or setting, but Linux 6.1, and one page that is there already.
    pub fn collapse(&self, start: u64) -> bool {
        self.populate(start..start + PAGE_BYTES);
        let page = self.bytes(start..start + HUGE_PAGE_BYTES);
        // SAFETY: the page is within the mapping, and this advice changes no contents.
        let collapse =
            || unsafe { libc::madvise(page.cast(), page.len(), libc::MADV_COLLAPSE) == 0 };
        // That error means that somebody had the small page for a moment.
        collapse() || io::Error::last_os_error().raw_os_error() == Some(libc::EAGAIN) && collapse()
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: `new` mapped exactly this, and every slice of it borrows from the mapping's owner.
        let _ = unsafe { mm::munmap(self.reserved, (self.len + HUGE_PAGE_BYTES) as usize) };
    }
}
