//! Which programs would be harmed if this node were switched off. A drain waits for them.

use std::collections::BTreeMap;
use std::sync::Weak;

use parking_lot::Mutex;
use saltpan_proto::status::Dependant;

/// A program's connection.
pub(crate) trait Depending: Send + Sync {
    /// Its process, and what that has open through it.
    fn needs(&self) -> Dependant;
}

/// The connections that are being served, by their numbers.
#[derive(Default)]
pub(crate) struct Sessions(Mutex<BTreeMap<u64, Weak<dyn Depending>>>);

impl Sessions {
    pub fn insert(&self, number: u64, session: Weak<impl Depending + 'static>) {
        self.0.lock().insert(number, session);
    }

    pub fn remove(&self, number: u64) {
        self.0.lock().remove(&number);
    }

    /// One for each process, however many connections it has. One that is only connected needs nothing.
    pub fn dependants(&self) -> Vec<Dependant> {
        let sessions = Vec::from_iter(self.0.lock().values().filter_map(Weak::upgrade));
        let mut processes = BTreeMap::new();
        for needs in sessions.iter().map(|session| session.needs()) {
            if needs.transactions > 0 || needs.spills > 0 || needs.is_rank {
                let idle = Dependant { uid: needs.uid, pid: needs.pid, ..Dependant::default() };
                let process = processes.entry((needs.uid, needs.pid)).or_insert(idle);
                process.transactions += needs.transactions;
                process.spills += needs.spills;
                process.is_rank |= needs.is_rank;
            }
        }
        processes.into_values().collect()
    }
}
