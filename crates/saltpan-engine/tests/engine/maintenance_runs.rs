//! Maintenance as a whole: seeded runs of reboots, drains, new nodes, changed domains and slow disks,
//! under load, with flash up to 80% full. After each, the pool must become healthy, stop moving data,
//! take writes, and survive any two further losses. Meanwhile no commit may stall, and other users' small
//! writes must go on.
//!
//! `MAINTENANCE_SEEDS=FIRST..END` runs other seeds than CI's few.
#![allow(clippy::disallowed_methods, reason = "the seeds come from outside the simulation")]

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use saltpan_engine::{Config, Engine, Transaction};
use saltpan_proto::directory::NodeState;
use saltpan_proto::{Error, ErrorKind, Intent, NodeId, Result, User};
use saltpan_runtime::fake::{SeededRng, World};
use tokio::time::{Instant, sleep};

use crate::pool::{
    Node, Pool, begin, begin_as, begin_in, create, create_named, operator, read, user,
};

/// The last has found two bugs.
const CI_SEEDS: Range<u64> = 33_000_008..33_000_012;
const SIZES: [usize; 8] = [5, 6, 7, 8, 8, 9, 10, 12];
const WIDE_SIZES: [usize; 8] = [14, 15, 15, 15, 16, 16, 17, 18];
const WIDE_CI_SEEDS: Range<u64> = 0..1;
const EPISODES: usize = 5;
const FLASH_BYTES: usize = 16 << 20;
const SHARD_BYTES: usize = 128 << 10;
/// Divides evenly into any number of data shards.
const SLAB_BYTES: usize = 720 << 10;
const MOST_PERCENT: usize = 80;
const WITHIN: Duration = Duration::from_secs(300);
/// Longer than a task that has failed waits for its next turn.
const AT_REST_AFTER: Duration = Duration::from_secs(35);
/// From the first store to the end call's answer.
const COMMIT_WITHIN: Duration = Duration::from_secs(10);
const BYSTANDERS: usize = 3;
const NOTES: &str = "notes";
const NOTE_BYTES: usize = 8 << 10;

struct Run {
    pool: Pool,
    rng: SeededRng,
    /// `None` while it is switched off.
    nodes: RefCell<Vec<Option<Rc<Node>>>>,
    domains: Rc<RefCell<Vec<usize>>>,
    /// For each slab, the last write that was confirmed, and those after it.
    writes: RefCell<Vec<Vec<u64>>>,
    /// The node that takes no writes, from the start of its drain until it is back in service.
    drained: Cell<Option<NodeId>>,
    bystanders: usize,
}

fn contents(write: u64) -> Vec<u8> {
    let page = |at: u64| (write ^ at).to_le_bytes().repeat(512);
    Vec::from_iter((0..SLAB_BYTES as u64 / 4096).map(page)).concat()
}

fn bytes_of(slab: usize) -> Range<usize> {
    slab * SLAB_BYTES..(slab + 1) * SLAB_BYTES
}

async fn write(engine: Engine, slab: usize, write: u64) -> Attempt {
    let txn = begin_as(user(), &engine, Intent::Write, bytes_of(slab)).await;
    commit(txn, &contents(write)).await
}

/// Each bystander is a user of their own, who rewrites the same few bytes.
async fn write_note(engine: Engine, bystander: usize) -> Attempt {
    let user = User { uid: 2000 + bystander as u32, ..user() };
    let bytes = bystander * NOTE_BYTES..(bystander + 1) * NOTE_BYTES;
    commit(begin_in(NOTES, user, &engine, Intent::Write, bytes).await, &[7; NOTE_BYTES]).await
}

/// How a write ended, and how long it took once it had its lock.
type Attempt = (Result<()>, Duration);

async fn commit(txn: Result<Transaction>, bytes: &[u8]) -> Attempt {
    let started = Instant::now();
    let result = async {
        let txn = txn?;
        txn.write(0, &[(0, bytes)]).await?;
        txn.commit(Duration::from_millis(9500)).await.map(drop)
    };
    (result.await, started.elapsed())
}

