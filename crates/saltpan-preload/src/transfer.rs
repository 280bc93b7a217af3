//! Looks at the arguments of a read or a write.

use std::ffi::{c_int, c_void};

use libc::{iovec, off_t};

use crate::support::keeping_errno;
use crate::{bounce, spans};

/// The one part of a plain buffer, if it needs bouncing.
pub fn in_view(iov_base: *mut c_void, iov_len: usize) -> Option<[iovec; 1]> {
    Some([iovec { iov_base, iov_len }]).filter(|parts| bounce::is_needed(parts))
}

/// As many of `count` items as can be read, or none if there has never been a span. The kernel answers
/// a wild pointer with `EFAULT`, so looking at a list must not raise a signal.
///
/// # Safety
/// No other thread may change them.
pub unsafe fn readable<'a, T>(first: *const T, count: usize) -> &'a [T] {
    const PAGE: usize = saltpan_proto::PAGE_BYTES as usize;
    if first.is_null() || !spans::were_ever_added() {
        return &[];
    }
    // The kernel reads the mask before it finds that -1 is no way to change one. Null is no mask.
    let is_wild = |&page: &usize| {
        !spans::contain(page as *const c_void, 1)
            && keeping_errno(|| {
                // SAFETY: the call changes nothing, and `errno` is this thread's own.
                unsafe {
                    libc::syscall(libc::SYS_rt_sigprocmask, -1isize, page + 8, 0usize, 8usize) != 0
                        && *libc::__errno_location() == libc::EFAULT
                }
            })
    };
    let (start, end) = (first.addr(), first.addr().saturating_add(count * size_of::<T>()));
    let end = (start / PAGE * PAGE..end).step_by(PAGE).find(is_wild).unwrap_or(end);
    match end.saturating_sub(start) / size_of::<T>() {
        0 => &[],
        // SAFETY: the caller's promise, and their pages can be read.
        count => unsafe { std::slice::from_raw_parts(first, count) },
    }
}

/// A list of parts, if some need bouncing.
///
/// # Safety
/// No other thread may change it.
pub unsafe fn any_in_view<'a>(
    parts: *const iovec,
    count: impl TryInto<c_int>,
) -> Option<&'a [iovec]> {
    let count = count.try_into().ok().filter(|count| (1..=libc::UIO_MAXIOV).contains(count))?;
    // SAFETY: the caller's promise.
    let parts = unsafe { readable(parts, count as usize) };
    Some(parts).filter(|parts| parts.len() == count as usize && bounce::is_needed(parts))
}

/// Whether reading again cannot wait for ever: it is a file or a device, not a pipe or a socket.
pub fn is_seekable(file: c_int) -> bool {
    // SAFETY: this moves nothing, and the caller's `errno` is put back.
    unsafe {
        let errno = *libc::__errno_location();
        let is_seekable = libc::lseek(file, 0, libc::SEEK_CUR) >= 0;
        *libc::__errno_location() = errno;
        is_seekable
    }
}

/// A place in a file, `done` bytes on. For `preadv2`, -1 is the file's own position.
pub fn after(at: off_t, done: usize) -> off_t {
    if at < 0 { at } else { at + done as off_t }
}
