//! This process's umask, and the modes that follow from it.

use saltpan_proto::Revision;

/// Gives a revision this process's umask, unless it has one or has no use for one.
pub(crate) fn apply_umask(revision: &mut Revision) {
    if revision.umask.is_none() && !revision.edits.is_empty() {
        revision.umask = Some(umask());
    }
}

/// The mode that a new file would get: `0o666` less the umask.
pub fn default_mode() -> u16 {
    0o666 & !umask()
}

/// A private one, if it cannot be read.
fn umask() -> u16 {
    // The system call can only read the umask by changing it, under the feet of other threads.
    let status = std::fs::read("/proc/self/status").unwrap_or_default();
    let status = String::from_utf8_lossy(&status);
    let umask = status.lines().find_map(|line| line.strip_prefix("Umask:"));
    umask.and_then(|octal| u16::from_str_radix(octal.trim(), 8).ok()).unwrap_or(0o077)
}
