//! What nodes and the leader tell each other about slow nodes, in heartbeats.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Why reads and writes go round a node that is in service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Slowness {
    /// Its disk is far slower than the others'.
    Disk,
    /// Likewise, and too slow to wait for even when flash is short.
    StalledDisk,
    /// It answers far more slowly than the others: its link is slow or loses packets, or its process
    /// is starved.
    Answers,
}

/// How a peer did when it was timed beside another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// It was about as quick.
    Sound,
    /// It was somewhat slower, or one of the two did not answer.
    Unclear,
    /// It was many times slower.
    Slow,
}

/// What a node has found out about its own and its peers' answers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerReport {
    /// The others cannot open connections to it, so its lease should end.
    pub is_undiallable: bool,
    /// Its timers fire late again and again, so others should time it.
    pub stutters: bool,
    /// The median of how late its last timers were, on the threads where that is least.
    pub timer_lateness: Duration,
    /// The peers for which it has lately waited much longer than for the others.
    pub lagging: Vec<NodeId>,
    /// The peers that it has timed since its last answered heartbeat.
    pub findings: Vec<(NodeId, Finding)>,
    /// The nodes that a leader last named for their [`Slowness::Answers`]. A new leader starts from these.
    pub named: Vec<NodeId>,
    /// The share of the last second for which one of its threads was waiting for a core.
    #[serde(default)]
    pub core_wait_percent: u8,
}
