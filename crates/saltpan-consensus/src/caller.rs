//! How many calls to the directory each caller may have under way.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
pub(crate) use saltpan_runtime::Caller;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A message takes about this many times its encoded size once it is decoded.
const EXPANSION: usize = 8;

/// Memory for calls under way: the same amount for each caller.
pub(crate) struct Shares {
    share_kib: u32,
    callers: Mutex<BTreeMap<Caller, Arc<Semaphore>>>,
}

impl Shares {
    pub fn new(share_kib: u32) -> Self {
        Self { share_kib, callers: Mutex::default() }
    }

    /// Room for a request of `encoded_bytes` and for `extra_kib`, once the caller has it.
    pub async fn take(
        &self,
        caller: Caller,
        encoded_bytes: usize,
        extra_kib: u32,
    ) -> Option<OwnedSemaphorePermit> {
        self.of(caller).acquire_many_owned(self.kib(encoded_bytes, extra_kib)).await.ok()
    }

    pub fn try_take(&self, caller: Caller, encoded_bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.of(caller).try_acquire_many_owned(self.kib(encoded_bytes, 1)).ok()
    }

    /// At most half a share, so that small calls cannot keep the largest out for ever.
    fn kib(&self, encoded_bytes: usize, extra_kib: u32) -> u32 {
        let kib = encoded_bytes * EXPANSION / 1024 + extra_kib as usize;
        kib.min(self.share_kib as usize / 2) as u32
    }

    fn of(&self, caller: Caller) -> Arc<Semaphore> {
        let fresh = || Arc::new(Semaphore::new(self.share_kib as usize));
        self.callers.lock().entry(caller).or_insert_with(fresh).clone()
    }
}
