//! A job that is larger than any pool that fits a machine, as its directory sees it.
//!
//! Five real voters run in this process, over TCP and with their logs in files. The nodes are pretence:
//! a few real clients speak for them all, hold their leases, and send what a node sends for its ranks.
//! In each step every rank updates its tile of each variable and reads a halo, and then reads both back.
//! No shard is written, so this shows the directory's part of a step and nothing else.
//!
//! It is a program of its own, since `saltpan-bench` has the allocator of the C library.

mod allocator;
mod node;
mod pool;
mod slow_disk;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures::future::try_join_all;
use saltpan_runtime::on_behalf_of;

use self::node::{Job, Node};
use self::pool::Pool;

/// What thousands of nodes send the directory for a job's steps, replayed through real voters
#[derive(Debug, Parser)]
struct Replay {
    /// How many nodes the job has.
    #[arg(long, default_value_t = 2500, value_parser = clap::value_parser!(u32).range(16..=10_000))]
    nodes: u32,
    /// How many ranks each has. Their tiles are a strip.
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u64).range(1..=128))]
    ranks: u64,
    /// How many strips make a row of the ocean. It must divide --nodes.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..))]
    strips: u32,
    /// How many arrays each rank writes.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=16))]
    variables: u64,
    /// How many steps to take. The first finds the arrays empty, and is left out of the worst figures.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(2..))]
    steps: u32,
    /// What to add to each sync of a voter's log.
    #[arg(long, default_value_t = 15)]
    sync_ms: u64,
    /// How long the ranks compute between two phases.
    #[arg(long, default_value_t = 1000)]
    pause_ms: u64,
    /// Where to make the voters' directory, which is deleted afterwards.
    #[arg(long, default_value = "/var/tmp")]
    dir: PathBuf,
}

#[derive(Clone, Copy)]
enum Phase {
    Begin,
    End,
    ReadBack,
}

const PHASES: [(Phase, &str); 3] =
    [(Phase::Begin, "begin"), (Phase::End, "end"), (Phase::ReadBack, "read-back")];

#[tokio::main]
async fn main() -> Result<()> {
    let replay = Replay::parse();
    ensure!(replay.nodes.is_multiple_of(replay.strips), "--strips must divide --nodes");
    let dir = tempfile::tempdir_in(&replay.dir)?;
    let pool = Pool::start(dir.path(), replay.nodes, Duration::from_millis(replay.sync_ms)).await?;
    replay.take_steps(&pool).await
}

impl Replay {
    async fn take_steps(&self, pool: &Pool) -> Result<()> {
        let job = Job::create(pool, self.ranks, self.strips, self.variables).await?;
        let mut nodes = Vec::from_iter((0..self.nodes).map(|number| Node::new(&job, number)));
        let (mut worst_s, mut worst_leader_s) = (0f64, 0f64);
        for step in 0..self.steps {
            let (mut step_s, mut leader_s) = (0.0, 0.0);
            for (phase, name) in PHASES {
                nodes.iter_mut().for_each(|node| node.prepare(phase, step));
                tokio::time::sleep(Duration::from_millis(self.pause_ms)).await;
                let (leader, before) = (pool.leader()?, pool.voters_cpu_s().await?);
                let (first, started) = (pool.version().await?, Instant::now());
                let run = |node: Node| tokio::spawn(on_behalf_of(job.user.uid, node.run(phase)));
                let done = try_join_all(nodes.into_iter().map(run)).await?;
                let (took_s, after) = (started.elapsed().as_secs_f64(), pool.voters_cpu_s().await?);
                let entries = pool.version().await?.0 - first.0;
                nodes = done.into_iter().collect::<Result<_>>().context(name)?;
                check(&mut nodes, phase, step)?;
                ensure!(pool.leader()? == leader, "the lead changed during step {step}");
                let used_s = after[leader] - before[leader];
                print!("{name} {took_s:.2} s, leader {used_s:.2} s, {entries} entries; ");
                (step_s, leader_s) = (step_s + took_s, leader_s + used_s);
            }
            println!("step {step}");
            if step > 0 {
                (worst_s, worst_leader_s) = (worst_s.max(step_s), worst_leader_s.max(leader_s));
            }
        }
        let ranks = job.ranks();
        println!(
            "{ranks} ranks: worst step {worst_s:.2} s, and {worst_leader_s:.2} s of the leader's thread"
        );
        Ok(())
    }
}

/// Checks every answer of a phase, on all cores. A real node does as much for itself.
fn check(nodes: &mut [Node], phase: Phase, step: u32) -> Result<()> {
    let each = nodes.len().div_ceil(std::thread::available_parallelism()?.get());
    std::thread::scope(|scope| {
        let check = |some: &mut [Node]| some.iter_mut().try_for_each(|it| it.check(phase, step));
        let threads =
            Vec::from_iter(nodes.chunks_mut(each).map(|it| scope.spawn(move || check(it))));
        threads.into_iter().try_for_each(|it| it.join().expect("a check does not panic"))
    })
}
