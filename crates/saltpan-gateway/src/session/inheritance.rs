//! Finds a transaction of another connection, so that a forked child can inherit its views.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use saltpan_proto::{Error, Result, TxnId};

use super::transaction::OpenTxn;

/// A transaction, after the id of its process.
type Entry = (u32, Weak<OpenTxn>);

/// The transactions of all connections, by their user and id.
#[derive(Default)]
pub(crate) struct Inheritable(Mutex<HashMap<(u32, TxnId), Entry>>);

impl Inheritable {
    pub(super) fn add(&self, (uid, pid): (u32, u32), txn: &Arc<OpenTxn>) {
        let mut all = self.0.lock();
        if all.len() == all.capacity() {
            all.retain(|_, (_, txn)| txn.strong_count() > 0);
            // Otherwise a nearly full table would be searched again at once.
            let room = all.len();
            all.reserve(room);
        }
        all.insert((uid, txn.engine.id()), (pid, Arc::downgrade(txn)));
    }

    pub(super) fn all(&self) -> Vec<(u32, Arc<OpenTxn>)> {
        self.0.lock().values().filter_map(|(pid, txn)| Some((*pid, txn.upgrade()?))).collect()
    }

    pub(super) fn get(&self, uid: u32, id: TxnId) -> Result<Arc<OpenTxn>> {
        let txn = self.0.lock().get(&(uid, id)).and_then(|(_, txn)| txn.upgrade());
        txn.ok_or_else(|| {
            Error::bad_value(format!("this user has no transaction {id} on this node"))
        })
    }
}
