//! Keeps one user's calls from taking all of the node's threads while another user has work.
//!
//! The runtime runs tasks in the order in which they woke, and a commit wakes dozens of times. If
//! each time it queued behind thousands of another user's calls, it would take seconds. So a user's
//! tasks run on only some of the threads at once, and the rest wait in a queue of the user's own.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use saltpan_runtime::Host;
use tokio::sync::Semaphore;

/// The threads count as shared for this long after two users have run one after the other.
const SHARED_FOR_MS: u64 = 1000;

pub(crate) struct Threads {
    host: Host,
    count: usize,
    last_uid: AtomicU32,
    shared_until_ms: AtomicU64,
}

impl Threads {
    pub fn new(host: Host, count: usize) -> Arc<Self> {
        Arc::new(Self { host, count, last_uid: 0.into(), shared_until_ms: 0.into() })
    }

    /// Call it once for each user.
    pub fn share_of(self: &Arc<Self>, uid: u32) -> ThreadShare {
        let running = Semaphore::new((self.count - self.count.div_ceil(4)).max(1));
        ThreadShare { threads: self.clone(), uid, running }
    }

    /// Notes that a user has work, and says whether others have had some lately.
    fn are_shared_with(&self, uid: u32) -> bool {
        let now_ms = self.host.now().as_millis() as u64;
        if self.last_uid.load(Relaxed) != uid {
            self.last_uid.store(uid, Relaxed);
            self.shared_until_ms.store(now_ms + SHARED_FOR_MS, Relaxed);
        }
        now_ms < self.shared_until_ms.load(Relaxed)
    }
}

/// Three quarters of the threads, or all of them for a user who is alone.
pub(crate) struct ThreadShare {
    threads: Arc<Threads>,
    uid: u32,
    running: Semaphore,
}

impl ThreadShare {
    /// Whether another user has had work lately.
    pub fn is_shared(&self) -> bool {
        self.threads.are_shared_with(self.uid)
    }

    /// Runs `work`. It takes a thread of the share only while it runs, and not while it waits.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            let thread = if self.is_shared() { self.running.acquire().await.ok() } else { None };
            if let std::task::Poll::Ready(output) = futures::poll!(&mut work) {
                return output;
            }
            drop(thread);
            futures::pending!();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;
    use std::time::Duration;

    use saltpan_runtime::Metrics;
    use tokio::runtime::Handle;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn a_flood_leaves_a_thread_to_another_user() {
        let threads = Threads::new(Host::real(Handle::current(), Metrics::default()), 4);
        let (flooder, other) = (Arc::new(threads.share_of(1)), threads.share_of(2));
        // For the whole test, however slow the machine.
        threads.last_uid.store(1, Relaxed);
        threads.shared_until_ms.store(u64::MAX, Relaxed);
        let (done, running) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicU32::new(0)));
        let flood = (0..100).map(|_| {
            let (flooder, done, running) = (flooder.clone(), done.clone(), running.clone());
            let hog = async move {
                running.fetch_add(1, Relaxed);
                while !done.load(Relaxed) {
                    std::thread::sleep(Duration::from_millis(1));
                }
            };
            tokio::spawn(async move { flooder.run(hog).await })
        });
        let flood: Vec<_> = flood.collect();
        while running.load(Relaxed) < 3 {
            std::thread::yield_now();
        }
        let seen = tokio::spawn(async move { other.run(async { running.load(Relaxed) }).await });
        assert_eq!(seen.await.ok(), Some(3));
        done.store(true, Relaxed);
        futures::future::join_all(flood).await;
    }
}
