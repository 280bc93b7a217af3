//! A bounded number of bytes, shared first come, first served. Waiting for it is back-pressure.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Bytes taken from a [`Budget`], until it is dropped.
pub(crate) type Reservation = OwnedSemaphorePermit;

pub(crate) struct Budget {
    free: Arc<Semaphore>,
    total_bytes: u32,
    waiting: AtomicUsize,
}

impl Budget {
    pub fn new(bytes: u64) -> Self {
        let total_bytes = u32::try_from(bytes).unwrap_or(u32::MAX);
        let free = Arc::new(Semaphore::new(total_bytes as usize));
        Self { free, total_bytes, waiting: AtomicUsize::new(0) }
    }

    /// Waits for `bytes`. A request for more than there is takes all of it, so it runs alone.
    pub async fn reserve(&self, bytes: u64) -> Reservation {
        let _waiting = Waiting::count_in(&self.waiting);
        let bytes = bytes.min(self.total_bytes.into()) as u32;
        self.free.clone().acquire_many_owned(bytes).await.expect("the semaphore is never closed")
    }

    /// Takes `bytes` if they are free now.
    pub fn try_reserve(&self, bytes: u64) -> Option<Reservation> {
        self.free.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()
    }

    /// Whether anyone is waiting.
    pub fn is_contended(&self) -> bool {
        self.waiting.load(Ordering::Relaxed) > 0
    }
}

struct Waiting<'a>(&'a AtomicUsize);

impl<'a> Waiting<'a> {
    fn count_in(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Ordering::Relaxed);
        Self(count)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}
