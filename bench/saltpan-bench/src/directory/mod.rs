//! The directory under load: lookups, begins and small commits on a large map.
//!
//! The array has a row of 64 MiB for each entry, and only a small *cell* at the start of each row is
//! written. So the map, its extents and its address space are those of a vast dataset, and the flash
//! that it takes is not. With `--stripes` each row is instead one tiny stripe, and a thousand writers
//! fill them all, in slabs: that is the map which a job leaves.

mod clients;
mod freshness;

use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use saltpan_client::{Transaction, Version};
use saltpan_proto::Size;
use serde::{Deserialize, Serialize};

use self::clients::{Cells, Committer, Pace, ROW_BYTES};
use crate::log::Log;
use crate::losses::{self, STALL_LIMIT_MS, Victims};
use crate::metrics::Interval;
use crate::report::Report;
use crate::team::Team;

const FLAT_OUT: Pace = Pace::Pausing(Duration::ZERO);
const PHASES: [Phase; 7] = [
    Phase::Warming,
    Phase::Lookups,
    Phase::Versions,
    Phase::Begins,
    Phase::Locked,
    Phase::Commits,
    Phase::Half,
];

#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Directory {
    /// How many entries the map has, each with an extent of its own. 900000 stand for 60 TB.
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u64).range(1..1 << 30))]
    entries: u64,
    /// Instead, load this many tiny stripes, in a slab for each of --writers. A million stand for 60 TB.
    #[arg(long, conflicts_with = "entries", value_parser = clap::value_parser!(u64).range(1..1 << 30))]
    stripes: Option<u64>,
    /// The size of such a stripe: the nodes' `shard_size` times their `data_shards`.
    #[arg(long, default_value = "24KiB", requires = "stripes")]
    stripe: Size,
    /// How many transactions write them.
    #[arg(long, default_value_t = 1000, requires = "stripes")]
    writers: u64,
    /// How many clients each worker has: threads, each with a connection of its own.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..=256))]
    clients: u64,
    /// How long each phase runs.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// In the phases that are not about commits, one client of each worker commits, with this pause.
    #[arg(long, default_value_t = 50)]
    commit_pause_ms: u64,
    /// By how much the machines' clocks may differ, for the check of freshness between them.
    #[arg(long, default_value_t = 0)]
    clock_skew_ms: u64,
    /// Add a phase of commits in which the leader and another voter are killed.
    #[arg(long)]
    kill_two: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// As the next, while the nodes have yet to fetch the map.
    Warming,
    /// Small reads inside transactions that stay open, all at one version, as a job's are.
    Lookups,
    /// As the last, but each client moves on to the newest version every second.
    Versions,
    /// A transaction for each small read.
    Begins,
    /// Small commits that take their locks at a begin call.
    Locked,
    /// Small assignments, as fast as they go.
    Commits,
    /// Likewise, at half that rate.
    Half,
    /// One committer on each node, while two voters die.
    Failover,
}

impl Phase {
    fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

impl Directory {
    pub fn tiny_stripe(&self) -> Option<Size> {
        self.stripes.map(|_| self.stripe)
    }

    fn rows(&self) -> u64 {
        self.stripes.unwrap_or(self.entries)
    }

    pub fn work(&self, team: &mut Team) -> Result<Log> {
        let all_clients = team.workers * self.clients;
        let (rows, row_bytes) = (self.rows(), self.tiny_stripe().map_or(ROW_BYTES, |it| it.0));
        ensure!(rows >= all_clients, "give at least {all_clients} --entries or --stripes");
        let array = team.array("cells", &[rows, row_bytes])?;
        let (slabs, last_commit) = (self.stripes.map(|_| self.writers), Mutex::default());
        let cells = Cells { array, rows, row_bytes, slabs, all_clients, last_commit };
        let committers =
            team.share(all_clients).map(|number| Ok(Committer::new(team.connect()?, number)));
        let mut committers: Vec<_> = committers.collect::<Result<_>>()?;
        let mut log = Log::default();
        team.sample_metrics("empty", &mut log)?;
        log.merge(Log::of_threads(&mut committers, |client, log| client.load(&cells, log))?);
        team.sample_metrics("load", &mut log)?;
        let mut pinned = Some(cells.open(&team.pool, None)?);
        for phase in PHASES {
            pinned.take_if(|_| phase == Phase::Versions);
            let at = pinned.as_ref().map(Transaction::version);
            log.merge(self.run(phase, at, &cells, &mut committers)?);
            team.sample_metrics(&phase.name(), &mut log)?;
        }
        if self.kill_two {
            self.fail_over(team, &cells, &mut committers, &mut log)?;
        }
        if team.present.contains(&team.worker) {
            log.merge(Log::of_threads(&committers, |client, log| client.read_back(&cells, log))?);
            team.finish()?;
        }
        Ok(log)
    }

