//! The huge pages behind the slots of a user's passing blocks.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use saltpan_memory::{PassingSlots, Position};

pub(super) struct PassingPages {
    numbers: Range<u32>,
    made_at: Instant,
    state: Mutex<State>,
}

struct State {
    slots: PassingSlots,
    /// By the first slot of each pair: done once its memory has been made, or is no longer wanted.
    pages: HashMap<u32, Arc<Once>>,
}

impl PassingPages {
    pub fn new(numbers: Range<u32>) -> Self {
        let state = State { slots: PassingSlots::new(numbers.clone()), pages: HashMap::new() };
        Self { numbers, made_at: Instant::now(), state: Mutex::new(state) }
    }

    pub fn has(&self, slot: u32) -> bool {
        self.numbers.contains(&slot)
    }

    pub fn bytes(&self) -> u64 {
        self.state.lock().slots.bytes()
    }

    /// A slot, its huge page, and whether that is new.
    pub fn take(&self, position: Position) -> Option<(u32, Arc<Once>, bool)> {
        let State { slots, pages } = &mut *self.state.lock();
        let (slot, is_new) = slots.take(position)?;
        let page = pages.entry(slot - slot % 2).or_insert_with(|| Arc::new(Once::new()));
        Some((slot, page.clone(), is_new))
    }

    pub fn give_back(&self, slot: u32) {
        self.state.lock().slots.give_back(self.made_at.elapsed(), slot);
    }

    /// The slots of the pairs that have been idle for so long. Each must be [split off](Self::split_off),
    /// and then freed.
    pub fn take_idle(&self, idle_for: Duration) -> Vec<u32> {
        let Some(since) = self.made_at.elapsed().checked_sub(idle_for) else { return Vec::new() };
        let pairs = self.state.lock().slots.take_idle(since);
        pairs.into_iter().flat_map(|first| [first, first + 1]).collect()
    }

    /// When this returns, no huge page is being made for a slot, which would bring back its memory.
    pub fn split_off(&self, slot: u32) {
        let page = self.state.lock().pages.remove(&slot);
        page.inspect(|page| page.call_once(|| ()));
    }

    /// The two slots of a pair are freed in one call.
    pub fn handle_freed(&self, slot: u32) {
        if slot.is_multiple_of(2) {
            self.state.lock().slots.handle_freed(slot);
        }
    }
}
