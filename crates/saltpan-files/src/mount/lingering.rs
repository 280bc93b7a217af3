//! Keeps a version from its lookup until the `open` that may follow.
//!
//! A thread opens only what it looked up last. So each has one place here, which no other can take, and
//! `ls -l` of a large folder keeps one file.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::{Pid, test_kill_process};

use super::file::File;

/// How long a version waits for its `open`.
pub(super) const LINGER: Duration = Duration::from_secs(2);

struct Entry {
    /// None for a thread outside the mount's pid namespace, which cannot be told from others.
    thread: Option<Pid>,
    since: Instant,
    _file: Arc<File>,
}

#[derive(Default)]
pub(super) struct Lingering(Vec<Entry>);

impl Lingering {
    pub(super) fn keep(&mut self, thread: u32, file: Arc<File>) {
        self.end(thread);
        if self.0.len().is_power_of_two() {
            // A script may start a process for each file.
            self.0.retain(|it| it.thread.is_none_or(|id| test_kill_process(id).is_ok()));
        }
        let thread = Pid::from_raw(thread.cast_signed());
        self.0.push(Entry { thread, since: Instant::now(), _file: file });
    }

    pub(super) fn end(&mut self, thread: u32) {
        let thread = Pid::from_raw(thread.cast_signed());
        self.0.retain(|it| thread.is_none() || it.thread != thread);
    }

    pub(super) fn end_overdue(&mut self) {
        self.0.retain(|it| it.since.elapsed() < LINGER);
    }
}
