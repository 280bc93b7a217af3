//! `saltpan run`: starts a job's ranks. If the job is restartable, it starts them again when a node is
//! lost or drained.
//!
//! There is one `agent` for each node, in one process on stand-ins and in one on each real machine.
//! An agent runs the `ranks` that the job's plan gives its node, and posts how they stand. Whichever
//! agent the board picks takes the next `decision`, and changes the plan by compare-and-swap. So any
//! of them may die, and two that decide at once do no harm.
//!
//! With `--mpi`, the site's launcher starts the ranks as one `world`, and each is a `guest` of its agent.

mod admission;
mod agent;
mod decision;
mod descendants;
mod guest;
mod launch;
mod output;
mod placement;
mod ranks;
mod sockets;
mod watchdog;
mod world;

use std::ffi::OsString;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rustix::process::Signal;
use saltpan_client::Pool;
use saltpan_proto::NodeId;
use saltpan_proto::job::MAX_LABEL_CHARS;
use saltpan_proto::shell;
use saltpan_proto::team::MAX_RANKS;
use saltpan_team as team;
use saltpan_team::record::{Phase, Plan, Record};

use self::agent::{Agent, Job};
pub use self::descendants::Lineage;
pub use self::guest::run_task;
use self::launch::Launch;
pub use self::ranks::become_rank;
use crate::exit::JobFailed;
use crate::standin::StandIns;
use crate::target::Target;

const LOOK_EVERY: Duration = Duration::from_millis(10);
const SUSPENDED_AFTER: Duration = Duration::from_secs(2);
/// A launcher gives up once it has not reached the pool for this long.
const CONTACT_LIMIT: Duration = Duration::from_secs(60);
/// How long ranks get to exit after a signal.
const EXIT_GRACE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct RunArgs {
    /// How many processes the job has, on all nodes together
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_RANKS)))]
    ranks: u32,
    /// Names the job, so that a later run can carry it on if it is restartable [default: the Slurm job's id, or else a new name]
    #[arg(long, value_parser = job_name)]
    name: Option<String>,
    /// End the job after this many restarts in a row with no step committed
    #[arg(long, value_name = "N", default_value_t = 10)]
    max_restarts: u32,
    /// Start the program again, from its last committed step, when a node is lost or drained; SALTPAN_RESTARTABLE=1 does the same
    // The job then loses one step to a crash, and not the rest of its run, and a drain need not wait
    // for it. It is off since a restart repeats the code outside the steps, which is safe only in a program
    // written for that, and since Python's checks cost 2 ms a step or more. Turn it on once
    // `--restart-every` has given the same answer. See journal/restarts-by-consent.md.
    #[arg(long)]
    restartable: bool,
    /// As a test of a restartable job: after every N saves, throw the next away with its steps and restart the ranks
    // It shows what the checks cannot, and is off since it only costs time. Use it on a short run
    // before a long one. See journal/restarts-by-consent.md.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    restart_every: Option<u64>,
    /// Start the ranks as one MPI world, in the team's order, by the site's mpiexec or srun; SALTPAN_MPI=1 does the same
    // An MPI model can then outlive a node. It is off since it needs MPI's launcher, and since a restart
    // then moves most ranks off their cached data. Turn it on for any program that calls `MPI_Init`. See
    // journal/mpi-worlds.md.
    #[arg(long, env = "SALTPAN_MPI", value_parser = clap::builder::FalseyValueParser::new())]
    mpi: bool,
    /// With --mpi: the launcher of the program's MPI library, and any options, parted by spaces [default: srun for several machines, or else mpiexec]
    #[arg(long, env = "SALTPAN_MPIEXEC", value_name = "COMMAND")]
    mpiexec: Option<String>,
    /// The program and its arguments
    #[arg(required = true, trailing_var_arg = true, value_name = "CMD")]
    pub command: Vec<OsString>,
}

fn job_name(text: &str) -> Result<String, String> {
    let is_plain = text.starts_with(char::is_alphanumeric)
        && text.chars().all(|it| it.is_alphanumeric() || "._-+".contains(it));
    match is_plain && text.chars().count() <= MAX_LABEL_CHARS {
        true => Ok(text.into()),
        false => {
            Err(format!("use up to {MAX_LABEL_CHARS} letters and digits, and ._-+ between them"))
        }
    }
}

pub fn run(target: &Target, mut args: RunArgs) -> Result<()> {
    args.restartable |= team::asks_for_restarts()?;
    ensure!(
        args.restartable || args.restart_every.is_none(),
        "--restart-every needs --restartable"
    );
    ensure!(!args.restartable || crate::preload::library().is_some(), team::NEEDS_PRELOAD);
    ensure!(
        !args.mpi || crate::preload::library().is_some(),
        "--mpi needs the preloaded library, which checks that the ranks are one world; unset \
         SALTPAN_PRELOAD, or see `saltpan doctor`"
    );
    team::admit_launch()?;
    if !args.restartable {
        team::check_requeue()?;
    }
    let launch = Launch::of_this_process(target, args)?;
    let plan = admission::admit(&launch)?;
    let signal = Arc::new(AtomicUsize::new(0));
    for number in [libc::SIGINT, libc::SIGTERM] {
        signal_hook::flag::register_usize(number, signal.clone(), number as usize)?;
    }
    let job = Arc::new(Job::new(launch, plan)?);
    let agents = Agent::start_all(&job)?;
    let ended = supervise(&job, &agents, &signal);
    // What a finished job has left running in a session of its own is meant to stay.
    if job.newest().0.phase == Phase::Finished {
        agents.iter().for_each(|agent| agent.spare_descendants());
    }
    stop(&agents, Signal::TERM);
    job.output.finish();
    ended
}

