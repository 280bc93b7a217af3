//! A transaction reads back what it has sent to other nodes, and that the directory does not list.
#![allow(clippy::unwrap_used, reason = "helpers of tests")]

use std::time::Duration;

use saltpan_consensus::Control;
use saltpan_engine::{BeginRequest, Config, Engine, Transaction, Urgency};
use saltpan_flash::{ShardStore, StoreConfig};
use saltpan_proto::directory::LockOwner;
use saltpan_proto::{
    ArraySpec, CatalogChange, Declared, Error, Index, Intent, NodeId, PoolId, Result, User,
};
use saltpan_runtime::fake::{FakeDisk, FakeHost, FakeNetwork, World};
use tokio::time::{Instant, sleep};

const POOL: PoolId = PoolId(1);
const NODES: usize = 5;
/// One coded extent, of which the writer holds too little to read it alone.
const BYTES: usize = 900 << 10;

struct Pool {
    world: World,
    network: FakeNetwork,
    disks: Vec<FakeDisk>,
}

struct Node {
    host: FakeHost,
    engine: Engine,
    store: ShardStore,
}

fn address(number: usize) -> String {
    format!("node-{number}:1")
}

fn seat(number: usize) -> saltpan_consensus::Config {
    let seeds = (0..NODES).filter(|&other| other != number).map(address).collect();
    let (node, address) = (NodeId(number as u32), address(number));
    saltpan_consensus::Config { pool: POOL, node, address, seeds }
}

impl Pool {
    async fn found(world: World) -> (Self, Vec<Node>) {
        let disks: Vec<_> = (0..NODES).map(|_| FakeDisk::new(&world)).collect();
        saltpan_consensus::found(disks[0].mount(&world.boot()), &seat(0)).await.unwrap();
        let pool = Self { network: FakeNetwork::new(&world), world, disks };
        let nodes = futures::future::join_all((0..NODES).map(|number| pool.start(number))).await;
        sleep(Duration::from_secs(20)).await;
        (pool, nodes)
    }

    async fn start(&self, number: usize) -> Node {
        let (host, seat) = (self.world.boot(), seat(number));
        let network = self.network.attach(&host, &seat.address);
        let disk = self.disks[number].mount(&host);
        let flash = StoreConfig::new(POOL, 1 << 30);
        let store = ShardStore::open(host.host(), disk.clone(), flash).await.unwrap();
        let config = Config::new(seat.node, seat.address.clone(), 256 << 20);
        let control = Control::start(host.host(), network.clone(), disk, seat).await.unwrap();
        let config = Config { compress: false, ..config };
        let engine = Engine::start(host.host(), network, control, store.clone(), config);
        Node { host, engine, store }
    }
}

fn contents() -> Vec<u8> {
    (0..BYTES).map(|at| (at % 251) as u8).collect()
}

/// An open transaction whose bytes have all left its node's memory.
async fn write(engine: &Engine) -> Transaction {
    let user = User { uid: 0, gids: vec![0], operator: true };
    let spec = ArraySpec {
        name: "field".into(),
        shape: vec![BYTES as u64],
        dtype: "|u1".into(),
        item_bytes: 1,
        scratch: false,
        attrs: String::new(),
        fill: Default::default(),
    };
    engine.catalog(&user, CatalogChange::Create { spec, mode: 0o600 }).await.unwrap();
    let array = engine.array("field").await.unwrap().id;
    let ranges = vec![Declared { array, intent: Intent::Write(Index::default()) }];
    let owner = LockOwner { pid: 1, thread: 1 };
    let txn =
        engine.begin(BeginRequest { user, owner, ranges, at: None, batch: None }).await.unwrap();
    txn.write(0, &[(0, &contents())]).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    txn
}

async fn read(txn: &Transaction) -> Result<Vec<u8>> {
    let (plan, mut out) = (txn.plan(0, 0..BYTES as u64).await?, vec![0; BYTES]);
    txn.read(&plan, &mut out, Urgency::Demand).await.map(|()| out)
}

#[test]
fn a_read_of_own_writes_outlasts_a_restart_of_every_other_node() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let (pool, nodes) = Pool::found(world).await;
            let txn = write(&nodes[0].engine).await;
            nodes[1..].iter().for_each(|node| node.host.kill());
            let restart = async {
                sleep(Duration::from_secs(1)).await;
                futures::future::join_all((1..NODES).map(|number| pool.start(number))).await
            };
            let (read, _restarted) = futures::join!(read(&txn), restart);
            assert_eq!(read.map(|bytes| bytes == contents()), Ok(true), "seed {seed}");
        });
    }
}

#[test]
fn a_read_of_own_writes_that_their_holders_have_dropped_fails_at_once() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world).await;
        let txn = write(&nodes[0].engine).await;
        for node in &nodes {
            for key in node.store.keys() {
                node.store.delete(key);
            }
        }
        let started = Instant::now();
        assert!(matches!(read(&txn).await, Err(Error::Unavailable(_))));
        assert!(started.elapsed() < Duration::from_secs(1));
    });
}
