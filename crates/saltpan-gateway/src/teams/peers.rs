//! What nodes say to each other about teams, and to which nodes they say it.

use saltpan_engine::{Engine, on_behalf_of};
use saltpan_proto::directory::NodeState;
use saltpan_proto::team::{Break, Partial, Post, RoundResult, TeamSpec};
use saltpan_proto::{Incarnation, NodeId, codec};
use saltpan_runtime::{Lane, Message, Service};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::board::PostRequest;
use super::meeting::{Entry, Place};

/// So many nodes stand by for one name, so that one is left after two losses.
pub(super) const HOMES: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct TeamId {
    pub uid: u32,
    pub spec: TeamSpec,
}

/// `to` is the nonce of a team on the node that is called.
#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Answered by `Placed`, `Waiting` or `Broken`.
    Register(TeamId, Entry),
    /// Answered by `Alive`, `Broken` or `Unknown`.
    Ping { to: u64, broken: Option<Break> },
    /// A subtree's part in a round. It may be repeated. Answered by `Result`, `Broken` or `Unknown`.
    Up { to: u64, from: NodeId, number: u64, partial: Partial },
    /// Answered by `Board`.
    Post(PostRequest),
    /// Answered by `Broken` or `Unknown`.
    Dismiss(TeamId),
    /// Answered by `Alive`.
    Invite(TeamId),
    /// The caller is handing the team to its next process. Answered by `Alive`.
    Restarting { to: u64 },
}

#[derive(Serialize, Deserialize)]
pub(super) enum Response {
    Placed(Place),
    Waiting {
        joined: u32,
    },
    Alive,
    Result(RoundResult),
    Broken(Break),
    /// The node has no such team, or does not know its place in it.
    Unknown,
    Board(Option<Vec<Post>>),
}

#[derive(Clone)]
pub(super) struct Peers(pub Engine);

impl Peers {
    /// The nodes that keep what has this name, best first, by rendezvous hashing.
    pub fn homes(&self, name: &impl Serialize) -> Vec<NodeId> {
        let (name, membership) = (codec::encode(name), self.0.membership());
        let serving = membership.members.iter().filter(|(_, member)| member.state.serves());
        let mut nodes = Vec::from_iter(serving.map(|(&node, _)| node));
        nodes.sort_by_cached_key(|node| xxh3_64_with_seed(&name, node.0.into()));
        nodes.truncate(HOMES);
        nodes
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
