//! Keeps the mirrors of calls that return early, until MPI has finished with them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use super::lending::Loan;
use super::library::{is_complete, mpi};
use super::mirror::Mirror;
use super::signature::{Shape, Signature};
use crate::support::lock;

/// What the program will name when it completes an operation.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    /// Operations that were complete from the start may all have the same one.
    Request(usize),
    Window {
        window: usize,
        target: i32,
    },
    SplitFile(usize),
}

pub struct Operation {
    /// Empty once it is over for good.
    mirrors: Mutex<Vec<Mirror>>,
    /// Likewise, for the buffers that have no mirror.
    loans: Mutex<Vec<Loan>>,
    is_over: AtomicBool,
    /// How many calls that may complete it are under way.
    pub waiters: AtomicUsize,
    /// The thread that made the last of those.
    last_waiter: AtomicUsize,
    pub is_persistent: bool,
    pub is_partitioned: bool,
    /// It receives one message, whose length its status gives.
    pub has_length: bool,
}

static PENDING: Mutex<BTreeMap<Key, Vec<Arc<Operation>>>> = Mutex::new(BTreeMap::new());
/// Sends whose requests the program has freed. They are freed in MPI once they are complete.
static ORPHANS: Mutex<Vec<(usize, Vec<Arc<Operation>>)>> = Mutex::new(Vec::new());

impl Operation {
    pub fn new(
        mirrors: Vec<Mirror>,
        loans: Vec<Loan>,
        signature: &Signature,
        has_length: bool,
    ) -> Arc<Self> {
        Arc::new(Self {
            mirrors: Mutex::new(mirrors),
            loans: Mutex::new(loans),
            is_over: AtomicBool::new(false),
            waiters: AtomicUsize::new(0),
            last_waiter: AtomicUsize::new(0),
            is_persistent: signature.is_persistent,
            is_partitioned: matches!(signature.buffers[0].shape, Shape::Partitioned { .. }),
            has_length,
        })
    }

    pub fn has_loans(&self) -> bool {
        !lock(&self.loans).is_empty()
    }

    /// Whether it receives into a view, and a wrapper must see it complete before a commit.
    pub fn needs_a_wait(&self) -> bool {
        self.any(|mirror| mirror.is_received) || lock(&self.loans).iter().any(|it| it.is_watched)
    }

    pub fn set_under_way(&self, is_under_way: bool) {
        lock(&self.loans).iter_mut().for_each(|loan| loan.is_under_way = is_under_way);
    }

    pub fn each(&self, work: impl FnMut(&mut Mirror)) {
        lock(&self.mirrors).iter_mut().for_each(work);
    }

    pub fn any(&self, holds: impl FnMut(&Mirror) -> bool) -> bool {
        lock(&self.mirrors).iter().any(holds)
    }

    /// Notes that a call which may complete it is under way. False if it is a receive that another
    /// thread has completed and is storing: the request and its status are then another operation's.
    pub fn add_waiter(&self) -> bool {
        // SAFETY: this only asks.
        let thread = unsafe { libc::pthread_self() } as usize;
        // This thread's own call may have been left through an error handler.
        if self.has_length
            && self.waiters.load(SeqCst) > 0
            && self.last_waiter.load(SeqCst) != thread
        {
            return false;
        }
        self.last_waiter.store(thread, SeqCst);
        self.waiters.fetch_add(1, SeqCst);
        true
    }

    /// Stores a message of this length, ahead of [`Self::finish`].
    pub fn store_message(&self, bytes: Option<usize>) {
        bytes.inspect(|&bytes| self.each(|mirror| mirror.store_message(bytes)));
    }

    /// Stores what was received. It does no harm to call this again.
    pub fn finish(&self) {
        self.each(|mirror| mirror.store(|_| true));
        self.set_under_way(false);
        if !self.is_persistent {
            lock(&self.mirrors).clear();
            lock(&self.loans).clear();
            self.is_over.store(true, SeqCst);
        }
    }
}

