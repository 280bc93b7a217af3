//! Which of several processes with one node id may be that node. Pure.
//!
//! A cloned disk has the original's id and key, so nothing on flash tells them apart. Each process
//! therefore draws a random *instance* number, and the directory records the instance and address
//! of each node's last `Join`. `journal/duplicate-nodes.md` has the argument.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::directory::{Member, Membership};
use saltpan_proto::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};

/// More processes than this with one id are found a few at a time.
const MAX_ADDRESSES_PER_NODE: usize = 8;

/// This process must stop, because another one has its node id.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "another process is node {node} of this pool, at {address}, and two may not share an id; if \
     this is a copy of that node, give it a new `id` and an empty `dir`, and if it is to replace \
     that node, stop the other process first"
)]
pub struct DuplicateNode {
    /// The id that both have.
    pub node: NodeId,
    /// Where the other one is.
    pub address: String,
}

/// Who sends a message.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sender {
    pub node: NodeId,
    pub address: String,
    /// The newest incarnation of its node, at another address, whose process it has found to be gone.
    pub succeeds: Incarnation,
}

impl Sender {
    /// Whether the node has joined from another address, in an incarnation that this sender does not
    /// succeed. Such a sender takes no part in Raft or in a recovery poll.
    pub fn is_fenced(&self, membership: &Membership) -> bool {
        let member = membership.members.get(&self.node);
        member.is_some_and(|member| {
            member.address != self.address && member.incarnation > self.succeeds
        })
    }
}

/// Of two processes that meet, the one with the lower rank stops. A rank never falls, and is
/// frozen once its process is to stop, so two processes never both give way to each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Rank {
    /// The incarnation that it has or had, or that its `Join` would end.
    incarnation: Incarnation,
    /// It may have sent that `Join`, so it comes before the process that had the incarnation.
    is_joining: bool,
    /// Breaks ties.
    pub instance: u64,
}

/// This process's claim to its node id.
pub(crate) struct Claim {
    rank: Rank,
    /// See [`Sender::succeeds`].
    pub succeeds: Incarnation,
    has_joined: bool,
    /// The address of the process to which it has given way.
    lost_to: Option<String>,
}

impl Claim {
    pub fn new(instance: u64) -> Self {
        let rank = Rank { instance, ..Rank::default() };
        Self { rank, succeeds: Incarnation(0), has_joined: false, lost_to: None }
    }

    pub fn rank(&self) -> Rank {
        self.rank
    }

    pub fn lost_to(&self) -> Option<&str> {
        self.lost_to.as_deref()
    }

    /// Takes in the directory's record of this node. A process that has been replaced never takes
    /// its id back, or two that cannot reach each other would replace each other for ever.
    pub fn handle_member(&mut self, member: &Member) {
        if member.instance == self.rank.instance {
            self.has_joined = true;
            self.raise(member.incarnation, false);
        } else if self.has_joined && member.incarnation > self.rank.incarnation {
            self.lost_to.get_or_insert_with(|| member.address.clone());
        }
    }

    /// Another process with this id has answered at `address`.
    pub fn handle_duplicate(&mut self, rank: Rank, address: &str) {
        if rank > self.rank {
            self.lost_to.get_or_insert_with(|| address.to_owned());
        }
    }

    /// Whether it may send a `Join` that ends the incarnation `after`.
    pub fn begin_join(&mut self, after: Incarnation) -> bool {
        self.raise(after, true);
        self.lost_to.is_none()
    }

    fn raise(&mut self, incarnation: Incarnation, is_joining: bool) {
        if self.lost_to.is_none() {
            self.rank = self.rank.max(Rank { incarnation, is_joining, ..self.rank });
        }
    }
}

/// The addresses from which each node id has been heard since its last `Join`. Clones that start
/// together are not in the directory yet, and learn of each other from these.
#[derive(Default)]
pub(crate) struct Sightings(BTreeMap<NodeId, (Incarnation, BTreeSet<String>)>);

impl Sightings {
    pub fn add(&mut self, sender: &Sender, membership: &Membership) {
        let incarnation = membership
            .members
            .get(&sender.node)
            .map_or(Incarnation(0), |member| member.incarnation);
        let (since, addresses) = self.0.entry(sender.node).or_default();
        if std::mem::replace(since, incarnation) != incarnation {
            addresses.clear();
        }
        if !addresses.contains(&sender.address) {
            if addresses.len() == MAX_ADDRESSES_PER_NODE {
                addresses.pop_first();
            }
            addresses.insert(sender.address.clone());
        }
    }

    pub fn addresses_of(&self, node: NodeId) -> BTreeSet<String> {
        self.0.get(&node).map(|(_, addresses)| addresses.clone()).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use saltpan_proto::directory::NodeState;

    use super::*;

    fn member(instance: u64, incarnation: u64) -> Member {
        Member {
            address: format!("host-{instance}"),
            domain: String::new(),
            incarnation: Incarnation(incarnation),
            instance,
            state: NodeState::Up,
            capacity_bytes: 0,
        }
    }

    #[test]
    fn a_newcomer_gives_way_to_a_member_until_it_may_have_replaced_it() {
        let mut original = Claim::new(1);
        original.handle_member(&member(1, 5));
        let (mut early, mut late) = (Claim::new(2), Claim::new(3));
        assert!(late.begin_join(Incarnation(5)));
        for clone in [&mut early, &mut late] {
            clone.handle_member(&member(1, 5));
            clone.handle_duplicate(original.rank(), "host-1");
        }
        assert_eq!((early.lost_to(), late.lost_to()), (Some("host-1"), None));
        assert!(!early.begin_join(Incarnation(5)) && early.rank() < original.rank());
    }

    #[test]
    fn a_member_stops_for_a_later_incarnation_but_not_for_one_that_a_rebuild_brought_back() {
        let mut original = Claim::new(1);
        original.handle_member(&member(1, 5));
        original.handle_member(&member(2, 3));
        assert_eq!(original.lost_to(), None);
        original.handle_member(&member(2, 7));
        assert_eq!(original.lost_to(), Some("host-2"));
    }
}
