//! Page faults through userfaultfd, with only what an unprivileged user has on RHEL 9.

use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::{PoisonError, RwLock, RwLockReadGuard};
use std::time::Instant;

use rustix::event::{FdSetElement, fd_set_insert, fd_set_num_elements, select};
use rustix::io::{Errno, Result};
use rustix::mm;
use saltpan_proto::PAGE_BYTES;

use super::{Fault, Waker, kernel_faults};
use crate::descriptor::PrivateFd;
use crate::mapping::{self, Mapping, Rights};

// From linux/userfaultfd.h, whose structures are all arrays of 64-bit words.
const API: u64 = 0xAA;
const FEATURE_EVENT_REMAP: u64 = 1 << 2;
const FEATURE_EVENT_REMOVE: u64 = 1 << 3;
const FEATURE_EVENT_UNMAP: u64 = 1 << 6;
const FEATURE_THREAD_ID: u64 = 1 << 8;
const FEATURE_WRITE_PROTECT: u64 = 1;
const FEATURE_EXACT_ADDRESS: u64 = 1 << 11;
const FEATURE_MOVE: u64 = 1 << 16;
const MODE_MISSING: u64 = 1;
const MODE_WRITE_PROTECT: u64 = 1 << 1;
const COPY_DONT_WAKE: u64 = 1;
const MOVE_DONT_WAKE: u64 = 1;
const WRITE_PROTECT_ON: u64 = 1;
const WRITE_PROTECT_DONT_WAKE: u64 = 1 << 1;
const EVENT_PAGEFAULT: u8 = 0x12;
const EVENT_REMOVE: u8 = 0x15;
const EVENT_UNMAP: u8 = 0x16;
const MESSAGE_BYTES: usize = 32;
const IOCTL_API: libc::Ioctl = libc::_IOWR::<[u64; 3]>(API as u32, 0x3F);
const IOCTL_REGISTER: libc::Ioctl = libc::_IOWR::<[u64; 4]>(API as u32, 0x00);
const IOCTL_UNREGISTER: libc::Ioctl = libc::_IOR::<[u64; 2]>(API as u32, 0x01);
const IOCTL_WAKE: libc::Ioctl = libc::_IOR::<[u64; 2]>(API as u32, 0x02);
const IOCTL_COPY: libc::Ioctl = libc::_IOWR::<[u64; 5]>(API as u32, 0x03);
const IOCTL_MOVE: libc::Ioctl = libc::_IOWR::<[u64; 5]>(API as u32, 0x05);
const IOCTL_WRITE_PROTECT: libc::Ioctl = libc::_IOWR::<[u64; 3]>(API as u32, 0x06);
const PAGE: usize = PAGE_BYTES as usize;

pub(super) static ZEROS: [u8; 1 << 16] = [0; _];

pub(super) struct Userfault {
    descriptor: PrivateFd,
    /// Whether the kernel can stop stores to pages that are present.
    pub(super) write_protects: bool,
    /// Whether it can move pages in, as Linux 6.8 can.
    pub(super) moves: bool,
    /// If it reports [`Change`]s: the listener has this from reading one until it has been recorded.
    recording: Option<RwLock<()>>,
}

/// What the program does to registered addresses.
#[derive(Clone, Copy)]
pub(super) enum Change {
    /// `MADV_DONTNEED` or `MADV_FREE`, which goes ahead once this has been read.
    Drop,
    Unmap,
}

impl Userfault {
    /// Asks for remap events because without them a mapping that is moved stops being caught, and
    /// leaves its page tables behind.
    pub(super) fn open(with_kernel_faults: bool, reports_changes: bool) -> Result<Self> {
        let descriptor = PrivateFd::open(|| kernel_faults::open_descriptor(with_kernel_faults))?;
        if !reports_changes {
            return Self::negotiate(descriptor, FEATURE_EVENT_REMAP);
        }
        rustix::io::ioctl_fionbio(descriptor.get()?, true)?;
        let events = FEATURE_EVENT_REMAP | FEATURE_EVENT_REMOVE | FEATURE_EVENT_UNMAP;
        Ok(Self { recording: Some(RwLock::default()), ..Self::negotiate(descriptor, events)? })
    }

