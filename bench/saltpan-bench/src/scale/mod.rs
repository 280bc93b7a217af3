//! A scale model of the site's job: its thousand ranks and million stripes, with each stripe tiny.
//!
//! The directory, the holders and the ranks' nodes keep account of as many things as they would for
//! 60 TB, while the bytes fit on one machine. In each sweep a rank reads and checks a part of the
//! field and writes its own, and all the ranks end their transactions at one barrier.

mod field;
mod other_user;

use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Result, anyhow};
use saltpan_client::{BeginOptions, Declared, Hints, Intent, Pool, Transaction, TxnId};
use saltpan_proto::Size;
use serde::{Deserialize, Serialize};

use self::field::{Coverage, Field, Part};
use self::other_user::OtherUser;
use crate::log::Log;
use crate::report::Report;
use crate::team::Team;

#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Scale {
    /// The ranks form a square with this side. Each is a thread with a connection of its own.
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u64).range(1..=128))]
    side: u64,
    /// How many stripes the field has, at least. A million stand for 60 TB.
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..1 << 30))]
    stripes: u64,
    /// The size of a stripe: the nodes' `shard_size` times their `data_shards`.
    #[arg(long, default_value = "24KiB")]
    pub stripe: Size,
    /// How each sweep divides and commits the field.
    #[arg(long, value_delimiter = ',', default_value = "slabs,slabs,batch,tiles,tiles")]
    sweeps: Vec<Sweep>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Sweep {
    /// Each rank commits a slab.
    Slabs,
    /// Each rank stages a slab, and one batch publishes them all.
    Batch,
    /// Each rank commits a tile, through every plane.
    Tiles,
}

impl Sweep {
    fn part(self, field: &Field, rank: u64) -> Part {
        if self == Self::Tiles { field.tile(rank) } else { field.slab(rank) }
    }
}

/// One sweep, as one worker's ranks see it.
struct SweepRun<'a> {
    field: &'a Field,
    sweep: Sweep,
    name: String,
    /// From 1. It is also the generation of the bytes that the sweep writes.
    number: u64,
    batch: Option<TxnId>,
    /// The ranks and the worker pass it together: on being ready to end, and on release.
    gate: Barrier,
}

impl SweepRun<'_> {
    /// Reads the last sweep's bytes, which another rank's node wrote, and writes this one's.
    fn compute(&self, rank: u64, pool: &Pool, log: &mut Log) -> Result<Transaction> {
        let part = |rank| self.sweep.part(self.field, rank);
        let (own, next) = (part(rank), part((rank + 1) % self.field.ranks()));
        let ranges = [Intent::Write(own.index()), Intent::Read(next.index())]
            .map(|intent| (Declared { array: self.field.array, intent }, Hints::default()));
        let options = BeginOptions { batch: self.batch, ..BeginOptions::default() };
        let txn = log.time("begin", || pool.begin(&ranges, options))?;
        if self.number > 1 {
            next.check((&txn, 1), self.number - 1, Coverage::PageOfEachStripe, log)?;
        }
        own.write(&txn, 0, self.number)?;
        Ok(txn)
    }

    /// The gate is passed whatever happens, or the others would wait for ever.
    fn be_rank(&self, rank: u64, pool: &Pool, log: &mut Log) -> Result<()> {
        let txn = self.compute(rank, pool, log);
        self.gate.wait();
        self.gate.wait();
        let (txn, started) = (txn?, Instant::now());
        let ended = txn.commit();
        log.record(&format!("end_call_{}", self.name), started.elapsed());
        ended.map(drop).map_err(|error| {
            anyhow!(
                "sweep {}: an end call failed after {:.1?}: {error}",
                self.number,
                started.elapsed()
            )
        })
    }
}

impl Scale {
    /// What a sweep is reported under. Commits of one shape cost more over the other shape.
    fn name_of(&self, number: u64) -> String {
        let at = number as usize - 1;
        let name = match (at.checked_sub(1).map(|before| self.sweeps[before]), self.sweeps[at]) {
            (_, Sweep::Batch) => "batch",
            (Some(Sweep::Tiles), Sweep::Slabs) => "slabs_over_tiles",
            (Some(Sweep::Slabs | Sweep::Batch), Sweep::Tiles) => "tiles_over_slabs",
            (_, Sweep::Slabs) => "slabs",
            (_, Sweep::Tiles) => "tiles",
        };
        name.into()
    }

