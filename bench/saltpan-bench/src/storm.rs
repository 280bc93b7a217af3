//! The flush storm: many writers end their transactions at one barrier.

use std::ops::Range;
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use saltpan_client::{ArrayId, Error, ErrorKind, Intent, Pool, Transaction, TxnId};
use saltpan_proto::Size;
use serde::{Deserialize, Serialize};

use crate::arrays::{Found, begin_in, commit_pattern, index, inspect, write_pattern};
use crate::log::Log;
use crate::losses::{self, STALL_LIMIT_MS, Victims};
use crate::report::Report;
use crate::team::Team;

/// One writer in this many is outside the hot region, which is this part of the array.
const COLD_ONE_IN: u64 = 5;
const HOT_ONE_IN: u64 = 50;
/// Each worker's bystander has this much to read, a page at a time.
const BYSTANDER_BYTES: u64 = 4 << 20;
const BYSTANDER_PAGE_BYTES: u64 = 4096;
const BYSTANDER_PAUSE: Duration = Duration::from_millis(50);
const CHECKERS: usize = 4;

#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Storm {
    /// How many writers in all. Each is a thread with a connection of its own.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    writers: u64,
    /// What each writes.
    #[arg(long, default_value = "2MiB")]
    each: Size,
    /// Write everything after the barrier, instead of streaming it out before.
    #[arg(long)]
    last_moment: bool,
    /// Kill the leader and another voter, this many milliseconds after the barrier.
    #[arg(long, value_name = "MS", num_args = 0..=1, default_missing_value = "0")]
    kill_two: Option<u64>,
    /// Make the writers parts of one batch, and publish it when they have all ended.
    #[arg(long, conflicts_with = "kill_two")]
    batch: bool,
}

/// What one worker's threads share.
struct Stage {
    field: ArrayId,
    batch: Option<TxnId>,
    /// The writers and the worker pass it together: to start, on being ready, and on release.
    gate: Barrier,
}

impl Storm {
    /// Hot writers lie side by side at the start. The others are spread over the rest.
    fn range_of(&self, writer: u64) -> Range<u64> {
        let hot_slots = self.slots() / HOT_ONE_IN;
        let slot = if writer % COLD_ONE_IN == COLD_ONE_IN - 1 {
            hot_slots + (self.slots() - hot_slots) * writer / self.writers
        } else {
            writer - writer / COLD_ONE_IN
        };
        slot * self.each.0..(slot + 1) * self.each.0
    }

    fn slots(&self) -> u64 {
        (self.writers - self.writers / COLD_ONE_IN) * HOT_ONE_IN
    }

    pub fn work(&self, team: &mut Team) -> Result<Log> {
        ensure!(
            self.each.0 > 0 && self.each.0.is_multiple_of(8),
            "--each must be whole words of 8 bytes"
        );
        let field = team.array("field", &[self.slots().saturating_mul(self.each.0)])?;
        let aside = team.array("aside", &[team.workers * BYSTANDER_BYTES])?;
        let own = team.worker * BYSTANDER_BYTES;
        commit_pattern(&team.pool, aside, &(own..own + BYSTANDER_BYTES))?;
        let victims = Victims::choose(team, self.kill_two.is_some())?;
        let mut log = Log::default();
        team.sample_metrics("before", &mut log)?;

        let (is_over, workers) = (AtomicBool::new(victims.includes(team.worker)), team.workers);
        let bystander = team.connect()?;
        std::thread::scope(|scope| {
            let reads = scope.spawn(|| stand_by(&bystander, aside, workers, &is_over));
            let stormed = match self.batch {
                true => self.storm_as_batch(team, field, &victims, &mut log),
                false => self.storm(team, field, None, &victims, &mut log),
            };
            is_over.store(true, Ordering::Relaxed);
            log.merge(reads.join().unwrap_or_default());
            stormed
        })?;
        if victims.includes(team.worker) {
            return Ok(log);
        }
        victims.exclude(team);
        if team.is_root() {
            victims.watch_recovery(&team.pool, &mut log)?;
        }
        team.sample_metrics("after", &mut log)?;
        log.merge(self.read_back(team, field)?);
        team.sample_metrics("checked", &mut log)?;
        team.finish()?;
        Ok(log)
    }

