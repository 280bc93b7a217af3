//! Faults through userfaultfd, with only what an unprivileged user has on RHEL 9.

use std::os::fd::AsRawFd;
use std::time::Instant;

use rustix::io::{Errno, Result};
use rustix::mm::{self, UserfaultfdFlags};
use saltpan_proto::PAGE_BYTES;

use super::{Fault, Waker};
use crate::descriptor::PrivateFd;
use crate::mapping::{self, Mapping, Rights};

// From linux/userfaultfd.h, whose structures are all arrays of 64-bit words.
const API: u64 = 0xAA;
const USER_MODE_ONLY: u32 = 1;
const FEATURE_EVENT_REMAP: u64 = 1 << 2;
const FEATURE_THREAD_ID: u64 = 1 << 8;
const MODE_MISSING: u64 = 1;
const EVENT_PAGEFAULT: u8 = 0x12;
const MESSAGE_BYTES: usize = 32;
const IOCTL_API: libc::Ioctl = libc::_IOWR::<[u64; 3]>(API as u32, 0x3F);
const IOCTL_REGISTER: libc::Ioctl = libc::_IOWR::<[u64; 4]>(API as u32, 0x00);
const IOCTL_WAKE: libc::Ioctl = libc::_IOR::<[u64; 2]>(API as u32, 0x02);

pub(super) struct Userfault(PrivateFd);

impl Userfault {
    /// Asks for remap events because without them a mapping that is moved stops being caught.
    pub(super) fn open() -> Result<Self> {
        let flags = UserfaultfdFlags::CLOEXEC | UserfaultfdFlags::from_bits_retain(USER_MODE_ONLY);
        // SAFETY: the descriptor does nothing until addresses are registered with it.
        let userfault = Self(PrivateFd::open(|| unsafe { mm::userfaultfd(flags) })?);
        userfault.control(IOCTL_API, [API, FEATURE_EVENT_REMAP | FEATURE_THREAD_ID, 0])?;
        Ok(userfault)
    }

    pub(super) fn descriptor(&self) -> &PrivateFd {
        &self.0
    }

    /// Catches accesses to an inaccessible mapping, and only then opens it up. In that order not
    /// even `mlockall` can fill it with zeros.
    pub(super) fn register(&self, mapping: &Mapping, rights: Rights) -> Result<()> {
        let addresses = mapping.addresses();
        let (start, bytes) = (addresses.start, addresses.len());
        self.control(IOCTL_REGISTER, [start as u64, bytes as u64, MODE_MISSING, 0])?;
        // SAFETY: the mapping is the caller's, and not in use yet.
        unsafe {
            mm::munlock(mapping::pointer(start), bytes)?;
            mapping::protect(addresses, rights)
        }
    }

    pub(super) fn wake(&self, address: usize) {
        let page = address as u64 / PAGE_BYTES * PAGE_BYTES;
        // This fails only for an address that is not the program's, and nobody waits there.
        let _ = self.control(IOCTL_WAKE, [page, PAGE_BYTES]);
    }

    /// Waits for some faults. Reading a remap event is all that it needs.
    pub(super) fn listen(&'static self, mut caught: impl FnMut(Fault)) -> Result<()> {
        let mut messages = [0; 16 * MESSAGE_BYTES];
        let bytes = rustix::io::read(self.0.get()?, &mut messages)?;
        for message in messages[..bytes].as_chunks::<MESSAGE_BYTES>().0 {
            if message[0] == EVENT_PAGEFAULT {
                let address = u64::from_ne_bytes(message.as_chunks().0[2]) as usize;
                let thread = u32::from_ne_bytes(message.as_chunks().0[6]);
                let waker = Waker::Userfault(self);
                caught(Fault { address, thread, since: Instant::now(), waker });
            }
        }
        Ok(())
    }

    fn control<const WORDS: usize>(
        &self,
        request: libc::Ioctl,
        mut words: [u64; WORDS],
    ) -> Result<()> {
        // SAFETY: each request above is paired with an argument of the size that it encodes.
        match unsafe { libc::ioctl(self.0.get()?.as_raw_fd(), request, words.as_mut_ptr()) } {
            0 => Ok(()),
            _ => Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO)),
        }
    }
}