    /// While the result lives, every change that has gone ahead has been recorded. Its holder must not
    /// wait for the listener, as a move does, and a request that is repeated until it succeeds.
    pub(super) fn pause_events(&self) -> Option<RwLockReadGuard<'_, ()>> {
        self.recording.as_ref().map(|it| it.read().unwrap_or_else(PoisonError::into_inner))
    }

    /// Takes as many of the optional features as the kernel has.
    fn negotiate(descriptor: PrivateFd, events: u64) -> Result<Self> {
        let userfault = Self { descriptor, write_protects: false, moves: false, recording: None };
        let ask = |optional: u64| {
            let mut api = [API, events | FEATURE_THREAD_ID | optional, 0];
            userfault.control(IOCTL_API, &mut api).map(|()| api[1] & (optional | FEATURE_MOVE))
        };
        let granted = ask(FEATURE_WRITE_PROTECT | FEATURE_EXACT_ADDRESS)
            .or_else(|_| ask(FEATURE_WRITE_PROTECT))
            .or_else(|_| ask(FEATURE_EXACT_ADDRESS))
            .or_else(|_| ask(0))?;
        Ok(Self {
            write_protects: granted & FEATURE_WRITE_PROTECT != 0,
            moves: granted & FEATURE_MOVE != 0,
            ..userfault
        })
    }

    pub(super) fn descriptor(&self) -> &PrivateFd {
        &self.descriptor
    }

    /// Catches accesses to an inaccessible mapping, and only then opens it up. In that order not
    /// even `mlockall` can fill it with zeros.
    pub(super) fn register(
        &self,
        mapping: &Mapping,
        rights: Rights,
        is_private: bool,
    ) -> Result<()> {
        let addresses = mapping.addresses();
        let (start, bytes) = (addresses.start, addresses.len());
        let protects = self.write_protects && is_private && rights == Rights::ReadWrite;
        let mode = MODE_MISSING | if protects { MODE_WRITE_PROTECT } else { 0 };
        self.control(IOCTL_REGISTER, &mut [start as u64, bytes as u64, mode, 0])?;
        // SAFETY: the mapping is the caller's, and not in use yet.
        unsafe {
            mm::munlock(mapping::pointer(start), bytes)?;
            mapping::protect(addresses, rights)
        }
    }

    /// Makes some addresses ordinary memory.
    pub(super) fn unregister(&self, addresses: Range<usize>) -> Result<()> {
        self.control(IOCTL_UNREGISTER, &mut [addresses.start as u64, addresses.len() as u64])
    }

    /// Fills missing pages with a copy of some bytes, each page in one step. Wakes nobody.
    pub(super) fn copy(&self, start: usize, bytes: &[u8]) -> Result<()> {
        across_mappings(start..start + bytes.len(), |part| {
            self.try_copy(part.start, &bytes[part.start - start..part.end - start])
        })
    }

    /// Likewise, and says how far it got. That is nowhere while an event waits to be read.
    pub(super) fn try_copy(&self, start: usize, bytes: &[u8]) -> Result<usize> {
        let from = bytes.as_ptr().expose_provenance();
        let mut words = [start as u64, from as u64, bytes.len() as u64, COPY_DONT_WAKE, 0];
        match self.control(IOCTL_COPY, &mut words) {
            Err(Errno::AGAIN) => Ok((words[4] as i64).max(0) as usize),
            copied => copied.map(|()| bytes.len()),
        }
    }

    /// Moves private pages to missing ones, and says how far it got. That is nowhere if
    /// the program has changed their rights, or an event waits to be read. Wakes nobody.
    pub(super) fn try_move(&self, start: usize, from: Range<usize>) -> usize {
        let mut words = [start as u64, from.start as u64, from.len() as u64, MOVE_DONT_WAKE, 0];
        let _ = self.control(IOCTL_MOVE, &mut words);
        (words[4] as i64).max(0) as usize
    }

    /// Sets whether stores to some pages fault. When this returns, that holds for all threads.
    pub(super) fn write_protect(&self, addresses: Range<usize>, is_on: bool) -> Result<()> {
        let mode = if is_on { WRITE_PROTECT_ON } else { WRITE_PROTECT_DONT_WAKE };
        across_mappings(addresses, |part| {
            let mut words = [part.start as u64, part.len() as u64, mode];
            match self.control(IOCTL_WRITE_PROTECT, &mut words) {
                Err(Errno::AGAIN) => Ok(0),
                protected => protected.map(|()| part.len()),
            }
        })
    }

    pub(super) fn wake(&self, address: usize) {
        let page = address as u64 / PAGE_BYTES * PAGE_BYTES;
        // This fails only for an address that is not the program's, and nobody waits there.
        let _ = self.control(IOCTL_WAKE, &mut [page, PAGE_BYTES]);
    }

    /// Waits for some faults or changes. Reading a remap event is all that it needs.
    pub(super) fn listen(
        &'static self,
        mut caught: impl FnMut(Fault),
        changed: impl Fn(Change, Range<usize>),
    ) -> Result<()> {
        let (descriptor, mut messages) = (self.descriptor.get()?, [0; 16 * MESSAGE_BYTES]);
        if self.recording.is_some() {
            wait_until_readable(descriptor)?;
        }
        let recording = self.recording.as_ref().map(RwLock::write);
        let bytes = rustix::io::read(descriptor, &mut messages)?;
        let messages = messages[..bytes].as_chunks::<MESSAGE_BYTES>().0;
        for message in messages {
            let word = |nth: usize| usize::from_ne_bytes(message.as_chunks().0[nth]);
            match message[0] {
                EVENT_REMOVE => changed(Change::Drop, word(1)..word(2)),
                EVENT_UNMAP => changed(Change::Unmap, word(1)..word(2)),
                _ => {}
            }
        }
        drop(recording);
        for message in messages.iter().filter(|message| message[0] == EVENT_PAGEFAULT) {
            let address = u64::from_ne_bytes(message.as_chunks().0[2]) as usize;
            let thread = u32::from_ne_bytes(message.as_chunks().0[6]);
            kernel_faults::check(address, thread);
            caught(Fault { address, thread, since: Instant::now(), waker: Waker::Userfault(self) });
        }
        Ok(())
    }

    fn control<const WORDS: usize>(
        &self,
        request: libc::Ioctl,
        words: &mut [u64; WORDS],
    ) -> Result<()> {
        // SAFETY: each request above is paired with an argument of the size that it encodes.
        match unsafe {
            libc::ioctl(self.descriptor.get()?.as_raw_fd(), request, words.as_mut_ptr())
        } {
            0 => Ok(()),
            _ => Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO)),
        }
    }
}

