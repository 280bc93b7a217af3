//! Page-aligned buffers for direct I/O.
//!
//! All but the smallest are carved from huge pages that stay in memory between uses. A transfer then
//! reaches the device as one or two segments instead of one for every page, and streaming takes no
//! page faults.

mod arena;
mod streaming;

use std::alloc::{self, Layout};
use std::ops::{Deref, DerefMut};
use std::ptr::{self, NonNull};
use std::sync::{LazyLock, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::mm::{self, Advice, MapFlags, ProtFlags};

use self::arena::{Arena, HUGE_PAGE_BYTES};
pub use self::streaming::copy_past_cache;
use crate::HEAP;

const PAGE_BYTES: usize = saltpan_proto::PAGE_BYTES as usize;
const MAX_HEAP_BYTES: usize = 32 << 10;
/// Larger buffers come in multiples of this, so that the gaps between them stay usable.
const SIZE_STEP_BYTES: usize = 32 << 10;
/// The arena grows by this many addresses at a time, and never gives them back.
const REGION_BYTES: usize = 256 << 20;

static ARENA: LazyLock<Mutex<Arena>> = LazyLock::new(Mutex::default);
static GROWTH_GATE: OnceLock<Box<dyn Fn(u64) + Send + Sync>> = OnceLock::new();

/// Page-aligned bytes. **A new buffer may hold another user's old bytes**: fill all of it.
pub struct Buffer {
    start: NonNull<u8>,
    size: usize,
    len: usize,
}

// SAFETY: a buffer is plain memory with one owner, like a `Box<[u8]>`.
unsafe impl Send for Buffer {}
// SAFETY: likewise; shared references only read it.
unsafe impl Sync for Buffer {}

impl Buffer {
    /// A buffer of `len` bytes with arbitrary contents.
    pub fn new(len: usize) -> Self {
        let step = if len <= MAX_HEAP_BYTES { PAGE_BYTES } else { SIZE_STEP_BYTES };
        let size = len.max(1).next_multiple_of(step);
        let start = if size > MAX_HEAP_BYTES {
            carve(size)
        } else {
            // SAFETY: `size` is not zero.
            NonNull::new(unsafe { alloc::alloc_zeroed(layout(size)) })
        };
        Self { start: start.unwrap_or_else(|| alloc::handle_alloc_error(layout(size))), size, len }
    }

    /// Shortens the buffer, and frees the room that it no longer needs.
    pub fn truncate(&mut self, len: usize) {
        self.len = self.len.min(len);
        let size = self.len.max(MAX_HEAP_BYTES + 1).next_multiple_of(SIZE_STEP_BYTES);
        if size < self.size {
            give_back(self.start.addr().get() + size, self.size - size);
            self.size = size;
        }
    }

    /// Makes the buffer immutable and cheap to share. It is freed when the last clone is dropped.
    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }

    /// From now on, a thread that makes a buffer of new memory first calls `wait` with that memory's size.
    pub fn gate_growth(wait: impl Fn(u64) + Send + Sync + 'static) {
        GROWTH_GATE.get_or_init(|| Box::new(wait));
    }

    /// The memory that buffers have, and how much more they will have once they are written.
    pub fn measure() -> (u64, u64) {
        let arena = ARENA.lock();
        let (warm_bytes, mut pages) = (arena.warm_bytes(), arena.unwritten.clone());
        drop(arena);
        let mut unwritten_bytes = 0;
        pages.retain(|&page| {
            let bytes = missing_bytes(page);
            unwritten_bytes += bytes;
            bytes == 0
        });
        ARENA.lock().unwritten.retain(|page| !pages.contains(page));
        ((warm_bytes - unwritten_bytes) as u64, unwritten_bytes as u64)
    }

    /// The memory that no buffer is using.
    pub fn idle_bytes() -> u64 {
        ARENA.lock().idle_bytes() as u64
    }

    /// Returns the memory that no buffer is using to the kernel.
    pub fn release_idle() {
        release(Arena::take_idle);
    }

    /// Returns only what no buffer has used since the last call. Clearing a huge page anew costs
    /// more than filling it, so memory that comes and goes with the traffic is kept.
    pub fn release_unused() {
        release(Arena::take_unused);
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the memory is ours, at least `len` long, and was zeroed when it was first made.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr(), self.len) }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and `&mut self` makes this the only reference.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr(), self.len) }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if self.size > MAX_HEAP_BYTES {
            give_back(self.start.addr().get(), self.size);
        } else {
            // SAFETY: `new` allocated it with this layout, and nothing refers to it any more.
            unsafe { alloc::dealloc(self.start.as_ptr(), layout(self.size)) };
        }
    }
}

fn layout(size: usize) -> Layout {
    Layout::from_size_align(size, PAGE_BYTES).expect("a buffer is far smaller than isize::MAX")
}

fn carve(size: usize) -> Option<NonNull<u8>> {
    let mut arena = ARENA.lock();
    let warm_bytes = arena.warm_bytes();
    let start = match arena.take(size) {
        Some(start) => start,
        None => {
            arena.extend(map_region(size.next_multiple_of(REGION_BYTES))?);
            arena.take(size)?
        }
    };
    let new_bytes = arena.warm_bytes() - warm_bytes;
    drop(arena);
    HEAP.note(size as i64);
    GROWTH_GATE.get().filter(|_| new_bytes > 0).inspect(|wait| wait(new_bytes as u64));
    NonNull::new(ptr::with_exposed_provenance_mut(start))
}

/// How much of a huge page of the arena is not in memory.
fn missing_bytes(page: usize) -> usize {
    let mut states = [1u8; HUGE_PAGE_BYTES / PAGE_BYTES];
    // SAFETY: there is a state for each small page, and the call changes nothing else.
    unsafe {
        libc::mincore(ptr::without_provenance_mut(page), HUGE_PAGE_BYTES, states.as_mut_ptr())
    };
    states.iter().filter(|&state| state & 1 == 0).count() * PAGE_BYTES
}

fn map_region(bytes: usize) -> Option<std::ops::Range<usize>> {
    let (protection, flags) =
        (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
    let padded = bytes + HUGE_PAGE_BYTES;
    // SAFETY: a fresh anonymous mapping at an address of the kernel's choice aliases nothing.
    let region = unsafe { mm::mmap_anonymous(ptr::null_mut(), padded, protection, flags) }.ok()?;
    // SAFETY: the advice changes no contents. Without huge pages, all works but more slowly.
    let _ = unsafe { mm::madvise(region, padded, Advice::LinuxHugepage) };
    let start = region.expose_provenance().next_multiple_of(HUGE_PAGE_BYTES);
    Some(start..start + bytes)
}

fn give_back(start: usize, bytes: usize) {
    HEAP.note(-(bytes as i64));
    ARENA.lock().give_back(start..start + bytes);
}

fn release(choose: fn(&mut Arena) -> Vec<usize>) {
    let mut arena = ARENA.lock();
    for page in choose(&mut arena) {
        let page = ptr::with_exposed_provenance_mut(page);
        // SAFETY: the page is in a region of the arena and in no buffer, and the arena is locked, so
        // it stays so. It reads as zeros afterwards.
        let _ = unsafe { mm::madvise(page, HUGE_PAGE_BYTES, Advice::LinuxDontNeed) };
    }
}
