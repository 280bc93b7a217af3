//! What the guard allows now, for the whole process.
//!
//! A Python rank may load a C library, which has its own copy of this crate and of its statics. So
//! the rules lie in a page that each copy finds by its name. The page is private, and has no lock.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32, AtomicU64};

use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap};

use crate::environment;

/// Its number must change with the layout of [`Rules`].
const PAGE_NAME: &str = "saltpan-job-rules-2";

/// All zeros is a process that has done nothing yet.
#[derive(Default)]
#[repr(C)]
pub(crate) struct Rules {
    /// A digest of the open step's batch.
    pub step: AtomicU64,
    /// The process that has joined the team. A forked child has not.
    pub rank_pid: AtomicU32,
    /// The process that is so deep in repeatable blocks.
    pub repeatable_pid: AtomicU32,
    pub repeatable_depth: AtomicU32,
    pub uses_steps: AtomicBool,
    pub has_changed_outside: AtomicBool,
}

pub(crate) fn rules() -> &'static Rules {
    static RULES: AtomicPtr<Rules> = AtomicPtr::new(std::ptr::null_mut());
    if RULES.load(SeqCst).is_null() {
        let shared = environment::may_restart().then(|| find_page().or_else(make_page)).flatten();
        let rules = shared.unwrap_or_else(|| Box::into_raw(Box::default()));
        let _ = RULES.compare_exchange(std::ptr::null_mut(), rules, SeqCst, SeqCst);
    }
    // SAFETY: it points to `Rules` that are never freed or unmapped.
    unsafe { &*RULES.load(SeqCst) }
}

fn find_page() -> Option<*mut Rules> {
    let (maps, name) = (std::fs::read("/proc/self/maps").ok()?, format!(" /memfd:{PAGE_NAME} "));
    let maps = String::from_utf8_lossy(&maps);
    let (start, _) = maps.lines().find(|line| line.contains(&name))?.split_once('-')?;
    usize::from_str_radix(start, 16).ok().map(std::ptr::with_exposed_provenance_mut)
}

fn make_page() -> Option<*mut Rules> {
    let file = memfd_create(PAGE_NAME, MemfdFlags::CLOEXEC).ok()?;
    let (bytes, access) = (size_of::<Rules>(), ProtFlags::READ | ProtFlags::WRITE);
    ftruncate(&file, bytes as u64).ok()?;
    // SAFETY: the kernel chooses an address that is free.
    let page = unsafe { mmap(std::ptr::null_mut(), bytes, access, MapFlags::PRIVATE, &file, 0) };
    page.ok().map(<*mut _>::cast)
}
