//! Turns for work whose memory cannot be charged beforehand. Each user has a few, and all have a total.

use std::sync::Arc;

use saltpan_runtime::{PooledPermit, PooledShares};

/// One user's way to the node's turns of one kind.
pub(crate) struct Turns {
    all: Arc<PooledShares<u32>>,
    uid: u32,
}

impl Turns {
    pub fn new(all: &Arc<PooledShares<u32>>, uid: u32) -> Self {
        Self { all: all.clone(), uid }
    }

    /// The most that the user may have.
    pub fn most(&self) -> u64 {
        self.all.each()
    }

    pub fn acquire(&self) -> impl Future<Output = PooledPermit> {
        self.acquire_many(1)
    }

    /// The caller holds none of these turns, or it could wait for itself.
    pub async fn acquire_many(&self, count: u64) -> PooledPermit {
        match self.try_acquire_many(count) {
            Some(permit) => permit,
            // Boxed, since the futures of calls are many and few of them wait.
            None => Box::pin(self.all.take(self.uid, count)).await,
        }
    }

    pub fn try_acquire_many(&self, count: u64) -> Option<PooledPermit> {
        self.all.try_take(self.uid, count)
    }
}
