//! `madvise` and `mprotect`, by which the kernel would change a view's pages with the pager unaware.

use std::ffi::{c_int, c_long, c_void};
use std::sync::Once;

use saltpan_proto::PAGE_BYTES;

use crate::next::interpose;
use crate::{client, mpi, next, signals, spans};

const PAGE: usize = PAGE_BYTES as usize;
// From linux/mman.h.
const MADV_DONTNEED_LOCKED: c_int = 24;
const MADV_GUARD_INSTALL: c_int = 102;
/// With this, `pkey_mprotect` is `mprotect`.
const NO_KEY: c_int = -1;

/// Leads the program's calls to the wrappers, although this library was loaded late.
///
/// Not where a device reaches memory: a registration cache would look `madvise` up and patch the
/// wrapper, and so miss the C library's own calls.
pub extern "C" fn wrap() {
    static WRAPPED: Once = Once::new();
    if !client::is_preloaded() && !mpi::has_remote_access() {
        WRAPPED.call_once(|| {
            next::wrap_late(&[c"madvise", c"mprotect", c"pkey_mprotect", c"syscall"])
        });
    }
}

/// Likewise for the calls that change rights, which the kernel never reports and no registration
/// cache patches. Even a preloaded library is passed by if a program asks the C library for them.
pub fn wrap_protection() {
    next::wrap_direct_calls(&[c"mprotect", c"pkey_mprotect", c"syscall"]);
}

/// The result of a call that the kernel must not see.
///
/// # Safety
/// These must be the arguments of the program's call.
unsafe fn follow(start: *mut c_void, len: usize, advice: c_int) -> Option<c_int> {
    if !start.addr().is_multiple_of(PAGE) || !spans::contain(start, len) {
        return None;
    }
    match advice {
        libc::MADV_DONTNEED | MADV_DONTNEED_LOCKED => {
            // SAFETY: the program gives these pages up, and they lie in one span.
            unsafe { client::discard(start.addr()..start.addr() + len.next_multiple_of(PAGE)) };
            Some(0)
        }
        // The kernel need never act on this.
        libc::MADV_FREE => Some(0),
        // The first is not for private memory, and the second is not for mapped files. The third marks
        // page tables, and its callers fall back on `mprotect`.
        libc::MADV_REMOVE | libc::MADV_WIPEONFORK | MADV_GUARD_INSTALL => Some(fail(libc::EINVAL)),
        _ => None,
    }
}

/// Likewise for `mprotect`. The pager sets a view's rights as its pages come and go, so they stay as
/// they are. A program that asks for any but those of ordinary memory is told so.
fn keep_rights(start: usize, len: usize, rights: c_int, key: c_int) -> Option<c_int> {
    let is_ours =
        start.is_multiple_of(PAGE) && !spans::keep_rights(&(start..start.saturating_add(len)));
    let is_ordinary = rights == libc::PROT_READ | libc::PROT_WRITE && key == NO_KEY;
    is_ours.then(|| match is_ordinary && spans::contain(start as *const c_void, len) {
        true => 0,
        false => fail(libc::EACCES),
    })
}

fn fail(errno: c_int) -> c_int {
    // SAFETY: it is this thread's own.
    unsafe { *libc::__errno_location() = errno };
    -1
}

interpose! {
    ["madvise"] next(start: *mut c_void, len: usize, advice: c_int) -> c_int {
        follow(start, len, advice).unwrap_or_else(|| next(start, len, advice))
    }
    ["mprotect"] next(start: usize, len: usize, rights: c_int) -> c_int {
        keep_rights(start, len, rights, NO_KEY).unwrap_or_else(|| next(start, len, rights))
    }
    ["pkey_mprotect"] next(start: usize, len: usize, rights: c_int, key: c_int) -> c_int {
        keep_rights(start, len, rights, key).unwrap_or_else(|| next(start, len, rights, key))
    }
    // UCX and Open MPI also replace `madvise` with a function that calls this.
    ["syscall"]
    next(number: c_long, a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> c_long {
        let followed = match number {
            libc::SYS_madvise => follow(a as *mut c_void, b, c as c_int),
            libc::SYS_mprotect => keep_rights(a, b, c as c_int, NO_KEY),
            libc::SYS_pkey_mprotect => keep_rights(a, b, c as c_int, d as c_int),
            _ => None,
        };
        match followed {
            Some(result) => result.into(),
            // The mask is not read here, since some callers use this to test an address.
            _ if number == libc::SYS_rt_sigprocmask && a as c_int != libc::SIG_UNBLOCK && b != 0 => {
                let result = next(number, a, b, c, d, e, f);
                if result == 0 {
                    signals::unblock_faults();
                }
                result
            }
            _ => next(number, a, b, c, d, e, f),
        }
    }
}
