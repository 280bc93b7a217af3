//! `saltpan drain`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use indicatif::{ProgressBar, ProgressStyle};
use saltpan_proto::directory::NodeState;
use saltpan_proto::{NodeId, Size};

use crate::status::{self, Report};
use crate::target::Target;
use crate::words::count;

const POLL_EVERY: Duration = Duration::from_millis(200);
/// Where there is no terminal for a bar, as in a scheduler's log, a line is written this often.
const LINE_EVERY: Duration = Duration::from_secs(5);
/// How long the directory may be unavailable, or copies out of reach, before waiting seems pointless.
const PATIENCE: Duration = Duration::from_secs(60);

enum Progress {
    Done,
    Waiting { held_bytes: u64, what: String },
    Stuck(String),
}

pub fn drain(target: &Target, node: NodeId) -> Result<()> {
    target.connect()?.drain(node)?;
    let stand_ins = target.stand_ins()?;
    let style = ProgressStyle::with_template("draining {bar:30} {percent:>3}% {msg}")?;
    let bar = ProgressBar::new(0).with_style(style);
    let (mut last_sign, mut next_line) = (Instant::now(), Instant::now());
    loop {
        let progress = match status::gather(stand_ins.as_ref()) {
            Ok(report) => progress(&report, node)?,
            Err(why) => Progress::Stuck(why.to_string()),
        };
        match progress {
            Progress::Done => break,
            Progress::Stuck(why) if last_sign.elapsed() > PATIENCE => {
                bail!("node {node} is not drained: {why}; mend that, then run this again")
            }
            Progress::Stuck(why) => bar.set_message(why),
            Progress::Waiting { held_bytes, what } => {
                last_sign = Instant::now();
                let total_bytes = bar.length().unwrap_or(0).max(held_bytes);
                bar.set_length(total_bytes);
                bar.set_position(total_bytes - held_bytes);
                if bar.is_hidden() && last_sign >= next_line {
                    next_line = last_sign + LINE_EVERY;
                    eprintln!("draining node {node}: {what}");
                }
                bar.set_message(what);
            }
        }
        std::thread::sleep(POLL_EVERY);
    }
    bar.finish_and_clear();
    println!("node {node} is drained, and can be switched off");
    Ok(())
}

pub fn cancel(target: &Target, node: NodeId) -> Result<()> {
    target.connect()?.undrain(node)?;
    println!("node {node} is back in service");
    Ok(())
}

fn progress(report: &Report, id: NodeId) -> Result<Progress> {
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
            return Ok(Progress::Stuck(
                "it is down, and may hold the last copy of lost bytes".into(),
            ));
        }
        NodeState::Drained if !node.voter && report.voters() >= report.voters_wanted() => {
            return Ok(Progress::Done);
        }
        NodeState::Drained => "its vote is moving to another node".into(),
        _ if held_bytes > 0 => format!("{} left to move", Size(held_bytes)),
        _ => {
            format!("waiting for its open transactions ({})", count(locks, "lock"))
        }
    };
    Ok(Progress::Waiting { held_bytes, what })
}
