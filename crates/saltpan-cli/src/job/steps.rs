//! What the pool keeps of a job under `saltpan run`: its steps, its restarts and its log.

use std::io::{self, IsTerminal, Write};

use anyhow::{Result, bail, ensure};
use saltpan_client::Pool;
use saltpan_team::record::{Phase, Plan, Record, Restart, Submission};
use serde::Serialize;

use crate::exit::JobFailed;
use crate::words::{count, date};

pub fn print_log(pool: &Pool, uid: u32, name: &str) -> Result<()> {
    let mut records = Vec::from_iter(Record::read_of(pool, uid, name)?);
    if records.is_empty() {
        // Without a launcher, each run of a Slurm job has a record.
        records = Record::list(pool, uid, &format!("{name}."))?;
        records.retain(|it| it.plan.launch.is_empty());
    }
    ensure!(!records.is_empty(), "the pool has no record of a job {name:?}; see `saltpan job`");
    let mut out = io::stdout().lock();
    for record in records {
        for piece in record.log(pool)? {
            let mut piece = piece?;
            // An operator may be reading another user's.
            if out.is_terminal() {
                piece.retain(|byte| !byte.is_ascii_control() || b"\n\t".contains(byte));
            }
            out.write_all(&piece)?;
        }
    }
    Ok(())
}

#[derive(Serialize)]
pub struct Steps {
    ranks: u32,
    steps: u64,
    state: Phase,
    restarts: u32,
    latest_restarts: Vec<Restart>,
    /// It is an earlier job's, whose id the Slurm job that asks has now.
    #[serde(skip)]
    is_of_other_job: bool,
}

impl Steps {
    /// `None` for a job that `saltpan run` did not start.
    pub fn of(pool: &Pool, uid: u32, name: &str) -> Result<Option<Self>> {
        let Some(record) = Record::read_of(pool, uid, name)? else { return Ok(None) };
        let steps = record.progress(pool)?.total_steps;
        // A job that `--name` has named so, or that release 0.4 ran, may be this one's.
        let own = record.plan.submission.as_ref().and_then(|_| Submission::of_own_job(name));
        let is_of_other_job = own.is_some_and(|it| record.plan.is_of_other_job(&it));
        let Plan { ranks, phase: state, attempt, restarts: latest_restarts, .. } = record.plan;
        let restarts = attempt.saturating_sub(1);
        Ok(Some(Self { ranks, steps, state, restarts, latest_restarts, is_of_other_job }))
    }

    pub fn check(steps: Option<&Self>) -> Result<()> {
        match steps.filter(|it| !it.is_of_other_job).map(|it| it.state.clone()) {
            Some(Phase::Finished) => Ok(()),
            Some(Phase::Stopped { status, why }) => bail!(JobFailed { status, message: why }),
            Some(_) => bail!("the job has not finished; if it is not running, run it again"),
            None => bail!("`saltpan run` did not start this job, so its end is not known"),
        }
    }

    pub fn text(&self) -> String {
        let state = match &self.state {
            Phase::Starting | Phase::Running => "It has not ended".into(),
            Phase::Finished => "It has finished".into(),
            Phase::Stopped { why, .. } => format!("It has stopped: {why}"),
        };
        let steps = |steps: u64| count(steps as usize, "step");
        let (ranks, restarts) = (self.ranks as usize, self.restarts as usize);
        let mut lines = vec![format!(
            "Its {} committed {}, with {}. {state}.",
            count(ranks, "rank"),
            steps(self.steps),
            count(restarts, "restart")
        )];
        let line = |it: &Restart| {
            format!("  {}, after {}: {}", date(it.at_s), steps(it.after_steps), it.why)
        };
        lines.extend(self.latest_restarts.iter().map(line));
        // The reasons quote programs, and an operator may be reading another user's.
        Vec::from_iter(lines.iter().map(|line| line.replace(char::is_control, ""))).join("\n")
    }
}
