//! What each user has on this node's flash that is not committed.
//!
//! The directory charges users for what they have committed. Temporaries and the shards of open
//! transactions are unknown to it, so the node that holds them keeps that account.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use saltpan_proto::ShardKey;
use saltpan_runtime::Counter;

use super::write_reserve::WriteReserve;

/// The shards that users have put here, until they are deleted or known to be committed.
#[derive(Default)]
pub(crate) struct FlashShares(pub(super) Mutex<State>);

#[derive(Default)]
pub(super) struct State {
    /// Each with its user and its size.
    pub shards: BTreeMap<ShardKey, (u32, u64)>,
    pub bytes_by_user: BTreeMap<u32, Counter>,
    pub reserve: WriteReserve,
    /// Once this much flash is in use, the leader counts on too much room here.
    pub report_from_bytes: Option<u64>,
}

impl State {
    /// Charges a user for a shard, and says whether it was new.
    pub fn charge(&mut self, uid: u32, key: ShardKey, bytes: u64) -> bool {
        let is_new = !self.shards.contains_key(&key);
        if is_new {
            self.bytes_by_user.entry(uid).or_default().add(bytes);
            self.shards.insert(key, (uid, bytes));
        }
        is_new
    }
}

impl FlashShares {
    /// For a shard that an earlier process admitted.
    pub fn charge_again(&self, uid: u32, key: ShardKey, bytes: u64) {
        self.0.lock().charge(uid, key, bytes);
    }

    /// For a shard that is gone. One that is committed is only [released](Self::release).
    pub fn forget(&self, key: ShardKey) {
        self.release(key);
        self.0.lock().reserve.release(key);
    }

    pub fn release(&self, key: ShardKey) {
        let mut state = self.0.lock();
        if let Some((uid, bytes)) = state.shards.remove(&key) {
            let held = state.bytes_by_user.entry(uid).or_default();
            held.set(held.get().saturating_sub(bytes));
        }
    }
}
