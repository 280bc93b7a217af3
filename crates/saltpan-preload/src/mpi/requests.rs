//! Keeps the mirror of a call that returns at once, until its request is complete.

use std::ffi::c_int;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard, PoisonError};

use super::mirror::Mirror;
use super::{Buffer, Function, Words};

/// The place of the request among the arguments of `MPI_Isend` and its like.
const REQUEST: usize = 6;

/// By request. Sends that are complete from the start may share one.
static PENDING: Mutex<Vec<(u64, Mirror)>> = Mutex::new(Vec::new());
/// A request is an `int` in some libraries and a pointer in others. Zero until one has been seen.
static REQUEST_BYTES: AtomicUsize = AtomicUsize::new(0);

fn pending() -> MutexGuard<'static, Vec<(u64, Mirror)>> {
    PENDING.lock().unwrap_or_else(PoisonError::into_inner)
}

fn take(request: u64) -> Option<Mirror> {
    let mut pending = pending();
    let at = pending.iter().position(|&(other, _)| other == request)?;
    Some(pending.swap_remove(at).1)
}

/// # Safety
/// There must be a list of more than `nth` requests at this address.
unsafe fn request_at(list: usize, nth: usize) -> u64 {
    // SAFETY: the caller's promise.
    unsafe {
        match REQUEST_BYTES.load(SeqCst) {
            4 => std::ptr::with_exposed_provenance::<u32>(list).add(nth).read().into(),
            _ => std::ptr::with_exposed_provenance::<u64>(list).add(nth).read(),
        }
    }
}

/// # Safety
/// `words` must be right for a call like `MPI_Isend`.
pub(super) unsafe fn start(function: &Function, mut words: Words, buffer: Buffer) -> c_int {
    // SAFETY: the caller's promise. The library's request is copied to where it would have put it.
    unsafe {
        buffer.shorten_counts(function, &mut words);
        let Some(mirror) = buffer.mirror(function, &mut words) else {
            return function.call(words);
        };
        let mut request = [u32::MAX; 4];
        let own = request.as_mut_ptr().map_addr(|it| it.next_multiple_of(size_of::<u64>()));
        let programs = std::mem::replace(&mut words[REQUEST], own.expose_provenance());
        let result = function.call(words);
        if result == 0 {
            let bytes = if own.add(1).read() == u32::MAX { 4 } else { 8 };
            REQUEST_BYTES.store(bytes, SeqCst);
            std::ptr::with_exposed_provenance_mut::<u8>(programs).copy_from(own.cast(), bytes);
            pending().push((request_at(programs, 0), mirror));
        }
        result
    }
}

/// # Safety
/// `words` must be right for a call whose first argument points at a request.
pub(super) unsafe fn complete_one(function: &Function, words: Words) -> c_int {
    // SAFETY: the caller's promise.
    unsafe { complete(function, words, words[0], 1) }
}

/// # Safety
/// `words` must be right for a call that takes a count, and then that many requests.
pub(super) unsafe fn complete_some(function: &Function, words: Words) -> c_int {
    // SAFETY: the caller's promise.
    unsafe { complete(function, words, words[1], (words[0] as c_int).max(0) as usize) }
}

/// A call shows that it has completed a request by overwriting it.
unsafe fn complete(function: &Function, words: Words, list: usize, count: usize) -> c_int {
    // SAFETY: the callers' promise that the list is this long.
    unsafe {
        if REQUEST_BYTES.load(SeqCst) == 0 || list == 0 {
            return function.call(words);
        }
        // Taken out meanwhile, since another thread may be given the same request once it is free.
        let mirrored = |nth| Some((nth, request_at(list, nth), take(request_at(list, nth))?));
        let mirrored: Vec<_> = (0..count).filter_map(mirrored).collect();
        let result = function.call(words);
        for (nth, request, mut mirror) in mirrored {
            if request_at(list, nth) == request {
                pending().push((request, mirror));
            } else {
                mirror.copy_back();
            }
        }
        result
    }
}

/// # Safety
/// `words` must be right for `MPI_Request_get_status`.
pub(super) unsafe fn look(function: &Function, words: Words) -> c_int {
    let request = match REQUEST_BYTES.load(SeqCst) {
        4 => u64::from(words[0] as u32),
        _ => words[0] as u64,
    };
    // SAFETY: the caller's promise, and the second argument is where the call says if it is complete.
    unsafe {
        let result = function.call(words);
        if result == 0
            && std::ptr::with_exposed_provenance::<c_int>(words[1]).read() != 0
            && let Some(mut mirror) = take(request)
        {
            mirror.copy_back();
        }
        result
    }
}

/// # Safety
/// `words` must be right for `MPI_Request_free`.
pub(super) unsafe fn free(function: &Function, words: Words) -> c_int {
    // SAFETY: the caller's promise.
    unsafe {
        let is_known = REQUEST_BYTES.load(SeqCst) != 0 && words[0] != 0;
        match is_known.then(|| take(request_at(words[0], 0))).flatten() {
            Some(mirror) if mirror.is_received => {
                crate::die("a request that receives into a view was freed; wait for it instead")
            }
            // Nothing will say when MPI has finished with it.
            sent => std::mem::forget(sent),
        }
        function.call(words)
    }
}
