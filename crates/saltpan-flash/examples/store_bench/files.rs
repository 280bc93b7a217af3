//! The alternative to slabs: a file for each shard, its checksums at its end.
//!
//! It is given every advantage: no capacity check, one shared sync of the directory for all
//! waiting puts, checksums and descriptors kept in memory without bound, deletes in parallel.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use bytes::Bytes;
use parking_lot::Mutex;
use saltpan_runtime::{Disk, File};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Result, Store};

const CHECKED_BYTES: usize = 16 << 10;

#[derive(Clone, Default)]
struct Entry {
    len: usize,
    sums: Bytes,
    file: Option<Arc<dyn File>>,
}

pub struct FileStore {
    disk: Arc<dyn Disk>,
    index: Mutex<BTreeMap<u64, Entry>>,
    created: AtomicU64,
    linked: tokio::sync::Mutex<u64>,
}

fn sums(number: u64, first_block: usize, blocks: &[u8]) -> Bytes {
    let blocks = (first_block as u64..).zip(blocks.chunks(CHECKED_BYTES));
    blocks.flat_map(|(at, block)| xxh3_64_with_seed(block, number ^ at).to_le_bytes()).collect()
}

impl FileStore {
    async fn link(&self) -> Result<()> {
        let ticket = self.created.fetch_add(1, SeqCst) + 1;
        let mut linked = self.linked.lock().await;
        if *linked < ticket {
            let created = self.created.load(SeqCst);
            self.disk.sync().await?;
            *linked = created;
        }
        Ok(())
    }
}

impl Store for FileStore {
    async fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        let names = disk.list().await?;
        let index = names.iter().filter_map(|name| Some((name.parse().ok()?, Entry::default())));
        let index = Mutex::new(index.collect());
        Ok(Self { disk, index, created: 0.into(), linked: 0.into() })
    }

    async fn put(&self, number: u64, shard: Bytes) -> Result<()> {
        let (len, sums) = (shard.len(), sums(number, 0, &shard));
        let file = self.disk.open(&number.to_string()).await?;
        let write = async {
            if len > CHECKED_BYTES {
                file.allocate(0..len.next_multiple_of(4096) as u64 + 4096).await?;
            }
            file.write_at(0, vec![shard, sums.clone()]).await?;
            Ok(file.sync().await?)
        };
        futures::try_join!(write, self.link())?;
        let file = Some(file).filter(|_| len > CHECKED_BYTES);
        self.index.lock().insert(number, Entry { len, sums, file });
        Ok(())
    }

    async fn read(&self, number: u64, bytes: Range<u64>) -> Result<Bytes> {
        let entry = self.index.lock()[&number].clone();
        let file = match entry.file {
            Some(file) => file,
            None => self.disk.open(&number.to_string()).await?,
        };
        let first_block = bytes.start as usize / CHECKED_BYTES;
        let start = first_block * CHECKED_BYTES;
        let end = (bytes.end as usize).next_multiple_of(CHECKED_BYTES).min(entry.len);
        let blocks = file.read_at(start as u64, end - start).await?;
        assert!(entry.sums[first_block * 8..].starts_with(&sums(number, first_block, &blocks)));
        Ok(blocks.slice(bytes.start as usize - start..bytes.end as usize - start))
    }

    async fn delete(&self, number: u64) -> Result<()> {
        self.index.lock().remove(&number);
        Ok(self.disk.remove(&number.to_string()).await?)
    }
}
