//! Shards that repair is sending here in parts, since one of them is too large to have in memory.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_flash::PartialPut;
use saltpan_proto::ShardKey;

/// By then its sender has given up, or died.
const NEXT_PART_WITHIN: Duration = Duration::from_secs(20);

/// Each with when its last part was written. Each has its room on flash, which bounds them.
#[derive(Default)]
pub(crate) struct PartialPuts(Mutex<BTreeMap<ShardKey, (PartialPut, Duration)>>);

impl PartialPuts {
    pub fn take(&self, key: ShardKey) -> Option<PartialPut> {
        self.0.lock().remove(&key).map(|(put, _)| put)
    }

    pub fn keep(&self, key: ShardKey, put: PartialPut, now: Duration) {
        self.0.lock().insert(key, (put, now));
    }

    /// Frees those whose next part is overdue.
    pub fn expire(&self, now: Duration) {
        self.0.lock().retain(|_, (_, last)| now < *last + NEXT_PART_WITHIN);
    }
}
