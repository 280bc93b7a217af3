//! Who has changed an array: what `saltpan log` shows.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Version;

/// The most commits that the directory remembers of one array.
pub const MAX_LOGGED_COMMITS: usize = 100;
/// The most arrays in one question about histories.
pub const MAX_HISTORIES: usize = 32;

/// How a commit has changed an array.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CommitKind {
    /// It replaced bytes, and may have appended others.
    Write,
    /// It only added rows.
    Append,
    /// It removed rows.
    Truncate,
    /// It gave the array another's bytes, as a restore does.
    Copy,
}

impl CommitKind {
    /// That of a commit which does both. A copy may have to write some of its bytes.
    #[must_use]
    pub fn with(self, other: Self) -> Self {
        if [self, other].contains(&Self::Copy) { Self::Copy } else { self.min(other) }
    }
}

/// What one version did to one array. A step or a batch is one of these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedCommit {
    /// The first version that has it.
    pub version: Version,
    /// By the leader's clock, in seconds since 1970.
    pub time: u64,
    /// The user who committed it.
    pub uid: u32,
    /// See [`User::job`](crate::User::job). For a batch it is that of the program which opened it.
    pub job: Option<Arc<str>>,
    /// The array bytes that it wrote, added or removed.
    pub bytes: u64,
    /// Which of those it did.
    pub kind: CommitKind,
}

/// An array's latest commits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// All that came after `forgotten`, newest first.
    pub commits: Vec<LoggedCommit>,
    /// The last commit that has been dropped, or 0.
    pub forgotten: Version,
}
