//! What a store's calls and tasks share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use saltpan_runtime::{Disk, File, Host};
use tokio::sync::oneshot;

use crate::catalog::Catalog;
use crate::config::StoreConfig;
use crate::error::StoreError;
use crate::queue::Queue;
use crate::slab::Class;

pub(crate) struct Shared {
    pub host: Host,
    pub disk: Arc<dyn Disk>,
    pub queue: Arc<Queue>,
    pub config: StoreConfig,
    pub catalog: Mutex<Catalog>,
    pub classes: [ClassState; 2],
}

#[derive(Default)]
pub(crate) struct ClassState {
    /// Held while a slab is made, grown, punched or removed.
    pub resizing: tokio::sync::Mutex<()>,
    pub demand: Demand,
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

    pub async fn open(&self, name: &str) -> std::io::Result<Arc<dyn File>> {
        Ok(self.queue.attach(self.disk.open(name).await?))
    }

    pub fn class(&self, class: Class) -> &ClassState {
        &self.classes[class as usize]
    }
}

/// What puts of one class have asked for lately.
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
