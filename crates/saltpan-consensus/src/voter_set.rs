//! Which nodes keep the directory.

use std::collections::{BTreeMap, BTreeSet};

use raft::prelude::ConfState;
use saltpan_proto::NodeId;
use serde::{Deserialize, Serialize};

use crate::lineage::Lineage;

/// A Raft configuration, with addresses. Each entry that changes it holds the whole of the new one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VoterSet {
    /// The index of the entry that made it.
    pub since: u64,
    pub voters: BTreeSet<NodeId>,
    /// While the voters are being changed, the old ones. Both groups must then agree.
    pub outgoing: BTreeSet<NodeId>,
    /// Every voter, old and new, and every learner.
    pub addresses: BTreeMap<NodeId, String>,
    /// The history that it belongs to.
    pub lineage: Lineage,
}

impl VoterSet {
    pub fn alone(node: NodeId, address: &str, since: u64) -> Self {
        let addresses = [(node, address.to_owned())].into();
        Self { since, voters: [node].into(), addresses, ..Self::default() }
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.addresses.contains_key(&node)
    }

    pub fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    pub fn votes(&self, node: NodeId) -> bool {
        self.groups().any(|group| group.contains(&node))
    }

    /// The groups of which a majority is needed.
    pub fn groups(&self) -> impl Iterator<Item = &BTreeSet<NodeId>> {
        [&self.voters, &self.outgoing].into_iter().filter(|group| !group.is_empty())
    }

    pub fn all_voters(&self) -> impl Iterator<Item = NodeId> {
        self.voters.union(&self.outgoing).copied()
    }

    pub fn learners(&self) -> impl Iterator<Item = NodeId> {
        self.addresses.keys().copied().filter(|&node| !self.votes(node))
    }

    /// Whether the nodes that `count` are a majority of every group.
    pub fn is_quorum(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        self.groups().all(|group| 2 * group.iter().filter(|&&n| counts(n)).count() > group.len())
    }

    /// Whether every possible quorum has one of the nodes that `count` in it.
    pub fn meets_every_quorum(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        self.groups().all(|group| 2 * group.iter().filter(|&&n| counts(n)).count() >= group.len())
    }

    pub fn conf_state(&self) -> ConfState {
        ConfState {
            voters: self.voters.iter().copied().map(raft_id).collect(),
            voters_outgoing: self.outgoing.iter().copied().map(raft_id).collect(),
            learners: self.learners().map(raft_id).collect(),
            ..ConfState::default()
        }
    }
}

/// Raft reserves the id 0.
pub(crate) fn raft_id(node: NodeId) -> u64 {
    u64::from(node.0) + 1
}

/// The inverse of [`raft_id`].
pub(crate) fn node_of(raft_id: u64) -> Option<NodeId> {
    u32::try_from(raft_id.checked_sub(1)?).ok().map(NodeId)
}

/// "1, 4, 7", for messages. A long list is cut short.
pub(crate) fn list(nodes: impl IntoIterator<Item = NodeId>) -> String {
    const MAX_LISTED: usize = 10;
    let mut names: Vec<String> = nodes.into_iter().map(|node| node.to_string()).collect();
    if names.len() > MAX_LISTED {
        let more = names.len() - MAX_LISTED;
        names.truncate(MAX_LISTED);
        names.push(format!("and {more} more"));
    }
    names.join(", ")
}
