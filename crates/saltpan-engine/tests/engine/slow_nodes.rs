//! Nodes that are in service but of little use: slow, stuttering, or out of their peers' reach.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use saltpan_engine::{Config, LayoutPolicy};
use saltpan_proto::directory::NodeState;
use saltpan_proto::{Intent, NodeId};
use saltpan_runtime::fake::{Conditions, World};
use tokio::time::{Instant, sleep, timeout};

use crate::pool::{Node, Pool, address, begin, create, read, total};

const SLAB_BYTES: usize = 6 << 20;
const RANKS: usize = 2;
const AVOIDED_WITHIN: Duration = Duration::from_secs(5);

/// Ranks that each write a slab, and then read their neighbour's.
struct Job<'a> {
    ranks: Vec<&'a Node>,
    sweeps: u8,
}

impl<'a> Job<'a> {
    async fn start(nodes: &'a [Node], not_on: usize) -> Self {
        let others = (0..nodes.len()).filter(|&it| it != not_on);
        let ranks = Vec::from_iter(others.take(RANKS).map(|it| &nodes[it]));
        create(&ranks[0].engine, RANKS * SLAB_BYTES).await;
        Self { ranks, sweeps: 0 }
    }

    async fn sweep(&mut self) {
        self.sweeps = self.sweeps.wrapping_add(1);
        let value = self.sweeps;
        join_all(self.ranks.iter().enumerate().map(|(rank, node)| async move {
            let txn = begin(&node.engine, Intent::Write, slab(rank)).await.unwrap();
            txn.write(0, &[(0, &contents(rank, value))]).await.unwrap();
            txn.commit(Duration::from_secs(10)).await.unwrap();
        }))
        .await;
        self.check().await;
    }

    async fn check(&self) {
        join_all(self.ranks.iter().enumerate().map(|(rank, node)| async move {
            let next = (rank + 1) % RANKS;
            let txn = begin(&node.engine, Intent::Read, slab(next)).await.unwrap();
            assert!(read(&txn).await.unwrap() == contents(next, self.sweeps));
        }))
        .await;
    }

    /// The mean time of the sweeps that it makes in so long, with some arithmetic between them.
    async fn run_for(&mut self, time: Duration) -> Duration {
        let (until, mut times) = (Instant::now() + time, Vec::new());
        while Instant::now() < until {
            let started = Instant::now();
            self.sweep().await;
            times.push(started.elapsed());
            sleep(Duration::from_millis(400)).await;
        }
        times.iter().sum::<Duration>() / times.len() as u32
    }
}

fn slab(rank: usize) -> Range<usize> {
    rank * SLAB_BYTES..(rank + 1) * SLAB_BYTES
}

/// No two shards are alike, so that one in another's place shows.
fn contents(rank: usize, value: u8) -> Vec<u8> {
    let period = Vec::from_iter((0..251u8).map(|at| (at ^ value).wrapping_add(rank as u8)));
    let mut bytes = period.repeat(SLAB_BYTES / period.len() + 1);
    bytes.truncate(SLAB_BYTES);
    bytes
}

async fn found(world: World, nodes: usize) -> (Pool, Vec<Node>) {
    Pool::found(world, nodes, |config| Config { layout: LayoutPolicy::Striped, ..config }).await
}

fn leader(nodes: &[Node]) -> usize {
    nodes.iter().position(|node| node.control.role().leader).unwrap()
}

fn named(nodes: &[Node]) -> Vec<usize> {
    let is_named = |node| total(node, "answers_slow") + total(node, "flash_slow") > 0;
    (0..nodes.len()).filter(|&it| is_named(&nodes[it..=it])).collect()
}

#[derive(Clone, Copy, Debug)]
enum Harm {
    Link { mbit_per_s: u64 },
    LostPackets,
    ResentPackets { percent: u64 },
    Stutter { stopped_ms: u64 },
    Disk { latency_ms: u64 },
}

