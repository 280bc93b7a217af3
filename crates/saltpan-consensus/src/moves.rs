//! Whether a node that has stayed at its address hears nodes that call from new ones.
//!
//! If most voters have moved, they may be a copy of the pool that lacks this node. Nothing that they
//! say tells the two apart, so the node's `seeds` decide. A node that has moved itself hears everyone.

use std::collections::BTreeMap;
use std::time::Duration;

use saltpan_proto::NodeId;
use tokio::time::Instant;

use crate::histories::is_recent;
use crate::pool_view::PoolView;
use crate::rivals::{Standing, is_elsewhere};
use crate::shared::Shared;

/// Whom a node has heard in its own history.
#[derive(Default)]
pub(crate) struct Contacts {
    heard_at: BTreeMap<NodeId, Instant>,
    /// A seed that has answered from another address than the one on record.
    moved_seed: Option<Standing>,
}

impl Contacts {
    pub fn handle_heard(&mut self, node: NodeId) {
        self.heard_at.insert(node, Instant::now());
    }

    /// How long it is since any of these was heard.
    pub fn silence_of(&self, nodes: impl Iterator<Item = NodeId>) -> Duration {
        let silences = nodes.filter_map(|node| Some(self.heard_at.get(&node)?.elapsed()));
        silences.min().unwrap_or(Duration::MAX)
    }

    /// Whether the voters that it hears leave too few elsewhere to run a directory.
    fn hears_enough_voters(&self, view: &PoolView, own: NodeId) -> bool {
        let is_here = |node| node == own || is_recent(self.heard_at.get(&node).copied());
        view.voter_set.meets_every_quorum(is_here)
    }
}

impl Shared {
    /// Takes in the answer to a call that this node made to the address `to`.
    pub fn note_answer(&self, to: &str, other: &Standing) {
        if other.node != self.config.node
            && self.config.seeds.iter().any(|seed| seed == to)
            && is_elsewhere(&self.view.lock(), other)
        {
            self.histories.lock().contacts.moved_seed = Some(other.clone());
        }
    }

    /// Whether a call must be refused, since it may come from a copy that has yet to log its branch.
    pub fn refuses_caller(&self, other: &Standing, its_seeds: &[String]) -> bool {
        let (view, own) = (self.view.lock(), &self.config);
        let is_on_record = |node, address: &String| {
            view.membership.members.get(&node).is_some_and(|it| it.address == *address)
        };
        let is_known = is_on_record(other.node, &other.address)
            || view.addresses.get(&other.node) == Some(&other.address)
            || own.seeds.contains(&other.address);
        // A pool with one seed has no other way to find itself.
        let is_meeting_point =
            own.seeds.iter().all(|seed| *seed == own.address) && its_seeds.contains(&own.address);
        if is_known || is_meeting_point || !is_on_record(own.node, &own.address) {
            return false;
        }
        let mut histories = self.histories.lock();
        let contacts = &histories.contacts;
        let is_refused = !is_recent(histories.renewed_at)
            && !contacts.hears_enough_voters(&view, own.node)
            && !contacts.moved_seed.as_ref().is_some_and(|seed| is_elsewhere(&view, seed));
        if is_refused {
            histories.note_unknown_caller(other);
        }
        is_refused
    }
}
