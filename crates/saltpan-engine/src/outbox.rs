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
/// An end call waits for what is in flight, and the slowest of a storm for three times the average. So
/// on a slow network that is kept to about this long,
const DRAIN_WITHIN: Duration = Duration::from_millis(300);
/// but not to less than this many full extents.
const MIN_WINDOW_EXTENTS: u64 = 2;

pub(crate) struct Outbox {
    room: ByteSemaphore,
    /// A little more, so that a small write need not queue behind large ones or behind repair.
    small_room: ByteSemaphore,
    /// For a rank on every core. Nobody waits for it, and only as much is used as end calls could send.
    ranks_room: ByteSemaphore,
    /// Count the extents that wait for their end calls: all of them, and those that have part of `room`.
    held: ByteSemaphore,
    held_in_room: ByteSemaphore,
    /// Counts the large extents that are being filled in `room`, up to half of it.
    filling: ByteSemaphore,
    /// Only one extent of each user waits for the budget itself. So a user with a thousand writers
    /// delays another user by one extent, not by a thousand.
    waiting: Shares<Payer>,
    small_placings: Shares<Payer>,
    pace: watch::Sender<Pace>,
}

/// What counts an extent among those that wait for their end calls.
pub(crate) struct Hold {
    _in_all: Reservation,
    _in_room: Option<Reservation>,
}

/// The congestion window of large extents.
struct Pace {
    /// When each was sent, and its size; the oldest first.
    in_flight: Vec<(Instant, u64)>,
    window_bytes: u64,
    least_bytes: u64,
}

impl Pace {
    fn in_flight_bytes(&self) -> u64 {
        self.in_flight.iter().map(|&(_, bytes)| bytes).sum()
    }
}

/// An extent on its way to its holders.
pub(crate) enum Placing<'a> {
    Small { _turn: Option<Reservation> },
    Large { outbox: &'a Outbox, sent: (Instant, u64), in_flight_bytes: u64 },
}

impl Drop for Placing<'_> {
    fn drop(&mut self) {
        let Self::Large { outbox, sent, in_flight_bytes } = *self else { return };
        outbox.pace.send_modify(|pace| {
            // By Little's law, this much would have taken the time that is allowed. The oldest counts,
            // or those that land quickly would make room for more to queue behind a slow holder.
            let ratio = DRAIN_WITHIN.div_duration_f64(pace.in_flight[0].0.elapsed());
            let fitting = (in_flight_bytes.max(pace.in_flight_bytes()) as f64 * ratio) as u64;
            // It grows slowly, because the first of a burst are quicker than the rest will be.
            pace.window_bytes = fitting.clamp(pace.least_bytes, pace.window_bytes + sent.1);
            pace.in_flight.remove(pace.in_flight.partition_point(|&other| other < sent));
        });
    }
}

impl Outbox {
    pub fn new(bytes: u64, extent_bytes: u64) -> Self {
        let least_bytes = MIN_WINDOW_EXTENTS * extent_bytes;
        let pace = Pace { in_flight: Vec::new(), window_bytes: least_bytes, least_bytes };
        let small_placings = Shares::new(SMALL_PLACINGS_PER_PAYER);
        Self {
            room: ByteSemaphore::new(bytes),
            small_room: ByteSemaphore::new(bytes / 32),
            ranks_room: ByteSemaphore::new(0),
            held: ByteSemaphore::new(bytes / 2),
            held_in_room: ByteSemaphore::new(bytes / 2),
            filling: ByteSemaphore::new(bytes / 2),
            waiting: Shares::new(1),
            small_placings,
            pace: watch::Sender::new(pace),
        }
    }

    pub fn with_ranks_room(self, bytes: u64) -> Self {
        let held = ByteSemaphore::new(self.held_in_room.total_bytes() + bytes);
        Self { ranks_room: ByteSemaphore::new(bytes), held, ..self }
    }

    pub async fn reserve(&self, payer: Payer, bytes: u64) -> Reservation {
        let is_small = bytes <= SMALL_BYTES + SMALL_BYTES / 3;
        if is_small {
            // The outbox has room for minutes' worth of small extents, and an end call would wait for
            // them all. So a store waits until those that were sealed before it are on their way.
            drop(self.small_placings.take(payer, 1).await);
        }
        let in_turn = async {
            let _first = self.waiting.take(payer, 1).await;
            if !is_small {
                self.await_window().await;
            }
            self.room.reserve(bytes).await
        };
        tokio::select! {
            biased;
            room = self.small_room.reserve(bytes), if is_small => room,
            room = in_turn => room,
        }
    }

