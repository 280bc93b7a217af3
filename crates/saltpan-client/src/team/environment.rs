//! Which rank of which team a process is, by the variables that its launcher has set.
//!
//! `sbatch` passes all variables on to the job that it submits, so any of them may be another job's.

use std::os::fd::BorrowedFd;
use std::process::{Command, Stdio};
use std::str::FromStr;

use saltpan_proto::team::TeamSpec;

use super::fence::Fence;
use crate::{ArrayId, Error, PoolId, Result, Version, trust};

/// Has the secret by which a rank's [complaints](super::complaints) reach its launcher.
pub(super) const LAUNCHER: &str = "SALTPAN_LAUNCHER";
const JOIN_WAIT_S: u64 = 14;
/// From this id on, Slurm's steps are batch scripts and shells, which have all tasks' variables.
const FIRST_SPECIAL_STEP: u32 = 0xffff_fff0;

/// Where a job's progress is kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Keeping {
    /// Nothing can start the job again.
    Nowhere,
    /// In the record that `saltpan run` has claimed, for the team with this key.
    Launcher { fence: Fence, team: String },
    /// In a record that rank 0 claims, since Slurm may requeue the job.
    Slurm { job: String, may_be_requeued: bool },
}

impl Keeping {
    pub fn has_launcher(&self) -> bool {
        matches!(self, Self::Launcher { .. })
    }
}

pub(super) struct Origin {
    pub rank: u32,
    pub team: TeamSpec,
    pub keeping: Keeping,
}

/// What `saltpan run` gives a rank.
pub fn rank_variables(team: &TeamSpec, rank: u32, fence: Fence) -> [(&'static str, String); 5] {
    let Fence { pool, record, version, is_restart } = fence;
    let fence = format!("{}:{}:{}:{}", pool.0, record.0, version.0, u8::from(is_restart));
    [
        ("SALTPAN_TEAM", team.key.clone()),
        ("SALTPAN_RANK", rank.to_string()),
        ("SALTPAN_RANKS", team.size.to_string()),
        ("SALTPAN_FENCE", fence),
        ("SALTPAN_ALLOCATION", allocation().unwrap_or("none".into())),
    ]
}

fn allocation() -> Option<String> {
    text("SLURM_JOB_ID").or_else(|| text("PBS_JOBID"))
}

/// Whether a rank's variables have come from a job that submitted this one.
fn is_inherited() -> bool {
    text("SALTPAN_ALLOCATION").zip(allocation()).is_some_and(|(then, now)| then != now)
}

/// The name that `saltpan run`, or else the user, has given this run.
pub(crate) fn label() -> Option<String> {
    // A launcher's team is named after its job.
    let is_submitters = |label: &String| {
        is_inherited()
            && text("SALTPAN_TEAM").is_some_and(|it| it.starts_with(&format!("{label}/")))
    };
    text("SALTPAN_JOB").filter(|label| !is_submitters(label))
}

/// How often Slurm has requeued a job, and whether that is sure. Slurm sets its variable at a requeue
/// and never clears it, so only a count of zero can be believed without asking.
pub(super) fn requeues(job: &str) -> Result<(u32, bool)> {
    let ask = || {
        let mut scontrol = Command::new("scontrol");
        scontrol.args(["--oneliner", "show", "job", job]).stdin(Stdio::null());
        restarts_shown(&String::from_utf8_lossy(&scontrol.output().ok()?.stdout), job)
    };
    Ok(match number("SLURM_RESTART_COUNT")?.unwrap_or(0) {
        0 => (0, true),
        said => ask().map_or((said, false), |count| (count, true)),
    })
}

/// For the id of an array's last task, `scontrol` shows all its tasks.
fn restarts_shown(shown: &str, job: &str) -> Option<u32> {
    let own = shown.lines().find(|line| line.starts_with(&format!("JobId={job} ")))?;
    own.split(' ').find_map(|field| field.strip_prefix("Restarts="))?.parse().ok()
}

/// That of a process under `saltpan run`, whether or not it has joined the team.
pub(super) fn fence() -> Option<Fence> {
    let numbers: Option<Vec<u64>> = text("SALTPAN_FENCE")
        .filter(|_| !is_inherited())?
        .split(':')
        .map(|it| it.parse().ok())
        .collect();
    let [pool, record, version, is_restart] = numbers?.try_into().ok()?;
    let (pool, record, version) = (PoolId(pool), ArrayId(record), Version(version));
    Some(Fence { pool, record, version, is_restart: is_restart != 0 })
}

/// The value of [`LAUNCHER`], in a process under `saltpan run`.
pub(super) fn launcher() -> Option<String> {
    text(LAUNCHER).filter(|_| !is_inherited())
}

/// Whether a launcher or Slurm may start this process's job again.
pub fn may_restart() -> bool {
    fence().is_some() || text("SLURM_JOB_ID").is_some()
}

impl Origin {
    pub fn of_this_process() -> Result<Self> {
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
/// its daemons with `srun`, whose variables the ranks then inherit.
fn from_scheduler() -> Result<((u32, u32), String)> {
    if text("OMPI_COMM_WORLD_RANK").is_some() {
        // The second is random. Ranks on the machine of `mpiexec` are in no step of Slurm's.
        let names = ["PMIX_NAMESPACE", "OMPI_MCA_orte_precondition_transports"];
        let key = format!("ompi:{}", names.map(|name| text(name).unwrap_or_default()).join("."));
        return Ok((place("OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE")?, key));
    }
    if text("PMI_RANK").is_some() {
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

/// Names a run of MPICH, by the process that has started its ranks on this machine.
fn proxy_key(has_all_ranks: bool) -> Option<String> {
    let descriptor = number::<u16>("PMI_FD").ok()??;
    // SAFETY: the call only reads an option, and fails if the number is not an open socket.
    let socket = unsafe { BorrowedFd::borrow_raw(descriptor.into()) };
    let pid = rustix::net::sockopt::socket_peercred(socket).ok()?.pid.as_raw_pid();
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

fn text(name: &str) -> Option<String> {
    trust::variable(name).map(|value| value.to_string_lossy().into())
}

fn number<T: FromStr>(name: &str) -> Result<Option<T>> {
    let parse = |text: String| {
        text.parse()
            .map_err(|_| Error::bad_value(format!("{name} is {text:?}; give a whole number")))
    };
    text(name).map(parse).transpose()
}
