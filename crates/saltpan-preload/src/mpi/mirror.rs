//! A copy of a message's bytes in memory whose pages stay where they are.

use std::ffi::{CString, c_void};
use std::ops::Range;
use std::os::unix::ffi::OsStringExt;

use saltpan_proto::PAGE_BYTES;

use super::Function;
use crate::{bounce, heap, spans};

pub struct Mirror {
    original: *mut u8,
    copy: *mut u8,
    len: usize,
    /// Whether MPI may still change the copy, or has done so unseen.
    pub is_received: bool,
}

// SAFETY: the copy is this value's own, and MPI lets any thread complete a request.
unsafe impl Send for Mirror {}

impl Mirror {
    /// `None` if the bytes are not in a view. Also if the datatype has gaps, which others may be
    /// changing: MPI then packs the message with its own loads and stores.
    pub fn of(
        address: usize,
        items: Range<isize>,
        datatype: usize,
        is_received: bool,
    ) -> Option<Self> {
        let buffer = std::ptr::with_exposed_provenance_mut::<u8>(address);
        let (lead, len) = contiguous_bytes(Some(items).filter(|it| !it.is_empty())?, datatype)?;
        let original = buffer.wrapping_offset(lead);
        if !spans::contain(original.cast(), len) {
            return None;
        }
        let copy = allocate(len)?;
        // A message may be shorter than the buffer that receives it, and must leave the rest alone.
        // SAFETY: the program has handed these bytes to MPI, and the copy is as long.
        unsafe { copy.copy_from_nonoverlapping(original, len) };
        Some(Self { original, copy, len, is_received })
    }

    /// The address to give MPI in place of the program's.
    pub fn in_place_of(&self, address: usize) -> usize {
        address.wrapping_sub(self.original.addr()).wrapping_add(self.copy.expose_provenance())
    }

    /// Stores what was received, once. Pages that have not changed are left alone, since the root of
    /// a broadcast may have a view that is read-only.
    pub fn copy_back(&mut self) {
        if !std::mem::take(&mut self.is_received) {
            return;
        }
        for at in (0..self.len).step_by(PAGE_BYTES as usize) {
            let len = (self.len - at).min(PAGE_BYTES as usize);
            // SAFETY: both are `self.len` long, and the program gave the original to be received into.
            unsafe {
                let (original, copy) = (self.original.add(at), self.copy.add(at));
                if libc::memcmp(original.cast(), copy.cast(), len) != 0 {
                    original.copy_from_nonoverlapping(copy, len);
                }
            }
        }
    }
}

impl Drop for Mirror {
    fn drop(&mut self) {
        // SAFETY: it is a mapping of this length, which MPI has finished with.
        unsafe { libc::munmap(self.copy.cast::<c_void>(), self.len) };
    }
}

/// Where some items start, from the buffer's address, and their length, if they have no gaps.
fn contiguous_bytes(items: Range<isize>, datatype: usize) -> Option<(isize, usize)> {
    static SIZE: Function = Function::plain("PMPI_Type_size_x\0");
    static EXTENT: Function = Function::plain("PMPI_Type_get_extent\0");
    static TRUE_EXTENT: Function = Function::plain("PMPI_Type_get_true_extent\0");
    // SAFETY: each of these takes a datatype, and one or two places for a 64-bit answer.
    let ask = |function: &Function| unsafe { function.ask::<isize>(datatype) };
    let ([size, _], [_, stride], [lead, reach]) = (ask(&SIZE)?, ask(&EXTENT)?, ask(&TRUE_EXTENT)?);
    let has_no_gaps = size == reach && (items.len() == 1 || size == stride);
    let len = usize::try_from(size).ok()?.checked_mul(items.len())?;
    has_no_gaps.then_some((items.start.checked_mul(stride)? + lead, len))
}

/// A large message gets a nameless file, whose pages the kernel can write out if memory is short.
fn allocate(len: usize) -> Option<*mut u8> {
    if len <= heap::share_bytes() / 2 {
        return bounce::map(len, -1);
    }
    let dir = std::env::var_os("TMPDIR").unwrap_or_else(|| "/var/tmp".into());
    let dir = CString::new(dir.into_vec()).ok()?;
    // SAFETY: the file is this function's own, and its mapping outlives its descriptor.
    unsafe {
        let file =
            libc::open(dir.as_ptr(), libc::O_TMPFILE | libc::O_RDWR | libc::O_CLOEXEC, 0o600);
        if file < 0 {
            return bounce::map(len, -1);
        }
        let has_room = libc::posix_fallocate(file, 0, len as libc::off_t) == 0;
        let copy = bounce::map(len, if has_room { file } else { -1 });
        libc::close(file);
        copy
    }
}
