//! The options of a campaign on its own pool. The comments here are their help.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::Result;
use saltpan_proto::Size;
use serde::Serialize;

use super::workload::Workload;

#[derive(Clone, Debug, Serialize, clap::Parser)]
pub struct Settings {
    /// How many stand-in nodes.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..=1024))]
    pub nodes: u32,
    /// The memory of each node and its ranks together.
    #[arg(long, default_value = "256MiB")]
    pub memory: Size,
    /// How many ranks each job has on each node.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..=63))]
    pub ranks_per_node: u32,
    /// The field's size, such as 4GiB, or as a multiple of the pool's memory, such as 0.6x.
    #[arg(long, default_value = "2x")]
    field: FieldSize,
    #[command(flatten)]
    #[serde(flatten)]
    pub workload: Workload,
    /// Mid-stencil, kill the leader, another voter and the job; then restart it on the nodes left.
    #[arg(long, conflicts_with = "read_only")]
    pub kill_two: bool,
    /// Start each job with `saltpan run`, and make each sweep a step. A fault then ends no job.
    #[arg(long, conflicts_with_all = ["mpiexec", "batches", "scratch"])]
    // Off by default, so that the campaign stays the one that every version was measured by. Use it to
    // measure what a crash or a drain costs a running job. See journal/teams.md.
    pub team: bool,
    /// Mid-stencil, drain the leader's node and then switch it off. Implies --team.
    /// With --kill-two, the kill comes after a third of the sweeps, and the drain after two thirds.
    #[arg(long, conflicts_with_all = ["read_only", "mpiexec", "batches", "scratch"])]
    pub drain_one: bool,
    /// From the second sweep on, restart every node in turn.
    #[arg(long, requires = "team", conflicts_with_all = ["read_only", "kill_two", "drain_one"])]
    pub restart_all: bool,
    /// Start the ranks with this mpiexec, and let them meet through MPI instead of the pool.
    #[arg(long, value_name = "PATH", num_args = 0..=1, default_missing_value = "mpiexec")]
    #[arg(conflicts_with = "steps_per_save")]
    pub mpiexec: Option<PathBuf>,
    /// A setting for every node, as for `saltpan up`. May be repeated.
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<String>,
    /// Where to make the pool's directory, which is deleted afterwards: on the disk to be measured.
    #[arg(long, default_value = "/var/tmp")]
    #[serde(skip)]
    pub dir: PathBuf,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(untagged)]
enum FieldSize {
    Exactly(Size),
    TimesMemory(f64),
}

impl FromStr for FieldSize {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.strip_suffix('x').map(str::parse::<f64>) {
            Some(Ok(times)) if times > 0.0 && times <= 1000.0 => Ok(Self::TimesMemory(times)),
            Some(_) => Err(format!("{text:?} is not a multiple; write one like 0.6x or 4x")),
            None => text.parse().map(Self::Exactly),
        }
    }
}

impl Settings {
    pub fn uses_team(&self) -> bool {
        self.team || self.drain_one || self.workload.steps_per_save.is_some()
    }

    pub fn rows(&self) -> Result<i64> {
        let field = match self.field {
            FieldSize::Exactly(size) => size,
            FieldSize::TimesMemory(times) => {
                Size((times * self.memory.0 as f64 * f64::from(self.nodes)) as u64)
            }
        };
        self.workload.rows(field, self.nodes * self.ranks_per_node)
    }
}
