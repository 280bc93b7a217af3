//! The life that this node believes it is in. Nothing is safe because of that belief: the directory
//! checks the life named in every commit.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use saltpan_proto::directory::LockOwner;
use saltpan_proto::{Life, NodeId, TxnId};
use tokio::sync::{Notify, watch};

#[derive(Default)]
pub(crate) struct Lease {
    /// Set once the node has reported what it holds, and cleared when it learns that its life ended.
    life: watch::Sender<Option<Life>>,
    last_sequence: parking_lot::Mutex<(Life, u64)>,
    read_only_count: AtomicU64,
    /// How many jobs that could commit are open.
    pub open_writers: AtomicU32,
    /// The threads whose last locks are being freed in the background, once for each job.
    pub releasing: watch::Sender<Vec<LockOwner>>,
    /// There is news for the leader.
    pub news: Notify,
}

impl Lease {
    pub fn life(&self) -> Option<Life> {
        *self.life.borrow()
    }

    pub fn set_life(&self, life: Option<Life>) {
        self.life.send_replace(life);
    }

    /// Waits until the node is in service.
    pub async fn ready(&self) -> Life {
        let mut life = self.life.subscribe();
        let current = life.wait_for(Option::is_some).await.ok().and_then(|life| *life);
        current.expect("the sender outlives this call")
    }

    /// The next id for a job that can commit, in `life` or a later one.
    pub fn next_id(&self, node: NodeId, life: Life) -> TxnId {
        let mut last = self.last_sequence.lock();
        *last = if life > last.0 { (life, 1) } else { (last.0, last.1 + 1) };
        TxnId { node, life: last.0, sequence: last.1 }
    }

    /// The next id for a transaction that the directory never hears of.
    pub fn next_read_only_id(&self, node: NodeId) -> TxnId {
        let sequence =
            TxnId::FIRST_READ_ONLY + self.read_only_count.fetch_add(1, Ordering::Relaxed);
        TxnId { node, life: self.life().unwrap_or_default(), sequence }
    }
}
