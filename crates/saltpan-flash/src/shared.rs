//! What a store's calls and tasks share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use saltpan_runtime::{Counter, Disk, File, Host};
use tokio::sync::oneshot;

use crate::catalog::Catalog;
use crate::config::StoreConfig;
use crate::drives::DriveId;
use crate::error::StoreError;
use crate::queue::Queue;
use crate::slab::SlabSet;

pub(crate) struct Shared {
    pub host: Host,
    pub drives: Vec<Drive>,
    pub config: StoreConfig,
    pub catalog: Mutex<Catalog>,
    pub is_avoided: AtomicBool,
}

pub(crate) struct Drive {
    pub name: String,
    pub disk: Arc<dyn Disk>,
    pub queue: Arc<Queue>,
    pub reserved_bytes: Counter,
    /// By class.
    pub sets: [SetState; 2],
}

impl Drive {
    pub async fn open(&self, name: &str) -> std::io::Result<Arc<dyn File>> {
        Ok(self.queue.attach(self.queue.watch(self.disk.open(name)).await?))
    }
}

#[derive(Default)]
pub(crate) struct SetState {
    /// Held while a slab is made, grown, punched or removed.
    pub resizing: tokio::sync::Mutex<()>,
    pub demand: Demand,
    /// Each put that is under way holds a clone.
    pub puts: Arc<()>,
}

impl Shared {
    /// A write cannot be called back, so a put must reach its end whatever its caller does.
    pub async fn run_to_end<T: Send + 'static>(
        &self,
        put: impl Future<Output = Result<T, StoreError>> + Send + 'static,
    ) -> Result<T, StoreError> {
        let (done, result) = oneshot::channel();
        self.host.spawn(async move { drop(done.send(put.await)) });
        result.await.unwrap_or_else(|_| Err(StoreError::stopping()))
    }

    pub fn drive(&self, drive: DriveId) -> &Drive {
        &self.drives[usize::from(drive)]
    }

    pub fn drive_ids(&self) -> std::ops::Range<DriveId> {
        0..self.drives.len() as DriveId
    }

    pub fn set(&self, set: SlabSet) -> &SetState {
        &self.drive(set.drive).sets[set.class as usize]
    }

    /// Has the drive probed, if this error may be its fault.
    pub fn note_error(&self, drive: DriveId, error: &StoreError) {
        if matches!(error, StoreError::Io(_)) {
            self.catalog.lock().drives.handle_error(drive, self.host.now());
        }
    }
}

/// What puts to one set of slabs have asked for lately.
#[derive(Default)]
pub(crate) struct Demand {
    pub has_put: AtomicBool,
    pub least_warm_pages: AtomicU64,
}

impl Demand {
    pub fn note_put(&self, warm_pages_left: u64) {
        self.has_put.store(true, Relaxed);
        self.least_warm_pages.fetch_min(warm_pages_left, Relaxed);
    }
}
