//! Starting and stopping the processes of stand-ins.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};
use saltpan_node::{Config, presence};
use saltpan_proto::NodeId;

use super::layout::StandIns;
use super::{cgroup, ports, process, systemd};
use crate::exit;

const POLL_EVERY: Duration = Duration::from_millis(5);
const START_WITHIN: Duration = Duration::from_secs(60);
const MAX_PORT_CHANGES: usize = 5;

/// A node that this command started.
pub struct Started {
    pub id: NodeId,
    child: Child,
    port_changes: usize,
}

impl Started {
    /// An error if it has exited.
    pub fn check(&mut self, pool: &StandIns) -> Result<()> {
        let Some(status) = self.child.try_wait()? else { return Ok(()) };
        let (id, path) = (self.id, pool.log_path(self.id));
        let log = fs::read_to_string(&path).unwrap_or_default();
        match log.lines().last().and_then(|line| line.strip_prefix("saltpan: ")) {
            Some(why) if status.code().is_some() => bail!("node {id} did not start: {why}"),
            _ => bail!("node {id} stopped ({status}); see {}", path.display()),
        }
    }

    pub fn has_changed_port(&self) -> bool {
        self.port_changes > 0
    }

    fn lost_its_port(&mut self) -> Result<bool> {
        Ok(self.child.try_wait()?.and_then(|status| status.code())
            == Some(exit::PORT_IN_USE.into()))
    }
}

/// Starts nodes, and returns once each has its port and its socket.
pub fn start(pool: &mut StandIns, ids: &[NodeId]) -> Result<Vec<Started>> {
    let spawn_new = |&id| Ok(Started { id, child: spawn(pool, id)?, port_changes: 0 });
    let mut started = ids.iter().map(spawn_new).collect::<Result<Vec<_>>>()?;
    let deadline = Instant::now() + START_WITHIN;
    for node in &mut started {
        let index = node.id.0 as usize;
        while !presence(&pool.nodes[index].socket).running {
            if let Err(error) = node.check(pool) {
                let movable =
                    ports::is_movable(&pool.nodes[index]) && node.port_changes < MAX_PORT_CHANGES;
                if !movable || !node.lost_its_port()? {
                    return Err(error);
                }
                move_port(pool, index)?;
                (node.child, node.port_changes) = (spawn(pool, node.id)?, node.port_changes + 1);
            }
            if Instant::now() > deadline {
                bail!(
                    "node {} hangs at its start; see {}",
                    node.id,
                    pool.log_path(node.id).display()
                );
            }
            std::thread::sleep(POLL_EVERY);
        }
    }
    Ok(started)
}

/// Gives a stopped node a free port, and tells the others' files.
pub fn move_port(pool: &mut StandIns, index: usize) -> Result<()> {
    pool.set_address(pool.nodes[index].id, &ports::free_address(&pool.nodes)?)
}

/// Starts a node that outlives this command, its terminal and its pipes.
fn spawn(pool: &StandIns, id: NodeId) -> Result<Child> {
    let log = OpenOptions::new().append(true).create(true).open(pool.log_path(id))?;
    let door = pool.nodes[id.0 as usize].cgroup.as_deref().map(cgroup::door).transpose()?;
    let mut command = Command::new(std::env::current_exe()?);
    process::detach(command.args(["node", "--config"]).arg(pool.config_path(id)));
    command.stdin(systemd::login_pipe()?).stdout(log.try_clone()?).stderr(log);
    let enter = move || door.as_ref().map_or(Ok(()), |mut door| door.write_all(b"0"));
    // SAFETY: `enter` makes one system call: it neither allocates nor takes a lock.
    unsafe { command.pre_exec(enter) }.spawn().with_context(|| format!("cannot start node {id}"))
}

/// Stops those of `nodes` that run, frozen ones too, and says how many there were.
pub fn stop(nodes: &[Config]) -> Result<usize> {
    let running = |node: &Config| {
        let presence = presence(&node.socket);
        Pid::from_raw(presence.pid.filter(|_| presence.running)? as i32)
    };
    let mut left: Vec<_> = nodes.iter().filter_map(|node| Some((node, running(node)?))).collect();
    let count = left.len();
    for (signal, timeout_s) in
        [(Signal::TERM, saltpan_node::STOP_WITHIN.as_secs() + 1), (Signal::KILL, 60)]
    {
        for &(node, pid) in &left {
            match kill_process(pid, signal).and_then(|()| kill_process(pid, Signal::CONT)) {
                Ok(()) | Err(rustix::io::Errno::SRCH) => {}
                Err(error) => {
                    bail!("cannot stop node {}: {error}; ask the user who started it", node.id)
                }
            }
        }
        let deadline = Instant::now() + Duration::from_secs(timeout_s);
        while !left.is_empty() && Instant::now() < deadline {
            std::thread::sleep(POLL_EVERY);
            // A node gives up its socket before its directory, which the next `up` needs.
            left.retain(|&(node, pid)| {
                running(node) == Some(pid) || !process::has_exited(pid.as_raw_pid() as u32)
            });
        }
    }
    match left.first() {
        Some((node, _)) => {
            bail!("node {} outlives SIGKILL; see `dmesg` for a disk that hangs", node.id)
        }
        None => Ok(count),
    }
}
