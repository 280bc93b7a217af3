//! Five voters, and the clients that speak for the job's nodes.

use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::try_join_all;
use rustix::time::{ClockId, clock_gettime};
use saltpan_consensus::{Config, Control, Freshness, found};
use saltpan_flash::DirectDisk;
use saltpan_net::{NetConfig, PoolKey, TcpNetwork};
use saltpan_proto::directory::{
    Answer, Applied, Coding, Command, Heartbeat, Query, REBOOT_GRACE, heartbeat_interval,
};
use saltpan_proto::recovery::Resume;
use saltpan_proto::{Incarnation, NodeId, VOTERS, Version};
use saltpan_runtime::{Host, Metrics};
use tokio::runtime::{Builder, Handle};
use tokio::time::sleep;

use super::slow_disk::Slow;

const CLIENTS: u32 = 64;
/// What an end call has.
pub const WITHIN: Duration = Duration::from_secs(10);
const TO_START: Duration = Duration::from_secs(120);

/// A member of the pool, with a lease.
pub struct Member {
    pub node: NodeId,
    pub incarnation: Incarnation,
    pub control: Control,
    /// The version that it is reading, or `u64::MAX`.
    pub pinned: AtomicU64,
}

/// A real part in the directory.
#[derive(Clone)]
struct Process {
    control: Control,
    address: String,
    /// The thread on which it applies the log.
    raft: Handle,
}

pub struct Pool {
    voters: Vec<Process>,
    pub members: Vec<Arc<Member>>,
}

/// They run until the process exits.
fn start_threads(name: &str, count: usize) -> Result<Handle> {
    let runtime =
        Builder::new_multi_thread().worker_threads(count).thread_name(name).enable_all().build()?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}

impl Process {
    /// The first has no `seeds`, and founds the pool. A voter has threads as a large node has.
    async fn start(
        (dir, key, sync): (&Path, &PoolKey, Duration),
        node: u32,
        seeds: Vec<String>,
    ) -> Result<Self> {
        let (raft, control) = match (node as usize) < VOTERS {
            true => (start_threads(&format!("raft-{node}"), 1)?, start_threads("control", 4)?),
            false => (Handle::current(), Handle::current()),
        };
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string();
        let net = NetConfig { listen: address.clone(), address: address.clone(), key: key.clone() };
        let metrics = Metrics::default();
        let network = TcpNetwork::bind(net, control.clone(), control, metrics.clone())?;
        let inner = DirectDisk::open(&dir.join(node.to_string()), metrics.clone())?;
        let disk = Arc::new(Slow { inner, sync });
        let config = Config {
            pool: key.pool_id(),
            node: NodeId(node),
            address: address.clone(),
            seeds,
            memory_bytes: 256 << 20,
        };
        let is_founder = config.seeds.is_empty();
        if is_founder {
            found(disk.clone(), &config).await?;
        }
        let control =
            Control::start(Host::real(raft.clone(), metrics), network, disk, config).await?;
        if is_founder {
            control.resume(Resume::without([])).await?;
        }
        control.ask(Query::Membership, Freshness::Newest, TO_START).await?;
        Ok(Self { control, address, raft })
    }

    /// Makes a member at its own address. One without flash only keeps the directory.
    async fn join(&self, node: u32, capacity_bytes: u64, members: usize) -> Result<Arc<Member>> {
        let (node, control) = (NodeId(node), self.control.clone());
        let join = Command::Join {
            node,
            after: Incarnation(0),
            instance: control.instance(),
            address: self.address.clone(),
            domain: node.to_string(),
            capacity_bytes,
            directory_bytes: 32 << 30,
            programs_only: false,
            release: Default::default(),
        };
        let Applied::Joined(incarnation) = submit(&control, join, TO_START).await? else {
            bail!("node {node} could not join");
        };
        let member = Arc::new(Member { node, incarnation, control, pinned: u64::MAX.into() });
        tokio::spawn(member.clone().hold_lease(heartbeat_interval(members)));
        submit(&member.control, Command::Ready { node, incarnation }, TO_START).await?;
        Ok(member)
    }
}

