//! The part of a call that runs beside the others, and the ways to cut it short.

use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use saltpan_proto::local::Reply;
use saltpan_proto::{Error, Result};
use tokio_util::sync::CancellationToken;

/// How long the directory is given to answer, however short the timeout of a call.
pub(super) const MIN_TIMEOUT_MS: u64 = 2_000;

pub(super) type Work = BoxFuture<'static, Result<Reply>>;

pub(super) fn until_cancelled(work: Work, cancel: CancellationToken, why: &'static str) -> Work {
    let cancelled = move || Err(Error::unavailable(why));
    async move { cancel.run_until_cancelled(work).await.unwrap_or_else(cancelled) }.boxed()
}

pub(super) fn with_timeout(work: Work, timeout_ms: Option<u64>, what_for: &'static str) -> Work {
    let Some(timeout_ms) = timeout_ms else { return work };
    let timed_out = move |_| {
        Err(Error::unavailable(format!("the call timed out after {timeout_ms} ms {what_for}")))
    };
    let timed = tokio::time::timeout(Duration::from_millis(timeout_ms), work);
    timed.map(move |answer| answer.unwrap_or_else(timed_out)).boxed()
}
