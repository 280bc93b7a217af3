//! Keeps two processes of one voter out of two quorums, while no leader can log a `Join`. Pure.
//!
//! Under a leader, a process joins before it votes, and its peers then refuse the one that it replaced.
//! With no leader it must vote first. So a node that answers its recovery poll raises a fence against
//! the voter's other processes, as an acceptor of Paxos does against earlier ballots. It drops their
//! Raft messages, and its own tell them to start over. One that has joined or been admitted
//! since then passes, and so does a leader that admits this node. A fence is saved with the
//! [watermark](crate::watermark) before the poll is answered, so it outlasts a restart.

use std::collections::BTreeMap;

use saltpan_proto::NodeId;
use serde::{Deserialize, Serialize};

use crate::Position;
use crate::identity::Process;

/// By the node whose other processes they stop.
pub(crate) type Fences = BTreeMap<NodeId, Fence>;

/// The last recovery poll of one node that another has answered while it heard no leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fence {
    /// That of the process that asked.
    pub instance: u64,
    /// The newest entry that the answering node then knew of.
    pub after: Position,
}

impl Fence {
    /// Whether it stops this process, whose replica [started](crate::recovery_poll::Conditions) with this floor.
    pub fn stops(self, process: Process, min_last: Position) -> bool {
        process.instance != self.instance
            && !process.has_joined_after(self.after.index)
            && min_last <= self.after
    }
}
