//! Notices what other programs do to an open file. A descriptor outlives the file's name and its
//! contents, so a write that succeeds does not show that the next start will find it.

use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::Stat;
use rustix::io::{Errno, Result};
use saltpan_runtime::Tampering;

/// A path, and the file or folder that it named when that was opened.
pub(super) struct Link {
    path: PathBuf,
    opened: Stat,
}

impl Link {
    pub fn new(path: PathBuf, fd: &OwnedFd) -> Result<Self> {
        Ok(Self { path, opened: rustix::fs::fstat(fd)? })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// `None` if the path now names something else, or nothing.
    pub fn stat(&self) -> Result<Option<Stat>> {
        let identity = |stat: &Stat| (stat.st_dev, stat.st_ino);
        match rustix::fs::stat(&self.path) {
            Err(Errno::NOENT | Errno::NOTDIR) => Ok(None),
            found => Ok(Some(found?).filter(|found| identity(found) == identity(&self.opened))),
        }
    }
}

pub(super) struct Guard {
    link: Link,
    state: Mutex<State>,
}

struct State {
    last_seen: Stat,
    /// While there are any, a new modification time may be our own.
    changes_under_way: u32,
    tampering: Option<Tampering>,
}

impl Guard {
    pub fn new(link: Link) -> Self {
        let state = State { last_seen: link.opened, changes_under_way: 0, tampering: None };
        Self { link, state: Mutex::new(state) }
    }

    /// Runs a write or a sync, which fails if the file is lost before or after it. The look before
    /// matters too: a write past the end of a truncated file would hide the truncation.
    pub fn change<T>(&self, change: impl FnOnce() -> Result<T>) -> Result<T> {
        {
            let mut state = self.state.lock();
            self.check(&mut state)?;
            state.changes_under_way += 1;
        }
        let result = change();
        let mut state = self.state.lock();
        let checked = self.check(&mut state);
        state.changes_under_way -= 1;
        checked.and(result)
    }

    pub fn tampering(&self) -> Result<Option<Tampering>> {
        let mut state = self.state.lock();
        self.look(&mut state)?;
        Ok(state.tampering.take_if(|tampering| !tampering.is_loss()).or(state.tampering))
    }

    fn check(&self, state: &mut State) -> Result<()> {
        self.look(state)?;
        if state.tampering.is_some_and(Tampering::is_loss) { Err(Errno::STALE) } else { Ok(()) }
    }

    fn look(&self, state: &mut State) -> Result<()> {
        if state.tampering.is_some_and(Tampering::is_loss) {
            return Ok(());
        }
        let Some(now) = self.link.stat()? else {
            state.tampering = Some(Tampering::Unlinked);
            return Ok(());
        };
        let modified = |stat: &Stat| (stat.st_mtime, stat.st_mtime_nsec);
        if now.st_size < state.last_seen.st_size {
            state.tampering = Some(Tampering::Truncated);
        } else if state.changes_under_way == 0 && modified(&now) != modified(&state.last_seen) {
            state.tampering = Some(Tampering::Modified);
        }
        state.last_seen = now;
        Ok(())
    }
}
