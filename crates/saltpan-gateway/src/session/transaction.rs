//! A connection's transactions, by the handles that the program gave them.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use saltpan_engine::{Archiving, Transaction, WrittenBlock};
use saltpan_proto::local::{ALWAYS_TINY_BYTES, Handle, RangeRef, Reply};
use saltpan_proto::{ArrayId, Error, Opened, Result};
use tokio::sync::OnceCell;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::range::OpenRange;
use super::work::{Work, until_cancelled};
use crate::admission::{Charge, Term, UserShare};
use crate::block_cache::BlockCache;

/// About what the node keeps for a transaction, and for each of its ranges besides their text.
const TRANSACTION_BYTES: u64 = 2 << 10;
const RANGE_BYTES: u64 = 2 << 10;
/// Each run that a range has been written in, and each extent that holds such runs.
const RUN_BYTES: u64 = 96;
const EXTENT_BYTES: u64 = 1 << 10;
/// A range that takes more than this leaves as much of its user's share free. If it took all, each
/// of its program's calls would wait in vain.
const CALLS_BYTES: u64 = 1 << 20;
pub(super) const FORGOTTEN: &str = "the transaction was forgotten";

/// A transaction that has begun. Dropping the last reference aborts it, and unpins its version.
pub(super) struct OpenTxn {
    pub engine: Transaction,
    pub ranges: Vec<OpenRange>,
    /// Once a commit is asked for, or an end call is turned away, forgetting the handle no longer stops it.
    pub committing: AtomicBool,
    /// The store to which its arrays are being sent.
    pub archiving: OnceCell<Box<Archiving>>,
    /// Set once a store has failed. The transaction can then only be refused.
    poisoned: OnceLock<Error>,
    forgotten: CancellationToken,
    blocks: Arc<BlockCache>,
    memory: Mutex<Memory>,
}

/// What a transaction is charged, which grows as it is written.
struct Memory {
    charge: Charge,
    /// The part for each range's runs.
    runs: Vec<u64>,
    extents: u64,
}

impl OpenTxn {
    /// Writes runs to a range once it is their `turn`, if its user has the memory to keep track of them.
    pub async fn write(
        &self,
        range: usize,
        runs: &[(u64, &[u8])],
        turn: impl Future<Output = ()>,
    ) -> Result<Option<WrittenBlock>> {
        // Each run may also split an earlier one.
        self.recharge(range, 2 * runs.len() as u64, Some(Term::Short))?;
        let written = self.engine.write_after(range, runs, turn).await;
        self.recharge(range, 0, None)?;
        written
    }

    /// Writes those of some blocks whole that are in too many pieces. The caller holds the range's turn.
    pub async fn fill_scattered(&self, range: usize, blocks: &[u64], leisure: bool) -> Result<()> {
        for block in blocks.chunk_by(|a, b| a == b) {
            self.engine.fill_if_scattered(range, block[0], leisure).await?;
        }
        self.recharge(range, 0, None)
    }

    /// The answer to a store whose bytes were taken.
    pub fn stored(&self) -> Reply {
        self.engine.failure().map_or(Reply::Done, Reply::Doomed)
    }

    /// Charges for what a range holds now, and `more_runs`. With no `term`, that cannot fail.
    pub fn recharge(&self, range: usize, more_runs: u64, term: Option<Term>) -> Result<()> {
        let (runs, extents) = (self.engine.written_runs(range) + more_runs, self.engine.extents());
        let mut memory = self.memory.lock();
        let weight = |runs, extents| runs * RUN_BYTES + extents * EXTENT_BYTES;
        let bytes = memory.charge.bytes() + weight(runs, extents)
            - weight(memory.runs[range], memory.extents);
        let is_large = bytes > memory.charge.bytes() && weight(runs, extents) > CALLS_BYTES;
        match term {
            Some(_) if is_large => {
                memory.charge.resize(bytes + CALLS_BYTES, Term::Long)?;
                memory.charge.set(bytes);
            }
            Some(term) => memory.charge.resize(bytes, term)?,
            None => memory.charge.set(bytes),
        }
        (memory.runs[range], memory.extents) = (runs, extents);
        Ok(())
    }

