//! How long a call waits for the directory.
//!
//! A leader serves its callers in fair turns, and answers heartbeats ahead of them all. So while it
//! answers a node at all, that node's other calls are in its queues, and sending one again would only
//! put it at the back.

use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use crate::shared::Shared;

/// A leader that has answered none of a node's calls for this long has ended its lease, or is gone.
const SILENT_AFTER: Duration = Duration::from_secs(4);
/// A call that a leader has kept turning away for this long is not waiting for its turn.
const TURNED_AWAY_FOR: Duration = Duration::from_secs(6);

/// When to give a call up. A plain duration is one that nothing extends.
#[derive(Clone, Copy, Debug)]
pub struct Timeout {
    least: Duration,
    most: Duration,
}

impl From<Duration> for Timeout {
    fn from(within: Duration) -> Self {
        Self { least: within, most: within }
    }
}

impl Timeout {
    /// No call waits longer for its turn.
    pub const LONGEST: Duration = Duration::from_secs(600);

    /// Over after `least`, unless the call is then waiting for its turn at a leader that answers.
    pub const fn unless_queued(least: Duration) -> Self {
        Self { least, most: Self::LONGEST }
    }

    /// What is left of it for a call that began at `started`.
    pub(crate) fn since(self, started: Instant) -> Self {
        let left = |limit: Duration| limit.saturating_sub(started.elapsed());
        Self { least: left(self.least), most: left(self.most) }
    }

    pub(crate) fn least(self) -> Duration {
        self.least
    }

    /// Whether a call that has been turned away since `first` may be sent again after a `pause`.
    pub(crate) fn allows_repeat(self, first: Instant, pause: Duration) -> bool {
        pause < if first.elapsed() < TURNED_AWAY_FOR { self.most } else { self.least }
    }

    /// `None` if the time is over first.
    pub(crate) async fn run<T>(self, shared: &Shared, work: impl Future<Output = T>) -> Option<T> {
        let (started, mut work) = (Instant::now(), pin!(work));
        let mut deadline = started + self.least;
        loop {
            if let Ok(output) = timeout_at(deadline, &mut work).await {
                return Some(output);
            }
            let answered_at = (*shared.leader_answered_at.lock())?;
            deadline = (answered_at + SILENT_AFTER).min(started + self.most);
            if deadline <= Instant::now() {
                return None;
            }
        }
    }
}
