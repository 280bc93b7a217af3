//! Settings of the whole process: logs, panics, limits and the allocator.

use std::io::IsTerminal;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::EnvFilter;

use crate::config::LogFormat;

/// Call it before any thread is started.
pub fn prepare(log: LogFormat, data_threads: usize) {
    start_logging(log);
    // A node with a dead task would be half alive. The pool is built to survive a dead one.
    std::panic::set_hook(Box::new(|panic| {
        let backtrace = std::backtrace::Backtrace::force_capture();
        tracing::error!(%panic, %backtrace, "stopping after a bug; please report it");
        std::process::abort();
    }));
    let files = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    // SAFETY: ignoring a signal runs no code. A write past the file size limit then merely fails.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
    tame_allocator(data_threads);
}

fn start_logging(format: LogFormat) {
    // `SALTPAN_LOG=debug` says more of what the node does. It is off to keep the log short; its
    // cost was not measured. Set it while you look for a fault. No journal entry covers it.
    let filter = EnvFilter::try_from_env("SALTPAN_LOG").unwrap_or_else(|_| "info,raft=warn".into());
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        // Otherwise a log that cannot be written, as on a full disk, ends in a panic.
        .log_internal_errors(false);
    match format {
        LogFormat::Json => logs.json().flatten_event(true).init(),
        LogFormat::Text => logs.with_ansi(std::io::stderr().is_terminal()).init(),
    }
}

/// By default glibc keeps freed memory in an arena for each thread, and after one large block has
/// been freed it keeps up to 64 MiB in each. No budget would count any of it.
fn tame_allocator(data_threads: usize) {
    #[cfg(target_env = "gnu")]
    for (setting, value) in [
        (libc::M_ARENA_MAX, (data_threads / 2).max(4) as i32),
        (libc::M_MMAP_THRESHOLD, 512 << 10),
        (libc::M_TRIM_THRESHOLD, 1 << 20),
    ] {
        // SAFETY: `mallopt` only changes how later allocations are served.
        unsafe { libc::mallopt(setting, value) };
    }
}
