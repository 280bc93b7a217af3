//! The user for whom a task works.
//!
//! Connections and voters share themselves out among callers, so that one user's flood is that
//! user's problem. The caller is a property of the task: whatever a program's call leads to is
//! covered, the tasks that it [spawns](crate::Host::spawn) included.

use serde::{Deserialize, Serialize};

tokio::task_local! {
    static CALLER: Caller;
}

/// Whose share a call to another node takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Caller {
    /// Heartbeats, repair, collection and the rest of the pool's own work.
    Pool,
    /// The user with this id.
    User(u32),
    /// That user's calls that wait for a lock or a change. They must not hold up the same user's
    /// other calls, which may be what they wait for.
    Waiter(u32),
}

impl Caller {
    /// The caller of the running task.
    pub fn of_this_task() -> Self {
        CALLER.try_get().unwrap_or(Self::Pool)
    }

    /// Runs `work`, and counts its calls as this caller's.
    pub fn run<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        CALLER.scope(self, work)
    }

    /// The user, unless it is the pool.
    pub fn uid(self) -> Option<u32> {
        if let Self::User(uid) | Self::Waiter(uid) = self { Some(uid) } else { None }
    }

    /// The same user, as a [`Self::Waiter`].
    #[must_use]
    pub fn waiting(self) -> Self {
        if let Self::User(uid) = self { Self::Waiter(uid) } else { self }
    }
}

/// Runs `work`, and counts the calls that it makes to other nodes as this user's.
pub fn on_behalf_of<F: Future>(uid: u32, work: F) -> impl Future<Output = F::Output> {
    Caller::User(uid).run(work)
}
