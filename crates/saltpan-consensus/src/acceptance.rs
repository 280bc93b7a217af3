//! The operator's acceptance of a rebuild. A survivor cannot tell a member that was destroyed from one
//! that it cannot reach, so a rebuild waits until the operator has named each silent one.
//!
//! Only the running process holds the operator's word, so no image of a disk does.

use std::collections::BTreeSet;

use saltpan_proto::{Error, NodeId};

use crate::voter_set::list;
use crate::wire::Reply;

/// What the rebuild on this node waits for.
#[derive(Default)]
pub(crate) struct Acceptance {
    /// The members that were silent in its last poll. None unless it waits.
    missing: BTreeSet<NodeId>,
    /// The operator has named exactly those.
    is_given: bool,
}

impl Acceptance {
    /// Takes in a poll, and says why the rebuild must wait, if it must. A word holds for one poll.
    pub fn review(&mut self, node: NodeId, missing: BTreeSet<NodeId>) -> Option<String> {
        let Self { missing: named, is_given } = std::mem::take(self);
        if missing.is_empty() || (is_given && missing.is_subset(&named)) {
            return None;
        }
        self.missing = missing;
        self.problem(node)
    }

    /// What the operator should know, while it waits.
    pub fn problem(&self, node: NodeId) -> Option<String> {
        (!self.missing.is_empty())
            .then(|| format!("node {node} waits to rebuild the directory; {}", self.remedy()))
    }

    /// Takes the operator's word that these members are destroyed.
    pub fn give(&mut self, destroyed: &BTreeSet<NodeId>) -> Reply {
        if self.missing.is_empty() {
            return Reply::Declined { maybe_logged: false };
        } else if *destroyed != self.missing {
            let why = format!("name exactly the members that are silent; {}", self.remedy());
            return Reply::Applied(Err(Error::bad_value(why)));
        }
        self.is_given = true;
        Reply::Received
    }

    fn remedy(&self) -> String {
        format!(
            "start nodes {}, or if they are destroyed, and not just out of reach, run `saltpan \
             rebuild-directory --accept {}`, which gives up any commit that only they had",
            list(self.missing.iter().copied()),
            Vec::from_iter(self.missing.iter().map(NodeId::to_string)).join(" ")
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn nodes(ids: &[u32]) -> BTreeSet<NodeId> {
        ids.iter().copied().map(NodeId).collect()
    }

    #[test]
    fn a_word_covers_only_the_members_that_it_names_and_only_the_next_poll() {
        let (mut acceptance, node) = (Acceptance::default(), NodeId(0));
        assert!(matches!(acceptance.give(&nodes(&[1])), Reply::Declined { .. }));
        assert!(acceptance.review(node, nodes(&[1])).is_some());
        assert!(matches!(acceptance.give(&nodes(&[1])), Reply::Received));
        assert!(acceptance.review(node, nodes(&[1, 2])).unwrap().contains("--accept 1 2`"));
        assert!(acceptance.review(node, nodes(&[1])).is_some());
        assert!(matches!(acceptance.give(&nodes(&[1])), Reply::Received));
        assert_eq!(acceptance.review(node, nodes(&[1])), None);
    }
}
