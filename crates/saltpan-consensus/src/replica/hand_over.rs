//! A leader that stops leading has the other voters stand at once, so that none waits for a timeout.

use std::collections::BTreeMap;

use saltpan_proto::NodeId;

use super::context::Context;
use super::raft_node::RaftNode;
use super::transport::Transport;

/// A successor may be dead, or not hear of it. So the next is urged after this long.
const URGE_NEXT_TICKS: u64 = 4;
/// A leader that gave way has the longest log, and would often win the lead straight back.
const STAND_BACK_TICKS: u64 = 80;

#[derive(Default)]
pub(super) struct HandOver {
    /// The tick at which this node last gave up the lead for being slow.
    pub gave_way_at: Option<u64>,
    /// The tick at which each node was last known to lead.
    pub led_at: BTreeMap<NodeId, u64>,
    term: u64,
    /// The voters that have yet to be urged, the best last.
    successors: Vec<NodeId>,
    next_at_tick: u64,
}

impl HandOver {
    pub fn start(&mut self, raft: &RaftNode, successors: Vec<NodeId>) {
        (self.term, self.successors, self.next_at_tick) = (raft.term(), successors, 0);
    }

    pub fn stands_back(&self, cx: &Context) -> bool {
        self.gave_way_at.is_some_and(|then| cx.ticks - then < STAND_BACK_TICKS)
    }

    pub fn tick(&mut self, cx: &Context, raft: &RaftNode, transport: &Transport) {
        self.led_at.extend(raft.leader().map(|leader| (leader, cx.ticks)));
        if raft.term() == self.term
            && cx.ticks >= self.next_at_tick
            && let Some(successor) = self.successors.pop()
        {
            self.next_at_tick = cx.ticks + URGE_NEXT_TICKS;
            transport.urge_to_stand(cx, raft, successor);
        }
    }
}
