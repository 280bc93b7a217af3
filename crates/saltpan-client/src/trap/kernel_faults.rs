//! Faults that the kernel takes on a program's behalf, so that system calls work on views.
//!
//! Whether a user may have them is the operator's choice. They are safe where the kernel *copies*.
//! But direct I/O, RDMA and `process_vm_readv` *hold* pages, and use them later. By then the pager
//! may have given those pages to other bytes, so such a call must not get them.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fs::{self, File};
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::io::Result;
use rustix::mm::{self, UserfaultfdFlags};
use saltpan_proto::PAGE_BYTES;

use super::threads;
use crate::background;

const DEVICE: &str = "/dev/userfaultfd";
// From linux/userfaultfd.h.
const IOCTL_NEW: libc::Ioctl = libc::_IO(0xAA, 0);
const USER_MODE_ONLY: u32 = 1;

/// These ask for pages as the dangerous calls do, but keep none.
const HARMLESS_CALLS: [libc::c_long; 8] = [
    libc::SYS_futex,
    libc::SYS_madvise,
    libc::SYS_mlock,
    libc::SYS_mlock2,
    libc::SYS_mlockall,
    libc::SYS_mmap,
    libc::SYS_mprotect,
    libc::SYS_mremap,
];
const MAX_OPEN_STATS: usize = 256;

static ARE_CAUGHT: AtomicBool = AtomicBool::new(false);

/// A userfaultfd that takes the kernel's faults too, if that is wanted and allowed.
pub(super) fn open_descriptor(is_wanted: bool) -> Result<OwnedFd> {
    let through_device = || {
        let device = File::options().read(true).write(true).open(DEVICE).ok()?;
        // SAFETY: this request takes flags, and returns a new descriptor.
        unsafe {
            let number = libc::ioctl(device.as_raw_fd(), IOCTL_NEW, libc::O_CLOEXEC);
            (number >= 0).then(|| OwnedFd::from_raw_fd(number))
        }
    };
    // SAFETY: the descriptor does nothing until addresses are registered with it.
    let through_call = |flags| unsafe { mm::userfaultfd(UserfaultfdFlags::CLOEXEC | flags) };
    let full = || through_device().or_else(|| through_call(UserfaultfdFlags::empty()).ok());
    let full = (is_wanted && can_check()).then(full).flatten();
    ARE_CAUGHT.store(full.is_some(), Ordering::Relaxed);
    full.map_or_else(|| through_call(UserfaultfdFlags::from_bits_retain(USER_MODE_ONLY)), Ok)
}

/// Whether `/proc` shows this process's threads, by their own numbers, and where they wait.
fn can_check() -> bool {
    threads::are_shown() && fs::exists("/proc/thread-self/wchan").unwrap_or(false)
}

/// Whether the descriptor that was opened last takes them.
pub(super) fn are_caught() -> bool {
    ARE_CAUGHT.load(Ordering::Relaxed)
}

/// Ends the program if a fault comes from a call that would hold the page.
pub(super) fn check(address: usize, thread: u32) {
    // The kernel asks for pages to hold one by one, and waits for them in another way than for a copy.
    if are_caught()
        && address.is_multiple_of(PAGE_BYTES as usize)
        && sleeps_uninterruptibly(thread)
        && would_hold_page(thread)
    {
        background::die(
            "direct I/O, RDMA or another process tried to hold the pages of a view, which move; run \
             the program under `saltpan exec`, or pin that part of the view, or give it a copy",
        );
    }
}

/// This is on the path of many faults, so the files stay open.
fn sleeps_uninterruptibly(thread: u32) -> bool {
    thread_local! {
        /// It has no destructor, since noting one would call `malloc`.
        static STATS: RefCell<ManuallyDrop<HashMap<u32, File>>> = RefCell::default();
    }
    let is_in_state_d = |stat: &File| {
        let mut start = [0; 64];
        let len = stat.read_at(&mut start, 0).ok()?;
        Some(threads::state(&start[..len])? == b'D')
    };
    STATS.with_borrow_mut(|stats| {
        stats.get(&thread).and_then(is_in_state_d).unwrap_or_else(|| {
            let Ok(stat) = File::open(threads::file(thread, "stat")) else { return false };
            if stats.len() >= MAX_OPEN_STATS {
                stats.clear();
            }
            is_in_state_d(stats.entry(thread).insert_entry(stat).get()) == Some(true)
        })
    })
}

/// The thread may have been woken since its fault, and be waiting for a disk. So this looks closely,
/// and believes only what it sees within one sleep.
fn would_hold_page(thread: u32) -> bool {
    let read = |name| threads::read(thread, name);
    let sleep = || {
        let status = read("status");
        let lines =
            status.lines().filter(|line| line.starts_with("State") || line.contains("ctxt"));
        Some(lines.collect::<String>()).filter(|sleep| sleep.contains("D (disk sleep)"))
    };
    // The place shows only once the scheduler has finished with the thread.
    for _ in 0..1000 {
        let Some(before) = sleep() else { return false };
        let (call, place) = (read("syscall"), read("wchan"));
        if place != "0" && sleep() == Some(before) {
            let call = call.split(' ').next().and_then(|number| number.parse().ok());
            let is_harmless = call.is_some_and(|call| call < 0 || HARMLESS_CALLS.contains(&call));
            return place.starts_with("handle_userfault") && !is_harmless;
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    true
}
