//! What a node has heard about the directory. All of it is committed in one history, so newer wins.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::NodeId;
use saltpan_proto::directory::{Member, Membership};
use serde::{Deserialize, Serialize};

use crate::Position;
use crate::fence::Fences;
use crate::lineage::{History, Lineage};
use crate::voter_set::VoterSet;

/// Each node's `host:port`.
pub type Addresses = BTreeMap<NodeId, String>;

/// Which members some news has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Members {
    All,
    /// At least those that have changed since the membership that is known.
    Changed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PoolView {
    /// The newest entry that is known to be committed.
    pub committed: Position,
    /// Its lineage is that of `committed`, and may be newer than the rest of it.
    pub voter_set: VoterSet,
    pub membership: Membership,
    /// Where to call each node: its address on record, or if it has yet to join, where it was heard.
    pub addresses: Addresses,
    /// While it is there, it is the record of addresses.
    #[serde(skip)]
    pub renumbering: Option<Addresses>,
    /// The nodes that join in this node's log, if it was stopped before it had saved any membership.
    #[serde(skip)]
    pub joined_in_log: BTreeSet<NodeId>,
    /// The node has started with no record, and has not joined since. So it may have forgotten commits.
    #[serde(default)]
    pub is_blank: bool,
    /// Those that this node has raised.
    #[serde(default)]
    pub fences: Fences,
}

impl PoolView {
    /// The members that an operator is told of while the directory is stopped.
    pub fn known_members(&self) -> Vec<NodeId> {
        match self.membership.members.is_empty() {
            true => self.joined_in_log.iter().copied().collect(),
            false => self.membership.members.keys().copied().collect(),
        }
    }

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
            // A node that was in the voter set before may have been moved since.
            if !self.voter_set.contains(node) || !self.addresses.contains_key(&node) {
                self.learn_address(node, address);
            }
        }
        let lineage = std::mem::take(&mut self.voter_set.lineage);
        self.voter_set = VoterSet { lineage, ..voter_set.clone() };
        true
    }

    /// Returns whether it was news.
    pub fn learn_members(&mut self, news: &Membership, members: Members) -> bool {
        if news.changed <= self.membership.changed {
            return false;
        }
        let known = std::mem::replace(&mut self.membership, news.clone()).members;
        self.follow_record();
        if members == Members::Changed {
            let changed = std::mem::replace(&mut self.membership.members, known);
            self.membership.members.extend(changed);
        }
        true
    }

    /// Ignores an address that the record contradicts.
    pub fn learn_address(&mut self, node: NodeId, address: &str) {
        if !address.is_empty()
            && self.admits(node, address)
            && self.addresses.get(&node).is_none_or(|known| known != address)
        {
            self.addresses.insert(node, address.to_owned());
        }
    }

    /// Nothing for a node that has yet to join. Empty for one that a renumbering has left out.
    pub fn address_on_record(&self, node: NodeId) -> Option<&str> {
        match &self.renumbering {
            Some(addresses) => Some(addresses.get(&node).map_or("", String::as_str)),
            None => self.membership.members.get(&node).map(|member| member.address.as_str()),
        }
    }

    /// Whether a process at this address may speak for the node.
    pub fn admits(&self, node: NodeId, address: &str) -> bool {
        self.address_on_record(node).is_none_or(|on_record| on_record == address)
    }

    pub fn set_renumbering(&mut self, renumbering: Option<Addresses>) {
        self.renumbering = renumbering;
        self.follow_record();
    }

    fn follow_record(&mut self) {
        if let Some(addresses) = &self.renumbering {
            return self.addresses.clone_from(addresses);
        }
        for (&node, Member { address, .. }) in &self.membership.members {
            if address.is_empty() {
                self.addresses.remove(&node);
            } else if self.addresses.get(&node) != Some(address) {
                self.addresses.insert(node, address.clone());
            }
        }
    }

    pub fn voter_addresses(&self) -> BTreeSet<String> {
        self.voter_set.all_voters().filter_map(|node| self.addresses.get(&node).cloned()).collect()
    }
}
