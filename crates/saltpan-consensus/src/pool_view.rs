//! What a node has heard about the directory. All of it is committed in one history, so newer wins.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::NodeId;
use saltpan_proto::directory::Membership;
use serde::{Deserialize, Serialize};

use crate::Position;
use crate::lineage::{History, Lineage};
use crate::voter_set::VoterSet;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PoolView {
    /// The newest entry that is known to be committed.
    pub committed: Position,
    /// Its lineage is that of `committed`, and may be newer than the rest of it.
    pub voter_set: VoterSet,
    pub membership: Membership,
    /// Where each node was last heard of.
    pub addresses: BTreeMap<NodeId, String>,
}

impl PoolView {
    pub fn history(&self) -> History<'_> {
        History { lineage: &self.voter_set.lineage, committed: self.committed }
    }

    /// Goes over to another history, which is the same as this one up to the index `shared_to`.
    pub fn change_history(&mut self, shared_to: u64, lineage: Lineage, committed: Position) {
        (self.voter_set.lineage, self.committed) = (lineage, committed);
        self.voter_set.since = self.voter_set.since.min(shared_to);
    }

    /// Its lineage must have been learnt first.
    pub fn learn_commit(&mut self, committed: Position) {
        self.committed = self.committed.max(committed);
    }

    /// Returns whether they were news.
    pub fn learn_voter_set(&mut self, voter_set: &VoterSet) -> bool {
        self.voter_set.lineage.learn(&voter_set.lineage);
        if voter_set.since <= self.voter_set.since {
            return false;
        }
        for (&node, address) in &voter_set.addresses {
            // A node that was in the voter set before may have moved since.
            if !self.voter_set.contains(node) || !self.addresses.contains_key(&node) {
                self.learn_address(node, address);
            }
        }
        let lineage = std::mem::take(&mut self.voter_set.lineage);
        self.voter_set = VoterSet { lineage, ..voter_set.clone() };
        true
    }

    /// Returns whether it was news.
    pub fn learn_membership(&mut self, membership: &Membership) -> bool {
        if membership.changed <= self.membership.changed {
            return false;
        }
        for (&node, member) in &membership.members {
            if self
                .membership
                .members
                .get(&node)
                .is_none_or(|known| known.incarnation != member.incarnation)
            {
                self.learn_address(node, &member.address);
            }
        }
        self.membership = membership.clone();
        true
    }

    pub fn learn_address(&mut self, node: NodeId, address: &str) {
        if self.addresses.get(&node).is_none_or(|known| known != address) {
            self.addresses.insert(node, address.to_owned());
        }
    }

    /// Whether the node last joined from another address than this.
    pub fn has_moved(&self, node: NodeId, address: &str) -> bool {
        self.membership.members.get(&node).is_some_and(|member| member.address != address)
    }

    pub fn moved_voters(&self) -> BTreeMap<NodeId, String> {
        let voters = self.voter_set.all_voters();
        let heard = voters.filter_map(|node| Some((node, self.addresses.get(&node)?)));
        let moved = heard.filter(|(node, address)| self.has_moved(*node, address));
        moved.map(|(node, address)| (node, address.clone())).collect()
    }

    pub fn voter_addresses(&self) -> BTreeSet<String> {
        self.voter_set.all_voters().filter_map(|node| self.addresses.get(&node).cloned()).collect()
    }
}
