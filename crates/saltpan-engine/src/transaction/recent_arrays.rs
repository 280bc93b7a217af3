//! What a node last heard of the arrays to which it makes small writes with a [deferred lock](super::deferred_lock).

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::{ArrayId, ArrayInfo, Declared, Intent, Opened, Version};
use tokio::time::Instant;

/// After a longer silence a write takes its lock first. If the directory has stopped meanwhile, it
/// then fails with `Unavailable`, which says more than `OutcomeUnknown`.
const FRESH_FOR: Duration = Duration::from_millis(250);
/// A larger write gains little, and is costly to repeat.
const MAX_BYTES: u64 = 256 << 10;
const MAX_RUNS: u64 = 32;
const MAX_ARRAYS: usize = 1024;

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
            .then_some(Opened { array, selection, shape, last_change: Version(u64::MAX) })
    }
}