pub fn is_empty() -> bool {
    lock(&PENDING).is_empty()
}

pub extern "C" fn end_receives(start: usize, end: usize) -> bool {
    let (all, view, mut was_any) = (lock(&PENDING).clone(), start..end, false);
    for (key, operations) in all {
        let counts = |loan: &&Loan| loan.is_watched || !matches!(key, Key::Window { .. });
        for it in operations {
            it.each(|mirror| was_any |= mirror.end_receives(&view));
            was_any |= lock(&it.loans).iter().filter(counts).any(|loan| loan.is_receiving(&view));
        }
    }
    was_any
}

pub fn insert(key: Key, operation: Arc<Operation>) {
    let mut pending = lock(&PENDING);
    let operations = pending.entry(key).or_default();
    if let Key::Request(_) = key {
        // MPI has used the request again, so these are over, even if no wrapper saw that.
        for operation in operations.iter() {
            lock(&operation.loans).clear();
            lock(&operation.mirrors).retain(|it| it.is_received || operation.is_persistent);
        }
    }
    // A one-sided call with a request has two keys, and the program may never use the second.
    if operations.len().is_power_of_two() {
        operations.retain(|operation| operation.any(|_| true) || operation.has_loans());
    }
    operations.push(operation);
}

pub fn get(key: Key) -> Vec<Arc<Operation>> {
    lock(&PENDING).get(&key).cloned().unwrap_or_default()
}

// MPI may give a request's handle out again before the thread that completed it has stored what it
// received. These two leave that operation out.

pub fn persistent(request: usize) -> impl Iterator<Item = Arc<Operation>> {
    get(Key::Request(request)).into_iter().filter(|it| it.is_persistent)
}

pub fn take_unawaited(request: usize) -> Vec<Arc<Operation>> {
    let mut operations = get(Key::Request(request));
    operations.retain(|it| it.waiters.load(SeqCst) == 0);
    operations.iter().for_each(|it| remove(Key::Request(request), it));
    operations
}

pub fn within(keys: RangeInclusive<Key>) -> Vec<(Key, Vec<Arc<Operation>>)> {
    lock(&PENDING).range(keys).map(|(key, operations)| (*key, operations.clone())).collect()
}

/// Forgets those of this key that are over for good.
pub fn remove_finished(key: Key) {
    let is_under_way = |it: &Arc<Operation>| !it.is_over.load(SeqCst);
    let _gone = lock(&PENDING)
        .extract_if(key..=key, |_, operations| {
            operations.retain(is_under_way);
            operations.is_empty()
        })
        .count();
}

pub fn take(keys: RangeInclusive<Key>) -> Vec<Arc<Operation>> {
    lock(&PENDING).extract_if(keys, |_, _| true).flat_map(|(_, operations)| operations).collect()
}

/// Only this one goes, since another thread may have been given the same request meanwhile.
pub fn remove(key: Key, operation: &Arc<Operation>) {
    let _gone = lock(&PENDING)
        .extract_if(key..=key, |_, operations| {
            operations.retain(|other| !Arc::ptr_eq(other, operation));
            operations.is_empty()
        })
        .count();
}

pub fn adopt(request: usize, operations: Vec<Arc<Operation>>) {
    lock(&ORPHANS).push((request, operations));
}

pub fn free_complete_orphans() {
    let mut orphans = std::mem::take(&mut *lock(&ORPHANS));
    orphans.retain_mut(|(request, _)| {
        !(is_complete(*request) && mpi!(Request_free(std::ptr::from_mut(request))))
    });
    lock(&ORPHANS).append(&mut orphans);
}

/// Their mirrors are left, since MPI may need them until it has ended.
pub fn free_all_orphans() {
    free_complete_orphans();
    for (mut request, operations) in std::mem::take(&mut *lock(&ORPHANS)) {
        mpi!(Request_free(&raw mut request));
        std::mem::forget(operations);
    }
}
