//! Abstract sockets of a job's processes. Anyone on the machine can reach one, or take a free name, and
//! a job's plan is public. So a name that must be had ends in a random number, and is found by a search.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::time::Duration;

use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType, sockopt};

/// Longer than a process takes from `bind` to `listen`.
const LISTENS_WITHIN: Duration = Duration::from_millis(200);

/// Whether the other end is this user's.
pub fn is_own(stream: &UnixStream) -> bool {
    sockopt::socket_peercred(stream).is_ok_and(|it| it.uid == rustix::process::geteuid())
}

fn bind(name: &str) -> io::Result<UnixListener> {
    UnixListener::bind_addr(&SocketAddr::from_abstract_name(name)?)
}

/// It does not wait for a stranger whose queue is full.
fn connect_own(name: &str) -> Option<UnixStream> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None).ok()?;
    net::connect(&socket, &SocketAddrUnix::new_abstract_name(name.as_bytes()).ok()?).ok()?;
    Some(UnixStream::from(socket)).filter(|it| is_own(it) && it.set_nonblocking(false).is_ok())
}

/// Listens where [`find`] looks.
pub fn listen(stem: &str) -> io::Result<UnixListener> {
    bind(&format!("{stem}-{:016x}", rand::random::<u64>()))
}

/// Connects to this user's listener, if there is one.
pub fn find(stem: &str) -> Option<UnixStream> {
    let (all, start) = (std::fs::read("/proc/net/unix").ok()?, format!("@{stem}-"));
    let all = String::from_utf8_lossy(&all);
    let names = all.split_ascii_whitespace().filter(|it| it.starts_with(&start));
    names.filter_map(|it| it.strip_prefix('@')).find_map(connect_own)
}

/// Holds a name against this user's other processes, and fails if one has it. `None` if a stranger has.
pub fn claim(name: &str) -> io::Result<Option<UnixListener>> {
    match bind(name) {
        Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
            std::thread::sleep(LISTENS_WITHIN);
            connect_own(name).map_or(Ok(None), |_| Err(error))
        }
        bound => bound.map(Some),
    }
}
