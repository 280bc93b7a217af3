//! How users share what the pool has only so much of.
//!
//! A fixed share for each user would waste a pool that has one user, and would not be enough for a
//! hundred. So a user may hold a multiple of what is still *free*: the dynamic threshold of
//! shared-memory switches (Choudhury and Hahne, 1998). One user alone gets most of a resource, and
//! whatever the others have taken, something is left for a user who holds little.

use serde::{Deserialize, Serialize};

/// The part of each node's flash that users' data may fill.
pub const USERS_FLASH_PERCENT: u64 = 88;
/// A user's data may take this many times the flash that is still free.
pub const FLASH_FACTOR: u64 = 15;

/// Whether a user who would hold `held` is within `factor` times what would be left of `room`, when
/// everybody together would hold `total`.
pub fn is_within_share(held: u64, total: u64, room: u64, factor: u64) -> bool {
    room.checked_sub(total).is_some_and(|free| held <= free.saturating_mul(factor))
}

/// What a user has too much of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    /// Stored bytes, against the quota that an operator has set.
    Quota,
    /// Stored bytes, against the pool's free flash.
    Flash,
    /// Old versions that its open views keep.
    OldVersions,
    /// The voters' memory.
    DirectoryMemory,
    /// The voters' memory, in outcomes of transactions that did not commit.
    Aborts,
    /// One node's flash, in temporaries and in writes that are not yet committed.
    UncommittedFlash,
    /// One node's memory, in connections, calls and transactions.
    NodeMemory,
    /// One node's memory, in blocks that its programs have mapped.
    MappedBlocks,
}

impl Limit {
    /// What the user has reached, and what to do about it.
    pub fn describe(self) -> &'static str {
        match self {
            Self::Quota => {
                "their quota; delete arrays or snapshots, or ask an operator for a larger quota"
            }
            Self::Flash => {
                "their share of the pool's flash; delete arrays or snapshots, or add nodes"
            }
            Self::OldVersions => {
                "their limit of old versions; drop views and datasets that were opened long ago"
            }
            Self::DirectoryMemory => {
                "their share of the directory's memory; delete arrays or snapshots, write longer \
                 runs, or store large attributes as arrays"
            }
            Self::Aborts => {
                "their limit of transactions that ended without a commit, whose outcomes the pool \
                 keeps for days; begin fewer that are given up, and wait for locks instead of polling"
            }
            Self::UncommittedFlash => {
                "their share of a node's flash for temporaries and uncommitted writes; free \
                 temporaries, commit in parts, or ask an operator for a larger quota"
            }
            Self::NodeMemory => {
                "their share of a node's memory for connections, calls and transactions; close \
                 connections, and drop the views of old transactions"
            }
            Self::MappedBlocks => {
                "their share of a node's memory for views; run fewer programs on the node, or pin \
                 fewer bytes"
            }
        }
    }

    /// The sentence that tells a user why a call was turned down.
    pub fn reached_by(self, uid: u32) -> String {
        format!("user {uid} has reached {}", self.describe())
    }
}
