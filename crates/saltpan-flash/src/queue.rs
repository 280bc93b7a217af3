//! The store's way to its disk. Large transfers wait here and not in the device, where small ones
//! would be stuck behind them, and every call is timed from the moment that it leaves the queue.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use saltpan_runtime::{File, Tampering};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::latency::{Latency, Operation};

const MAX_SMALL_BYTES: usize = 256 << 10;
const BULK_READS_AT_ONCE: usize = 4;
const BULK_WRITES_AT_ONCE: usize = 2;

pub struct Queue {
    bulk_reads: Semaphore,
    bulk_writes: Semaphore,
    latency: Mutex<Latency>,
}

impl Queue {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            bulk_reads: Semaphore::new(BULK_READS_AT_ONCE),
            bulk_writes: Semaphore::new(BULK_WRITES_AT_ONCE),
            latency: Mutex::default(),
        })
    }

    /// The same file, with its transfers going through this queue.
    pub fn attach(self: &Arc<Self>, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(QueuedFile { queue: self.clone(), file })
    }

    pub fn latency(&self) -> Duration {
        self.latency.lock().current(Instant::now())
    }

    async fn run<T>(&self, operation: Operation, bytes: usize, call: impl Future<Output = T>) -> T {
        let _turn = match operation {
            Operation::Read if bytes > MAX_SMALL_BYTES => self.bulk_reads.acquire().await.ok(),
            Operation::Write if bytes > MAX_SMALL_BYTES => self.bulk_writes.acquire().await.ok(),
            _ => None,
        };
        let number = self.latency.lock().handle_start(Instant::now());
        let mut timer = Timer { queue: self, number, operation, is_done: false };
        let result = call.await;
        timer.is_done = true;
        result
    }
}

struct Timer<'a> {
    queue: &'a Queue,
    number: u64,
    operation: Operation,
    is_done: bool,
}

impl Drop for Timer<'_> {
    fn drop(&mut self) {
        let mut latency = self.queue.latency.lock();
        latency.handle_end(self.number, self.operation, self.is_done, Instant::now());
    }
}

struct QueuedFile {
    queue: Arc<Queue>,
    file: Arc<dyn File>,
}

#[async_trait]
impl File for QueuedFile {
    async fn read_at(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        self.queue.run(Operation::Read, len, self.file.read_at(offset, len)).await
    }

    async fn write_at(&self, offset: u64, parts: Vec<Bytes>) -> io::Result<()> {
        let len = parts.iter().map(Bytes::len).sum();
        self.queue.run(Operation::Write, len, self.file.write_at(offset, parts)).await
    }

    async fn sync(&self) -> io::Result<()> {
        self.queue.run(Operation::Sync, 0, self.file.sync()).await
    }

    async fn write_and_sync(&self, writes: Vec<(u64, Vec<Bytes>)>) -> io::Result<()> {
        self.queue.run(Operation::Sync, 0, self.file.write_and_sync(writes)).await
    }

    async fn tampering(&self) -> io::Result<Option<Tampering>> {
        self.file.tampering().await
    }

    async fn size(&self) -> io::Result<u64> {
        self.file.size().await
    }

    async fn allocate(&self, bytes: Range<u64>) -> io::Result<()> {
        self.file.allocate(bytes).await
    }

    async fn punch(&self, bytes: Range<u64>) -> io::Result<()> {
        self.file.punch(bytes).await
    }
}
