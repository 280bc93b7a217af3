//! The nodes whose disks the leader has found to be slow. Writes and reads go round them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::NodeId;
use tokio::sync::Notify;

#[derive(Default)]
pub(crate) struct SlowDisks {
    since: Mutex<BTreeMap<NodeId, Duration>>,
    /// Those of them that would not store a shard before the call timed out.
    stalled: Mutex<Vec<NodeId>>,
    /// How many stores and end calls are running out of time.
    late: AtomicU32,
    added: Notify,
}

/// Work that has no more time for slow disks.
pub(crate) struct Late<'a>(&'a SlowDisks);

impl Drop for Late<'_> {
    fn drop(&mut self) {
        self.0.late.fetch_sub(1, Ordering::Relaxed);
    }
}

impl SlowDisks {
    pub fn update(&self, slow: Vec<NodeId>, stalled: Vec<NodeId>, now: Duration) {
        *self.stalled.lock() = stalled;
        let mut since = self.since.lock();
        let has_news = slow.iter().any(|node| !since.contains_key(node));
        *since = slow.into_iter().map(|node| (node, *since.get(&node).unwrap_or(&now))).collect();
        if has_news {
            self.added.notify_waiters();
        }
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.since.lock().contains_key(&node)
    }

    /// No disk that was given up is tried again while the result lives.
    pub fn note_late(&self) -> Late<'_> {
        self.late.fetch_add(1, Ordering::Relaxed);
        Late(self)
    }

    /// Whether a disk is slow but gets its work done, and there is time to wait for it.
    pub fn may_retry(&self, node: NodeId) -> bool {
        self.contains(node)
            && !self.stalled.lock().contains(&node)
            && self.late.load(Ordering::Relaxed) == 0
    }

    pub fn all(&self) -> Vec<NodeId> {
        self.since.lock().keys().copied().collect()
    }

    pub fn slow_for(&self, node: NodeId, now: Duration) -> Option<Duration> {
        self.since.lock().get(&node).map(|&since| now.saturating_sub(since))
    }

    /// Gives a call up if its `holder` turns out meanwhile to be slow. One that was known to be slow
    /// is waited for, since the caller must have had no other choice.
    pub async fn unless_found<T>(
        &self,
        holder: NodeId,
        call: impl Future<Output = T>,
    ) -> Option<T> {
        if self.contains(holder) {
            return Some(call.await);
        }
        tokio::select! {
            biased;
            result = call => Some(result),
            () = self.until_found(holder) => None,
        }
    }

    async fn until_found(&self, holder: NodeId) {
        loop {
            let added = self.added.notified();
            if self.contains(holder) {
                return;
            }
            added.await;
        }
    }
}
