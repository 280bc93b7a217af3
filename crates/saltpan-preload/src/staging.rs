//! Ordinary memory, for a copy of bytes that are in a view. Signal handlers may use large ones.

use std::ffi::c_int;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::support::{keeping_errno, uncancelled};
use crate::{client, heap, writeback};

/// A multiple of what direct I/O needs.
pub const PIECE_BYTES: usize = 1 << 20;

/// Smaller ones come from `malloc`, which reuses its pages.
const MIN_MAPPED_BYTES: usize = 512 << 10;
/// Making a file for less would cost more than it saves.
const MIN_FILE_BYTES: usize = 2 << 20;

/// What the large ones hold of the memory that the kernel cannot write out, spares included.
static ANONYMOUS_BYTES: AtomicUsize = AtomicUsize::new(0);
/// Mappings that have their pages already, which makes a message ten times quicker. Nobody waits for
/// this lock, since its holder may be the interrupted thread, or gone in a fork.
static SPARES: Mutex<[Option<Mapping>; 16]> = Mutex::new([const { None }; _]);

pub struct Staging {
    start: *mut u8,
    len: usize,
    mapping: Option<Mapping>,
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
            return (!start.is_null()).then_some(Self { start, len, mapping: None });
        }
        let mapping = Mapping::spare(len).or_else(|| Mapping::new(len, touched_bytes.min(len)))?;
        Some(Self { start: mapping.address as *mut u8, len, mapping: Some(mapping) })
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
        Some(Self { start, len, mapping: Some(mapping) })
    }

    /// `len` bytes that nothing will use again, so the kernel may go on reading their pages.
    pub fn for_one_use(len: usize) -> Option<Self> {
        let start = map(len, -1)?;
        let mapping = Mapping { address: start.expose_provenance(), len, anonymous_bytes: 0 };
        Some(Self { start, len, mapping: Some(mapping) })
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
        let is_large_file = self.len > writeback::MOST_DIRTY_BYTES
            && self.mapping.as_ref().is_some_and(|it| it.anonymous_bytes == 0);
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

impl Drop for Staging {
    fn drop(&mut self) {
        match self.mapping.take() {
            Some(mapping) => mapping.keep_as_spare(),
            // SAFETY: it came from `malloc`, and its user has finished with it.
            None => unsafe { libc::free(self.start.cast()) },
        }
    }
}

impl Mapping {
    fn new(len: usize, touched_bytes: usize) -> Option<Self> {
        let fits = || ANONYMOUS_BYTES.load(Relaxed) + touched_bytes <= client::staging_bytes();
        if !fits()
            && let Ok(mut spares) = SPARES.try_lock()
        {
            spares.fill_with(|| None);
        }
        let in_file = (!fits() && len >= MIN_FILE_BYTES)
            .then(|| map_file(len, touched_bytes == len))
            .flatten();
        let anonymous_bytes = if in_file.is_some() { 0 } else { touched_bytes };
        let address = in_file.or_else(|| map(len, -1))?.expose_provenance();
        ANONYMOUS_BYTES.fetch_add(anonymous_bytes, Relaxed);
        Some(Self { address, len, anonymous_bytes })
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

fn map_file(len: usize, is_dense: bool) -> Option<*mut u8> {
    // SAFETY: the file is this function's own, and its mapping outlives its descriptor.
    uncancelled(|| unsafe {
        let dir = Some(libc::getenv(c"TMPDIR".as_ptr()).cast_const()).filter(|it| !it.is_null());
        let flags = libc::O_TMPFILE | libc::O_RDWR | libc::O_CLOEXEC;
        let file = libc::open(dir.unwrap_or(c"/var/tmp".as_ptr()), flags, 0o600);
        if file < 0 {
            return None;
        }
        let has_room = match is_dense {
            true => libc::posix_fallocate(file, 0, len as libc::off_t) == 0,
            false => libc::ftruncate(file, len as libc::off_t) == 0,
        };
        let start = has_room.then(|| map(len, file)).flatten();
        libc::close(file);
        start
    })
}

/// New memory: that of a file, or with a descriptor of -1, of none.
fn map(len: usize, file: c_int) -> Option<*mut u8> {
    let anonymous = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    let flags = if file < 0 { anonymous } else { libc::MAP_SHARED };
    let rights = libc::PROT_READ | libc::PROT_WRITE;
    // SAFETY: the kernel picks addresses that are not in use.
    let address = unsafe { libc::mmap(std::ptr::null_mut(), len, rights, flags, file, 0) };
    (address != libc::MAP_FAILED).then_some(address.cast())
}
