//! Changes that a rebuild of the directory found logged, with no record of whether they were committed.

use serde::{Deserialize, Serialize};

use crate::proto::TxnId;

/// Transactions that changed the same names, and so are kept or undone together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    /// The number by which it is settled.
    pub id: u64,
    /// The user who may settle it, besides operators. None if it concerns several users, or a quota.
    pub owner: Option<u32>,
    /// The arrays and groups that cannot be used meanwhile, with all that is under them.
    pub names: Vec<String>,
    /// What else the transactions did, such as deleting a snapshot, in words.
    pub others: Vec<String>,
    /// The transactions, in the order in which they were logged.
    pub transactions: Vec<TxnId>,
    /// The snapshot of what undoing brings back. None if those names were free.
    pub before: Option<String>,
    /// The snapshot of what keeping shows. None if those names are free now.
    pub after: Option<String>,
}
