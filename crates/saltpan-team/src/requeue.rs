//! The record of a run that Slurm has started with no launcher, and may start again.
//!
//! One Slurm job may make several runs, in turn or side by side. Each has the record
//! `JOB.DIGEST.N`, for the Nth run of its command line, folder, label and size. A run starts at its
//! first step only if the job, before it was requeued, left no record that may be this run's.

use std::os::unix::ffi::OsStringExt;

use saltpan_proto::team::Break;

use crate::record::{Fence, Phase, Plan, Record, Submission, digest, folder_digest, own_uid};
use crate::{environment, file_log};
use saltpan_client::{Error, ErrorKind, Pool, Reason, Result};

const ADVICE: &str = "give each run of the script its own name in SALTPAN_JOB";

/// This process's run.
pub(crate) struct Run<'a> {
    pool: &'a Pool,
    job: &'a str,
    /// How the names of its command's records begin.
    prefix: String,
    plan: Plan,
    /// Whether the plan's count of requeues is known to be this job's own.
    is_count_sure: bool,
}

impl<'a> Run<'a> {
    pub fn of_this_process(pool: &'a Pool, job: &'a str, ranks: u32) -> Result<Self> {
        let line = std::fs::read("/proc/self/cmdline")
            .map_err(|error| saltpan_client::system_error("read the command line", error))?;
        let line = std::ffi::OsString::from_vec(line);
        let folder = std::env::current_dir().unwrap_or_default();
        let label = saltpan_client::launcher::label().unwrap_or_default();
        let whole = [line.clone(), folder.into(), label.clone().into(), ranks.to_string().into()];
        let (requeues, is_count_sure) = environment::requeues(job)?;
        let plan = Plan {
            command: digest([line]),
            folder: Some(folder_digest()),
            label: (!label.is_empty()).then(|| digest([label.into()])),
            ranks,
            requeues,
            submission: Submission::of_own_job(job),
            is_restartable: environment::may_restart(),
            phase: Phase::Running,
            ..Plan::default()
        };
        Ok(Self { pool, job, prefix: format!("{job}.{}.", digest(whole)), plan, is_count_sure })
    }

    /// Takes over the record that this run had before the requeue, if one is plainly its own.
    /// Fails if the job may not be run again.
    pub fn resume(&self) -> Result<Option<Fence>> {
        if !self.plan.is_restartable {
            return environment::check_first_run(self.job).map(|()| None);
        }
        let records = self.records()?;
        if records.iter().any(|it| !it.plan.is_restartable && it.plan.requeues < self.plan.requeues)
        {
            return Err(Reason::NotRepeatable.error(
                "before Slurm requeued this job, it made a run without SALTPAN_RESTARTABLE=1, so it is \
                 not run again; submit it anew",
            ));
        }
        self.unfinished(&records).map(|it| self.take(it.name(), Some(it))).transpose()
    }

    /// Takes over this run's record, or makes one.
    pub fn claim(&self) -> Result<Fence> {
        self.put_others_away()?;
        loop {
            let records = if self.plan.requeues > 0 { self.records()? } else { Vec::new() };
            let claimed = match self.unfinished(&records) {
                Some(record) => self.take(record.name(), Some(record)),
                None => {
                    records.iter().try_for_each(|it| self.check_is_another(it))?;
                    self.take(&self.free_name()?, None)
                }
            };
            match claimed {
                // A run beside this one was first.
                Err(Error { kind: ErrorKind::AlreadyExists, .. }) => {}
                Err(Error { reason: Some(Reason::Conflict(_)), .. }) => {}
                claimed => return claimed,
            }
        }
    }

    /// This job's records, and those of the other jobs that have had its id.
    fn records_of_id(&self) -> Result<(Vec<Record>, Vec<Record>)> {
        let own = self.plan.submission.as_ref();
        let all = Record::list(self.pool, own_uid(), &format!("{}.", self.job))?;
        Ok(all.into_iter().partition(|it| !own.is_some_and(|own| it.plan.is_of_other_job(own))))
    }

    fn records(&self) -> Result<Vec<Record>> {
        Ok(self.records_of_id()?.0)
    }

