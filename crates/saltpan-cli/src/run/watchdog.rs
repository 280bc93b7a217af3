//! Ends the ranks if their launcher dies.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use super::descendants::Lineage;

/// It leads the ranks' process group. Once its input ends, as that does however the launcher dies, it
/// runs its arguments and kills the group.
const WATCHDOG: &str = "trap '' HUP INT TERM; read _; \"$@\"; kill -KILL 0";

/// Starts a [`WATCHDOG`], whose process id is that of its group. It also kills the `lineage`.
pub fn start_watchdog(lineage: Option<Lineage>) -> io::Result<Child> {
    let mut shell = Command::new("/bin/sh");
    shell.args(["-c", WATCHDOG, "watchdog"]).stdin(Stdio::piped()).process_group(0);
    if let Some(lineage) = lineage {
        shell.arg(std::env::current_exe()?).args(["end-ranks", &lineage.to_string()]);
    }
    // If a rank has started this launcher, the watchdog must outlive that rank's end.
    // SAFETY: that makes only system calls.
    unsafe { shell.pre_exec(Lineage::leave) }.spawn()
}
