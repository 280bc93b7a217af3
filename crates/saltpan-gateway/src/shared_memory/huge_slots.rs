//! The whole slots of a user's arena on a large node, which get their memory as huge pages.

use std::collections::HashMap;
use std::sync::{Arc, Once};

use parking_lot::Mutex;
use saltpan_memory::{Position, SlotMap, Surplus, Taken};
use saltpan_proto::BLOCK_BYTES;
use tokio::sync::Semaphore;

/// How many huge pages are made at once for one user. Each spends most of its time waiting.
const MOST_COLLAPSES: usize = 16;

pub(super) struct HugeSlots {
    state: Mutex<State>,
    pub collapses: Arc<Semaphore>,
}

struct State {
    map: SlotMap,
    /// By pair: done once its memory has been made, or is no longer wanted.
    pages: HashMap<u32, Arc<Once>>,
    most_idle: usize,
}

impl HugeSlots {
    pub fn new(memory_bytes: u64, slots: u32) -> Self {
        // Each sweep leaves half a segment idle, and each segment is a mapping in its readers.
        let segment_slots = (memory_bytes >> 29).next_power_of_two().clamp(2, 16) as u32;
        let map = SlotMap::new(slots, segment_slots);
        let state =
            Mutex::new(State { map, pages: HashMap::new(), most_idle: 2 * segment_slots as usize });
        Self { state, collapses: Arc::new(Semaphore::new(MOST_COLLAPSES)) }
    }

    /// A slot, and its huge page unless it has small ones.
    pub fn take(&self, position: Option<Position>) -> Option<(Taken, Option<Arc<Once>>)> {
        let State { map, pages, most_idle } = &mut *self.state.lock();
        let taken = map.take(position, *most_idle)?;
        if taken.is_alone {
            pages.entry(taken.slot / 2).or_insert_with(|| Arc::new(Once::new()));
        }
        Some((taken, pages.get(&(taken.slot / 2)).cloned()))
    }

    pub fn give_back(&self, slot: u32) {
        self.state.lock().map.give_back(slot);
    }

    pub fn has_idle(&self) -> bool {
        self.state.lock().map.idle_slots() > 0
    }

    pub fn limit_idle(&self, bytes: u64) {
        self.state.lock().most_idle = (bytes / BLOCK_BYTES) as usize;
    }

    /// The idle slots beyond the limit. Each must be [split off](Self::split_off), and then freed.
    pub fn take_surplus(&self) -> Vec<Surplus> {
        let State { map, most_idle, .. } = &mut *self.state.lock();
        map.take_surplus(*most_idle)
    }

    /// When this returns, no huge page is being made for a slot, which would bring back its memory.
    pub fn split_off(&self, slot: u32) {
        let page = self.state.lock().pages.remove(&(slot / 2));
        page.inspect(|page| page.call_once(|| ()));
    }

    pub fn handle_freed(&self, slot: u32) {
        self.state.lock().map.handle_freed(slot);
    }
}
