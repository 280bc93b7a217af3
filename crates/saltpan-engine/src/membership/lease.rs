//! The life that this node believes it is in. Nothing is safe because of that belief: the directory
//! checks the life named in every commit.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use saltpan_proto::directory::LockOwner;
use saltpan_proto::{Life, NodeId, TxnId};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

const HURRY_FOR: Duration = Duration::from_millis(500);

/// What a node knows of an id of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Issued {
    NotYet,
    /// To a job that is running, for this user or for the pool itself.
    To(Option<u32>),
    /// The job has ended, or was of another life.
    Earlier,
}

#[derive(Default)]
pub(crate) struct Lease {
    /// Set once the node has reported what it holds, and cleared when it learns that its life ended.
    life: watch::Sender<Option<Life>>,
    last_sequence: parking_lot::Mutex<(Life, u64)>,
    /// The jobs that have not ended, each with its user.
    running: parking_lot::Mutex<BTreeMap<TxnId, Option<u32>>>,
    read_only_count: AtomicU64,
    /// How many jobs that could commit are open.
    pub open_writers: AtomicU32,
    /// The threads whose last locks are being freed in the background, once for each job.
    pub releasing: watch::Sender<Vec<LockOwner>>,
    /// There is news for the leader.
    pub news: Notify,
    /// Until when heartbeats come quickly, whatever the leader says.
    hurry_until: parking_lot::Mutex<Duration>,
}

impl Lease {
    pub fn life(&self) -> Option<Life> {
        *self.life.borrow()
    }

    pub fn set_life(&self, life: Option<Life>) {
        self.life.send_replace(life);
    }

    /// Notes that a large shard has arrived. Its commit will probably leave an old version to
    /// collect, which takes three heartbeats from every node; a quick writer must not outrun that.
    pub fn expect_garbage(&self, now: Duration) {
        let until = std::mem::replace(&mut *self.hurry_until.lock(), now + HURRY_FOR);
        if now >= until {
            self.news.notify_one();
        }
    }

    pub fn expects_garbage(&self, now: Duration) -> bool {
        now < *self.hurry_until.lock()
    }

    /// Waits until the node is in service.
    pub async fn ready(&self) -> Life {
        let mut life = self.life.subscribe();
        let current = life.wait_for(Option::is_some).await.ok().and_then(|life| *life);
        current.expect("the sender outlives this call")
    }

    /// The next id for a job that can commit, in `life` or a later one. It is `uid`'s until retired.
    pub fn next_id(&self, node: NodeId, life: Life, uid: Option<u32>) -> TxnId {
        let mut last = self.last_sequence.lock();
        *last = if life > last.0 { (life, 1) } else { (last.0, last.1 + 1) };
        let id = TxnId { node, life: last.0, sequence: last.1 };
        self.running.lock().insert(id, uid);
        id
    }

    pub fn retire(&self, id: TxnId) {
        self.running.lock().remove(&id);
    }

    pub fn issued(&self, id: TxnId) -> Issued {
        let last = self.last_sequence.lock();
        match self.running.lock().get(&id) {
            _ if self.life() != Some(id.life) => Issued::Earlier,
            Some(&uid) => Issued::To(uid),
            None if (id.life, id.sequence) > *last => Issued::NotYet,
            None => Issued::Earlier,
        }
    }

    /// The next id for a transaction that the directory never hears of.
    pub fn next_read_only_id(&self, node: NodeId) -> TxnId {
        let sequence =
            TxnId::FIRST_READ_ONLY + self.read_only_count.fetch_add(1, Ordering::Relaxed);
        TxnId { node, life: self.life().unwrap_or_default(), sequence }
    }
}
