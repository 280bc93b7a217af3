//! Who has lately fetched which block from this node, so that a crowd of readers can serve itself.
//! Pure.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use saltpan_proto::{NodeId, ShardName};
use serde::{Deserialize, Serialize};

/// How many readers the holder serves, and how many are referred to each reader after that.
const FAN_OUT: usize = 2;
/// A block that nobody asks about for one to two times this long is forgotten.
const GENERATION: Duration = Duration::from_secs(5);
/// It remembers one block for each this much of the node's memory.
const MEMORY_BYTES_PER_BLOCK: u64 = 128 << 10;
const MAX_BLOCKS: u64 = 1 << 16;

/// Comes with a read of a block that the reader will cache, and could take from another's cache.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Sharing {
    /// Equal on all nodes for the same entry of their caches.
    pub block: u128,
    pub reader: NodeId,
    /// Whether this is the read whose referral the reader will follow. A block may lie on several
    /// holders; the others only save themselves the sending.
    pub is_first: bool,
}

/// A block, whether the reads are its first, and where they start. Readers are referred only to
/// others whose first read was the same, so each is in one tree.
type Key = (u128, bool, ShardName, u64);

/// Arranges the readers of each block in a tree, in the order in which they come. Each is referred
/// only to an earlier one, so no two ever wait for each other.
pub(crate) struct Referrals {
    max_blocks: usize,
    recent: BTreeMap<Key, Crowd>,
    older: BTreeMap<Key, Crowd>,
    turned_at: Duration,
}

#[derive(Default)]
struct Crowd {
    /// The readers that have not had their share of referrals yet, earliest first.
    leaves: VecDeque<NodeId>,
    count: usize,
}

impl Referrals {
    pub fn new(memory_bytes: u64) -> Self {
        let max_blocks = (memory_bytes / MEMORY_BYTES_PER_BLOCK).min(MAX_BLOCKS) as usize;
        let (recent, older, turned_at) = Default::default();
        Self { max_blocks, recent, older, turned_at }
    }

    /// Notes a read from `start` of a shard. Says whom to get the block from, if not from here.
    pub(super) fn handle_reader(
        &mut self,
        now: Duration,
        Sharing { block, reader, is_first }: Sharing,
        (name, start): (ShardName, u64),
    ) -> Option<NodeId> {
        let key = (block, is_first, name, start);
        if now >= self.turned_at + GENERATION || self.recent.len() >= self.max_blocks {
            self.older = std::mem::take(&mut self.recent);
            self.turned_at = now;
        }
        let crowd =
            self.recent.entry(key).or_insert_with(|| self.older.remove(&key).unwrap_or_default());
        // It had the block and let it go, as in a long sweep; so, most likely, have the others.
        if crowd.leaves.contains(&reader) {
            *crowd = Crowd::default();
        }
        let source = crowd.leaves.front().copied().filter(|_| crowd.count >= FAN_OUT);
        crowd.count += 1;
        if source.is_some() && crowd.count.is_multiple_of(FAN_OUT) {
            crowd.leaves.pop_front();
        }
        crowd.leaves.push_back(reader);
        source
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn handle_reader(referrals: &mut Referrals, reader: NodeId) -> Option<NodeId> {
        let name = saltpan_proto::Layout::copies(1).shard_name(saltpan_proto::ExtentId(1), 0);
        let sharing = Sharing { block: 7, reader, is_first: true };
        referrals.handle_reader(Duration::ZERO, sharing, (name, 0))
    }

    #[test]
    fn hazard_14_nobody_sends_a_hot_block_more_than_twice() {
        let (mut referrals, mut sent) = (Referrals::new(256 << 20), BTreeMap::new());
        for reader in (0..512).map(NodeId) {
            let source = handle_reader(&mut referrals, reader);
            assert!(source < Some(reader));
            *sent.entry(source).or_insert(0) += 1;
        }
        assert_eq!(sent.values().max(), Some(&2));
    }

    #[test]
    fn two_nodes_that_sweep_the_same_block_go_to_its_holder() {
        let mut referrals = Referrals::new(256 << 20);
        for reader in [0, 1, 0, 1, 1, 0].map(NodeId) {
            assert_eq!(handle_reader(&mut referrals, reader), None);
        }
    }
}
