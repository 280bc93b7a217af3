//! Has the kernel refuse the advice that would drop a spill's pages with the pager unaware. Such a page
//! would come back with its old bytes.
//!
//! That is `MADV_GUARD_INSTALL`, which is never reported, and without userfaultfd every other drop too.
//! See journal/guards.md and journal/bug-CL20-bare-drops.md.

use std::mem::offset_of;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use libc::{
    BPF_ABS, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, c_int, c_long, seccomp_data,
    sock_filter,
};
use rustix::io::{Errno, Result};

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

/// Says whether guards are refused now, in every thread and in all future children.
pub(crate) fn refuse_guards() -> bool {
    let steps = || {
        let of_process = refusal(libc::SYS_process_madvise, 3, MADV_GUARD_INSTALL);
        [refusal(libc::SYS_madvise, 2, MADV_GUARD_INSTALL), of_process].concat()
    };
    !is_offered(0, MADV_GUARD_INSTALL) || install(steps())
}

/// Says whether drops are refused now, where [`reserve_undroppable`] looks first.
pub(crate) fn refuse_drops() -> bool {
    refuse_drops_in(&ZONES[0])
}

/// Reserves addresses at which the kernel refuses to drop pages.
pub(super) fn reserve_undroppable(bytes: usize) -> Result<Mapping> {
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
