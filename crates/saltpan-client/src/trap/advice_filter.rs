//! Has the kernel refuse the advice that would drop a spill's pages with the pager unaware. Such a page
//! would come back with its old bytes.
//!
//! That is `MADV_GUARD_INSTALL`, which is never reported, and without userfaultfd every other drop too.
//! No filter sees advice that is given through `io_uring`, so such a process is refused that as well.
//! See journal/guards.md and journal/bug-CL20-bare-drops.md.

use std::fs;
use std::mem::offset_of;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use libc::{
    BPF_ABS, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, c_int, c_long, seccomp_data,
    sock_filter,
};
use rustix::io::Errno;

use crate::mapping::{HUGE_PAGE, Mapping};

const MADV_DONTNEED_LOCKED: c_int = 24;
const MADV_GUARD_INSTALL: c_int = 102;
const DROPS: [c_int; 5] = [
    libc::MADV_DONTNEED,
    libc::MADV_FREE,
    libc::MADV_REMOVE,
    libc::MADV_WIPEONFORK,
    MADV_DONTNEED_LOCKED,
];

/// Where spills lie whose drops are not reported. A filter outlasts `exec`, so these are addresses that
/// the kernel gives to other programs last. The second is for when a vast view has the first.
const ZONES: [Range<usize>; 2] = [0x41 << 40..0x50 << 40, 0x11 << 40..0x1e << 40];
/// Enough for the steps between them to grow from a huge page, and then go round a zone.
const PLACES_TRIED: u32 = 96;

const RING_CALLS: [c_long; 3] =
    [libc::SYS_io_uring_setup, libc::SYS_io_uring_enter, libc::SYS_io_uring_register];

/// Why a process cannot spill.
#[derive(Clone, Copy)]
pub(crate) enum Obstacle {
    /// The kernel gives it no userfaultfd with write-protection, or no seccomp filter.
    Kernel,
    /// It uses `io_uring`.
    Ring,
}

/// Has the kernel refuse every drop that it would not report, in all threads and future children.
/// Spills that are not `ordinary` must lie where [`reserve_undroppable`] puts them.
pub(crate) fn protect_spills(ordinary: bool, keeps_rings: bool) -> Result<(), Obstacle> {
    let has_guards = is_offered(0, MADV_GUARD_INSTALL);
    if (has_guards || !ordinary) && !keeps_rings {
        refuse_rings()?;
    }
    let guards = || {
        let of_process = refusal(libc::SYS_process_madvise, 3, MADV_GUARD_INSTALL);
        [refusal(libc::SYS_madvise, 2, MADV_GUARD_INSTALL), of_process].concat()
    };
    let is_done = (ordinary || refuse_drops_in(&ZONES[0])) && (!has_guards || install(guards()));
    is_done.then_some(()).ok_or(Obstacle::Kernel)
}

/// All three calls fail from now on, as on a kernel without them, since a ring that is registered needs
/// no descriptor. A ring that is in use is left working, and is an obstacle.
fn refuse_rings() -> Result<(), Obstacle> {
    // A forked child inherits this and the filter alike.
    static IS_DONE: AtomicBool = AtomicBool::new(false);
    if IS_DONE.load(Ordering::SeqCst) {
        return Ok(());
    }
    // SAFETY: with no descriptor, the call does nothing.
    let probe = unsafe { libc::syscall(libc::SYS_io_uring_enter, -1, 0, 0, 0, 0usize, 0usize) };
    let errno = std::io::Error::last_os_error().raw_os_error();
    if probe >= 0 || errno != Some(libc::ENOSYS) {
        let refuse = |call: c_long| {
            let verdict = answer(libc::SECCOMP_RET_ERRNO | libc::ENOSYS as u32);
            [load(offset_of!(seccomp_data, nr)), branch(BPF_JEQ, call as u32, 0, 1), verdict]
        };
        if has_ring_descriptor() || has_polling_thread() {
            return Err(Obstacle::Ring);
        } else if !install(RING_CALLS.map(refuse).concat()) {
            return Err(Obstacle::Kernel);
        }
    }
    // Another thread may have made one since the first look. A ring that the kernel polls needs no call.
    if has_ring_descriptor() || has_polling_thread() {
        return Err(Obstacle::Ring);
    }
    IS_DONE.store(true, Ordering::SeqCst);
    Ok(())
}

