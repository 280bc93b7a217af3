//! Credit for shards on their way here. A sender waits for it, so a flush storm queues in the
//! writers' bounded outboxes, and not in this node's memory.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;

use crate::budget::{ByteSemaphore, Reservation};

/// An offer is answered at least this often, so that its sender can tell a queue from a hang.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// Credit that is not used by then was lost with its sender.
const CREDIT_LASTS: Duration = Duration::from_secs(2);
/// An inbox that stays full and writes nothing for this long has a hung disk.
const STALLED_AFTER: Duration = Duration::from_secs(5);

pub(crate) struct Inbox {
    room: ByteSemaphore,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Credit by its number, with when it was granted. Bounded by `room`.
    unused: BTreeMap<u64, (Reservation, Duration)>,
    next_number: u64,
    last_grant: Duration,
}

pub(super) enum Offered {
    Credit(u64),
    Busy,
    Stalled,
}

impl Inbox {
    pub fn new(bytes: u64) -> Self {
        Self { room: ByteSemaphore::new(bytes), state: Mutex::default() }
    }

    /// It waits for room only once it has its `turn`.
    pub(super) async fn offer(
        &self,
        bytes: u64,
        turn: impl Future,
        now: impl Fn() -> Duration,
    ) -> Offered {
        let asked = now();
        self.state.lock().unused.retain(|_, (_, granted)| asked < *granted + CREDIT_LASTS);
        let reserve = async {
            let _turn = turn.await;
            self.room.reserve(bytes).await
        };
        let reserved = timeout(ANSWER_WITHIN, reserve).await;
        let (mut state, now) = (self.state.lock(), now());
        match reserved {
            Ok(reservation) => {
                let number = state.next_number;
                state.next_number += 1;
                state.last_grant = now;
                state.unused.insert(number, (reservation, now));
                Offered::Credit(number)
            }
            Err(_) if now > state.last_grant + STALLED_AFTER => Offered::Stalled,
            Err(_) => Offered::Busy,
        }
    }

    /// The room that a credit stands for, to be held until the shard is written.
    pub(super) fn redeem(&self, credit: u64) -> Option<Reservation> {
        self.state.lock().unused.remove(&credit).map(|(reservation, _)| reservation)
    }
}