/// The failure domains that count. With under three, each node is its own.
fn effective(domains: &[usize]) -> Vec<usize> {
    let has_enough = domains.iter().unique().count() >= 3;
    if has_enough { domains.to_vec() } else { (0..domains.len()).collect() }
}

/// How many slabs fit, in the widest layout, if no domain is over `percent` full.
fn slabs_that_fit(domains: &[usize], percent: usize) -> usize {
    let sizes = effective(domains).into_iter().counts();
    let width = sizes.len().min(8);
    // Five data shards leave a tail of the slab that is too short to be cut as wide.
    let slab_bytes = if width == 7 { 154 << 10 } else { SLAB_BYTES / (width - 2) };
    let per_node = FLASH_BYTES * percent / 100 / slab_bytes;
    let room = |slabs: usize| sizes.values().map(|it| slabs.min(it * per_node)).sum::<usize>();
    (1..).take_while(|&slabs| room(slabs) >= slabs * width).count()
}

async fn eventually(what: &str, mut look: impl AsyncFnMut() -> Result<(), String>) {
    let started = Instant::now();
    while let Err(complaint) = look().await {
        assert!(started.elapsed() < WITHIN, "{what}: {complaint}");
        sleep(Duration::from_secs(1)).await;
    }
}

impl Run {
    async fn found(world: World, bystanders: usize, sizes: [usize; 8]) -> Self {
        let rng = world.rng();
        let count = sizes[rng.index(8)];
        let domains = Rc::new(RefCell::new(Vec::from_iter(0..count)));
        let labels = domains.clone();
        let configure = move |config: Config| Config {
            domain: format!("rack {}", labels.borrow()[config.node.0 as usize]),
            shard_bytes: SHARD_BYTES as u64,
            least_coded_bytes: SHARD_BYTES as u64 / 2,
            memory_bytes: 32 << 20,
            wide_stripes: true,
            ..config
        };
        let (pool, nodes) = Pool::with_flash(world, count, FLASH_BYTES as u64, configure).await;
        let percent = [30, 45, 60, 70, MOST_PERCENT, MOST_PERCENT][rng.index(6)];
        let slabs = slabs_that_fit(&domains.borrow(), percent);
        println!("{count} nodes, {percent}% full");
        create(&nodes[0].engine, slabs * SLAB_BYTES).await;
        if bystanders > 0 {
            create_named(NOTES, &nodes[0].engine, bystanders * NOTE_BYTES).await;
        }
        let nodes = RefCell::new(nodes.into_iter().map(|it| Some(Rc::new(it))).collect());
        let (writes, drained) = (vec![Vec::new(); slabs].into(), Cell::new(None));
        let run = Self { pool, rng, nodes, domains, writes, drained, bystanders };
        for slab in 0..slabs {
            let written = run.write(&run.running()[slab % count], slab).await;
            assert!(written.is_ok(), "slab {slab} of {slabs} gave {written:?}, {}", run.fullness());
        }
        run
    }

    fn running(&self) -> Vec<Rc<Node>> {
        self.nodes.borrow().iter().flatten().cloned().collect()
    }

    fn any(&self) -> Rc<Node> {
        self.rng.pick(&self.running()).unwrap().clone()
    }

    fn choose(&self, count: usize) -> Vec<usize> {
        let numbers = 0..self.pool.disks.len();
        numbers.sorted_by_cached_key(|_| self.rng.bits()).take(count).collect()
    }

    fn slabs(&self) -> usize {
        self.writes.borrow().len()
    }

    fn switch_off(&self, number: usize) {
        self.nodes.borrow_mut()[number].take().unwrap().host.kill();
        self.pool.disks[number].cut_power();
    }

    async fn switch_on(&self, number: usize) {
        let node = self.pool.start(number).await;
        self.nodes.borrow_mut()[number] = Some(Rc::new(node));
    }

