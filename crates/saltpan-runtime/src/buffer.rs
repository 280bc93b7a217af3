//! Page-aligned buffers for direct I/O, recycled so that streaming does not fault pages in again.

use std::alloc::{self, Layout};
use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::ptr::{self, NonNull};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::mm::{self, MapFlags, ProtFlags};

const PAGE_BYTES: usize = saltpan_proto::PAGE_BYTES as usize;
/// Larger buffers get their own mapping, so that freeing one really returns its memory.
const MAX_HEAP_BYTES: usize = 64 << 10;
/// Mappings come in multiples of this, so that near sizes can stand in for each other.
const SIZE_STEP_BYTES: usize = 128 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const MAX_IDLE_BYTES: usize = 16 << 20;

/// Freed mappings, oldest first.
static IDLE: Mutex<VecDeque<Allocation>> = Mutex::new(VecDeque::new());

/// Page-aligned bytes. **A new buffer may hold another user's old bytes**: fill all of it.
pub struct Buffer {
    allocation: Option<Allocation>,
    len: usize,
}

impl Buffer {
    /// A buffer of `len` bytes with arbitrary contents.
    pub fn new(len: usize) -> Self {
        let step = if len <= MAX_HEAP_BYTES {
            PAGE_BYTES
        } else if len <= HUGE_PAGE_BYTES {
            SIZE_STEP_BYTES
        } else {
            HUGE_PAGE_BYTES
        };
        let size = len.max(1).next_multiple_of(step);
        let recycled = (size > MAX_HEAP_BYTES).then(|| {
            let mut idle = IDLE.lock();
            idle.iter()
                .rposition(|allocation| allocation.size == size)
                .and_then(|at| idle.remove(at))
        });
        Self { allocation: Some(recycled.flatten().unwrap_or_else(|| Allocation::new(size))), len }
    }

    /// Shortens the buffer.
    pub fn truncate(&mut self, len: usize) {
        self.len = self.len.min(len);
    }

    /// Makes the buffer immutable and cheap to share. It is recycled when the last clone is dropped.
    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }

    /// Returns the memory of every recycled buffer that is not in use to the kernel.
    pub fn release_idle() {
        drop(std::mem::take(&mut *IDLE.lock()));
    }

    fn start(&self) -> *mut u8 {
        self.allocation.as_ref().expect("present until the buffer is dropped").start.as_ptr()
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the allocation is ours, at least `len` long, and was initialised when it was made.
        unsafe { std::slice::from_raw_parts(self.start(), self.len) }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and `&mut self` makes this the only reference.
        unsafe { std::slice::from_raw_parts_mut(self.start(), self.len) }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let Some(allocation) = self.allocation.take().filter(Allocation::is_mapped) else { return };
        // Declared before the guard, so that they are unmapped after the lock is released.
        let mut surplus = Vec::new();
        let mut idle = IDLE.lock();
        idle.push_back(allocation);
        while idle.iter().map(|allocation| allocation.size).sum::<usize>() > MAX_IDLE_BYTES {
            surplus.push(idle.pop_front());
        }
    }
}

struct Allocation {
    start: NonNull<u8>,
    size: usize,
}

// SAFETY: an allocation is plain memory with one owner, like a `Box<[u8]>`.
unsafe impl Send for Allocation {}
// SAFETY: likewise; shared references only read it.
unsafe impl Sync for Allocation {}

impl Allocation {
    fn new(size: usize) -> Self {
        let start = if size > MAX_HEAP_BYTES {
            let protection = ProtFlags::READ | ProtFlags::WRITE;
            // SAFETY: a fresh anonymous mapping at an address of the kernel's choice aliases nothing.
            unsafe { mm::mmap_anonymous(ptr::null_mut(), size, protection, MapFlags::PRIVATE) }
                .map_or(ptr::null_mut(), |start| start.cast())
        } else {
            // SAFETY: `size` is not zero.
            unsafe { alloc::alloc_zeroed(Self::layout(size)) }
        };
        let start =
            NonNull::new(start).unwrap_or_else(|| alloc::handle_alloc_error(Self::layout(size)));
        if size >= HUGE_PAGE_BYTES {
            // SAFETY: the range was just mapped, and the advice changes none of its contents.
            let _ = unsafe { mm::madvise(start.as_ptr().cast(), size, mm::Advice::LinuxHugepage) };
        }
        Self { start, size }
    }

    fn layout(size: usize) -> Layout {
        Layout::from_size_align(size, PAGE_BYTES).expect("a buffer is far smaller than isize::MAX")
    }

    fn is_mapped(&self) -> bool {
        self.size > MAX_HEAP_BYTES
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        if self.is_mapped() {
            // SAFETY: `new` mapped exactly this range, and nothing refers to it any more.
            let _ = unsafe { mm::munmap(self.start.as_ptr().cast(), self.size) };
        } else {
            // SAFETY: `new` allocated it with this layout, and nothing refers to it any more.
            unsafe { alloc::dealloc(self.start.as_ptr(), Self::layout(self.size)) };
        }
    }
}
