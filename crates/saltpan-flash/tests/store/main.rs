//! The store through its public calls, on simulated and on real disks.
#![allow(clippy::unwrap_used, reason = "helpers of tests")]

mod behaviour;
mod crashes;
mod drives;
mod faults;
mod parts;
mod real;

use bytes::Bytes;
use saltpan_flash::{Durability, ShardStore, StoreConfig, StoreError};
use saltpan_proto::{ExtentId, Incarnation, NodeId, PoolId, ShardKey, ShardName, TxnId};
use saltpan_runtime::fake::{FakeDisk, FakeHost, SeededRng, World};

const CONFIG: StoreConfig = StoreConfig::new(PoolId(7), 1 << 30);

fn key(number: u64) -> ShardKey {
    let name = ShardName { extent: ExtentId(number.into()), data: 1, index: 0 };
    ShardKey {
        name,
        placed_by: TxnId { node: NodeId(1), incarnation: Incarnation(2), sequence: 3 },
    }
}

/// The bytes of shard `number`.
fn contents(number: u64, len: usize) -> Bytes {
    let salt = SeededRng::new(number).bits() | 1;
    let mut bytes = vec![0; len.next_multiple_of(8)];
    for (place, word) in (1u64..).zip(bytes.chunks_exact_mut(8)) {
        word.copy_from_slice(&salt.wrapping_mul(place).to_be_bytes());
    }
    Bytes::from(bytes).slice(..len)
}

async fn put(store: &ShardStore, number: u64, len: usize) -> Result<(), StoreError> {
    store.put(key(number), contents(number, len), Durability::Synced).await
}

/// Reads a whole shard, and panics on a wrong byte.
async fn check(store: &ShardStore, number: u64, len: usize) -> Result<(), StoreError> {
    let read = store.read(key(number).name, 0..len as u64).await?;
    assert!(read == contents(number, len), "shard {number} has wrong bytes");
    Ok(())
}

const MIB: usize = 1 << 20;

fn on_rig(test: impl AsyncFnOnce(Rig)) {
    World::run(1, async |world| test(Rig::new(world, CONFIG).await).await);
}

/// A store on a simulated disk.
struct Rig {
    world: World,
    disk: FakeDisk,
    host: FakeHost,
    config: StoreConfig,
    store: ShardStore,
}

impl Rig {
    async fn new(world: World, config: StoreConfig) -> Self {
        let (disk, host) = (FakeDisk::new(&world), world.boot());
        let store = ShardStore::open(host.host(), disk.mount(&host), config).await.unwrap();
        Self { world, disk, host, config, store }
    }

    /// Kills the process, does `meanwhile` to its disk, and opens the store again.
    async fn restart(&mut self, meanwhile: impl FnOnce(&FakeDisk)) {
        self.host.kill();
        meanwhile(&self.disk);
        self.host = self.world.boot();
        let opening = ShardStore::open(self.host.host(), self.disk.mount(&self.host), self.config);
        self.store = self.host.run(opening).await.unwrap().unwrap();
    }
}
