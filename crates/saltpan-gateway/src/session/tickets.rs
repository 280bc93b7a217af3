//! The ids that a connection has drawn for catalog changes, and not yet used.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use saltpan_engine::Ticket;
use saltpan_proto::{Error, Result, TxnId};

/// As many as there can be calls in flight. Beyond that, the oldest was abandoned.
const MAX_TICKETS: usize = 2048;

#[derive(Default)]
pub(super) struct Tickets(Mutex<BTreeMap<TxnId, Ticket>>);

impl Tickets {
    pub fn keep(&self, ticket: Ticket) -> TxnId {
        let (id, mut tickets) = (ticket.id(), self.0.lock());
        if tickets.len() == MAX_TICKETS {
            tickets.pop_first();
        }
        tickets.insert(id, ticket);
        id
    }

    pub fn take(&self, id: TxnId) -> Result<Ticket> {
        let ticket = self.0.lock().remove(&id);
        ticket.ok_or_else(|| Error::BadValue(format!("this connection has no ticket {id}")))
    }
}
