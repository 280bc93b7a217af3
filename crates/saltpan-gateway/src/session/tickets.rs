//! The ids that a connection has drawn for catalog changes, and not yet used.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use saltpan_engine::Ticket;
use saltpan_proto::{Error, Result, TxnId};

use crate::admission::Charge;

/// About what the node keeps for one, or takes to close it unused.
pub(super) const TICKET_BYTES: u64 = 4 << 10;
/// Beyond this many, the oldest was abandoned.
const MAX_TICKETS: usize = 2048;

#[derive(Default)]
pub(super) struct Tickets(Mutex<BTreeMap<TxnId, (Ticket, Charge)>>);

impl Tickets {
    pub fn keep(&self, ticket: Ticket, charge: Charge) -> TxnId {
        let (id, mut tickets) = (ticket.id(), self.0.lock());
        if tickets.len() == MAX_TICKETS {
            tickets.pop_first();
        }
        tickets.insert(id, (ticket, charge));
        id
    }

    pub fn take(&self, id: TxnId) -> Result<Ticket> {
        let ticket = self.0.lock().remove(&id).map(|(ticket, _)| ticket);
        ticket.ok_or_else(|| Error::bad_value(format!("this connection has no ticket {id}")))
    }
}
