//! Lets a language runtime cancel calls that wait: how Ctrl-C reaches a blocked Python program.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use crate::{Error, Result, deferral};

const CHECK_EVERY: Duration = Duration::from_millis(100);
/// A waiting thread that has not looked at the time for this long was not running.
const STOPPED_AFTER: Duration = Duration::from_secs(2);

static CHECK: OnceLock<fn() -> bool> = OnceLock::new();

/// Has calls that wait poll `check` every 100 ms, on their own thread. If it returns true, the
/// call is cancelled with `Unavailable`. End calls are never cancelled: they are bounded,
/// and their answer matters. The first check that is set stays.
pub fn set_interrupt_check(check: fn() -> bool) {
    CHECK.get_or_init(|| check);
}

thread_local! {
    static INTERRUPTIONS: Cell<u64> = const { Cell::new(0) };
}

/// How many of this thread's waits have been interrupted.
pub(crate) fn interruptions() -> u64 {
    INTERRUPTIONS.get()
}

/// The clock of this thread's deadlines. It stands still while the program is stopped, as by Ctrl-Z
/// or a batch system, since that time says nothing about the node. It also skips the time between calls.
pub(crate) fn running_time() -> Instant {
    thread_local! {
        /// The last reading: by the system's clock, and by this one.
        static LAST: Cell<Option<(Instant, Instant)>> = const { Cell::new(None) };
    }
    let now = Instant::now();
    let running = match LAST.get() {
        Some((then, running)) if now - then < STOPPED_AFTER => running + (now - then),
        Some((_, running)) => running,
        None => now,
    };
    LAST.set(Some((now, running)));
    running
}

/// How long a call waits, and whether it can be interrupted.
#[derive(Clone, Copy)]
pub struct WaitLimit {
    deadline: Option<Instant>,
    next_check: Option<Instant>,
    /// Set if the deadline moves this far ahead whenever the node shows that it is running.
    renewal: Option<Duration>,
}

impl WaitLimit {
    /// Until interrupted, or for `limit` if there is one.
    pub fn interruptible(limit: Option<Duration>) -> Self {
        let now = running_time();
        Self {
            deadline: limit.and_then(|limit| now.checked_add(limit)),
            next_check: Some(now + CHECK_EVERY),
            renewal: None,
        }
    }

    /// Until interrupted, or until the node has answered nothing for `limit`.
    pub(crate) fn while_alive(limit: Duration) -> Self {
        Self { renewal: Some(limit), ..Self::interruptible(Some(limit)) }
    }

    /// Once half of such a limit is over, gives `ping` the other half, and starts again if it succeeds.
    pub(crate) fn renew(&mut self, ping: impl FnOnce(Self) -> Result<()>) -> Result<()> {
        if let Some((limit, deadline)) = self.renewal.zip(self.deadline)
            && running_time() + limit / 2 >= deadline
        {
            ping(Self::interruptible(Some(limit / 2)))?;
            *self = Self::while_alive(limit);
        }
        Ok(())
    }

    /// Until `deadline`, by [`running_time`], whatever happens.
    pub(crate) fn until(deadline: Instant) -> Self {
        Self { deadline: Some(deadline), next_check: None, renewal: None }
    }

    /// The same, but over after `limit` at the latest.
    pub(crate) fn at_most(self, limit: Duration) -> Self {
        let Some(latest) = running_time().checked_add(limit) else { return self };
        Self {
            deadline: Some(self.deadline.map_or(latest, |it| it.min(latest))),
            renewal: None,
            ..self
        }
    }

    /// The same, but not over before `limit`.
    pub(crate) fn at_least(self, limit: Duration) -> Self {
        Self { deadline: self.deadline.map(|it| it.max(running_time() + limit)), ..self }
    }

    /// How long to sleep before asking again, or why to stop. The check and signal handlers run the
    /// program's own code, so the caller must hold no lock that serves other threads.
    pub fn next_sleep(&mut self) -> Result<Duration> {
        deferral::run_due_handlers();
        let now = running_time();
        if self.next_check.is_some_and(|at| at <= now) {
            self.next_check = Some(now + CHECK_EVERY);
            if CHECK.get().is_some_and(deferral::taking_signals) {
                INTERRUPTIONS.set(interruptions() + 1);
                return Err(Error::unavailable("the call was interrupted"));
            }
        }
        match self.deadline {
            Some(deadline) if deadline <= now => Err(Error::unavailable(
                "this program's node did not answer in time; check `saltpan status`",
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
            match answer.recv_timeout(self.next_sleep()?) {
                Ok(value) => return Ok(value),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => {
                    return Err(Error::unavailable("the view was closed"));
                }
            }
        }
    }
}
