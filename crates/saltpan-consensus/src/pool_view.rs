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

    /// Whether this history's directory restarted with the voter at this address, where it was last
    /// heard too, and the voter has not joined since. It is then no copy's.
    pub fn has_restarted_at(&self, node: NodeId, address: &str) -> bool {
        let Self { voter_set, membership, addresses, .. } = self;
        let joined = membership.members.get(&node).map(|member| member.incarnation.0);
        let restarted = voter_set.lineage.last_after_by(voter_set.since);
        joined.zip(restarted).is_some_and(|(joined, restarted)| joined <= restarted)
            && [&voter_set.addresses, addresses]
                .iter()
                .all(|known| known.get(&node).is_some_and(|it| it == address))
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

#[cfg(test)]
mod tests {
    use saltpan_proto::Incarnation;
    use saltpan_proto::directory::{Member, NodeState};

    use super::*;
    use crate::lineage::{Branch, Cause};

    #[test]
    fn an_address_in_a_branch_counts_only_until_the_voter_joins() {
        let node = NodeId(1);
        let member = |incarnation| Member {
            address: "on record".into(),
            domain: String::new(),
            incarnation: Incarnation(incarnation),
            instance: 0,
            state: NodeState::Up,
            capacity_bytes: 0,
        };
        let branch = |after| Branch { after, id: 0, cause: Cause::Restart { voters: 1 } };
        let mut view =
            PoolView { voter_set: VoterSet::alone(node, "logged", 51), ..PoolView::default() };
        view.voter_set.lineage.push(branch(50));
        view.membership.members.insert(node, member(10));
        assert!(!view.has_restarted_at(node, "logged"), "it has not been heard there");
        view.learn_address(node, "heard");
        assert!(!view.has_restarted_at(node, "heard"));
        view.learn_address(node, "logged");
        assert!(view.has_restarted_at(node, "logged"));

        view.membership.members.insert(node, member(60));
        view.voter_set.since = 70;
        assert!(!view.has_restarted_at(node, "logged"), "only a branch has fresh addresses");
        view.voter_set.lineage.push(branch(80));
        assert!(!view.has_restarted_at(node, "logged"), "that branch's addresses are not known");
    }
}
