//! The simulated machines, and starting and stopping the nodes on them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use saltpan_consensus::Control;
use saltpan_engine::Engine;
use saltpan_flash::{ShardStore, StoreConfig};
use saltpan_proto::recovery::Resume;
use saltpan_proto::{
    ArrayId, ArraySpec, CatalogChange, Error, NodeId, PoolId, TxnId, User, VOTERS,
};
use saltpan_runtime::fake::{
    Conditions, FakeArchives, FakeDisk, FakeHost, FakeNetwork, SeededRng, World,
};
use saltpan_runtime::{Host, Platform};
use tokio::sync::watch;
use tracing::{Instrument, Span};

use crate::history::{Disturbance, Excuse, History, Moment};
use crate::scenario::Scenario;

const POOL: PoolId = PoolId(0x5a17);
pub const SCRUB_REST: Duration = Duration::from_secs(5);
/// The nodes' counters that show which of their paths a run took.
const COUNTERS: [&str; 28] = [
    "archive_chunks_read",
    "archived_bytes",
    "staged_read_bytes",
    "stores_deleted",
    "begin_batches_for_followers",
    "begins_shared",
    "hulls_given_up",
    "command_groups",
    "commits_joint",
    "locks_joint",
    "commits_topped_up",
    "commits_unpacked",
    "packs_placed",
    "compacted_bytes",
    "damaged_shards",
    "degraded_read_bytes",
    "flash_files_lost",
    "flash_read_errors",
    "shard_cache_read_bytes",
    "laggards_replaced",
    "leases_lost",
    "forwarded_bytes",
    "remade_bytes",
    "repaired_bytes",
    "slow_peers_found",
    "topped_up_bytes",
    "unsaved_evicted_bytes",
    "unsaved_fetched_bytes",
];

/// What runs on a node once it has started.
pub type Programs = fn(Arc<Cluster>, Node) -> BoxFuture<'static, ()>;

pub struct Cluster {
    pub world: World,
    pub scenario: Scenario,
    pub network: FakeNetwork,
    pub disks: Vec<FakeDisk>,
    pub archives: Option<Arc<FakeArchives>>,
    /// The failure domain in which each node starts.
    pub domains: Mutex<Vec<usize>>,
    processes: Mutex<Vec<Option<Process>>>,
    programs: Programs,
    /// Nodes whose disks were damaged while they were stopped.
    pub unscrubbed: Mutex<BTreeSet<usize>>,
    /// How often each node has been started.
    pub starts: Mutex<Vec<u64>>,
    /// Nodes that have ever had a clone.
    pub cloned: Mutex<BTreeSet<usize>>,
    history: Mutex<History>,
    /// In the order of `Array::ALL`. Programs start once it is set.
    pub arrays: watch::Sender<Option<Vec<ArrayId>>>,
    /// The transaction that last began its end call.
    pub committing: watch::Sender<Option<TxnId>>,
    pub is_winding_down: AtomicBool,
    /// An operator has given some node up, or two of only five have come back wrong from a power cut. So
    /// the user expects to be stopped, and accepts that at once.
    pub accepts_recoveries: AtomicBool,
    /// The founder has yet to start, and to be told that it may.
    is_new: AtomicBool,
}

struct Process {
    host: FakeHost,
    /// Absent while it starts.
    node: Option<Node>,
}

/// A node that is running.
#[derive(Clone)]
pub struct Node {
    pub number: usize,
    pub host: FakeHost,
    pub engine: Engine,
    pub control: Control,
    pub store: ShardStore,
}

pub fn address(node: usize) -> String {
    format!("node-{node}:1")
}

pub fn clone_address(node: usize) -> String {
    format!("clone-{node}:1")
}

pub fn operator() -> User {
    User { uid: 0, gids: vec![0], operator: true, job: None }
}

impl Cluster {
    pub fn new(world: &World, scenario: Scenario, programs: Programs) -> Arc<Self> {
        let disks: Vec<_> = (0..scenario.nodes).map(|_| FakeDisk::new(world)).collect();
        disks.iter().for_each(|disk| disk.set_latency_ms(scenario.disk_latency_ms.clone()));
        let cluster = Self {
            world: world.clone(),
            network: FakeNetwork::new(world),
            processes: Mutex::new(disks.iter().map(|_| None).collect()),
            domains: Mutex::new((0..scenario.nodes).map(|it| it % scenario.domains).collect()),
            starts: Mutex::new(vec![0; scenario.nodes]),
            programs,
            disks,
            archives: (scenario.has_archives)
                .then(|| FakeArchives::new(world.rng(), &crate::scenario::ARCHIVES).into()),
            history: Mutex::new(History { nodes: scenario.nodes, ..History::default() }),
            scenario,
            unscrubbed: Mutex::default(),
            cloned: Mutex::default(),
            arrays: watch::Sender::new(None),
            committing: watch::Sender::new(None),
            is_winding_down: false.into(),
            accepts_recoveries: false.into(),
            is_new: true.into(),
        };
        cluster.network.set_conditions(cluster.usual_conditions());
        Arc::new(cluster)
    }

