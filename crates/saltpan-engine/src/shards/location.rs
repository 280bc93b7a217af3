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
    state: Mutex<State>,
}

struct State {
    extent: Arc<Extent>,
    /// Unset until a reader first has to work round a holder.
    refresh_at: Option<Duration>,
}

impl Location {
    pub fn new(extent: Extent) -> Arc<Self> {
        let state = State { extent: Arc::new(extent), refresh_at: None };
        Arc::new(Self { id: state.extent.id, state: Mutex::new(state) })
    }

    pub fn id(&self) -> ExtentId {
        self.id
    }

    pub fn extent(&self) -> Arc<Extent> {
        self.state.lock().extent.clone()
    }

    /// Takes a descriptor unless it is older.
    pub fn update(&self, extent: Extent) {
        let mut state = self.state.lock();
        if extent.generation >= state.extent.generation {
            state.extent = Arc::new(extent);
        }
    }

    /// Whether it is time to ask the directory again. Says so to one caller only.
    pub(super) fn claim_refresh(&self, now: Duration) -> bool {
        let mut state = self.state.lock();
        let due = now >= *state.refresh_at.get_or_insert(now + REFRESH_EVERY);
        if due {
            state.refresh_at = Some(now + REFRESH_EVERY);
        }
        due
    }
}
