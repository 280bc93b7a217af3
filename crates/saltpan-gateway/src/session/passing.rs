//! The named snapshots that a program makes only to pin a version. They go with its connection.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use saltpan_engine::Engine;
use saltpan_proto::{CatalogChange, PASSING_PREFIX, User};

/// These bound what a connection costs. Whatever is not noted is cleared by its user's next one.
const MOST_NAMES: usize = 32;
const MOST_NAME_BYTES: usize = 64;

#[derive(Default)]
pub(super) struct PassingSnapshots(Mutex<BTreeSet<String>>);

impl PassingSnapshots {
    /// Call it before a change is sent. Returns the name to [`Self::forget`] once that is answered.
    pub fn note(&self, change: &CatalogChange) -> Option<String> {
        let mut names = self.0.lock();
        match change {
            CatalogChange::CreateSnapshot { name, .. } => {
                let has_room = names.len() < MOST_NAMES && name.len() <= MOST_NAME_BYTES;
                names.extend((has_room && name.starts_with(PASSING_PREFIX)).then(|| name.clone()));
                None
            }
            CatalogChange::DeleteSnapshot { name, .. } => names.get(name).cloned(),
            _ => None,
        }
    }

    pub fn forget(&self, name: &str) {
        self.0.lock().remove(name);
    }

    pub fn take(&self) -> Self {
        Self(std::mem::take(&mut *self.0.lock()).into())
    }

    pub async fn delete(self, engine: &Engine, user: &User) {
        for name in self.0.into_inner() {
            let change = CatalogChange::DeleteSnapshot { name, unchanged_since: None };
            if let Err(error) = engine.catalog(user, change).await {
                tracing::debug!(%error, "cannot delete an ended program's passing snapshot");
            }
        }
    }
}