    /// Within repair's grace, while it is under way, or long after it has done what it can.
    fn draw_length(&self) -> Duration {
        self.rng.millis([0..3000, 3000..15_000, 15_000..90_000][self.rng.index(3)].clone())
    }

    fn fullness(&self) -> String {
        let percent = |node: &Rc<Node>| node.store.used_bytes() * 100 / FLASH_BYTES as u64;
        format!("{:?}% full", self.running().iter().map(percent).collect_vec())
    }

    async fn write(&self, node: &Node, slab: usize) -> Result<()> {
        let number = self.rng.bits();
        self.writes.borrow_mut()[slab].push(number);
        self.judge(node, write(node.engine.clone(), slab, number)).await?;
        self.writes.borrow_mut()[slab] = vec![number];
        Ok(())
    }

    /// A write may lack room, which is for the caller to judge. Otherwise it needs an excuse to fail.
    async fn judge(
        &self,
        node: &Node,
        write: impl Future<Output = Attempt> + Send + 'static,
    ) -> Result<()> {
        let was_excused = self.is_excused(node);
        let Some((result, took)) = node.host.run(write).await else {
            return Err(Error::unavailable("its node has stopped"));
        };
        let id = node.engine.node();
        assert!(took <= COMMIT_WITHIN, "a commit on node {id} stalled for {took:?}: {result:?}");
        let may_fail = was_excused || self.is_excused(node);
        let is_right = may_fail
            || matches!(result, Ok(()) | Err(Error { kind: ErrorKind::NoSpace, reason: None, .. }));
        assert!(is_right, "a write on node {id} gave {result:?}, {}", self.fullness());
        result
    }

    /// Whether the node is being drained, or too few failure domains are left to protect a write.
    fn is_excused(&self, node: &Node) -> bool {
        let (domains, nodes) = (effective(&self.domains.borrow()), self.nodes.borrow());
        let left = domains.iter().zip(&*nodes).filter(|it| it.1.is_some()).map(|it| it.0);
        self.drained.get() == Some(node.engine.node()) || left.unique().count() < 3
    }

    /// A slab may find no room meanwhile, but a note must. What is read must be right.
    async fn under_load(&self, work: impl Future<Output = ()>) {
        let is_done = Cell::new(false);
        let bystander = async |number: usize| {
            while !is_done.get() {
                let node = self.any();
                let written = self.judge(&node, write_note(node.engine.clone(), number)).await;
                let lacks_room =
                    matches!(written, Err(Error { kind: ErrorKind::NoSpace, reason: None, .. }));
                assert!(!lacks_room, "a small write gave {written:?}, {}", self.fullness());
                sleep(self.rng.millis(0..1500)).await;
            }
        };
        let load = async {
            while !is_done.get() {
                let _ = self.write(&self.any(), self.rng.index(self.slabs())).await;
                let _ = self.check_slab(&self.any(), self.rng.index(self.slabs())).await;
                sleep(self.rng.millis(0..1500)).await;
            }
        };
        let work = async {
            work.await;
            self.await_health().await;
            self.drained.set(None);
            is_done.set(true);
        };
        futures::join!(load, join_all((0..self.bystanders).map(bystander)), work);
    }

    async fn episode(&mut self) {
        match self.rng.index(6) {
            0 | 1 => self.under_load(self.reboot()).await,
            2 => self.under_load(self.drain()).await,
            3 => {
                let number = self.pool.add_machine();
                println!("node {number} is added");
                self.nodes.borrow_mut().push(None);
                let mut domains = self.domains.borrow().clone();
                domains.push(self.rng.index(2 * number));
                if slabs_that_fit(&domains, MOST_PERCENT) < self.slabs() {
                    domains[number] = domains[0];
                }
                *self.domains.borrow_mut() = domains;
                self.under_load(self.switch_on(number)).await;
            }
            4 => self.under_load(self.change_domains()).await,
            _ => self.under_load(self.slow_down()).await,
        }
    }