    pub fn usual_conditions(&self) -> Conditions {
        Conditions { delay_ms: self.scenario.network_delay_ms.clone(), ..Conditions::default() }
    }

    pub fn numbers(&self) -> std::ops::Range<usize> {
        0..self.scenario.nodes
    }

    /// For each node, the failure domain that counts for it. With under three, that is the node itself.
    pub fn effective_domains(&self) -> Vec<usize> {
        let domains = self.domains.lock().clone();
        if BTreeSet::from_iter(&domains).len() >= 3 { domains } else { self.numbers().collect() }
    }

    pub async fn found(&self) {
        let disk = self.disks[0].mount(&self.world.boot());
        saltpan_consensus::found(disk, &self.consensus_config(0)).await.expect("the disk is empty");
    }

    /// Starts a node, with its programs, unless it is running.
    pub fn start(self: &Arc<Self>, number: usize) {
        let mut processes = self.processes.lock();
        if processes[number].is_none() {
            tracing::info!(target: "sim", "node {number} starts");
            self.starts.lock()[number] += 1;
            let host = self.world.boot();
            processes[number] = Some(Process { host: host.clone(), node: None });
            let span = tracing::error_span!(parent: None, "node", number);
            let traced =
                Host::new(Arc::new(Traced(host.clone(), span)), host.host().metrics().clone());
            traced.clone().spawn(self.clone().boot(number, host, traced));
        }
    }

    /// Starts a second process with a node's id, on a copy of its disk and at another address. It
    /// runs no programs, and is dead once it has given way.
    pub fn start_clone(self: &Arc<Self>, number: usize) -> FakeHost {
        tracing::info!(target: "sim", "a clone of node {number} starts");
        self.cloned.lock().insert(number);
        let (cluster, fake, disk) = (self.clone(), self.world.boot(), FakeDisk::new(&self.world));
        disk.roll_back(&self.disks[number].copy());
        let clone = fake.clone();
        fake.host().spawn(async move {
            let address = clone_address(number);
            let node = cluster.assemble(number, &fake, fake.host(), &disk, address).await;
            node.control.duplicate().await;
            tracing::info!(target: "sim", "the clone of node {number} gives way");
            fake.kill();
        });
        clone
    }

    async fn boot(self: Arc<Self>, number: usize, fake: FakeHost, host: Host) {
        let node = self.assemble(number, &fake, host, &self.disks[number], address(number)).await;
        if number == 0 && self.is_new.swap(false, Relaxed) {
            let founder = node.control.clone();
            fake.host().spawn(async move { drop(founder.resume(Resume::default()).await) });
        }
        if self.scenario.nodes < VOTERS {
            // As `saltpan up` does whenever it starts a node. So small a pool waits for this word.
            let word = Resume::with_all_of(self.numbers().map(|it| NodeId(it as u32)));
            let control = node.control.clone();
            fake.host().spawn(async move { while control.resume(word.clone()).await.is_err() {} });
        }
        if let Some(process) = &mut self.processes.lock()[number] {
            process.node = Some(node.clone());
        }
        let (cluster, control) = (self.clone(), node.control.clone());
        fake.host().spawn(async move {
            let duplicate = control.duplicate().await;
            assert!(cluster.cloned.lock().contains(&number), "there is no clone, but {duplicate}");
            cluster.kill(number);
        });
        (self.programs)(self, node).await;
    }

    async fn assemble(
        &self,
        number: usize,
        fake: &FakeHost,
        host: Host,
        disk: &FakeDisk,
        address: String,
    ) -> Node {
        let (network, disk) = (self.network.attach(fake, &address), disk.mount(fake));
        let store = ShardStore::open(host.clone(), disk.clone(), StoreConfig::new(POOL, 1 << 30));
        let store = store.await.expect("no damage stops a store from opening");
        let config =
            saltpan_consensus::Config { address: address.clone(), ..self.consensus_config(number) };
        let control = Control::start(host.clone(), network.clone(), disk, config);
        let control = control.await.expect("no damage stops a node from starting");
        let engine = Engine::start(
            host,
            network,
            control.clone(),
            store.clone(),
            saltpan_engine::Config { address, ..self.engine_config(number) },
        );
        self.archives.iter().for_each(|it| engine.read_from(it.clone()));
        engine.host().spawn(engine.clone().check_links());
        Node { number, host: fake.clone(), engine, control, store }
    }

