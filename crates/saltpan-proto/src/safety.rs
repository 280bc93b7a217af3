//! What it is safe to switch off. The leader alone says so; `status`, `drain`, `up` and the metrics repeat it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The part of a status that needs the heartbeats or the voter set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Safety {
    /// The nodes that vote.
    pub voters: BTreeSet<NodeId>,
    /// Those that should, of the nodes that are not down. Until they all do, a loss may cost the quorum.
    pub wanted_voters: BTreeSet<NodeId>,
    /// What each drain that is under way waits for.
    pub drains: BTreeMap<NodeId, DrainWait>,
    /// The nodes whose last drain was told not to wait for their programs.
    pub forced: BTreeSet<NodeId>,
    /// In a pool of wide stripes, the bytes that should survive three losses, and so far survive only two.
    pub lacking_third_parity_bytes: u64,
    /// The nodes that have a lease, and whose heartbeats are late.
    #[serde(default)]
    pub overdue: BTreeSet<NodeId>,
}

/// The first thing that keeps a drain from ending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DrainWait {
    /// The node still holds shards.
    Data,
    /// The drain is only prepared, and has done all that it should.
    Operator,
    /// Programs on the node need it.
    Programs,
    /// The node is silent or has just restarted, and programs that needed it may still be there.
    AbsentPrograms,
    /// Open transactions have locks or uncommitted shards on it.
    Transactions,
    /// It may hold what the programs of another node wrote before that fell silent.
    SilentWriters,
    /// It ends once the node has left the voter set.
    Vote,
}
