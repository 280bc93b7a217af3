//! Shards that a node has lost, and those that a disk which has returned gives back.

use std::collections::BTreeMap;

use crate::proto::{Extent, ExtentId, NodeId, ShardKey};
use itertools::Itertools;

use crate::directory::Directory;
use crate::directory::outcomes::TxnState;
use crate::directory::rules::verdicts::lists;

impl Directory {
    /// Unlists shards that their holder no longer has. They are not freed: an order to delete one
    /// could arrive after its disk has come back.
    pub(crate) fn lose_shards(&mut self, node: NodeId, shards: &[ShardKey]) {
        let mut changed = BTreeMap::new();
        for &key in shards {
            if self.outcomes.state(key.placed_by) == TxnState::Undecided {
                self.series.note_missing(node, key);
            }
            if let Some((_, mut extent)) = self.series.extent(key.name.extent)
                && lists(&extent, node, key)
            {
                extent.holders.iter_mut().for_each(|it| _ = it.take_if(|it| it.node == node));
                changed.insert(extent.id, extent);
            }
        }
        self.set_holders(changed);
    }

    pub(crate) fn take_back(&mut self, node: NodeId, shards: &[ShardKey]) {
        // Repair may since have used this node's domain. The bytes come first.
        let found = shards.iter().filter_map(|&key| self.verdicts().with_found(node, key));
        self.set_holders(found.map(|extent| (extent.id, extent)).collect());
    }

    fn set_holders(&mut self, extents: BTreeMap<ExtentId, Extent>) {
        for (_, of_series) in &extents.into_values().chunk_by(|extent| extent.id.series()) {
            self.series.set_holders(of_series.collect(), None);
        }
    }
}