    async fn reboot(&self) {
        let reboot = async |number: usize| {
            let (length, is_replaced) = (self.draw_length(), self.rng.percent(30));
            println!("node {number} is away for {length:?}; disk replaced: {is_replaced}");
            self.switch_off(number);
            if is_replaced {
                self.pool.disks[number].wipe();
            }
            sleep(length).await;
            self.switch_on(number).await;
        };
        join_all(self.choose(1 + self.rng.index(2)).into_iter().map(reboot)).await;
    }

    /// A drain is either turned down, or ends.
    async fn drain(&self) {
        let number = self.choose(1)[0];
        self.drained.set(Some(NodeId(number as u32)));
        let drain = self.any().engine.drain(&operator(), NodeId(number as u32)).await;
        println!("node {number} is drained: {drain:?}");
        if let Err(error) = drain {
            self.drained.set(None);
            return assert!(
                matches!(
                    error,
                    Error { kind: ErrorKind::NoSpace, reason: None, .. }
                        | Error { kind: ErrorKind::BadValue, reason: None, .. }
                ),
                "{error}"
            );
        }
        let is_drained = async || match self.any().engine.status().await.nodes[number].state {
            NodeState::Drained => Ok(()),
            state => Err(format!("{state:?}, {}", self.fullness())),
        };
        eventually("the drain does not end", is_drained).await;
        self.switch_off(number);
        self.pool.disks[number].wipe();
        sleep(self.draw_length()).await;
        self.switch_on(number).await;
    }

    /// Restarts the nodes one by one, in domains that have room for the data.
    async fn change_domains(&self) {
        let nodes = self.pool.disks.len();
        let draw = |_| {
            let count = 1 + self.rng.index(nodes);
            self.choose(nodes).into_iter().map(|it| it % count).collect_vec()
        };
        let fits = |it: &Vec<usize>| slabs_that_fit(it, MOST_PERCENT) >= self.slabs();
        let domains = (0..).map(draw).find(fits).unwrap();
        println!("the domains become {domains:?}");
        for (number, domain) in domains.into_iter().enumerate() {
            self.switch_off(number);
            self.domains.borrow_mut()[number] = domain;
            self.switch_on(number).await;
            sleep(self.rng.millis(2000..15_000)).await;
        }
    }

    async fn slow_down(&self) {
        let (number, length) = (self.choose(1)[0], 2 * self.draw_length());
        let latency_ms = [120, 300, 750, 3000][self.rng.index(4)];
        println!("the disk of node {number} takes {latency_ms} ms for {length:?}");
        self.pool.disks[number].set_latency_ms(latency_ms..latency_ms + 1);
        sleep(length).await;
        self.pool.disks[number].set_latency_ms(0..2);
    }

    async fn await_health(&self) {
        let look = async || {
            let status = self.any().engine.status().await;
            let states = status.nodes.iter().map(|it| it.state).collect_vec();
            let voters = status.nodes.iter().flat_map(|it| &it.report).filter(|it| it.voter);
            let (voters, directory) = (voters.count(), status.directory?);
            if states != vec![NodeState::Up; self.pool.disks.len()] || voters != 5 {
                return Err(format!("{states:?}, with {voters} voters"));
            }
            match directory.under_protected_bytes + directory.lost_bytes {
                0 => Ok(()),
                bytes => Err(format!("{bytes} bytes are not protected, {}", self.fullness())),
            }
        };
        eventually("the pool is not healthy", look).await;
    }

    async fn await_rest(&self) {
        let sent = |node: &Rc<Node>| node.engine.host().metrics().counter("shards_sent").get();
        let look = async || {
            let before: u64 = self.running().iter().map(sent).sum();
            sleep(AT_REST_AFTER).await;
            match self.running().iter().map(sent).sum::<u64>() - before {
                0 => Ok(()),
                shards => Err(format!("{shards} more shards were sent, {}", self.fullness())),
            }
        };
        eventually("the pool does not come to rest", look).await;
    }

