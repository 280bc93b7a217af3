//! Reads into views under another library that wraps them, such as a profiler or a file system in user
//! space, if this library was loaded late.
//!
//! Such a layer may reach the kernel in any way, and a read that meets a missing page falls short in
//! silence. So a wrapper is put in front of the layer, and gives it ordinary memory.

use std::ffi::{CStr, c_int, c_void};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use libc::{iovec, off_t};

use crate::transfer::{after, any_in_view, in_view, is_seekable};
use crate::{bounce, loaded};

/// Every read takes a file, a buffer or list, its length, and up to two more words.
type Read = unsafe extern "C-unwind" fn(c_int, *mut c_void, usize, usize, usize) -> isize;

pub struct Call {
    pub name: &'static CStr,
    wrapper: Read,
    has_list: bool,
    /// Its fourth argument is a place in the file.
    has_offset: bool,
    /// Its last argument is the size of the buffer.
    is_checked: bool,
}

impl Call {
    const fn new(name: &'static CStr, wrapper: Read) -> Self {
        Self { name, wrapper, has_list: false, has_offset: false, is_checked: false }
    }

    const fn with_offset(name: &'static CStr, wrapper: Read) -> Self {
        Self { has_offset: true, ..Self::new(name, wrapper) }
    }
}

const COUNT: usize = 11;
pub static READS: [Call; COUNT] = [
    Call::new(c"read", wrapper::<0>),
    Call::with_offset(c"pread", wrapper::<1>),
    Call::with_offset(c"pread64", wrapper::<2>),
    Call { has_list: true, ..Call::new(c"readv", wrapper::<3>) },
    Call { has_list: true, ..Call::with_offset(c"preadv", wrapper::<4>) },
    Call { has_list: true, ..Call::with_offset(c"preadv64", wrapper::<5>) },
    Call { has_list: true, ..Call::with_offset(c"preadv2", wrapper::<6>) },
    Call { has_list: true, ..Call::with_offset(c"preadv64v2", wrapper::<7>) },
    Call { is_checked: true, ..Call::new(c"__read_chk", wrapper::<8>) },
    Call { is_checked: true, ..Call::with_offset(c"__pread_chk", wrapper::<9>) },
    Call { is_checked: true, ..Call::with_offset(c"__pread64_chk", wrapper::<10>) },
];
/// The layer's function for each of those.
static LAYERS: [AtomicUsize; COUNT] = [const { AtomicUsize::new(0) }; _];

/// Puts a wrapper in front of each read that another library has taken from the C library.
pub fn wrap_reads() {
    for (call, layer) in READS.iter().zip(&LAYERS) {
        loaded::precede_layer(call.name, call.wrapper as usize, |it| layer.store(it, SeqCst));
    }
}

unsafe extern "C-unwind" fn wrapper<const NTH: usize>(
    file: c_int,
    to: *mut c_void,
    len: usize,
    fourth: usize,
    fifth: usize,
) -> isize {
    let call = &READS[NTH];
    let overflows = call.is_checked && len > if call.has_offset { fifth } else { fourth };
    // SAFETY: the program's call, passed on to the function that it would have reached.
    unsafe {
        let next = std::mem::transmute::<usize, Read>(LAYERS[NTH].load(SeqCst));
        let whole = if call.has_list || overflows { None } else { in_view(to, len) };
        let listed = if call.has_list { any_in_view(to.cast(), len as c_int) } else { None };
        let Some(parts) = listed.or(whole.as_ref().map(|it| &it[..])) else {
            return next(file, to, len, fourth, fifth);
        };
        let read = |iov_base, iov_len, done| {
            let at = if call.has_offset { after(fourth as off_t, done) as usize } else { fourth };
            let mut piece = iovec { iov_base, iov_len };
            match call.has_list {
                true => next(file, (&raw mut piece).cast(), 1, at, fifth),
                false => next(file, iov_base, iov_len, at, fifth),
            }
        };
        match call.has_offset && fourth as off_t != -1 {
            true => bounce::read(parts, true, read),
            false => bounce::receive(file, parts, is_seekable(file), read),
        }
    }
}
