//! What a commit record costs: six nodes in one process, with real sockets and real direct I/O.
//!
//! `cargo run --release -p saltpan-consensus --example commit_rate -- DIR [MAP_ENTRIES]`
//!
//! Each record appends one extent to an array. With `MAP_ENTRIES`, it then fills the map to that
//! size, kills the leader under load, and times the stall and the new voter's catch-up.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::future::join_all;
use saltpan_consensus::{Config, Control, Freshness, found};
use saltpan_flash::DirectDisk;
use saltpan_net::{NetConfig, PoolKey, TcpNetwork};
use saltpan_proto::directory::{Answer, Applied, ArrayWrite, Command, Commit, Heartbeat, Query};
use saltpan_proto::{
    ArrayId, ArraySpec, CatalogChange, Extent, Holder, Incarnation, Layout, NodeId, Piece, Series,
    SeriesId, Source, TxnId, User, VOTERS, Version,
};
use saltpan_runtime::{Buffer, Host, Metrics};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::sleep;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const NODES: u32 = 6;
const ARRAY: ArrayId = ArrayId(1);
const EXTENT_BYTES: u64 = 4096;
const WITHIN: Duration = Duration::from_secs(10);

struct Node {
    id: NodeId,
    incarnation: Incarnation,
    control: Control,
    sequence: AtomicU64,
}

impl Node {
    fn next_txn(&self) -> TxnId {
        let sequence = self.sequence.fetch_add(1, Ordering::Relaxed) + 1;
        TxnId { node: self.id, incarnation: self.incarnation, sequence }
    }

    async fn append(
        &self,
        extents: u64,
        incarnations: &[(NodeId, Incarnation)],
    ) -> Result<Duration> {
        let txn = self.next_txn();
        let id = SeriesId([self.id.0, 0, txn.sequence as u32]);
        let extent = |number: u64| Extent {
            id: id.extent(number as u32),
            len: EXTENT_BYTES,
            layout: Layout::copies(3),
            holders: incarnations
                .iter()
                .map(|&(node, _)| Some(Holder { node, placed_by: txn }))
                .collect(),
            compressed_len: None,
            generation: 0,
        };
        let source = Source::Series { id, offset: 0 };
        let pieces = vec![Piece { bytes: 0..extents * EXTENT_BYTES, source }];
        let writes =
            vec![ArrayWrite { array: ARRAY, appended_rows: Some(extents), pieces, tiles: vec![] }];
        let (series, incarnations) =
            (vec![Series::of(&Vec::from_iter((0..extents).map(extent)))], incarnations.to_vec());
        let commit =
            Command::Commit(Commit { txn, user: operator(), writes, series, incarnations });
        let started = Instant::now();
        match self.control.submit(commit, WITHIN).await?? {
            Applied::Committed(_) => Ok(started.elapsed()),
            other => Err(format!("not committed: {other:?}").into()),
        }
    }
}

fn operator() -> User {
    User { uid: 0, gids: vec![0], operator: true }
}

async fn start(id: NodeId, dir: &Path, key: &PoolKey, runtime: &Handle) -> Result<Arc<Node>> {
    let address = |id: u32| format!("127.0.77.{}:7650", id + 1);
    let config =
        Config { pool: key.pool_id(), node: id, address: address(id.0), seeds: vec![address(0)] };
    let net = NetConfig { listen: address(id.0), address: address(id.0), key: key.clone() };
    let network = TcpNetwork::bind(net, runtime.clone(), Handle::current(), Metrics::default())?;
    let disk = DirectDisk::open(&dir.join(format!("node-{id}")), Metrics::default())?;
    if id.0 == 0 {
        found(disk.clone(), &config).await?;
    }
    let host = Host::real(runtime.clone(), Metrics::default());
    let control = Control::start(host.clone(), network, disk, config).await?;
    let (address, domain) = (address(id.0), id.to_string());
    let join = Command::Join {
        node: id,
        after: Incarnation(0),
        instance: 1,
        address,
        domain,
        capacity_bytes: 1 << 50,
        directory_bytes: 1 << 40,
    };
    let Applied::Joined(incarnation) = control.submit(join, WITHIN).await?? else {
        return Err("cannot join".into());
    };
    control.submit(Command::Ready { node: id, incarnation }, WITHIN).await??;
    host.spawn(hold_lease(control.clone(), id, incarnation));
    Ok(Arc::new(Node { id, incarnation, control, sequence: AtomicU64::new(0) }))
}

async fn hold_lease(control: Control, node: NodeId, incarnation: Incarnation) {
    let mut horizon = Version(0);
    for sequence in 1.. {
        let heartbeat = Heartbeat {
            node,
            incarnation,
            sequence,
            horizon,
            pins: Vec::new(),
            open_writers: 0,
            membership: control.last_membership().changed,
            flash_latency: Duration::ZERO,
            tasks_wanted: 0,
            tasks_done: Vec::new(),
        };
        horizon = control.heartbeat(heartbeat, WITHIN).await.map_or(horizon, |reply| reply.version);
        sleep(Duration::from_millis(250)).await;
    }
}

