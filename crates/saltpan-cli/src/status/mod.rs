//! `saltpan status`.

mod diagnosis;
mod drains;
mod progress;
mod releases;
mod report;
mod text;

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use saltpan_proto::status::PoolStatus;
use saltpan_proto::{Error, ErrorKind};

pub use self::report::{Health, Node, Report};
use crate::standin::{StandIns, oom_kills};
use crate::target::{Target, ask_any, sockets};

const ANSWER_WITHIN: Duration = Duration::from_millis(3500);
/// The pool hears of a dead process in about a second, or two if it was the leader.
const NEWS_WITHIN: Duration = Duration::from_millis(2500);
const ASK_EVERY: Duration = Duration::from_millis(50);

/// A pool in trouble is still reported with success: the trouble is in the report.
pub fn print(target: &Target, json: bool) -> Result<()> {
    let (stand_ins, started) = (target.stand_ins()?, Instant::now());
    let mut report = gather(stand_ins.as_ref())?;
    // Whoever reads that a node is down expects `lost_bytes`, and the next begin, to know it too.
    while report.is_ahead_of_the_pool && started.elapsed() < NEWS_WITHIN {
        std::thread::sleep(ASK_EVERY);
        report = gather(stand_ins.as_ref())?;
    }
    if json {
        writeln!(io::stdout(), "{}", serde_json::to_string_pretty(&report)?)?;
    } else {
        text::print(&report)?;
    }
    Ok(())
}

/// The line stays the same for as long as the node's process does. Unlike `status` it asks no other
/// node but a voter, so every machine of a job may run it at once.
pub fn ping(target: &Target) -> Result<()> {
    let pool = target.connect()?;
    pool.check_diallable()?;
    match pool.open("ping") {
        Ok(_)
        | Err(
            Error { kind: ErrorKind::NotFound, reason: None, .. }
            | Error { kind: ErrorKind::PermissionDenied, .. }
            | Error { reason: Some(saltpan_client::Reason::InDoubt), .. },
        ) => {}
        Err(error) => return Err(error.into()),
    }
    let pid = saltpan_node::presence(pool.socket()).pid.unwrap_or(0);
    let but = match pool.check_in_service() {
        Err(Error { kind: ErrorKind::Unavailable, reason: None, .. }) => ", but takes no writes",
        checked => checked.map(|()| "")?,
    };
    println!("node {} answers, as process {pid}{but}", pool.node());
    Ok(())
}

/// Asks the pool about itself. Of stand-ins there is something to say even if none answers.
pub fn gather(stand_ins: Option<&StandIns>) -> Result<Report> {
    let asked = ask(sockets(stand_ins));
    let Some(stand_ins) = stand_ins else { return Ok(Report::new(asked?, [])) };
    let status = asked
        .unwrap_or_else(|why| PoolStatus { directory: Err(why.to_string()), nodes: Vec::new() });
    let presences = stand_ins.nodes.iter().map(|node| (node, saltpan_node::presence(&node.socket)));
    let mut report = Report::new(status, presences);
    for node in &mut report.nodes {
        let cgroup = stand_ins.nodes.get(node.id.0 as usize).and_then(|node| node.cgroup.as_ref());
        if let Some(kills) = cgroup.and_then(|cgroup| oom_kills(cgroup)) {
            node.counters.insert("oom_kills".into(), kills);
        }
    }
    Ok(report)
}

/// Asks the node behind one socket.
pub fn gather_at(socket: &Path) -> Result<Report> {
    Ok(Report::new(ask(vec![Some(socket.to_owned())])?, []))
}

fn ask(sockets: Vec<Option<PathBuf>>) -> Result<PoolStatus> {
    ask_any(sockets, ANSWER_WITHIN, |pool| pool.status(), |status| status.directory.is_ok())
}
