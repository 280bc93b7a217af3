//! The cache slots that one program holds.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use parking_lot::Mutex;

use crate::blocks::Lease;
use crate::slots::{Promise, UserSlots};

pub(super) struct Loans {
    user: Arc<UserSlots>,
    /// By slot: a lease, and how many times it was lent.
    lent: Mutex<HashMap<u32, (Lease, u64)>>,
    fetching: AtomicU32,
}

/// A borrow whose block is on its way.
pub(super) struct Fetching<'a> {
    loans: &'a Loans,
    _room: Promise,
}

impl Loans {
    pub fn new(user: Arc<UserSlots>) -> Self {
        Self { user, lent: Mutex::default(), fetching: AtomicU32::new(0) }
    }

    pub fn is_empty(&self) -> bool {
        self.lent.lock().is_empty()
    }

    pub fn fetching(&self) -> u32 {
        self.fetching.load(Ordering::Relaxed)
    }

    /// Promises one more slot, if that keeps the count within `limit` and its user has room.
    pub fn promise(&self, limit: u32) -> Option<Fetching<'_>> {
        let lent = self.lent.lock();
        let room = (lent.len() as u32 + self.fetching() < limit).then(|| self.user.promise())??;
        self.fetching.fetch_add(1, Ordering::Relaxed);
        Some(Fetching { loans: self, _room: room })
    }

    /// Ends one loan of each slot. A slot that the program does not hold is ignored.
    pub fn take_back(&self, slots: &[u32], used: bool) {
        let mut lent = self.lent.lock();
        for slot in slots {
            let Some((lease, times)) = lent.get_mut(slot) else { continue };
            if used {
                lease.mark_used();
            }
            *times -= 1;
            if *times == 0 {
                lent.remove(slot);
                self.user.take_back(*slot);
            }
        }
    }

    /// The program has hung up. If it had blocks mapped, it has most likely been using them.
    pub fn take_all_back(&self) {
        let lent = std::mem::take(&mut *self.lent.lock());
        for (&slot, (lease, _)) in &lent {
            lease.mark_used();
            self.user.take_back(slot);
        }
    }
}

impl Fetching<'_> {
    /// Lends a filled block, and returns its slot.
    pub fn lend(self, lease: Lease) -> u32 {
        let slot = lease.frame().expect("only filled blocks are lent").slot();
        let mut lent = self.loans.lent.lock();
        let first = || {
            self.loans.user.lend(slot);
            (lease, 0)
        };
        lent.entry(slot).or_insert_with(first).1 += 1;
        slot
    }
}

impl Drop for Fetching<'_> {
    fn drop(&mut self) {
        self.loans.fetching.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Drop for Loans {
    /// The node is stopping, and the program may still have these slots mapped. Freeing them would
    /// show it zeros, so they are left to the kernel, which frees them with the last mapping.
    fn drop(&mut self) {
        std::mem::forget(std::mem::take(self.lent.get_mut()));
    }
}