    pub fn consensus_config(&self, number: usize) -> saltpan_consensus::Config {
        let seeds = self.numbers().filter(|&other| other != number).take(5).map(address).collect();
        saltpan_consensus::Config {
            pool: POOL,
            node: NodeId(number as u32),
            address: address(number),
            seeds,
            memory_bytes: 256 << 20,
        }
    }

    fn engine_config(&self, number: usize) -> saltpan_engine::Config {
        let usual = saltpan_engine::Config::new(NodeId(number as u32), address(number), 2 << 20);
        saltpan_engine::Config {
            record_pieces: if self.scenario.has_batches { 64 } else { usual.record_pieces },
            least_tile_runs: 0,
            least_packed_ranges: if self.scenario.has_ranks {
                2
            } else {
                usual.least_packed_ranges
            },
            domain: format!("rack-{}", self.domains.lock()[number]),
            layout: self.scenario.layout,
            data_shards: self.scenario.data_shards,
            wide_stripes: self.scenario.wide_stripes,
            shard_bytes: self.scenario.shard_bytes,
            least_coded_bytes: self.scenario.least_coded_bytes,
            scrub_rest: SCRUB_REST,
            // A simulation has no date, so a hold would never end.
            rebuild_hold: Duration::ZERO,
            directory_bytes: 64 << 20,
            is_directory_only: number >= self.scenario.storing(),
            programs_only: self.scenario.programs_only.contains(&number)
                || (self.scenario.convert == Some(number) && self.arrays.borrow().is_some()),
            ..usual
        }
    }

    /// Kills a node, with its programs, if it is running.
    pub fn kill(&self, number: usize) {
        let Some(Process { host, .. }) = self.processes.lock()[number].take() else { return };
        tracing::info!(target: "sim", "node {number} is killed");
        host.kill();
        for name in COUNTERS {
            self.history()
                .count(format!("nodes: {name}"), host.host().metrics().counter(name).get());
        }
    }

    pub fn cut_all_power(&self) {
        for node in self.numbers() {
            self.kill(node);
            self.disks[node].cut_power();
        }
    }

    pub fn host(&self, number: usize) -> Option<FakeHost> {
        self.processes.lock()[number].as_ref().map(|process| process.host.clone())
    }

    /// The nodes that have started and are not frozen.
    pub fn running(&self) -> Vec<Node> {
        let processes = self.processes.lock();
        let nodes = processes.iter().flatten().filter_map(|process| process.node.clone());
        nodes.filter(|node| !node.host.is_paused()).collect()
    }

    /// Makes a call on some running node. `None` if that dies, or takes longer than any call should.
    pub async fn on_any<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        rng: &SeededRng,
        call: impl FnOnce(Node) -> F,
    ) -> Option<T> {
        self.on_one_of(self.numbers(), rng, call).await
    }

    /// Likewise, on one of these.
    pub async fn on_one_of<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        numbers: std::ops::Range<usize>,
        rng: &SeededRng,
        call: impl FnOnce(Node) -> F,
    ) -> Option<T> {
        let node = {
            let mut nodes = self.running();
            nodes.retain(|node| numbers.contains(&node.number));
            rng.pick(&nodes)?.clone()
        };
        let answer = node.host.clone().run(call(node));
        tokio::time::timeout(Duration::from_secs(20), answer).await.ok()?
    }

    pub fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }

    pub fn moment(&self) -> Moment {
        let mut history = self.history();
        history.last_order += 1;
        Moment { order: history.last_order, at: self.world.now() }
    }

    /// Puts an excuse in force, until [`Cluster::withdraw`].
    pub fn excuse(&self, kind: Excuse) {
        self.history()
            .disturbances
            .push(Disturbance { kind, time: self.world.now()..Duration::MAX });
    }

    pub fn withdraw(&self, chosen: impl Fn(Excuse) -> bool) {
        for disturbance in self.history().disturbances.iter_mut().filter(|open| chosen(open.kind)) {
            disturbance.time.end = disturbance.time.end.min(self.world.now());
        }
    }

    pub fn is_winding_down(&self) -> bool {
        self.is_winding_down.load(Relaxed)
    }
}

/// Makes a node's log lines say which node they are from.
struct Traced(FakeHost, Span);

impl Platform for Traced {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn(if self.1.is_disabled() {
            task
        } else {
            Box::pin(task.instrument(self.1.clone()))
        });
    }

    fn spawn_computation(&self, work: Box<dyn FnOnce() + Send>) {
        self.0.spawn_computation(work);
    }

    fn random(&self) -> u64 {
        self.0.random()
    }

    fn now(&self) -> Duration {
        self.0.now()
    }
}

pub async fn create(node: Node, spec: ArraySpec) -> Result<ArrayId, Error> {
    let name = spec.name.clone();
    node.engine.catalog(&operator(), CatalogChange::Create { spec, mode: 0o600 }).await?;
    Ok(node.engine.array(&name).await?.id)
}
