//! Which of several processes with one node id is that node. Pure.
//!
//! A cloned disk has the original's id and key, so nothing on flash tells them apart. The node is the
//! process that answers at its address on record, which only an operator changes. Each process also
//! draws a random *instance* number, since a clone may claim that address and listen elsewhere.
//! `journal/consent-and-addresses.md` has the argument.

use saltpan_proto::directory::{Member, Numbering};
use saltpan_proto::{Incarnation, NodeId, Version};
use serde::{Deserialize, Serialize};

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
}

/// One process of a node.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Process {
    pub instance: u64,
    /// Its last incarnation, once it has joined.
    joined: Option<Incarnation>,
    /// The index of the entry that gave it that.
    joined_at: u64,
}

impl Process {
    pub fn has_joined_after(self, index: u64) -> bool {
        self.joined_at > index
    }

    /// Whether this record of its node is that of a later process.
    pub fn is_replaced_by(self, member: &Member) -> bool {
        member.instance != self.instance && self.joined.is_some_and(|it| member.incarnation > it)
    }
}

/// This process's claim to its node id.
pub(crate) struct Claim {
    pub process: Process,
    /// The address of the process to which it has given way.
    lost_to: Option<String>,
}

impl Claim {
    pub fn new(instance: u64) -> Self {
        Self { process: Process { instance, joined: None, joined_at: 0 }, lost_to: None }
    }

    pub fn has_joined(&self) -> bool {
        self.process.joined.is_some()
    }

    pub fn lost_to(&self) -> Option<&str> {
        self.lost_to.as_deref()
    }

    /// Takes in the directory's record of this node. A process that has been replaced never takes
    /// its id back, or two that cannot reach each other would replace each other for ever.
    pub fn handle_member(&mut self, member: &Member, numbering: &Numbering) {
        if member.instance == self.process.instance {
            let index = numbering.index_of(Version(member.incarnation.0));
            self.process.joined_at = self.process.joined_at.max(index);
            self.process.joined = self.process.joined.max(Some(member.incarnation));
        } else if self.process.is_replaced_by(member) {
            self.give_way(&member.address);
        }
    }

    /// Another process with this id has answered at the address on record.
    pub fn give_way(&mut self, address: &str) {
        self.lost_to.get_or_insert_with(|| address.to_owned());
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
            programs_only: Default::default(),
        }
    }

    #[test]
    fn a_member_stops_for_a_later_incarnation_but_not_for_one_that_a_rebuild_brought_back() {
        let mut original = Claim::new(1);
        original.handle_member(&member(1, 5), &Numbering::default());
        original.handle_member(&member(2, 3), &Numbering::default());
        assert_eq!(original.lost_to(), None);
        original.handle_member(&member(2, 7), &Numbering::default());
        assert_eq!(original.lost_to(), Some("host-2"));
    }
}
