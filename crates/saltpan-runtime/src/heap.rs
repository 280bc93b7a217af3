//! The node's real heap, and the one gate on it for users' work.
//!
//! Budgets are estimates, and each needs an author who remembers it. This counts what the allocator and
//! the buffers have really handed out, so a forgotten charge costs a wait or a refusal, and not the node.
//! An allocation cannot fail, but a future can be held back between two polls, or dropped. Looking only
//! as a call starts would miss the calls that all start together, and grow afterwards.
//!
//! The gate is a backstop: no ordinary load should reach it. It is open until it is given
//! [limits](Heap::set_limits), which a simulated node gets only from a test.

use std::cell::Cell;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use saltpan_proto::{Error, Result};
use tokio::time::{Instant, sleep};

use crate::Caller;

/// A thread tells the others of its allocations once they add up to this.
const BATCH_BYTES: i64 = 64 << 10;
/// Work that has grown by more is held back first.
const HEAVY_BYTES: i64 = 256 << 10;
/// Work that is held back may have what others wait for, so it is dropped after this long in all.
const MOST_WAIT: Duration = Duration::from_secs(2);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(5);
/// The smallest nodes' fixed buffers are a large part of their memory.
const LEAST_LIMIT_BYTES: u64 = 46 << 20;

/// This process's.
pub static HEAP: Heap = Heap::new();

thread_local! {
    /// What this thread has allocated less what it has freed, and how much of that is in the heap's count.
    static NET_BYTES: Cell<i64> = const { Cell::new(0) };
    static TOLD_BYTES: Cell<i64> = const { Cell::new(0) };
}

/// The bytes that are in use, and the levels above which work is held back.
pub struct Heap {
    live_bytes: AtomicI64,
    peak_bytes: AtomicI64,
    /// For heavy work, and for all work.
    limits: [AtomicI64; 2],
    waits: AtomicU64,
    refusals: AtomicU64,
}

/// What the gate has seen since the process started.
#[derive(Clone, Copy, Debug)]
pub struct HeapReport {
    /// In use now.
    pub live_bytes: u64,
    /// The most that has been.
    pub peak_bytes: u64,
    /// How often work has been held back.
    pub waits: u64,
    /// How often it has been dropped.
    pub refusals: u64,
}

impl Heap {
    pub(crate) const fn new() -> Self {
        Self {
            live_bytes: AtomicI64::new(0),
            peak_bytes: AtomicI64::new(0),
            limits: [AtomicI64::new(i64::MAX), AtomicI64::new(i64::MAX)],
            waits: AtomicU64::new(0),
            refusals: AtomicU64::new(0),
        }
    }

    /// For allocators: this thread has taken some bytes, or given them back.
    #[inline]
    pub fn note(&self, bytes: i64) {
        let net_bytes = NET_BYTES.get().wrapping_add(bytes);
        NET_BYTES.set(net_bytes);
        if net_bytes.wrapping_sub(TOLD_BYTES.get()).abs() >= BATCH_BYTES {
            self.flush();
        }
    }

    /// Counts what this thread has not told yet. A thread that ends must, or the count would drift.
    #[cold]
    pub fn flush(&self) {
        let bytes = NET_BYTES.get().wrapping_sub(TOLD_BYTES.replace(NET_BYTES.get()));
        let live_bytes = self.live_bytes.fetch_add(bytes, Relaxed) + bytes;
        if live_bytes > self.peak_bytes.load(Relaxed) {
            self.peak_bytes.fetch_max(live_bytes, Relaxed);
        }
    }

    /// Takes in the node's memory, and what of it gives way only slowly: the shared memory that programs
    /// have mapped, and the part of the heap that can be spilled to flash.
    pub fn set_limits(&self, memory_bytes: u64, mapped_bytes: u64, spillable_bytes: u64) {
        // Beyond this part, the governor has them give way as the heap grows.
        let slow_bytes = (mapped_bytes + spillable_bytes).min(memory_bytes / 8 * 3);
        let heavy = (memory_bytes / 8 * 5).min(memory_bytes / 16 * 13 - slow_bytes);
        let heavy = heavy.max(LEAST_LIMIT_BYTES) + spillable_bytes;
        for (limit, bytes) in self.limits.iter().zip([heavy, heavy + memory_bytes / 8]) {
            // Every poll reads it, and a store would take it out of every core's cache.
            if limit.load(Relaxed) != bytes as i64 {
                limit.store(bytes as i64, Relaxed);
            }
        }
    }

    /// For metrics.
    pub fn report(&self) -> HeapReport {
        let [live_bytes, peak_bytes] =
            [&self.live_bytes, &self.peak_bytes].map(|it| it.load(Relaxed).max(0) as u64);
        let (waits, refusals) = (self.waits.load(Relaxed), self.refusals.load(Relaxed));
        HeapReport { live_bytes, peak_bytes, waits, refusals }
    }