    /// Once this job has been requeued, they would pass for its own. Another cluster's never do, and
    /// may be running.
    fn put_others_away(&self) -> Result<()> {
        let Some(own) = &self.plan.submission else { return Ok(()) };
        let is_here =
            |it: &Record| it.plan.submission.as_ref().is_some_and(|it| own.is_on_cluster_of(it));
        for record in self.records_of_id()?.1.into_iter().filter(is_here) {
            match record.put_away(self.pool) {
                // A run beside this one was first.
                Err(Error { kind: ErrorKind::NotFound, .. }) => {}
                Err(Error { reason: Some(Reason::Conflict(_)), .. }) => {}
                moved => drop(moved?),
            }
        }
        Ok(())
    }

    fn is_of_same_command(&self, record: &Record) -> bool {
        record.name().starts_with(&self.prefix)
    }

    /// The only run of the same command, if a requeue has cut it short.
    fn unfinished<'r>(&self, records: &'r [Record]) -> Option<&'r Record> {
        match Vec::from_iter(records.iter().filter(|it| self.is_of_same_command(it)))[..] {
            [only] if only.plan.requeues < self.plan.requeues && !only.plan.has_ended => Some(only),
            _ => None,
        }
    }

    /// Fails if starting at the first step might make this record's steps again.
    fn check_is_another(&self, record: &Record) -> Result<()> {
        let (own, other) = (&self.plan, &record.plan);
        let is_namesake = other.label == own.label;
        let may_be_same = self.is_of_same_command(record)
            || is_namesake
                && (!other.has_ended || other.command == own.command)
                && record.progress(self.pool)?.total_steps > 0;
        let problem = match other.requeues < own.requeues {
            _ if !may_be_same => return Ok(()),
            false if self.is_count_sure => return Ok(()),
            false => format!(
                "this Slurm job has made steps before, and `scontrol show job` did not say whether it \
                 has been requeued since; put scontrol on the PATH, or {ADVICE}"
            ),
            true if other.has_ended || self.is_of_same_command(record) => format!(
                "before the job was requeued, this command had finished or had run several times, so \
                 it is not clear which run to carry on; have the script skip finished runs, and {ADVICE}"
            ),
            true => {
                let difference = match () {
                    () if other.ranks != own.ranks => {
                        format!("{} ranks, not {}", other.ranks, own.ranks)
                    }
                    () if other.command != own.command => "another command line".into(),
                    () => "another folder".into(),
                };
                format!(
                    "before the job was requeued, it committed steps in an unfinished run that had \
                     {difference}; start that run as it was, or if this is another, {ADVICE}"
                )
            }
        };
        Err(Reason::NotRepeatable.error(problem))
    }

    fn free_name(&self) -> Result<String> {
        let mut run = 0;
        while Record::read(self.pool, &format!("{}{run}", self.prefix))?.is_some() {
            run += 1;
        }
        Ok(format!("{}{run}", self.prefix))
    }

    fn take(&self, name: &str, earlier: Option<&Record>) -> Result<Fence> {
        let pool = self.pool.clone();
        let attempt = earlier.map_or(1, |it| it.plan.attempt + 1);
        let plan = Plan { attempt, ..self.plan.clone() };
        match earlier {
            Some(record) => record.replace(&pool, &plan)?,
            None => Record::create(&pool, name, &plan)?,
        }
        let record = Record::read(&pool, name)?.filter(|it| it.plan == plan);
        let record = record.ok_or(Break::Superseded)?;
        let fence = record.fence(&pool)?.ok_or(Break::Superseded)?;
        let ended = Plan { has_ended: true, ..plan };
        let undo = file_log::undo_logs(fence.pool, fence.record, attempt);
        super::exit::set_last_duty(Box::new(move || {
            record.replace(&pool, &ended)?;
            file_log::keep_undo_log(None);
            // The job has ended, even if its last undo log stays.
            if let Some(undo) = &undo
                && let Ok(progress) = record.progress(&pool)
            {
                undo.discard_last(progress.total_steps);
            }
            Ok(())
        }));
        Ok(fence)
    }
}
