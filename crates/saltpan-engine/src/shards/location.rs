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
    state: Mutex<(Arc<Extent>, Option<Duration>)>,
}

impl Location {
    pub fn new(extent: Extent) -> Arc<Self> {
        Arc::new(Self { id: extent.id, state: Mutex::new((Arc::new(extent), None)) })
    }

    pub fn id(&self) -> ExtentId {
        self.id
    }

    pub fn extent(&self) -> Arc<Extent> {
        self.state.lock().0.clone()
    }

    /// Takes a descriptor unless it is older.
    pub fn update(&self, extent: Extent) {
        let mut state = self.state.lock();
        if extent.generation >= state.0.generation {
            state.0 = Arc::new(extent);
        }
    }

    /// Whether it is time to ask the directory again. Says so to one caller only.
    pub(super) fn claim_refresh(&self, now: Duration) -> bool {
        let mut state = self.state.lock();
        let due = now >= *state.1.get_or_insert(now + REFRESH_EVERY);
        if due {
            state.1 = Some(now + REFRESH_EVERY);
        }
        due
    }
}
