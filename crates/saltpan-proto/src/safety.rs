//! What it is safe to switch off. The leader alone says so; `status`, `drain`, `up` and the metrics repeat it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{NodeId, TOLERATED_LOSSES, VOTERS};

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
    /// How many nodes are up, and cannot take a vote because the directory is too large for their memory.
    #[serde(default)]
    pub too_small_to_vote: u32,
    /// The flash of the storage nodes that cannot be filled, because the other failure domains are too small.
    #[serde(default)]
    pub unusable_flash_bytes: u64,
    /// The flash that can.
    #[serde(default)]
    pub usable_flash_bytes: u64,
}

impl Safety {
    /// How many more voters the directory could go on without, besides those that are `away`. Negative if
    /// it has no quorum without those. Health, holds and drains all go by this.
    pub fn spare_votes(&self, is_away: impl Fn(NodeId) -> bool) -> i16 {
        let present = self.voters.iter().filter(|&&node| !is_away(node)).count();
        present as i16 - quorum_of(self.voters.len()) as i16
    }
}

/// How many [spare votes](Safety::spare_votes) a pool owes that has so many members that could vote.
pub fn spare_votes_due(keepers: usize) -> i16 {
    (keepers.clamp(1, VOTERS) - quorum_of(keepers.clamp(1, VOTERS))) as i16
}

/// Whether so many voters may confirm commits in a pool that has so many members that could vote. One of
/// full size promises that two losses leave a copy of each commit's record.
pub fn may_commit(voters: usize, keepers: usize) -> bool {
    keepers < VOTERS || quorum_of(voters) > TOLERATED_LOSSES.into()
}

fn quorum_of(voters: usize) -> usize {
    voters / 2 + 1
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
