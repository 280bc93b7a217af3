//! The directory of format 9, as one of format 10.
//!
//! The old state names every field, so all that is stored as it was passes through. A field that is
//! new needs `#[serde(default)]`, or a value here. One that is gone, renamed or of another type must
//! be dealt with here, or a test fails.

use std::ops::Range;

use anyhow::Result;
use saltpan_directory::Directory;
use saltpan_proto::{Committed, Error, Reason, TxnId};
use serde::Deserialize;

use crate::document::Record;

pub(crate) fn convert(old: &[u8]) -> Result<Directory> {
    let mut directory: Directory = rmp_serde::from_slice(&with_new_fields(old)?)?;
    directory.note_unknown_gifts();
    Ok(directory)
}

pub(crate) fn with_new_fields(old: &[u8]) -> Result<Vec<u8>> {
    let old = Record::parse(old)?;
    let (mut directory, additions) = (old.record("directory")?, old.record("additions")?);
    let add = |to: &mut Record, name| to.set_raw(name, additions.raw(name)?.to_vec());
    add(&mut directory, "uncertain_versions")?;
    directory.edit("arrays", |arrays| {
        ["released", "write_history"].into_iter().try_for_each(|it| add(arrays, it))
    })?;
    directory.edit("outcomes", |outcomes| outcomes.edit_each("logs", convert_answers))?;
    directory.to_bytes()
}

/// An error was an enum.
fn convert_answers(log: &mut Record) -> Result<()> {
    type Chunk<E> = Vec<(u64, Result<Committed, E>)>;
    let convert = |chunk: Chunk<OldError>| -> Chunk<Error> {
        chunk.into_iter().map(|(sequence, it)| (sequence, it.map_err(Error::from))).collect()
    };
    let chunks: Vec<_> = log.get("answers")?;
    log.set("answers", &Vec::from_iter(chunks.into_iter().map(convert)))
}

#[derive(Deserialize)]
enum OldError {
    RangeLost { array: String, bytes: Range<u64> },
    Unavailable(String),
    Refused(String),
    NoSpace(String),
    OutcomeUnknown(TxnId),
    NotFound(String),
    AlreadyExists(String),
    PermissionDenied(String),
    Deadlock(String),
    BadIndex(String),
    BadValue(String),
    Because { reason: Reason, name: Option<String>, message: String },
}

impl From<OldError> for Error {
    fn from(old: OldError) -> Self {
        match old {
            OldError::RangeLost { array, bytes } => Self::range_lost(array, bytes),
            OldError::OutcomeUnknown(id) => Self::outcome_unknown(id),
            OldError::Because { reason, name, message } => Self { name, ..reason.error(message) },
            OldError::Unavailable(message) => Self::unavailable(message),
            OldError::Refused(message) => Self::refused(message),
            OldError::NoSpace(message) => Self::no_space(message),
            OldError::NotFound(message) => Self::not_found(message),
            OldError::AlreadyExists(message) => Self::already_exists(message),
            OldError::PermissionDenied(message) => Self::permission_denied(message),
            OldError::Deadlock(message) => Self::deadlock(message),
            OldError::BadIndex(message) => Self::bad_index(message),
            OldError::BadValue(message) => Self::bad_value(message),
        }
    }
}
