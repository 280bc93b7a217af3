//! Requests that wait to be served together, in a queue for each key.
//!
//! One task serves each queue, a group at a time. What comes meanwhile makes the next group, so groups
//! grow with the load and nothing waits for a timer.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// A request, and where its answer goes.
pub type Waiter<Q, A> = (Q, oneshot::Sender<A>);

/// Its callers bound its size. A key has an entry for exactly as long as a task serves it.
pub struct Gathering<K, Q, A>(Mutex<BTreeMap<K, VecDeque<Waiter<Q, A>>>>);

impl<K, Q, A> Default for Gathering<K, Q, A> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord, Q, A> Gathering<K, Q, A> {
    /// Returns whether the caller must start a task that serves this key.
    pub fn push(&self, key: K, waiter: Waiter<Q, A>) -> bool {
        let mut queues = self.0.lock();
        let entry = queues.entry(key);
        let was_idle = matches!(entry, Entry::Vacant(_));
        entry.or_default().push_back(waiter);
        was_idle
    }

    /// How many requests a key has.
    pub fn len(&self, key: K) -> usize {
        self.0.lock().get(&key).map_or(0, VecDeque::len)
    }

    /// How many of a key's requests are of some kind.
    pub fn count(&self, key: K, is_counted: impl Fn(&Q) -> bool) -> usize {
        self.0.lock().get(&key).into_iter().flatten().filter(|(it, _)| is_counted(it)).count()
    }

    /// All of a key's requests. Its task goes on.
    pub fn take_all(&self, key: K) -> VecDeque<Waiter<Q, A>> {
        self.0.lock().get_mut(&key).map(std::mem::take).unwrap_or_default()
    }

    /// The oldest requests that are still awaited: one, or as many as weigh `most`. `None` once there
    /// are none, and then the task must end.
    pub fn next_group(
        &self,
        key: K,
        most: usize,
        weigh: impl Fn(&Q) -> usize,
    ) -> Option<Vec<Waiter<Q, A>>> {
        let mut queues = self.0.lock();
        let (waiting, mut group, mut weight) = (queues.get_mut(&key)?, Vec::new(), 0);
        while let Some((next, _)) = waiting.front()
            && (group.is_empty() || weight + weigh(next) <= most)
            && let Some(waiter) = waiting.pop_front()
        {
            if !waiter.1.is_closed() {
                weight += weigh(&waiter.0);
                group.push(waiter);
            }
        }
        if group.is_empty() {
            queues.remove(&key);
        }
        Some(group).filter(|group| !group.is_empty())
    }
}
