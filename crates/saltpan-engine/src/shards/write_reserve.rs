//! The flash that is kept for writers on a node that is otherwise full.
//!
//! While a node is out, the others fill up, with repair and with writes that the directory charges against
//! the whole pool's flash. Repair leaves this reserve alone, and a writer who is given no other room gets a
//! share of it. A shard counts against that share even once it is committed, so nobody can take all of it.

use std::collections::BTreeMap;

use saltpan_proto::ShardKey;
use saltpan_proto::share::{OPERATOR_FLASH_PERCENT, Payer, USERS_FLASH_PERCENT, is_within_share};

/// Its part of the node's flash while another is out. Every point more is one that repair cannot use.
const PERCENT: u64 = 4;
/// At other times it takes users no further than operators go.
const LEAST_PERCENT: u64 = OPERATOR_FLASH_PERCENT - USERS_FLASH_PERCENT;
/// One writer may take this many times what they leave of it.
const FACTOR: u64 = 3;

#[derive(Default)]
pub(super) struct WriteReserve {
    /// Zero while it is closed.
    room_bytes: u64,
    used_bytes: u64,
    shards: BTreeMap<ShardKey, (Payer, u64)>,
    bytes_by_payer: BTreeMap<Payer, u64>,
}

impl WriteReserve {
    /// It is open, and never shrinks, for as long as users have less room than it would give them.
    pub fn follow(&mut self, is_node_out: bool, held_bytes: u64, capacity_bytes: u64) {
        if held_bytes <= capacity_bytes / 100 * (USERS_FLASH_PERCENT - PERCENT) {
            *self = Self::default();
        } else {
            let percent = if is_node_out { PERCENT } else { LEAST_PERCENT };
            self.room_bytes = self.room_bytes.max(capacity_bytes / 100 * percent);
        }
    }

    pub fn free_bytes(&self) -> u64 {
        self.room_bytes.saturating_sub(self.used_bytes)
    }

    pub fn has_room(&self, payer: Payer, bytes: u64) -> bool {
        let held_bytes = self.bytes_by_payer.get(&payer).copied().unwrap_or(0);
        is_within_share(held_bytes + bytes, self.used_bytes + bytes, self.room_bytes, FACTOR)
    }

    pub fn charge(&mut self, payer: Payer, key: ShardKey, bytes: u64) {
        self.release(key);
        self.shards.insert(key, (payer, bytes));
        *self.bytes_by_payer.entry(payer).or_default() += bytes;
        self.used_bytes += bytes;
    }

    pub fn release(&mut self, key: ShardKey) {
        if let Some((payer, bytes)) = self.shards.remove(&key) {
            self.bytes_by_payer.entry(payer).and_modify(|held| *held -= bytes);
            self.used_bytes -= bytes;
        }
    }
}
