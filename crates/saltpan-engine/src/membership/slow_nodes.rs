//! The nodes that are slow, by the leader's word or this node's own finding. Writes and reads go
//! round them, and calls to them that are under way are given up.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::NodeId;
use saltpan_proto::directory::Slowness;
use tokio::sync::Notify;

#[derive(Default)]
pub(crate) struct SlowNodes {
    /// Each with since when it has been slow.
    nodes: Mutex<BTreeMap<NodeId, (Slowness, Duration)>>,
    /// How many stores and end calls are running out of time.
    late: AtomicU32,
    added: Notify,
}

/// Work that has no more time for slow disks.
pub(crate) struct Late<'a>(&'a SlowNodes);

impl Drop for Late<'_> {
    fn drop(&mut self) {
        self.0.late.fetch_sub(1, Ordering::Relaxed);
    }
}

impl SlowNodes {
    pub fn update(&self, slow: BTreeMap<NodeId, Slowness>, now: Duration) {
        let mut nodes = self.nodes.lock();
        let has_news = slow.keys().any(|node| !nodes.contains_key(node));
        let since = |node| nodes.get(&node).map_or(now, |&(_, since)| since);
        *nodes = slow.into_iter().map(|(node, why)| (node, (why, since(node)))).collect();
        if has_news {
            self.added.notify_waiters();
        }
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.why(node).is_some()
    }

    pub fn why(&self, node: NodeId) -> Option<Slowness> {
        self.nodes.lock().get(&node).map(|&(why, _)| why)
    }

    /// No disk that was given up is tried again while the result lives.
    pub fn note_late(&self) -> Late<'_> {
        self.late.fetch_add(1, Ordering::Relaxed);
        Late(self)
    }

    /// Whether a disk is slow but gets its work done, and there is time to wait for it.
    pub fn may_retry(&self, node: NodeId) -> bool {
        self.why(node) == Some(Slowness::Disk) && self.late.load(Ordering::Relaxed) == 0
    }

    pub fn all(&self) -> Vec<NodeId> {
        self.nodes.lock().keys().copied().collect()
    }

    /// Those that are slow in this way.
    pub fn with(&self, why: Slowness) -> Vec<NodeId> {
        let nodes = self.nodes.lock();
        nodes.iter().filter(|(_, it)| it.0 == why).map(|(&node, _)| node).collect()
    }

    pub fn slow_for(&self, node: NodeId, now: Duration) -> Option<Duration> {
        self.nodes.lock().get(&node).map(|&(_, since)| now.saturating_sub(since))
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
