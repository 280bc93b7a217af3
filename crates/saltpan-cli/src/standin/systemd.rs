//! Asks systemd for what a login session may not do itself under cgroup v2: to make a cgroup, and to enter it.
//!
//! Root asks the system's manager, and any other user their own. See journal/cgroup-v2.md.

use std::io::{self, PipeWriter};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::OnceLock;

use rustix::process::geteuid;

use super::process;

const MANAGER: [&str; 3] =
    ["org.freedesktop.systemd1", "/org/freedesktop/systemd1", "org.freedesktop.systemd1.Manager"];

static LOGIN: OnceLock<Option<PipeWriter>> = OnceLock::new();

/// Whether a cgroup is of a user who has logged in. A service or a batch job must keep its processes.
pub fn is_of_login(cgroup: &Path) -> bool {
    cgroup.iter().any(|part| part == "user.slice")
}

/// Has this process moved, shortly, to a new scope whose cgroup is ours to divide. It ends with its last process.
pub fn start_scope(name: &str) -> io::Result<()> {
    let (pid, unlimited) = (std::process::id().to_string(), u64::MAX.to_string());
    let properties: [&[&str]; 5] = [
        &["PIDs", "au", "1", &pid],
        &["Delegate", "b", "true"],
        &["TasksMax", "t", &unlimited],
        &["CollectMode", "s", "inactive-or-failed"],
        &["Description", "s", "saltpan stand-in nodes"],
    ];
    let start = ["StartTransientUnit", "ssa(sv)a(sa(sv))", name, "fail", "5"];
    call(&[&start[..], &properties.concat(), &["0"]].concat())
}

/// Moves this process into a cgroup that lies directly under such a scope.
pub fn attach(cgroup: &Path) -> io::Result<()> {
    let name = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let (scope, inner) = (name(cgroup.parent().unwrap_or(cgroup)), format!("/{}", name(cgroup)));
    call(&["AttachProcessesToUnit", "ssau", &scope, &inner, "1", &std::process::id().to_string()])
}

/// Leaves a process in the caller's session, until the nodes that get [`login_pipe`] have ended.
///
/// A user's manager stops with the last session, and takes its scopes along. A session lasts while it has
/// a process, unless the site kills those at logout. So the nodes live as long as under `nohup`.
pub fn keep_login() {
    let start = || {
        let (reader, writer) = io::pipe().ok()?;
        let mut keeper = Command::new("/bin/sh");
        keeper.args(["-c", "read _", "saltpan-keeps-login"]).stdin(reader);
        process::detach(keeper.stdout(Stdio::null()).stderr(Stdio::null())).spawn().ok()?;
        Some(writer)
    };
    LOGIN.get_or_init(|| (!geteuid().is_root()).then(start).flatten());
}

/// The standard input for a node, which never reads it.
pub fn login_pipe() -> io::Result<Stdio> {
    match LOGIN.get() {
        Some(Some(pipe)) => Ok(pipe.try_clone()?.into()),
        _ => Ok(Stdio::null()),
    }
}

fn call(words: &[&str]) -> io::Result<()> {
    // The environment may name no bus, or a desktop's own.
    let bus = match geteuid().as_raw() {
        0 => "--system".into(),
        uid => format!("--address=unix:path=/run/user/{uid}/bus"),
    };
    let done = Command::new("busctl").args([&bus, "call", "--"]).args(MANAGER).args(words).output();
    let why = match done {
        Ok(done) if done.status.success() => return Ok(()),
        Ok(done) => String::from_utf8_lossy(&done.stderr).trim().into(),
        Err(error) => error.to_string(),
    };
    Err(io::Error::other(format!("cannot ask systemd through busctl: {why}")))
}
