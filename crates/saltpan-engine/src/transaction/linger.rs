//! How long an end call waits for the other ranks of its node, so that they can go together.

use std::time::Duration;

use tokio::time::Instant;

/// It waits until none has come for this long,
const QUIET: Duration = Duration::from_millis(3);
/// and for this much longer for each that has come, since that shows a step to be ending,
const QUIET_PER_RANK: Duration = Duration::from_millis(1);
const MOST_QUIET: Duration = Duration::from_millis(40);
/// but no longer than this in all.
const MOST_LINGER: Duration = Duration::from_millis(300);
/// How often to ask whether it is over.
pub(super) const LOOK_SOON: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
pub(super) struct Linger {
    since: Instant,
    last_arrival: Instant,
}

impl Linger {
    pub fn start() -> Self {
        Self { since: Instant::now(), last_arrival: Instant::now() }
    }

    pub fn note_arrival(&mut self) {
        self.last_arrival = Instant::now();
    }

    pub fn is_over(&self, arrived: usize) -> bool {
        let quiet = MOST_QUIET.min(QUIET + QUIET_PER_RANK * arrived.saturating_sub(1) as u32);
        self.last_arrival.elapsed() >= quiet || self.since.elapsed() >= MOST_LINGER
    }
}
