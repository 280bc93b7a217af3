//! A slab's table of slots, in memory exactly as it should be on flash.

use std::collections::BTreeSet;

use bytes::Bytes;
use saltpan_proto::{PAGE_BYTES, PoolId};
use saltpan_runtime::Buffer;

use crate::record::{self, EMPTY, SLOT_BYTES, Slot};

pub const TABLE_PAGES: u32 = 256;
pub const TABLE_BYTES: u64 = TABLE_PAGES as u64 * PAGE_BYTES;
const SLOTS_PER_PAGE: usize = PAGE_BYTES as usize / SLOT_BYTES;
const MAX_SLOTS: usize = TABLE_PAGES as usize * SLOTS_PER_PAGE;

pub struct Table {
    /// The header, then as many slots as have been needed at once.
    slots: Vec<Slot>,
    vacant: BTreeSet<u16>,
    dirty_pages: BTreeSet<u16>,
}

impl Table {
    pub fn new(pool: PoolId) -> Self {
        Self { slots: vec![record::header(pool)], vacant: BTreeSet::new(), dirty_pages: [0].into() }
    }

    /// Puts back a slot that was found on flash. Call it in rising order.
    pub fn restore(&mut self, slot: u16, contents: Slot) {
        self.vacant.extend(self.slots.len() as u16..slot);
        self.slots.resize(slot.into(), EMPTY);
        self.slots.push(contents);
    }

    pub fn has_room(&self) -> bool {
        !self.vacant.is_empty() || self.slots.len() < MAX_SLOTS
    }

    pub fn is_unused(&self) -> bool {
        self.vacant.len() + 1 == self.slots.len()
    }

    /// Takes the lowest vacant slot, so that puts that come together share a page.
    pub fn reserve(&mut self) -> u16 {
        self.vacant.pop_first().unwrap_or_else(|| {
            self.slots.push(EMPTY);
            self.slots.len() as u16 - 1
        })
    }

    pub fn vacate(&mut self, slot: u16) {
        self.vacant.insert(slot);
    }

    /// The slots that are not vacant.
    pub fn in_use(&self) -> impl Iterator<Item = u16> {
        (1..self.slots.len() as u16).filter(|slot| !self.vacant.contains(slot))
    }

    pub fn get(&self, slot: u16) -> &Slot {
        &self.slots[usize::from(slot)]
    }

    pub fn set(&mut self, slot: u16, contents: Slot) {
        self.slots[usize::from(slot)] = contents;
        self.mark_dirty(slot);
    }

    /// Has the page of this slot written again.
    pub fn mark_dirty(&mut self, slot: u16) {
        self.dirty_pages.insert(slot / SLOTS_PER_PAGE as u16);
    }

    pub fn mark_all_dirty(&mut self) {
        self.dirty_pages.extend(0..self.slots.len().div_ceil(SLOTS_PER_PAGE) as u16);
    }

    pub fn is_dirty(&self) -> bool {
        !self.dirty_pages.is_empty()
    }

    /// The offset and contents of each page that has changed since the last call.
    pub fn take_dirty(&mut self) -> Vec<(u64, Bytes)> {
        let render = |page: u16| {
            let mut buffer = Buffer::new(PAGE_BYTES as usize);
            let mut slots = self.slots.iter().skip(usize::from(page) * SLOTS_PER_PAGE);
            for place in buffer.chunks_exact_mut(SLOT_BYTES) {
                place.copy_from_slice(slots.next().unwrap_or(&EMPTY));
            }
            (u64::from(page) * PAGE_BYTES, buffer.freeze())
        };
        std::mem::take(&mut self.dirty_pages).into_iter().map(render).collect()
    }

    /// Where a slot is in the slab: the offset of its page, and its offset in that page.
    pub fn locate(slot: u16) -> (u64, usize) {
        let offset = u64::from(slot) * SLOT_BYTES as u64;
        (offset - offset % PAGE_BYTES, (offset % PAGE_BYTES) as usize)
    }
}
