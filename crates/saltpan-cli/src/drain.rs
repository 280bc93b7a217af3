//! `saltpan drain`.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::Args;
use indicatif::{ProgressBar, ProgressStyle};
use saltpan_proto::directory::{DrainMode, NodeState};
use saltpan_proto::status::Dependant;
use saltpan_proto::{MAX_DRAIN_FILL_PERCENT, NodeId, Size, TOLERATED_LOSSES};

use crate::accounts::user_name;
use crate::status::{self, Report};
use crate::target::Target;
use crate::words::{count, node_id};

const POLL_EVERY: Duration = Duration::from_millis(200);
/// Where there is no terminal for a bar, as in a scheduler's log, a line is written this often.
const LINE_EVERY: Duration = Duration::from_secs(5);
/// How long the directory may be unavailable, or copies unable to move, before waiting seems pointless.
const NO_PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
/// One for each full copy.
const MIN_DOMAINS: usize = TOLERATED_LOSSES as usize + 1;
const DRAINED: &str = "is drained, and can be switched off";
const MAX_PROGRAMS_NAMED: usize = 4;

#[derive(Args)]
pub struct DrainArgs {
    /// The node
    #[arg(value_name = "K", value_parser = node_id)]
    node: NodeId,
    /// Start the drain if need be, say in one line how far it is, and return
    #[arg(long)]
    // Off by default, since operators take a return to mean that the node can be switched off.
    // It spares the caller the whole drain's wait; the gain was not measured. Use it in scripts
    // that poll, as Slurm's hook does. See journal/slurm.md.
    no_wait: bool,
    /// Do not wait for the node's own programs. Switching it off ends their transactions, views and spills
    #[arg(long)]
    // Off by default, since it harms those programs. It bounds a drain that a notebook would hold up
    // for days. Use it when the machine cannot wait. See journal/drains-and-programs.md.
    force: bool,
    /// Start moving data and teams away, and return. Other programs work on, until a `drain` without this
    #[arg(long, conflicts_with = "force")]
    // Off by default, since the drain does not end. It moves the data while the last job still runs.
    // Use it where a scheduler lets jobs finish, as Slurm's hook does. See journal/drains-and-programs.md.
    prepare: bool,
    /// Put the node back in service instead
    #[arg(long, conflicts_with_all = ["no_wait", "force", "prepare"])]
    cancel: bool,
}

pub fn run(target: &Target, args: &DrainArgs) -> Result<()> {
    let mode = if args.force { DrainMode::Force } else { DrainMode::Wait };
    match *args {
        DrainArgs { node, cancel: true, .. } => cancel(target, node),
        DrainArgs { node, prepare: true, .. } => start(target, node, DrainMode::Prepare),
        DrainArgs { node, no_wait: true, .. } => start(target, node, mode),
        DrainArgs { node, .. } => drain(target, node, mode),
    }
}

enum Progress {
    Done,
    /// `is_progress` unless it has waited for copies to move, and none has.
    Waiting {
        held_bytes: u64,
        what: String,
        is_progress: bool,
    },
    Stuck(String),
}

fn drain(target: &Target, node: NodeId, mode: DrainMode) -> Result<()> {
    target.connect()?.drain(node, mode)?;
    let stand_ins = target.stand_ins()?;
    let style = ProgressStyle::with_template("draining {bar:30} {percent:>3}% {msg}")?;
    let bar = ProgressBar::new(0).with_style(style);
    let (mut last_sign, mut next_line) = (Instant::now(), Instant::now());
    let (mut last_held_bytes, mut last_exposed_bytes) = (u64::MAX, 0);
    loop {
        let progress = match status::gather(stand_ins.as_ref()) {
            Ok(report) => {
                // Repair comes first, and the drain's turn is after it.
                let exposed = report.directory.as_ref().map(|it| it.under_protected_bytes);
                if exposed.is_some_and(|it| it < std::mem::replace(&mut last_exposed_bytes, it)) {
                    last_sign = Instant::now();
                }
                confirmed_progress(target, &report, node, last_held_bytes)?
            }
            Err(why) => Progress::Stuck(why.to_string()),
        };
        match progress {
            Progress::Done => break,
            Progress::Stuck(why) if last_sign.elapsed() > NO_PROGRESS_TIMEOUT => {
                bail!("node {node} is not drained: {why}; fix that, then run this again")
            }
            Progress::Stuck(why) => bar.set_message(why),
            Progress::Waiting { what, is_progress: false, .. }
                if last_sign.elapsed() > NO_PROGRESS_TIMEOUT =>
            {
                bail!(
                    "node {node} is not drained: {what}, and nothing has moved for a minute; see \
                     `saltpan status`, then run this again"
                )
            }
            Progress::Waiting { held_bytes, what, is_progress } => {
                last_held_bytes = held_bytes;
                if is_progress {
                    last_sign = Instant::now();
                }
                let total_bytes = bar.length().unwrap_or(0).max(held_bytes);
                bar.set_length(total_bytes);
                bar.set_position(total_bytes - held_bytes);
                if bar.is_hidden() && Instant::now() >= next_line {
                    next_line = Instant::now() + LINE_EVERY;
                    eprintln!("draining node {node}: {what}");
                }
                bar.set_message(what);
            }
        }
        std::thread::sleep(POLL_EVERY);
    }
    bar.finish_and_clear();
    println!("node {node} {DRAINED}");
    Ok(())
}

