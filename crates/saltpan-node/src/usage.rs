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
/// A process that fills half of the node's `memory_bytes` gives back all that it has freed.
/// Run it on the directory's thread.
pub async fn watch(metrics: Metrics, memory_bytes: u64, is_large_node: bool) {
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
        if is_large_node && bytes > LEAST_PACKED_BYTES {
            allocator::start_packing();
        }
        peak_bytes = bytes.max(peak_bytes);
        if peak_bytes - bytes > LEAST_TRIMMED_BYTES.max(peak_bytes / 4)
            || anonymous_bytes().is_some_and(|it| it > memory_bytes / 2)
        {
            peak_bytes = bytes;
            allocator::trim();
        }
        tokio::time::sleep(WATCH_EVERY).await;
    }
}

/// The process's own memory that is resident: no files, and nothing that it shares with programs.
fn anonymous_bytes() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/self/statm").ok()?;
    let pages = |field| text.split(' ').nth(field)?.parse::<u64>().ok();
    // SAFETY: it only reads a constant of the system.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64;
    Some(pages(1)?.saturating_sub(pages(2)?) * page_bytes)
}

#[cfg(all(test, target_env = "gnu"))]
mod tests {
    use super::*;

    fn is_resident(address: usize) -> bool {
        let mut state = 0;
        // SAFETY: it writes one byte for the one page, and does not touch that.
        unsafe {
            let page = address.next_multiple_of(libc::sysconf(libc::_SC_PAGESIZE) as usize);
            libc::mincore(std::ptr::without_provenance_mut(page), 1, &mut state);
        }
        state & 1 == 1
    }

    #[tokio::test]
    async fn a_large_process_gives_back_the_holes_in_its_heap() {
        let mut blocks = Vec::from_iter((0..256).map(|_| vec![1u8; 100 << 10]));
        let holes = Vec::from_iter(blocks.iter().step_by(2).map(|it| it.as_ptr().addr() + 1024));
        blocks.iter_mut().step_by(2).for_each(|block| *block = Vec::new());
        tokio::spawn(watch(Metrics::default(), 16 << 20, false));
        let given_back = async {
            while holes.iter().filter(|&&hole| is_resident(hole)).count() > holes.len() / 2 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(30), given_back).await.expect("they were kept");
        std::hint::black_box(blocks);
    }
}
