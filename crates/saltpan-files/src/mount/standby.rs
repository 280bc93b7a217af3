//! Answers the kernel once the mount's own process has ended.
//!
//! Left to itself, the kernel would cut a read short or fail it, and libraries hide both (see
//! `whole_reads`). It does neither while another process has the FUSE device open. That one fails every
//! request as the kernel would, but first signals a program that waits for a read.
//!
//! `fuser` cannot join a session that has begun, so this follows `<linux/fuse.h>` itself.

use std::io;
use std::os::fd::BorrowedFd;

use rustix::io::{Errno, read, write};

use super::whole_reads::{end_reader, is_awaited};

const READ: u32 = 15;
/// `FUSE_FORGET`, `FUSE_INTERRUPT` and `FUSE_BATCH_FORGET`.
const UNANSWERED: [u32; 3] = [2, 36, 42];
const READ_LOCKOWNER: u32 = 2;
const NOTIFY_RESEND: i32 = 7;
/// The kernel wants room for the largest write that the session allows.
const REQUEST_BYTES: usize = 17 << 20;

// Where a request has its fields.
const OPCODE: usize = 4;
const UNIQUE: std::ops::Range<usize> = 8..16;
const THREAD: usize = 32;
const READ_SIZE: usize = 56;
const READ_FLAGS: usize = 60;

/// Takes over a mount's `device` from a process that has ended, until it is unmounted.
pub fn fail_requests(device: BorrowedFd<'_>) -> io::Result<()> {
    resend(device)?;
    let mut request = vec![0; REQUEST_BYTES];
    loop {
        match read(device, &mut request[..]) {
            Err(Errno::NODEV) => return Ok(()),
            Err(Errno::INTR | Errno::NOENT) => continue,
            read => read?,
        };
        let word = |at: usize| u32::from_ne_bytes(std::array::from_fn(|nth| request[at + nth]));
        if word(OPCODE) == READ
            && is_awaited(word(READ_FLAGS) & READ_LOCKOWNER != 0, word(READ_SIZE))
        {
            end_reader(word(THREAD));
        }
        if !UNANSWERED.contains(&word(OPCODE)) {
            // This fails if the request has been withdrawn.
            let _ = send(device, -Errno::NOTCONN.raw_os_error(), &request[UNIQUE]);
        }
    }
}

/// Has the kernel queue again the requests that were taken and not answered. It fails before Linux 6.9.
pub(super) fn resend(device: BorrowedFd<'_>) -> io::Result<()> {
    send(device, NOTIFY_RESEND, &[0; 8])
}

/// Writes a `fuse_out_header` alone.
fn send(device: BorrowedFd<'_>, code: i32, unique: &[u8]) -> io::Result<()> {
    write(device, &[&16u32.to_ne_bytes(), &code.to_ne_bytes(), unique].concat())?;
    Ok(())
}
