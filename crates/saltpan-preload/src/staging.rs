//! Ordinary memory, for a copy of bytes that are in a view. Signal handlers may use large ones.

use std::mem::ManuallyDrop;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use crate::mapping::{map, map_file};
use crate::support::{keeping_errno, lock, warn};
use crate::{client, heap, writeback};

/// A multiple of what direct I/O needs.
pub const PIECE_BYTES: usize = 1 << 20;

/// Smaller ones come from `malloc`, which reuses its pages.
const MIN_MAPPED_BYTES: usize = 512 << 10;
/// Making a file for less would cost more than it saves.
const MIN_FILE_BYTES: usize = 2 << 20;
/// Lesser ones that must go to a file share one of this size.
const SHARED_FILE_BYTES: usize = 4 * MIN_FILE_BYTES;
const CACHE_LINE_BYTES: usize = 64;
/// What they hold of the memory that the kernel cannot write out, spares included.
static ANONYMOUS_BYTES: AtomicUsize = AtomicUsize::new(0);
/// Mappings that have their pages already, which makes a message ten times quicker. Nobody waits for
/// this lock, since its holder may be the interrupted thread, or gone in a fork.
static SPARES: Mutex<[Option<Mapping>; 16]> = Mutex::new([const { None }; _]);

pub struct Staging {
    start: *mut u8,
    len: usize,
    source: Source,
}

enum Source {
    Heap,
    Own(Mapping),
    SharedFile { _mapping: Arc<Mapping> },
}

struct Mapping {
    address: usize,
    len: usize,
    anonymous_bytes: usize,
}

// SAFETY: the memory is this value's own.
unsafe impl Send for Staging {}

impl Staging {
    /// `len` bytes, of which `touched_bytes` at most will be used. Once the process has its share of
    /// these, they are nameless files, whose pages the kernel can write out if memory is short.
    pub fn new(len: usize, touched_bytes: usize) -> Option<Self> {
        if len < MIN_MAPPED_BYTES {
            let before = heap::keep_on_heap(true);
            // SAFETY: any size may be asked for.
            let start = unsafe { libc::malloc(len.max(1)) }.cast::<u8>();
            heap::keep_on_heap(before);
            return (!start.is_null()).then(|| {
                ANONYMOUS_BYTES.fetch_add(len, Relaxed);
                Self { start, len, source: Source::Heap }
            });
        }
        let mapping = Mapping::spare(len).or_else(|| Mapping::new(len, touched_bytes.min(len)))?;
        Some(Self { start: mapping.address as *mut u8, len, source: Source::Own(mapping) })
    }

    /// Likewise for a caller that may keep any number of them, so that small ones must go to files too.
    /// It is not for signal handlers.
    pub fn one_of_many(len: usize, touched_bytes: usize) -> Option<Self> {
        let is_shared = len < MIN_FILE_BYTES && !make_room(touched_bytes.min(len));
        let shared = is_shared.then(|| Self::in_shared_file(len)).flatten();
        shared.or_else(|| Self::new(len, touched_bytes))
    }

    fn in_shared_file(len: usize) -> Option<Self> {
        /// The newest such file, and how much of it has been given out.
        static NEWEST: Mutex<Option<(Arc<Mapping>, usize)>> = Mutex::new(None);
        let mut newest = lock(&NEWEST);
        let (file, at) = match newest.take() {
            Some((file, _)) if Arc::strong_count(&file) == 1 => (file, 0),
            Some((file, used)) if used + len <= file.len => (file, used),
            _ => (Arc::new(Mapping::beyond_share(SHARED_FILE_BYTES, true)?), 0),
        };
        *newest = Some((Arc::clone(&file), (at + len).next_multiple_of(CACHE_LINE_BYTES)));
        let start = (file.address + at) as *mut u8;
        Some(Self { start, len, source: Source::SharedFile { _mapping: file } })
    }

    /// Whether it has a file to itself.
    pub fn is_in_file(&self) -> bool {
        matches!(&self.source, Source::Own(mapping) if mapping.anonymous_bytes == 0)
    }

    /// `len` bytes that will all be used, or one piece if they are too many and no file has room.
    pub fn at_most(len: usize) -> Option<Self> {
        if len <= client::staging_bytes() {
            return Self::new(len, len);
        }
        let Some(start) = map_file(len, true) else {
            return Self::new(PIECE_BYTES, PIECE_BYTES);
        };
        let mapping = Mapping { address: start.expose_provenance(), len, anonymous_bytes: 0 };
        Some(Self { start, len, source: Source::Own(mapping) })
    }

    /// `len` bytes that nothing will use again, so the kernel may go on reading their pages.
    pub fn for_one_use(len: usize) -> Option<Self> {
        let start = map(len, -1)?;
        let mapping = Mapping { address: start.expose_provenance(), len, anonymous_bytes: 0 };
        Some(Self { start, len, source: Source::Own(mapping) })
    }

    pub fn address(&self) -> usize {
        self.start.expose_provenance()
    }

