//! Lets a language runtime cancel calls that wait: how Ctrl-C reaches a blocked Python program.

use std::sync::OnceLock;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use crate::{Error, Result};

const CHECK_EVERY: Duration = Duration::from_millis(100);

static CHECK: OnceLock<fn() -> bool> = OnceLock::new();

/// Has calls that wait poll `check` every 100 ms, on their own thread. If it returns true, the
/// call is cancelled with [`Error::Unavailable`]. End calls are never cancelled: they are bounded,
/// and their answer matters. The first check that is set stays.
pub fn set_interrupt_check(check: fn() -> bool) {
    CHECK.get_or_init(|| check);
}

/// How long a call waits, and whether it can be interrupted.
#[derive(Clone, Copy)]
pub(crate) struct Patience {
    deadline: Option<Instant>,
    next_check: Option<Instant>,
}

impl Patience {
    /// Until interrupted, or for `limit` if there is one.
    pub(crate) fn interruptible(limit: Option<Duration>) -> Self {
        let now = Instant::now();
        Self {
            deadline: limit.and_then(|limit| now.checked_add(limit)),
            next_check: Some(now + CHECK_EVERY),
        }
    }

    /// Until `deadline`, whatever happens.
    pub(crate) fn until(deadline: Instant) -> Self {
        Self { deadline: Some(deadline), next_check: None }
    }

    /// How long to sleep before asking again, or why to stop. The check may run the program's own
    /// code, so the caller must hold no lock that serves other threads.
    pub(crate) fn next_nap(&mut self) -> Result<Duration> {
        let now = Instant::now();
        if self.next_check.is_some_and(|at| at <= now) {
            self.next_check = Some(now + CHECK_EVERY);
            if CHECK.get().is_some_and(|check| check()) {
                return Err(Error::Unavailable("the call was interrupted".into()));
            }
        }
        match self.deadline {
            Some(deadline) if deadline <= now => Err(Error::Unavailable(
                "this program's node did not answer in time; check `saltpan status`".into(),
            )),
            Some(deadline) => Ok(CHECK_EVERY.min(deadline - now)),
            None => Ok(CHECK_EVERY),
        }
    }

    /// Waits for the answer of another thread.
    pub(crate) fn receive<T>(&mut self, answer: &Receiver<T>) -> Result<T> {
        loop {
            if let Ok(value) = answer.try_recv() {
                return Ok(value);
            }
            match answer.recv_timeout(self.next_nap()?) {
                Ok(value) => return Ok(value),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => {
                    return Err(Error::Unavailable("the view was closed".into()));
                }
            }
        }
    }
}
