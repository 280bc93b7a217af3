//! How a call on the store can fail.

use std::io;

/// Why a call on the store failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The shard is not here. Ask another holder.
    #[error("the shard is not on this node")]
    Absent,
    /// The shard failed its checksum, and is in quarantine. Ask another holder.
    #[error("the shard on this node is damaged")]
    Damaged,
    /// There is no room. Reads and deletes still work.
    #[error("this node's flash is full")]
    Full,
    /// The disk failed, or the call made no sense.
    #[error("flash: {0}")]
    Io(String),
}

impl StoreError {
    /// The task that was to answer has been dropped.
    pub(crate) fn stopping() -> Self {
        Self::Io("the node is stopping".into())
    }
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull
            | io::ErrorKind::QuotaExceeded
            | io::ErrorKind::FileTooLarge => Self::Full,
            _ => Self::Io(error.to_string()),
        }
    }
}

pub(crate) type Result<T> = std::result::Result<T, StoreError>;
