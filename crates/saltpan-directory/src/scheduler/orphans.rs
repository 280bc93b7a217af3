//! When to refuse a batch that has outlived its node's process, and whose opener has not returned.

use std::collections::BTreeMap;
use std::time::Duration;

use saltpan_proto::TxnId;
use saltpan_proto::directory::{Maintenance, NodeState};

use super::leases::{LEASE, Leases, PROPOSE_AGAIN};
use crate::Directory;

/// A node that is slow to join, or keeps restarting, holds a batch's locks no longer than this.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

#[derive(Debug)]
struct Timer {
    since: Duration,
    due: Duration,
    /// Whether its node had a lease at the last poll.
    was_back: bool,
}

#[derive(Debug, Default)]
pub(super) struct Orphans(BTreeMap<TxnId, Timer>);

impl Orphans {
    /// The node has the rest of its lease to join again, and the opener a whole one once the node serves.
    pub fn poll(
        &mut self,
        now: Duration,
        directory: &Directory,
        leases: &Leases,
    ) -> Vec<Maintenance> {
        let (mut before, nodes) = (std::mem::take(&mut self.0), &directory.nodes);
        let mut maintenance = Vec::new();
        for &txn in directory.outcomes.outliving() {
            if leases.report(txn.node).is_some_and(|it| it.programs.adopted_batches.contains(&txn))
            {
                continue;
            }
            let due = leases.full_term(txn.node).unwrap_or(now + LEASE);
            let fresh = Timer { since: now, due, was_back: false };
            let timer = self.0.entry(txn).or_insert(before.remove(&txn).unwrap_or(fresh));
            let is_back = nodes.is_alive(txn.node, nodes.last_incarnation(txn.node));
            let was_back = std::mem::replace(&mut timer.was_back, is_back);
            if is_back && (!was_back || nodes.state(txn.node) == Some(NodeState::Joining)) {
                timer.due = timer.due.max((now + LEASE).min(timer.since + LONGEST_WAIT));
            }
            if now >= timer.due {
                timer.due = now + PROPOSE_AGAIN;
                maintenance.push(Maintenance::AbandonBatch { txn });
            }
        }
        maintenance
    }
}
