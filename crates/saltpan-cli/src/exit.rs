//! How the command fails: one line on standard error, and a code.

use std::io;
use std::os::fd::AsFd;
use std::process::ExitCode;

use clap::error::ErrorKind;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use saltpan_node::{DuplicateNode, PortInUse};

const FAILED: u8 = 1;
const USAGE: u8 = 2;
/// `EEXIST`. It tells systemd not to restart a clone, which would take over at the next chance.
const DUPLICATE_NODE: u8 = 17;
/// `EX_TEMPFAIL`. The pool has stopped a job or cannot say how it ended, so `team.sbatch` requeues it.
pub const TRY_AGAIN: u8 = 75;
/// `EADDRINUSE`. It tells `up` to try a stand-in on another port.
pub const PORT_IN_USE: u8 = 98;

/// A job has ended early. `saltpan run` exits with the status of the rank that failed.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct JobFailed {
    pub status: u8,
    pub message: String,
}

/// The command line was not understood, or it only asked for help.
pub fn usage(error: &clap::Error) -> ExitCode {
    if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        error.exit()
    }
    let text = error.to_string();
    let problem = text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
    let tip = text.lines().find_map(|line| line.trim().strip_prefix("tip: a similar "));
    let tip = tip.map_or(String::new(), |tip| format!(" (a similar {tip})"));
    report(&format!("{problem}{tip}; see `saltpan --help`"), USAGE)
}

pub fn failure(error: &anyhow::Error) -> ExitCode {
    if reader_has_left(error, io::stdout()) {
        return ExitCode::SUCCESS;
    }
    let code = match error {
        _ if error.is::<PortInUse>() => PORT_IN_USE,
        _ if error.is::<DuplicateNode>() => DUPLICATE_NODE,
        _ => error.downcast_ref().map_or(FAILED, |job: &JobFailed| job.status),
    };
    report(&format!("{error:#}"), code)
}

/// Whether the error only means that whoever reads `output`, such as `head`, has had enough. Any
/// other pipe or socket that breaks is a failure.
fn reader_has_left(error: &anyhow::Error, output: impl AsFd) -> bool {
    let kind = error.downcast_ref().map(io::Error::kind);
    let mut polled = [PollFd::new(&output, PollFlags::empty())];
    kind == Some(io::ErrorKind::BrokenPipe)
        && poll(&mut polled, Some(&Timespec::default())).is_ok()
        && polled[0].revents().intersects(PollFlags::ERR | PollFlags::HUP)
}

fn report(message: &str, code: u8) -> ExitCode {
    eprintln!("saltpan: {}", message.lines().map(str::trim).collect::<Vec<_>>().join(" "));
    code.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_broken_pipe_is_a_failure_unless_it_is_the_output() {
        let error = anyhow::Error::from(io::Error::from(io::ErrorKind::BrokenPipe));
        let (reader, output) = io::pipe().unwrap();
        assert!(!reader_has_left(&error, &output));
        drop(reader);
        assert!(reader_has_left(&error, &output));
        assert!(!reader_has_left(&anyhow::anyhow!("no quorum"), &output));
    }
}
