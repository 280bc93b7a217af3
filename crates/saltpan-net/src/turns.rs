//! Shares out the calls that one connection may have under way.
//!
//! Each caller has turns of its own. So a user whose calls are slow to be answered holds up neither
//! another user nor the node's heartbeats.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_runtime::Caller;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Further calls of that caller wait their turn.
pub const CALLS_PER_CALLER: usize = 1024;
/// The most calls that one connection has under way. Users leave the pool its turns.
pub const MAX_CALLS: usize = 8 * CALLS_PER_CALLER;

pub struct Turns {
    of_caller: Mutex<BTreeMap<Caller, Arc<Semaphore>>>,
    of_all_users: Arc<Semaphore>,
}

/// The right to have one call under way.
pub struct Turn {
    _own: OwnedSemaphorePermit,
    _among_users: Option<OwnedSemaphorePermit>,
}

impl Turns {
    pub fn new() -> Self {
        let of_all_users = Arc::new(Semaphore::new(MAX_CALLS - CALLS_PER_CALLER));
        Self { of_caller: Mutex::default(), of_all_users }
    }

    /// Waits for a turn. `None` once the connection has closed.
    pub async fn take(&self, caller: Caller) -> Option<Turn> {
        let own = self.of(caller)?.acquire_owned().await.ok()?;
        let among_users = match caller {
            Caller::Pool => None,
            _ => Some(self.of_all_users.clone().acquire_owned().await.ok()?),
        };
        Some(Turn { _own: own, _among_users: among_users })
    }

    /// Fails every caller that waits, or that comes later.
    pub fn close(&self) {
        let of_caller = self.of_caller.lock();
        of_caller.values().chain([&self.of_all_users]).for_each(|turns| turns.close());
    }

    /// How many calls have a turn, or wait for one.
    pub fn wanted(&self) -> usize {
        let mut of_caller = self.of_caller.lock();
        of_caller.retain(|_, turns| Arc::strong_count(turns) > 1);
        of_caller.values().map(|turns| Arc::strong_count(turns) - 1).sum()
    }

    fn of(&self, caller: Caller) -> Option<Arc<Semaphore>> {
        let mut of_caller = self.of_caller.lock();
        let fresh = || Arc::new(Semaphore::new(CALLS_PER_CALLER));
        (!self.of_all_users.is_closed())
            .then(|| of_caller.entry(caller).or_insert_with(fresh).clone())
    }
}