fn start(target: &Target, node: NodeId, mode: DrainMode) -> Result<()> {
    target.connect()?.drain(node, mode)?;
    match confirmed_progress(target, &status::gather(target.stand_ins()?.as_ref())?, node, 0)? {
        Progress::Done => println!("node {node} {DRAINED}"),
        Progress::Waiting { held_bytes: 0, .. } if mode == DrainMode::Prepare => {
            println!(
                "node {node} holds no data, and serves its programs until `saltpan drain {node}`"
            );
        }
        Progress::Waiting { what, .. } => println!("node {node} is draining: {what}"),
        Progress::Stuck(why) => bail!("node {node} is not drained: {why}"),
    }
    Ok(())
}

fn cancel(target: &Target, node: NodeId) -> Result<()> {
    target.connect()?.undrain(node)?;
    println!("node {node} is back in service");
    Ok(())
}

/// A process that is starting would put a drained node back in service. So the node's process must be
/// seen to have joined, before and after the directory calls it drained. Otherwise the drain is asked
/// for again, which keeps the node out whatever joins.
fn confirmed_progress(
    target: &Target,
    report: &Report,
    id: NodeId,
    last_held_bytes: u64,
) -> Result<Progress> {
    let first = progress(report, id, last_held_bytes)?;
    if !matches!(first, Progress::Done) {
        return Ok(first);
    }
    let look = || status::gather(target.stand_ins()?.as_ref());
    let process = |report: &Report| report.node(id).filter(|node| node.has_joined())?.pid;
    let second = process(report).and_then(|pid| look().ok().filter(|it| process(it) == Some(pid)));
    let ask_again = || {
        target.connect()?.drain(id, DrainMode::Wait)?;
        look()
    };
    match second.map_or_else(ask_again, Ok) {
        Ok(report) => progress(&report, id, last_held_bytes),
        Err(why) => Ok(Progress::Stuck(why.to_string())),
    }
}

fn progress(report: &Report, id: NodeId, last_held_bytes: u64) -> Result<Progress> {
    let Some(directory) = &report.directory else {
        return Ok(Progress::Stuck(report.problems.join("; ")));
    };
    let node =
        report.node(id).with_context(|| format!("there is no node {id}; see `saltpan status`"))?;
    let held_bytes = directory.held_bytes.get(&id).copied().unwrap_or(0);
    let locks = directory.locks.iter().filter(|lock| lock.txn.node == id).count();
    let what = match node.state {
        NodeState::Up => {
            bail!("the drain of node {id} was called off; run this again to restart it")
        }
        NodeState::Down if held_bytes > 0 && directory.lost_bytes > 0 => {
            let keepers = directory.lost_versions.first().map_or(String::new(), |old| {
                format!(", such as those of {:?} in {}", old.array, old.held_by.join(", "))
            });
            let why = format!("it is down, and may hold the last copy of lost bytes{keepers}");
            return Ok(Progress::Stuck(why));
        }
        NodeState::Drained if !node.voter && report.voters() >= report.voters_wanted() => {
            return Ok(Progress::Done);
        }
        NodeState::Drained => "its vote is moving to another node".into(),
        _ if held_bytes > 0 => match lack_of_room(report, directory.held_bytes.values().sum()) {
            Some(why) if held_bytes >= last_held_bytes => return Ok(Progress::Stuck(why)),
            _ => format!("{} left to move", Size(held_bytes)),
        },
        NodeState::Joining => {
            let what = "it has started, and has not joined the pool yet".into();
            return Ok(Progress::Waiting { held_bytes, what, is_progress: last_held_bytes > 0 });
        }
        _ if !node.dependants.is_empty() => waiting_for_programs(report, id, &node.dependants),
        _ => {
            let locks = count(locks, "lock");
            let is_down = report.nodes.iter().any(|it| it.state == NodeState::Down);
            let silent = if is_down { " (a silent node's are kept for five minutes)" } else { "" };
            format!(
                "waiting for its open transactions ({locks}), and for others' to move their writes{silent}"
            )
        }
    };
    let is_progress = held_bytes == 0 || held_bytes < last_held_bytes;
    Ok(Progress::Waiting { held_bytes, what, is_progress })
}

