//! What a rank knows of its open step.

use saltpan_proto::TxnId;

/// A step that has begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    /// Its place in its loop, from 0.
    pub number: u64,
    /// Its transactions are parts of this batch.
    pub batch: TxnId,
    /// Whether its end is a commit. A later one, or a [`finish`](crate::Team::finish), saves it otherwise.
    pub saves: bool,
}
