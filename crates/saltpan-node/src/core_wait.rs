//! How much of the time this process waits for a core. The leader tells a starved pool from a slow node by it.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::time::{Duration, Instant};

use saltpan_runtime::Metrics;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Keeps `core_wait_percent` at the share of the last second for which some one thread was ready to run,
/// and did not. It stays 0 where the kernel does not count that.
pub fn watch(metrics: &Metrics) -> std::io::Result<()> {
    let percent = metrics.counter("core_wait_percent");
    let watch = move || {
        let (mut before, mut since) = (waits_ns(), Instant::now());
        loop {
            std::thread::sleep(LOOK_EVERY);
            let (now, elapsed_ns) = (waits_ns(), since.elapsed().as_nanos() as u64);
            let gains = now.iter().filter_map(|(id, ns)| ns.checked_sub(*before.get(id)?));
            percent.set((gains.max().unwrap_or(0) * 100 / elapsed_ns).min(100));
            (before, since) = (now, Instant::now());
        }
    };
    std::thread::Builder::new().name("core-wait".into()).spawn(watch).map(drop)
}

/// For each thread, the time that it has spent on a run queue.
fn waits_ns() -> BTreeMap<OsString, u64> {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let wait = |thread: fs::DirEntry| {
        let text = fs::read_to_string(thread.path().join("schedstat")).ok()?;
        Some((thread.file_name(), text.split(' ').nth(1)?.parse().ok()?))
    };
    threads.filter_map(wait).collect()
}