impl Harm {
    async fn during<T>(
        self,
        (pool, nodes): (&Pool, &[Node]),
        slow: usize,
        work: impl Future<Output = T>,
    ) -> T {
        let (network, host) = (&pool.network, &nodes[slow].host);
        let harm = async {
            match self {
                Self::Link { mbit_per_s } => {
                    network.set_narrow_link(&address(slow), Some(mbit_per_s * 125_000));
                }
                Self::LostPackets => {
                    let conditions = Conditions { stall_percent: 30, ..Conditions::default() };
                    network.set_conditions_at(&address(slow), Some(conditions));
                }
                Self::Disk { latency_ms } => {
                    pool.disks[slow].set_latency_ms(latency_ms..latency_ms + 1)
                }
                Self::ResentPackets { percent } => network.set_lossy_link(&address(slow), percent),
                Self::Stutter { stopped_ms } => loop {
                    host.stutter(Duration::from_millis(stopped_ms), Duration::from_millis(10))
                        .await;
                },
            }
            std::future::pending().await
        };
        let done = tokio::select! {
            biased;
            never = harm => never,
            done = work => done,
        };
        network.set_narrow_link(&address(slow), None);
        network.set_conditions_at(&address(slow), None);
        network.set_lossy_link(&address(slow), 0);
        if let Self::Disk { .. } = self {
            pool.disks[slow].set_latency_ms(0..2);
        }
        host.resume();
        done
    }
}

fn costs_no_more_than_a_dead_node(harm: Harm, size: usize, leads: bool) {
    costs_no_more_on_seed(0, harm, size, leads);
}

fn costs_no_more_on_seed(seed: u64, harm: Harm, size: usize, leads: bool) {
    World::run(seed, async |world| {
        let (pool, nodes) = found(world, size).await;
        let slow = (leader(&nodes) + usize::from(!leads) * 3) % size;
        let mut job = Job::start(&nodes, slow).await;
        let usual = job.run_for(Duration::from_secs(3)).await;
        let harmed = async {
            let started = Instant::now();
            job.run_for(AVOIDED_WITHIN).await;
            assert!(started.elapsed() < AVOIDED_WITHIN + Duration::from_secs(1));
            let sweep = job.run_for(Duration::from_secs(5)).await;
            assert!(sweep <= usual * 6 / 5, "{harm:?}: sweeps take {sweep:?}, and took {usual:?}");
            assert_eq!(named(&nodes), [slow], "{harm:?}");
            let status = job.ranks[0].engine.status().await;
            assert_eq!(status.directory.unwrap().under_protected_bytes, 0);
        };
        harm.during((&pool, &nodes), slow, harmed).await;
        sleep(AVOIDED_WITHIN).await;
        assert_eq!(named(&nodes), [0usize; 0]);
        let received = total(&nodes[slow..=slow], "shards_received_bytes");
        job.run_for(Duration::from_secs(2)).await;
        assert!(total(&nodes[slow..=slow], "shards_received_bytes") > received);
    });
}

#[test]
fn a_node_behind_a_slow_link_is_named_and_avoided_until_it_recovers() {
    costs_no_more_than_a_dead_node(Harm::Link { mbit_per_s: 10 }, 8, false);
    costs_no_more_than_a_dead_node(Harm::Link { mbit_per_s: 10 }, 9, true);
    costs_no_more_than_a_dead_node(Harm::Link { mbit_per_s: 100 }, 8, false);
}

#[test]
fn a_node_that_loses_packets_is_named_and_avoided_until_it_recovers() {
    costs_no_more_than_a_dead_node(Harm::LostPackets, 8, false);
}

#[test]
fn a_node_that_stutters_is_named_and_avoided_until_it_recovers() {
    costs_no_more_than_a_dead_node(Harm::Stutter { stopped_ms: 190 }, 8, false);
    costs_no_more_than_a_dead_node(Harm::Stutter { stopped_ms: 190 }, 8, true);
}