    pub fn poison(&self, error: &Error) {
        self.engine.fail(self.poisoned.get_or_init(|| error.clone()));
    }

    pub fn poisoned(&self) -> Option<&Error> {
        self.poisoned.get()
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
    /// Cancelled once its begin is over, whichever way.
    settled: CancellationToken,
    /// None while it waits to begin.
    open: Option<Arc<OpenTxn>>,
}

/// Open ones, and ended ones whose views are still about.
pub(super) struct Transactions {
    entries: Arc<Mutex<HashMap<Handle, Entry>>>,
    /// The `settled` of begins that were forgotten while under way.
    abandoned: Mutex<Vec<CancellationToken>>,
    share: Arc<UserShare>,
}

impl Transactions {
    pub fn new(share: Arc<UserShare>) -> Self {
        Self { entries: Arc::default(), abandoned: Mutex::default(), share }
    }

    /// Takes a handle for a begin that is under way, and the memory for its ranges.
    pub fn reserve(&self, handle: Handle, ranges: usize) -> Result<PendingTxn> {
        self.reserve_bytes(handle, TRANSACTION_BYTES + ranges as u64 * RANGE_BYTES)
    }

    /// Likewise for a range that is claimed after a restart. It comes back as a transaction of its own,
    /// but is charged as the range that it was, so that all that fitted before fit again.
    pub fn reserve_claim(&self, handle: Handle) -> Result<PendingTxn> {
        self.reserve_bytes(handle, RANGE_BYTES)
    }

    /// Likewise for one that only pins some arrays.
    pub fn reserve_pins(&self, handle: Handle, arrays: usize) -> Result<PendingTxn> {
        self.reserve_bytes(handle, TRANSACTION_BYTES + arrays as u64 * self.share.pin_bytes())
    }

    fn reserve_bytes(&self, handle: Handle, bytes: u64) -> Result<PendingTxn> {
        let mut entries = self.entries.lock();
        if entries.contains_key(&handle) {
            return Err(Error::bad_value(format!("transaction handle {handle} is in use")));
        }
        let charge = self.share.charge(bytes, Term::Long)?;
        let (forgotten, settled) = (CancellationToken::new(), CancellationToken::new());
        let _settles = settled.clone().drop_guard();
        entries.insert(handle, Entry { forgotten: forgotten.clone(), settled, open: None });
        let entries = self.entries.clone();
        Ok(PendingTxn { entries, handle, forgotten, is_handed_over: false, charge, _settles })
    }

    /// Ready once the begins that were forgotten so far have started to free their locks.
    pub fn after_abandoned(&self) -> impl Future<Output = ()> + use<> {
        let abandoned = self.abandoned.lock().clone();
        async move {
            for settled in abandoned {
                settled.cancelled().await;
            }
        }
    }

    pub fn get(&self, handle: Handle) -> Result<Arc<OpenTxn>> {
        let open = self.entries.lock().get(&handle).and_then(|entry| entry.open.clone());
        open.ok_or_else(|| Error::bad_value(format!("this connection has no transaction {handle}")))
    }

    /// A transaction, and the checked position of one of its ranges.
    pub fn range(&self, RangeRef { txn, range }: RangeRef) -> Result<(Arc<OpenTxn>, usize)> {
        let txn = self.get(txn)?;
        if range as usize >= txn.ranges.len() {
            return Err(Error::bad_index(format!("the transaction has no range {range}")));
        }
        Ok((txn, range as usize))
    }

