//! What nodes say to each other about teams.

use bytes::Bytes;
use saltpan_proto::NodeId;
use saltpan_proto::team::{Break, Limits, Partial, Post, RoundResult, TeamSpec};
use serde::{Deserialize, Serialize};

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
    /// A `Register` for a home that the caller cannot reach. Answered as that is, or by `Unreachable`.
    RegisterAt(NodeId, TeamId, Entry),
    /// Passes a post on to its homes. Answered by `Board` if most answer, and else by `Unreachable`.
    RelayPost(PostRequest),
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
    Unreachable,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PostRequest {
    pub uid: u32,
    pub board: String,
    pub from: NodeId,
    pub post: Option<Bytes>,
    pub fresh_ms: u64,
}

/// One node's part of a team. The nonce tells it from an earlier team with the same key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Branch {
    pub node: NodeId,
    pub nonce: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Entry {
    pub branch: Branch,
    pub ranks: Vec<u32>,
    pub broken: Option<Break>,
    pub memory_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Place {
    /// The node of rank 0 has none.
    pub parent: Option<Branch>,
    pub children: Vec<Branch>,
    pub limits: Limits,
}

impl Place {
    pub fn neighbours(&self) -> impl Iterator<Item = Branch> {
        self.children.iter().copied().chain(self.parent)
    }
}
