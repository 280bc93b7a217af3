//! What all calls to the directory and to other nodes have in common.

use std::time::Duration;

use saltpan_proto::Error;

/// A read that fails kills a program with an open view. So while the holders may yet answer, it
/// outlasts a partition or a restart of the pool.
pub(crate) const KEEP_TRYING_FOR: Duration = Duration::from_secs(60);

/// Transfers up to this size need no credit, and take the urgent lane.
pub(crate) const SMALL_BYTES: u64 = 64 << 10;

/// The error for an answer of the wrong kind, which only a peer of another release could give.
pub(crate) fn unexpected(answer: impl std::fmt::Debug) -> Error {
    Error::Unavailable(format!("unexpected answer from the pool: {:.80}", format!("{answer:?}")))
}
