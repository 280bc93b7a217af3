//! What Slurm itself says of this process and its job, where the environment cannot be believed.
//!
//! `sbatch` and `srun` pass all the submitter's variables on, and Slurm replaces only some. Its ids
//! also come round again.

use std::process::{Command, Stdio};

use saltpan_client::launcher::text;
use saltpan_proto::preload::{FILE_LOG_VARIABLE, REPEATABLE_VARIABLE};
use serde::{Deserialize, Serialize};

use crate::unlogged::unlogged;

/// The process that Slurm has started on this machine: this one, or an ancestor.
pub(crate) struct Task {
    pid: String,
    job: String,
    /// The environment that it was started with.
    variables: Vec<String>,
}

impl Task {
    /// `None` outside Slurm, and where the task cannot be seen, as from a container's own process ids.
    pub fn of_this_process() -> Option<Self> {
        let (pid, job) = (text("SLURM_TASK_PID")?, text("SLURM_JOB_ID")?);
        let variables = of_process(&pid, "environ")?.split('\0').map(String::from).collect();
        let task = Self { pid, job, variables };
        task.has_given(&["SLURM_TASK_PID", "SLURM_JOB_ID"]).then_some(task)
    }

    /// Whether the task had these variables as this process has them, so that nothing in it has set them.
    pub fn has_given(&self, names: &[&str]) -> bool {
        names.iter().all(|&name| {
            let given =
                self.variables.iter().find_map(|it| it.strip_prefix(name)?.strip_prefix('='));
            given.filter(|it| !it.is_empty()) == text(name).as_deref()
        })
    }

    /// Whether it is the job's batch script or shell, and so no task of `srun`. Its daemon's title says
    /// so, and its cgroup does where other users' processes are hidden.
    pub fn is_script(&self) -> bool {
        let status = of_process(&self.pid, "status").unwrap_or_default();
        let parent = status.lines().find_map(|it| it.strip_prefix("PPid:"));
        let title = parent.and_then(|it| of_process(it.trim(), "cmdline")).unwrap_or_default();
        let (cgroups, job) = (of_process(&self.pid, "cgroup").unwrap_or_default(), &self.job);
        ["batch", "interactive", "extern"].iter().any(|step| {
            title.starts_with(&format!("slurmstepd: [{job}.{step}"))
                || cgroups.contains(&format!("/job_{job}/step_{step}"))
        })
    }
}

fn of_process(pid: &str, file: &str) -> Option<String> {
    let path = format!("/proc/{}/{file}", pid.parse::<u32>().ok()?);
    unlogged(|| std::fs::read(path)).ok().map(|it| String::from_utf8_lossy(&it).into())
}

/// The fields that `scontrol show job` gives.
pub(crate) struct Shown(String);

impl Shown {
    pub fn ask(job: &str) -> Option<Self> {
        let mut scontrol = Command::new("scontrol");
        scontrol.args(["--oneliner", "show", "job", job]).stdin(Stdio::null());
        // What it reads is no input of the program's.
        scontrol.env_remove(FILE_LOG_VARIABLE).env(REPEATABLE_VARIABLE, "1");
        let output = scontrol.env("SLURM_TIME_FORMAT", "%s").output().ok()?;
        // For the id of an array's last task, it shows all the tasks.
        let (shown, start) = (String::from_utf8_lossy(&output.stdout), format!("JobId={job} "));
        shown.lines().find(|line| line.starts_with(&start)).map(|it| Self(it.into()))
    }

    fn number<T: std::str::FromStr>(&self, name: &str) -> Option<T> {
        self.0.split(' ').find_map(|it| it.strip_prefix(name)?.strip_prefix('='))?.parse().ok()
    }

    pub fn requeues(&self) -> Option<u32> {
        self.number("Restarts")
    }
}

/// Tells a Slurm job from the others that have had its id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    cluster: String,
    /// When it last entered the queue, which a requeue changes. It is only ever compared for equality.
    queued_s: u64,
    requeues: u32,
}

impl Submission {
    /// That of the Slurm job that this process is in, if `name` is its id and Slurm answers.
    pub fn of_own_job(name: &str) -> Option<Self> {
        let shown = Shown::ask(&text("SLURM_JOB_ID").filter(|it| it == name)?)?;
        Some(Self {
            cluster: text("SLURM_CLUSTER_NAME").unwrap_or_default(),
            queued_s: shown.number("SubmitTime")?,
            requeues: shown.requeues()?,
        })
    }

    /// Whether this is the same job as `earlier`, which Slurm has requeued since.
    pub fn is_requeue_of(&self, earlier: &Self) -> bool {
        self.is_on_cluster_of(earlier) && self.requeues > earlier.requeues
    }

    /// Whether `earlier` was another job with this one's id.
    pub fn is_other_than(&self, earlier: &Self) -> bool {
        self != earlier && !self.is_requeue_of(earlier)
    }

    pub(crate) fn is_on_cluster_of(&self, other: &Self) -> bool {
        self.cluster == other.cluster
    }

    /// Whether the job has never been requeued, so that it cannot have an earlier run.
    pub fn is_first(&self) -> bool {
        self.requeues == 0
    }
}