    fn storm_as_batch(
        &self,
        team: &mut Team,
        field: ArrayId,
        victims: &Victims,
        log: &mut Log,
    ) -> Result<()> {
        let mut batch = None;
        let id = team.broadcast("batch", |pool| Ok(batch.insert(pool.batch()?).id()))?;
        self.storm(team, field, Some(id), victims, log)?;
        let unseen = inspect(&team.pool, field, &self.range_of(team.worker % self.writers))?;
        log.check(unseen == Found::Zeros, || "a part was seen before its batch ended".into());
        team.barrier()?;
        batch.map(|batch| log.time("publish", || batch.commit())).transpose()?;
        Ok(())
    }

    fn storm(
        &self,
        team: &mut Team,
        field: ArrayId,
        batch: Option<TxnId>,
        victims: &Victims,
        log: &mut Log,
    ) -> Result<()> {
        let writers = team.share(self.writers).map(|writer| Ok((writer, team.connect()?)));
        let writers: Vec<_> = writers.collect::<Result<_>>()?;
        let stage = Stage { field, batch, gate: Barrier::new(writers.len() + 1) };
        std::thread::scope(|scope| {
            let written = scope.spawn(|| {
                Log::of_threads(writers, |(writer, pool), log| {
                    self.write(&stage, writer, &pool, log);
                    Ok(())
                })
            });
            // The gate is passed whatever happens, or the writers would wait for ever.
            let started = team.barrier();
            log.mark("start");
            stage.gate.wait();
            stage.gate.wait();
            let met = started.and_then(|()| team.barrier());
            log.mark("barrier");
            stage.gate.wait();
            let delay = Duration::from_millis(self.kill_two.unwrap_or(0));
            let struck = met.and_then(|()| victims.kill(team.worker, delay, log));
            log.merge(written.join().map_err(|_| anyhow::anyhow!("a writer panicked"))??);
            struck
        })
    }

    fn write(&self, stage: &Stage, writer: u64, pool: &Pool, log: &mut Log) {
        let bytes = self.range_of(writer);
        let write = |txn: Transaction| write_pattern(&txn, &bytes).map(|()| txn);
        stage.gate.wait();
        let intent = Intent::Write(index(&bytes));
        let mut txn = log.time("begin", || begin_in(pool, stage.batch, stage.field, intent));
        if !self.last_moment {
            txn = txn.and_then(write);
        }
        stage.gate.wait();
        stage.gate.wait();
        let released = Instant::now();
        if self.last_moment {
            txn = txn.and_then(write);
        }
        let ended = txn.and_then(|txn| log.time("end_call", || txn.commit()));
        log.record("barrier_to_end", released.elapsed());
        log.mark("ended");
        match &ended {
            Ok(_) => log.insert("committed", writer),
            Err(Error { kind: ErrorKind::OutcomeUnknown(_), .. }) => log.insert("unknown", writer),
            Err(_) => log.insert("refused", writer),
        }
        log.tolerate("failed_writers", ended);
    }

    /// Reads every writer's range, each on another node than wrote it.
    fn read_back(&self, team: &Team, field: ArrayId) -> Result<Log> {
        let writers: Vec<_> = team.share(self.writers).map(|at| (at + 1) % self.writers).collect();
        Log::of_threads(writers.chunks(writers.len().div_ceil(CHECKERS).max(1)), |writers, log| {
            log.mark("reading");
            for &writer in writers {
                match inspect(&team.pool, field, &self.range_of(writer))? {
                    Found::Pattern => log.insert("whole", writer),
                    Found::Zeros => log.insert("absent", writer),
                    Found::Torn => log.check(false, || format!("writer {writer}'s range is torn")),
                }
            }
            log.mark("read");
            Ok(())
        })
    }

