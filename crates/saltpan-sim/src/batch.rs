//! Many seeds side by side.

use parking_lot::Mutex;

use crate::{Report, Summary};

/// Calls `run` for each seed, on this many threads.
pub fn run_all(
    seeds: impl Iterator<Item = u64> + Send,
    threads: usize,
    run: impl Fn(u64) -> Report + Sync,
) -> Summary {
    let (seeds, reports) = (Mutex::new(seeds), Mutex::new(Vec::new()));
    let next_seed = || seeds.lock().next();
    std::thread::scope(|scope| {
        for _ in 0..threads.max(1) {
            scope.spawn(|| {
                while let Some(report) = next_seed().map(&run) {
                    reports.lock().push(report);
                }
            });
        }
    });
    let mut reports = reports.into_inner();
    reports.sort_by_key(|report| report.seed);
    Summary(reports)
}
