//! A pool of simulated nodes, and the faults that can be done to it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_consensus::{Config, Control, Freshness};
use saltpan_proto::directory::{Answer, Command, Maintenance, Query};
use saltpan_proto::recovery::{Resume, Resumed};
use saltpan_proto::{ArrayListing, NodeId, PoolId, VOTERS};
use saltpan_runtime::fake::{FakeDisk, FakeHost, FakeNetwork, SeededRng, World};
use tokio::time::{sleep, timeout};
use tracing_subscriber::EnvFilter;

use crate::agent::Agent;
use crate::ledger::Ledger;

/// Runs a test on each of its seeds, or of those in `SALTPAN_SEEDS`, and names all that fail.
pub fn for_seeds(seeds: Range<u64>, test: impl AsyncFn(World)) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("off"));
    let logs = tracing_subscriber::fmt().with_env_filter(filter).without_time().with_test_writer();
    let _ = logs.try_init();
    let seeds = std::env::var("SALTPAN_SEEDS").map_or(seeds, |range| {
        let (first, end) = range.split_once("..").expect("SALTPAN_SEEDS reads like 0..100");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let fails = |&seed: &u64| catch_unwind(AssertUnwindSafe(|| World::run(seed, &test))).is_err();
    let failed: Vec<u64> = seeds.filter(fails).collect();
    assert!(failed.is_empty(), "failed on seeds {failed:?}");
}

pub fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub fn address(node: usize) -> String {
    format!("node-{node}")
}

fn word(lost: &[usize]) -> Resume {
    Resume::without(lost.iter().map(|&node| NodeId(node as u32)))
}

/// The voters of the `resume` that a message names, if it names one.
fn lost_in(message: &str) -> Option<Vec<usize>> {
    let (arguments, _) = message.split_once("`saltpan resume")?.1.split_once('`')?;
    Some(arguments.split_whitespace().skip(1).map(|node| node.parse().unwrap()).collect())
}

pub struct Node {
    pub disk: FakeDisk,
    pub host: FakeHost,
    agent: Arc<Mutex<Option<Agent>>>,
}

pub struct Pool {
    pub world: World,
    pub rng: SeededRng,
    pub network: FakeNetwork,
    pub nodes: Vec<Node>,
    pub ledger: Arc<Mutex<Ledger>>,
    /// The last wait for a stopped directory. It counts against an `await_health` that follows at once.
    last_wait: RefCell<Range<Duration>>,
    /// The first so many nodes are the seeds.
    pub seeds: usize,
    /// Where each node will next start.
    pub addresses: Vec<String>,
    /// These will wait so long before they join.
    pub slow_to_join: BTreeMap<usize, Duration>,
    /// Node K is in domain K % this.
    domains: usize,
}

impl Pool {
    /// Founds a pool, and waits until it has all its voters and has done some work.
    pub async fn up(world: World, size: usize) -> Self {
        let pool = Self::found(world, size, size).await;
        pool.await_health(seconds(5)).await;
        sleep(pool.rng.millis(200..1000)).await;
        pool
    }

    pub async fn found(world: World, size: usize, domains: usize) -> Self {
        let node =
            |_| Node { disk: FakeDisk::new(&world), host: world.boot(), agent: Arc::default() };
        let nodes: Vec<Node> = (0..size).map(node).collect();
        let (rng, network) = (world.rng(), FakeNetwork::new(&world));
        let mut pool = Self {
            world,
            rng,
            network,
            nodes,
            ledger: Arc::default(),
            last_wait: RefCell::default(),
            seeds: size.min(VOTERS),
            addresses: (0..size).map(address).collect(),
            slow_to_join: BTreeMap::new(),
            domains,
        };
        let founder = &pool.nodes[0];
        saltpan_consensus::found(founder.disk.mount(&founder.host), &pool.config(0)).await.unwrap();
        pool.all().into_iter().for_each(|node| pool.start(node));
        pool.start_resume(0, &[]).await;
        // A pool's first start has no commit to miss, so it may stop nobody.
        pool.ledger.lock().is_forced = false;
        pool
    }

    pub fn config(&self, node: usize) -> Config {
        let (address, seeds) =
            (self.addresses[node].clone(), self.addresses[..self.seeds].to_vec());
        Config {
            pool: PoolId(7),
            node: NodeId(node as u32),
            address,
            seeds,
            memory_bytes: 256 << 20,
        }
    }

    /// Its disks as they are now, on other machines of the same network. None of those runs yet.
    pub fn copy(&self) -> Self {
        let copy = |node: &Node| {
            let (disk, host) = (FakeDisk::new(&self.world), self.world.boot());
            disk.roll_back(&node.disk.copy());
            host.kill();
            Node { disk, host, agent: Arc::default() }
        };
        Self {
            world: self.world.clone(),
            rng: self.world.rng(),
            network: self.network.clone(),
            nodes: self.nodes.iter().map(copy).collect(),
            ledger: Arc::new(Mutex::new(self.ledger.lock().fork())),
            last_wait: RefCell::default(),
            seeds: self.seeds,
            addresses: self.addresses.iter().map(|address| format!("copy-of-{address}")).collect(),
            slow_to_join: BTreeMap::new(),
            domains: self.domains,
        }
    }

    /// Runs `saltpan renumber` on these stopped nodes, with the present addresses of the `listed`.
    pub async fn renumber(&self, nodes: &[usize], listed: &[usize]) {
        let entry = |&node: &usize| (NodeId(node as u32), self.addresses[node].clone());
        let addresses = listed.iter().map(entry).collect();
        for &node in nodes {
            let disk = self.nodes[node].disk.mount(&self.world.boot());
            saltpan_consensus::renumber(disk, &self.config(node), &addresses).await.unwrap();
        }
    }

    /// Runs `saltpan move-node` on `via`, with the node's present address.
    pub async fn record_move(&self, via: usize, node: usize) -> Result<(), String> {
        self.note(format_args!("move {node}"));
        let (node, address) = (NodeId(node as u32), self.addresses[node].clone());
        let record = async move |Agent { control, .. }: Agent| {
            control.check_move(node, &address, seconds(5)).await.map_err(|it| it.to_string())?;
            let command = Command::Maintenance(Maintenance::Move { node, address });
            control.submit(command, seconds(5)).await.map(drop).map_err(|it| it.why)
        };
        self.on(via, record).await
    }

    /// Why a node cannot get the newest version.
    pub async fn why_unanswered(&self, node: usize) -> String {
        let ask =
            async |it: Agent| it.control.ask(Query::Status, Freshness::Newest, seconds(1)).await;
        self.on(node, ask).await.unwrap_err().to_string()
    }

    /// Whether the node finds, within five seconds, that it must stop for another process.
    pub async fn gives_way(&self, node: usize) -> bool {
        self.on(node, async |it: Agent| timeout(seconds(5), it.control.duplicate()).await.is_ok())
            .await
    }

    /// Starts a node, killing it first if it runs.
    pub fn start(&mut self, node: usize) {
        self.kill(node);
        self.note(format_args!("start {node}"));
        let (config, ledger, fake) = (self.config(node), self.ledger.clone(), self.world.boot());
        let (host, network) = (fake.host(), self.network.attach(&fake, &config.address));
        let (disk, slot) = (self.nodes[node].disk.mount(&fake), Arc::<Mutex<_>>::default());
        let domain = format!("rack-{}", node % self.domains);
        let delay = self.slow_to_join.get(&node).copied();
        (self.nodes[node].agent, self.nodes[node].host) = (slot.clone(), fake);
        host.clone().spawn(async move {
            let control =
                Control::start(host.clone(), network, disk, config.clone()).await.unwrap();
            let agent = Agent::new(config.node, control, host.clone(), ledger);
            let lease = agent.clone().hold_lease(config.address, domain);
            host.spawn(async move {
                if let Some(delay) = delay {
                    sleep(delay).await;
                }
                lease.await;
            });
            host.spawn(agent.clone().keep_writing());
            host.spawn(agent.clone().keep_reading());
            *slot.lock() = Some(agent);
        });
    }

    /// Freezes a node, and starts a copy of its disk at its address. The result kills that and wakes the original.
    pub fn start_clone(&mut self, node: usize) -> impl FnOnce(&mut Self) + use<> {
        self.nodes[node].host.pause();
        let give_back = self.network.remember_host_at(&self.addresses[node]);
        let clone = self.copy().nodes.swap_remove(node);
        let original = std::mem::replace(&mut self.nodes[node], clone);
        self.start(node);
        move |pool| {
            pool.kill(node);
            give_back();
            original.host.resume();
            pool.nodes[node] = original;
        }
    }

    /// Starts nodes in a random order, a little apart, as a script would.
    pub async fn start_all(&mut self, nodes: Vec<usize>) {
        for node in self.choose(nodes.len(), nodes) {
            self.start(node);
            sleep(self.rng.millis(0..100)).await;
        }
    }

    pub fn kill(&self, node: usize) {
        if !self.nodes[node].host.is_dead() {
            self.note(format_args!("kill {node}"));
            self.nodes[node].host.kill();
            *self.nodes[node].agent.lock() = None;
        }
    }

    /// Kills nodes, and tears what they had not synced.
    pub fn cut_power(&self, nodes: &[usize]) {
        for &node in nodes {
            self.kill(node);
            self.nodes[node].disk.cut_power();
        }
    }

    pub fn note(&self, what: std::fmt::Arguments) {
        tracing::info!("{:?}: {what}", self.world.now());
    }

    pub fn all(&self) -> Vec<usize> {
        (0..self.nodes.len()).collect()
    }

    pub fn all_but(&self, others: &[usize]) -> Vec<usize> {
        (0..self.nodes.len()).filter(|node| !others.contains(node)).collect()
    }

    pub fn choose(&self, count: usize, mut from: Vec<usize>) -> Vec<usize> {
        (0..count.min(from.len())).map(|_| from.swap_remove(self.rng.index(from.len()))).collect()
    }

    pub fn agent(&self, node: usize) -> Option<Agent> {
        self.nodes[node].agent.lock().clone().filter(|_| !self.nodes[node].host.is_paused())
    }

    pub fn running(&self) -> Vec<usize> {
        let runs =
            |&node: &usize| !self.nodes[node].host.is_dead() && !self.nodes[node].host.is_paused();
        self.all().into_iter().filter(runs).collect()
    }

    pub fn voters(&self) -> Vec<usize> {
        let votes =
            |&node: &usize| self.agent(node).is_some_and(|agent| agent.control.role().voter);
        self.all().into_iter().filter(votes).collect()
    }

    pub fn leader(&self) -> Option<usize> {
        let leads =
            |&node: &usize| self.agent(node).is_some_and(|agent| agent.control.role().leader);
        self.all().into_iter().find(leads)
    }

    /// Runs something on a node, as one of its tasks.
    pub async fn on<T, F>(&self, node: usize, task: impl FnOnce(Agent) -> F) -> T
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        self.await_that(seconds(1), "the node starts", || self.agent(node).is_some()).await;
        self.nodes[node].host.run(task(self.agent(node).unwrap())).await.unwrap()
    }

    pub async fn write(&self, node: usize, within: Duration) -> Result<String, String> {
        self.on(node, async move |agent| agent.write(0, within).await).await
    }

    /// Starts `saltpan resume --lost ...` on a node.
    pub async fn start_resume(&self, node: usize, lost: &[usize]) {
        let word = word(lost);
        self.on(node, async |agent| agent.spawn_resume(word)).await;
    }

    /// Runs `saltpan resume --lost ...` on a node that is not among those.
    pub async fn resume(&self, lost: &[usize]) -> Result<Resumed, String> {
        self.note(format_args!("resume without {lost:?}"));
        let node = self.running().into_iter().find(|node| !lost.contains(node)).unwrap();
        self.give(node, word(lost)).await
    }

    /// Checks that the pool is stopped, and names `resume` with these voters. Then runs that.
    pub async fn resume_as_asked(&self, lost: &[usize]) {
        let reasons = self.why_stopped().await.expect("it went on without the operator");
        let mut lost = lost.to_vec();
        lost.sort_unstable();
        assert!(reasons.iter().all(|why| lost_in(why).as_ref() == Some(&lost)), "{reasons:#?}");
        assert_ne!(self.resume(&lost).await.unwrap(), Resumed::ByItself);
    }

    /// What `saltpan up` says once it has started these nodes, which are all that the pool has.
    pub async fn resume_whole(&self, nodes: &[usize]) -> Result<Resumed, String> {
        self.give(nodes[0], Resume::with_all_of(nodes.iter().map(|&it| NodeId(it as u32)))).await
    }

    async fn give(&self, node: usize, word: Resume) -> Result<Resumed, String> {
        self.ledger.lock().is_forced = true;
        let resume = async |agent: Agent| agent.control.resume(word).await;
        self.timed(self.on(node, resume)).await.map_err(|error| error.to_string())
    }

    /// Runs a command that returns once the directory answers, and notes how long that took.
    pub async fn timed<T>(&self, command: impl Future<Output = T>) -> T {
        let (since, result) = (self.world.now(), command.await);
        self.last_wait.replace(since..self.world.now());
        result
    }

    /// Runs any `resume` that the pool names, until its directory answers. Only `away` may be lost.
    pub async fn resume_if_asked(&self, away: &[usize]) {
        let (mut since, deadline) = (self.world.now(), self.world.now() + seconds(30));
        sleep(seconds(1) / 10).await;
        while let Some(reasons) = self.why_stopped().await {
            assert!(self.world.now() < deadline, "the pool stays stopped: {reasons:#?}");
            let mut asked = reasons.iter().filter_map(|why| lost_in(why));
            if let Some(lost) = asked.find(|lost| lost.iter().all(|node| away.contains(node))) {
                let voting = self.voters().iter().filter(|it| !away.contains(it)).count();
                assert!(voting <= VOTERS / 2, "a quorum waits for the operator: {reasons:#?}");
                since = self.world.now();
                let _ = self.resume(&lost).await;
            }
        }
        self.last_wait.replace(since..self.world.now());
    }

    pub async fn await_that(&self, within: Duration, what: &str, holds: impl Fn() -> bool) {
        let deadline = self.world.now() + within;
        while !holds() {
            if self.world.now() > deadline {
                let why = self.why_stopped().await;
                panic!("not within {within:?}: {what}; voters {:?}; {why:?}", self.voters());
            }
            sleep(Duration::from_millis(10)).await;
        }
    }

    /// What the running nodes say when asked for the newest version, if none can give it.
    pub async fn why_stopped(&self) -> Option<Vec<String>> {
        let ask = |agent: Agent| {
            let host = &self.nodes[agent.node.0 as usize].host;
            host.run(async move {
                agent.control.ask(Query::Membership, Freshness::Newest, seconds(2)).await
            })
        };
        let asked = self.all().into_iter().filter_map(|node| self.agent(node)).map(ask);
        let answers = futures::future::join_all(asked).await.into_iter().flatten();
        answers.map(|answer| answer.err().map(|error| error.to_string())).collect()
    }

    /// Waits until as many running nodes vote as can, then checks that each node can write and that
    /// nothing has been lost.
    pub async fn await_health(&self, within: Duration) {
        let (wait, now) = (self.last_wait.take(), self.world.now());
        let deadline = within + if wait.end == now { wait.start } else { now };
        let within = deadline.checked_sub(now).expect("the directory took too long to answer");
        let wanted = self.running().len().min(VOTERS);
        let is_whole = || self.voters().len() == wanted && self.leader().is_some();
        self.await_that(within, "a leader and a full set of voters", is_whole).await;
        for node in self.running() {
            while let Err(why) = self.write(node, seconds(1)).await {
                assert!(self.world.now() < deadline, "node {node} cannot write: {why}");
                sleep(Duration::from_millis(50)).await;
            }
        }
        self.settle_doubts(saltpan_proto::Outcome::Committed).await;
        self.check_ledger().await;
        self.await_that(deadline.saturating_sub(self.world.now()), "it stays whole", is_whole)
            .await;
        self.note(format_args!("healthy, with voters {:?}", self.voters()));
    }

    pub async fn check_ledger(&self) {
        let acknowledged = self.ledger.lock().acknowledged.len();
        let (mut names, mut after) = (BTreeSet::new(), None);
        loop {
            let query = Query::Arrays(ArrayListing { after, ..ArrayListing::default() });
            let list = async move |agent: Agent| {
                agent.control.ask(query, Freshness::Newest, seconds(5)).await
            };
            let Answer::Arrays(page) = self.on(self.running()[0], list).await.unwrap() else {
                panic!("the wrong kind of answer")
            };
            after = page.items.last().map(|array| array.spec.name.clone());
            names.extend(page.items.into_iter().map(|array| array.spec.name));
            if page.is_last {
                break;
            }
        }
        self.ledger.lock().check_listing(acknowledged, &names);
    }

    /// Writes enough that every replica makes a new image, and the log is cut short.
    pub async fn write_much(&self) {
        for _ in 0..12 {
            let write = async |agent: Agent| agent.write(500 << 10, seconds(5)).await;
            self.on(self.running()[0], write).await.unwrap();
        }
    }
}