    async fn await_window(&self) {
        let has_room = |pace: &Pace| pace.in_flight_bytes() < pace.window_bytes;
        let _ = self.pace.subscribe().wait_for(has_room).await;
    }

    /// Counts a large extent as being filled, until the result is dropped. `None` if too many are.
    pub fn count_filling(&self, bytes: u64) -> Option<Reservation> {
        self.filling.try_reserve(bytes)
    }

    fn try_ranks_room(&self, bytes: u64, most_bytes: u64) -> Option<Reservation> {
        self.ranks_room
            .try_reserve(bytes)
            .filter(|_| self.ranks_room.reserved_bytes() <= most_bytes)
    }

    /// Some of the room for ranks, unless more than `most_bytes` of that would be in use.
    pub async fn reserve_for_rank(&self, bytes: u64, most_bytes: u64) -> Option<Reservation> {
        self.try_ranks_room(bytes, most_bytes).map(drop)?;
        self.await_window().await;
        self.try_ranks_room(bytes, most_bytes)
    }

    /// Room for an extent that will wait for its end call, and its counts among such, unless those
    /// would exceed `most_held_bytes` or it would have to wait.
    pub fn try_hold(&self, bytes: u64, most_held_bytes: u64) -> Option<(Reservation, Hold)> {
        let _in_all = self
            .held
            .try_reserve(bytes)
            .filter(|_| self.held.reserved_bytes() <= most_held_bytes)?;
        if let Some(room) = self.ranks_room.try_reserve(bytes) {
            return Some((room, Hold { _in_all, _in_room: None }));
        }
        let _in_room = Some(self.held_in_room.try_reserve(bytes)?);
        Some((self.room.try_reserve(bytes)?, Hold { _in_all, _in_room }))
    }

    /// Waits until an extent of this size may go to its holders. Keep the result until it is there.
    pub async fn turn_to_place(&self, payer: Payer, bytes: u64) -> Placing<'_> {
        if bytes <= SMALL_BYTES {
            return Placing::Small { _turn: self.small_placings.take(payer, 1).await };
        }
        let sent = (Instant::now(), bytes);
        self.pace.send_modify(|pace| {
            pace.in_flight.push(sent);
            pace.in_flight.sort();
        });
        Placing::Large { outbox: self, sent, in_flight_bytes: self.pace.borrow().in_flight_bytes() }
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
    use std::pin::pin;
    use std::sync::Arc;

    use futures::poll;
    use tokio::time::sleep;

    use super::*;

    /// How long the last of 100 extents is in flight, over a link that carries one at a time.
    #[allow(clippy::disallowed_methods, reason = "it is not simulated")]
    async fn last_wait(each: Duration) -> Duration {
        let (outbox, link) =
            (Arc::new(Outbox::new(20 << 20, 1 << 20)), Arc::new(tokio::sync::Mutex::new(())));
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
    async fn a_small_write_takes_small_room_that_comes_free_while_a_large_one_waits() {
        let (outbox, payer) = (Outbox::new(32 << 12, 1 << 20), Payer::Operator);
        let (_all, small) =
            (outbox.reserve(payer, 1 << 20).await, outbox.reserve(payer, 4096).await);
        let mut large = pin!(outbox.reserve(payer, 1 << 20));
        let mut next = pin!(outbox.reserve(payer, 4096));
        assert!(poll!(&mut large).is_pending() && poll!(&mut next).is_pending());
        drop(small);
        assert!(poll!(&mut next).is_ready());
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_store_waits_while_its_users_small_extents_are_backed_up() {
        let (outbox, payer) = (Outbox::new(1 << 30, 1 << 20), Payer::User(1));
        let mut placings = Vec::new();
        for _ in 0..SMALL_PLACINGS_PER_PAYER {
            placings.push(outbox.turn_to_place(payer, 4096).await);
        }
        let mut next = pin!(outbox.reserve(payer, 4096));
        assert!(poll!(&mut next).is_pending());
        assert!(poll!(pin!(outbox.reserve(Payer::User(2), 4096))).is_ready());
        placings.pop();
        assert!(poll!(&mut next).is_ready());
    }

    #[tokio::test(start_paused = true)]
    async fn a_fast_link_gets_the_whole_outbox_and_a_slow_one_a_part_of_it() {
        assert_eq!(last_wait(Duration::from_millis(10)).await.as_millis(), 200);
        let slow = last_wait(Duration::from_millis(60)).await;
        assert!((180..450).contains(&slow.as_millis()), "{slow:?}");
    }
}
