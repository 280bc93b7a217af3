//! A connection's transactions, by the handles that the program gave them.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::{FutureExt, future};
use parking_lot::Mutex;
use saltpan_engine::{BeginRequest, Transaction};
use saltpan_proto::directory::LockOwner;
use saltpan_proto::local::{Handle, Hints, RangeRef, Reply};
use saltpan_proto::{Declared, Error, Intent, Result, Version};
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Session;
use super::calls::{Work, until_cancelled};
use super::range::OpenRange;
use crate::blocks::Blocks;

/// Open ones, and ended ones whose views are still about.
const MAX_TRANSACTIONS: usize = 16_384;
const FORGOTTEN: &str = "the transaction was forgotten";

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
pub(super) struct Transactions(Mutex<HashMap<Handle, Entry>>);

impl Transactions {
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

/// A handle that is taken by a begin under way. It is free again if the begin fails or is dropped.
struct Beginning {
    session: Arc<Session>,
    handle: Handle,
    forgotten: CancellationToken,
}

impl Beginning {
    fn new(session: Arc<Session>, handle: Handle) -> Result<Self> {
        let forgotten = CancellationToken::new();
        let mut entries = session.transactions.0.lock();
        if entries.contains_key(&handle) {
            return Err(Error::BadValue(format!("transaction handle {handle} is in use")));
        } else if entries.len() >= MAX_TRANSACTIONS {
            let advice = "the program holds too many transactions; drop the views of old ones";
            return Err(Error::Unavailable(advice.into()));
        }
        entries.insert(handle, Entry { forgotten: forgotten.clone(), open: None });
        drop(entries);
        Ok(Self { session, handle, forgotten })
    }

    /// Each range comes with its hints, whether it is writable, and whether it has a place.
    fn finish(self, engine: Transaction, kinds: &[(Hints, bool, bool)]) -> Result<Reply> {
        let ranges = engine.ranges().iter().enumerate().zip(kinds).map(
            |(opened, &(hints, writable, placed))| {
                OpenRange::new(self.session.user.uid, opened, hints, writable, placed)
            },
        );
        let (id, version) = (engine.id(), engine.version());
        let begun = Reply::Begun { id, version, ranges: engine.ranges().to_vec() };
        let txn = OpenTxn {
            ranges: ranges.collect(),
            engine,
            committing: AtomicBool::new(false),
            spoilt: OnceLock::new(),
            forgotten: self.forgotten.clone(),
            blocks: self.session.gateway.blocks.clone(),
        };
        let mut entries = self.session.transactions.0.lock();
        let entry = entries.get_mut(&self.handle).filter(|entry| self.owns(entry));
        entry.ok_or_else(|| Error::Unavailable(FORGOTTEN.into()))?.open = Some(Arc::new(txn));
        Ok(begun)
    }

    fn owns(&self, entry: &Entry) -> bool {
        entry.open.is_none() && entry.forgotten == self.forgotten
    }
}

impl Drop for Beginning {
    fn drop(&mut self) {
        let mut entries = self.session.transactions.0.lock();
        if entries.get(&self.handle).is_some_and(|entry| self.owns(entry)) {
            entries.remove(&self.handle);
        }
    }
}

pub(super) fn begin(
    session: Arc<Session>,
    handle: Handle,
    ranges: Vec<(Declared, Hints)>,
    at: Option<Version>,
    thread: u64,
    lock_wait: Option<Duration>,
) -> Result<Work> {
    let beginning = Beginning::new(session.clone(), handle)?;
    let kinds: Vec<_> = ranges
        .iter()
        .map(|(Declared { intent, .. }, hints)| {
            (*hints, intent.writes(), !matches!(intent, Intent::Append(_)))
        })
        .collect();
    let request = BeginRequest {
        user: session.user.clone(),
        owner: lock_owner(session.pid, session.attachment.number, thread),
        ranges: ranges.into_iter().map(|(declared, _)| declared).collect(),
        at,
    };
    let forgotten = beginning.forgotten.clone();
    let work = async move {
        beginning.finish(session.gateway.engine.begin_within(request, lock_wait).await?, &kinds)
    };
    Ok(until_cancelled(work.boxed(), forgotten, FORGOTTEN))
}

pub(super) fn begin_spill(session: &Arc<Session>, handle: Handle, bytes: u64) -> Result<Work> {
    let beginning = Beginning::new(session.clone(), handle)?;
    let txn = session.gateway.engine.spill(bytes)?;
    Ok(future::ready(beginning.finish(txn, &[(Hints::default(), true, false)])).boxed())
}

/// Programs number their own threads, and one that has two connections is still one owner.
///
/// The kernel gives a pid of 0 for every program outside the node's pid namespace. Those can be
/// told apart only by their connections.
fn lock_owner(pid: u32, connection: u64, thread: u64) -> LockOwner {
    let program = if pid == 0 { !connection } else { pid.into() };
    LockOwner { pid, thread: xxh3_64_with_seed(&thread.to_le_bytes(), program) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_thread_numbers_are_one_owner_only_within_one_program() {
        let owner = |pid, connection| lock_owner(pid, connection, 1).thread;
        assert_eq!(owner(7, 0), owner(7, 1));
        assert_ne!(owner(7, 0), owner(8, 0));
        assert_ne!(owner(0, 0), owner(0, 1));
        assert_ne!(owner(0, 7), owner(7, 0));
    }
}
