//! The memory for chunks. A request holds a buffer from before its read until its answer has been sent, so
//! their number also bounds the reads and their threads.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// They get an eighth of the node's memory, within these bounds on their number.
const COUNT: (u64, u64) = (2, 64);

pub(crate) struct Buffers {
    turns: Arc<Semaphore>,
    spare: Arc<Mutex<Vec<Vec<u8>>>>,
}

/// It may still hold an earlier chunk.
pub(crate) struct Buffer {
    bytes: Vec<u8>,
    spare: Arc<Mutex<Vec<Vec<u8>>>>,
    _turn: OwnedSemaphorePermit,
}

impl Buffers {
    pub(crate) fn new(node_bytes: u64, chunk_bytes: u64) -> Self {
        let count = (node_bytes / 8 / chunk_bytes).clamp(COUNT.0, COUNT.1);
        Self { turns: Semaphore::new(count as usize).into(), spare: Arc::default() }
    }

    /// Requests take turns in the order of their arrival.
    pub(crate) async fn take(&self) -> Option<Buffer> {
        let turn = Arc::clone(&self.turns).acquire_owned().await.ok()?;
        let bytes = self.spare.lock().pop().unwrap_or_default();
        Some(Buffer { bytes, spare: Arc::clone(&self.spare), _turn: turn })
    }
}

impl Buffer {
    pub(crate) fn resized(&mut self, len: usize) -> &mut [u8] {
        self.bytes.reserve_exact(len.saturating_sub(self.bytes.len()));
        self.bytes.resize(len, 0);
        &mut self.bytes
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.spare.lock().push(std::mem::take(&mut self.bytes));
    }
}
