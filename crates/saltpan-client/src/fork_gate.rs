//! Locks that a fork has from its first handler to its last.
//!
//! Another library's handler may run meanwhile, and wait for a thread that wants one of them. So
//! once a fork has been prepared for too long, threads go on without.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicU32};
use std::time::Duration;

use rustix::io::Errno;
use rustix::thread::futex::{self, Flags, Timespec};

/// How long threads wait for a fork that is prepared, and may itself be waiting for them.
pub(crate) const HOLD_LIMIT: Duration = Duration::from_secs(5);
/// The limit is counted in these, so that it leaves out the time for which the program is stopped.
const SLEEP: Duration = Duration::from_millis(250);

const OPEN: u32 = 0;
const CLOSED: u32 = 1;
const AWAITED: u32 = 2;

const UNPREPARED: u8 = 0;
const PREPARED: u8 = 1;
const OVERDUE: u8 = 2;
static FORK: AtomicU8 = AtomicU8::new(UNPREPARED);

pub(crate) struct Gate(AtomicU32);

/// Keeps a gate closed to others until it is dropped.
pub(crate) struct Passage(&'static Gate);

/// Says whether a fork has the gates and waits only for other handlers and the kernel.
pub(crate) fn set_prepared(is_prepared: bool) {
    FORK.store(if is_prepared { PREPARED } else { UNPREPARED }, SeqCst);
}

impl Gate {
    pub(crate) const fn new() -> Self {
        Self(AtomicU32::new(OPEN))
    }

    /// Waits with no limit.
    pub(crate) fn enter(&'static self) -> Passage {
        while self.0.swap(AWAITED, SeqCst) != OPEN {
            let _ = futex::wait(&self.0, Flags::PRIVATE, AWAITED, None);
        }
        Passage(self)
    }

    /// `None` if the fork that has the gate is overdue.
    pub(crate) fn enter_unless_overdue(&'static self) -> Option<Passage> {
        if self.0.compare_exchange(OPEN, CLOSED, SeqCst, SeqCst).is_ok() {
            return Some(Passage(self));
        }
        let (sleep, mut waited) = (Timespec::try_from(SLEEP).unwrap_or_default(), Duration::ZERO);
        while self.0.swap(AWAITED, SeqCst) != OPEN {
            match FORK.load(SeqCst) {
                OVERDUE => return None,
                PREPARED if waited >= HOLD_LIMIT => declare_overdue(),
                fork => match futex::wait(&self.0, Flags::PRIVATE, AWAITED, Some(&sleep)) {
                    Err(Errno::TIMEDOUT) if fork == PREPARED => waited += SLEEP,
                    Err(Errno::INTR) => {}
                    _ => waited = Duration::ZERO,
                },
            }
        }
        Some(Passage(self))
    }
}

fn declare_overdue() {
    let _ = FORK.compare_exchange(PREPARED, OVERDUE, SeqCst, SeqCst);
}

/// Whether threads have gone on beside the fork that is under way.
pub(crate) fn is_overdue() -> bool {
    FORK.load(SeqCst) == OVERDUE
}

impl Drop for Passage {
    fn drop(&mut self) {
        if self.0.0.swap(OPEN, SeqCst) == AWAITED {
            let _ = futex::wake(&self.0.0, Flags::PRIVATE, 1);
        }
    }
}
