//! The few ways in which a call can fail. Each kind says what the caller should do next.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::TxnId;

/// The result of any call into the pool.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. Callers decide by its kind and its reason, and never by its message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Error {
    /// What the caller should do next.
    pub kind: ErrorKind,
    /// The cause, if callers tell it from others of its kind.
    pub reason: Option<Reason>,
    /// The array, group or snapshot that it is about, if callers need that.
    pub name: Option<String>,
    /// What to tell a user.
    pub message: String,
}

/// What a failure means for the caller.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorKind {
    /// No copy of this run of the named array's bytes can be reached. Bring a node back, or overwrite them.
    RangeLost(Range<u64>),
    /// The call could not be served now, and changed nothing. Try again.
    Unavailable,
    /// The commit did not happen and never will. Run the transaction again.
    Refused,
    /// A refusal for want of flash or quota. Delete something, then run the transaction again.
    NoSpace,
    /// Contact was lost after the commit was sent. Ask any node for the outcome.
    OutcomeUnknown(TxnId),
    /// There is no such array, group, snapshot, node or remembered transaction.
    NotFound,
    /// The name is taken.
    AlreadyExists,
    /// The user may not do this.
    PermissionDenied,
    /// Waiting for these locks would never end. Declare all ranges in one transaction.
    Deadlock,
    /// An index lies outside the array: NumPy's `IndexError`.
    BadIndex,
    /// Any other bad argument: NumPy's `ValueError`.
    BadValue,
}

/// A cause of failure that callers tell from others of its kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// A condition of a change did not hold.
    Conflict(Conflict),
    /// The name lies under a hidden group that has been deleted.
    StageGone,
    /// A forced recovery may have lost commits, or a rebuild could not tell whether one was made.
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
    /// A version is only for those who hold it already, and the user does not.
    NotHeld,
    /// A file that bytes were imported from in place is not what was indexed.
    SourceChanged,
    /// Such a file is gone, or one of its chunks is damaged.
    SourceLost,
    /// A node cannot read these chunks where they lie, so their values must be copied.
    NotInPlace,
    /// The program's node runs another release, so waiting for it is of no use. Nodes never send this.
    OtherRelease,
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
            Self::NotHeld => "not_held",
            Self::Forgotten => "forgotten",
            Self::SourceChanged => "source_changed",
            Self::SourceLost => "source_lost",
            Self::NotInPlace => "not_in_place",
            Self::OtherRelease => "other_release",
        }
    }

    /// The kind of the errors that have this cause.
    fn kind(self) -> ErrorKind {
        match self {
            Self::Conflict(_) | Self::StageLost | Self::OtherRows => ErrorKind::Refused,
            Self::StageGone | Self::IsGroup | Self::IsArray | Self::NoBatch | Self::Forgotten => {
                ErrorKind::NotFound
            }
            Self::InDoubt
            | Self::TornListing
            | Self::NoChange
            | Self::TooManyBatches
            | Self::Starting
            | Self::TeamBroken
            | Self::OtherRelease
            | Self::NotKept => ErrorKind::Unavailable,
            Self::Quota | Self::OldVersions => ErrorKind::NoSpace,
            Self::NotHeld => ErrorKind::PermissionDenied,
            Self::TooLarge | Self::NotRepeatable | Self::NotInPlace => ErrorKind::BadValue,
            Self::SourceChanged | Self::SourceLost => ErrorKind::RangeLost(0..0),
        }
    }

    /// The error for it.
    pub fn error(self, message: impl Into<String>) -> Error {
        Error { reason: Some(self), ..Error::new(self.kind(), message) }
    }

    /// Likewise, about something that has a name.
    pub fn error_of(self, name: &str, message: String) -> Error {
        Error { name: Some(name.into()), ..self.error(message) }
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
    /// An error that has no reason and no name.
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self { kind, reason: None, name: None, message: message.into() }
    }

    /// The same failure, for callers that need not know its cause because it has been dealt with.
    pub fn without_reason(self) -> Self {
        Self { reason: None, ..self }
    }

    /// See [`ErrorKind::RangeLost`]. `bytes` counts from the start of the array.
    pub fn range_lost(array: impl Into<String>, bytes: Range<u64>) -> Self {
        let array = array.into();
        let message = format!(
            "bytes {}..{} of array {array:?} are lost: no copy can be reached; bring back a node that held them, or overwrite them",
            bytes.start, bytes.end
        );
        Self { name: Some(array), ..Self::new(ErrorKind::RangeLost(bytes), message) }
    }

    /// See [`ErrorKind::OutcomeUnknown`].
    pub fn outcome_unknown(id: TxnId) -> Self {
        let message = format!(
            "contact was lost after transaction {id} was sent; ask the pool for its outcome"
        );
        Self::new(ErrorKind::OutcomeUnknown(id), message)
    }

    /// See [`ErrorKind::Unavailable`].
    pub fn unavailable(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::Unavailable, message)
    }

    /// See [`ErrorKind::Refused`].
    pub fn refused(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::Refused, message)
    }

    /// See [`ErrorKind::NoSpace`].
    pub fn no_space(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::NoSpace, message)
    }

    /// See [`ErrorKind::NotFound`].
    pub fn not_found(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::NotFound, message)
    }

    /// See [`ErrorKind::AlreadyExists`].
    pub fn already_exists(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::AlreadyExists, message)
    }

    /// See [`ErrorKind::PermissionDenied`].
    pub fn permission_denied(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::PermissionDenied, message)
    }

    /// See [`ErrorKind::Deadlock`].
    pub fn deadlock(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::Deadlock, message)
    }

    /// See [`ErrorKind::BadIndex`].
    pub fn bad_index(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::BadIndex, message)
    }

    /// See [`ErrorKind::BadValue`].
    pub fn bad_value(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::BadValue, message)
    }
}

impl fmt::Display for Error {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A message that comes with a reason is a whole sentence. These others give only the cause.
        let opening = match (&self.kind, self.reason) {
            (ErrorKind::Refused, None) => "the commit was refused: ",
            (ErrorKind::NoSpace, None) => "no space: ",
            (ErrorKind::Deadlock, None) => "deadlock: ",
            _ => "",
        };
        write!(out, "{opening}{}", self.message)
    }
}

impl std::error::Error for Error {}
