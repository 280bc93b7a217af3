//! How a rank, or any process that it starts, tells its launcher that the pool has failed it.
//!
//! A complaint is one datagram, which needs no lock, no seat in the team and no answer from the node.
//! So it can be made for a thread that is stopped in a fault, and about to die of SIGBUS.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use twox_hash::XxHash3_128;

use crate::{Error, ErrorKind, launcher};

/// More than the kernel queues, so that only a stranger's flood is left unread.
const MOST_AT_ONCE: usize = 1024;

/// What the pool has failed to do, the more telling last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Complaint {
    /// A call has failed for a reason that may pass.
    Call,
    /// The node has given up fetching bytes, which another node may be able to.
    Read,
}

impl Complaint {
    /// Makes it if the error is one that may pass.
    pub(crate) fn make_about(self, error: &Error) {
        if matches!(error, Error { kind: ErrorKind::Unavailable, reason: None, .. }) {
            self.make();
        }
    }

    /// It does nothing in a process that has no launcher.
    pub(crate) fn make(self) {
        let Some(secret) = launcher::secret() else { return };
        let _ = UnixDatagram::unbound().and_then(|socket| {
            socket.set_nonblocking(true)?;
            socket.send_to_addr(&self.datagram(&secret), &address(&secret)?)
        });
    }

    /// Every user can send to the address, so this proves who the sender is.
    fn datagram(self, secret: &str) -> Vec<u8> {
        [secret.as_bytes(), &[self as u8]].concat()
    }
}

fn address(secret: &str) -> io::Result<SocketAddr> {
    let digest = XxHash3_128::oneshot(secret.as_bytes()) as u64;
    SocketAddr::from_abstract_name(format!("saltpan-launcher-{digest:016x}"))
}

/// The launcher's end, for the ranks of one attempt on one node.
pub struct Complaints {
    socket: UnixDatagram,
    secret: String,
}

impl Complaints {
    /// `secret` must be random.
    pub fn listen(secret: u128) -> io::Result<Self> {
        let secret = format!("{secret:032x}");
        let socket = UnixDatagram::bind_addr(&address(&secret)?)?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket, secret })
    }

    /// What the ranks need in their environment.
    pub fn variable(&self) -> (&'static str, &str) {
        (launcher::LAUNCHER, &self.secret)
    }

    /// The most telling of those that were made since the last call.
    pub fn take(&self) -> Option<Complaint> {
        let mut buffer = [0; 64];
        let receive = || {
            let length = self.socket.recv(&mut buffer).ok()?;
            let mut kinds = [Complaint::Call, Complaint::Read].into_iter();
            Some(kinds.find(|it| it.datagram(&self.secret) == buffer[..length]))
        };
        std::iter::from_fn(receive).take(MOST_AT_ONCE).max().flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sender_with_the_secret_is_heard() {
        let complaints = Complaints::listen(u128::from(std::process::id())).unwrap();
        let (socket, to) = (UnixDatagram::unbound().unwrap(), address(&complaints.secret).unwrap());
        let send = |it: Complaint, secret| socket.send_to_addr(&it.datagram(secret), &to).unwrap();
        send(Complaint::Read, "a guess");
        assert_eq!(complaints.take(), None);
        send(Complaint::Read, &complaints.secret);
        send(Complaint::Call, &complaints.secret);
        assert_eq!([complaints.take(), complaints.take()], [Some(Complaint::Read), None]);
    }
}
