//! Which nodes keep the shards of the same extents. Pure.
//!
//! The members are laid round a few rings, and each ring is cut into *copysets* as wide as the layout.
//! Every set that has ever held data adds to the losses that can destroy some. So in a large pool a node
//! keeps its seats while it is away, and a new node shifts nobody. See journal/stable-copysets.md.

use std::collections::BTreeSet;

use super::membership::Membership;
use crate::proto::NodeId;

/// In a smaller pool most triples share a copyset anyway, and an even load matters more.
const STABLE_FROM_NODES: usize = 24;
/// Seats that are nearer than this may be in one copyset.
const SPACING: usize = 8;

impl Membership {
    /// Notes that a new member is about to join a pool that holds data. Once the pool has doubled, most
    /// copysets are new anyway, and the rings are laid afresh.
    pub fn note_latecomer(&mut self, node: NodeId) {
        let domains = BTreeSet::from_iter(self.members.values().map(|it| &it.domain));
        if self.members.len() < STABLE_FROM_NODES
            || domains.len() < SPACING
            || self.members.len() <= 2 * self.latecomers.len()
        {
            self.latecomers.clear();
        } else {
            self.latecomers.push(node);
        }
    }
}
