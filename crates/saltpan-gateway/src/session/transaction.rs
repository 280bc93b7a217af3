//! A connection's transactions, by the handles that the program gave them.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use saltpan_engine::Transaction;
use saltpan_proto::local::{Handle, RangeRef};
use saltpan_proto::{Error, Result};
use tokio_util::sync::CancellationToken;

use super::range::OpenRange;
use super::work::{Work, until_cancelled};
use crate::blocks::Blocks;

/// Open ones, and ended ones whose views are still about.
const MAX_TRANSACTIONS: usize = 16_384;
pub(super) const FORGOTTEN: &str = "the transaction was forgotten";

/// A transaction that has begun. Dropping the last reference aborts it, and unpins its version.
pub(super) struct OpenTxn {
    pub engine: Transaction,
    pub ranges: Vec<OpenRange>,
    /// Once a commit is asked for, forgetting the handle no longer stops it.
    pub committing: AtomicBool,
    /// Why some bytes that were sent never reached the engine.
    spoilt: OnceLock<Error>,
    forgotten: CancellationToken,
    blocks: Arc<Blocks>,
}

impl OpenTxn {
    pub fn spoil(&self, error: &Error) {
        self.spoilt.get_or_init(|| error.clone());
    }

    pub fn spoilt(&self) -> Option<&Error> {
        self.spoilt.get()
    }

    /// Ends `work` early if the transaction is forgotten, so that its locks are freed at once.
    pub fn unless_forgotten(&self, work: Work) -> Work {
        until_cancelled(work, self.forgotten.clone(), FORGOTTEN)
    }

    pub fn close_ranges(&self, committed: bool) {
        self.ranges.iter().for_each(|range| range.close(&self.blocks, committed));
    }
}

impl Drop for OpenTxn {
    fn drop(&mut self) {
        self.close_ranges(false);
    }
}

struct Entry {
    forgotten: CancellationToken,
    /// None while it waits to begin.
    open: Option<Arc<OpenTxn>>,
}

#[derive(Default)]
pub(super) struct Transactions(Arc<Mutex<HashMap<Handle, Entry>>>);

impl Transactions {
    /// Takes a handle for a begin that is under way.
    pub fn reserve(&self, handle: Handle) -> Result<Reservation> {
        let mut entries = self.0.lock();
        if entries.contains_key(&handle) {
            return Err(Error::BadValue(format!("transaction handle {handle} is in use")));
        } else if entries.len() >= MAX_TRANSACTIONS {
            let advice = "the program holds too many transactions; drop the views of old ones";
            return Err(Error::Unavailable(advice.into()));
        }
        let forgotten = CancellationToken::new();
        entries.insert(handle, Entry { forgotten: forgotten.clone(), open: None });
        Ok(Reservation { entries: self.0.clone(), handle, forgotten })
    }

    pub fn get(&self, handle: Handle) -> Result<Arc<OpenTxn>> {
        let open = self.0.lock().get(&handle).and_then(|entry| entry.open.clone());
        open.ok_or_else(|| Error::BadValue(format!("this connection has no transaction {handle}")))
    }

    /// A transaction, and the checked position of one of its ranges.
    pub fn range(&self, RangeRef { txn, range }: RangeRef) -> Result<(Arc<OpenTxn>, usize)> {
        let txn = self.get(txn)?;
        if range as usize >= txn.ranges.len() {
            return Err(Error::BadIndex(format!("the transaction has no range {range}")));
        }
        Ok((txn, range as usize))
    }

    pub fn forget(&self, handle: Handle) {
        let Some(entry) = self.0.lock().remove(&handle) else { return };
        if !entry.open.is_some_and(|txn| txn.committing.load(Ordering::Relaxed)) {
            entry.forgotten.cancel();
        }
    }

    pub fn forget_all(&self) {
        let entries = std::mem::take(&mut *self.0.lock());
        entries.values().for_each(|entry| entry.forgotten.cancel());
    }
}

/// A handle that is taken. It is free again if this is dropped before it is filled.
pub(super) struct Reservation {
    entries: Arc<Mutex<HashMap<Handle, Entry>>>,
    handle: Handle,
    pub forgotten: CancellationToken,
}

impl Reservation {
    /// Makes the handle stand for a transaction, unless it was forgotten meanwhile.
    pub fn fill(
        self,
        engine: Transaction,
        ranges: Vec<OpenRange>,
        blocks: Arc<Blocks>,
    ) -> Result<Arc<OpenTxn>> {
        let txn = OpenTxn {
            engine,
            ranges,
            committing: AtomicBool::new(false),
            spoilt: OnceLock::new(),
            forgotten: self.forgotten.clone(),
            blocks,
        };
        let txn = Arc::new(txn);
        let mut entries = self.entries.lock();
        let entry = entries.get_mut(&self.handle).filter(|entry| self.owns(entry));
        entry.ok_or_else(|| Error::Unavailable(FORGOTTEN.into()))?.open = Some(txn.clone());
        Ok(txn)
    }

    fn owns(&self, entry: &Entry) -> bool {
        entry.open.is_none() && entry.forgotten == self.forgotten
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut entries = self.entries.lock();
        if entries.get(&self.handle).is_some_and(|entry| self.owns(entry)) {
            entries.remove(&self.handle);
        }
    }
}