/// The mean is 1.1 times the usual, so only about one seed in thirty is over the limit. Seed 17 is, and
/// the later ones are there for when a change shifts the traces.
#[test]
#[should_panic(expected = "sweeps take")] // Known issue KN48.
fn a_node_that_stutters_costs_as_little_whatever_the_seed() {
    for seed in 17..300 {
        costs_no_more_on_seed(seed, Harm::Stutter { stopped_ms: 190 }, 8, false);
    }
}

/// The job never rests, since a mild fault is named only if it keeps peers waiting for much of the time.
#[test]
fn a_mild_fault_is_named_and_avoided_until_it_passes() {
    for harm in [
        Harm::ResentPackets { percent: 3 },
        Harm::Stutter { stopped_ms: 40 },
        Harm::Disk { latency_ms: 30 },
    ] {
        World::run(0, async |world| {
            let (pool, nodes) = found(world, 8).await;
            let mut job = Job::start(&nodes, 7).await;
            let usual = job.run_for(Duration::from_secs(3)).await;
            let harmed = async {
                let started = Instant::now();
                while total(&nodes, "times_named_slow") == 0 {
                    job.sweep().await;
                    assert!(started.elapsed() < AVOIDED_WITHIN, "{harm:?}");
                }
                let sweep = job.run_for(Duration::from_secs(10)).await;
                assert!(
                    sweep <= usual * 6 / 5,
                    "{harm:?}: sweeps take {sweep:?}, and took {usual:?}"
                );
                assert_eq!(named(&nodes), [7], "{harm:?}");
            };
            harm.during((&pool, &nodes), 7, harmed).await;
            sleep(AVOIDED_WITHIN).await;
            assert_eq!(named(&nodes), [0usize; 0], "{harm:?}");
        });
    }
}

#[test]
fn a_slow_node_runs_no_repair_and_serves_none() {
    World::run(0, async |world| {
        let (pool, nodes) = found(world, 10).await;
        let mut job = Job::start(&nodes, 9).await;
        job.sweep().await;
        let mut holders = (RANKS..10).rev().filter(|&it| nodes[it].store.shard_count() == 2);
        let (slow, dead) = (holders.next().unwrap(), holders.next().unwrap());
        let harmed = async {
            sleep(2 * AVOIDED_WITHIN).await;
            assert_eq!(named(&nodes), [slow]);
            let work = || {
                ["repaired_bytes", "shards_served_bytes"].map(|it| total(&nodes[slow..=slow], it))
            };
            let before = work();
            nodes[dead].host.kill();
            sleep(Duration::from_secs(20)).await;
            assert_eq!(total(&nodes, "repaired_bytes"), (RANKS * SLAB_BYTES) as u64);
            assert_eq!(work(), before);
        };
        Harm::Stutter { stopped_ms: 190 }.during((&pool, &nodes), slow, harmed).await;
        job.check().await;
    });
}

#[test]
fn a_leader_that_stutters_gives_way_although_no_data_moves() {
    for (seed, stopped_ms) in (0..).zip([190; 8].into_iter().chain([240, 300, 450, 550, 690])) {
        World::run(seed, async |world| {
            let (pool, nodes) = found(world, [3, 5, 8][seed as usize % 3]).await;
            let slow = leader(&nodes);
            let others_lead =
                || (0..nodes.len()).any(|it| it != slow && nodes[it].control.role().leader);
            let harmed = async {
                sleep(AVOIDED_WITHIN).await;
                for _ in 0..30 {
                    assert!(others_lead(), "seed {seed}");
                    sleep(Duration::from_secs(1)).await;
                }
            };
            Harm::Stutter { stopped_ms }.during((&pool, &nodes), slow, harmed).await;
        });
    }
}

