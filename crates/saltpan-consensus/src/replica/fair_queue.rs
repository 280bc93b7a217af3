//! A queue that shares one thread out among callers. Pure.
//!
//! The next item is that of the caller who has had the least service: start-time fair queueing. An
//! item cannot be interrupted, and a commit needs many turns of the thread. So after a long item its
//! caller also *pauses* for as long again, and the others' calls run to their end meanwhile.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// An item that takes longer than this is followed by a pause.
const LONG_ITEM: Duration = Duration::from_millis(20);

struct Flow<T> {
    items: VecDeque<T>,
    service: u64,
    paused_until: Duration,
}

pub(super) struct FairQueue<K, T> {
    flows: BTreeMap<K, Flow<T>>,
    /// The service of the flow that went last. One that has been idle starts from here.
    present_service: u64,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        Self { flows: BTreeMap::new(), present_service: 0 }
    }
}

impl<K: Copy + Ord, T> FairQueue<K, T> {
    pub fn push(&mut self, key: K, item: T) {
        self.flow(key).items.push_back(item);
    }

    /// The next item, among those at the head of their flows that `may_go`.
    pub fn pop(&mut self, now: Duration, may_go: impl Fn(K, &T) -> bool) -> Option<(K, T)> {
        let ready = self.flows.iter_mut().filter(|(key, flow)| {
            now >= flow.paused_until && flow.items.front().is_some_and(|item| may_go(**key, item))
        });
        let (&key, flow) = ready.min_by_key(|(_, flow)| flow.service)?;
        self.present_service = self.present_service.max(flow.service);
        Some((key, flow.items.pop_front()?))
    }

    pub fn is_ready(&self, now: Duration) -> bool {
        self.flows.values().any(|flow| now >= flow.paused_until && !flow.items.is_empty())
    }

    /// Adds to a flow's service, in any unit that is the same for all.
    pub fn charge(&mut self, key: K, service: u64) {
        self.flow(key).service += service;
    }

    /// Notes that one of a flow's items has just held the thread for this long.
    pub fn handle_ran(&mut self, now: Duration, key: K, took: Duration) {
        if took > LONG_ITEM {
            let flow = self.flow(key);
            // No item is meant to take longer, so it was the whole process that stood still.
            flow.paused_until = flow.paused_until.max(now) + took.min(Duration::from_secs(1));
        }
    }

    /// Forgets the flows that have nothing to do and no pause to sit out.
    pub fn prune(&mut self, now: Duration) {
        self.flows.retain(|_, flow| !flow.items.is_empty() || now < flow.paused_until);
    }

    fn flow(&mut self, key: K) -> &mut Flow<T> {
        let idle = || Flow { items: VecDeque::new(), service: 0, paused_until: Duration::ZERO };
        let flow = self.flows.entry(key).or_insert_with(idle);
        if flow.items.is_empty() {
            flow.service = flow.service.max(self.present_service);
        }
        flow
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::from_secs(1);

    fn serve(queue: &mut FairQueue<char, u64>, count: usize) -> String {
        let next = |_| {
            let (key, cost) = queue.pop(NOW, |_, _| true)?;
            queue.charge(key, cost);
            Some(key)
        };
        (0..count).map_while(next).collect()
    }

    #[test]
    fn hazard_14_a_flood_takes_no_place_from_a_newcomer() {
        let mut queue = FairQueue::default();
        (0..10_000).for_each(|_| queue.push('a', 3));
        assert_eq!(serve(&mut queue, 100), "a".repeat(100));
        (0..9).for_each(|_| queue.push('b', 1));
        assert_eq!(serve(&mut queue, 13), "bbbabbbabbbaa");
    }

    #[test]
    fn a_long_item_is_followed_by_a_pause_for_its_caller_alone() {
        let mut queue = FairQueue::default();
        let took = Duration::from_millis(100);
        queue.handle_ran(NOW, 'a', took);
        queue.prune(NOW);
        ['a', 'b'].into_iter().for_each(|key| queue.push(key, 1));
        assert_eq!(serve(&mut queue, 2), "b");
        assert!(!queue.is_ready(NOW) && queue.is_ready(NOW + took));
    }
}
