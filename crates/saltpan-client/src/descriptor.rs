//! File descriptors that stay safe whatever the program does with its own.
//!
//! A program may close every descriptor, as daemons do, and then open files that take the same
//! numbers. So each library thread has a descriptor table of its own (see [`crate::background`]),
//! which keeps the files open, and every use checks that the number still names the same file.

use std::cell::Cell;
use std::os::fd::{BorrowedFd, OwnedFd, RawFd};

use rustix::io::{Errno, Result};

use crate::fd_table::{Entry, FileId};
use crate::{background, fork, system_error};

thread_local! {
    static HAS_OWN_TABLE: Cell<bool> = const { Cell::new(false) };
}

/// For a thread that a library thread has started, and whose table it shares. The program never has
/// the descriptors that it opens, and other threads must [close](PrivateFd::close) them, not just drop them.
pub(crate) fn open_in_own_table() {
    HAS_OWN_TABLE.set(background::can_keep_descriptors());
}

/// A descriptor of the library's. It has the same number in the program's table and in those of the
/// library threads that were given it, and is closed in forked children.
pub(crate) struct PrivateFd(pub(crate) Entry);

impl PrivateFd {
    /// No fork can come between `open` and the descriptor's being registered.
    pub(crate) fn open(open: impl FnOnce() -> Result<OwnedFd>) -> Result<Self> {
        if HAS_OWN_TABLE.get() {
            return Entry::unlisted(open()?).map(Self);
        }
        let mut fork_state = fork::fork_state();
        fork_state.descriptors.add(open()?).map(Self)
    }

    /// The descriptor, or `EBADF` on a program's thread after the program has closed it.
    pub(crate) fn get(&self) -> Result<BorrowedFd<'_>> {
        if FileId::at(self.0.number)? != self.0.file {
            return Err(Errno::BADF);
        }
        // SAFETY: it is open, and the library closes it only when nobody else uses it.
        Ok(unsafe { BorrowedFd::borrow_raw(self.0.number) })
    }

    pub(crate) fn number(&self) -> RawFd {
        self.0.number
    }

    /// Closes it early, for the program and for this library thread, which must be its only user.
    pub(crate) fn close(&self) {
        self.close_for_program();
        if self.get().is_ok() {
            // SAFETY: it is still open, so this thread has a table of its own.
            unsafe { libc::close(self.0.number) };
        }
    }

    fn close_for_program(&self) {
        let entry = self.0;
        if !entry.is_listed() {
            return;
        }
        background::with_program_descriptors(move || {
            fork::fork_state().descriptors.close(entry);
        });
    }
}

impl Drop for PrivateFd {
    fn drop(&mut self) {
        if HAS_OWN_TABLE.get() && !self.0.is_listed() {
            self.close();
        } else {
            self.close_for_program();
        }
    }
}

/// Starts a library thread that has only these descriptors, under the same numbers.
pub(crate) fn spawn_with(
    name: &str,
    descriptors: &[&PrivateFd],
    body: impl FnOnce() + Send + 'static,
) -> crate::Result<()> {
    for descriptor in descriptors {
        descriptor.get().map_err(|error| system_error("use the library's descriptors", error))?;
    }
    background::spawn(name, descriptors.iter().map(|it| it.number()).collect(), body)
}
