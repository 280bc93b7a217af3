//! The memory for extents that are being filled or sent, which users get in turn.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_proto::share::Payer;

use crate::budget::{Budget, Reservation, UserBudgets};
use crate::calls::SMALL_BYTES;

/// Small extents take next to no memory, but each takes a place in the queues of three disks.
const SMALL_PLACINGS_PER_PAYER: u64 = 64;

type Queues = Mutex<BTreeMap<Payer, Arc<tokio::sync::Mutex<()>>>>;

/// Only one extent of each user waits for the budget itself. So a user with a thousand writers
/// delays another user by one extent, not by a thousand.
pub(crate) struct Outbox {
    room: Budget,
    /// Of the users who are waiting.
    queues: Queues,
    small_placings: UserBudgets,
}

impl Outbox {
    pub fn new(bytes: u64) -> Self {
        Self {
            room: Budget::new(bytes),
            queues: Mutex::default(),
            small_placings: UserBudgets::new(SMALL_PLACINGS_PER_PAYER),
        }
    }

    pub async fn reserve(&self, payer: Payer, bytes: u64) -> Reservation {
        let queue = Some(self.queues.lock().entry(payer).or_default().clone());
        let place = Place { queues: &self.queues, payer, queue };
        let _first = place.queue.as_ref().expect("it is there until dropped").lock().await;
        self.room.reserve(bytes).await
    }

    /// Waits until an extent of this size may go to its holders. Keep the result until it is there.
    pub async fn turn_to_place(&self, payer: Payer, bytes: u64) -> Option<Reservation> {
        if bytes <= SMALL_BYTES { Some(self.small_placings.reserve(payer, 1).await) } else { None }
    }

    /// Whether anyone is waiting.
    pub fn is_contended(&self) -> bool {
        !self.queues.lock().is_empty()
    }

    /// Whether anyone but `payer` is waiting.
    pub fn is_wanted_by_others(&self, payer: Payer) -> bool {
        self.queues.lock().keys().any(|&other| other != payer)
    }
}

/// A place in a user's queue. The last one to go removes the queue.
struct Place<'a> {
    queues: &'a Queues,
    payer: Payer,
    queue: Option<Arc<tokio::sync::Mutex<()>>>,
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut queues = self.queues.lock();
        if self.queue.take().is_some_and(|queue| Arc::strong_count(&queue) == 2) {
            queues.remove(&self.payer);
        }
    }
}
