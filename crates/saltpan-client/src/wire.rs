//! Frames on the Unix socket, and the greeting that brings the shared memory.

use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::Path;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags,
    SocketAddrUnix, SocketFlags, SocketType, sockopt,
};
use saltpan_proto::codec;
use saltpan_proto::greeting::WrongProtocol;
use saltpan_proto::local::{
    Call, MAX_FRAME_BYTES, PROTOCOL, Reply, SYSTEM_SOCKET, ToNode, ToProgram,
};
use saltpan_proto::release::Release;

use crate::descriptor::PrivateFd;
use crate::interrupt::WaitLimit;
use crate::{Error, Result, TxnId, system_error};

const READ_BYTES: usize = 64 << 10;
pub(crate) const GREETING_LIMIT: Duration = Duration::from_secs(10);

/// Adds one frame to `out`.
pub(crate) fn put_frame(out: &mut Vec<u8>, message: &ToNode) -> Result<()> {
    let body = codec::encode(message);
    if body.len() > MAX_FRAME_BYTES {
        return Err(
            saltpan_proto::Reason::TooLarge.error("the request is over 16 MiB; split it up")
        );
    }
    out.extend_from_slice(&(body.len() as u32).to_le_bytes());
    out.extend_from_slice(&body);
    Ok(())
}

/// Bytes that have arrived and are not yet messages.
#[derive(Default)]
pub(crate) struct Inbox {
    bytes: Vec<u8>,
    taken: usize,
}

impl Inbox {
    /// Reads what the socket has, without waiting.
    pub(crate) fn fill(&mut self, socket: &PrivateFd) -> io::Result<()> {
        self.bytes.drain(..std::mem::take(&mut self.taken));
        self.bytes.reserve(READ_BYTES);
        let room = rustix::buffer::spare_capacity(&mut self.bytes);
        arrived(net::recv(socket.get()?, room, RecvFlags::DONTWAIT).map(|(bytes, _)| bytes))
    }

    /// The next whole message.
    pub(crate) fn next(&mut self) -> io::Result<Option<ToProgram>> {
        let Some((length, rest)) = self.bytes[self.taken..].split_first_chunk() else {
            return Ok(None);
        };
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_FRAME_BYTES {
            return Err(io::Error::other("it sent an oversized frame"));
        }
        let Some(body) = rest.get(..length) else { return Ok(None) };
        self.taken += size_of::<u32>() + length;
        let message = codec::decode(body).or_else(|why| WrongProtocol::reply_in(body).ok_or(why));
        message.map(Some).map_err(io::Error::other)
    }

    fn fill_with_descriptors(
        &mut self,
        socket: &PrivateFd,
        descriptors: &mut Vec<OwnedFd>,
    ) -> io::Result<()> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let mut chunk = [0; 256];
        let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        let read =
            net::recvmsg(socket.get()?, &mut [IoSliceMut::new(&mut chunk)], &mut control, flags);
        for message in control.drain() {
            if let RecvAncillaryMessage::ScmRights(received) = message {
                descriptors.extend(received);
            }
        }
        let read = read.map(|message| message.bytes);
        self.bytes.extend_from_slice(&chunk[..read.unwrap_or(0)]);
        arrived(read)
    }
}

