//! Which of the program's file descriptors are the library's.

use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};

use rustix::io::Result;

// From fcntl.h. Descriptors such as epoll's all share one inode, so ours are also marked by the
// signal that they would send if asked to, which they never are.
const F_SETSIG: libc::c_int = 10;
const F_GETSIG: libc::c_int = 11;
const MARK: libc::c_int = 63;

/// A file's device and inode.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct FileId(u64, u64);

impl FileId {
    pub(crate) fn at(number: RawFd) -> Result<Self> {
        // SAFETY: the descriptor is only looked at, which is harmless if it is closed or another's.
        let status = rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(number) })?;
        Ok(Self(status.st_dev, status.st_ino))
    }
}

/// One descriptor. The serial number tells it from a later one with the same number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Entry {
    pub(crate) number: RawFd,
    pub(crate) file: FileId,
    serial: u64,
}

impl Entry {
    /// A descriptor in a library thread's own table, which is in no [`FdTable`].
    pub(crate) fn unlisted(descriptor: OwnedFd) -> Result<Self> {
        let file = FileId::at(descriptor.as_raw_fd())?;
        Ok(Self { number: descriptor.into_raw_fd(), file, serial: 0 })
    }

    pub(crate) fn is_listed(self) -> bool {
        self.serial > 0
    }
}

/// The library's entries in the program's descriptor table.
pub(crate) struct FdTable {
    open: BTreeMap<RawFd, Entry>,
    serials: u64,
}

impl FdTable {
    pub(crate) const fn new() -> Self {
        Self { open: BTreeMap::new(), serials: 0 }
    }

    pub(crate) fn add(&mut self, descriptor: OwnedFd) -> Result<Entry> {
        let file = FileId::at(descriptor.as_raw_fd())?;
        let number = descriptor.into_raw_fd();
        // SAFETY: this only picks a signal that is never sent.
        unsafe { libc::fcntl(number, F_SETSIG, MARK) };
        self.serials += 1;
        let entry = Entry { number, file, serial: self.serials };
        self.open.insert(number, entry);
        Ok(entry)
    }

    /// Closes a descriptor, unless the program already has.
    pub(crate) fn close(&mut self, entry @ Entry { number, file, .. }: Entry) {
        if self.open.get(&number) != Some(&entry) {
            return;
        }
        self.open.remove(&number);
        // SAFETY: the descriptor is closed only if it is still the library's, and nothing uses it.
        unsafe {
            if FileId::at(number) == Ok(file) && libc::fcntl(number, F_GETSIG) == MARK {
                libc::close(number);
            }
        }
    }

    /// Closes all that a forked child has of its parent's. Their owners must never be used there.
    pub(crate) fn close_all(&mut self, except: &[Entry]) {
        let all = self.open.clone().into_values();
        all.filter(|entry| !except.contains(entry)).for_each(|entry| self.close(entry));
    }
}
