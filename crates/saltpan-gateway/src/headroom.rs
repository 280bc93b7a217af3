//! Grants growth only out of memory that is free already. See journal/granted-growth.md.
//!
//! Workspaces and the node's buffers can grow faster than the cache shrinks. So each first takes a
//! ticket, and waits until the governor has found or made the room. A late governor then costs time.

use parking_lot::{Condvar, Mutex};

/// A place in the queue: all the growth that has been asked for, up to and including one request.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Ticket(u64);

pub(crate) struct Headroom {
    state: Mutex<State>,
    raised: Condvar,
}

struct State {
    asked_bytes: u64,
    /// Tickets up to this one are granted.
    granted_bytes: u64,
}

impl Headroom {
    /// It grants everything, until it is [limited](Self::set_free).
    pub fn new() -> Self {
        let state = Mutex::new(State { asked_bytes: 0, granted_bytes: u64::MAX });
        Self { state, raised: Condvar::new() }
    }

    /// Queues some growth. The governor's next measurement must count it, whether it is written or not.
    pub fn ask(&self, bytes: u64) -> Ticket {
        let mut state = self.state.lock();
        state.asked_bytes = state.asked_bytes.saturating_add(bytes);
        Ticket(state.asked_bytes)
    }

    pub fn is_granted(&self, ticket: Ticket) -> bool {
        ticket.0 <= self.state.lock().granted_bytes
    }

    /// Blocks the thread until a ticket is granted.
    pub fn wait_for(&self, ticket: Ticket) {
        self.raised.wait_while(&mut self.state.lock(), |it| ticket.0 > it.granted_bytes);
    }

    /// Takes in how much is free, or lacking, once all the growth up to a ticket has been `counted`.
    pub fn set_free(&self, counted: Ticket, free_bytes: i64) {
        self.state.lock().granted_bytes = counted.0.saturating_add_signed(free_bytes);
        self.raised.notify_all();
    }

    /// Grants everything, until it is limited again.
    pub fn lift(&self) {
        self.set_free(Ticket(u64::MAX), 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_is_granted_in_order_as_room_is_made_and_none_is_granted_twice() {
        let headroom = Headroom::new();
        headroom.set_free(headroom.ask(0), 10);
        let tickets = [6, 6, 1].map(|bytes| headroom.ask(bytes));
        let granted = || tickets.map(|it| headroom.is_granted(it));
        assert_eq!(granted(), [true, false, false]);
        headroom.set_free(tickets[2], -1);
        assert_eq!(granted(), [true, true, false]);
        // This one comes during a measurement, and uses up what that finds.
        let late = headroom.ask(5);
        headroom.set_free(tickets[2], 5);
        assert!(headroom.is_granted(late) && !headroom.is_granted(headroom.ask(1)));
    }
}