    pub fn work(&self, team: &mut Team) -> Result<Log> {
        let field = Field::create(team, self.side, self.stripes, self.stripe.0)?;
        let ranks = team.share(field.ranks()).map(|rank| Ok((rank, team.connect()?)));
        let ranks: Vec<_> = ranks.collect::<Result<_>>()?;
        let mut other = OtherUser::connect(team)?;
        let mut log = Log::default();
        log.add("other_users_with_their_own_uid", other.has_own_uid().into());
        team.sample_metrics("0", &mut log)?;
        for (number, &sweep) in (1..).zip(&self.sweeps) {
            let is_over = AtomicBool::new(false);
            let name = format!("other_user_{}", self.name_of(number));
            std::thread::scope(|scope| {
                let commits = scope.spawn(|| other.commit_until(&is_over, &name));
                let swept = self.sweep(team, &field, &ranks, (number, sweep), &mut log);
                is_over.store(true, Ordering::Relaxed);
                log.merge(commits.join().map_err(|_| anyhow!("the other user panicked"))?);
                swept
            })?;
            team.sample_metrics(&number.to_string(), &mut log)?;
            if let Some(sample) = log.samples.get(&number.to_string()) {
                let took =
                    |from| log.seconds(&format!("{from} {number}"), &format!("end {number}"));
                eprintln!(
                    "sweep {number}, {}: {:.1} s, {:.2} s of it after the barrier; {} map entries in {}",
                    self.name_of(number),
                    took("start"),
                    took("barrier"),
                    sample.map_entries,
                    Size(sample.levels("directory_bytes").max()),
                );
            }
        }
        let last = self.sweeps.last().copied().unwrap_or(Sweep::Slabs);
        log.merge(Log::of_threads(&ranks, |(rank, pool), log| {
            self.check_last(&field, last.part(&field, (rank + 2) % field.ranks()), pool, log)
        })?);
        team.sample_metrics("checked", &mut log)?;
        other.finish()?;
        team.finish()?;
        Ok(log)
    }

    /// Returns when every worker's ranks have ended, and a batch has been published.
    fn sweep(
        &self,
        team: &mut Team,
        field: &Field,
        ranks: &[(u64, Pool)],
        (number, sweep): (u64, Sweep),
        log: &mut Log,
    ) -> Result<()> {
        let mut opened = None;
        let open = |pool: &Pool| Ok(opened.insert(pool.batch()?).id());
        let batch =
            (sweep == Sweep::Batch).then(|| team.broadcast(&format!("batch-{number}"), open));
        let (batch, gate) = (batch.transpose()?, Barrier::new(ranks.len() + 1));
        let run = SweepRun { field, sweep, name: self.name_of(number), number, batch, gate };
        log.mark(&format!("start {number}"));
        std::thread::scope(|scope| {
            let be_rank = |(rank, pool): &(u64, Pool), log: &mut Log| run.be_rank(*rank, pool, log);
            let ended = scope.spawn(move || Log::of_threads(ranks, be_rank));
            run.gate.wait();
            let met = team.barrier();
            log.mark(&format!("barrier {number}"));
            run.gate.wait();
            log.merge(ended.join().map_err(|_| anyhow!("a rank panicked"))??);
            log.mark(&format!("end {number}"));
            met
        })?;
        team.barrier()?;
        if let Some(batch) = opened {
            log.time("end_call_batch", || batch.commit())?;
            log.mark(&format!("end {number}"));
        }
        team.barrier()
    }

    fn check_last(&self, field: &Field, part: Part, pool: &Pool, log: &mut Log) -> Result<()> {
        let txn = crate::arrays::begin(pool, field.array, Intent::Read(part.index()))?;
        part.check((&txn, 0), self.sweeps.len() as u64, Coverage::EveryByte, log)
    }

    pub fn report(&self, log: &Log, report: &mut Report) {
        for name in (1..=self.sweeps.len() as u64).map(|number| self.name_of(number)) {
            let slowest_s = |what| log.latency(&format!("{what}_{name}")).max_ms / 1e3;
            report.figure(&format!("{name}_slowest_end_call_s"), slowest_s("end_call"));
            report.figure(&format!("{name}_other_user_longest_wait_s"), slowest_s("other_user"));
        }
        report.check(log.count("other_user_failed") == 0, "the other user's commit failed");
        let numbers = 1..=self.sweeps.len();
        for (name, from) in [("sweep_s", "start"), ("barrier_to_last_end_s", "barrier")] {
            let seconds = |it| log.seconds(&format!("{from} {it}"), &format!("end {it}"));
            let rounded = numbers.clone().map(|it| (seconds(it) * 1e3).round() / 1e3);
            report.figure(name, Vec::from_iter(rounded));
        }
        let sweeps = numbers.filter_map(|it| log.interval(&(it - 1).to_string(), &it.to_string()));
        let sweeps = Vec::from_iter(sweeps);
        let stripes = Vec::from_iter(sweeps.iter().map(|it| it.gains("stripes_written").sum()));
        let are_tiny = stripes.iter().all(|&written| written >= self.stripes);
        report.check(are_tiny, "too few stripes were written; set the nodes' `shard_size`");
        report.figure("stripes_written", stripes);
        let cpu_s = sweeps.iter().map(|it| it.gains("cpu_us").sum() / 1_000_000);
        report.figure("nodes_cpu_s", Vec::from_iter(cpu_s));
        report.figure("map_entries", Vec::from_iter(sweeps.iter().map(|it| it.after.map_entries)));
        let levels = |name| Vec::from_iter(sweeps.iter().map(|it| it.after.levels(name).max()));
        report.figure("directory_bytes", levels("directory_bytes"));
        let Some(all) = log.interval("0", "checked") else { return };
        report.figure("directory_bytes_once_collected", all.after.levels("directory_bytes").max());
        report.figure("memory_peak_bytes", all.after.levels("memory_peak_bytes").max());
        report.figure("leader_directory_thread_cores", all.leader_cores("directory_cpu_us"));
        report.check(all.gains("leases_lost").sum() == 0, "a live node was declared dead");
    }
}
