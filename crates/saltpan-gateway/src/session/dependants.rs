//! Which programs would be harmed if this node were switched off. A drain waits for them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use saltpan_proto::status::Dependant;

use super::state::Session;

/// The connections that are being served, by their numbers.
#[derive(Default)]
pub(crate) struct Sessions(Mutex<BTreeMap<u64, Weak<Session>>>);

impl Sessions {
    pub(super) fn insert(&self, session: &Arc<Session>) {
        self.0.lock().insert(session.attachment.number, Arc::downgrade(session));
    }

    pub(super) fn remove(&self, session: &Session) {
        self.0.lock().remove(&session.attachment.number);
    }

    /// One for each process, however many connections it has. One that is only connected needs nothing.
    pub fn dependants(&self) -> Vec<Dependant> {
        let sessions = Vec::from_iter(self.0.lock().values().filter_map(Weak::upgrade));
        let mut processes = BTreeMap::new();
        for session in sessions {
            let (uid, pid) = (session.user.uid, session.pid);
            let (all, spills) = session.transactions.count_with_spills();
            let is_rank = session.seat.is_rank();
            if all > 0 || is_rank {
                let idle = Dependant { uid, pid, ..Dependant::default() };
                let process = processes.entry((uid, pid)).or_insert(idle);
                process.transactions += all - spills;
                process.spills += spills;
                process.is_rank |= is_rank;
            }
        }
        processes.into_values().collect()
    }
}
