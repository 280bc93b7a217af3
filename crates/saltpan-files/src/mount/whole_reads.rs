//! Keeps a program from carrying on after a read that has failed.
//!
//! An error is not enough. libnetcdf pads a short read with zeros, and after an error it answers from a stale
//! buffer. `numpy.fromfile` returns uninitialised memory. So a file with bytes that cannot be read is not
//! opened, and a program whose read fails later gets `SIGBUS`, as it would from a mapped file or a view.
//! One that no signal can reach may not open a file.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use saltpan_client::{Error, ErrorKind, Result};
use saltpan_proto::PAGE_BYTES;
use saltpan_proto::Reason;

use super::Watch;
use super::file::File;

/// How long a read is tried again, as while its user's share of the node is full.
const PATIENCE: Duration = Duration::from_secs(10);
const TRY_EVERY: Duration = Duration::from_millis(100);

/// The reads of one open file.
#[derive(Default)]
pub(super) struct WholeReads {
    /// For a program that outlives the signal.
    failure: OnceLock<Error>,
}

impl WholeReads {
    pub(super) fn of(file: &File, thread: u32) -> Result<Self> {
        let unreachable = || Error::permission_denied("no signal would reach this reader");
        fatal_signal(thread).ok_or_else(unreachable)?;
        file.check_readable().map(|()| Self::default())
    }

    /// Runs a request, which must be answered afterwards. `waiter` is the thread that awaits it.
    pub(super) fn request<T>(
        &self,
        waiter: Option<u32>,
        watch: &Watch,
        read: impl Fn() -> Result<T>,
    ) -> Result<T> {
        let Some(thread) = waiter else { return read() };
        self.failure.get().cloned().map_or_else(|| patiently(read), Err).inspect_err(|error| {
            self.failure.get_or_init(|| error.clone());
            watch.failure.get_or_init(|| error.clone());
            end_reader(thread);
        })
    }
}

/// Whether the thread that caused a read request waits for it. Only a read that bypasses the page cache has
/// an owner. Others may be read-ahead; if that fails, the kernel asks for each page alone when it is needed.
pub(super) fn is_awaited(has_owner: bool, bytes: u32) -> bool {
    has_owner || u64::from(bytes) <= PAGE_BYTES
}

/// Whether a read is HDF5's search for its signature, which libnetcdf lets it make in every file that it
/// opens. Both take an error for "no HDF5 file", so a bad source at such an offset need not end the reader.
pub(super) fn is_probe(offset: u64, bytes: u32) -> bool {
    bytes == 8 && offset >= 512 && offset.is_power_of_two()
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
            Err(Error { kind: ErrorKind::Unavailable, reason, .. })
                if reason != Some(Reason::InDoubt) && started.elapsed() < PATIENCE => {}
            read => return read,
        }
        std::thread::sleep(TRY_EVERY);
    }
}
