//! Places in the log.

use saltpan_proto::{NodeId, Version};
use serde::{Deserialize, Serialize};

/// Terms and indexes carry the epoch above this many bits: 27 years of 20,000 entries a second.
const EPOCH_SHIFT: u32 = 44;
/// An epoch ends in this many bits of the node that was rebuilt, so two rebuilds differ.
const EPOCH_NODE_BITS: u32 = 10;

/// An entry of the log. Of two logs, the one whose last position is greater is the newer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The Raft term in which it was written.
    pub term: u64,
    /// Its index, which gives the directory's [version](saltpan_proto::directory::Numbering).
    pub index: u64,
}

impl Position {
    /// Beyond every log.
    pub(crate) const MAX: Self = Self { term: u64::MAX, index: u64::MAX };

    /// Zero until an operator rebuilds the directory. Replicas of different epochs never mix.
    pub(crate) fn epoch(self) -> u64 {
        self.term >> EPOCH_SHIFT
    }

    /// Whether no log can have both: the later term is not at the later index.
    pub(crate) fn contradicts(self, other: Self) -> bool {
        self.term != other.term && self.term.cmp(&other.term) != self.index.cmp(&other.index)
    }

    /// The first index of its epoch.
    pub(crate) fn epoch_start(self) -> u64 {
        self.epoch() << EPOCH_SHIFT
    }

    /// Where the next epoch would start.
    pub(crate) fn epoch_end(self) -> u64 {
        self.epoch_start().saturating_add(1 << EPOCH_SHIFT)
    }

    /// A version of its epoch that grows by 4,096 a second, and so is beyond those of every history
    /// before this date. A sixteenth of the epoch is left for the entries that follow.
    pub(crate) fn clock(self, unix_s: u64) -> Version {
        Version(self.epoch_start() + unix_s.saturating_mul(4096).min(15 << (EPOCH_SHIFT - 4)))
    }

    /// Where a directory that is rebuilt on `node` starts: beyond all that this epoch could reach.
    pub(crate) fn next_epoch(self, node: NodeId) -> Option<Self> {
        let rebuilds = (self.epoch() >> EPOCH_NODE_BITS) + 1;
        let epoch = (rebuilds << EPOCH_NODE_BITS) + u64::from(node.0) % (1 << EPOCH_NODE_BITS);
        let start = epoch.checked_mul(1 << EPOCH_SHIFT)?;
        Some(Self { term: start, index: start })
    }
}
