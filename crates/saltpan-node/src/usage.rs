//! What the running process uses: processor time, and the heap that the directory leaves behind.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use saltpan_runtime::Metrics;

use crate::allocator;

const WATCH_EVERY: Duration = Duration::from_millis(200);
const LEAST_TRIMMED_BYTES: u64 = 4 << 20;
/// A smaller directory fits in the processor's caches.
const LEAST_PACKED_BYTES: u64 = 4 << 20;

/// Publishes the processor time used, and gives back the memory that the directory no longer needs.
/// Run it on the directory's thread.
pub async fn watch(metrics: Metrics, is_large_node: bool) {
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
        allocator::set_packing(is_large_node && bytes > LEAST_PACKED_BYTES);
        peak_bytes = bytes.max(peak_bytes);
        if peak_bytes - bytes > LEAST_TRIMMED_BYTES.max(peak_bytes / 4) {
            peak_bytes = bytes;
            allocator::trim();
        }
        tokio::time::sleep(WATCH_EVERY).await;
    }
}
