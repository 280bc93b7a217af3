//! The few ways in which a call can fail. Each kind says what the caller should do next.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::proto::TxnId;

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
    /// There is no such array, group, snapshot, node or remembered transaction.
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
    /// One of the kinds above, with a cause that a program may act on. See [`Self::without_reason`].
    #[error("{message}")]
    Because {
        /// The cause.
        reason: Reason,
        /// The array, group or snapshot that it is about, if any.
        name: Option<String>,
        /// What to tell a user.
        message: String,
    },
}

/// A cause of failure that callers tell from others of its kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// A condition of a change did not hold.
    Conflict(Conflict),
    /// The name lies under a hidden group that has been deleted.
    StageGone,
    /// A rebuild of the directory could not tell whether the last change to it was committed.
    InDoubt,
    /// An array was asked for, and the name is a group's.
    IsGroup,
    /// A group was asked for, and the name is an array's.
    IsArray,
    /// The names kept changing while they were listed.
    TornListing,
    /// A wait for a change has timed out.
    NoChange,
    /// A restore would take its owner past their quota.
    Quota,
    /// The user keeps too many old versions to keep another.
    OldVersions,
    /// A revision is more than one message or log entry may be.
    TooLarge,
    /// A part's batch is not open.
    NoBatch,
    /// The user has as many batches as one may.
    TooManyBatches,
    /// A rank or a node of the team is gone, or its ranks disagree.
    TeamBroken,
    /// A restart of the job would make this change twice.
    NotRepeatable,
    /// The pool is starting, and still expects the nodes that hold some of the bytes.
    Starting,
    /// Some of what was built under a hidden name is lost, so it must be built anew.
    StageLost,
    /// The pool no longer knows whether a range has been written since so old a version.
    Forgotten,
    /// What a program had before its node's restart can never be given back.
    NotKept,
    /// An array's length has changed, so an index that depends on it now means other rows.
    OtherRows,
}

/// What has happened to something that a change relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Conflict {
    /// It is gone, though another may have its name.
    Deleted,
    /// It has another name.
    Renamed,
    /// A name that was free has been taken.
    Made,
    /// Its name, attributes or permissions have changed.
    Changed,
    /// Something under a group has been made, deleted or renamed.
    Children,
    /// Something at or under a name has changed in the catalog.
    Tree,
    /// Its bytes have changed.
    Written,
    /// Its length has changed.
    Resized,
    /// It has been truncated.
    Shortened,
    /// The lock that was held on it has been broken or lost.
    Unlocked,
}

impl Reason {
    /// The word by which programs in other languages know it.
    pub fn word(self) -> &'static str {
        match self {
            Self::Conflict(Conflict::Deleted) => "deleted",
            Self::Conflict(Conflict::Renamed) => "renamed",
            Self::Conflict(Conflict::Made) => "made",
            Self::Conflict(Conflict::Changed) => "changed",
            Self::Conflict(Conflict::Children) => "children",
            Self::Conflict(Conflict::Tree) => "tree",
            Self::Conflict(Conflict::Written) => "written",
            Self::Conflict(Conflict::Resized) => "resized",
            Self::Conflict(Conflict::Shortened) => "shortened",
            Self::Conflict(Conflict::Unlocked) => "unlocked",
            Self::StageLost => "stage_lost",
            Self::NotKept => "not_kept",
            Self::StageGone => "stage_gone",
            Self::InDoubt => "in_doubt",
            Self::IsGroup => "is_group",
            Self::IsArray => "is_array",
            Self::TornListing => "torn_listing",
            Self::NoChange => "no_change",
            Self::Quota => "quota",
            Self::OldVersions => "old_versions",
            Self::TooLarge => "too_large",
            Self::NoBatch => "no_batch",
            Self::TooManyBatches => "too_many_batches",
            Self::TeamBroken => "team_broken",
            Self::NotRepeatable => "not_repeatable",
            Self::Starting => "starting",
            Self::OtherRows => "other_rows",
            Self::Forgotten => "forgotten",
        }
    }

    /// The error for it.
    pub fn error(self, message: impl Into<String>) -> Error {
        Error::Because { reason: self, name: None, message: message.into() }
    }

    /// Likewise, about something that has a name.
    pub fn error_of(self, name: &str, message: String) -> Error {
        Error::Because { reason: self, name: Some(name.into()), message }
    }
}

impl Conflict {
    /// The error for a change that relied on `name`.
    pub fn of(self, name: &str) -> Error {
        let what = match self {
            Self::Deleted => "deleted or replaced",
            Self::Children => "given other members",
            Self::Tree => "changed",
            other => Reason::Conflict(other).word(),
        };
        let message =
            format!("{name:?} was {what} meanwhile, so nothing was changed; run it again");
        Reason::Conflict(self).error_of(name, message)
    }
}

impl Error {
    /// Its cause, if that has a type.
    pub fn reason(&self) -> Option<Reason> {
        match self {
            Self::Because { reason, .. } => Some(*reason),
            _ => None,
        }
    }

    /// The error of the same kind that is not [`Self::Because`].
    pub fn without_reason(self) -> Self {
        let Self::Because { reason, message, .. } = self else { return self };
        match reason {
            Reason::Conflict(_) | Reason::StageLost | Reason::OtherRows => Self::Refused(message),
            Reason::StageGone
            | Reason::IsGroup
            | Reason::IsArray
            | Reason::NoBatch
            | Reason::Forgotten => Self::NotFound(message),
            Reason::InDoubt
            | Reason::TornListing
            | Reason::NoChange
            | Reason::TooManyBatches
            | Reason::Starting => Self::Unavailable(message),
            Reason::Quota | Reason::OldVersions => Self::NoSpace(message),
            Reason::TeamBroken | Reason::NotKept => Self::Unavailable(message),
            Reason::TooLarge | Reason::NotRepeatable => Self::BadValue(message),
        }
    }
}