#[test]
fn the_lead_is_not_passed_round_if_whoever_has_it_seems_slow() {
    World::run(0, async |world| {
        let (pool, nodes) = found(world, 3).await;
        pool.network.buffer_for_paused_hosts();
        let (until, mut leaders) = (Instant::now() + Duration::from_secs(28), Vec::new());
        while Instant::now() < until {
            leaders.extend(nodes.iter().position(|node| node.control.role().leader));
            let host = &nodes[*leaders.last().unwrap()].host;
            host.stutter(Duration::from_millis(90), Duration::from_millis(10)).await;
        }
        leaders.dedup();
        assert!((2..=nodes.len() + 1).contains(&leaders.len()), "the lead went round: {leaders:?}");
    });
}

#[test]
fn nor_is_it_if_whoever_has_it_has_a_slow_disk() {
    World::run(0, async |world| {
        let (pool, nodes) = found(world, 3).await;
        create(&nodes[0].engine, 1).await;
        let (until, mut leaders) = (Instant::now() + Duration::from_secs(28), Vec::new());
        while Instant::now() < until {
            leaders.extend(nodes.iter().position(|node| node.control.role().leader));
            for (node, disk) in pool.disks.iter().enumerate() {
                disk.set_latency_ms(if leaders.last() == Some(&node) { 200..201 } else { 0..2 });
            }
            begin(&nodes[0].engine, Intent::Write, 0..1).await.unwrap();
        }
        leaders.dedup();
        assert!((2..=nodes.len() + 1).contains(&leaders.len()), "the lead went round: {leaders:?}");
    });
}

#[test]
fn a_commit_that_has_gone_round_a_late_holder_survives_its_loss_and_two_more() {
    World::run(0, async |world| {
        let (pool, nodes) = found(world, 8).await;
        let mut job = Job::start(&nodes, 7).await;
        pool.network.set_narrow_link(&address(7), Some(100_000));
        timeout(Duration::from_secs(3), job.sweep()).await.unwrap();
        let mut lost = Vec::from_iter(&nodes[RANKS..7]);
        lost.sort_by_key(|node| node.control.role().voter);
        lost[..2].iter().chain([&&nodes[7]]).for_each(|node| node.host.kill());
        job.check().await;
    });
}

#[test]
fn a_late_shard_is_rebuilt_from_parity_and_one_that_cannot_be_is_waited_for() {
    World::run(0, async |world| {
        let (pool, nodes) = found(world, 8).await;
        let mut job = Job::start(&nodes, 7).await;
        job.sweep().await;
        let served = |&it: &usize| total(&nodes[it..=it], "shards_served_bytes");
        let slow = (RANKS..8).max_by_key(served).unwrap();
        pool.network.set_narrow_link(&address(slow), Some(600_000));
        timeout(Duration::from_secs(2), job.check()).await.unwrap();
        assert!(total(&nodes, "degraded_read_bytes") > 0);
        pool.network.set_narrow_link(&address(slow), Some(4_000_000));
        (RANKS..8).filter(|&it| it != slow).take(2).for_each(|it| nodes[it].host.kill());
        sleep(Duration::from_secs(7)).await;
        assert_eq!(named(&nodes), [slow]);
        job.check().await;
    });
}

#[test]
fn nobody_is_suspected_when_every_link_is_the_limit() {
    World::run(0, async |world| {
        let (pool, nodes) = found(world, 8).await;
        // The queues gather at node 7.
        for (number, mb_per_s) in [40, 40, 10, 11, 10, 12, 10, 7].into_iter().enumerate() {
            pool.network.set_bandwidth_to(&address(number), mb_per_s * 1_000_000);
        }
        let mut job = Job::start(&nodes, 7).await;
        for _ in 0..30 {
            job.sweep().await;
        }
        assert_eq!(total(&nodes, "slow_peers_found"), 0);
        assert!(total(&nodes, "echo_sent_bytes") <= total(&nodes, "shards_received_bytes") / 50);
    });
}