/// Runs closed-loop clients, spread over `nodes`, and returns every commit's latency.
async fn load(nodes: &[Arc<Node>], clients: usize, time: Duration) -> Result<Vec<Duration>> {
    let started = Instant::now();
    let client = |node: &Arc<Node>| {
        let (node, incarnations) = (node.clone(), holders(nodes));
        tokio::spawn(async move {
            let mut latencies = Vec::new();
            while started.elapsed() < time {
                latencies.push(node.append(1, &incarnations).await?);
            }
            Result::Ok(latencies)
        })
    };
    let mut latencies = Vec::new();
    for client in join_all(nodes.iter().cycle().take(clients).map(client)).await {
        latencies.extend(client??);
    }
    Ok(latencies)
}

fn holders(nodes: &[Arc<Node>]) -> Vec<(NodeId, Incarnation)> {
    nodes.iter().take(3).map(|node| (node.id, node.incarnation)).collect()
}

fn report(what: &str, mut latencies: Vec<Duration>, time: Duration) {
    latencies.sort();
    let at_us = |percent: usize| latencies[(latencies.len() - 1) * percent / 100].as_micros();
    let rate = latencies.len() as f64 / time.as_secs_f64();
    let (median, p99, max) = (at_us(50), at_us(99), at_us(100));
    println!("{what}: {rate:.0}/s, median {median} us, p99 {p99} us, max {max} us");
}

async fn time_synced_writes(dir: &Path, time: Duration) -> Result<()> {
    let file = DirectDisk::open(dir, Metrics::default())?.open("baseline").await?;
    let mut page = Buffer::new(4096);
    page.fill(1);
    let (page, started, mut latencies) = (page.freeze(), Instant::now(), Vec::new());
    while started.elapsed() < time {
        let began = Instant::now();
        file.write_at(0, vec![page.clone()]).await?;
        file.sync().await?;
        latencies.push(began.elapsed());
    }
    report("one synced 4 KiB overwrite", latencies, time);
    Ok(())
}

async fn await_voters(nodes: &[Arc<Node>]) -> Duration {
    let started = Instant::now();
    while nodes.iter().filter(|node| node.control.role().voter).count() < VOTERS {
        sleep(Duration::from_millis(5)).await;
    }
    started.elapsed()
}

async fn count_entries(node: &Node) -> Result<u64> {
    match node.control.ask(Query::Status, Freshness::Newest, WITHIN).await? {
        Answer::Status(status) => Ok(status.map_entries),
        _ => Err("the wrong kind of answer".into()),
    }
}

/// Node 0, which founded the pool and leads it, is killed by dropping its `runtime`.
async fn time_failover(nodes: &[Arc<Node>], runtime: Runtime, map_entries: u64) -> Result<()> {
    let (others, mut latencies, started) = (&nodes[1..], Vec::new(), Instant::now());
    for _ in 0..map_entries.saturating_sub(count_entries(&others[0]).await?).div_ceil(500) {
        latencies.push(others[0].append(500, &holders(others)).await?);
    }
    report("records of 500 extents", latencies, started.elapsed());
    let (entries, leads) = (count_entries(&others[0]).await?, nodes[0].control.role().leader);
    println!("{entries} map entries; the first leader still leads: {leads}");
    runtime.shutdown_background();
    let time = Duration::from_secs(10);
    let (latencies, replaced) = tokio::join!(load(others, 8, time), await_voters(others));
    report("8 clients from the leader's death", latencies?, time);
    println!("five voters again after {} ms", replaced.as_millis());
    Ok(())
}

async fn measure(dir: &Path, runtimes: &mut Vec<Runtime>, map_entries: Option<u64>) -> Result<()> {
    let (key, mut nodes) = (PoolKey::generate(), Vec::new());
    for (id, runtime) in (0..NODES).zip(&*runtimes) {
        nodes.push(start(NodeId(id), dir, &key, runtime.handle()).await?);
    }
    println!("five voters after {} ms", await_voters(&nodes).await.as_millis());
    let spec = ArraySpec {
        name: "rows".into(),
        shape: vec![0, EXTENT_BYTES],
        dtype: "u1".into(),
        item_bytes: 1,
        scratch: false,
        attrs: String::new(),
        fill: Default::default(),
    };
    let (txn, change) = (nodes[0].next_txn(), CatalogChange::Create { spec, mode: 0o644 });
    let create = Command::Catalog { txn, user: operator(), change, fresh_id: ARRAY };
    nodes[0].control.submit(create, WITHIN).await??;
    time_synced_writes(dir, Duration::from_secs(1)).await?;
    for (clients, time_ms) in [(1, 500), (1, 2000), (16, 2000), (256, 2000)] {
        let time = Duration::from_millis(time_ms);
        let what = format!("{clients} clients for {time_ms} ms");
        report(&what, load(&nodes[1..], clients, time).await?, time);
    }
    match map_entries {
        Some(map_entries) => time_failover(&nodes, runtimes.remove(0), map_entries).await,
        None => Ok(()),
    }
}

fn main() -> Result<()> {
    tracing_subscriber::fmt::init();
    let mut arguments = std::env::args().skip(1);
    let dir = tempfile::tempdir_in(arguments.next().ok_or("name a directory on the disk to use")?)?;
    let map_entries = arguments.next().map(|count| count.parse()).transpose()?;
    let runtime =
        |threads| Builder::new_multi_thread().worker_threads(threads).enable_all().build();
    let mut runtimes = (0..NODES).map(|_| runtime(1)).collect::<std::io::Result<_>>()?;
    runtime(4)?.block_on(measure(dir.path(), &mut runtimes, map_entries))
}
