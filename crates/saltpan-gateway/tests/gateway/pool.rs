//! A pool in the test's process. Each node's cgroup is a plain directory that the test writes.

use std::fs::{self, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use saltpan_consensus::Control;
use saltpan_engine::{Engine, Unclaimed};
use saltpan_flash::{DirectDisk, ShardStore, StoreConfig};
use saltpan_gateway::{GatewayConfig, SavedSessions};
use saltpan_proto::{NodeId, PoolId, TxnId, User};
use saltpan_runtime::{Host, Metrics};
use tempfile::TempDir;
use tokio::net::UnixListener;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::program::Program;
use crate::wires::{Meddling, Plug, Wires};

pub const MIB: u64 = 1 << 20;
pub const MEMORY_BYTES: u64 = 32 * MIB;
/// What the budget leaves the cache when nothing else is in use.
pub const CACHE_BLOCKS: u64 = 28;
const POOL: PoolId = PoolId(7);

pub struct Pool {
    nodes: Vec<Node>,
    wires: Arc<Wires>,
    runtime: Runtime,
    _dir: TempDir,
}

struct Node {
    dir: PathBuf,
    engine: Engine,
    stop: CancellationToken,
    gateway: JoinHandle<std::io::Result<saltpan_gateway::Parting>>,
}

pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "waited a minute for {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

impl Pool {
    pub fn start(nodes: u32) -> Self {
        Self::with_flash_cache(nodes, 0)
    }

    pub fn with_flash_cache(count: u32, flash_cache_bytes: u64) -> Self {
        // Direct I/O needs a real file system, and /tmp is often in memory.
        let dir = tempfile::tempdir_in("/var/tmp").expect("a directory");
        fs::set_permissions(&dir, Permissions::from_mode(0o755)).expect("it is ours");
        let runtime = Builder::new_multi_thread().worker_threads(4).enable_all().build();
        let (runtime, wires) = (runtime.expect("threads"), Arc::new(Wires::default()));
        let start =
            |id: u32| start_node(id, dir.path().join(id.to_string()), &wires, flash_cache_bytes);
        let nodes: Vec<_> = (0..count).map(|id| runtime.block_on(start(id))).collect();
        nodes.iter().for_each(|node| runtime.block_on(node.engine.ready()));
        let all_met = || nodes.iter().all(|node| node.engine.peers().len() + 1 == nodes.len());
        wait_until("the nodes to meet", all_met);
        Self { nodes, wires, runtime, _dir: dir }
    }

    pub fn socket(&self, node: usize) -> PathBuf {
        self.nodes[node].dir.join("socket")
    }

    pub fn shard_files(&self, node: usize) -> impl Iterator<Item = PathBuf> {
        let files = fs::read_dir(self.nodes[node].dir.join("shards")).expect("a store");
        files.map(|file| file.expect("it is ours").path())
    }

    pub fn connect(&self, node: usize) -> Program {
        Program::connect(&self.socket(node))
    }

    pub fn counter(&self, node: usize, name: &'static str) -> u64 {
        self.nodes[node].engine.host().metrics().counter(name).get()
    }

    /// Sets what the node's cgroup says is in use.
    pub fn set_used_bytes(&self, node: usize, bytes: u64) {
        let usage =
            fs::File::options().write(true).open(self.nodes[node].dir.join("memory.current"));
        usage
            .and_then(|file| file.write_all_at(format!("{bytes:12}").as_bytes(), 0))
            .expect("ours");
    }

    /// Leaves the node's cache no room. No kernel enforces that here, so it holds only once the governor has looked.
    pub fn use_up_memory(&self, node: usize) {
        self.set_used_bytes(node, MEMORY_BYTES);
        wait_until("a measurement", || self.counter(node, "memory_used_bytes") >= MEMORY_BYTES);
    }

    /// How often any node's cache has called another's.
    pub fn cache_calls(&self) -> u64 {
        self.wires.cache_calls.load(Ordering::Relaxed)
    }

    pub fn meddle(&self, meddling: Meddling) {
        *self.wires.meddling.lock() = meddling;
    }

    /// Stops a gateway cleanly, and starts another that has been handed these temporaries of root's.
    pub fn restart_gateway(&mut self, node: usize, spills: &[TxnId]) {
        let Node { dir, engine, stop, gateway } = self.nodes.remove(node);
        stop.cancel();
        let parting = self.runtime.block_on(gateway).expect("it ends").expect("it had started");
        fs::remove_file(dir.join("socket")).expect("it is ours");
        let (root, _entered) =
            (User { uid: 0, gids: vec![0], operator: true, job: None }, self.runtime.enter());
        let spill = |&id| Unclaimed {
            name: (id, 0),
            uid: 0,
            pid: 0,
            txn: engine.spill(&root, MIB).expect("a spill").into(),
        };
        let left = (spills.iter().map(spill).collect(), parting.sessions);
        self.nodes.insert(node, start_gateway(dir, engine, left));
    }

    pub fn stop_gateway(&mut self, node: usize) {
        self.nodes[node].gateway.abort();
        let _ = self.runtime.block_on(&mut self.nodes[node].gateway);
    }
}

async fn start_node(id: u32, dir: PathBuf, wires: &Arc<Wires>, flash_cache_bytes: u64) -> Node {
    let (node, address, metrics) = (NodeId(id), format!("node-{id}"), Metrics::default());
    let host = Host::real(Handle::current(), metrics.clone());
    let network = Arc::new(Plug { wires: wires.clone(), address: address.clone() });
    let disk = |name, metrics| DirectDisk::open(&dir.join(name), metrics).expect("direct I/O");
    // A voter reads its log back on a timer, which must not count as fetching.
    let replica = || disk("replica", Metrics::default());
    fs::create_dir(&dir).expect("a directory");

    let seeds = vec!["node-0".into()];
    let config = saltpan_consensus::Config {
        pool: POOL,
        node,
        address: address.clone(),
        seeds,
        memory_bytes: 256 << 20,
    };
    if id == 0 {
        saltpan_consensus::found(replica(), &config).await.expect("a new pool");
    }
    let control = Control::start(host.clone(), network.clone(), replica(), config).await;
    let control = control.expect("a replica");
    if id == 0 {
        control.resume(Default::default()).await.expect("a new pool starts");
    }
    let store = StoreConfig::new(POOL, 1024 * MIB);
    let store =
        ShardStore::open(host.clone(), disk("shards", metrics), store).await.expect("a store");
    // A busy machine makes disks slow by turns, and reads that go round them would spoil the counts.
    let config = saltpan_engine::Config {
        avoids_slow_nodes: false,
        flash_cache_bytes,
        ..saltpan_engine::Config::new(node, address, MEMORY_BYTES)
    };
    let engine = Engine::start(host, network, control, store, config);
    start_gateway(dir, engine, Default::default())
}

fn start_gateway(dir: PathBuf, engine: Engine, left: (Vec<Unclaimed>, SavedSessions)) -> Node {
    let stop = CancellationToken::new();
    fs::write(dir.join("memory.current"), "0").expect("a file");
    fs::write(dir.join("memory.stat"), "").expect("a file");
    let listener = UnixListener::bind(dir.join("socket")).expect("a socket");
    fs::set_permissions(dir.join("socket"), Permissions::from_mode(0o777)).expect("it is ours");
    let cgroup = Some(dir.clone());
    let config = GatewayConfig {
        owner_secret: [0; 32],
        pool: POOL,
        socket: dir.join("socket"),
        memory_bytes: MEMORY_BYTES,
        owns_process: false,
        cgroup,
        compress: true,
        jobs_file: dir.join("jobs"),
    };
    let serve = saltpan_gateway::serve(
        engine.clone(),
        listener,
        config,
        || left,
        stop.clone().cancelled_owned(),
    );
    Node { gateway: tokio::spawn(serve), dir, engine, stop }
}