/// `poll` would fail in a program that has set its limit on descriptors to zero, as sandboxes do.
fn wait_until_readable(descriptor: BorrowedFd<'_>) -> Result<()> {
    let count = descriptor.as_raw_fd() + 1;
    let mut set = vec![FdSetElement::default(); fd_set_num_elements(1, count)];
    fd_set_insert(&mut set, descriptor.as_raw_fd());
    // SAFETY: the set has room for its one descriptor, which is open.
    unsafe { select(count, Some(&mut set), None, None, None) }.map(drop)
}

/// Repeats a request, which says how many bytes it got through, until it has done all. The kernel
/// does less while a mapping is being moved, and takes one mapping at a time.
pub(super) fn across_mappings(
    mut rest: Range<usize>,
    mut request: impl FnMut(Range<usize>) -> Result<usize>,
) -> Result<()> {
    let mut most = rest.len();
    while !rest.is_empty() {
        let part = rest.start..rest.end.min(rest.start + most);
        match request(part.clone()) {
            Ok(0) => std::thread::yield_now(),
            Ok(done) => rest.start += done,
            Err(Errno::NOENT) if part.len() > PAGE => most = PAGE,
            // The page was poisoned, and stays so.
            Err(Errno::NOENT) => rest.start += PAGE,
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
