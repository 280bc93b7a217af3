//! Which rank of which team a process is, by the variables that its launcher has set.
//!
//! `sbatch` passes all variables on to the job that it submits, so any of them may be another job's.

use std::os::fd::BorrowedFd;
use std::str::FromStr;

use saltpan_client::launcher::{label, text};
use saltpan_proto::preload::{REPEATABLE_VARIABLE, allocation};
use saltpan_proto::team::TeamSpec;

use crate::fence::Fence;
use crate::slurm::{Shown, Task};
use saltpan_client::{Error, Reason, Result};

/// The user sets it to `1`. A job's own processes have `in:ALLOCATION`, which a job that they submit ignores.
const RESTARTABLE: &str = "SALTPAN_RESTARTABLE";
const RESTART_EVERY: &str = "SALTPAN_RESTART_EVERY";
const JOIN_WAIT_S: u64 = 14;
/// From this id on, Slurm's steps are batch scripts and shells, which have all tasks' variables.
const FIRST_SPECIAL_STEP: u32 = 0xffff_fff0;

/// Where a job's progress is kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Keeping {
    /// Nowhere, since no launcher and no Slurm job gives it a name.
    Nowhere,
    /// In the record that `saltpan run` has claimed, for the team with this key.
    Launcher { fence: Fence, team: String },
    /// In a record that rank 0 claims under the Slurm job's id.
    Slurm { job: String, may_be_requeued: bool },
}

impl Keeping {
    pub fn has_launcher(&self) -> bool {
        matches!(self, Self::Launcher { .. })
    }
}

pub(crate) struct Origin {
    pub rank: u32,
    pub team: TeamSpec,
    pub keeping: Keeping,
}

/// What a user has asked of `saltpan run`.
#[derive(Clone, Copy)]
pub struct Restarts {
    /// Whether the job may be started again.
    pub are_allowed: bool,
    /// It is, as a test, after so many steps.
    pub every: Option<u64>,
}

