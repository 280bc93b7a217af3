//! MPI's common calls on views. The library may hand a buffer to another process or to a network
//! card, which need its pages to stay where they are. So it is given a `mirror` of the bytes.
//!
//! This is built without any MPI's header, and serves them all: every argument is an integer or a
//! pointer, and is passed on untouched as a machine word. Each call is defined under its `PMPI_`
//! name too, which is the one that Fortran's bindings use.

mod buffers;
mod mirror;
mod requests;

use std::ffi::c_int;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use self::buffers::{Buffer, received, sent};
use crate::next::Next;

/// As many as the longest call has. A shorter call ignores the rest.
type Words = [usize; 12];

/// The MPI library's own version of a call.
pub struct Function {
    next: Next,
    /// Counts have 64 bits in the calls that end in `_c`, and otherwise 32.
    has_long_counts: bool,
    /// The same call with short counts, for a library that has no other.
    short: Next,
    /// Whether the library turned out to have only that.
    is_short_only: AtomicBool,
}

impl Function {
    const fn new(name: &'static str, short: &'static str) -> Self {
        Self {
            next: Next::new(name),
            has_long_counts: name.len() > short.len(),
            short: Next::new(short),
            is_short_only: AtomicBool::new(false),
        }
    }

    const fn plain(name: &'static str) -> Self {
        Self::new(name, name)
    }

    /// # Safety
    /// `words` must be right for the call.
    unsafe fn call(&self, words: Words) -> c_int {
        type Call = unsafe extern "C-unwind" fn(
            usize,
            usize,
            usize,
            usize,
            usize,
            usize,
            usize,
            usize,
            usize,
            usize,
            usize,
            usize,
        ) -> c_int;
        let next = if self.needs_short_counts() { &self.short } else { &self.next };
        let address = next.address_anywhere();
        if address.is_null() {
            crate::die("the program called MPI, but has no MPI library; link it with one");
        }
        let [a, b, c, d, e, f, g, h, i, j, k, l] = words;
        // SAFETY: the caller's promise. On Linux, a C function ignores arguments after its last.
        unsafe { std::mem::transmute::<*mut _, Call>(address)(a, b, c, d, e, f, g, h, i, j, k, l) }
    }

    /// Calls a function that takes a handle, and places for one or two answers.
    ///
    /// # Safety
    /// It must be such a function, whose answers are of this type.
    unsafe fn ask<T: Copy + Default>(&self, handle: usize) -> Option<[T; 2]> {
        let (mut answers, mut words) = ([T::default(); 2], [0; 12]);
        let first = answers.as_mut_ptr().expose_provenance();
        words[..3].copy_from_slice(&[handle, first, first + size_of::<T>()]);
        // SAFETY: the caller's promise.
        (unsafe { self.call(words) } == 0).then_some(answers)
    }

    /// Whether the program has found a call here that its MPI library does not have.
    fn needs_short_counts(&self) -> bool {
        if self.has_long_counts
            && !self.is_short_only.load(Relaxed)
            && self.next.address_anywhere().is_null()
        {
            self.is_short_only.store(true, Relaxed);
        }
        self.is_short_only.load(Relaxed)
    }

    fn count(&self, word: usize) -> isize {
        if self.has_long_counts { word as isize } else { word as c_int as isize }
    }
}

/// # Safety
/// `words` must be right for the call, which has these buffers.
unsafe fn blocking<const N: usize>(
    function: &Function,
    mut words: Words,
    buffers: [Buffer; N],
) -> c_int {
    // SAFETY: the caller's promise, and each mirror is laid out as its buffer is.
    unsafe {
        let mirrors = buffers.map(|buffer| buffer.mirror(function, &mut words));
        let _lists = buffers.map(|buffer| buffer.shorten_counts(function, &mut words));
        let result = function.call(words);
        mirrors.into_iter().flatten().for_each(|mut mirror| mirror.copy_back());
        result
    }
}

