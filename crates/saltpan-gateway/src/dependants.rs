//! Which programs would be harmed if this node were switched off. A drain waits for them.

use std::collections::BTreeMap;
use std::sync::Weak;

use parking_lot::Mutex;
use saltpan_proto::status::Dependant;

use crate::session::restart::HandedOver;

/// A program's connection.
pub(crate) trait Depending: Send + Sync {
    /// Its process, and what that has open through it.
    fn needs(&self) -> Dependant;
}

/// The connections that are being served, and those that the node's last process served.
pub(crate) struct Sessions {
    /// By their numbers.
    open: Mutex<BTreeMap<u64, Weak<dyn Depending>>>,
    handed_over: HandedOver,
}

impl Sessions {
    pub fn new(handed_over: HandedOver) -> Self {
        Self { open: Mutex::default(), handed_over }
    }

    pub fn insert(&self, number: u64, session: Weak<impl Depending + 'static>) {
        self.open.lock().insert(number, session);
    }

    pub fn remove(&self, number: u64) {
        self.open.lock().remove(&number);
    }

    /// What each connection and each unclaimed range needs. A process that is only connected needs nothing.
    pub fn needs(&self) -> impl Iterator<Item = Dependant> {
        let sessions = Vec::from_iter(self.open.lock().values().filter_map(Weak::upgrade));
        let all =
            sessions.into_iter().map(|session| session.needs()).chain(self.handed_over.needs());
        all.filter(|it| it.transactions > 0 || it.spills > 0 || it.is_rank)
    }

    /// One for each process, however many connections it has.
    pub fn dependants(&self) -> Vec<Dependant> {
        let mut processes = BTreeMap::new();
        for needs in self.needs() {
            let idle = Dependant { uid: needs.uid, pid: needs.pid, ..Dependant::default() };
            let process = processes.entry((needs.uid, needs.pid)).or_insert(idle);
            process.transactions += needs.transactions;
            process.spills += needs.spills;
            process.is_rank |= needs.is_rank;
        }
        processes.into_values().collect()
    }
}
