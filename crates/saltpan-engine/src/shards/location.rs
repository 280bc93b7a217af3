//! Where an extent is, as last heard. Repair moves shards, so this may be out of date; its bytes
//! never are.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::{Extent, ExtentId};

/// How often a reader who has to work round a missing holder asks whether repair has been by.
const REFRESH_EVERY: Duration = Duration::from_secs(2);

pub(crate) struct Location {
    id: ExtentId,
    extent: Mutex<Arc<Extent>>,
    timer: RefreshTimer,
}

/// When to ask next. Unset until a reader first has to work round a holder. One answer is about a
/// whole series, so its extents share a timer.
pub(super) type RefreshTimer = Arc<Mutex<Option<Duration>>>;

impl Location {
    pub fn new(extent: Extent) -> Arc<Self> {
        Self::sharing(extent, RefreshTimer::default())
    }

    pub(super) fn sharing(extent: Extent, timer: RefreshTimer) -> Arc<Self> {
        Arc::new(Self { id: extent.id, extent: Mutex::new(extent.into()), timer })
    }

    pub fn id(&self) -> ExtentId {
        self.id
    }

    pub fn extent(&self) -> Arc<Extent> {
        self.extent.lock().clone()
    }

    /// Takes a descriptor unless it is older.
    pub fn update(&self, extent: Extent) {
        let mut known = self.extent.lock();
        if extent.generation >= known.generation {
            *known = Arc::new(extent);
        }
    }

    /// Whether it is time to ask the directory again. Says so to one caller only.
    pub(super) fn claim_refresh(&self, now: Duration) -> bool {
        let mut refresh_at = self.timer.lock();
        let due = now >= *refresh_at.get_or_insert(now + REFRESH_EVERY);
        if due {
            *refresh_at = Some(now + REFRESH_EVERY);
        }
        due
    }
}
