//! Waiting for the nodes that `up` started.

use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use saltpan_proto::directory::NodeState;
use saltpan_proto::recovery::Resume;
use saltpan_proto::{Error, ErrorKind, NodeId};

use super::launch::Started;
use super::layout::StandIns;
use crate::status::{self, Report};
use crate::target;

const POLL_EVERY: Duration = Duration::from_millis(20);
/// Waiting ends once nothing has changed for this long.
const NO_PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// Likewise for `up --node`, when it may take other nodes to make a quorum.
const LONE_NODE_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns once the nodes have joined and know of each other, and the voters are complete. `only`
/// is put back in service. A directory that has stopped is given the `word`.
pub fn wait(
    pool: &StandIns,
    started: &mut [Started],
    only: Option<NodeId>,
    word: &Resume,
) -> Result<()> {
    let awaited: Vec<NodeId> = started.iter().map(|node| node.id).chain(only).collect();
    let running = pool.running().count();
    if let Some(id) = only.filter(|_| running == 1 && pool.nodes.len() > 1) {
        println!("node {id} is running alone; a bare `saltpan up` starts the others");
        return Ok(());
    }
    let (mut last_lack, mut changed) = (String::new(), Instant::now());
    let mut resuming: Option<JoinHandle<()>> = None;
    let mut may_be_stopped = true;
    loop {
        started.iter_mut().try_for_each(|node| node.check(pool))?;
        ensure!(
            pool.running().next().is_some(),
            "the nodes were stopped meanwhile; run `saltpan up` again"
        );
        if may_be_stopped && resuming.as_ref().is_none_or(JoinHandle::is_finished) {
            resuming = Some(start_resuming(pool, word.clone()));
        }
        let asked = Instant::now();
        let report = status::gather(Some(pool))?;
        may_be_stopped = report.directory.is_none();
        let Some(lack) = lack(&report, &awaited, only) else {
            println!("{}", report.summary());
            report.notes.iter().for_each(|note| println!("note: {note}"));
            return Ok(());
        };
        if let Some(id) = only.filter(|&id| is_out_of_service(&report, id)) {
            // Its lease may have ended since the report. It then joins again by itself.
            match target::connect(Some(pool))?.undrain(id) {
                Ok(()) | Err(Error { kind: ErrorKind::Unavailable, reason: None, .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        if lack != last_lack {
            (last_lack, changed) = (lack, Instant::now());
        }
        let others_away =
            report.nodes.iter().any(|node| !node.answering && !awaited.contains(&node.id));
        match only {
            Some(id) if others_away && changed.elapsed() > LONE_NODE_TIMEOUT => {
                println!(
                    "node {id} is running, but {last_lack}; a bare `saltpan up` starts the others"
                );
                if report.directory.is_none() {
                    println!("{}", report.problems[0]);
                }
                return Ok(());
            }
            _ if changed.elapsed() > NO_PROGRESS_TIMEOUT && report.directory.is_none() => {
                bail!("the nodes are running, but {}", report.problems[0])
            }
            _ if changed.elapsed() > NO_PROGRESS_TIMEOUT => {
                bail!(
                    "the nodes are running, but {last_lack}; see `saltpan status` and {}",
                    pool.dir.join("log").display()
                )
            }
            // A large pool's status is costly, and must not crowd out the work that is waited for.
            _ => std::thread::sleep(asked.elapsed().clamp(POLL_EVERY, 10 * POLL_EVERY)),
        }
    }
}

/// If the word is refused or no node takes it, the status goes on saying what the pool waits for.
fn start_resuming(pool: &StandIns, word: Resume) -> JoinHandle<()> {
    let sockets = target::sockets(Some(pool));
    std::thread::spawn(move || {
        if let Ok(node) = target::connect_any(sockets) {
            let _ = node.resume(word);
        }
    })
}

fn is_out_of_service(report: &Report, id: NodeId) -> bool {
    let drained = |state| matches!(state, NodeState::Draining | NodeState::Drained);
    let node = report.node(id).filter(|node| node.has_joined());
    report.directory.is_some() && node.is_some_and(|node| drained(node.state))
}

/// What is still to happen, in words.
fn lack(report: &Report, awaited: &[NodeId], only: Option<NodeId>) -> Option<String> {
    if report.directory.is_none() {
        return Some("the range directory has no quorum".into());
    }
    let is_settled = |id: &&NodeId| {
        report.node(**id).is_some_and(|node| match node.state {
            NodeState::Up => node.has_joined(),
            NodeState::Draining | NodeState::Drained => node.answering && only != Some(node.id),
            NodeState::Joining | NodeState::Down => false,
        })
    };
    // Another `up` may have started nodes a moment ago.
    let joining =
        report.nodes.iter().filter(|node| only.is_none() && node.state == NodeState::Joining);
    match awaited.iter().find(|id| !is_settled(id)).or(joining.map(|node| &node.id).next()) {
        Some(id) => Some(format!("node {id} has not joined")),
        None => report.unsettled_votes().or_else(|| {
            behind_on_members(report).map(|id| format!("node {id} does not know all the others"))
        }),
    }
}

/// A node hears of later joins only by its next heartbeat. Until then it would make too few copies,
/// and the directory would refuse its commits.
fn behind_on_members(report: &Report) -> Option<NodeId> {
    let up = || report.nodes.iter().filter(|node| node.state == NodeState::Up);
    let nodes_up = up().count() as u64;
    up().find(|node| node.answering && node.counter("nodes_known_up") < nodes_up)
        .map(|node| node.id)
}
