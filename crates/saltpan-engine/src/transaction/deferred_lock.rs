//! A small blind write in one log entry: its commit record also takes and frees its lock.
//!
//! Only a program that never shows the open transaction to anyone may ask for this, as in `a[i] = x`.
//! Its begin does not reach the directory. It resolves the range against what the node last heard of
//! the array, and the directory checks that again at the commit.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::directory::{Answer, LockRequest, Query};
use saltpan_proto::{ArrayId, ArrayInfo, Declared, Error, Intent, Opened, Result, TxnId};
use tokio::time::{Instant, timeout};

use crate::node::Node;

/// After a longer silence a write takes its lock first. If the directory has stopped meanwhile, it
/// then fails with `Unavailable`, which says more than `OutcomeUnknown`.
const FRESH_FOR: Duration = Duration::from_millis(250);
/// A larger write gains little, and is costly to repeat.
const MAX_BYTES: u64 = 256 << 10;
const MAX_RUNS: u64 = 32;
const MAX_ARRAYS: usize = 1024;
/// An end call must return in time. After this long, the program waits in an ordinary begin instead.
const MAX_QUEUED: Duration = Duration::from_secs(1);

/// The lock that a commit must take, and the rows of the array against which its range was resolved.
#[derive(Clone)]
pub(super) struct DeferredLock {
    pub request: LockRequest,
    pub rows: u64,
}

/// The arrays to which this node has lately made such writes.
#[derive(Default)]
pub(crate) struct RecentArrays(Mutex<BTreeMap<ArrayId, Recent>>);

struct Recent {
    array: ArrayInfo,
    heard_at: Instant,
    /// Each append would refuse the writes under way, so these take their locks first.
    has_grown: bool,
}

impl RecentArrays {
    /// Notes what the directory has just said or confirmed.
    pub(super) fn note(&self, array: &ArrayInfo) {
        let (mut arrays, heard_at) = (self.0.lock(), Instant::now());
        if let Some(known) = arrays.get_mut(&array.id) {
            known.has_grown |= known.array.spec.shape != array.spec.shape;
            known.heard_at = heard_at;
            return;
        }
        if arrays.len() == MAX_ARRAYS {
            arrays.pop_first();
        }
        arrays.insert(array.id, Recent { array: array.clone(), heard_at, has_grown: false });
    }

    /// The range, if it is one small write whose lock can be deferred.
    pub(super) fn open(&self, ranges: &[Declared]) -> Option<Opened> {
        let [Declared { array, intent: Intent::Write(index) }] = ranges else { return None };
        let is_usable = |known: &&Recent| !known.has_grown && known.heard_at.elapsed() < FRESH_FOR;
        let array = self.0.lock().get(array).filter(is_usable)?.array.clone();
        let (selection, shape) = index.resolve(&array.spec.shape, array.spec.item_bytes).ok()?;
        ((1..=MAX_BYTES).contains(&selection.len()) && selection.run_count() <= MAX_RUNS)
            .then_some(Opened { array, selection, shape })
    }
}

/// Waits a little for a lock that the commit found taken.
pub(super) async fn await_grant(node: &Node, txn: TxnId, uid: u32) -> Result<()> {
    let _place = node.waiting.enter(uid)?;
    let ask =
        || node.control.watch(Query::Granted { txn }, node.pins.newest_known(), 2 * MAX_QUEUED);
    let granted = async {
        while ask().await? == Answer::Pending {}
        Ok(())
    };
    let is_held = |_| Error::Refused("another transaction holds its lock; run it again".into());
    timeout(MAX_QUEUED, granted).await.map_err(is_held)?
}
