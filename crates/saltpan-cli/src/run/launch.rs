//! What one `saltpan run` process is: which job it runs, with which others, and on which nodes.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use saltpan_client::Pool;
use saltpan_proto::NodeId;
use saltpan_proto::preload::{
    FILE_LOG_VARIABLE, MPI_RANK_VARIABLES, MPI_WORLD_VARIABLE, allocation,
};
use saltpan_team::record::Submission;

use super::RunArgs;
use super::descendants::Lineage;
use super::ranks::FILES_LIMIT;
use super::world::{LOCAL_HOST, Request};
use crate::standin::StandIns;
use crate::target::{self, Target};

/// The agents of a large job together ask the directory about 500 times a second.
const TICK_PER_NODE: Duration = Duration::from_millis(2);
const TICKS: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));

/// With these, `MPI_Init` of MPICH and of Open MPI 4 looks for a launcher that is not there, and fails,
/// where each rank would be a world of one. That needs no preloaded library. `mpiexec` overrides them.
const NO_MPI_LAUNCHER: [&str; 2] = ["PMI_PORT", "OMPI_MCA_orte_local_daemon_uri"];

/// A node on which this process starts ranks.
#[derive(Clone)]
pub struct Site {
    pub node: NodeId,
    pub socket: PathBuf,
    /// The ranks must enter this stand-in's memory cap.
    is_stand_in: bool,
}

pub struct Launch {
    pub name: String,
    /// The same for all launchers that one `srun` has started.
    pub id: String,
    /// The Slurm job whose id is the name, unless the user has given one.
    pub submission: Option<Submission>,
    pub args: RunArgs,
    pub sites: Vec<Site>,
    /// How many nodes all the launchers have.
    pub expected_nodes: usize,
    pub is_alone: bool,
    /// Through these, a launcher whose own node is gone still learns how the job ends.
    pub stand_ins: Option<StandIns>,
    environment: Vec<(&'static str, OsString)>,
    program: PathBuf,
}

impl Launch {
    pub fn of_this_process(target: &Target, args: RunArgs) -> Result<Self> {
        let text = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        let number = |name| text(name).and_then(|value| value.parse::<u32>().ok());
        let step = saltpan_team::slurm_step()?.filter(|((_, tasks), _)| *tasks > 1);
        let fresh = format!("{:016x}", rand::random::<u64>());
        let name = args.name.clone().or_else(|| text("SLURM_JOB_ID"));
        let name = name.unwrap_or_else(|| format!("run-{}", &fresh[..8]));
        let ((task, tasks), id) = step.unwrap_or(((0, 1), fresh));
        let mut stand_ins = target.stand_ins()?;
        let is_attached = text("SALTPAN_SOCKET").or(text("SALTPAN_NODE")).is_some() && tasks > 1;
        let (sites, expected_nodes) = match &stand_ins {
            Some(pool) if !is_attached || text("SALTPAN_SOCKET").is_none() => {
                let is_own = |node: u32| match is_attached {
                    true => Some(node) == number("SALTPAN_NODE"),
                    false => node % tasks == task,
                };
                let own =
                    pool.nodes.iter().filter(|node| node.runs_programs() && is_own(node.id.0));
                // Some tasks may have no site, but a job in which none has would wait for ever.
                let is_known = !is_attached || pool.nodes.iter().any(|it| is_own(it.id.0));
                ensure!(
                    is_known && pool.nodes.iter().any(|it| it.runs_programs()),
                    "this launcher has no stand-in that runs programs; check SALTPAN_NODE, and see \
                     `saltpan status`"
                );
                let own = own.map(|it| Site {
                    node: it.id,
                    socket: it.socket.clone(),
                    is_stand_in: true,
                });
                let running = || pool.running().filter(|node| node.runs_programs()).count();
                (own.collect(), if is_attached { tasks as usize } else { running() })
            }
            _ => {
                let pool = Pool::connect()?;
                let dir = pool.socket().parent().and_then(Path::parent);
                stand_ins = dir.and_then(|dir| StandIns::open(dir).ok());
                let site =
                    Site { node: pool.node(), socket: pool.socket().into(), is_stand_in: false };
                (vec![site], tasks as usize)
            }
        };
        Ok(Self {
            id: format!("{name}/{id}"),
            submission: args.name.is_none().then(|| Submission::of_own_job(&name)).flatten(),
            name,
            args,
            sites,
            expected_nodes,
            is_alone: tasks == 1,
            stand_ins,
            environment: target.environment(),
            program: std::env::current_exe().context("cannot find the saltpan command")?,
        })
    }

    /// Connects to any node that this process can reach.
    pub fn connect(&self) -> Result<Pool> {
        target::connect(self.stand_ins.as_ref())
    }

    /// How often an agent looks at the plan and posts.
    pub fn tick(&self) -> Duration {
        (TICK_PER_NODE * self.expected_nodes as u32).clamp(TICKS.0, TICKS.1)
    }

    /// An agent that has posted within this time is taken to be there.
    pub fn fresh(&self) -> Duration {
        Duration::from_millis(1500) + self.tick()
    }

    /// This machine, as an MPI launcher knows it.
    pub fn host(&self) -> String {
        let named = std::env::var("SLURMD_NODENAME").ok().filter(|_| !self.is_alone);
        named.unwrap_or_else(|| LOCAL_HOST.into())
    }

    /// What starts the MPI world that has this name, given the machine of each rank.
    pub fn world_request(&self, world: &str, hosts: Vec<String>) -> Request {
        let given = self.args.mpiexec.as_deref().filter(|it| !it.trim().is_empty());
        let launcher = given.unwrap_or(if self.is_alone { "mpiexec" } else { "srun" });
        let mut task = Command::new(&self.program);
        task.args(["mpi-task", world]);
        Request { words: launcher.split_whitespace().map(String::from).collect(), hosts, task }
    }

    /// What starts one rank, but for the variables that say which.
    pub fn rank_command(&self, site: &Site, lineage: Option<Lineage>) -> Command {
        let mut command = Command::new(&self.program);
        crate::preload::set_environment(command.arg("exec"), &self.environment);
        command.arg(format!("--rank-files={}", *FILES_LIMIT));
        command.args(lineage.map(|it| format!("--rank-lineage={it}")));
        if site.is_stand_in {
            command.args(["--node", &site.node.to_string()]);
        }
        command.arg("--").args(&self.args.command).env("SALTPAN_JOB", &self.name);
        // Each rank has its own log of files, and a job that it launches needs its own --mpi.
        for name in [FILE_LOG_VARIABLE, "SALTPAN_MPI", MPI_WORLD_VARIABLE] {
            command.env_remove(name);
        }
        if self.args.mpi {
            command.env(MPI_WORLD_VARIABLE, allocation());
        } else {
            // None has the launcher's place in an MPI job.
            MPI_RANK_VARIABLES.iter().for_each(|name| _ = command.env_remove(name));
            let absent = NO_MPI_LAUNCHER.map(|name| (name, "saltpan-run-is-no-mpiexec"));
            command.envs(absent.into_iter().filter(|_| self.args.ranks > 1));
        }
        // Output to a pipe would be held back, and lost if the rank is killed.
        command.env("PYTHONUNBUFFERED", "1").env("GFORTRAN_UNBUFFERED_PRECONNECTED", "y");
        command
    }
}
