//! Ends the ranks if their launcher dies.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

/// It leads the ranks' process group, and kills the group once its input ends, as that does however
/// the launcher dies.
const WATCHDOG: &str = "trap '' HUP INT TERM; read _; kill -KILL 0";

/// Starts a [`WATCHDOG`], whose process id is that of its group.
pub fn start_watchdog() -> io::Result<Child> {
    Command::new("/bin/sh").args(["-c", WATCHDOG]).stdin(Stdio::piped()).process_group(0).spawn()
}
