//! Finds the rights that a program has taken from a span with the library unaware. A new mapping would
//! give them back, and the program would miss the signals that it counts on.
//! See journal/bug-CL51-mprotect-does-not-last.md.

use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::fs::{Mode, OFlags};

// From linux/fs.h. `struct procmap_query` is thirteen 64-bit words.
const QUERY_WORDS: usize = 13;
const IOCTL_QUERY: libc::Ioctl = libc::_IOWR::<[u64; QUERY_WORDS]>(b'f' as u32, 17);
const READABLE: u64 = 1;
const WRITABLE: u64 = 1 << 1;
const COVERING_OR_NEXT: u64 = 1 << 4;

/// An entry in the kernel's list of mappings.
pub(super) struct Entry {
    pub(super) is_readable: bool,
    pub(super) is_writable: bool,
    pub(super) has_file: bool,
}

/// Whether one that has some of these addresses is `chosen`. False if the kernel does not tell, as
/// before Linux 6.11.
pub(super) fn any(mut addresses: Range<usize>, chosen: impl Fn(Entry) -> bool) -> bool {
    static IS_UNSUPPORTED: AtomicBool = AtomicBool::new(false);
    if IS_UNSUPPORTED.load(Relaxed) {
        return false;
    }
    let Ok(list) = rustix::fs::open(c"/proc/thread-self/maps", OFlags::CLOEXEC, Mode::empty())
    else {
        return false;
    };
    while !addresses.is_empty() {
        let mut words = [0; QUERY_WORDS];
        let question = [size_of_val(&words) as u64, COVERING_OR_NEXT, addresses.start as u64];
        words[..question.len()].copy_from_slice(&question);
        // SAFETY: the argument has the size that the request encodes, and points to nothing.
        if unsafe { libc::ioctl(list.as_raw_fd(), IOCTL_QUERY, words.as_mut_ptr()) } != 0 {
            if std::io::Error::last_os_error().raw_os_error() == Some(libc::ENOTTY) {
                IS_UNSUPPORTED.store(true, Relaxed);
            }
            return false;
        }
        let [_, _, _, start, end, flags, _, _, inode, ..] = words;
        let (is_readable, is_writable) = (flags & READABLE != 0, flags & WRITABLE != 0);
        let entry = Entry { is_readable, is_writable, has_file: inode != 0 };
        if (start as usize) < addresses.end && chosen(entry) {
            return true;
        }
        addresses.start = end as usize;
    }
    false
}
