//! Tells from a thread's callers whether an allocation must not spill.

use std::ffi::{CStr, c_int, c_void};

/// A forbidding caller would be further up only under a callback that is itself this deep.
const MAX_FRAMES: usize = 128;

/// The loader holds a lock without which no new thread gets far. MPI hands its own buffers to other
/// processes and to devices, also from threads of its transports.
const FORBIDDING: [&str; 11] = [
    "ld-",
    "libmpi",
    "mca_",
    "libopen-pal",
    "libpmix",
    "libfabric",
    "libucp",
    "libucs",
    "libuct",
    "libucc",
    "libpsm",
];
/// The C library hands its own buffers to the kernel, unseen. It is under every thread, so it counts
/// only as the direct caller.
const C_LIBRARY: [&str; 2] = ["libc.so", "libc-"];

struct Search<'a> {
    /// Innermost first, starting in this library.
    callers: &'a [*mut c_void],
    own_frames: usize,
    first_in_c_library: Option<usize>,
}

/// The client calls this, from within `malloc`.
pub extern "C" fn may_spill() -> bool {
    let mut callers = [std::ptr::null_mut(); MAX_FRAMES];
    // SAFETY: the first call fills at most this many places, and `look` takes this search.
    unsafe {
        let count = libc::backtrace(callers.as_mut_ptr(), MAX_FRAMES as c_int) as usize;
        let mut search =
            Search { callers: &callers[..count], own_frames: 0, first_in_c_library: None };
        libc::dl_iterate_phdr(Some(look), (&raw mut search).cast()) == 0
            && search.first_in_c_library != Some(search.own_frames)
    }
}

/// Looks at one library, and ends the search if that forbids it.
unsafe extern "C" fn look(info: *mut libc::dl_phdr_info, _: usize, search: *mut c_void) -> c_int {
    // SAFETY: the loader passes a library's description, and the search that it was given.
    let (info, search, path, segments) = unsafe {
        let segments = std::slice::from_raw_parts((*info).dlpi_phdr, (*info).dlpi_phnum.into());
        (&*info, &mut *search.cast::<Search>(), CStr::from_ptr((*info).dlpi_name), segments)
    };
    let is_in_it = |caller: &*mut c_void| {
        let offset = (caller.addr() as u64).wrapping_sub(info.dlpi_addr);
        let mut loaded = segments.iter().filter(|it| it.p_type == libc::PT_LOAD);
        loaded.any(|it| (it.p_vaddr..it.p_vaddr + it.p_memsz).contains(&offset))
    };
    let name = path.to_bytes().rsplit(|&byte| byte == b'/').next().unwrap_or_default();
    let is_among = |prefixes: &[&str]| prefixes.iter().any(|it| name.starts_with(it.as_bytes()));
    if search.callers.first().is_some_and(is_in_it) {
        // This function's, then the client's, then `malloc`'s.
        let runs = search.callers.chunk_by(|a, b| is_in_it(a) == is_in_it(b));
        search.own_frames = runs.take(3).map(<[_]>::len).sum();
    } else if is_among(&C_LIBRARY) {
        search.first_in_c_library = search.callers.iter().position(is_in_it);
    }
    c_int::from(is_among(&FORBIDDING) && search.callers.iter().any(is_in_it))
}
