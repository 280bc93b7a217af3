//! Where an extent's shards are so far, and whether their acknowledgements still count.

use std::collections::BTreeMap;

use saltpan_proto::directory::{Membership, NodeState};
use saltpan_proto::{Extent, ExtentId, Layout, Life, NodeId};
use serde::{Deserialize, Serialize};

use super::stored::Stored;

/// An extent's holders, and the life in which each acknowledged its shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Placed {
    pub extent: Extent,
    /// By position. `None` for a vacancy, and for a holder that the directory already lists.
    pub(super) lives: Vec<Option<Life>>,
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
        Self { lives: vec![None; extent.holders.len()], extent }
    }

    /// The lives that a commit must vouch for.
    pub fn lives(&self) -> impl Iterator<Item = (NodeId, Life)> + '_ {
        self.extent
            .holders
            .iter()
            .zip(&self.lives)
            .filter_map(|(holder, life)| Some(((*holder)?.node, (*life)?)))
    }

    pub fn is_full(&self) -> bool {
        self.extent.holders.iter().all(Option::is_some)
    }

    /// Gives up on the holders that are `unfit`.
    pub fn vacate(&mut self, unfit: impl Fn(NodeId) -> bool) {
        for (holder, life) in self.extent.holders.iter_mut().zip(&mut self.lives) {
            if holder.is_some_and(|holder| unfit(holder.node)) {
                (*holder, *life) = (None, None);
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
        self.lives.resize(layout.width(), None);
    }

    /// The holder of each position, if it has one.
    pub(super) fn kept(&self) -> Vec<Option<NodeId>> {
        self.extent.holders.iter().map(|holder| holder.map(|holder| holder.node)).collect()
    }
}

/// Whether an acknowledgement given in `life` is from a node that has since left or restarted.
pub(crate) fn has_lapsed(membership: &Membership, node: NodeId, life: Life) -> bool {
    membership.members.get(&node).is_some_and(|member| match member.state {
        // It will be asked again once it is up.
        NodeState::Joining => false,
        NodeState::Up => member.life > life,
        _ => member.life >= life,
    })
}

/// For each holder, the earliest life in which it acknowledged any of these extents.
pub(crate) fn lives_of(extents: &[Placed]) -> Vec<(NodeId, Life)> {
    let mut lives = BTreeMap::new();
    for (node, life) in extents.iter().flat_map(Placed::lives) {
        lives
            .entry(node)
            .and_modify(|earliest: &mut Life| *earliest = life.min(*earliest))
            .or_insert(life);
    }
    lives.into_iter().collect()
}
