//! How long a program waits for a node whose process has gone.

use std::cell::Cell;
use std::time::{Duration, Instant};

use saltpan_proto::Reason;

use crate::{Error, ErrorKind, Result, trust};

/// In seconds. With 0, calls and loads fail as soon as the node has gone.
const VARIABLE: &str = "SALTPAN_RESTART_WAIT";
const DEFAULT: Duration = Duration::from_secs(60);
/// How often a node that has gone is tried again.
pub(crate) const TRY_EVERY: Duration = Duration::from_millis(25);

thread_local! {
    static LIMIT: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// Has this thread's calls wait at most so long for a node that has gone, and gives the limit that it
/// had. For a caller that can move its work to another node.
pub fn limit_restart_wait(limit: Option<Duration>) -> Option<Duration> {
    LIMIT.replace(limit)
}

/// Runs calls that wait at most so long for a node that has gone.
pub(crate) fn at_most<T>(limit: Duration, calls: impl FnOnce() -> T) -> T {
    let usual = limit_restart_wait(Some(of_thread(limit)));
    let result = calls();
    limit_restart_wait(usual);
    result
}

/// When a node went, and for how long the program waits for it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Absence {
    pub since: Instant,
    pub wait: Duration,
}

impl Absence {
    /// How much longer this thread waits.
    pub(crate) fn wait_left(self) -> Duration {
        of_thread(self.wait).saturating_sub(self.since.elapsed())
    }
}

/// What the environment asks for.
pub(crate) fn configured() -> Result<Duration> {
    let Some(text) = trust::variable(VARIABLE) else { return Ok(DEFAULT) };
    let seconds = text.to_str().and_then(|text| text.parse().ok());
    seconds.and_then(|it| Duration::try_from_secs_f64(it).ok()).ok_or_else(|| {
        Error::bad_value(format!("{VARIABLE} is {text:?}; set it to 0 or more seconds"))
    })
}

/// How much of a `configured` wait applies to this thread.
pub(crate) fn of_thread(configured: Duration) -> Duration {
    LIMIT.get().map_or(configured, |limit| limit.min(configured))
}

/// The pause before a background thread tries a node again that has been gone for so long.
pub(crate) fn pause_after(gone_for: Duration) -> Duration {
    (gone_for / 32).clamp(TRY_EVERY, Duration::from_secs(1))
}

/// The pause before a claim is made again that has been refused so often. It stays well within the
/// time for which a node awaits a program's next claim.
pub(crate) fn pause_after_refusals(count: u32) -> Duration {
    (TRY_EVERY * (1 << count.min(8))).min(Duration::from_secs(3))
}

/// Whether a node that has refused to give something back will always do so. Want of room, of a leader
/// or of a holder may pass.
pub(crate) fn is_final(refusal: &Error) -> bool {
    refusal.reason == Some(Reason::NotKept)
        || !matches!(
            refusal.kind,
            ErrorKind::Unavailable | ErrorKind::RangeLost(_) | ErrorKind::NoSpace
        )
}
