//! Where the steps have got to in the input files that stay open between them, in a program whose
//! variables are not checked. A restart opens such a file at its start again.
//!
//! A stream of the C library is put where the committed steps left it. Any other descriptor may belong to
//! a library that remembers its position, and so cannot be moved. If the steps have read that in order,
//! a restart that goes back in it is refused before it commits.

use std::collections::BTreeMap;
use std::ffi::{CStr, c_int, c_void};
use std::os::fd::BorrowedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use rustix::fs;
use saltpan_proto::preload::is_of_the_system;
use serde::{Deserialize, Serialize};

use crate::inputs::digest;
use crate::open_files::{Descriptor, readers};
use crate::unlogged::unlogged;

/// The checkpoint keeps so many inputs' positions, of the latest loops.
const MAX_KEPT: usize = 1024;
/// After one step forward, a program may as well read the same bytes in every step.
const LEAST_RISES: u8 = 2;
/// Where glibc's `FILE` has its buffer, from bits/types/struct_FILE.h.
const BUFFER_FIELD: usize = 7;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Position {
    offset: u64,
    is_of_stream: bool,
    /// How many saves have found it further on. `None` once one has found it further back, or at its end.
    rises: Option<u8>,
}

/// What the checkpoint keeps for each rank: by loop and input, those that the loop's steps have moved.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Moved(BTreeMap<(u64, u64), Position>);

struct Input {
    descriptor: Descriptor,
    inode: u64,
    /// That of GNU Fortran, which reads ahead.
    unit: Option<c_int>,
    last_offset: u64,
    /// How far an earlier attempt has read in order, until this one moves.
    reached: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Positions {
    pub moved: Moved,
    loops: u64,
    inputs: BTreeMap<u64, Input>,
}

impl Positions {
    /// The program enters its `loops`th loop, which it may have been in before.
    pub fn enter(&mut self, loops: u64) {
        let mut all = Vec::from_iter(readers(std::process::id()));
        all.retain(|it| !is_of_the_system(it.path.as_os_str().as_bytes()));
        all.sort_by_key(|it| it.number);
        let units = if all.is_empty() { BTreeMap::new() } else { fortran_units() };
        let mut counts = BTreeMap::<PathBuf, u32>::new();
        (self.loops, self.inputs) = (loops, BTreeMap::new());
        for descriptor in all {
            let nth = *counts.entry(descriptor.path.clone()).and_modify(|it| *it += 1).or_default();
            let key = digest(&(descriptor.path.as_os_str(), nth));
            let inode = unlogged(|| descriptor.path.metadata()).map_or(0, |it| it.ino());
            let (unit, then) =
                (units.get(&descriptor.number).copied(), self.moved.0.get(&(loops, key)));
            if let Some((then, stream)) =
                then.filter(|it| it.is_of_stream).zip(stream_of(descriptor.number))
            {
                // SAFETY: the C library has just listed the stream.
                unsafe { libc::fseeko(stream, then.offset.cast_signed(), libc::SEEK_SET) };
            }
            let in_order = then.filter(|it| !it.is_of_stream && it.rises >= Some(LEAST_RISES));
            let mut input = Input {
                descriptor,
                inode,
                unit,
                last_offset: 0,
                reached: in_order.map(|it| it.offset),
            };
            input.last_offset = input.look().map_or(0, |it| it.0.offset);
            self.inputs.insert(key, input);
        }
    }

    /// The loop's first step begins. What has moved since its entry was put back by the binding.
    pub fn begin_steps(&mut self) {
        for input in self.inputs.values_mut() {
            if let Some((now, _)) = input.look().filter(|it| it.0.offset != input.last_offset) {
                (input.last_offset, input.reached) = (now.offset, None);
            }
        }
    }

