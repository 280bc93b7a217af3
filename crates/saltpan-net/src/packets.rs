//! The kernel's count of the packets that a connection has sent and lost.

use std::os::fd::RawFd;

use parking_lot::Mutex;
use saltpan_runtime::Packets;

/// Lets any thread ask about a socket that one task owns.
#[derive(Default)]
pub struct PacketCounter(Mutex<Option<RawFd>>);

/// Must be dropped before the socket is closed.
pub struct Counting<'a>(&'a PacketCounter);

impl Drop for Counting<'_> {
    fn drop(&mut self) {
        *self.0.0.lock() = None;
    }
}

impl PacketCounter {
    pub fn follow(&self, socket: RawFd) -> Counting<'_> {
        *self.0.lock() = Some(socket);
        Counting(self)
    }

    pub fn read(&self) -> Option<Packets> {
        let socket = self.0.lock();
        let mut len = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: the struct is all integers, and the kernel writes at most `len` bytes of it.
        let info = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let out = (&raw mut info).cast();
            let status =
                libc::getsockopt((*socket)?, libc::SOL_TCP, libc::TCP_INFO, out, &raw mut len);
            (status == 0).then_some(info)?
        };
        // A packet that the peer says it got twice was only late.
        let lost = info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups);
        Some(Packets { sent: info.tcpi_data_segs_out.into(), lost: lost.into() })
    }
}
