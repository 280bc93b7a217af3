//! Whether a replica has been awake ever since it last had a leader. If so, the others did not go on
//! without it unnoticed, and a census takes its word as it would a witness's. Pure.

use std::time::Duration;

use tokio::time::Instant;

use super::election::{MIN_ELECTION_TICKS, TICK};

/// A shorter freeze leaves the connections open, and what was sent meanwhile still arrives.
const FROZEN_AFTER: Duration = TICK.saturating_mul(MIN_ELECTION_TICKS as u32);
/// For this long after a freeze, the leader that it hears or believes in may be long gone.
const DROWSY_TICKS: usize = 3 * MIN_ELECTION_TICKS;

#[derive(Default)]
pub(super) struct Watch {
    last_tick: Option<Instant>,
    drowsy_ticks: usize,
    is_kept: bool,
}

impl Watch {
    /// Says whether it has kept watch.
    pub fn tick(&mut self, now: Instant, has_leader: bool) -> bool {
        if self.last_tick.replace(now).is_some_and(|last| now - last > FROZEN_AFTER) {
            (self.is_kept, self.drowsy_ticks) = (false, DROWSY_TICKS);
        }
        self.drowsy_ticks = self.drowsy_ticks.saturating_sub(1);
        self.is_kept |= has_leader && self.drowsy_ticks == 0;
        self.is_kept
    }
}
