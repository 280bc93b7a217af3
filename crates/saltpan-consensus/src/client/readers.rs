//! Takes questions that need not be the newest off the leader.

use std::time::Duration;

use saltpan_proto::{NodeId, Version};
use tokio::time::Instant;

use crate::shared::Shared;

/// Every sound voter has applied a version that was committed this long ago.
const SETTLING_TIME: Duration = Duration::from_millis(100);
/// After a voter has failed to answer, questions go to the leader for this long.
const AVOID_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Readers {
    /// One follower for each node, drawn at random: that spreads the load over few connections.
    chosen: Option<NodeId>,
    failed_at: Option<Instant>,
    /// These are never chosen.
    pub slow: Vec<NodeId>,
    /// An index that every sound voter has had time to apply.
    settled: u64,
    /// An index, and when it was known to be committed.
    settling: Option<(u64, Instant)>,
}

impl Readers {
    /// The address of a replica that should have `version`. `None` means the leader.
    pub fn choose(&mut self, shared: &Shared, version: Version) -> Option<String> {
        let (is_voter, applied) = {
            let replica = shared.replica.lock();
            (replica.role.voter, replica.applied)
        };
        let (index, committed) = {
            let view = shared.view.lock();
            (view.membership.numbering.index_of(version), view.committed.index)
        };
        self.settle(committed);
        (index <= if is_voter { applied } else { self.settled }).then(|| self.choose_any(shared))?
    }

    /// Likewise, if the question may wait there until the replica has caught up.
    pub fn choose_any(&mut self, shared: &Shared) -> Option<String> {
        if self.failed_at.is_some_and(|failed_at| failed_at.elapsed() < AVOID_FOR) {
            return None;
        } else if shared.replica.lock().role.voter {
            return Some(shared.config.address.clone());
        }
        let view = shared.view.lock();
        let leader = shared.leader.lock().as_ref().map(|leader| leader.node);
        let voters = Vec::from_iter(
            view.voter_set
                .voters
                .iter()
                .copied()
                .filter(|&it| Some(it) != leader && !self.slow.contains(&it)),
        );
        if voters.is_empty() {
            return None;
        }
        if !self.chosen.is_some_and(|chosen| voters.contains(&chosen)) {
            self.chosen = voters.iter().copied().nth(shared.host.random() as usize % voters.len());
        }
        view.addresses.get(&self.chosen?).cloned()
    }

    /// The last choice did not answer.
    pub fn avoid(&mut self) {
        (self.chosen, self.failed_at) = (None, Some(Instant::now()));
    }

    fn settle(&mut self, committed: u64) {
        match self.settling {
            Some((_, since)) if since.elapsed() < SETTLING_TIME => return,
            Some((index, _)) => self.settled = index,
            None => {}
        }
        self.settling = Some((committed, Instant::now()));
    }
}
