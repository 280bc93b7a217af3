//! The socket for programs, and the lock beside it that says which process serves it.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt, PermissionsExt};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{Flock, FlockType, fcntl_getlk};

/// Whether a process serves a socket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Presence {
    /// The process that does, or that last did.
    pub pid: Option<u32>,
    /// Whether it still holds its lock. A reused process id cannot make this true.
    pub running: bool,
}

/// Looks for the node behind a socket without talking to it, so also if it is frozen.
pub fn presence(socket: &Path) -> Presence {
    let Ok(file) = File::open(pid_path(socket)) else { return Presence::default() };
    // Only a write lock conflicts with this one, and only the node's user can take a write lock.
    match fcntl_getlk(&file, &Flock::from(FlockType::ReadLock)) {
        Ok(Some(lock)) => {
            Presence { pid: lock.pid.map(|pid| pid.as_raw_pid() as u32), running: true }
        }
        _ => {
            let pid = std::io::read_to_string(file).ok().and_then(|text| text.trim().parse().ok());
            Presence { pid, running: false }
        }
    }
}

fn pid_path(socket: &Path) -> PathBuf {
    socket.with_extension("pid")
}

/// The right to serve a socket, which is removed when this is dropped.
pub struct SocketClaim {
    path: PathBuf,
    _lock: File,
}

impl Drop for SocketClaim {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

/// Binds a socket that every user may connect to: who they are is checked afterwards.
pub fn bind(path: &Path) -> Result<(UnixListener, SocketClaim)> {
    let bind = || {
        let (dir, name) = path.parent().zip(path.file_name()).context("it has no name")?;
        fs::create_dir_all(dir)?;
        let stale = fs::symlink_metadata(path).ok();
        ensure!(
            stale.as_ref().is_none_or(|stale| stale.file_type().is_socket()),
            "something else has that name; choose another `socket`"
        );
        ensure!(
            !presence(path).running,
            "a running node has it; stop that node, or choose another `socket`"
        );
        let lock = publish_pid(&pid_path(path))?;
        if stale.is_some() {
            fs::remove_file(path)?;
        }
        // A socket's address holds 107 bytes, so reach its directory through a descriptor.
        let dir = File::open(dir)?;
        let listener = UnixListener::bind(
            Path::new(&format!("/proc/self/fd/{}", dir.as_raw_fd())).join(name),
        )?;
        listener.set_nonblocking(true)?;
        refuse_descriptors(&listener);
        fs::set_permissions(path, Permissions::from_mode(0o666))?;
        Ok((listener, SocketClaim { path: path.to_owned(), _lock: lock }))
    };
    bind().with_context(|| format!("cannot serve the socket {}", path.display()))
}

/// No program needs to send one, and closing one can block for ever. Kernels before 6.16 cannot refuse.
fn refuse_descriptors(listener: &UnixListener) {
    const SO_PASSRIGHTS: libc::c_int = 83;
    let off: libc::c_int = 0;
    let (value, len) = ((&raw const off).cast(), size_of_val(&off) as libc::socklen_t);
    // SAFETY: the option is one int, which outlives the call.
    unsafe { libc::setsockopt(listener.as_raw_fd(), libc::SOL_SOCKET, SO_PASSRIGHTS, value, len) };
}

/// The file is made anew and locked before others can open it. Any user could otherwise hold a read
/// lock on the old one, and keep the node from starting.
fn publish_pid(path: &Path) -> std::io::Result<File> {
    let draft = path.with_extension(format!("pid-{}", std::process::id()));
    let mut file = OpenOptions::new().append(true).create(true).mode(0o600).open(&draft)?;
    fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive)?;
    // Only a courtesy to `status`, which must not keep a node with a full disk from starting.
    let _ = writeln!(file, "{}", std::process::id());
    file.set_permissions(Permissions::from_mode(0o644))?;
    fs::rename(draft, path)?;
    Ok(file)
}
