//! Shards that a node has lost, and taking back those of lost extents from a disk that has returned.

use saltpan_proto::directory::NodeState;
use saltpan_proto::{Extent, Holder, NodeId, ShardKey};

use crate::Directory;
use crate::decide::Attempt;
use crate::outcomes::Fate;

impl Directory {
    pub(crate) fn lose_shard(&mut self, node: NodeId, key: ShardKey) {
        if self.outcomes.fate(key.placed_by) == Fate::Undecided {
            self.extents.note_missing(node, key);
        }
        self.extents.forget_shard(node, key);
    }

    /// Turns down an attempt to publish these extents, if it counts on a shard that has been lost.
    pub(crate) fn find_missing(&self, extents: &[Extent]) -> Option<Attempt> {
        let shards = extents.iter().flat_map(Extent::shards);
        let missing: Vec<_> =
            shards.filter(|&(node, key)| self.extents.is_missing(node, key)).collect();
        (!missing.is_empty()).then_some(Attempt::Missing(missing))
    }

    pub(crate) fn take_back(&mut self, node: NodeId, shards: &[ShardKey]) {
        for &key in shards {
            if let Some((extent, position)) = self.with_found(node, key) {
                // Repair may since have used this node's domain. The bytes come first.
                let shares_domain = self.nodes.holder_sharing_domain(&extent).is_some();
                let holder = extent.holders[position];
                self.extents.set_holder(key.name.extent, position, holder, shares_domain);
            }
        }
    }

    /// The shard's extent with `node` as one more holder, and at which position, if it is lost and that
    /// would help. The bytes are right whatever the disk's age, since a name stands for the same bytes for ever.
    pub(crate) fn with_found(&self, node: NodeId, key: ShardKey) -> Option<(Extent, usize)> {
        let extent = self.extents.unreadable(key.name.extent)?;
        let is_away = |node| {
            matches!(self.nodes.state(node), None | Some(NodeState::Down | NodeState::Drained))
        };
        if is_away(node) || extent.shards().any(|(holder, _)| holder == node) {
            return None;
        }
        let places = extent.holders.iter().enumerate().filter(|&(position, holder)| {
            extent.shard_name(position) == key.name
                && holder.is_none_or(|holder| is_away(holder.node))
        });
        let (position, _) = places.min_by_key(|(_, holder)| holder.is_some())?;
        let mut extent = extent.clone();
        extent.holders[position] = Some(Holder { node, placed_by: key.placed_by });
        Some((extent, position))
    }

    /// Whether an unlisted shard must be kept: its extent is lost, or the shard has no replacement
    /// yet, and one more loss could make it a last copy.
    pub(crate) fn may_need(&self, key: ShardKey) -> bool {
        let Some(record) = self.extents.get(key.name.extent) else { return false };
        let (extent, standing) = (&record.extent, self.extents.standing());
        let is_its_place = |position| extent.shard_name(position) == key.name;
        let mut places = extent.holders.iter().enumerate().filter(|&(at, _)| is_its_place(at));
        let left = standing.spares_left(extent);
        left < 0
            || (left < standing.wanted_spares(record.scratch)
                && places.any(|(_, holder)| holder.is_none_or(|it| !standing.serves(it.node))))
    }
}
