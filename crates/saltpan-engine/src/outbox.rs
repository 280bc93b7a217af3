//! The memory for extents that are being filled or sent, which users get in turn.

use saltpan_proto::share::Payer;
use saltpan_runtime::Shares;

use crate::budget::{Budget, Reservation};
use crate::calls::SMALL_BYTES;

/// Small extents take next to no memory, but each takes a place in the queues of three disks.
const SMALL_PLACINGS_PER_PAYER: u64 = 64;

pub(crate) struct Outbox {
    room: Budget,
    /// A little more, so that a small write need not queue behind large ones or behind repair.
    small_room: Budget,
    /// Only one extent of each user waits for the budget itself. So a user with a thousand writers
    /// delays another user by one extent, not by a thousand.
    waiting: Shares<Payer>,
    small_placings: Shares<Payer>,
}

impl Outbox {
    pub fn new(bytes: u64) -> Self {
        let small_placings = Shares::new(SMALL_PLACINGS_PER_PAYER);
        Self {
            room: Budget::new(bytes),
            small_room: Budget::new(bytes / 32),
            waiting: Shares::new(1),
            small_placings,
        }
    }

    pub async fn reserve(&self, payer: Payer, bytes: u64) -> Reservation {
        let is_small = bytes <= SMALL_BYTES + SMALL_BYTES / 3;
        if is_small && let Some(room) = self.small_room.try_reserve(bytes) {
            return room;
        }
        let _first = self.waiting.take(payer, 1).await;
        self.room.reserve(bytes).await
    }

    /// Waits until an extent of this size may go to its holders. Keep the result until it is there.
    pub async fn turn_to_place(&self, payer: Payer, bytes: u64) -> Option<Reservation> {
        if bytes <= SMALL_BYTES { self.small_placings.take(payer, 1).await } else { None }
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
