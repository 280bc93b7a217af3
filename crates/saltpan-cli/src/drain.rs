//! `saltpan drain`.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::Args;
use indicatif::{ProgressBar, ProgressStyle};
use saltpan_proto::directory::{DrainMode, NodeState};
use saltpan_proto::safety::DrainWait;
use saltpan_proto::status::{DirectoryStatus, NO_DRIVE};
use saltpan_proto::{MAX_DRAIN_FILL_PERCENT, NodeId, TOLERATED_LOSSES};

use crate::status::{self, Node, Report};
use crate::target::Target;
use crate::words::node_id;

const POLL_EVERY: Duration = Duration::from_millis(200);
/// Where there is no terminal for a bar, as in a scheduler's log, a line is written this often.
const LINE_EVERY: Duration = Duration::from_secs(5);
/// How long the directory may be unavailable, or copies unable to move, before waiting seems pointless.
const NO_PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
/// One for each full copy.
const MIN_DOMAINS: usize = TOLERATED_LOSSES as usize + 1;
const DRAINED: &str = "is drained, and can be switched off";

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
    /// `is_progress` unless it has waited for copies or votes to move, and none has.
    Waiting {
        held_bytes: u64,
        what: String,
        is_progress: bool,
    },
    Stuck(String),
}

/// Whether a command goes by the `--force` that is on record. That outlasts its drain, so it counts
/// only if it is the command's own, or was given while the command waited.
struct Force {
    is_recent: bool,
}

impl Force {
    fn of(mode: DrainMode) -> Self {
        Self { is_recent: mode == DrainMode::Force }
    }

    fn applies(&mut self, report: &Report, node: NodeId) -> bool {
        let is_on_record = report.directory.as_ref().map(|it| it.safety.forced.contains(&node));
        self.is_recent |= is_on_record == Some(false);
        self.is_recent && is_on_record == Some(true)
    }
}

fn drain(target: &Target, node: NodeId, mode: DrainMode) -> Result<()> {
    target.connect()?.drain(node, mode)?;
    let mut force = Force::of(mode);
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
                let is_forced = force.applies(&report, node);
                confirmed_progress(target, &report, (node, is_forced), last_held_bytes)?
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
    let report = status::gather(target.stand_ins()?.as_ref())?;
    match confirmed_progress(target, &report, (node, mode == DrainMode::Force), 0)? {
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
    (id, is_forced): (NodeId, bool),
    last_held_bytes: u64,
) -> Result<Progress> {
    let first = progress(report, (id, is_forced), last_held_bytes)?;
    if !matches!(first, Progress::Done) {
        return Ok(first);
    }
    let look = || status::gather(target.stand_ins()?.as_ref());
    let process = |report: &Report| report.node(id).filter(|node| node.has_joined())?.pid;
    let second = process(report).and_then(|pid| look().ok().filter(|it| process(it) == Some(pid)));
    let ask_again = || {
        target.connect()?.drain(id, if is_forced { DrainMode::Force } else { DrainMode::Wait })?;
        look()
    };
    match second.map_or_else(ask_again, Ok) {
        Ok(report) => progress(&report, (id, is_forced), last_held_bytes),
        Err(why) => Ok(Progress::Stuck(why.to_string())),
    }
}

fn progress(
    report: &Report,
    (id, is_forced): (NodeId, bool),
    last_held_bytes: u64,
) -> Result<Progress> {
    let Some(directory) = &report.directory else {
        return Ok(Progress::Stuck(report.problems.join("; ")));
    };
    let node =
        report.node(id).with_context(|| format!("there is no node {id}; see `saltpan status`"))?;
    let held_bytes = directory.held_bytes.get(&id).copied().unwrap_or(0);
    // A node that is drained still lets reads begin.
    let for_readers = (!is_forced && !node.dependants.is_empty()).then_some(DrainWait::Programs);
    let is_over = is_forced && node.state == NodeState::Drained;
    let wait = directory.safety.drains.get(&id).copied().filter(|_| !is_over).or(for_readers);
    let has_moved = held_bytes < last_held_bytes;
    let (what, is_progress) = match (node.state, wait) {
        (NodeState::Up, _) => {
            bail!("the drain of node {id} was called off; run this again to restart it")
        }
        (NodeState::Down, _) if held_bytes > 0 && directory.lost_bytes > 0 => {
            let keepers = directory.lost_versions.first().map_or(String::new(), |old| {
                format!(", such as those of {:?} in {}", old.array, old.held_by.join(", "))
            });
            let why = format!("it is down, and may hold the last copy of lost bytes{keepers}");
            return Ok(Progress::Stuck(why));
        }
        (_, Some(wait @ DrainWait::Data)) => match lack_of_room(report, directory) {
            Some(why) if !has_moved => return Ok(Progress::Stuck(why)),
            _ => (report.describe_wait(id, wait), has_moved),
        },
        (NodeState::Joining, _) => {
            ("it has started, and has not joined the pool yet".into(), has_moved)
        }
        (_, Some(wait @ (DrainWait::Vote | DrainWait::Operator))) => {
            (report.describe_wait(id, wait), has_moved)
        }
        // These end with a program, or when the leader gives a silent node up.
        (_, Some(wait)) => (report.describe_wait(id, wait), true),
        // Its successor must know of its vote. How the votes are spread no longer depends on this node.
        (NodeState::Drained, None) if !node.voter => match report.awaited_votes() {
            Some(why) => (why, has_moved),
            None => return Ok(Progress::Done),
        },
        (_, None) => (report.describe_wait(id, DrainWait::Vote), has_moved),
    };
    Ok(Progress::Waiting { held_bytes, what, is_progress })
}

/// Why copies may have nowhere to go: since the drain began, other nodes may have died or filled up.
fn lack_of_room(report: &Report, directory: &DirectoryStatus) -> Option<String> {
    let takes_shards = |node: &&Node| {
        node.state == NodeState::Up
            && node.counter("directory_only") == 0
            && !node.programs_only
            && node.counter(NO_DRIVE) == 0
    };
    let up = || report.nodes.iter().filter(takes_shards);
    let pool_bytes: u64 = directory.held_bytes.values().sum();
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
    use saltpan_proto::status::{NodeReport, NodeStatus, PoolStatus};

    use super::*;

    /// Node 0 drains, and each node holds 100 bytes.
    fn look(others_up: u32, capacity_bytes: u64, last_held_bytes: u64) -> Result<Progress> {
        let counters = [("ready".into(), 1), ("flash_capacity_bytes".into(), capacity_bytes)];
        let nodes = (0..=others_up).map(|id| NodeStatus {
            is_directory_only: false,
            programs_only: Default::default(),
            id: NodeId(id),
            state: if id == 0 { NodeState::Draining } else { NodeState::Up },
            address: String::new(),
            domain: id.to_string(),
            report: Some(NodeReport { counters: counters.clone().into(), ..Default::default() }),
            is_late: false,
        });
        let held_bytes = (0..=others_up).map(|id| (NodeId(id), 100)).collect();
        let mut directory = DirectoryStatus { held_bytes, ..Default::default() };
        directory.safety.drains.insert(NodeId(0), DrainWait::Data);
        let directory = Ok(directory);
        let report = Report::new(PoolStatus { directory, nodes: nodes.collect() }, []);
        progress(&report, (NodeId(0), false), last_held_bytes)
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