    /// A step is about to commit. Fails with why it must not.
    pub fn end_step(&mut self) -> Result<(), String> {
        for (&key, input) in &mut self.inputs {
            let Some((mut now, len)) = input.look().filter(|it| it.0.offset != input.last_offset)
            else {
                continue;
            };
            if input.reached.take().is_some_and(|it| now.offset < it) {
                return Err(format!(
                    "the job cannot be restarted, because its steps read on in {:?}, which stays open between \
                     them, and the restart has read it from an earlier place; have each step seek to its own record",
                    input.descriptor.path
                ));
            }
            let rises = self.moved.0.get(&(self.loops, key)).map_or(Some(0), |it| it.rises);
            now.rises = rises
                .filter(|_| (input.last_offset..len).contains(&now.offset))
                .map(|it| it.saturating_add(1));
            input.last_offset = now.offset;
            self.moved.0.insert((self.loops, key), now);
        }
        while self.moved.0.len() > MAX_KEPT {
            self.moved.0.pop_first();
        }
        Ok(())
    }
}

impl Input {
    /// With the file's length. `None` if it has been closed.
    fn look(&self) -> Option<(Position, u64)> {
        let number = self.descriptor.number;
        // SAFETY: it is only asked about, which fails if the number is not open.
        let file = unsafe { BorrowedFd::borrow_raw(number) };
        let len = fs::fstat(file).ok().filter(|it| it.st_ino == self.inode)?.st_size as u64;
        // SAFETY: the C library has just listed the stream. One with no buffer, as C++ has, only lends its descriptor.
        let stream =
            stream_of(number).filter(|it| unsafe { *it.cast::<usize>().add(BUFFER_FIELD) } != 0);
        let offset = match (stream, self.unit) {
            // SAFETY: likewise.
            (Some(stream), _) => unsafe { libc::ftello(stream) }.try_into().ok()?,
            (None, Some(unit)) => fortran_offset(unit)?,
            (None, None) => fs::tell(file).ok()?,
        };
        Some((Position { offset, is_of_stream: stream.is_some(), rises: None }, len))
    }
}

/// # Safety
/// `F` must be the type of the function that has this name.
unsafe fn function<F: Copy>(name: &CStr) -> Option<F> {
    // SAFETY: the caller's promise.
    unsafe {
        let found = libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr());
        (!found.is_null()).then(|| std::mem::transmute_copy(&found))
    }
}

fn stream_of(descriptor: c_int) -> Option<*mut libc::FILE> {
    type Step = unsafe extern "C" fn(*mut c_void) -> *mut c_void;
    // SAFETY: these are glibc's functions for its list of streams, which is locked meanwhile.
    unsafe {
        let [lock, unlock] =
            [c"_IO_list_lock", c"_IO_list_unlock"].map(|it| function::<unsafe extern "C" fn()>(it));
        let first = function::<unsafe extern "C" fn() -> *mut c_void>(c"_IO_iter_begin")?;
        let (next, file) =
            (function::<Step>(c"_IO_iter_next")?, function::<Step>(c"_IO_iter_file")?);
        let (lock, unlock, some) =
            (lock?, unlock?, |it: *mut c_void| (!it.is_null()).then_some(it));
        lock();
        let all = std::iter::successors(some(first()), |&it| some(next(it)));
        let found = all.map(|it| file(it).cast()).find(|&it| libc::fileno(it) == descriptor);
        unlock();
        found
    }
}

/// By their descriptors. `newunit` counts down from -10.
fn fortran_units() -> BTreeMap<c_int, c_int> {
    // SAFETY: it is the intrinsic FNUM, which gives -1 for a unit that is not open.
    unsafe {
        let number = function::<unsafe extern "C" fn(&c_int) -> c_int>(c"_gfortran_fnum_i4");
        // The program may be calling from within a `print`, which holds its unit's lock.
        let units = (-1000..=-10).chain(1..10_000).filter(|&it| it != 6);
        number.map_or_else(BTreeMap::new, |number| units.map(|it| (number(&it), it)).collect())
    }
}

fn fortran_offset(unit: c_int) -> Option<u64> {
    let mut offset = -1;
    // SAFETY: it is the intrinsic FTELL.
    unsafe {
        function::<unsafe extern "C" fn(&c_int, &mut i64)>(c"_gfortran_ftell_i8_sub")?(
            &unit,
            &mut offset,
        )
    };
    offset.try_into().ok()
}
