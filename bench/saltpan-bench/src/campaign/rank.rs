//! `saltpan bench rank`: checks a rank's arguments, and hands over to the C code.

use std::ffi::{CString, c_char};

use anyhow::{Result, bail, ensure};
use saltpan_proto::Size;

use super::workload::{Job, Workload};

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("ranks").required(true).args(["rank", "team", "mpi", "threads"]))]
pub struct RankArgs {
    /// Run load, then stencil, then clustering, density and sections at once, then check.
    #[arg(value_enum)]
    job: Job,
    /// This rank's number, from 0. The ranks meet through the pool.
    #[arg(long, requires = "size")]
    rank: Option<u16>,
    /// How many ranks the job has. It may differ between jobs, and between attempts.
    #[arg(long, requires = "rank")]
    size: Option<u16>,
    /// Tells this start of the job from earlier ones. Every rank gives the same.
    #[arg(long, default_value = "1")]
    attempt: CString,
    /// Take the rank and size from MPI, and meet through it. LIB has MPICH's binary interface.
    #[arg(long, value_name = "LIB", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "libmpi.so.12")]
    mpi: Option<CString>,
    /// Take the rank and size from `saltpan run`, and make each sweep of the stencil a step.
    #[arg(long, conflicts_with = "scratch")]
    team: bool,
    /// Be the whole reference job, on this many threads and with no pool.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// What the names of the campaign's arrays start with.
    #[arg(long, default_value = "campaign")]
    prefix: CString,
    /// The size of the whole field.
    #[arg(long, default_value = "4GiB")]
    field: Size,
    #[command(flatten)]
    workload: Workload,
}

/// `launch` in c/jobs.c.
#[repr(C)]
struct Launch {
    rows: i64,
    columns: i64,
    seed: u64,
    stencil_sweeps: i32,
    cluster_sweeps: i32,
    save_every: i32,
    batches: i32,
    launched: i32,
    steps_per_save: i32,
    rank: i32,
    size: i32,
    threads: i32,
    mpi_library: *const c_char,
    job: *const c_char,
    prefix: *const c_char,
    attempt: *const c_char,
}

unsafe extern "C" {
    /// On any failure it says why, and ends the process.
    fn campaign_rank(launch: &Launch);
}

impl RankArgs {
    pub fn run(&self) -> Result<()> {
        if let (Some(rank), Some(size)) = (self.rank, self.size)
            && rank >= size
        {
            bail!("there is no rank {rank} among {size}; ranks count from 0");
        }
        ensure!(
            self.threads.is_none() || self.job == Job::Reference,
            "only the reference job runs on --threads; give this one --rank and --size, or --mpi"
        );
        let job = CString::new(self.job.to_string())?;
        let ranks = self.size.or(self.threads).unwrap_or(1);
        let launch = Launch {
            rows: self.workload.rows(self.field, ranks.into())?,
            columns: self.workload.columns,
            seed: self.workload.seed,
            stencil_sweeps: self.workload.stencil_sweeps(),
            cluster_sweeps: self.workload.sweeps,
            save_every: self.workload.save_every(),
            batches: self.workload.batches.into(),
            launched: self.team.into(),
            steps_per_save: self.workload.steps_per_save.unwrap_or(0),
            rank: self.rank.unwrap_or(0).into(),
            size: ranks.into(),
            threads: self.threads.unwrap_or(0).into(),
            mpi_library: self.mpi.as_ref().map_or(std::ptr::null(), |library| library.as_ptr()),
            job: job.as_ptr(),
            prefix: self.prefix.as_ptr(),
            attempt: self.attempt.as_ptr(),
        };
        // SAFETY: the layout is the C struct's, and the strings outlive the call.
        unsafe { campaign_rank(&launch) };
        Ok(())
    }
}
