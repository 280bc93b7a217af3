//! The nodes that answer slowly because the whole pool is short of cores. Those with the most to do then
//! lag, above all the voters, but nothing is wrong with them, and no other node would do better.

use std::collections::BTreeMap;
use std::time::Duration;

use saltpan_proto::NodeId;

/// A node that waits for a core this much of the time is starved. One behind a slow link is soon idle.
const STARVED_PERCENT: u8 = 25;
/// A report counts for this long, since a starved node's come late.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Starvation {
    starved_until: BTreeMap<NodeId, Duration>,
    /// As of the last report.
    nodes: usize,
    next_expiry: Duration,
}

impl Starvation {
    /// `nodes` is the size of the pool.
    pub fn handle_report(&mut self, now: Duration, node: NodeId, wait_percent: u8, nodes: usize) {
        self.nodes = nodes;
        if wait_percent >= STARVED_PERCENT {
            self.starved_until.insert(node, now + REMEMBERED_FOR);
        }
        if now >= self.next_expiry {
            self.next_expiry = now + REMEMBERED_FOR / 10;
            self.starved_until.retain(|_, until| now < *until);
        }
    }

    /// Whether a node is starved, and most others are too.
    pub fn excuses(&self, node: NodeId) -> bool {
        self.starved_until.contains_key(&node) && 2 * self.starved_until.len() > self.nodes
    }
}