/// For a rank: has a restart's files put back before its command runs.
pub fn undo_before_start(target: &Target, stand_in: Option<NodeId>) -> Result<()> {
    let socket = |node| StandIns::open_one(target.dir()?, node).map(|it| it.1.socket);
    let connect = || match stand_in.and_then(|node| socket(node).ok()) {
        Some(socket) => Pool::connect_socket(socket),
        None => Pool::connect(),
    };
    Ok(team::undo_before_start(connect)?)
}

/// Returns once the job has ended, or this launcher's part in it has.
fn supervise(job: &Arc<Job>, agents: &[Arc<Agent>], signal: &AtomicUsize) -> Result<()> {
    let name = &job.launch.name;
    let (mut looked_at, mut running_since) = (Instant::now(), Instant::now());
    loop {
        let (plan, silence) = job.newest();
        // The time for which this process was suspended says nothing about the pool.
        if std::mem::replace(&mut looked_at, Instant::now()).elapsed() > SUSPENDED_AFTER {
            running_since = looked_at;
        }
        let silence = silence.min(looked_at.saturating_duration_since(running_since));
        if plan.launch != job.launch.id {
            bail!(
                "another `saltpan run` has taken job {name} over; see `saltpan job {}`",
                shell::operand(name)
            );
        }
        match plan.phase {
            Phase::Finished => {
                if plan.is_restartable {
                    discard_undo_log(job);
                }
                return Ok(());
            }
            Phase::Stopped { status, why } => {
                return Err(stopped(name, plan.is_restartable, status, job.quoting(why)));
            }
            // An agent whose node is frozen cannot see to this itself.
            _ => agents.iter().for_each(|agent| agent.kill_ranks_before(plan.attempt)),
        }
        if let Some(signal) = Signal::from_named_raw(signal.load(Ordering::SeqCst) as i32) {
            stop(agents, signal);
            let (status, why) = (128 + signal.as_raw() as u8, "the job was interrupted");
            record_stop(job, Phase::Stopped { status, why: why.into() });
            return Err(stopped(name, plan.is_restartable, status, why.into()));
        }
        let has_left = !agents.is_empty() && agents.iter().all(|agent| agent.has_left());
        if silence > agent::LOST_AFTER && has_left {
            return Ok(());
        }
        if silence > CONTACT_LIMIT {
            bail!(
                "this launcher has lost the pool; job {name} may go on elsewhere: see `saltpan job {}`",
                shell::operand(name)
            );
        }
        std::thread::sleep(LOOK_EVERY);
    }
}

fn stopped(name: &str, is_restartable: bool, status: u8, why: String) -> anyhow::Error {
    let advice = format!("; to carry the job on, run it again with --name {name}");
    JobFailed { status, message: why + if is_restartable { &advice } else { "" } }.into()
}

/// Ends the agents and every rank.
fn stop(agents: &[Arc<Agent>], signal: Signal) {
    let mut ranks = Vec::from_iter(agents.iter().filter_map(|agent| agent.retire()));
    ranks.iter().for_each(|it| it.signal(signal));
    wait_for(|| ranks.iter_mut().all(|it| it.poll() == 0));
}

/// One launcher of many that is told to stop is only a loss to the job, as when its machine shuts down.
fn record_stop(job: &Arc<Job>, phase: Phase) {
    if job.launch.is_alone {
        let job = job.clone();
        let recording = std::thread::spawn(move || {
            let pool = job.launch.connect().ok()?;
            let record = Record::read(&pool, &job.launch.name).ok()??;
            let is_own =
                record.plan.launch == job.launch.id && record.plan.phase != Phase::Finished;
            let plan = Plan { phase, ..record.plan.clone() };
            is_own.then(|| record.replace(&pool, &plan))
        });
        wait_for(|| recording.is_finished());
    }
}

/// The job has finished, even if this fails.
fn discard_undo_log(job: &Arc<Job>) {
    let job = job.clone();
    let discarding = std::thread::spawn(move || {
        let pool = job.launch.connect().ok()?;
        Record::read(&pool, &job.launch.name).ok()??.discard_undo_log(&pool).ok()
    });
    wait_for(|| discarding.is_finished());
}

fn wait_for(mut is_done: impl FnMut() -> bool) {
    let started = Instant::now();
    while !is_done() && started.elapsed() < EXIT_GRACE {
        std::thread::sleep(LOOK_EVERY);
    }
}