async fn states(node: &Node) -> Vec<NodeState> {
    node.engine.status().await.nodes.iter().map(|node| node.state).collect()
}

#[test]
fn nodes_that_cannot_be_dialled_are_down_and_repaired_until_they_can_be() {
    World::run(0, async |world| {
        let (pool, mut nodes) = found(world, 8).await;
        let blocked = [leader(&nodes), 7];
        Job::start(&nodes, blocked[0]).await.sweep().await;
        blocked.iter().for_each(|&it| pool.network.set_undiallable(&address(it), true));
        nodes[7].host.kill();
        nodes[7] = pool.start(7).await;
        sleep(AVOIDED_WITHIN).await;
        let sound = &nodes[(0..8).find(|it| !blocked.contains(it)).unwrap()];
        for _ in 0..30 {
            let states = states(sound).await;
            assert_eq!(blocked.map(|it| states[it]), [NodeState::Down; 2]);
            assert!(blocked.iter().all(|&it| nodes[it].engine.check_diallable().is_err()));
            sleep(Duration::from_secs(1)).await;
        }
        let status = sound.engine.status().await;
        assert_eq!(status.directory.unwrap().under_protected_bytes, 0);
        let reports = status.nodes.into_iter().filter_map(|node| node.report);
        assert!(reports.flat_map(|report| report.undiallable).any(|id| id == NodeId(7)));

        blocked.iter().for_each(|&it| pool.network.set_undiallable(&address(it), false));
        sleep(AVOIDED_WITHIN).await;
        assert_eq!(states(sound).await, [NodeState::Up; 8]);
        assert!(nodes.iter().all(|node| node.engine.check_diallable().is_ok()));
    });
}

/// The peers that each node says that it cannot reach, if any, as `asked` learns it.
async fn unreachable(asked: &Node) -> Vec<(usize, Vec<usize>)> {
    let reports = asked.engine.status().await.nodes.into_iter().map(|it| it.report);
    let peers = reports.map(|it| it.unwrap_or_default().unreachable);
    let peers = peers.map(|it| Vec::from_iter(it.iter().map(|id| id.0 as usize)));
    peers.enumerate().filter(|(_, peers)| !peers.is_empty()).collect()
}

#[test]
fn both_ends_report_a_cut_link_in_an_idle_pool_and_nobody_reports_a_dead_node() {
    World::run(0, async |world| {
        let (pool, nodes) = found(world, 8).await;
        let asked = &nodes[leader(&nodes)];
        let others = Vec::from_iter((0..8).filter(|&it| it != leader(&nodes)));
        let [one, other, dead] = [others[0], others[3], others[5]];
        nodes[dead].host.kill();
        for _ in 0..20 {
            sleep(Duration::from_secs(1)).await;
            assert_eq!(unreachable(asked).await, []);
        }
        pool.cut(one, other);
        sleep(Duration::from_secs(15)).await;
        assert_eq!(unreachable(asked).await, [(one, vec![other]), (other, vec![one])]);
        pool.heal();
        sleep(Duration::from_secs(4)).await;
        assert_eq!(unreachable(asked).await, []);
    });
}

#[test]
fn status_tells_a_node_that_the_leader_hears_from_one_that_is_frozen() {
    World::run(0, async |world| {
        let (pool, nodes) = found(world, 8).await;
        let others = Vec::from_iter((0..8).filter(|&it| !nodes[it].control.role().voter));
        let [asked, heard, frozen] = others[..].try_into().unwrap();
        pool.cut(asked, heard);
        nodes[frozen].host.pause();
        let status = nodes[asked].engine.status().await;
        let missing = status.nodes.iter().filter(|it| it.report.is_none());
        let missing = Vec::from_iter(missing.map(|it| (it.id.0 as usize, it.is_late)));
        assert_eq!(missing, [(heard, true), (frozen, false)]);
    });
}
