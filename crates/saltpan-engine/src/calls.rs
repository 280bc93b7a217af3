//! What all calls to the directory and to other nodes have in common.

use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBackoff, ExponentialBuilder};
use saltpan_proto::Error;

/// A read that fails kills a program with an open view. So while the holders may yet answer, it
/// outlasts a partition or a restart of the pool.
pub(crate) const KEEP_TRYING_FOR: Duration = Duration::from_secs(60);

/// Transfers up to this size need no credit, and take the urgent lane.
pub(crate) const SMALL_BYTES: u64 = 64 << 10;

/// The pauses between attempts at something that fails at once. They stay short, because most causes
/// end with a failover, and callers have deadlines.
pub(crate) struct Backoff(ExponentialBackoff);

impl Backoff {
    pub fn new() -> Self {
        let pauses = ExponentialBuilder::new().without_max_times();
        let (first, last) = (Duration::from_millis(25), Duration::from_millis(200));
        Self(pauses.with_min_delay(first).with_max_delay(last).build())
    }

    pub async fn wait(&mut self) {
        tokio::time::sleep(self.0.next().unwrap_or_default()).await;
    }
}

/// The error for an answer of the wrong kind, which only a peer of another release could give.
pub(crate) fn unexpected(answer: impl std::fmt::Debug) -> Error {
    Error::unavailable(format!("unexpected answer from the pool: {:.80}", format!("{answer:?}")))
}

/// Takes an answer apart, or fails if it is of another kind.
macro_rules! unpack {
    ($answer:expr, $kind:pat $(if $guard:expr)? => $value:expr) => {
        match $answer {
            $kind $(if $guard)? => Ok($value),
            other => Err($crate::calls::unexpected(other)),
        }
    };
}
pub(crate) use unpack;

/// Why bytes that a transaction had pinned cannot be read.
pub(crate) const COLLECTED: &str =
    "its version is gone, because this node was out of touch with the pool for too long";
