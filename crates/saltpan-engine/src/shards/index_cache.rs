//! The frame indexes of the extents that this node has lately written or read. An extent never
//! changes, so neither does its index.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::ExtentId;
use tokio::time::timeout;

use super::frame_index::FrameIndex;

/// What an entry takes beside its index.
const ENTRY_BYTES: u64 = 160;
/// How long a reader waits for another's fetch of the same index, before it tries for itself.
const SHARE_FETCH_FOR: Duration = Duration::from_millis(100);

pub(crate) struct IndexCache {
    generation_bytes: u64,
    state: Mutex<Generations>,
}

/// When the recent generation is full, the older one is dropped.
#[derive(Default)]
struct Generations {
    recent: BTreeMap<ExtentId, Entry>,
    older: BTreeMap<ExtentId, Entry>,
    recent_bytes: u64,
}

#[derive(Clone)]
enum Entry {
    Known(FrameIndex),
    /// Locked by the reader who is fetching it.
    Missing(Arc<tokio::sync::Mutex<()>>),
}

impl IndexCache {
    /// An index is a 16,000th of its extent, so this covers 30 to 60 times the node's memory.
    pub fn new(memory_bytes: u64) -> Self {
        Self { generation_bytes: memory_bytes / 256, state: Mutex::default() }
    }

    pub fn insert(&self, id: ExtentId, index: FrameIndex) {
        self.state.lock().insert(id, Entry::Known(index), self.generation_bytes);
    }

    /// The index of an extent. Readers who miss it at the same time share one `fetch`.
    pub async fn get<E>(
        &self,
        id: ExtentId,
        fetch: impl Future<Output = Result<FrameIndex, E>>,
    ) -> Result<FrameIndex, E> {
        let fetching = match self.entry(id) {
            Entry::Known(index) => return Ok(index),
            Entry::Missing(fetching) => fetching,
        };
        let _turn = timeout(SHARE_FETCH_FOR, fetching.lock()).await;
        if let Entry::Known(index) = self.entry(id) {
            return Ok(index);
        }
        fetch.await.inspect(|index| self.insert(id, index.clone()))
    }

    fn entry(&self, id: ExtentId) -> Entry {
        let mut state = self.state.lock();
        if let Some(entry) = state.recent.get(&id) {
            return entry.clone();
        }
        let entry = state.older.remove(&id).unwrap_or_else(|| Entry::Missing(Arc::default()));
        state.insert(id, entry.clone(), self.generation_bytes);
        entry
    }
}

impl Generations {
    fn insert(&mut self, id: ExtentId, entry: Entry, generation_bytes: u64) {
        if self.recent_bytes >= generation_bytes {
            (self.older, self.recent_bytes) = (std::mem::take(&mut self.recent), 0);
        }
        if let Entry::Known(index) = &entry {
            self.recent_bytes += index.size_bytes();
        }
        if self.recent.insert(id, entry).is_none() {
            self.recent_bytes += ENTRY_BYTES;
        }
    }
}
