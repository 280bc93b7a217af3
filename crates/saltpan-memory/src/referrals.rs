//! Who has lately fetched which block from this node, so that a crowd of readers can serve itself.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use saltpan_proto::NodeId;

use crate::block::Key;

/// How many readers the holder serves, and how many are referred to each reader after that.
const FAN_OUT: usize = 2;
/// A block that nobody asks about for one to two times this long is forgotten.
const GENERATION: Duration = Duration::from_secs(5);
const MAX_BLOCKS: usize = 2048;

/// Arranges the readers of each block in a tree, in the order in which they come. Each is referred
/// only to an earlier one, so no two ever wait for each other.
#[derive(Default)]
pub struct Referrals {
    recent: HashMap<Key, Crowd>,
    older: HashMap<Key, Crowd>,
    turned_at: Duration,
}

#[derive(Default)]
struct Crowd {
    /// The readers that have not had their share of referrals yet, earliest first.
    leaves: VecDeque<NodeId>,
    count: usize,
}

impl Referrals {
    /// Notes that `reader` wants a block. Says whom to get it from, if not from its holder.
    pub fn handle_reader(&mut self, now: Duration, key: Key, reader: NodeId) -> Option<NodeId> {
        if now >= self.turned_at + GENERATION || self.recent.len() >= MAX_BLOCKS {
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

    const KEY: Key = Key { owner: crate::Owner::User(1), content: 7, lead: 0 };

    #[test]
    fn hazard_14_nobody_sends_a_hot_block_more_than_twice() {
        let (mut referrals, mut sent) = (Referrals::default(), HashMap::new());
        for reader in (0..512).map(NodeId) {
            let source = referrals.handle_reader(Duration::ZERO, KEY, reader);
            assert!(source < Some(reader));
            *sent.entry(source).or_insert(0) += 1;
        }
        assert_eq!(sent.values().max(), Some(&2));
    }

    #[test]
    fn two_nodes_that_sweep_the_same_block_go_to_its_holder() {
        let mut referrals = Referrals::default();
        for reader in [0, 1, 0, 1, 1, 0].map(NodeId) {
            assert_eq!(referrals.handle_reader(Duration::ZERO, KEY, reader), None);
        }
    }
}
