//! What every replica keeps, so that a new leader does not begin the wait for a restart again.

use std::collections::BTreeMap;
use std::time::Duration;

use saltpan_proto::{NodeId, Version};

use crate::Directory;

/// How long each node has been out of service, as far as one replica has seen.
#[derive(Debug, Default)]
pub struct Absences {
    membership: Version,
    pub(super) away_for: BTreeMap<NodeId, Duration>,
}

impl Absences {
    /// Counts time in which the pool had a leader. Without one, no node can come back.
    pub fn advance(&mut self, elapsed: Duration, directory: &Directory) {
        self.away_for.values_mut().for_each(|it| *it += elapsed);
        let membership = directory.membership();
        if std::mem::replace(&mut self.membership, membership.changed) != membership.changed {
            let away = membership.members.iter().filter(|(_, member)| !member.state.serves());
            let so_far = |node| self.away_for.get(node).copied().unwrap_or_default();
            self.away_for = away.map(|(node, _)| (*node, so_far(node))).collect();
        }
    }
}