    pub fn forget(&self, handle: Handle) {
        let Some(entry) = self.entries.lock().remove(&handle) else { return };
        let mut abandoned = self.abandoned.lock();
        abandoned.retain(|settled| !settled.is_cancelled());
        match entry.open {
            Some(txn) if txn.committing.load(Ordering::Relaxed) => return,
            // A call that still has it must not keep its locks in the way of the next begin.
            Some(txn) if Arc::strong_count(&txn) > 1 => drop(txn.engine.abort_now()),
            Some(_) => {}
            None => abandoned.push(entry.settled),
        }
        entry.forgotten.cancel();
    }

    /// Keeps every writer that has not asked to commit from doing so.
    pub fn poison_writers(&self, error: &Error) {
        let entries = self.entries.lock();
        let open = entries.values().filter_map(|entry| entry.open.as_ref());
        open.filter(|txn| !txn.committing.load(Ordering::Relaxed))
            .filter(|txn| txn.ranges.iter().any(|range| range.writable))
            .for_each(|txn| txn.poison(error));
    }

    /// How many of them need the node, and how many of those are spills.
    pub fn count_with_spills(&self) -> (u32, u32) {
        let entries = self.entries.lock();
        let open = || entries.values().filter_map(|entry| entry.open.as_ref());
        let copied = open().filter(|txn| {
            txn.committing.load(Ordering::Relaxed)
                && txn.engine.ranges().iter().all(|it| it.selection.len() <= ALWAYS_TINY_BYTES)
        });
        let spills =
            open().filter(|txn| txn.engine.ranges().iter().any(|it| it.array.id == ArrayId(0)));
        ((entries.len() - copied.count()) as u32, spills.count() as u32)
    }

    pub fn forget_all(&self) {
        let entries = std::mem::take(&mut *self.entries.lock());
        entries.values().for_each(|entry| entry.forgotten.cancel());
    }
}

/// A handle that is taken. It is free again if this is dropped before it is filled.
pub(super) struct PendingTxn {
    entries: Arc<Mutex<HashMap<Handle, Entry>>>,
    pub handle: Handle,
    pub forgotten: CancellationToken,
    /// Its transaction is in memory already, and a refusal would lose its bytes.
    pub is_handed_over: bool,
    charge: Charge,
    _settles: DropGuard,
}

impl PendingTxn {
    /// Makes the handle stand for a transaction, unless it was forgotten meanwhile.
    pub fn fill(
        mut self,
        engine: Transaction,
        ranges: Vec<OpenRange>,
        blocks: Arc<BlockCache>,
    ) -> Result<Arc<OpenTxn>> {
        // Several layers keep a copy of each range's description.
        let text = |it: &Opened| 3 * it.array.spec.text_bytes() as u64;
        let runs: Vec<_> = (0..ranges.len()).map(|range| engine.written_runs(range)).collect();
        let more_bytes =
            engine.ranges().iter().map(text).sum::<u64>() + runs.iter().sum::<u64>() * RUN_BYTES;
        match self.is_handed_over {
            true => self.charge.set(self.charge.bytes() + more_bytes),
            false => self.charge.resize(self.charge.bytes() + more_bytes, Term::Long)?,
        }
        let txn = OpenTxn {
            memory: Mutex::new(Memory { charge: self.charge.take(), runs, extents: 0 }),
            engine,
            ranges,
            committing: AtomicBool::new(false),
            archiving: OnceCell::new(),
            poisoned: OnceLock::new(),
            forgotten: self.forgotten.clone(),
            blocks,
        };
        let txn = Arc::new(txn);
        let mut entries = self.entries.lock();
        let entry = entries.get_mut(&self.handle).filter(|entry| self.owns(entry));
        entry.ok_or_else(|| Error::unavailable(FORGOTTEN))?.open = Some(txn.clone());
        Ok(txn)
    }

    fn owns(&self, entry: &Entry) -> bool {
        entry.open.is_none() && entry.forgotten == self.forgotten
    }
}

impl Drop for PendingTxn {
    fn drop(&mut self) {
        let mut entries = self.entries.lock();
        if entries.get(&self.handle).is_some_and(|entry| self.owns(entry)) {
            entries.remove(&self.handle);
        }
    }
}
