//! What a program may take from its surroundings: environment variables, and code near its own.

use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// A variable that is set and not empty. A set-user-ID or set-group-ID program has none, since the
/// user who starts it would choose its code or its node.
pub(crate) fn variable(name: &str) -> Option<OsString> {
    // SAFETY: this only reads what the kernel gave the process.
    let is_privileged = unsafe { libc::getauxval(libc::AT_SECURE) } != 0;
    std::env::var_os(name).filter(|value| !value.is_empty() && !is_privileged)
}

/// Whether `path`, which was derived from that of the code in the file `own`, may be run too. It may
/// not if it leads through something that another user has put where anyone can, as in `/tmp`.
pub fn is_installed_with(path: &Path, own: &Path) -> bool {
    let installer = own.metadata().map(|it| it.uid()).unwrap_or(0);
    let trusted = [0, rustix::process::geteuid().as_raw(), installer];
    let is_open = |dir: &Path| dir.metadata().is_ok_and(|it| it.mode() & 0o002 != 0);
    let is_sound = |step: &Path| {
        step.symlink_metadata()
            .is_ok_and(|it| trusted.contains(&it.uid()) || !step.parent().is_some_and(is_open))
    };
    let is_on_the_way = |step: &Path| own.starts_with(step) || step.ends_with("..");
    path.exists() && path.ancestors().filter(|step| !is_on_the_way(step)).all(is_sound)
}
