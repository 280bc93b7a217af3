//! `--mpi`: has the site's `mpiexec` or `srun` start one attempt's ranks, as one MPI world.
//!
//! The agent of rank 0 runs it. Each of its tasks is a [`guest`](super::guest) of its own node's agent,
//! so the ranks are followed and killed as any others are, even once this machine has died.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{self, Pid, Signal};

use super::output::{Output, Relay};

/// The only host of a job that has one launcher.
pub const LOCAL_HOST: &str = "localhost";
const HYDRA_LAUNCHER: &str = "HYDRA_LAUNCHER";
/// MPICH's launcher waits for ever for a daemon that has failed to start.
pub const START_WITHIN: Duration = Duration::from_secs(600);
/// How long it gets to end its daemons and remove its files.
const CLEANUP_GRACE: Duration = Duration::from_secs(3);

/// The launcher may itself be a task of `srun`. Its place there is not the ranks', and its node is
/// not theirs: each agent gives its guests its own `SALTPAN_` variables.
#[rustfmt::skip]
const NOT_INHERITED: [&str; 15] = [
    "SALTPAN_", "PMI_", "PMIX_RANK", "PMIX_NAMESPACE", "PMIX_SERVER_", "OMPI_COMM_WORLD_", "SLURM_PROCID",
    "SLURM_CPU_BIND", "SLURM_MEM_BIND", "SLURM_NTASKS", "SLURM_NPROCS", "SLURM_NNODES",
    "SLURM_DISTRIBUTION", "SLURM_STEP_", "SLURM_WAIT",
];

/// After a loss, the ranks may outnumber the cores. And `mpiexec` starts its daemons by `srun`, beside
/// the step that has the launchers. A user's own value is kept.
const SHARING: [(&str, &str); 3] = [
    ("OMPI_MCA_rmaps_base_oversubscribe", "1"),
    ("PRTE_MCA_rmaps_default_mapping_policy", ":oversubscribe"),
    ("SLURM_OVERLAP", "1"),
];

/// What is to be started.
pub struct Request {
    /// The launcher and its own options.
    pub words: Vec<String>,
    /// The machine of each rank.
    pub hosts: Vec<String>,
    /// What every task runs.
    pub task: Command,
}

impl Request {
    /// With a file that must stay open while the command runs.
    fn command(&self) -> io::Result<(Command, Option<File>)> {
        let (program, options) = self.words.split_first().ok_or(io::ErrorKind::InvalidInput)?;
        let (mut command, mut list) = (Command::new(program), None);
        command.args(options);
        for (name, _) in std::env::vars_os() {
            if NOT_INHERITED.iter().any(|it| name.as_encoded_bytes().starts_with(it.as_bytes())) {
                command.env_remove(name);
            }
        }
        command.envs(SHARING.into_iter().filter(|it| std::env::var_os(it.0).is_none()));
        let ranks = self.hosts.len().to_string();
        if Path::new(program).ends_with("srun") {
            // One argument would not hold a large job's list.
            let file = list.insert(File::from(memfd_create("hosts", MemfdFlags::CLOEXEC)?));
            writeln!(file, "{}", self.hosts.join("\n"))?;
            command.env(
                "SLURM_HOSTFILE",
                format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd()),
            );
            command.args(["--ntasks", &ranks, "--distribution=arbitrary"]);
            command.args(["--overlap", "--overcommit", "--kill-on-bad-exit=1"]);
        } else {
            // Given hosts, MPICH would reach them by ssh.
            if self.hosts[0] != LOCAL_HOST && std::env::var_os(HYDRA_LAUNCHER).is_none() {
                command.env(HYDRA_LAUNCHER, "slurm");
            }
            let runs =
                self.hosts.chunk_by(|a, b| a == b).map(|it| format!("{}:{}", it[0], it.len()));
            command.args(["-host", &Vec::from_iter(runs).join(","), "-n", &ranks]);
        }
        command.arg(self.task.get_program()).args(self.task.get_args());
        Ok((command, list))
    }
}

/// The MPI launcher's process. Dropping it ends that.
pub struct World {
    pub name: String,
    process: Child,
    relay: Relay,
    pub exit: Option<ExitStatus>,
    _hosts: Option<File>,
}

impl World {
    pub fn start(request: &Request, output: &Arc<Output>) -> io::Result<Self> {
        let (mut command, hosts) = request.command()?;
        let name = request.words[0].clone();
        let (relay, [out, errors]) = output.relay()?;
        command.process_group(0).stdin(Stdio::null()).stdout(out).stderr(errors);
        // SAFETY: it is one system call.
        unsafe {
            command.pre_exec(|| Ok(process::set_parent_process_death_signal(Some(Signal::TERM))?))
        };
        let advice = |error: io::Error| {
            io::Error::other(format!(
                "{name}: {error}; name the site's MPI launcher with --mpiexec"
            ))
        };
        let process = command.spawn().map_err(advice)?;
        Ok(Self { name, process, relay, exit: None, _hosts: hosts })
    }

    /// Whether it still runs.
    pub fn poll(&mut self) -> bool {
        self.exit = self.exit.or_else(|| self.process.try_wait().ok().flatten());
        self.exit.is_none()
    }

    /// Its ranks are about to be killed, and what it says of that is no news.
    pub fn silence(&self) {
        if self.exit.is_none() {
            self.relay.mute();
        }
    }
}

impl Drop for World {
    fn drop(&mut self) {
        self.silence();
        // It has not been waited for, so the number is still its own.
        let pid = Pid::from_child(&self.process);
        if self.poll() && process::kill_process(pid, Signal::TERM).is_ok() {
            let started = Instant::now();
            while self.poll() && started.elapsed() < CLEANUP_GRACE {
                std::thread::sleep(super::LOOK_EVERY);
            }
        }
        if self.poll() {
            let _ = process::kill_process_group(pid, Signal::KILL);
            let _ = self.process.wait();
        }
        self.relay.finish(Instant::now());
    }
}
