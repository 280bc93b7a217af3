//! A bounded number of bytes, shared first come, first served. Waiting for it is back-pressure.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Bytes taken from a [`ByteSemaphore`], until it is dropped.
pub(crate) type Reservation = OwnedSemaphorePermit;

pub(crate) struct ByteSemaphore {
    free: Arc<Semaphore>,
    total_bytes: u64,
}

impl ByteSemaphore {
    pub fn new(total_bytes: u64) -> Self {
        let free = Arc::new(Semaphore::new(total_bytes as usize));
        Self { free, total_bytes }
    }

    /// Waits for `bytes`. A request for more than there is takes all of it, so it runs alone.
    pub async fn reserve(&self, bytes: u64) -> Reservation {
        let bytes = u32::try_from(bytes.min(self.total_bytes)).unwrap_or(u32::MAX);
        self.free.clone().acquire_many_owned(bytes).await.expect("the semaphore is never closed")
    }

    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub fn reserved_bytes(&self) -> u64 {
        self.total_bytes - self.free.available_permits() as u64
    }

    /// Takes `bytes` if they are free now.
    pub fn try_reserve(&self, bytes: u64) -> Option<Reservation> {
        self.free.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()
    }
}

/// The same bytes, which keep their room in a budget until the disk or the network has taken them.
pub(crate) fn counted(bytes: Bytes, room: Option<Reservation>) -> Bytes {
    Bytes::from_owner(Counted { bytes, _room: room })
}

struct Counted {
    bytes: Bytes,
    _room: Option<Reservation>,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
