//! Makes a job's record, or takes over that of a job which is to be carried on.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use saltpan_client::{Error, ErrorKind, Pool, Reason, limit_restart_wait};
use saltpan_proto::shell;
use saltpan_proto::team::{TeamCall, TeamReply};
use saltpan_team::record::{Phase, Plan, Record, digest, folder_digest};

use super::CONTACT_LIMIT;
use super::launch::Launch;
use crate::words::now_s;

/// A job none of whose launchers has posted for this long is not running.
const DEAD_AFTER: Duration = Duration::from_secs(3);

/// Gives the plan, once it names this launch.
pub fn admit(launch: &Launch) -> Result<Plan> {
    let mut pool = launch.connect()?;
    if launch.stand_ins.is_none() {
        return admit_through(&pool, launch);
    }
    // Any stand-in will do, so the job does not wait for one that has gone.
    let (usual, started) = (limit_restart_wait(Some(Duration::ZERO)), Instant::now());
    let may_pass = |error: &anyhow::Error| {
        let error = error.downcast_ref();
        matches!(error, Some(Error { kind: ErrorKind::Unavailable, .. }))
            && started.elapsed() < CONTACT_LIMIT
    };
    let mut admitted = admit_through(&pool, launch);
    while admitted.as_ref().is_err_and(may_pass) {
        std::thread::sleep(launch.tick());
        pool = launch.connect().unwrap_or(pool);
        admitted = admit_through(&pool, launch);
    }
    limit_restart_wait(usual);
    admitted
}

/// It may be repeated after any failure, since a record that names this launch is left as it is.
fn admit_through(pool: &Pool, launch: &Launch) -> Result<Plan> {
    let name = &launch.name;
    let (command, ranks) = (digest(launch.args.command.clone()), launch.args.ranks);
    let (is_restartable, submission) = (launch.args.restartable, launch.submission.as_ref());
    let is_of_other_job = |plan: &Plan| {
        let is_of_own_launch = plan.launch == launch.id && plan.submission.is_none();
        !is_of_own_launch && submission.is_some_and(|it| plan.is_of_other_job(it))
    };
    loop {
        let changed = match Record::read(pool, name)? {
            None => {
                let (command, launch) = (command.clone(), launch.id.clone());
                let plan = Plan { command, ranks, launch, is_restartable, ..Plan::default() };
                let (folder, submission) = (Some(folder_digest()), submission.cloned());
                Record::create(pool, name, &Plan { folder, submission, ..plan })
            }
            Some(record) if is_of_other_job(&record.plan) => {
                let plan = &record.plan;
                ensure!(
                    !matches!(plan.phase, Phase::Starting | Phase::Running)
                        || !is_running(pool, plan)?,
                    "another Slurm job with the id {name} is running; choose a --name"
                );
                record.put_away(pool).map(|away| {
                    eprintln!("saltpan: an earlier job had the id {name}; its name is now {away}");
                })
            }
            Some(record) => {
                let mut plan = record.plan.clone();
                let advice = format!(
                    "choose another --name, or `saltpan rm {}`",
                    shell::operand(record.path())
                );
                ensure!(plan.command == command, "job {name} had another command; {advice}");
                ensure!(plan.ranks == ranks, "job {name} had {} ranks; {advice}", plan.ranks);
                let both = submission.zip(plan.submission.as_ref());
                let is_requeued = submission.is_some_and(|it| !it.is_first())
                    && both.is_none_or(|(now, then)| now.is_requeue_of(then));
                match plan.phase {
                    _ if plan.launch == launch.id => return Ok(plan),
                    _ if plan.folder.as_ref().is_some_and(|it| *it != folder_digest()) => {
                        bail!("job {name} was started in another folder; run it there, {advice}")
                    }
                    // Its script was cut short afterwards. Nothing is left to run.
                    Phase::Finished if is_requeued => {}
                    Phase::Finished => bail!("job {name} has finished; {advice}"),
                    Phase::Starting | Phase::Running if is_running(pool, &plan)? => {
                        bail!("job {name} is running; stop it first, or choose another --name")
                    }
                    _ => {}
                }
                let has_finished = plan.phase == Phase::Finished;
                if plan.attempt > 0 && !has_finished {
                    ensure!(
                        plan.is_restartable,
                        "job {name} was started without --restartable, so it is not run again; {advice}"
                    );
                    ensure!(
                        is_restartable,
                        "job {name} is restartable; add --restartable to carry it on"
                    );
                    // Ranks that were paused with all their launchers still hold their step's locks.
                    let nodes = plan.placement.iter().copied().collect();
                    pool.team_call(TeamCall::Dismiss { team: plan.team(), nodes })?;
                    let steps = record.progress(pool)?.total_steps;
                    plan.note_restart(now_s(), steps, "it was run again".into());
                }
                let phase = if has_finished { Phase::Finished } else { Phase::Starting };
                let launch = launch.id.clone();
                plan.submission = submission.cloned().or(plan.submission);
                let plan = Plan { launch, phase, is_restartable, fruitless_restarts: 0, ..plan };
                record.replace(pool, &plan)
            }
        };
        match changed {
            // Another launcher was first.
            Err(
                Error { kind: ErrorKind::AlreadyExists | ErrorKind::NotFound, .. }
                | Error { reason: Some(Reason::Conflict(_)), .. },
            ) => {}
            Err(Error { kind: ErrorKind::OutcomeUnknown(_), .. }) => {}
            changed => changed?,
        }
    }
}

/// Whether any of a plan's launchers posts while this watches.
fn is_running(pool: &Pool, plan: &Plan) -> Result<bool> {
    let started = Instant::now();
    loop {
        let watched = started.elapsed();
        let call = TeamCall::Post { board: plan.launch.clone(), post: None, fresh_ms: 0 };
        let TeamReply::Board(Some(posts)) = pool.team_call(call)? else { return Ok(false) };
        let age = posts.iter().map(|post| Duration::from_millis(post.age_ms)).min();
        // The margin is for the last post of a launcher that has just been killed.
        if age.is_some_and(|age| age + Duration::from_millis(200) < watched) {
            return Ok(true);
        }
        if age.unwrap_or(watched) > DEAD_AFTER {
            return Ok(false);
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}