fn has_ring_descriptor() -> bool {
    let ring = Path::new("anon_inode:[io_uring]");
    any_entry("/proc/thread-self/fd", |path| fs::read_link(path).is_ok_and(|it| it == ring))
}

fn has_polling_thread() -> bool {
    let polls =
        |path: &Path| fs::read(path.join("comm")).is_ok_and(|it| it.starts_with(b"iou-sqp"));
    any_entry("/proc/self/task", polls)
}

fn any_entry(folder: &str, test: impl Fn(&Path) -> bool) -> bool {
    fs::read_dir(folder).into_iter().flatten().flatten().any(|entry| test(&entry.path()))
}

/// Reserves addresses at which the kernel refuses to drop pages.
pub(super) fn reserve_undroppable(bytes: usize) -> Result<Mapping, Errno> {
    static NEXT: AtomicUsize = AtomicUsize::new(0);
    let reserve_in = |zone: &Range<usize>| {
        let places = zone.len().checked_sub(bytes)? / HUGE_PAGE + 1;
        let mapping = (0..PLACES_TRIED).find_map(|nth| {
            let step = (bytes / HUGE_PAGE + 2).max((1 << nth.min(32)).min(places / 64));
            let place = NEXT.fetch_add(step, Ordering::Relaxed) % places;
            Mapping::reserve_at(zone.start + place * HUGE_PAGE, bytes)
        });
        mapping.filter(|_| refuse_drops_in(zone))
    };
    ZONES.iter().find_map(reserve_in).ok_or(Errno::NOMEM)
}

fn refuse_drops_in(zone: &Range<usize>) -> bool {
    let steps = || {
        // A filter cannot read the addresses of `process_madvise`, which takes no drops before Linux 6.13.
        let anywhere = DROPS.map(|advice| refusal(libc::SYS_process_madvise, 3, advice)).concat();
        let in_zone = DROPS.map(|advice| refusal(libc::SYS_madvise, 2, advice)).concat();
        let skipped = in_zone.len() as u8;
        let bounds = vec![
            // The upper half of the address.
            load(offset_of!(seccomp_data, args) + size_of::<u32>()),
            branch(BPF_JGE, (zone.start >> 32) as u32, 0, skipped + 1),
            branch(BPF_JGE, (zone.end >> 32) as u32, skipped, 0),
        ];
        [anywhere, bounds, in_zone].concat()
    };
    !is_offered(zone.start, libc::MADV_DONTNEED) || install(steps())
}

fn is_offered(address: usize, advice: c_int) -> bool {
    // SAFETY: advice on no bytes changes nothing. It fails only if the advice is unknown or refused.
    unsafe { libc::syscall(libc::SYS_madvise, address, 0usize, advice) == 0 }
}

fn install(mut steps: Vec<sock_filter>) -> bool {
    steps.push(answer(libc::SECCOMP_RET_ALLOW));
    let filter = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    // Without the second flag, some kernels slow the process down against speculative attacks.
    let flags = libc::SECCOMP_FILTER_FLAG_TSYNC | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    let mode = libc::SECCOMP_SET_MODE_FILTER;
    rustix::thread::set_no_new_privs(true).is_ok()
        // SAFETY: the filter outlives the call, which copies it.
        && unsafe { libc::syscall(libc::SYS_seccomp, mode, flags, &filter) == 0 }
}

/// Fails a system call that has some advice, and lets any other go on to the next step.
fn refusal(call: c_long, advice_index: usize, advice: c_int) -> [sock_filter; 5] {
    [
        load(offset_of!(seccomp_data, nr)),
        branch(BPF_JEQ, call as u32, 0, 3),
        load(offset_of!(seccomp_data, args) + advice_index * size_of::<u64>()),
        branch(BPF_JEQ, advice as u32, 0, 1),
        answer(libc::SECCOMP_RET_ERRNO | libc::EINVAL as u32),
    ]
}

fn load(offset: usize) -> sock_filter {
    sock_filter { code: (BPF_LD | BPF_W | BPF_ABS) as u16, jt: 0, jf: 0, k: offset as u32 }
}

/// Compares what was loaded with a value, and skips so many steps.
fn branch(test: u32, value: u32, if_true: u8, if_false: u8) -> sock_filter {
    sock_filter { code: (BPF_JMP | test | BPF_K) as u16, jt: if_true, jf: if_false, k: value }
}

fn answer(verdict: u32) -> sock_filter {
    sock_filter { code: (BPF_RET | BPF_K) as u16, jt: 0, jf: 0, k: verdict }
}
