//! File descriptors that stay safe whatever the program does with its own.
//!
//! A program may close every descriptor, as daemons do, and then open files that take the same
//! numbers. So each library thread has a descriptor table of its own (see [`crate::background`]),
//! which keeps the files open, and every use checks that the number still names the same file.

use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};

use rustix::io::{Errno, Result};

use crate::{background, fork};

// From fcntl.h. Descriptors such as epoll's all share one inode, so ours are also marked by the
// signal that they would send if asked to, which they never are.
const F_SETSIG: libc::c_int = 10;
const F_GETSIG: libc::c_int = 11;
const MARK: libc::c_int = 63;

/// A file's device and inode.
#[derive(Clone, Copy, PartialEq, Eq)]
struct FileId(u64, u64);

impl FileId {
    fn at(number: RawFd) -> Result<Self> {
        // SAFETY: the descriptor is only looked at, which is harmless if it is closed or another's.
        let status = rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(number) })?;
        Ok(Self(status.st_dev, status.st_ino))
    }
}

/// The library's entries in the program's descriptor table.
pub(crate) struct Registry {
    /// By number: the serial number of the [`PrivateFd`] that had it last, and its file.
    open: BTreeMap<RawFd, (u64, FileId)>,
    serials: u64,
}

impl Registry {
    pub(crate) const fn new() -> Self {
        Self { open: BTreeMap::new(), serials: 0 }
    }

    fn add(&mut self, descriptor: OwnedFd) -> Result<PrivateFd> {
        let file = FileId::at(descriptor.as_raw_fd())?;
        let number = descriptor.into_raw_fd();
        // SAFETY: this only picks a signal that is never sent.
        unsafe { libc::fcntl(number, F_SETSIG, MARK) };
        self.serials += 1;
        self.open.insert(number, (self.serials, file));
        Ok(PrivateFd { number, serial: self.serials, file })
    }

    /// Closes a descriptor, unless the program already has.
    fn close(&mut self, number: RawFd, serial: u64) {
        let Some(&(_, file)) = self.open.get(&number).filter(|entry| entry.0 == serial) else {
            return;
        };
        self.open.remove(&number);
        // SAFETY: the descriptor is closed only if it is still the library's, and nothing uses it.
        unsafe {
            if FileId::at(number) == Ok(file) && libc::fcntl(number, F_GETSIG) == MARK {
                libc::close(number);
            }
        }
    }

    /// Closes all that a forked child has of its parent's. Their owners must never be used there.
    pub(crate) fn close_all(&mut self, except: &[&PrivateFd]) {
        for (number, (serial, _)) in self.open.clone() {
            if except.iter().all(|kept| kept.serial != serial) {
                self.close(number, serial);
            }
        }
    }
}

/// A descriptor of the library's. It has the same number in the program's table and in those of the
/// library threads that were given it, and is closed in forked children.
pub(crate) struct PrivateFd {
    number: RawFd,
    serial: u64,
    file: FileId,
}

impl PrivateFd {
    /// No fork can come between `open` and the descriptor's being registered.
    pub(crate) fn open(open: impl FnOnce() -> Result<OwnedFd>) -> Result<Self> {
        let mut withheld = fork::withheld();
        withheld.descriptors.add(open()?)
    }

    /// The descriptor, or `EBADF` on a program's thread after the program has closed it.
    pub(crate) fn get(&self) -> Result<BorrowedFd<'_>> {
        if FileId::at(self.number)? != self.file {
            return Err(Errno::BADF);
        }
        // SAFETY: it is open, and the library closes it only when nobody else uses it.
        Ok(unsafe { BorrowedFd::borrow_raw(self.number) })
    }

    pub(crate) fn number(&self) -> RawFd {
        self.number
    }

    /// Closes it early, for the program and for this library thread, which must be its only user.
    pub(crate) fn close(&self) {
        self.close_for_program();
        if self.get().is_ok() {
            // SAFETY: it is still open, so this thread has a table of its own.
            unsafe { libc::close(self.number) };
        }
    }

    fn close_for_program(&self) {
        let (number, serial) = (self.number, self.serial);
        background::with_program_descriptors(move || {
            fork::withheld().descriptors.close(number, serial);
        });
    }
}

impl Drop for PrivateFd {
    fn drop(&mut self) {
        self.close_for_program();
    }
}