fn waiting_for_programs(report: &Report, id: NodeId, programs: &[Dependant]) -> String {
    let describe = |&Dependant { uid, pid, transactions, spills, is_rank }: &Dependant| {
        let needs = [
            is_rank.then(|| "its team's present step".into()),
            (transactions > 0).then(|| "open transactions or kept views".into()),
            (spills > 0).then(|| count(spills as usize, "spilled array")),
        ];
        let [job, command] = report.job_of(id, pid);
        let needs = Vec::from_iter(needs.into_iter().flatten()).join(", ");
        format!("process {pid} of {}, {command:?} in job {job:?} ({needs})", user_name(uid))
    };
    let named = Vec::from_iter(programs.iter().take(MAX_PROGRAMS_NAMED).map(describe)).join("; ");
    let more = if programs.len() > MAX_PROGRAMS_NAMED { "; ..." } else { "" };
    let all = count(programs.len(), "program");
    format!("waiting for {all}, unless you add --force: {named}{more}")
}

/// Why copies may have nowhere to go: since the drain began, other nodes may have died or filled up.
fn lack_of_room(report: &Report, pool_bytes: u64) -> Option<String> {
    let up = || report.nodes.iter().filter(|node| node.state == NodeState::Up);
    let domains: BTreeSet<_> = up().map(|node| &node.domain).collect();
    let offered: u128 = up().map(|node| u128::from(node.counter("flash_capacity_bytes"))).sum();
    if domains.len() < MIN_DOMAINS {
        return Some("too few other nodes or failure domains are up to take its copies".into());
    }
    (u128::from(pool_bytes) * 100 > offered * MAX_DRAIN_FILL_PERCENT)
        .then(|| "the other nodes that are up have too little flash for its copies".into())
}

#[cfg(test)]
mod tests {
    use saltpan_proto::status::{DirectoryStatus, NodeReport, NodeStatus, PoolStatus};

    use super::*;

    /// Node 0 drains, and each node holds 100 bytes.
    fn look(others_up: u32, capacity_bytes: u64, last_held_bytes: u64) -> Result<Progress> {
        let counters = [("ready".into(), 1), ("flash_capacity_bytes".into(), capacity_bytes)];
        let nodes = (0..=others_up).map(|id| NodeStatus {
            is_directory_only: false,
            id: NodeId(id),
            state: if id == 0 { NodeState::Draining } else { NodeState::Up },
            address: String::new(),
            domain: id.to_string(),
            report: Some(NodeReport { counters: counters.clone().into(), ..Default::default() }),
        });
        let held_bytes = (0..=others_up).map(|id| (NodeId(id), 100)).collect();
        let directory = Ok(DirectoryStatus { held_bytes, ..Default::default() });
        let report = Report::new(PoolStatus { directory, nodes: nodes.collect() }, []);
        progress(&report, NodeId(0), last_held_bytes)
    }

    fn is_stuck(others_up: u32, capacity_bytes: u64, last_held_bytes: u64) -> bool {
        matches!(look(others_up, capacity_bytes, last_held_bytes), Ok(Progress::Stuck(_)))
    }

    #[test]
    fn copies_that_do_not_move_are_no_progress_whatever_the_reason() {
        assert!(matches!(look(3, 1000, 100), Ok(Progress::Waiting { is_progress: false, .. })));
        assert!(matches!(look(3, 1000, 101), Ok(Progress::Waiting { is_progress: true, .. })));
    }

    #[test]
    fn a_drain_whose_copies_have_nowhere_to_go_is_not_waited_for_for_ever() {
        assert!(is_stuck(2, 1000, 100), "too few nodes");
        assert!(is_stuck(3, 100, 100), "too little flash");
        assert!(!is_stuck(3, 1000, 100), "only slow");
        assert!(!is_stuck(3, 100, 101), "still moving");
    }
}
