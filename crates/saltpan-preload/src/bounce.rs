//! Moves bytes between views and the kernel, a piece at a time, through ordinary memory.
//!
//! The copies are the program's own loads and stores, so they fault like any others, and a transfer
//! may be far larger than memory. All of this may run in a signal handler.

use std::ffi::{c_int, c_void};

use libc::iovec;

use crate::staging::{PIECE_BYTES, Staging};
use crate::support::socket_option;
use crate::{client, spans};

/// More than the kernel can allocate for one.
const MAX_DATAGRAM_BYTES: usize = 8 << 20;
/// The most that the kernel moves in one call.
pub const MAX_TRANSFER_BYTES: usize = 0x7FFF_F000;

/// Whether the kernel would be unable to reach some of these parts.
pub fn is_needed(parts: &[iovec]) -> bool {
    parts.iter().any(|part| spans::hold_buffer(part.iov_base, part.iov_len))
}

/// Gives the bytes of `parts` to `write` in pieces, each with how many came before it, until one is
/// not taken whole. Returns what `write(2)` would.
///
/// # Safety
/// The parts must be readable.
pub unsafe fn write(
    parts: &[iovec],
    write: impl FnMut(*mut c_void, usize, usize) -> isize,
) -> isize {
    // SAFETY: the caller's promise.
    unsafe { write_through(Staging::new(PIECE_BYTES, PIECE_BYTES), parts, true, write) }
}

/// Like [`write`], for what may be a socket, with the flags of `send(2)`.
///
/// # Safety
/// The parts must be readable.
pub unsafe fn send(
    file: c_int,
    flags: c_int,
    parts: &[iovec],
    write: impl FnMut(*mut c_void, usize, usize) -> isize,
) -> isize {
    // The kernel then reads the bytes after the call, and counts the calls.
    let is_read_late = flags & libc::MSG_ZEROCOPY != 0;
    let buffer = match is_read_late {
        true => Staging::for_one_use(total_bytes(parts).min(client::staging_bytes())),
        false => piece_for(file, parts),
    };
    // SAFETY: the caller's promise.
    unsafe { write_through(buffer, parts, !is_read_late, write) }
}

/// Room for one piece. A datagram must pass in one.
fn piece_for(file: c_int, parts: &[iovec]) -> Option<Staging> {
    let is_large_datagram = total_bytes(parts) > PIECE_BYTES
        && socket_option(file, libc::SO_TYPE).is_some_and(|it| it != libc::SOCK_STREAM);
    let len = if is_large_datagram { MAX_DATAGRAM_BYTES } else { PIECE_BYTES };
    Staging::new(len, len)
}

/// Like [`write`], but in one piece if the kernel takes that much and there is room for a copy.
///
/// # Safety
/// The parts must be readable.
pub unsafe fn write_whole(
    parts: &[iovec],
    write: impl FnMut(*mut c_void, usize, usize) -> isize,
) -> isize {
    let buffer = Staging::at_most(total_bytes(parts).min(MAX_TRANSFER_BYTES));
    // SAFETY: the caller's promise.
    unsafe { write_through(buffer, parts, true, write) }
}

unsafe fn write_through(
    buffer: Option<Staging>,
    parts: &[iovec],
    may_repeat: bool,
    mut write: impl FnMut(*mut c_void, usize, usize) -> isize,
) -> isize {
    let mut rest = Cursor { parts, offset: 0 };
    in_pieces(buffer, parts, may_repeat, |piece, len, done| {
        // SAFETY: the caller's promise, and `piece` has room for `len`.
        rest.advance(len, |part, at, len| unsafe { piece.fill(at, part, len) });
        write(piece.bytes().as_mut_ptr().cast(), len, done)
    })
}

pub fn total_bytes(parts: &[iovec]) -> usize {
    parts.iter().fold(0, |sum, part| sum.saturating_add(part.iov_len))
}

/// Fills `parts` with what `read` puts in each piece. It is called again only if it `may_repeat`:
/// on a pipe, a second read could wait for ever. Returns what `read(2)` would.
///
/// # Safety
/// The parts must be writable.
pub unsafe fn read(
    parts: &[iovec],
    may_repeat: bool,
    read: impl FnMut(*mut c_void, usize, usize) -> isize,
) -> isize {
    // SAFETY: the caller's promise.
    unsafe { read_through(Staging::new(PIECE_BYTES, PIECE_BYTES), parts, may_repeat, read) }
}

/// Like [`read`], for what may be a socket.
///
/// # Safety
/// The parts must be writable.
pub unsafe fn receive(
    file: c_int,
    parts: &[iovec],
    may_repeat: bool,
    read: impl FnMut(*mut c_void, usize, usize) -> isize,
) -> isize {
    // SAFETY: the caller's promise.
    unsafe { read_through(piece_for(file, parts), parts, may_repeat, read) }
}

unsafe fn read_through(
    buffer: Option<Staging>,
    parts: &[iovec],
    may_repeat: bool,
    mut read: impl FnMut(*mut c_void, usize, usize) -> isize,
) -> isize {
    let mut rest = Cursor { parts, offset: 0 };
    in_pieces(buffer, parts, may_repeat, |piece, len, done| {
        let piece = piece.bytes().as_mut_ptr();
        let result = read(piece.cast(), len, done);
        // A datagram's whole length may be reported, though it was cut short.
        let filled = usize::try_from(result).map_or(0, |filled| filled.min(len));
        // SAFETY: the caller's promise, and `piece` holds `filled` bytes.
        rest.advance(filled, |part, at, len| unsafe { part.copy_from(piece.add(at), len) });
        result
    })
}

fn in_pieces(
    buffer: Option<Staging>,
    parts: &[iovec],
    may_repeat: bool,
    mut transfer: impl FnMut(&mut Staging, usize, usize) -> isize,
) -> isize {
    let total = total_bytes(parts);
    let Some(mut buffer) = buffer else { return -1 };
    let piece_bytes = buffer.bytes().len();
    let mut done = 0;
    loop {
        let len = piece_bytes.min(total - done);
        match usize::try_from(transfer(&mut buffer, len, done)) {
            Ok(moved) if moved == len && done + len < total && may_repeat => done += moved,
            Ok(moved) => break (done + moved) as isize,
            // As in the kernel, an error after some progress is left for the next call to find.
            Err(_) => break if done == 0 { -1 } else { done as isize },
        }
    }
}

/// A place in a list of parts.
struct Cursor<'a> {
    parts: &'a [iovec],
    offset: usize,
}

impl Cursor<'_> {
    /// Visits the next `bytes`: each run of them, how many came before it, and its length.
    fn advance(&mut self, bytes: usize, mut visit: impl FnMut(*mut u8, usize, usize)) {
        let mut done = 0;
        while done < bytes
            && let [part, later @ ..] = self.parts
        {
            let len = (part.iov_len - self.offset).min(bytes - done);
            if len > 0 {
                visit(part.iov_base.cast::<u8>().wrapping_add(self.offset), done, len);
            }
            (done, self.offset) = (done + len, self.offset + len);
            if self.offset == part.iov_len {
                (self.parts, self.offset) = (later, 0);
            }
        }
    }
}
