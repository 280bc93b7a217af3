//! An allocator that never waits, for programs whose signal handlers may touch views.
//!
//! A handler may interrupt `malloc` and then fault. Its thread keeps the C library's lock until the
//! pager has served it, so nothing that serves a fault may need that lock, or any other allocator's.
//! Here a thread takes whichever arena is idle. A forked child passes over those that were not.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::UnsafeCell;
use std::mem::ManuallyDrop;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr};

use dlmalloc::Dlmalloc;
use saltpan_proto::PAGE_BYTES;

use crate::mapping::{self, Mapping, Rights};

const PAGE: usize = PAGE_BYTES as usize;
/// From this size on, an allocation is a mapping of its own.
const MAPPED_BYTES: usize = 128 << 10;

/// A `#[global_allocator]` that does not use `malloc`, and so never spills either.
pub struct NeverWaiting;

static FIRST: Arena = Arena::new();

struct Arena {
    is_busy: AtomicBool,
    heap: UnsafeCell<Dlmalloc<Pages>>,
    /// A list of what was freed while it was busy.
    freed: AtomicPtr<Header>,
    next: AtomicPtr<Arena>,
}

// SAFETY: only whoever has set `is_busy` uses the heap.
unsafe impl Sync for Arena {}

/// It lies just before each allocation from an arena.
struct Header {
    /// What the heap returned.
    start: *mut u8,
    /// Its arena; or, once it is in that one's list, the next there.
    link: *mut (),
}

impl Arena {
    const fn new() -> Self {
        Self {
            is_busy: AtomicBool::new(false),
            heap: UnsafeCell::new(Dlmalloc::new_with_allocator(Pages)),
            freed: AtomicPtr::new(null_mut()),
            next: AtomicPtr::new(null_mut()),
        }
    }

    /// `None` if it is busy.
    fn with_heap<T>(&self, work: impl FnOnce(&mut Dlmalloc<Pages>) -> T) -> Option<T> {
        if self.is_busy.load(Acquire) || self.is_busy.swap(true, Acquire) {
            return None;
        }
        // SAFETY: this thread has the heap, and the list has only blocks of it that were given up.
        let result = unsafe {
            let heap = &mut *self.heap.get();
            let mut freed = self.freed.swap(null_mut(), Acquire);
            while !freed.is_null() {
                let Header { start, link } = freed.read();
                heap.c_free(start);
                freed = link.cast();
            }
            work(heap)
        };
        self.is_busy.store(false, Release);
        Some(result)
    }

    /// The one after it, which is made if there is none. Arenas are never unmapped.
    fn next(&self) -> Option<&'static Self> {
        // SAFETY: a new mapping has room for one, and is kept if it is published.
        unsafe {
            if self.next.load(Acquire).is_null() {
                let pages = Mapping::anonymous(size_of::<Self>(), Rights::ReadWrite).ok()?;
                let new = mapping::pointer(pages.addresses().start).cast::<Self>();
                new.write(Self::new());
                if self.next.compare_exchange(null_mut(), new, AcqRel, Acquire).is_ok() {
                    std::mem::forget(pages);
                }
            }
            self.next.load(Acquire).as_ref()
        }
    }

    /// `None` if it is busy, and null if there is no memory.
    fn allocate(&self, layout: Layout) -> Option<*mut u8> {
        let lead = layout.align().max(size_of::<Header>());
        // SAFETY: the block has room for a header before the aligned part that is returned.
        self.with_heap(|heap| unsafe {
            let start = heap.malloc(lead + layout.size(), lead);
            if start.is_null() {
                return start;
            }
            let link = std::ptr::from_ref(self).cast_mut().cast();
            start.add(lead).cast::<Header>().sub(1).write(Header { start, link });
            start.add(lead)
        })
    }

    /// # Safety
    /// The address must be a live allocation from an arena, which is never used again.
    unsafe fn free(address: *mut u8) {
        // SAFETY: the caller's promise. Nobody else reads the header until it is in the list.
        unsafe {
            let header = address.cast::<Header>().sub(1);
            let (start, arena) = ((*header).start, &*(*header).link.cast::<Self>());
            if arena.with_heap(|heap| heap.c_free(start)).is_none() {
                let _ = arena.freed.fetch_update(AcqRel, Acquire, |next| {
                    (*header).link = next.cast();
                    Some(header)
                });
            }
        }
    }
}

fn is_mapped(layout: Layout) -> bool {
    layout.size() >= MAPPED_BYTES && layout.align() <= PAGE
}