    /// Copies bytes in at an offset. A large file is written back as it fills: see [`writeback`].
    ///
    /// # Safety
    /// The bytes must be readable, and must fit.
    pub unsafe fn fill(&mut self, at: usize, from: *const u8, len: usize) {
        const STEP: usize = 2 * writeback::STEP_BYTES;
        let is_large_file = self.len > writeback::MOST_DIRTY_BYTES && self.is_in_file();
        let mut end = at;
        while end < at + len {
            let start = end;
            end = (start + 1).next_multiple_of(STEP).min(at + len);
            // SAFETY: the caller's promise, and a step that is written back lies within the mapping.
            unsafe {
                self.start.add(start).copy_from(from.add(start - at), end - start);
                if is_large_file && end.is_multiple_of(STEP) {
                    let step = self.start.add(end - STEP);
                    keeping_errno(|| libc::syscall(libc::SYS_msync, step, STEP, libc::MS_SYNC));
                }
            }
        }
    }

    pub fn bytes(&mut self) -> &mut [u8] {
        // SAFETY: it is this long, and this value's own.
        unsafe { std::slice::from_raw_parts_mut(self.start, self.len) }
    }
}

/// Addresses that are kept for a copy that can lie nowhere else.
pub struct Place(Mapping);

impl Place {
    /// `None` if any of them is in use.
    pub fn reserve(addresses: Range<usize>) -> Option<Self> {
        let (wanted, len) = (addresses.start as *mut _, addresses.len());
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED_NOREPLACE;
        // SAFETY: this replaces nothing.
        let got = unsafe { libc::mmap(wanted, len, libc::PROT_NONE, flags, -1, 0) };
        (got != libc::MAP_FAILED)
            .then(|| Self(Mapping { address: got.expose_provenance(), len, anonymous_bytes: 0 }))
            .filter(|_| got == wanted)
    }

    /// Like [`Staging::new`].
    pub fn fill(mut self, touched_bytes: usize) -> Option<Staging> {
        let (start, len) = (self.0.address as *mut u8, self.0.len);
        let fresh = Mapping::new(len, touched_bytes.min(len))?;
        let flags = (libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED) as usize;
        // SAFETY: both mappings are this function's own.
        let moved =
            unsafe { libc::syscall(libc::SYS_mremap, fresh.address, len, len, flags, start) };
        (moved != -1).then(|| {
            self.0.anonymous_bytes = ManuallyDrop::new(fresh).anonymous_bytes;
            Staging { start, len, source: Source::Own(self.0) }
        })
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        match std::mem::replace(&mut self.source, Source::Heap) {
            Source::Own(mapping) => mapping.keep_as_spare(),
            Source::SharedFile { .. } => {}
            Source::Heap => {
                ANONYMOUS_BYTES.fetch_sub(self.len, Relaxed);
                // SAFETY: it came from `malloc`, and its user has finished with it.
                unsafe { libc::free(self.start.cast()) }
            }
        }
    }
}

impl Mapping {
    fn new(len: usize, touched_bytes: usize) -> Option<Self> {
        if !make_room(touched_bytes)
            && len >= MIN_FILE_BYTES
            && let Some(in_file) = Self::beyond_share(len, touched_bytes == len)
        {
            return Some(in_file);
        }
        let address = map(len, -1)?.expose_provenance();
        ANONYMOUS_BYTES.fetch_add(touched_bytes, Relaxed);
        Some(Self { address, len, anonymous_bytes: touched_bytes })
    }

    /// That of a file. Without one the caller takes memory after all, which a large node may well have.
    fn beyond_share(len: usize, is_dense: bool) -> Option<Self> {
        static HAS_TOLD: AtomicBool = AtomicBool::new(false);
        let start = map_file(len, is_dense);
        if start.is_none() && is_dense && !HAS_TOLD.swap(true, Relaxed) {
            warn(
                "copies of views take more than their share of memory, which may get this program \
                 killed; set TMPDIR to a disk with room, or pass smaller parts",
            );
        }
        Some(Self { address: start?.expose_provenance(), len, anonymous_bytes: 0 })
    }

    fn spare(len: usize) -> Option<Self> {
        let suits = |spare: &mut Self| (len..2 * len).contains(&spare.len);
        SPARES.try_lock().ok()?.iter_mut().find_map(|spare| spare.take_if(suits))
    }

    fn keep_as_spare(self) {
        if self.anonymous_bytes == self.len
            && ANONYMOUS_BYTES.load(Relaxed) <= client::staging_bytes()
            && let Ok(mut spares) = SPARES.try_lock()
            && let Some(place) = spares.iter_mut().find(|place| place.is_none())
        {
            *place = Some(self);
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        ANONYMOUS_BYTES.fetch_sub(self.anonymous_bytes, Relaxed);
        // SAFETY: it is a mapping of this length, which nobody uses any more.
        unsafe { libc::munmap(self.address as *mut _, self.len) };
    }
}

/// Whether so many more bytes are within the process's share, once it has dropped its spares if need be.
fn make_room(bytes: usize) -> bool {
    let fits = || ANONYMOUS_BYTES.load(Relaxed) + bytes <= client::staging_bytes();
    if !fits()
        && let Ok(mut spares) = SPARES.try_lock()
    {
        spares.fill_with(|| None);
    }
    fits()
}
