//! A stand-in's process: how it is detached, and what `/proc` says of it.

use std::fs;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::{Duration, Instant};

use saltpan_node::{Config, presence};

const EXIT_WITHIN: Duration = Duration::from_secs(20);

/// Has a program outlive this command, its terminal, its folder and its pipes.
pub fn detach(command: &mut Command) -> &mut Command {
    let detach = || {
        rustix::process::setsid()?;
        // SAFETY: this only marks descriptors to be closed by `exec`. Old kernels refuse, harmlessly.
        unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
        Ok(())
    };
    // SAFETY: `detach` makes system calls only: it neither allocates nor takes a lock.
    unsafe { command.current_dir("/").pre_exec(detach) }
}

/// Whether a node is running. One that was just killed is waited for, since it keeps its port and
/// its directory until its last thread is gone.
pub fn is_staying(node: &Config) -> bool {
    let deadline = Instant::now() + EXIT_WITHIN;
    let Some(pid) = presence(&node.socket).pid else { return presence(&node.socket).running };
    while is_dying(pid) && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(2));
    }
    presence(&node.socket).running
}

pub fn is_frozen(pid: u32) -> bool {
    field(&status(pid), "State").starts_with('T')
}

/// Whether its last thread is gone, and with that its files and locks.
pub fn has_exited(pid: u32) -> bool {
    let status = status(pid);
    status.is_empty()
        || field(&status, "State").starts_with('Z') && field(&status, "Threads") == "1"
}

fn is_dying(pid: u32) -> bool {
    if has_exited(pid) {
        return false;
    }
    let status = status(pid);
    // A fatal signal stays in the process's pending set until it has been reaped.
    let pending = u64::from_str_radix(field(&status, "ShdPnd"), 16).unwrap_or(0);
    pending & 1 << (libc::SIGKILL - 1) != 0 || field(&status, "State").starts_with('Z')
}

fn status(pid: u32) -> String {
    fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default()
}

fn field<'a>(status: &'a str, name: &str) -> &'a str {
    status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':')).unwrap_or("").trim()
}
