//! A small blind write in one log entry: its commit record also takes and frees its lock.
//!
//! Only a program that never shows the open transaction to anyone may ask for this, as in `a[i] = x`.
//! Its begin does not reach the directory. It resolves the range against what the node last heard of
//! the array, and the directory checks that again at the commit.

use std::time::Duration;

use saltpan_proto::directory::{Answer, LockRequest, Query};
use saltpan_proto::{Error, Result, TxnId};
use tokio::time::timeout;

use crate::node::Node;

/// An end call must return in time. After this long, the program waits in an ordinary begin instead.
const MAX_QUEUED: Duration = Duration::from_secs(1);

/// The lock that a commit must take, and the rows of the array against which its range was resolved.
#[derive(Clone)]
pub(super) struct DeferredLock {
    pub request: LockRequest,
    pub rows: u64,
}

/// Waits a little for a lock that the commit found taken.
pub(super) async fn await_grant(node: &Node, txn: TxnId, uid: u32) -> Result<()> {
    let ask =
        || node.control.watch(Query::Granted { txn }, node.pins.newest_known(), 2 * MAX_QUEUED);
    let granted = async {
        let _place = node.waiting.enter(uid).await;
        while ask().await? == Answer::Pending {}
        Ok(())
    };
    let is_held = |_| Error::refused("another transaction holds its lock; run it again");
    timeout(MAX_QUEUED, granted).await.map_err(is_held)?
}