    fn run(
        &self,
        phase: Phase,
        at: Option<Version>,
        cells: &Cells,
        committers: &mut [Committer],
    ) -> Result<Log> {
        let (name, until) = (phase.name(), Instant::now() + Duration::from_secs(self.seconds));
        Log::of_threads(committers.iter_mut().enumerate(), |(place, client), log| {
            log.mark(&name);
            client.locks_first = phase == Phase::Locked;
            match (phase, place) {
                (Phase::Locked, _) => {
                    client.commit_until(cells, until, FLAT_OUT, "locked_commit", log)
                }
                (Phase::Commits, _) => client.commit_until(cells, until, FLAT_OUT, "commit", log),
                (Phase::Half, _) => {
                    let pace = Pace::Every(2 * client.period);
                    client.commit_until(cells, until, pace, "commit_at_half_load", log);
                }
                (_, 0) => {
                    let name = format!("commit_during_{name}");
                    let pace = Pace::Pausing(Duration::from_millis(self.commit_pause_ms));
                    client.commit_until(cells, until, pace, &name, log);
                }
                (Phase::Warming | Phase::Lookups, _) => {
                    cells.look_up_until(&cells.open(&client.pool, at)?, until, &name, log)?;
                }
                (Phase::Versions, _) => {
                    while Instant::now() < until {
                        let next = until.min(Instant::now() + Duration::from_secs(1));
                        cells.look_up_until(&cells.open(&client.pool, None)?, next, &name, log)?;
                    }
                }
                (Phase::Begins, _) => cells.begin_until(&client.pool, until, log)?,
                (Phase::Failover, _) => {}
            }
            log.mark(&name);
            Ok(())
        })
    }

    fn fail_over(
        &self,
        team: &mut Team,
        cells: &Cells,
        committers: &mut [Committer],
        log: &mut Log,
    ) -> Result<()> {
        let victims = Victims::choose(team, true)?;
        victims.exclude(team);
        if victims.includes(team.worker) {
            return victims.kill(team.worker, Duration::from_secs(self.seconds) / 5, log);
        }
        std::thread::scope(|scope| {
            let commits = scope.spawn(|| self.run(Phase::Failover, None, cells, committers));
            if team.is_root() {
                victims.watch_recovery(&team.pool, log)?;
            }
            log.merge(commits.join().map_err(|_| anyhow::anyhow!("a client panicked"))??);
            anyhow::Ok(())
        })?;
        team.barrier()
    }

    pub fn report(&self, log: &Log, report: &mut Report) {
        let skew = Duration::from_millis(self.clock_skew_ms);
        report.check(freshness::holds(log, skew), "a begin missed a commit that had returned");
        let failed = ["failed_commit", "failed_locked_commit", "failed_commit_at_half_load"];
        report.check(
            failed.iter().all(|name| log.count(name) == 0),
            "a commit failed without a fault",
        );
        let rate = |count: u64, phase| count as f64 / log.seconds(phase, phase);
        let (lookups, begins) = (log.latency("lookups").count, log.latency("begin_and_read").count);
        report.figure("load_commits_per_s", rate(log.latency("load_commit").count, "load"));
        let cold = log.latency("warming").count;
        report.figure("warming_lookups_per_s", rate(cold, "warming"));
        report.figure("lookups_per_s", rate(lookups, "lookups"));
        report.figure(
            "lookups_across_versions_per_s",
            rate(log.latency("versions").count, "versions"),
        );
        report.figure("locked_commits_per_s", rate(log.latency("locked_commit").count, "locked"));
        report.figure(
            "half_load_commits_per_s",
            rate(log.latency("commit_at_half_load").count, "half"),
        );
        report.figure("begins_per_s", rate(begins, "begins"));
        report.figure("commits_per_s", rate(log.latency("commit").count, "commits"));

        let names =
            ["empty", "load", "warming", "lookups", "versions", "begins", "locked", "commits"];
        let intervals = names.windows(2).filter_map(|pair| log.interval(pair[0], pair[1]));
        let intervals: Vec<_> = intervals.collect();
        for (name, interval) in names[1..].iter().zip(&intervals) {
            report.figure(&format!("{name}_leader_cores"), interval.leader_cores("cpu_us"));
            let directory_cores = interval.leader_cores("directory_cpu_us");
            report.figure(&format!("{name}_leader_directory_thread_cores"), directory_cores);
        }
        let [load, warming, looking, _, beginning, ..] = &intervals[..] else { return };
        let share =
            |interval: &Interval, name, of: u64| interval.gains(name).sum() as f64 / of as f64;
        report.figure("warming_share_at_a_voter", share(warming, "map_pages_fetched", cold));
        report.figure("lookups_share_at_a_voter", share(looking, "map_pages_fetched", lookups));
        report.figure("begins_questions_to_leader_each", share(beginning, "begin_batches", begins));
        report.figure("map_entries", load.after.map_entries);
        report.figure("extents", load.after.extents);
        let grown = load.gains("memory_used_bytes");
        let others = load.gains("memory_used_bytes").without(&load.after.voters).mean();
        let directory_bytes = grown.of(load.after.leader) as f64 - others;
        report.figure("leader_bytes_per_entry", directory_bytes / self.rows() as f64);
        report.figure("directory_bytes", load.after.levels("directory_bytes").max());
        let are_tiny = self.stripes.is_none() || load.gains("stripes_written").sum() >= self.rows();
        report.check(are_tiny, "too few stripes were written; set the nodes' `shard_size`");
        if self.kill_two {
            let stall_ms = log.latency("commit_during_failover").max_ms;
            report.check(stall_ms <= STALL_LIMIT_MS, "a failover stalled a commit for over 10 s");
            losses::report(log, report);
        }
    }
}
