//! Divides the kernel's limit on a process's mappings among the pagers that have views.

use std::sync::{Arc, Mutex, MutexGuard};

use crate::lock;
use crate::memory::Memory;
use crate::per_process::PerProcess;

/// One pager's part.
pub(super) struct MapShare(Arc<Memory>);

/// Only pagers lock this.
fn sharers() -> MutexGuard<'static, Vec<Arc<Memory>>> {
    static OF_PROCESS: PerProcess<Mutex<Vec<Arc<Memory>>>> = PerProcess::new();
    lock(OF_PROCESS.get(|_| true, Mutex::default))
}

impl MapShare {
    /// Wakes the other pagers, which give up what is no longer theirs.
    pub(super) fn new(memory: &Arc<Memory>) -> Self {
        let mut sharers = sharers();
        sharers.iter().for_each(|other| other.announce_room());
        sharers.push(Arc::clone(memory));
        Self(Arc::clone(memory))
    }

    pub(super) fn of(&self, all: u64) -> u64 {
        all / sharers().len() as u64
    }
}

impl Drop for MapShare {
    fn drop(&mut self) {
        sharers().retain(|other| !Arc::ptr_eq(other, &self.0));
    }
}
