//! The flash that is kept for writers on a node that is otherwise full.
//!
//! While a node is out, the others fill up, with repair and with writes that the directory charges against
//! the whole pool's flash. Repair leaves this reserve alone, and a writer who is given no other room gets a
//! share of it. A shard counts against that share even once it is committed, so nobody can take all of it,
//! until as much flash has been freed. So a rewrite gives back what it took, and can be repeated for ever.

use std::collections::BTreeMap;

use saltpan_proto::ShardKey;
use saltpan_proto::share::{OPERATOR_FLASH_PERCENT, Payer, USERS_FLASH_PERCENT, is_within_share};

/// Its part of the node's flash while two others are out. Every point more is one that repair cannot use.
const PERCENT: u64 = 4;
/// At other times it takes users no further than operators go. So eight nodes that are 80% full can
/// repair the loss of one.
const LEAST_PERCENT: u64 = OPERATOR_FLASH_PERCENT - USERS_FLASH_PERCENT;
/// One writer may take this many times what they leave of it.
const FACTOR: u64 = 3;

#[derive(Default)]
pub(super) struct WriteReserve {
    /// Zero while it is closed.
    room_bytes: u64,
    /// Room that was freed here while its rewrite went to other nodes, and that users cannot get otherwise.
    extra_bytes: u64,
    used_bytes: u64,
    /// Numbered as they came.
    charges: BTreeMap<u64, (ShardKey, Payer, u64)>,
    numbers: BTreeMap<ShardKey, u64>,
    bytes_by_payer: BTreeMap<Payer, u64>,
}

impl WriteReserve {
    /// It is open, and never shrinks, for as long as users have less room than it would give them.
    pub fn follow(&mut self, nodes_out: usize, held_bytes: u64, capacity_bytes: u64) {
        if held_bytes <= capacity_bytes / 100 * (USERS_FLASH_PERCENT - PERCENT) {
            *self = Self::default();
        } else {
            self.room_bytes = self.room_bytes.max(due_bytes(nodes_out, capacity_bytes));
        }
    }

    /// What repair must leave. Once all are back, the moves that free flash may need it for a moment.
    pub fn kept_bytes(&self, nodes_out: usize, capacity_bytes: u64) -> u64 {
        let most_bytes = if nodes_out == 0 { 0 } else { due_bytes(nodes_out, capacity_bytes) };
        self.room_bytes.min(most_bytes).saturating_sub(self.used_bytes)
    }

    /// What a writer who has none of it yet could take.
    pub fn free_bytes(&self) -> u64 {
        (self.room_bytes + self.extra_bytes).saturating_sub(self.used_bytes) / (FACTOR + 1) * FACTOR
    }

    pub fn has_room(&self, payer: Payer, bytes: u64) -> bool {
        let held_bytes = self.bytes_by_payer.get(&payer).copied().unwrap_or(0);
        let room_bytes = self.room_bytes + self.extra_bytes;
        is_within_share(held_bytes + bytes, self.used_bytes + bytes, room_bytes, FACTOR)
    }

    pub fn charge(&mut self, payer: Payer, key: ShardKey, bytes: u64) {
        self.release(key);
        let number = self.charges.last_key_value().map_or(0, |(last, _)| last + 1);
        self.charges.insert(number, (key, payer, bytes));
        self.numbers.insert(key, number);
        *self.bytes_by_payer.entry(payer).or_default() += bytes;
        self.used_bytes += bytes;
    }

    /// Gives what the shard was charged.
    pub fn release(&mut self, key: ShardKey) -> u64 {
        let charge = self.numbers.remove(&key).and_then(|number| self.charges.remove(&number));
        let Some((_, payer, bytes)) = charge else { return 0 };
        self.bytes_by_payer.entry(payer).and_modify(|held| *held -= bytes);
        self.used_bytes -= bytes;
        bytes
    }

    /// An old version's shard has been freed. The newest charges go, as they are likeliest to be its rewrite's.
    /// The node was `excess_bytes` over the users' part of its flash.
    pub fn handle_freed(&mut self, mut freed_bytes: u64, excess_bytes: u64) {
        while let Some((_, &(key, payer, bytes))) = self.charges.last_key_value() {
            if bytes > freed_bytes {
                return self.charge(payer, key, bytes - freed_bytes);
            }
            freed_bytes -= self.release(key);
        }
        self.extra_bytes =
            (self.extra_bytes + freed_bytes.min(excess_bytes)).min(2 * self.room_bytes);
    }
}

fn due_bytes(nodes_out: usize, capacity_bytes: u64) -> u64 {
    capacity_bytes / 100 * if nodes_out > 1 { PERCENT } else { LEAST_PERCENT }
}