/// What `saltpan run` gives a rank.
pub fn rank_variables(
    team: &TeamSpec,
    rank: u32,
    fence: Fence,
    restarts: Restarts,
) -> [(&'static str, String); 7] {
    let Fence { pool, record, version, is_restart } = fence;
    let fence = format!("{}:{}:{}:{}", pool.0, record.0, version.0, u8::from(is_restart));
    [
        ("SALTPAN_TEAM", team.key.clone()),
        ("SALTPAN_RANK", rank.to_string()),
        ("SALTPAN_RANKS", team.size.to_string()),
        ("SALTPAN_FENCE", fence),
        ("SALTPAN_ALLOCATION", allocation()),
        (RESTARTABLE, if restarts.are_allowed { restartable_here() } else { "0".into() }),
        (RESTART_EVERY, restarts.every.unwrap_or(0).to_string()),
    ]
}

/// How often Slurm has requeued a job, and whether that is sure. Slurm sets its variable at a requeue
/// and never clears it, so only a count of zero can be believed without asking.
pub(crate) fn requeues(job: &str) -> Result<(u32, bool)> {
    let ask = || Shown::ask(job)?.requeues();
    Ok(match number("SLURM_RESTART_COUNT")?.unwrap_or(0) {
        0 => (0, true),
        said => ask().map_or((said, false), |count| (count, true)),
    })
}

/// That of a process under `saltpan run`, whether or not it has joined the team.
pub(crate) fn fence() -> Option<Fence> {
    let (pool, attempt, is_restart) = saltpan_client::launcher::fence()?;
    Some(Fence { pool, record: attempt.record, version: attempt.version, is_restart })
}

fn restartable_here() -> String {
    format!("in:{}", allocation())
}

fn is_restartable() -> Result<bool> {
    match text(RESTARTABLE).as_deref() {
        None | Some("0") => Ok(false),
        Some("1") => Ok(true),
        Some(value) if value.starts_with("in:") => Ok(value == restartable_here()),
        Some(value) => Err(Error::bad_value(format!("{RESTARTABLE} is {value:?}; give 1 or 0"))),
    }
}

/// For a launcher: whether the user has set the variable. A job that a rank launches needs its own flag.
pub fn asks_for_restarts() -> Result<bool> {
    Ok(is_restartable()? && fence().is_none())
}

/// Whether this process belongs to a job that a launcher or Slurm may start again.
pub fn may_restart() -> bool {
    is_restartable().unwrap_or(false) && (fence().is_some() || text("SLURM_JOB_ID").is_some())
}

/// False in a job's first run, unless that has inherited a count of requeues.
pub(crate) fn may_be_rerun() -> bool {
    let requeues = || number("SLURM_RESTART_COUNT").ok().flatten().unwrap_or(0_u32);
    fence().map_or_else(|| requeues() > 0, |it| it.is_restart)
}

/// Keeps a restartable job's flag from the jobs that it submits.
pub(crate) fn bind_to_allocation() {
    pass_on(RESTARTABLE, &restartable_here());
}

pub(crate) fn pass_on(name: &str, value: &str) {
    if text(name).is_none_or(|it| it != value) {
        // SAFETY: a variable is added only as the library is loaded. Replacing one later does not move
        // the environment under other threads.
        unsafe { std::env::set_var(name, value) };
    }
}

/// The variables that this library has set for the process's children.
pub fn passed_on() -> Vec<(&'static str, String)> {
    let names = [RESTARTABLE, saltpan_proto::preload::FILE_LOG_VARIABLE];
    names.into_iter().filter_map(|name| Some((name, text(name)?))).collect()
}

/// Whether the user has said that all that this process does may be repeated.
pub(crate) fn is_repeatable() -> bool {
    text(REPEATABLE_VARIABLE).is_some_and(|it| it == "1")
}

/// After how many steps the launcher restarts the ranks, as a test.
pub(crate) fn restart_every() -> Option<u64> {
    fence().and(number(RESTART_EVERY).ok()?).filter(|&steps| steps > 0)
}

/// For what starts a program: fails if Slurm has requeued a job that may not be run again.
pub fn check_requeue() -> Result<()> {
    match text("SLURM_JOB_ID") {
        Some(job) if !is_restartable()? && !is_repeatable() && fence().is_none() => {
            check_first_run(&job)
        }
        _ => Ok(()),
    }
}

pub(crate) fn check_first_run(job: &str) -> Result<()> {
    let problem = match requeues(job)? {
        (0, _) => return Ok(()),
        (_, true) => "Slurm has requeued this job",
        (_, false) => {
            "SLURM_RESTART_COUNT is set, and `scontrol show job` did not say that it is another job's"
        }
    };
    Err(Reason::NotRepeatable.error(format!(
        "{problem}, but the job was not started with {RESTARTABLE}=1, so it is not run again; submit \
         it anew, with that, or with {REPEATABLE_VARIABLE}=1 if its program has no team and may start over"
    )))
}

impl Origin {
    pub fn of_this_process() -> Result<Self> {
        if is_restartable()? && is_repeatable() {
            return Err(Error::bad_value(format!(
                "{REPEATABLE_VARIABLE}=1 would turn a restartable job's checks off; set it only for \
                 the commands that need it"
            )));
        }
        if let (Some(key), Some(fence)) = (text("SALTPAN_TEAM"), fence()) {
            let (rank, size) = place("SALTPAN_RANK", "SALTPAN_RANKS")?;
            let team = TeamSpec { key: key.clone(), size, join_timeout_ms: None };
            return Ok(Self { rank, team, keeping: Keeping::Launcher { fence, team: key } });
        }
        let ((rank, size), key) = from_scheduler()?;
        let wait_s: u64 = number("SALTPAN_JOIN_WAIT")?.unwrap_or(JOIN_WAIT_S);
        let team = TeamSpec { key, size, join_timeout_ms: Some(wait_s.saturating_mul(1000)) };
        let may_be_requeued = number("SLURM_RESTART_COUNT")?.unwrap_or(0_u32) > 0;
        let keeping = text("SLURM_JOB_ID")
            .map_or(Keeping::Nowhere, |job| Keeping::Slurm { job, may_be_requeued });
        Ok(Self { rank, team, keeping })
    }
}

/// The rank and the size, and a key that all ranks share. MPI comes first, because `mpiexec` starts
/// its daemons with `srun`, whose variables the ranks then inherit. MPI's variables that Slurm's own task
/// had already are those of a rank that has submitted this job or step.
fn from_scheduler() -> Result<((u32, u32), String)> {
    let task = Task::of_this_process();
    let is_inherited = |names: &[&str]| task.as_ref().is_some_and(|it| it.has_given(names));
    // The second is random. Ranks on the machine of `mpiexec` are in no step of Slurm's.
    let names = ["PMIX_NAMESPACE", "OMPI_MCA_orte_precondition_transports"];
    if text("OMPI_COMM_WORLD_RANK").is_some()
        && !is_inherited(&["OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE", names[0], names[1]])
    {
        let key = format!("ompi:{}", names.map(|name| text(name).unwrap_or_default()).join("."));
        return Ok((place("OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE")?, key));
    }
    // Two runs may give the same numbers, and `srun` gives its own tasks these. Both leave a socket open.
    if text("PMI_RANK").is_some()
        && (!is_inherited(&["PMI_RANK", "PMI_SIZE", "PMI_FD"]) || pmi_socket().is_some())
    {
        let (rank, size) = place("PMI_RANK", "PMI_SIZE")?;
        let proxy = proxy_key(number("MPI_LOCALNRANKS") == Ok(Some(size)));
        let key = values(&["PMI_JOBID", "PMI_KVSNAME", "PBS_JOBID", "SALTPAN_JOB"]);
        // An allocation's id is not enough: runs that share it would mix their ranks.
        let is_named = text("PMI_JOBID").or(text("PMI_KVSNAME")).or(label()).is_some();
        if !is_named && proxy.is_none() && slurm_step()?.is_none() && size > 1 {
            let problem =
                "this mpiexec does not name its job; set SALTPAN_JOB to a name of its own";
            return Err(Error::bad_value(problem));
        }
        return Ok(((rank, size), format!("pmi:{key}:{}", proxy.unwrap_or_default())));
    }
    Ok(slurm_step()?.unwrap_or(((0, 1), String::new())))
}

/// If `srun` has started this process: its task's number, the number of tasks, and the step's key.
pub fn slurm_step() -> Result<Option<((u32, u32), String)>> {
    if number("SLURM_STEP_ID")?
        .is_some_and(|step: i64| (0..FIRST_SPECIAL_STEP.into()).contains(&step))
        && !Task::of_this_process().is_some_and(|it| it.is_script())
    {
        let has_own = text("SLURM_STEP_NUM_TASKS").is_some();
        let size = if has_own { "SLURM_STEP_NUM_TASKS" } else { "SLURM_NTASKS" };
        return Ok(Some((place("SLURM_PROCID", size)?, format!("srun:{}", values(&[])))));
    }
    Ok(None)
}

/// Those of Slurm's variables and of these that are set, joined.
fn values(names: &[&str]) -> String {
    // A requeued job numbers its steps from 0 again, and its count may equal an inherited one.
    let slurm = ["SLURM_JOB_ID", "SLURM_RESTART_COUNT", "SLURM_STEP_ID", "SLURM_SRUN_COMM_PORT"];
    Vec::from_iter(slurm.iter().chain(names).filter_map(|name| text(name))).join(".")
}

/// The socket to an MPI launcher that `PMI_FD` names, if it may be one that outlived `exec`.
fn pmi_socket() -> Option<BorrowedFd<'static>> {
    // SAFETY: it is only asked about, which fails if the number is not open.
    let socket = unsafe { BorrowedFd::borrow_raw(number::<u16>("PMI_FD").ok()??.into()) };
    let is_inherited = rustix::io::fcntl_getfd(socket).is_ok_and(|it| it.is_empty());
    (is_inherited && rustix::net::sockopt::socket_type(socket).is_ok()).then_some(socket)
}

/// Names a run of MPICH, by the process that has started its ranks on this machine.
fn proxy_key(has_all_ranks: bool) -> Option<String> {
    let pid = rustix::net::sockopt::socket_peercred(pmi_socket()?).ok()?.pid.as_raw_pid();
    if !has_all_ranks {
        // Every proxy of a run is given the address at which its `mpiexec` listens.
        let line = std::fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
        return line.split('\0').skip_while(|&it| it != "--control-port").nth(1).map(Into::into);
    }
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("{}.{pid}", boot.trim()))
}

fn place(rank: &str, size: &str) -> Result<(u32, u32)> {
    let found = number(rank)?.zip(number(size)?).filter(|(rank, size)| rank < size);
    found.ok_or_else(|| Error::bad_value(format!("{rank} must be set, and be less than {size}")))
}

fn number<T: FromStr>(name: &str) -> Result<Option<T>> {
    let parse = |text: String| {
        text.parse()
            .map_err(|_| Error::bad_value(format!("{name} is {text:?}; give a whole number")))
    };
    text(name).map(parse).transpose()
}
