//! What nodes and the leader say so that large writes take turns when the flash has no room for them all.

use serde::{Deserialize, Serialize};

/// A node's free flash, and what its transactions are expected to take of the pool's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlashClaims {
    /// How much of this node's flash a writer could be given now.
    pub room_bytes: u64,
    /// What the transactions that have their turns are still to put on flash. Never zero while there is one.
    pub claimed_bytes: u64,
    /// What the first of those that wait for a turn would claim,
    pub first_waiting_bytes: u64,
    /// and what all of them would.
    pub waiting_bytes: u64,
    /// Since the last report, a transaction has lost its turn because it was not writing.
    pub has_stalled: bool,
    /// Since the last report, a transaction that claimed so much has been refused with the flash to itself.
    #[serde(default)]
    pub refused_bytes: Option<u64>,
}

/// The leader's answer to [`FlashClaims`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlashGrant {
    /// How much more the node's transactions may claim until the next answer.
    pub credit_bytes: u64,
    /// So much may pass the queue at a time, so that modest writes never wait for large ones.
    pub passing_bytes: u64,
    /// The most that one transaction could put on flash, if all old versions were freed and nobody else wrote.
    pub most_bytes: u64,
    /// Some extents lack shards.
    pub is_repair_due: bool,
    /// Some programs' views keep old versions.
    pub do_views_keep_flash: bool,
    /// Other nodes' transactions have turns.
    #[serde(default)]
    pub do_others_write: bool,
    /// A claim of so much has been refused with the flash to itself, and no room has come since.
    #[serde(default)]
    pub hopeless_bytes: Option<u64>,
}
