//! Where an extent's shards are so far, and whether their acknowledgements still count.

use std::collections::BTreeMap;

use saltpan_proto::directory::{Membership, NodeState};
use saltpan_proto::{Extent, ExtentId, Incarnation, Layout, NodeId, ShardKey};
use serde::{Deserialize, Serialize};

use super::stored::Stored;

/// An extent's holders, and the incarnation in which each acknowledged its shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Placed {
    pub extent: Extent,
    /// By position. `None` for a vacancy, and for a holder that the directory already lists.
    pub(super) incarnations: Vec<Option<Incarnation>>,
}

impl Placed {
    /// An extent that is nowhere yet.
    pub fn nowhere(id: ExtentId, stored: &Stored) -> Self {
        Self::listed(Extent {
            id,
            len: stored.len,
            compressed_len: stored.compressed_len(),
            layout: Layout::copies(1),
            holders: vec![None],
            generation: 0,
        })
    }

    /// An extent as the directory lists it.
    pub fn listed(extent: Extent) -> Self {
        Self { incarnations: vec![None; extent.holders.len()], extent }
    }

    /// An extent that an earlier process placed. Each holder counts as lapsed until it has been asked again.
    pub fn unconfirmed(extent: Extent) -> Self {
        let incarnations = extent.holders.iter().map(|it| it.map(|_| Incarnation(0))).collect();
        Self { incarnations, extent }
    }

    /// The incarnations that a commit must vouch for.
    pub fn incarnations(&self) -> impl Iterator<Item = (NodeId, Incarnation)> + '_ {
        self.extent
            .holders
            .iter()
            .zip(&self.incarnations)
            .filter_map(|(holder, incarnation)| Some(((*holder)?.node, (*incarnation)?)))
    }

    pub fn lists(&self, holder: NodeId, key: ShardKey) -> bool {
        self.extent.shards().any(|shard| shard == (holder, key))
    }

    pub fn is_full(&self) -> bool {
        self.extent.holders.iter().all(Option::is_some)
    }

    /// Gives up on the holders that are `unfit`.
    pub fn vacate(&mut self, unfit: impl Fn(NodeId) -> bool) {
        for (holder, incarnation) in self.extent.holders.iter_mut().zip(&mut self.incarnations) {
            if holder.is_some_and(|holder| unfit(holder.node)) {
                (*holder, *incarnation) = (None, None);
            }
        }
    }

    pub(super) fn recut(&mut self, layout: Layout) {
        // Copies are the same whatever their number, so those that exist stay good.
        if layout.data != self.extent.layout.data {
            self.vacate(|_| true);
        }
        self.extent.layout = layout;
        self.extent.holders.resize(layout.width(), None);
        self.incarnations.resize(layout.width(), None);
    }

    /// The holder of each position, if it has one.
    pub(super) fn kept(&self) -> Vec<Option<NodeId>> {
        self.extent.holders.iter().map(|holder| holder.map(|holder| holder.node)).collect()
    }
}

/// Whether an acknowledgement given in `incarnation` is from a node that has since left or restarted.
pub(crate) fn has_lapsed(membership: &Membership, node: NodeId, incarnation: Incarnation) -> bool {
    membership.members.get(&node).is_some_and(|member| match member.state {
        // It will be asked again once it is up.
        NodeState::Joining => false,
        NodeState::Up => member.incarnation > incarnation,
        _ => member.incarnation >= incarnation,
    })
}

/// For each holder, the earliest incarnation in which it acknowledged any of these extents.
pub(crate) fn incarnations_of(extents: &[Placed]) -> Vec<(NodeId, Incarnation)> {
    let mut incarnations = BTreeMap::new();
    for (node, incarnation) in extents.iter().flat_map(Placed::incarnations) {
        incarnations
            .entry(node)
            .and_modify(|earliest: &mut Incarnation| *earliest = incarnation.min(*earliest))
            .or_insert(incarnation);
    }
    incarnations.into_iter().collect()
}
