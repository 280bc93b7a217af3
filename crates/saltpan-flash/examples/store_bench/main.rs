//! Measures the store beside the bare disk, in the campaign's pattern, with tiny shards, and alone.
//!
//! `cargo run --release -p saltpan-flash --example store_bench -- DIR WORKLOAD...` needs 4 GB in DIR.
//! A workload is `sweeps`, `tiny` or `alone`, or one of these after `bare-`.

mod bare;
mod workloads;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use saltpan_flash::{Durability, ShardStore, StoreConfig};
use saltpan_proto::{ExtentId, Incarnation, NodeId, PoolId, ShardKey, ShardName, TxnId};
use saltpan_runtime::{Disk, Host, Metrics};

use crate::bare::BareFile;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// What is measured. Puts are synced.
trait Store: Sized {
    async fn open(disk: Arc<dyn Disk>) -> Result<Self>;
    async fn put(&self, number: u64, shard: Bytes) -> Result<()>;
    async fn read(&self, number: u64, bytes: Range<u64>) -> Result<Bytes>;
    async fn delete(&self, number: u64) -> Result<()>;
}

fn key(number: u64) -> ShardKey {
    let extent =
        ExtentId(u128::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835));
    let placed_by = TxnId { node: NodeId(0), incarnation: Incarnation(1), sequence: number };
    ShardKey { name: ShardName { extent, data: 1, index: 0 }, placed_by }
}

impl Store for ShardStore {
    async fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        let host = Host::real(tokio::runtime::Handle::current(), Metrics::default());
        Ok(Self::open(host, disk, StoreConfig::new(PoolId(1), 1 << 40).for_memory(14 << 30))
            .await?)
    }

    async fn put(&self, number: u64, shard: Bytes) -> Result<()> {
        Ok(self.put(key(number), shard, Durability::Synced).await?)
    }

    async fn read(&self, number: u64, bytes: Range<u64>) -> Result<Bytes> {
        Ok(self.read(key(number).name, bytes).await?)
    }

    async fn delete(&self, number: u64) -> Result<()> {
        self.delete(key(number));
        Ok(())
    }
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let usage = "usage: store_bench DIR WORKLOAD...";
    let parent = &PathBuf::from(arguments.next().ok_or(usage)?);
    for workload in arguments {
        match workload.as_str() {
            "sweeps" => workloads::sweeps::<ShardStore>("slabs", parent)?,
            "tiny" => workloads::tiny::<ShardStore>("slabs", parent)?,
            "alone" => workloads::alone::<ShardStore>("slabs", parent, 32)?,
            "bare-sweeps" => workloads::sweeps::<BareFile>("bare", parent)?,
            "bare-tiny" => workloads::tiny::<BareFile>("bare", parent)?,
            "bare-alone" => [1, 2, 4, 16]
                .into_iter()
                .try_for_each(|at_once| workloads::alone::<BareFile>("bare", parent, at_once))?,
            _ => return Err(usage.into()),
        }
    }
    Ok(())
}
