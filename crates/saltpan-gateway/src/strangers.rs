//! The connections that have not yet greeted the node, counted by user.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::programs::MAX_CONNECTIONS_OF_USER;

#[derive(Default)]
pub(crate) struct Strangers(Mutex<HashMap<u32, usize>>);

impl Strangers {
    /// Counts one more. None if the user already has as many as could ever be welcomed.
    pub fn admit(self: &Arc<Self>, uid: u32) -> Option<Stranger> {
        let mut counts = self.0.lock();
        let count = counts.entry(uid).or_default();
        (*count < MAX_CONNECTIONS_OF_USER).then(|| {
            *count += 1;
            Stranger { strangers: self.clone(), uid }
        })
    }
}

/// Counted until it is dropped.
pub(crate) struct Stranger {
    strangers: Arc<Strangers>,
    uid: u32,
}

impl Drop for Stranger {
    fn drop(&mut self) {
        let mut counts = self.strangers.0.lock();
        if let Some(count) = counts.remove(&self.uid).filter(|&count| count > 1) {
            counts.insert(self.uid, count - 1);
        }
    }
}
