//! What the pool says to itself: for each transaction, and when nothing is going on.

use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::arrays::{Found, commit_pattern, inspect};
use crate::log::Log;
use crate::metrics::Sample;
use crate::report::Report;
use crate::team::Team;

const PAGE_BYTES: u64 = 4096;
const MESSAGES: &str = "control_messages_sent";

#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Control {
    /// How often each worker commits 4 KiB and then reads it: two transactions.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    rounds: u64,
    /// The seconds given to unused connections to close, before the idle pool is measured.
    #[arg(long, default_value_t = 25)]
    settle_s: u64,
    /// The seconds for which it is measured.
    #[arg(long, default_value_t = 10)]
    idle_s: u64,
}

impl Control {
    pub fn work(&self, team: &mut Team) -> Result<Log> {
        let array = team.array("pages", &[team.workers * self.rounds * PAGE_BYTES])?;
        let mut log = Log::default();
        team.sample_metrics("before", &mut log)?;
        for page in team.worker * self.rounds..(team.worker + 1) * self.rounds {
            let bytes = page * PAGE_BYTES..(page + 1) * PAGE_BYTES;
            log.time("write", || commit_pattern(&team.pool, array, &bytes))?;
            let found = log.time("read", || inspect(&team.pool, array, &bytes))?;
            log.check(found == Found::Pattern, || format!("page {page} read wrong"));
        }
        team.sample_metrics("after", &mut log)?;
        team.finish()?;
        // The other workers leave, since one that waits keeps asking.
        if team.is_root() {
            for (name, seconds) in [("settled", self.settle_s), ("idle", self.idle_s)] {
                std::thread::sleep(Duration::from_secs(seconds));
                log.samples.insert(name.into(), Sample::take(&team.pool)?);
            }
        }
        Ok(log)
    }

    pub fn report(&self, log: &Log, report: &mut Report) {
        let intervals = log.interval("before", "after").zip(log.interval("settled", "idle"));
        let Some((busy, idle)) = intervals else { return };
        let transactions = (2 * self.rounds * report.workers()) as f64;
        // Heartbeats and the barriers around the work are counted too.
        report.figure("messages_per_transaction", busy.gains(MESSAGES).sum() as f64 / transactions);
        // The root's node asks every other for its counters.
        let special = [&idle.after.voters[..], &[0]].concat();
        let (sent, connections) = (idle.gains(MESSAGES), idle.after.levels("connections"));
        report.figure(
            "idle_leader_messages_per_s",
            sent.of(idle.after.leader) as f64 / idle.seconds(),
        );
        report.figure("idle_leader_connections", connections.of(idle.after.leader));
        report.figure("idle_leader_cores", idle.leader_cores("cpu_us"));
        let (sent, connections) = (sent.without(&special), connections.without(&special));
        report.figure("idle_node_messages_per_s", sent.mean() / idle.seconds());
        report.figure("idle_node_connections", connections.mean());
        report.figure("idle_node_most_connections", connections.max());
    }
}