    /// Whether work may go on that has taken so much, or is about to.
    pub fn has_room_for(&self, bytes: i64) -> bool {
        self.live_bytes.load(Relaxed)
            <= self.limits[usize::from(bytes <= HEAVY_BYTES)].load(Relaxed)
    }

    /// Waits until work may start that must not be dropped half way.
    pub async fn admit(&self) -> Result<()> {
        self.gated(async { Ok(()) }).await
    }

    /// Runs `work` only while there is room. If it has waited too long for that, it is dropped.
    pub async fn gated<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.gated_in_place(pin!(work)).await
    }

    /// [`Self::gated`], for a large future, of which that would have a second copy.
    pub async fn gated_in_place<T>(
        &self,
        mut work: Pin<&mut impl Future<Output = Result<T>>>,
    ) -> Result<T> {
        let (mut grown_bytes, mut patience) = (0, MOST_WAIT);
        loop {
            if !self.has_room_for(grown_bytes) {
                patience = Box::pin(self.wait_for_room(grown_bytes, patience)).await?;
            }
            // No other work runs on this thread during a poll, so blocks need not say whose they are.
            let before = NET_BYTES.get();
            if let Poll::Ready(output) = futures::poll!(&mut work) {
                return output;
            }
            grown_bytes += NET_BYTES.get().wrapping_sub(before);
            futures::pending!();
        }
    }

    /// Gives what is left of its `patience`.
    async fn wait_for_room(&self, grown_bytes: i64, patience: Duration) -> Result<Duration> {
        self.waits.fetch_add(1, Relaxed);
        let deadline = Instant::now() + patience;
        while !self.has_room_for(grown_bytes) {
            if Instant::now() >= deadline {
                return Err(self.refuse(grown_bytes));
            }
            sleep(LOOK_AGAIN_AFTER).await;
        }
        Ok(deadline.saturating_duration_since(Instant::now()))
    }

    fn refuse(&self, grown_bytes: i64) -> Error {
        let refusals = self.refusals.fetch_add(1, Relaxed) + 1;
        if refusals.is_power_of_two() {
            let (uid, heap_bytes) = (Caller::of_this_task().uid(), self.report().live_bytes);
            tracing::warn!(
                uid,
                grown_bytes,
                heap_bytes,
                refusals,
                "short of memory; refusing a call"
            );
        }
        Error::unavailable(
            "the node is short of memory; try again with fewer calls at once, or give it more `memory`",
        )
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::task::yield_now;

    use super::*;

    const MIB: u64 = 1 << 20;

    /// Stands for memory that nobody has been charged for.
    struct Block<'a>(&'a Heap, u64);

    impl<'a> Block<'a> {
        fn new(heap: &'a Heap, bytes: u64) -> Self {
            heap.note(bytes as i64);
            Self(heap, bytes)
        }
    }

    impl Drop for Block<'_> {
        fn drop(&mut self) {
            self.0.note(-(self.1 as i64));
        }
    }

    fn heap_of_256_mib() -> Heap {
        let heap = Heap::new();
        heap.set_limits(256 * MIB, 0, 0);
        heap
    }

    async fn grow(heap: &Heap, mib: u64) -> Result<()> {
        let mut blocks = Vec::new();
        for _ in 0..mib {
            blocks.push(Block::new(heap, MIB));
            yield_now().await;
        }
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_start_together_and_then_grow_are_stopped_below_the_cap() {
        let heap = heap_of_256_mib();
        let ends = join_all((0..128).map(|_| heap.gated(grow(&heap, 8)))).await;
        let report = heap.report();
        assert!(report.peak_bytes <= 193 * MIB && report.live_bytes == 0, "{report:?}");
        assert!(ends.iter().any(Result::is_ok) && report.refusals > 0);
    }

    #[tokio::test(start_paused = true)]
    async fn light_calls_pass_heavy_ones_and_a_short_shortage_refuses_nothing() {
        let heap = heap_of_256_mib();
        let (kept, started) = (Block::new(&heap, 170 * MIB), Instant::now());
        let heavy = async { heap.gated(grow(&heap, 4)).await.map(|()| started.elapsed()) };
        let light = async {
            assert!(heap.admit().await.is_ok() && started.elapsed().is_zero());
            sleep(MOST_WAIT / 2).await;
            drop(kept);
        };
        assert!(futures::join!(heavy, light).0.unwrap() >= MOST_WAIT / 2);
        assert_eq!(heap.report().refusals, 0);
    }

    #[test]
    fn what_can_be_spilled_leaves_room_and_what_is_mapped_takes_some() {
        let heap = Heap::new();
        let _kept = Block::new(&heap, 150 * MIB);
        let has_room = |mapped, spillable| {
            heap.set_limits(256 * MIB, mapped * MIB, spillable * MIB);
            heap.has_room_for(i64::MAX)
        };
        assert_eq!([has_room(0, 0), has_room(90, 0), has_room(30, 120)], [true, false, true]);
    }
}
