//! Settings of the whole process: logs, panics, limits and the allocator.

use std::io::IsTerminal;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use saltpan_runtime::Metrics;
use tracing_subscriber::EnvFilter;

use crate::LogFormat;

const WATCH_EVERY: Duration = Duration::from_millis(200);
const LEAST_TRIMMED_BYTES: u64 = 4 << 20;

/// Call it before any thread is started.
pub fn prepare(log: LogFormat) {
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
    tame_allocator();
}

fn start_logging(format: LogFormat) {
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
fn tame_allocator() {
    #[cfg(target_env = "gnu")]
    for (setting, value) in [
        (libc::M_ARENA_MAX, 4),
        (libc::M_MMAP_THRESHOLD, 512 << 10),
        (libc::M_TRIM_THRESHOLD, 1 << 20),
    ] {
        // SAFETY: `mallopt` only changes how later allocations are served.
        unsafe { libc::mallopt(setting, value) };
    }
}

/// Publishes the processor time used, and gives back the memory that the directory no longer needs.
/// Run it on the directory's thread.
pub async fn watch(metrics: Metrics) {
    let clocks = [
        (metrics.counter("cpu_us"), ClockId::ProcessCPUTime),
        (metrics.counter("directory_cpu_us"), ClockId::ThreadCPUTime),
    ];
    let (directory, mut peak_bytes) = (metrics.counter("directory_bytes"), 0);
    loop {
        for (counter, clock) in &clocks {
            let used = Duration::try_from(clock_gettime(*clock)).unwrap_or_default();
            counter.set(used.as_micros() as u64);
        }
        let bytes = directory.get();
        peak_bytes = bytes.max(peak_bytes);
        if peak_bytes - bytes > LEAST_TRIMMED_BYTES.max(peak_bytes / 4) {
            peak_bytes = bytes;
            // The directory is made of small blocks, whose pages glibc keeps unless it is asked.
            #[cfg(target_env = "gnu")]
            // SAFETY: it only releases pages on which nothing is allocated.
            tokio::task::spawn_blocking(|| unsafe { libc::malloc_trim(0) });
        }
        tokio::time::sleep(WATCH_EVERY).await;
    }
}
