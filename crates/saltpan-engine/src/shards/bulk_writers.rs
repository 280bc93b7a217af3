//! Sharing this node's drives among the users who write to them.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::share::Payer;
use saltpan_runtime::{Permit, Shares};

/// A payer counts as a bulk writer for this long after its last large shard.
const ACTIVE_FOR: Duration = Duration::from_secs(2);

pub(crate) struct BulkWriters {
    last_wrote: Mutex<BTreeMap<Payer, Duration>>,
    first_in_line: Shares<Payer>,
}

impl Default for BulkWriters {
    fn default() -> Self {
        Self { last_wrote: Mutex::default(), first_in_line: Shares::new(1) }
    }
}

impl BulkWriters {
    /// Only the offer that holds this may wait for credit. So payers get credit in turn, and one with a
    /// thousand writers delays another by one shard.
    pub async fn turn(&self, payer: Payer) -> Option<Permit> {
        self.first_in_line.take(payer, 1).await
    }

    pub fn note_large_shard(&self, payer: Payer, now: Duration) {
        let mut last_wrote = self.last_wrote.lock();
        if last_wrote.insert(payer, now).is_none() {
            last_wrote.retain(|_, &mut at| now < at + ACTIVE_FOR);
        }
    }

    /// Whether the large writes should yield to this payer's small ones. Nobody yields to themselves, so a
    /// job that has the pool to itself is never paced, and nobody yields to repair.
    pub fn should_yield_to(&self, payer: Payer, now: Duration) -> bool {
        let last_wrote = self.last_wrote.lock();
        let mut active = last_wrote.iter().filter(|&(_, &at)| now < at + ACTIVE_FOR).peekable();
        payer != Payer::Repair && active.peek().is_some() && active.all(|(&it, _)| it != payer)
    }
}