fn arrived(read: rustix::io::Result<usize>) -> io::Result<()> {
    match read {
        Ok(0) => Err(io::Error::other("it closed the connection")),
        Ok(_) | Err(Errno::AGAIN | Errno::INTR) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// Sleeps until the socket has something to say, or for `sleep`.
pub(crate) fn await_readable(socket: &PrivateFd, sleep: Duration) {
    let sleep = Timespec::try_from(sleep).unwrap_or_default();
    // Whatever went wrong, the read that follows finds out.
    let poll =
        |socket| rustix::event::poll(&mut [PollFd::new(&socket, PollFlags::IN)], Some(&sleep));
    let _ = socket.get().and_then(poll);
}

/// A connection on which the node has answered `Hello`.
pub(crate) struct Greeted {
    pub(crate) socket: PrivateFd,
    pub(crate) inbox: Inbox,
    pub(crate) welcome: Reply,
    pub(crate) descriptors: Vec<OwnedFd>,
}

/// Connects and says hello.
pub(crate) fn greet(path: &Path, wait_limit: WaitLimit) -> Result<Greeted> {
    let greeted = greet_with(path, Call::Hello { protocol: PROTOCOL }, wait_limit)?;
    if let Reply::Welcome { release, .. } = &greeted.welcome {
        Release::own().check_is_nodes(release)?;
    }
    Ok(greeted)
}

/// Connects and makes a call whose answer brings descriptors.
pub(crate) fn greet_with(path: &Path, call: Call, wait_limit: WaitLimit) -> Result<Greeted> {
    let unreachable = |error: io::Error| {
        let problem = format!("cannot reach the node at {}: {error}", path.display());
        match error.kind() {
            io::ErrorKind::PermissionDenied => {
                Error::permission_denied(format!("{problem}; ask the pool's operator for access"))
            }
            _ if path == Path::new(SYSTEM_SOCKET) => Error::unavailable(format!(
                "{problem}; start this machine's node, or set SALTPAN_POOL to a pool from `saltpan up`; \
                 a container needs the socket's folder, as with `apptainer exec --bind /run/saltpan`"
            )),
            _ => Error::unavailable(format!("{problem}; start it with `saltpan up`")),
        }
    };
    crate::mapping::check_page_size()?;
    let socket = connect(path).map_err(unreachable)?;
    let mut greeted =
        Greeted { socket, inbox: Inbox::default(), welcome: Reply::Done, descriptors: Vec::new() };
    greeted.welcome = greeted.exchange(call, wait_limit).map_err(unreachable)??;
    Ok(greeted)
}

impl Greeted {
    /// Makes a call, on a connection that has no thread of its own yet. The inner result is the
    /// node's answer. After an outer error the connection is of no use.
    pub(crate) fn call(&mut self, call: Call, mut wait_limit: WaitLimit) -> Result<Result<Reply>> {
        match self.exchange(call, wait_limit) {
            Ok(Err(error)) => wait_limit.next_sleep().map(|_| Err(error)),
            answer => answer.map_err(|error| system_error("reach the node", error)),
        }
    }

    fn exchange(&mut self, call: Call, mut wait_limit: WaitLimit) -> io::Result<Result<Reply>> {
        let mut frame = Vec::new();
        put_frame(&mut frame, &ToNode::Call { id: 0, call }).map_err(io::Error::other)?;
        // A node that turns a connection away says why, and hangs up without reading.
        match net::send(self.socket.get()?, &frame, SendFlags::NOSIGNAL) {
            Ok(_) | Err(Errno::PIPE) => {}
            Err(error) => return Err(error.into()),
        }
        loop {
            match self.inbox.next()? {
                Some(ToProgram::Reply { reply, .. }) => return Ok(reply),
                Some(ToProgram::Allowance { .. } | ToProgram::Stranded { .. }) => {}
                None => {
                    match wait_limit.next_sleep() {
                        Ok(sleep) => await_readable(&self.socket, sleep),
                        Err(error) => return Ok(Err(error)),
                    }
                    self.inbox.fill_with_descriptors(&self.socket, &mut self.descriptors)?;
                }
            }
        }
    }
}

/// The id of the transaction that a call has begun.
pub(crate) fn begun(reply: Reply) -> Result<TxnId> {
    unpack!(reply, Reply::Begun { id, .. } => id)
}

fn connect(path: &Path) -> io::Result<PrivateFd> {
    let socket = PrivateFd::open(|| {
        net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)
    })?;
    sockopt::set_socket_timeout(socket.get()?, sockopt::Timeout::Send, Some(GREETING_LIMIT))?;
    connect_socket(socket.get()?, path)?;
    Ok(socket)
}

/// Whether a process listens at a socket just now. It never waits.
pub(crate) fn has_listener(path: &Path) -> bool {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let connected = net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)
        .and_then(|socket| connect_socket(socket.as_fd(), path));
    matches!(connected, Ok(()) | Err(Errno::AGAIN))
}

fn connect_socket(socket: BorrowedFd<'_>, path: &Path) -> rustix::io::Result<()> {
    // A socket's address holds 108 bytes, so a longer path is reached through a descriptor. A library
    // thread has a table of descriptors of its own.
    let (address, _keep_open) = match SocketAddrUnix::new(path) {
        Ok(address) => (address, None),
        Err(_) => {
            let file = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
            (SocketAddrUnix::new(format!("/proc/thread-self/fd/{}", file.as_raw_fd()))?, Some(file))
        }
    };
    rustix::io::retry_on_intr(|| net::connect(socket, &address))
}

/// Takes a reply apart, or fails if it is of another kind.
macro_rules! unpack {
    ($answer:expr, $kind:pat $(if $guard:expr)? => $value:expr) => {
        match $answer {
            $kind $(if $guard)? => Ok($value),
            other => Err($crate::wire::unexpected(&other)),
        }
    };
}
pub(crate) use unpack;

/// The error for an answer that does not go with its call.
pub(crate) fn unexpected(reply: &impl std::fmt::Debug) -> Error {
    let shown: String = format!("{reply:?}").chars().take(40).collect();
    Error::unavailable(format!("the node answered {shown}; install matching versions of saltpan"))
}
