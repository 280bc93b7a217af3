//! One question to the directory for all of a user's begins that are waiting on this node.
//!
//! A begin never joins a question that is already under way: its version must be confirmed by a
//! quorum after the begin was called. Users do not share questions, so none waits for another's.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use saltpan_proto::Result;
use saltpan_proto::directory::{BeginQuery, Begun};
use tokio::sync::oneshot;

/// A begin with more ranges than this goes alone.
const MAX_BATCH_RANGES: usize = 1024;

type Waiter = (BeginQuery, oneshot::Sender<Result<Begun>>);

/// Bounded by the calls that the node's programs may have in flight. A user has an entry for exactly
/// as long as a task is asking for them.
#[derive(Default)]
pub(crate) struct BeginQueue(Mutex<BTreeMap<u32, VecDeque<Waiter>>>);

impl BeginQueue {
    /// Returns whether the caller must start a task that asks for this user.
    pub(super) fn push(&self, uid: u32, waiter: Waiter) -> bool {
        let mut users = self.0.lock();
        let entry = users.entry(uid);
        let was_idle = matches!(entry, Entry::Vacant(_));
        entry.or_default().push_back(waiter);
        was_idle
    }

    /// All of a user's begins that are waiting. Their task goes on.
    pub(super) fn take_all(&self, uid: u32) -> VecDeque<Waiter> {
        self.0.lock().get_mut(&uid).map(std::mem::take).unwrap_or_default()
    }

    /// `None` once the user has no begins left, and then the task must end.
    pub(super) fn next_batch(&self, uid: u32) -> Option<Vec<Waiter>> {
        let mut users = self.0.lock();
        let (waiting, mut batch, mut ranges) = (users.get_mut(&uid)?, Vec::new(), 0);
        while let Some((next, _)) = waiting.front()
            && (batch.is_empty() || ranges + next.ranges.len() <= MAX_BATCH_RANGES)
            && let Some(waiter) = waiting.pop_front()
        {
            if !waiter.1.is_closed() {
                ranges += waiter.0.ranges.len().max(1);
                batch.push(waiter);
            }
        }
        if batch.is_empty() {
            users.remove(&uid);
        }
        Some(batch).filter(|batch| !batch.is_empty())
    }
}
