//! The memory for extents that are being filled or sent, which users get in turn.

use std::time::Duration;

use saltpan_proto::share::Payer;
use saltpan_runtime::Shares;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::budget::{ByteSemaphore, Reservation};
use crate::calls::SMALL_BYTES;

/// Small extents take next to no memory, but each takes a place in the queues of three disks.
const SMALL_PLACINGS_PER_PAYER: u64 = 64;
/// An end call waits for what is in flight. So on a slow network that is kept to about this long,
const DRAIN_WITHIN: Duration = Duration::from_secs(1);
/// but not to fewer extents than this.
const MIN_WINDOW: usize = 3;

pub(crate) struct Outbox {
    room: ByteSemaphore,
    /// A little more, so that a small write need not queue behind large ones or behind repair.
    small_room: ByteSemaphore,
    /// Only one extent of each user waits for the budget itself. So a user with a thousand writers
    /// delays another user by one extent, not by a thousand.
    waiting: Shares<Payer>,
    small_placings: Shares<Payer>,
    pace: watch::Sender<Pace>,
}

/// In large extents.
struct Pace {
    in_flight: usize,
    window: usize,
}

/// An extent on its way to its holders.
pub(crate) enum Placing<'a> {
    Small { _turn: Option<Reservation> },
    Large { outbox: &'a Outbox, started: Instant, in_flight: usize },
}

impl Drop for Placing<'_> {
    fn drop(&mut self) {
        let Self::Large { outbox, started, in_flight } = *self else { return };
        outbox.pace.send_modify(|pace| {
            // By Little's law, this many would have taken the time that is allowed.
            let ratio = DRAIN_WITHIN.div_duration_f64(started.elapsed());
            let fitting = (in_flight.max(pace.in_flight) as f64 * ratio) as usize;
            // It grows slowly, because the first of a burst are quicker than the rest will be.
            pace.window = fitting.clamp(MIN_WINDOW, pace.window + 1);
            pace.in_flight -= 1;
        });
    }
}

impl Outbox {
    pub fn new(bytes: u64) -> Self {
        let small_placings = Shares::new(SMALL_PLACINGS_PER_PAYER);
        Self {
            room: ByteSemaphore::new(bytes),
            small_room: ByteSemaphore::new(bytes / 32),
            waiting: Shares::new(1),
            small_placings,
            pace: watch::Sender::new(Pace { in_flight: 0, window: MIN_WINDOW }),
        }
    }

    pub async fn reserve(&self, payer: Payer, bytes: u64) -> Reservation {
        let is_small = bytes <= SMALL_BYTES + SMALL_BYTES / 3;
        if is_small && let Some(room) = self.small_room.try_reserve(bytes) {
            return room;
        }
        let _first = self.waiting.take(payer, 1).await;
        if !is_small {
            let _ = self.pace.subscribe().wait_for(|pace| pace.in_flight < pace.window).await;
        }
        self.room.reserve(bytes).await
    }

    /// Waits until an extent of this size may go to its holders. Keep the result until it is there.
    pub async fn turn_to_place(&self, payer: Payer, bytes: u64) -> Placing<'_> {
        if bytes <= SMALL_BYTES {
            return Placing::Small { _turn: self.small_placings.take(payer, 1).await };
        }
        self.pace.send_modify(|pace| pace.in_flight += 1);
        Placing::Large {
            outbox: self,
            started: Instant::now(),
            in_flight: self.pace.borrow().in_flight,
        }
    }

    /// Whether anyone is waiting.
    pub fn is_contended(&self) -> bool {
        self.waiting.demand(|_| true) > 0
    }

    /// Whether anyone but `payer` is waiting.
    pub fn is_wanted_by_others(&self, payer: Payer) -> bool {
        self.waiting.demand(|other| other != payer) > 0
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::time::sleep;

    use super::*;

    /// How long the last of 100 extents is in flight, over a link that carries one at a time.
    #[allow(clippy::disallowed_methods, reason = "it is not simulated")]
    async fn last_wait(each: Duration) -> Duration {
        let (outbox, link) =
            (Arc::new(Outbox::new(20 << 20)), Arc::new(tokio::sync::Mutex::new(())));
        let mut last = None;
        for _ in 0..100 {
            let room = outbox.reserve(Payer::Operator, 1 << 20).await;
            let (outbox, link) = (outbox.clone(), link.clone());
            last = Some(tokio::spawn(async move {
                let (_room, started) = (room, Instant::now());
                let _placing = outbox.turn_to_place(Payer::Operator, 1 << 20).await;
                let _link = link.lock().await;
                sleep(each).await;
                started.elapsed()
            }));
            tokio::task::yield_now().await;
        }
        last.unwrap().await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_fast_link_gets_the_whole_outbox_and_a_slow_one_a_second_of_it() {
        assert_eq!(last_wait(Duration::from_millis(10)).await.as_millis(), 200);
        let slow = last_wait(Duration::from_millis(200)).await;
        assert!((600..1500).contains(&slow.as_millis()), "{slow:?}");
    }
}
