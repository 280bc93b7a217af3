//! Killing the leader and another voter, and timing the pool's recovery.
//!
//! Each worker can reach only its own machine, so a victim is killed by the worker beside it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use saltpan_client::Pool;
use saltpan_proto::VOTERS;
use serde::{Deserialize, Serialize};

use crate::log::Log;
use crate::report::Report;
use crate::team::Team;

/// The longest that the pool promises to keep a commit waiting.
pub const STALL_LIMIT_MS: f64 = 10_000.0;
const LEAST_WORKERS: u64 = 7;
const RECOVER_WITHIN: Duration = Duration::from_secs(500);

#[derive(Default, Serialize, Deserialize)]
pub struct Victims {
    /// Each node's number and process.
    nodes: Vec<(u32, u32)>,
}

impl Victims {
    /// The leader and another voter, if `wanted`; otherwise nobody.
    pub fn choose(team: &mut Team, wanted: bool) -> Result<Self> {
        if !wanted {
            return Ok(Self::default());
        }
        ensure!(team.workers >= LEAST_WORKERS, "--kill-two needs at least {LEAST_WORKERS} nodes");
        ensure!(u64::from(team.pool.node().0) == team.worker, "run worker K on node K");
        team.broadcast("victims", |pool| {
            let nodes = pool.status()?.nodes.into_iter();
            let mut nodes: Vec<_> =
                nodes.filter_map(|node| Some((node.id.0, node.report?))).collect();
            nodes.sort_by_key(|(_, report)| (!report.leader, !report.voter));
            ensure!(nodes.first().is_some_and(|(_, first)| first.leader), "the leader is silent");
            Ok(Self { nodes: nodes.iter().take(2).map(|(id, report)| (*id, report.pid)).collect() })
        })
    }

    fn pid_beside(&self, worker: u64) -> Option<u32> {
        self.nodes.iter().find(|&&(node, _)| u64::from(node) == worker).map(|&(_, pid)| pid)
    }

    pub fn includes(&self, worker: u64) -> bool {
        self.pid_beside(worker).is_some()
    }

    /// Kills this worker's node after `delay`, if it is a victim.
    pub fn kill(&self, worker: u64, delay: Duration, log: &mut Log) -> Result<()> {
        let Some(pid) = self.pid_beside(worker) else { return Ok(()) };
        std::thread::sleep(delay);
        kill_process(Pid::from_raw(pid as i32).context("the node has no process")?, Signal::KILL)?;
        log.mark("killed");
        Ok(())
    }

    /// Goes on without their workers.
    pub fn exclude(&self, team: &mut Team) {
        team.present.retain(|&worker| !self.includes(worker));
    }

    /// Watches until the pool has five voters again, and nothing is under-protected.
    pub fn watch_recovery(&self, pool: &Pool, log: &mut Log) -> Result<()> {
        let (started, mut has_voters, mut is_repaired) = (Instant::now(), false, false);
        while !(self.nodes.is_empty() || has_voters && is_repaired) {
            ensure!(
                started.elapsed() < RECOVER_WITHIN,
                "the pool did not recover; report this bug"
            );
            std::thread::sleep(Duration::from_millis(250));
            let status = pool.status()?;
            let mut victims = status.nodes.iter().filter(|node| self.includes(node.id.0.into()));
            let are_down = victims.all(|node| !node.state.serves());
            let Some(directory) = status.directory.ok().filter(|_| are_down) else { continue };
            log.check(directory.lost_bytes == 0, || "two losses destroyed data".into());
            let reports = status.nodes.iter().filter_map(|node| node.report.as_ref());
            if !has_voters && reports.filter(|report| report.voter).count() >= VOTERS {
                has_voters = true;
                log.mark("five_voters");
            }
            if !is_repaired && directory.under_protected_bytes == 0 {
                is_repaired = true;
                log.mark("repaired");
            }
        }
        Ok(())
    }
}

pub fn report(log: &Log, report: &mut Report) {
    report.figure("kill_to_five_voters_s", log.seconds("killed", "five_voters"));
    report.figure("kill_to_repaired_s", log.seconds("killed", "repaired"));
}