/// Defines a call under one name. `$short` is the name of its version with short counts.
macro_rules! define {
    ($name:expr, $short:expr, $handler:path, $($extra:expr),*) => {
        const _: () = {
            #[unsafe(export_name = $name)]
            unsafe extern "C-unwind" fn wrapper(
                a: usize, b: usize, c: usize, d: usize, e: usize, f: usize,
                g: usize, h: usize, i: usize, j: usize, k: usize, l: usize,
            ) -> c_int {
                static FUNCTION: Function = Function::new(concat!($name, "\0"), concat!($short, "\0"));
                // SAFETY: the program's call, whose arguments the MPI standard lays down.
                unsafe { $handler(&FUNCTION, [a, b, c, d, e, f, g, h, i, j, k, l], $($extra),*) }
            }
        };
    };
}

/// Defines calls under both of their names, with each of these endings.
macro_rules! calls {
    ($endings:tt $($name:literal => $handler:path[$($extra:expr),*];)+) => {
        $(calls!(@one $endings $name $handler, ($($extra),*));)+
    };
    (@one [$($ending:literal),+] $name:literal $handler:path, $extra:tt) => {
        $(calls!(@ending $ending $name $handler, $extra);)+
    };
    (@ending $ending:literal $name:literal $handler:path, ($($extra:expr),*)) => {
        define!(concat!("MPI_", $name, $ending), concat!("MPI_", $name), $handler, $($extra),*);
        define!(concat!("PMPI_", $name, $ending), concat!("PMPI_", $name), $handler, $($extra),*);
    };
}

calls! {
    ["", "_c"]
    "Send" => blocking[[sent(0, 1, 2)]];
    "Ssend" => blocking[[sent(0, 1, 2)]];
    "Rsend" => blocking[[sent(0, 1, 2)]];
    "Recv" => blocking[[received(0, 1, 2)]];
    "Mrecv" => blocking[[received(0, 1, 2)]];
    "Sendrecv" => blocking[[sent(0, 1, 2), received(5, 6, 7)]];
    "Sendrecv_replace" => blocking[[received(0, 1, 2)]];
    "Bcast" => blocking[[received(0, 1, 2)]];
    "Reduce" => blocking[[sent(0, 2, 3), received(1, 2, 3).at_root(5)]];
    "Allreduce" => blocking[[sent(0, 2, 3), received(1, 2, 3)]];
    "Scan" => blocking[[sent(0, 2, 3), received(1, 2, 3)]];
    "Gather" => blocking[[sent(0, 1, 2), received(3, 4, 5).per_rank(7).at_root(6)]];
    "Gatherv" => blocking[[sent(0, 1, 2), received(3, 4, 6).listed(8).at_root(7)]];
    "Scatter" => blocking[[sent(0, 1, 2).per_rank(7).at_root(6), received(3, 4, 5)]];
    "Scatterv" => blocking[[sent(0, 1, 3).listed(8).at_root(7), received(4, 5, 6)]];
    "Allgather" => blocking[[sent(0, 1, 2), received(3, 4, 5).per_rank(6)]];
    "Allgatherv" => blocking[[sent(0, 1, 2), received(3, 4, 6).listed(7)]];
    "Alltoall" => blocking[[sent(0, 1, 2).per_rank(6), received(3, 4, 5).per_rank(6)]];
    "Alltoallv" => blocking[[sent(0, 1, 3).listed(8), received(4, 5, 7).listed(8)]];
    "Isend" => requests::start[sent(0, 1, 2)];
    "Issend" => requests::start[sent(0, 1, 2)];
    "Irsend" => requests::start[sent(0, 1, 2)];
    "Irecv" => requests::start[received(0, 1, 2)];
}

calls! {
    [""]
    "Wait" => requests::complete_one[];
    "Test" => requests::complete_one[];
    "Waitall" => requests::complete_some[];
    "Testall" => requests::complete_some[];
    "Waitany" => requests::complete_some[];
    "Testany" => requests::complete_some[];
    "Waitsome" => requests::complete_some[];
    "Testsome" => requests::complete_some[];
    "Request_get_status" => requests::look[];
    "Request_free" => requests::free[];
}
