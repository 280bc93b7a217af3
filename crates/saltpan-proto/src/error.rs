//! The few ways in which a call can fail. Each kind says what the caller should do next.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::TxnId;

/// The result of any call into the pool.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// No copy of some bytes can be reached. Bring a node back, or overwrite them.
    #[error(
        "bytes {}..{} of array {array:?} are lost: no copy can be reached; bring back a node that held them, or overwrite them",
        bytes.start, bytes.end
    )]
    RangeLost {
        /// The array's name.
        array: String,
        /// The first lost run, in bytes from the start of the array.
        bytes: Range<u64>,
    },
    /// The call could not be served now, and changed nothing. Try again.
    #[error("{0}")]
    Unavailable(String),
    /// The commit did not happen and never will. Run the transaction again.
    #[error("the commit was refused: {0}")]
    Refused(String),
    /// A refusal for want of flash or quota. Delete something, then run the transaction again.
    #[error("no space: {0}")]
    NoSpace(String),
    /// Contact was lost after the commit was sent. Ask any node for the outcome.
    #[error("contact was lost after transaction {0} was sent; ask the pool for its outcome")]
    OutcomeUnknown(TxnId),
    /// There is no such array, snapshot, node or remembered transaction.
    #[error("{0}")]
    NotFound(String),
    /// The name is taken.
    #[error("{0}")]
    AlreadyExists(String),
    /// The user may not do this.
    #[error("{0}")]
    PermissionDenied(String),
    /// Waiting for these locks would never end. Declare all ranges in one transaction.
    #[error("deadlock: {0}")]
    Deadlock(String),
    /// An index lies outside the array: NumPy's `IndexError`.
    #[error("{0}")]
    BadIndex(String),
    /// Any other bad argument: NumPy's `ValueError`.
    #[error("{0}")]
    BadValue(String),
}
