//! What each node should have on its flash, what it may delete, and what it should give back.

use crate::proto::directory::NodeState;
use crate::proto::{Extent, Holder, NodeId, ShardKey};

use crate::directory::nodes::Nodes;
use crate::directory::series::SeriesTable;

/// The parts of the directory that say which shards are needed.
#[derive(Clone, Copy)]
pub(crate) struct Verdicts<'a> {
    pub nodes: &'a Nodes,
    pub series: &'a SeriesTable,
}

impl Verdicts<'_> {
    /// The shard's extent with `node` as one more holder, if it is lost and that would help. The bytes
    /// are right whatever the disk's age, since a name stands for the same bytes for ever.
    pub fn with_found(self, node: NodeId, key: ShardKey) -> Option<Extent> {
        let (_, mut extent) = self.series.extent(key.name.extent)?;
        let is_away = |node| {
            matches!(self.nodes.state(node), None | Some(NodeState::Down | NodeState::Drained))
        };
        if self.series.liveness().spares_of(&extent) >= 0
            || is_away(node)
            || extent.shards().any(|(holder, _)| holder == node)
        {
            return None;
        }
        let places = extent.holders.iter().enumerate().filter(|&(position, holder)| {
            extent.shard_name(position) == key.name
                && holder.is_none_or(|holder| is_away(holder.node))
        });
        let (position, _) = places.min_by_key(|(_, holder)| holder.is_some())?;
        extent.holders[position] = Some(Holder { node, placed_by: key.placed_by });
        Some(extent)
    }
}

pub(crate) fn lists(extent: &Extent, node: NodeId, key: ShardKey) -> bool {
    extent.shards().any(|shard| shard == (node, key))
}
