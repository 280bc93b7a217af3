//! Who is at the other end of a socket, by the kernel's word.

use std::io;
use std::os::fd::AsRawFd;

use saltpan_proto::User;
use tokio::net::UnixStream;

/// The user, and the process id.
pub(super) fn identify(socket: &UnixStream) -> io::Result<(User, u32)> {
    let peer = socket.peer_cred()?;
    let others = supplementary_groups(socket)?.into_iter().filter(|&gid| gid != peer.gid());
    let user = User {
        uid: peer.uid(),
        gids: std::iter::once(peer.gid()).chain(others).collect(),
        operator: peer.uid() == 0 || peer.uid() == rustix::process::geteuid().as_raw(),
        job: None,
    };
    Ok((user, peer.pid().unwrap_or(0).cast_unsigned()))
}

fn supplementary_groups(socket: &UnixStream) -> io::Result<Vec<u32>> {
    let mut gids = vec![0u32; 64];
    loop {
        let mut len_bytes = size_of_val(gids.as_slice()) as libc::socklen_t;
        let (fd, out) = (socket.as_raw_fd(), gids.as_mut_ptr().cast());
        // SAFETY: the kernel writes at most `len_bytes` to `out`, which is that long.
        let result = unsafe {
            libc::getsockopt(fd, libc::SOL_SOCKET, libc::SO_PEERGROUPS, out, &raw mut len_bytes)
        };
        let error = (result != 0).then(io::Error::last_os_error);
        gids.resize(len_bytes as usize / size_of::<u32>(), 0);
        match error {
            None => return Ok(gids),
            // The kernel has said how long the list is.
            Some(error) if error.raw_os_error() == Some(libc::ERANGE) => {}
            Some(error) => return Err(error),
        }
    }
}
