//! `madvise`, by which the kernel would take a view's pages with the pager unaware.

use std::ffi::{c_int, c_void};

use saltpan_proto::PAGE_BYTES;

use crate::next::interpose;
use crate::{client, spans};

const PAGE: usize = PAGE_BYTES as usize;
// From linux/mman.h.
const MADV_DONTNEED_LOCKED: c_int = 24;

interpose! {
    ["madvise"] next(start: *mut c_void, len: usize, advice: c_int) -> c_int {
        if !start.addr().is_multiple_of(PAGE) || !spans::contain(start, len) {
            return next(start, len, advice);
        }
        match advice {
            libc::MADV_DONTNEED | MADV_DONTNEED_LOCKED => {
                client::discard(start.addr()..start.addr() + len.next_multiple_of(PAGE));
                0
            }
            // The kernel need never act on this.
            libc::MADV_FREE => 0,
            // The first is not for private memory, and the second is not for mapped files.
            libc::MADV_REMOVE | libc::MADV_WIPEONFORK => {
                *libc::__errno_location() = libc::EINVAL;
                -1
            }
            _ => next(start, len, advice),
        }
    }
}
