//! Keeps libnetcdf from hiding a read that has failed.
//!
//! It pads a short read with zeros, and the kernel makes a read short if a later page of it fails. After an
//! error it keeps a stale buffer, from which it answers the next call without asking the file. So a netCDF
//! file with bytes that cannot be read is not opened. A program whose file fails later gets `SIGBUS`, as it
//! would from a mapped file or a view. One that no signal can reach may not open the file.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use saltpan_client::{Error, ErrorKind, Result};

use super::file::File;

/// How long a read is tried again, as while its user's share of the node is full.
const PATIENCE: Duration = Duration::from_secs(10);
const TRY_EVERY: Duration = Duration::from_millis(100);

/// The reads of one open file. It bypasses the page cache, so each request is for bytes that are awaited.
#[derive(Default)]
pub(super) struct WholeReads {
    has_given_bytes: AtomicBool,
    /// For a program that outlives the signal.
    failure: OnceLock<Error>,
}

impl WholeReads {
    pub(super) fn of(file: &File, thread: u32) -> Result<Self> {
        let unreachable = || Error::permission_denied("no signal would reach this reader");
        fatal_signal(thread).ok_or_else(unreachable)?;
        file.check_readable().map(|()| Self::default())
    }

    /// Runs a `thread`'s request, which must be answered afterwards.
    pub(super) fn request<T>(&self, thread: u32, read: impl Fn() -> Result<T>) -> Result<T> {
        let read = self.failure.get().cloned().map_or_else(|| patiently(read), Err);
        match &read {
            Ok(_) => self.has_given_bytes.store(true, Ordering::SeqCst),
            Err(error) if self.has_given_bytes.load(Ordering::SeqCst) => {
                self.failure.get_or_init(|| error.clone());
                end_reader(thread);
            }
            Err(_) => {}
        }
        read
    }
}

/// Signals the program of a thread that waits for an answer, and whose id is therefore still its own.
pub(super) fn end_reader(thread: u32) {
    if let Some((reader, signal)) = fatal_signal(thread) {
        let _ = kill_process(reader, signal);
    }
}

/// What ends a thread's program. The kernel gives 0 for a thread outside the mount's pid namespace.
/// It drops signals for a namespace's first process, except for `SIGKILL` from outside that namespace.
fn fatal_signal(thread: u32) -> Option<(Pid, Signal)> {
    let reader = Pid::from_raw(thread.cast_signed()).filter(|it| !it.is_init())?;
    let status = std::fs::read(format!("/proc/{thread}/status")).unwrap_or_default();
    let status = String::from_utf8_lossy(&status);
    let ids = status.lines().find_map(|line| line.strip_prefix("NStgid:")).unwrap_or_default();
    match Vec::from_iter(ids.split_whitespace())[..] {
        ["1"] => None,
        [.., "1"] => Some((reader, Signal::KILL)),
        _ => Some((reader, Signal::BUS)),
    }
}

fn patiently<T>(read: impl Fn() -> Result<T>) -> Result<T> {
    let started = Instant::now();
    loop {
        match read() {
            Err(Error { kind: ErrorKind::Unavailable, .. }) if started.elapsed() < PATIENCE => {}
            read => return read,
        }
        std::thread::sleep(TRY_EVERY);
    }
}
