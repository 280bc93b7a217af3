//! Keeps libnetcdf from hiding a read that has failed.
//!
//! It pads a short read with zeros, and the kernel makes a read short if a later page of it fails. After an
//! error it keeps a stale buffer, from which it answers the next call without asking the file. So a netCDF
//! file with bytes that cannot be read is not opened. A program whose file fails later gets `SIGBUS`, as it
//! would from a mapped file or a view.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use saltpan_client::{Error, Result};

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
    pub(super) fn of(file: &File) -> Result<Self> {
        file.check_readable().map(|()| Self::default())
    }

    /// Runs a `thread`'s request, which must be answered afterwards.
    pub(super) fn request<T>(&self, thread: u32, read: impl Fn() -> Result<T>) -> Result<T> {
        let read = self.failure.get().cloned().map_or_else(|| patiently(read), Err);
        match &read {
            Ok(_) => self.has_given_bytes.store(true, Ordering::SeqCst),
            Err(error) if self.has_given_bytes.load(Ordering::SeqCst) => {
                self.failure.get_or_init(|| error.clone());
                if let Some(reader) = Pid::from_raw(thread.cast_signed()) {
                    // The thread waits for the answer, so its id is still its own.
                    let _ = kill_process(reader, Signal::BUS);
                }
            }
            Err(_) => {}
        }
        read
    }
}

fn patiently<T>(read: impl Fn() -> Result<T>) -> Result<T> {
    let started = Instant::now();
    loop {
        match read().map_err(Error::without_reason) {
            Err(Error::Unavailable(_)) if started.elapsed() < PATIENCE => {}
            read => return read,
        }
        std::thread::sleep(TRY_EVERY);
    }
}
