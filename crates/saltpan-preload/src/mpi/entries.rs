//! Leads to the wrappers also from the addresses of MPI's own functions, which a program may have
//! kept from before it connected. A call that starts or completes an operation must pass a wrapper,
//! or else that operation's mirror is never loaded or stored.
//!
//! Such a function's first instructions are moved to a `Detour`, through which the wrappers call it.
//! They are overwritten with a jump only when a mirror first outlives its call. By then the threads
//! that come through a wrapper no longer run them.
//!
//! Where that cannot be done, no call may count on passing a wrapper: see `lending`.

use std::ffi::{CString, c_void};
use std::sync::OnceLock;

use saltpan_proto::PAGE_BYTES;

use super::prologue::{self, JUMP_BYTES};
use crate::{loaded, next};

const NAMES: &str = "Start Startall Wait Waitall Waitany Waitsome Test Testall Testany Testsome \
    Request_get_status Request_get_status_all Request_get_status_any Request_get_status_some \
    Request_free Pready Pready_range Pready_list Parrived Win_fence Win_complete Win_unlock \
    Win_unlock_all Win_flush Win_flush_all Win_flush_local Win_flush_local_all File_read_all_end \
    File_read_at_all_end File_read_ordered_end File_write_all_end File_write_at_all_end \
    File_write_ordered_end";
const PAGE: usize = PAGE_BYTES as usize;
const DETOUR_BYTES: usize = 64;
/// Where in a detour the moved instructions are. The jump to the wrapper comes first.
const MOVED_AT: usize = 16;

struct Detour {
    function: usize,
    address: usize,
}

/// In the order of their functions.
static DETOURS: OnceLock<Vec<Detour>> = OnceLock::new();

/// For when MPI's table of symbols has been changed.
pub fn make_detours() {
    if DETOURS.get().is_none() {
        let _ = DETOURS.set(detours());
    }
}

/// Where a wrapper calls a function.
pub fn past_jump(function: usize) -> usize {
    let all = DETOURS.get().map_or(&[][..], Vec::as_slice);
    let found = all.binary_search_by_key(&function, |it| it.function);
    found.map_or(function, |nth| all[nth].address + MOVED_AT)
}

/// Has each function begin with a jump to its wrapper. Returns whether they all do.
pub fn divert() -> bool {
    static ARE_DIVERTED: OnceLock<bool> = OnceLock::new();
    let Some(detours) = DETOURS.get() else { return false };
    let jump = |it: &Detour| Some((it.function, prologue::jump(it.function, it.address)?));
    *ARE_DIVERTED.get_or_init(|| {
        loaded::overwrite(detours.iter().filter_map(jump)) && detours.len() == wrapped().len()
    })
}

/// Each function with its wrapper. One that has both names gets that of the `PMPI` one, behind
/// which there is no profiler.
fn wrapped() -> Vec<(usize, usize)> {
    let find = |name: String| {
        let wrapper = loaded::own(&CString::new(name).ok()?)?;
        let function = next::behind_wrapper(wrapper as *mut c_void) as usize;
        (function != wrapper).then_some((function, wrapper))
    };
    let names = NAMES.split(' ').flat_map(|it| [format!("PMPI_{it}"), format!("MPI_{it}")]);
    let mut all: Vec<_> = names.filter_map(find).collect();
    all.sort_by_key(|it| it.0);
    all.dedup_by_key(|it| it.0);
    all
}

fn detours() -> Vec<Detour> {
    let wrapped = wrapped();
    let near = wrapped.chunk_by(|a, b| b.0 - a.0 < 1 << 28);
    near.flat_map(|it| it.chunks(PAGE / DETOUR_BYTES)).filter_map(fill_page).flatten().collect()
}

fn fill_page(wrapped: &[(usize, usize)]) -> Option<Vec<Detour>> {
    let page = map_near(wrapped[0].0)?;
    let write = |(&(function, wrapper), address): (&(usize, usize), usize)| {
        prologue::jump(function, address)?;
        // SAFETY: it is a function of MPI's, which stays loaded.
        let moved = unsafe { prologue::moved(function, address + MOVED_AT) }?;
        let mut code = prologue::far_jump(wrapper);
        code.resize(MOVED_AT, 0);
        code.extend(moved);
        assert!(code.len() <= DETOUR_BYTES, "{JUMP_BYTES} bytes are a few instructions");
        // SAFETY: the detour lies in the new page.
        unsafe { (address as *mut u8).copy_from(code.as_ptr(), code.len()) };
        Some(Detour { function, address })
    };
    let detours = wrapped.iter().zip((page..).step_by(DETOUR_BYTES)).filter_map(write).collect();
    // SAFETY: the page is not in use yet.
    let sealed =
        unsafe { libc::mprotect(page as *mut c_void, PAGE, libc::PROT_READ | libc::PROT_EXEC) };
    (sealed == 0).then_some(detours)
}

/// A new page within the reach of a jump from this address.
fn map_near(address: usize) -> Option<usize> {
    let (rights, flags) =
        (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    let distances = (1..96).flat_map(|step| [-step << 24, step << 24]);
    let hints = distances.map(|it| (address / PAGE * PAGE).wrapping_add_signed(it));
    // SAFETY: the address is only a hint, so nothing is replaced. A page that is too far is unused.
    [0].into_iter().chain(hints).find_map(|hint| unsafe {
        let page = libc::mmap(hint as *mut c_void, PAGE, rights, flags, -1, 0);
        if page != libc::MAP_FAILED && page.addr().abs_diff(address) < 96 << 24 {
            return Some(page as usize);
        }
        libc::munmap(page, PAGE);
        None
    })
}
