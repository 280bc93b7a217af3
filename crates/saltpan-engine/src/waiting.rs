//! Bounds the calls that may wait without end, for locks or for a change. Each keeps a question open
//! at a voter.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_proto::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Several for each core of the largest node.
const MAX_WAITING_PER_USER: usize = 2048;

#[derive(Default)]
pub(crate) struct Waiting(Mutex<BTreeMap<u32, Arc<Semaphore>>>);

impl Waiting {
    /// A place for one of a user's calls, until it is dropped.
    pub fn enter(&self, uid: u32) -> Result<OwnedSemaphorePermit> {
        let fresh = || Arc::new(Semaphore::new(MAX_WAITING_PER_USER));
        let places = self.0.lock().entry(uid).or_insert_with(fresh).clone();
        places.try_acquire_owned().map_err(|_| {
            Error::Unavailable(format!(
                "user {uid} has {MAX_WAITING_PER_USER} calls on this node that wait for locks or changes; let some of them end first"
            ))
        })
    }
}
