//! The life that this node believes it is in. Nothing is safe because of that belief: the directory
//! checks the life named in every commit.

use std::sync::atomic::AtomicU32;
use std::time::Duration;

use saltpan_proto::Life;
use saltpan_proto::directory::LockOwner;
use tokio::sync::{Notify, watch};

const HURRY_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Lease {
    /// Set once the node has reported what it holds, and cleared when it learns that its life ended.
    life: watch::Sender<Option<Life>>,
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
}
