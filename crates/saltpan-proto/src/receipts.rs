//! Whether the receipts of keys still vouch for an array's rows.
//!
//! A receipt is written to a hidden table by the commit that it stands for (python/saltpan/_keys.py).
//! The directory knows when that was, and what the array has lost since.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{ArrayId, Version};

/// Asks about the receipts in some bytes of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptQuery {
    /// The caller must be able to read it.
    pub table: ArrayId,
    /// Where to look.
    pub bytes: Range<u64>,
    /// The array that they are to vouch for. It may have been deleted, if it is still kept.
    pub array: ArrayId,
    /// The version of that array; the newest if `None`.
    pub at: Option<Version>,
    /// Whether receipts count that are older than the array. A group's table outlives its variables.
    pub counts_older: bool,
}

/// What has become of the rows that a commit wrote. By default all of them are there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The fewest rows that a truncation has kept, of those that may have reached the commit's.
    pub kept_rows: Option<u64>,
    /// If the commit was an append, all of its rows are known to be gone.
    pub is_cut: bool,
    /// The directory no longer knows all that has happened.
    pub is_unknown: bool,
}

impl Standing {
    /// Of a commit of which the array has nothing.
    pub const GONE: Self = Self { kept_rows: Some(0), is_cut: true, is_unknown: false };
    /// Of one of which nothing is known.
    pub const UNKNOWN: Self = Self { kept_rows: None, is_cut: false, is_unknown: true };

    /// What two truncations have left together.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self {
            kept_rows: self.kept_rows.into_iter().chain(other.kept_rows).min(),
            is_cut: self.is_cut || other.is_cut,
            is_unknown: self.is_unknown || other.is_unknown,
        }
    }
}

/// The answer to a [`ReceiptQuery`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptPage {
    /// The written runs, ascending. One that the array never had is [`Standing::GONE`].
    pub runs: Vec<(Range<u64>, Standing)>,
    /// Where to go on, if there are too many for one answer.
    pub next: Option<u64>,
    /// That of the rows with which the array was made.
    pub original_rows: Standing,
    /// The array's newest length.
    pub rows: u64,
}