pub async fn submit(control: &Control, command: Command, within: Duration) -> Result<Applied> {
    Ok(control.submit(command, within).await.map_err(|silence| anyhow!(silence.why))??)
}

impl Member {
    async fn hold_lease(self: Arc<Self>, interval: Duration) {
        let (mut newest, mut membership) = (Version(0), Version(self.incarnation.0));
        sleep(interval.mul_f64(rand::random())).await;
        for sequence in 1.. {
            let heartbeat = Heartbeat {
                node: self.node,
                incarnation: self.incarnation,
                sequence,
                horizon: newest.min(Version(self.pinned.load(Relaxed))),
                pins: Default::default(),
                open_writers: 0,
                coding: Coding { most_data_shards: 12, is_wide: true, least_coded_bytes: 1 << 20 },
                has_dependants: false,
                has_lapsed_writers: false,
                programs: Default::default(),
                flash_need: None,
                holds_writes_of: None,
                topped_up_for: Version(u64::MAX),
                membership,
                most_extent_bytes: u64::MAX,
                flash_latency: Duration::ZERO,
                repair_grace: REBOOT_GRACE,
                peers: Default::default(),
                activity: sequence,
                tasks_wanted: 0,
                flash_claims: Default::default(),
                tasks_done: Vec::new(),
                repaired_bytes: 0,
            };
            if let Ok(reply) = self.control.heartbeat(heartbeat, WITHIN).await {
                newest = reply.version;
                membership = reply.membership.map_or(membership, |it| it.changed);
            }
            sleep(interval).await;
        }
    }
}

impl Pool {
    pub async fn start(dir: &Path, nodes: u32, sync: Duration) -> Result<Self> {
        let (key, started) = (PoolKey::generate(), Instant::now());
        let (site, mut voters) = ((dir, &key, sync), Vec::<Process>::new());
        let seeds = |voters: &[Process]| Vec::from_iter(voters.iter().map(|it| it.address.clone()));
        for node in 0..VOTERS as u32 {
            let voter = Process::start(site, node, seeds(&voters)).await?;
            voter.join(node, 0, VOTERS).await?;
            voters.push(voter);
        }
        while !voters.iter().all(|it| it.control.role().voter) {
            ensure!(started.elapsed() < TO_START, "the voters did not all get their votes");
            sleep(Duration::from_millis(50)).await;
        }
        // Each client has the id of the first node that it speaks for.
        let ids = VOTERS as u32..VOTERS as u32 + nodes;
        let start = |node| Process::start(site, node, seeds(&voters));
        let clients = try_join_all(ids.clone().take(CLIENTS as usize).map(start)).await?;
        let join = |(node, client)| Process::join(client, node, 1 << 40, VOTERS + nodes as usize);
        let members = try_join_all(ids.zip(clients.iter().cycle()).map(join)).await?;
        // Until every node has heard of every other, heartbeats are much larger than usual.
        sleep(2 * heartbeat_interval(members.len())).await;
        Ok(Self { voters, members })
    }

    pub async fn version(&self) -> Result<Version> {
        match self.voters[0].control.ask(Query::Version, Freshness::Newest, WITHIN).await? {
            Answer::Version(version) => Ok(version),
            other => bail!("the leader answered {other:?}"),
        }
    }

    /// Its place among the voters.
    pub fn leader(&self) -> Result<usize> {
        self.voters.iter().position(|it| it.control.role().leader).context("there is no leader")
    }

    /// The processor time so far of the thread on which each voter applies the log and answers.
    pub async fn voters_cpu_s(&self) -> Result<Vec<f64>> {
        let used = async || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
        let all = try_join_all(self.voters.iter().map(|it| it.raft.spawn(used()))).await?;
        all.into_iter().map(|it| Ok(it?.as_secs_f64())).collect()
    }
}
