//! The cache slots that one program has mapped. Their blocks stay pinned until it unmaps them.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use parking_lot::Mutex;

use crate::block_cache::PinnedBlock;
use crate::slots::{SlotReservation, UserMappings};

pub(super) struct MappedSlots {
    user: Arc<UserMappings>,
    most_mapped_bytes: u64,
    /// By slot: the block, and how many times the program has mapped it.
    slots_in_use: Mutex<HashMap<u32, (PinnedBlock, u64)>>,
    fetching: AtomicU32,
}

/// Room for one more mapped slot, while its block is being fetched.
pub(super) struct PendingSlot<'a> {
    mapped: &'a MappedSlots,
    _room: SlotReservation,
}

impl MappedSlots {
    pub fn new(user: Arc<UserMappings>, most_mapped_bytes: u64) -> Self {
        Self {
            user,
            most_mapped_bytes,
            slots_in_use: Mutex::default(),
            fetching: AtomicU32::new(0),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.slots_in_use.lock().is_empty()
    }

    pub fn fetching(&self) -> u32 {
        self.fetching.load(Ordering::Relaxed)
    }

    /// Reserves one more slot, if that keeps the count within `limit` and its user has room.
    pub fn reserve_slot(&self, limit: u32) -> Option<PendingSlot<'_>> {
        let slots_in_use = self.slots_in_use.lock();
        let room = (slots_in_use.len() as u32 + self.fetching() < limit)
            .then(|| self.user.reserve_slot(self.most_mapped_bytes))??;
        self.fetching.fetch_add(1, Ordering::Relaxed);
        Some(PendingSlot { mapped: self, _room: room })
    }

    /// Undoes one mapping of each slot. A slot that the program does not hold is ignored.
    pub fn release(&self, slots: &[u32], used: bool) {
        let mut slots_in_use = self.slots_in_use.lock();
        for slot in slots {
            let Some((pinned, times)) = slots_in_use.get_mut(slot) else { continue };
            if used {
                pinned.mark_used();
            }
            *times -= 1;
            if *times == 0 {
                slots_in_use.remove(slot);
                self.user.release(*slot);
            }
        }
    }

    /// The program has hung up. If it had blocks mapped, it has most likely been using them.
    pub fn release_all(&self) {
        let slots_in_use = std::mem::take(&mut *self.slots_in_use.lock());
        for (&slot, (pinned, _)) in &slots_in_use {
            pinned.mark_used();
            self.user.release(slot);
        }
    }
}

impl PendingSlot<'_> {
    /// Records that the program maps a filled block, and returns its slot.
    pub fn map(self, pinned: PinnedBlock) -> u32 {
        let slot = pinned.slot().expect("only filled blocks are mapped").number();
        let mut slots_in_use = self.mapped.slots_in_use.lock();
        let first = || {
            self.mapped.user.map(slot);
            (pinned, 0)
        };
        slots_in_use.entry(slot).or_insert_with(first).1 += 1;
        slot
    }
}

impl Drop for PendingSlot<'_> {
    fn drop(&mut self) {
        self.mapped.fetching.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Drop for MappedSlots {
    /// The node is stopping, and the program may still have these slots mapped. Freeing them would
    /// show it zeros, so they are left to the kernel, which frees them with the last mapping.
    fn drop(&mut self) {
        std::mem::forget(std::mem::take(self.slots_in_use.get_mut()));
    }
}