    /// Looks at the flash itself. An abandoned cut fails this too.
    fn check_every_pair_of_losses(&self) {
        let (domains, mut cuts) = (effective(&self.domains.borrow()), BTreeMap::new());
        for (node, domain) in self.running().iter().zip(domains) {
            for key in node.store.keys().iter().filter(|it| !it.placed_by.is_read_only()) {
                let holders: &mut Vec<_> =
                    cuts.entry((key.name.extent, key.name.data)).or_default();
                holders.push((domain, key.name.index));
            }
        }
        for ((extent, data), holders) in cuts {
            let (domains, indexes): (BTreeSet<_>, BTreeSet<_>) = holders.iter().copied().unzip();
            // A wide stripe has its third parity only where a domain has room for that.
            let most_spare = if data > 6 { 3 } else { 2 };
            let width = holders.len().clamp(usize::from(data) + 2, usize::from(data) + most_spare);
            let is_whole = domains.len() == width && (data == 1 || indexes.len() == width);
            assert!(is_whole && holders.len() == width, "{extent:?} in {data}: {holders:?}");
        }
    }

    async fn check_slab(&self, node: &Node, slab: usize) -> Result<(), String> {
        let engine = node.engine.clone();
        let reading =
            async move { read(&begin(&engine, Intent::Read, bytes_of(slab)).await?).await };
        let bytes = node.host.run(reading).await.ok_or("its node has stopped")?;
        assert!(
            !matches!(bytes, Err(Error { kind: ErrorKind::RangeLost(_), .. })),
            "slab {slab} is lost"
        );
        let bytes = bytes.map_err(|error| error.to_string())?;
        let is_right = self.writes.borrow()[slab].iter().any(|&it| contents(it) == bytes);
        assert!(is_right, "slab {slab} is wrong");
        Ok(())
    }

    async fn check(&self) {
        self.await_rest().await;
        self.await_health().await;
        println!("    at rest, {}", self.fullness());
        self.check_every_pair_of_losses();
        for node in self.running() {
            let written = self.write(&node, self.rng.index(self.slabs())).await;
            assert!(written.is_ok(), "a write gave {written:?}, {}", self.fullness());
        }
        let lost = self.choose(2);
        lost.iter().for_each(|&number| self.switch_off(number));
        let survivor = self.any();
        let reads = (0..self.slabs()).map(|slab| self.check_slab(&survivor, slab));
        join_all(reads).await.into_iter().for_each(|read| read.unwrap());
        join_all(lost.into_iter().map(|number| self.switch_on(number))).await;
        self.await_health().await;
    }
}

fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("MAINTENANCE_SEEDS") else { return usual };
    let (first, end) = text.split_once("..").expect("FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

async fn episodes(world: World, bystanders: usize, sizes: [usize; 8]) {
    let mut run = Run::found(world, bystanders, sizes).await;
    for _ in 0..EPISODES {
        run.episode().await;
        run.check().await;
    }
}

/// Twelve nodes are put in three domains, and a thirteenth is added.
#[test]
fn a_pool_of_three_domains_that_is_70_percent_full_takes_one_write_after_another() {
    World::run(39_400_127, |world| episodes(world, BYSTANDERS, SIZES));
}

#[test]
fn after_any_maintenance_the_pool_heals_rests_takes_writes_and_survives_two_losses() {
    check_seeds(CI_SEEDS, 0, SIZES);
}

/// The bystanders draw from the seed too, so these are other runs.
#[test]
fn other_users_small_writes_go_on_through_any_maintenance() {
    check_seeds(CI_SEEDS, BYSTANDERS, SIZES);
}

#[test]
fn pools_with_wide_stripes_go_through_any_maintenance_too() {
    check_seeds(WIDE_CI_SEEDS, BYSTANDERS, WIDE_SIZES);
}

fn check_seeds(usual: Range<u64>, bystanders: usize, sizes: [usize; 8]) {
    let passes = |seed| {
        println!("seed {seed}");
        std::panic::catch_unwind(|| World::run(seed, |world| episodes(world, bystanders, sizes)))
            .is_ok()
    };
    let failed = seeds(usual).filter(|&seed| !passes(seed)).collect_vec();
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}