/// Zeros, or null.
fn map(bytes: usize) -> *mut u8 {
    let pages = Mapping::anonymous(bytes, Rights::ReadWrite).map(ManuallyDrop::new);
    pages.map_or(null_mut(), |pages| mapping::pointer(pages.addresses().start).cast())
}

/// # Safety
/// The bytes must be from [`map`], and never be used again.
unsafe fn unmap(start: *mut u8, bytes: usize) -> bool {
    // SAFETY: the caller's promise.
    unsafe { rustix::mm::munmap(start.cast(), bytes) }.is_ok()
}

// SAFETY: a layout decides where its allocation comes from, and so where it goes back to.
#[allow(clippy::undocumented_unsafe_blocks, reason = "the comment above covers them")]
unsafe impl GlobalAlloc for NeverWaiting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if is_mapped(layout) {
            return map(layout.size());
        }
        let mut arena = &FIRST;
        loop {
            if let Some(address) = arena.allocate(layout) {
                return address;
            }
            let Some(next) = arena.next() else { return null_mut() };
            arena = next;
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let address = unsafe { self.alloc(layout) };
        if !is_mapped(layout) && !address.is_null() {
            unsafe { address.write_bytes(0, layout.size()) };
        }
        address
    }

    unsafe fn dealloc(&self, address: *mut u8, layout: Layout) {
        match is_mapped(layout) {
            true => _ = unsafe { unmap(address, layout.size()) },
            false => unsafe { Arena::free(address) },
        }
    }
}

/// Where arenas get their memory. It bypasses the C library, where MPI's hooks may call `malloc`.
struct Pages;

// SAFETY: it gives new, private mappings, and `Dlmalloc` gives back only what it was given.
#[allow(clippy::undocumented_unsafe_blocks, reason = "the comment above covers them")]
unsafe impl dlmalloc::Allocator for Pages {
    fn alloc(&self, bytes: usize) -> (*mut u8, usize, u32) {
        (map(bytes), bytes, 0)
    }

    fn remap(&self, _: *mut u8, _: usize, _: usize, _: bool) -> *mut u8 {
        null_mut()
    }

    fn free_part(&self, start: *mut u8, bytes: usize, kept_bytes: usize) -> bool {
        unsafe { unmap(start.add(kept_bytes), bytes - kept_bytes) }
    }

    fn free(&self, start: *mut u8, bytes: usize) -> bool {
        unsafe { unmap(start, bytes) }
    }

    fn can_release_part(&self, _: u32) -> bool {
        true
    }

    fn allocates_zeros(&self) -> bool {
        true
    }

    fn page_size(&self) -> usize {
        PAGE
    }
}

#[cfg(test)]
#[allow(clippy::undocumented_unsafe_blocks, reason = "each block is freed once, with its layout")]
mod tests {
    use std::sync::Mutex;

    use super::*;
    use crate::lock;

    #[test]
    fn nothing_waits_for_a_busy_arena() {
        static ARENA: Arena = Arena::new();
        let layout = Layout::new::<[u64; 100]>();
        let block = ARENA.allocate(layout).unwrap();
        ARENA.with_heap(|_| {
            assert!(ARENA.allocate(layout).is_none());
            unsafe { Arena::free(block) };
        });
        assert_eq!(ARENA.allocate(layout), Some(block));
    }

    #[test]
    fn blocks_keep_their_bytes_while_threads_free_each_others() {
        let places: Vec<Mutex<Option<(usize, Layout)>>> = (0..61).map(|_| None.into()).collect();
        let churn = |seed: usize| {
            for step in (seed..).step_by(8).take(20_000) {
                let bytes =
                    if step % 1001 == 0 { MAPPED_BYTES - 9 + step % 20 } else { step % 999 };
                let layout = Layout::from_size_align(bytes + 1, 1 << (step % 15)).unwrap();
                let (place, new) = (step % 61, unsafe { NeverWaiting.alloc_zeroed(layout) });
                assert!(new.addr().is_multiple_of(layout.align()));
                let new_bytes = unsafe { std::slice::from_raw_parts_mut(new, layout.size()) };
                assert!(new_bytes.iter().all(|&byte| byte == 0));
                new_bytes.fill(place as u8 + 1);
                let old = lock(&places[place]).replace((new.expose_provenance(), layout));
                let Some((old, layout)) = old else { continue };
                let old = mapping::pointer(old).cast::<u8>();
                let old_bytes = unsafe { std::slice::from_raw_parts(old, layout.size()) };
                assert!(old_bytes.iter().all(|&byte| byte == place as u8 + 1));
                unsafe { NeverWaiting.dealloc(old, layout) };
            }
        };
        std::thread::scope(|scope| (0..8).for_each(|seed| _ = scope.spawn(move || churn(seed))));
    }
}