    pub fn report(&self, log: &Log, report: &mut Report) {
        let [committed, refused, unknown, whole, absent] =
            ["committed", "refused", "unknown", "whole", "absent"].map(|name| log.set(name));
        report.check(committed.is_subset(&whole), "a commit was lost");
        report.check(refused.is_subset(&absent), "a refused commit can be seen");
        report.check((whole.len() + absent.len()) as u64 == self.writers, "not all was read back");
        report
            .check(log.latency("end_call").max_ms <= STALL_LIMIT_MS, "an end call took over 10 s");
        report.figure("committed", committed.len());
        report.figure("refused", refused.len());
        report.figure("outcome_unknown", unknown.len());

        let seconds = log.seconds(if self.last_moment { "barrier" } else { "start" }, "ended");
        let saved_bytes = (whole.len() as u64 * self.each.0) as f64;
        report.figure("storm_s", seconds);
        report.figure("saved_bytes_per_s", saved_bytes / seconds);
        report.figure("read_back_bytes_per_s", saved_bytes / log.seconds("reading", "read"));
        if let Some(read_back) = log.interval("after", "checked") {
            // A part that is decoded, to go round its holder, costs a read of each other data shard.
            let share = |name| read_back.gains(name).sum() as f64 / saved_bytes;
            report.figure("read_back_amplification", share("read_requested_bytes"));
            report.figure("read_back_share_decoded", share("degraded_read_bytes"));
        }
        let Some(storm) = log.interval("before", "after") else { return };
        let received = storm.gains("shards_received_bytes");
        report.figure("busiest_over_mean", received.max() as f64 / received.mean());
        report.figure("memory_peak_bytes", storm.after.levels("memory_peak_bytes").max());
        report.figure("laggards_replaced", storm.gains("laggards_replaced").sum());
        report.figure("busiest_node_cpu_s", storm.gains("cpu_us").max() as f64 / 1e6);
        report.check(storm.gains("leases_lost").sum() == 0, "a live node was declared dead");
        if self.kill_two.is_some() {
            report.figure("repaired_bytes", storm.gains("repaired_bytes").sum());
            report.figure("most_repaired_by_one_node_bytes", storm.gains("repaired_bytes").max());
            return losses::report(log, report);
        }
        report.check(committed.len() as u64 == self.writers, "a commit failed without a fault");
        report.check(log.count("failed_bystander_reads") == 0, "a read failed without a fault");
        for name in ["flash_written_bytes", "data_sent_bytes"] {
            report.figure(&format!("{name}_per_s"), storm.gains(name).sum() as f64 / seconds);
        }
    }
}

/// Makes small reads of data that the storm does not touch, each in a transaction of its own.
fn stand_by(pool: &Pool, array: ArrayId, workers: u64, is_over: &AtomicBool) -> Log {
    let mut log = Log::default();
    while !is_over.load(Ordering::Relaxed) {
        let page = rand::random_range(0..workers * BYSTANDER_BYTES / BYSTANDER_PAGE_BYTES);
        let bytes = page * BYSTANDER_PAGE_BYTES..(page + 1) * BYSTANDER_PAGE_BYTES;
        let found = log.time("bystander_read", || inspect(pool, array, &bytes));
        if let Some(found) = log.tolerate("failed_bystander_reads", found) {
            log.check(found == Found::Pattern, || format!("a bystander read {bytes:?} wrong"));
        }
        std::thread::sleep(BYSTANDER_PAUSE);
    }
    log
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::experiment::Experiment;

    const STORM: Storm =
        Storm { writers: 1000, each: Size(8), last_moment: false, kill_two: None, batch: false };

    #[test]
    fn four_writers_in_five_are_in_the_hot_fiftieth_and_none_overlap() {
        let starts: std::collections::BTreeSet<_> =
            (0..1000).map(|writer| STORM.range_of(writer).start / 8).collect();
        assert_eq!(starts.len(), 1000);
        assert_eq!(starts.range(..STORM.slots() / 50).count(), 800);
        assert!(starts.last() < Some(&STORM.slots()));
    }

    #[test]
    fn a_lost_commit_fails_the_storm() {
        let mut log = Log::default();
        log.insert("committed", 0);
        log.insert("absent", 0);
        let report = Experiment::Storm(Storm { writers: 1, ..STORM }).report(1, &log);
        assert_eq!(serde_json::json!(report)["failures"], serde_json::json!(["a commit was lost"]));
    }
}
