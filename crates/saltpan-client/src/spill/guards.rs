//! Has the kernel refuse `MADV_GUARD_INSTALL` to a process that spills, as kernels before 6.13 do.
//!
//! A guard drops its page's bytes, and the kernel reports nothing. So an evicted page would come back
//! with its old bytes. See journal/guards.md.

use std::mem::offset_of;

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, seccomp_data, sock_filter};

const MADV_GUARD_INSTALL: u32 = 102;

/// Says whether guards are refused now, in every thread and in all future children.
pub(super) fn refuse() -> bool {
    // SAFETY: advice on no bytes changes nothing. It fails only if the advice is unknown or refused.
    let are_offered =
        unsafe { libc::syscall(libc::SYS_madvise, 0usize, 0usize, MADV_GUARD_INSTALL) } == 0;
    !are_offered || (rustix::thread::set_no_new_privs(true).is_ok() && install_filter())
}

fn install_filter() -> bool {
    let mut steps = [refusal(libc::SYS_madvise, 2), refusal(libc::SYS_process_madvise, 3)].concat();
    steps.push(answer(libc::SECCOMP_RET_ALLOW));
    let filter = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    // Without the second flag, some kernels slow the process down against speculative attacks.
    let flags = libc::SECCOMP_FILTER_FLAG_TSYNC | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // SAFETY: the filter outlives the call, which copies it.
    unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &filter) == 0 }
}

/// Fails a system call that has guards as its advice, and lets any other go on to the next step.
fn refusal(call: libc::c_long, advice_index: usize) -> [sock_filter; 5] {
    [
        load(offset_of!(seccomp_data, nr)),
        skip_unless(call as u32, 3),
        load(offset_of!(seccomp_data, args) + advice_index * size_of::<u64>()),
        skip_unless(MADV_GUARD_INSTALL, 1),
        answer(libc::SECCOMP_RET_ERRNO | libc::EINVAL as u32),
    ]
}

fn load(offset: usize) -> sock_filter {
    sock_filter { code: (BPF_LD | BPF_W | BPF_ABS) as u16, jt: 0, jf: 0, k: offset as u32 }
}

fn skip_unless(value: u32, steps: u8) -> sock_filter {
    sock_filter { code: (BPF_JMP | BPF_JEQ | BPF_K) as u16, jt: 0, jf: steps, k: value }
}

fn answer(verdict: u32) -> sock_filter {
    sock_filter { code: (BPF_RET | BPF_K) as u16, jt: 0, jf: 0, k: verdict }
}
