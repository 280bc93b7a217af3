//! The other nodes, as teams see and call them.

use saltpan_engine::{Engine, on_behalf_of};
use saltpan_proto::directory::NodeState;
use saltpan_proto::{Incarnation, NodeId, codec};
use saltpan_runtime::{Lane, Message, Service};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::messages::{Request, Response};

/// So many nodes stand by for one name, so that one is left after two losses.
pub(super) const HOMES: usize = 3;

#[derive(Clone)]
pub(super) struct Peers(pub Engine);

impl Peers {
    /// The nodes that keep what has this name, best first, by rendezvous hashing.
    pub fn homes(&self, name: &impl Serialize) -> Vec<NodeId> {
        let (name, membership) = (codec::encode(name), self.0.membership());
        let serving =
            membership.members.iter().filter(|(_, it)| it.state.serves() && !it.is_programs_only());
        let mut nodes = Vec::from_iter(serving.map(|(&node, _)| node));
        nodes.sort_by_cached_key(|node| xxh3_64_with_seed(&name, node.0.into()));
        nodes.truncate(HOMES);
        nodes
    }

    /// The next node through which to try for `target`, or after the last, none.
    pub fn next_relay(&self, target: NodeId, tried: Option<NodeId>) -> Option<NodeId> {
        // Neighbours by number often share a switch, and so its faults.
        let order = |node: NodeId| xxh3_64_with_seed(&node.0.to_le_bytes(), self.0.node().0.into());
        let membership = self.0.membership();
        let serving = membership.members.iter().filter(|(_, member)| member.state.serves());
        let others =
            serving.map(|(&node, _)| node).filter(|&it| it != target && it != self.0.node());
        others.filter(|&it| Some(order(it)) > tried.map(order)).min_by_key(|&it| order(it))
    }

    /// This node's standing in the pool. To a job, one that only keeps the directory is drained.
    pub fn own_state(&self) -> Option<(NodeState, Incarnation)> {
        let membership = self.0.membership();
        let own = membership.members.get(&self.0.node())?;
        Some((
            if own.is_directory_only() { NodeState::Drained } else { own.state },
            own.incarnation,
        ))
    }

    pub fn incarnation(&self) -> Option<Incarnation> {
        self.own_state().map(|(_, incarnation)| incarnation)
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.0.membership().members.get(&node).is_some_and(|it| it.state == NodeState::Down)
    }

    /// `None` if no answer came. The call counts against the user's share of the link.
    pub async fn call(&self, uid: u32, node: NodeId, request: &Request) -> Option<Response> {
        let address = self.0.membership().members.get(&node)?.address.clone();
        let request = Message::new(request);
        let call = self.0.network().call(&address, Lane::Urgent, Service::Team, request);
        on_behalf_of(uid, call).await.ok()?.decode().ok()
    }
}
