//! What the kernel tells of this process's threads.

use std::time::Duration;
use std::{fs, io};

/// Which of a thread's processor time is counted. The numbers are the kernel's.
#[derive(Clone, Copy)]
pub(crate) enum Clock {
    /// It advances only if the thread has left the kernel.
    UserMode = 1,
    All = 2,
}

/// The processor time of a thread, unless it has ended.
pub(crate) fn time(thread: u32, clock: Clock) -> Option<Duration> {
    // The kernel's name for a thread's clock, which `pthread_getcpuclockid` computes likewise.
    let clock = (!(thread as libc::clockid_t) << 3) | 4 | clock as libc::clockid_t;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call writes one `timespec`.
    let read = unsafe { libc::clock_gettime(clock, &mut time) } == 0;
    read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

fn own_number() -> u32 {
    rustix::thread::gettid().as_raw_nonzero().get().unsigned_abs()
}

/// Whether `/proc` shows them, by their own numbers.
pub(super) fn are_shown() -> bool {
    let own = format!("{}/task/{}", std::process::id(), own_number());
    fs::read_link("/proc/thread-self").is_ok_and(|it| it.as_os_str() == &*own)
}

/// All but the caller. This does not call `malloc` as `readdir` does: a thread in a fault may hold its lock.
pub(super) fn others() -> io::Result<Vec<u32>> {
    let folder = fs::File::open("/proc/self/task")?;
    let (mut others, own) = (Vec::new(), own_number());
    for entry in rustix::fs::Dir::new(folder)? {
        let thread = entry?.file_name().to_str().ok().and_then(|name| name.parse().ok());
        others.extend(thread.filter(|&thread: &u32| thread != own));
    }
    Ok(others)
}

pub(super) fn file(thread: u32, name: &str) -> String {
    format!("/proc/{thread}/task/{thread}/{name}")
}

/// Nothing if the thread has ended.
pub(super) fn read(thread: u32, name: &str) -> String {
    String::from_utf8_lossy(&fs::read(file(thread, name)).unwrap_or_default()).into_owned()
}

/// The letter of a thread's state, from the start of its file `stat`.
pub(super) fn state(stat: &[u8]) -> Option<u8> {
    // It follows the thread's name, which is in brackets.
    stat.get(stat.iter().rposition(|&byte| byte == b')')? + 2).copied()
}
