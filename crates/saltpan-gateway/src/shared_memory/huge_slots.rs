//! The whole slots of a user's arena on a large node, which get their memory as huge pages.

use std::collections::HashMap;
use std::sync::{Arc, Once};

use parking_lot::Mutex;
use saltpan_memory::{Position, SlotMap, Surplus, Taken};
use saltpan_proto::BLOCK_BYTES;

pub(super) struct HugeSlots {
    state: Mutex<State>,
}

struct State {
    map: SlotMap,
    /// By pair: done once its memory has been made, or is no longer wanted.
    pages: HashMap<u32, Arc<Once>>,
    most_idle: usize,
}

impl HugeSlots {
    pub fn new(memory_bytes: u64, slots: u32) -> Self {
        // Each segment is a mapping in its readers, but each sweep keeps about a segment idle. With at
        // most a slot for each GiB, some 20 segments may be idle before pages are freed and made again.
        let segment_slots: u32 = 1 << (memory_bytes >> 30).clamp(2, 16).ilog2();
        let map = SlotMap::new(slots, segment_slots);
        let state =
            Mutex::new(State { map, pages: HashMap::new(), most_idle: 2 * segment_slots as usize });
        Self { state }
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

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// The share of its blocks that need new memory, when twelve uneven sweeps read arrays into a full cache.
    fn share_of_new_memory(memory_bytes: u64) -> f64 {
        let capacity = memory_bytes / BLOCK_BYTES * 3 / 4;
        let huge = HugeSlots::new(memory_bytes, 3 * capacity as u32);
        huge.limit_idle(capacity * BLOCK_BYTES / crate::block_cache::IDLE_SHARE);
        let (mut older, mut random) = (VecDeque::new(), 1u64);
        let (mut new_slots, mut blocks) = (0, 0);
        for sequence in 0..8 {
            let mut sweeps = vec![Vec::new(); 12];
            for read in 0..capacity / 2 {
                if older.len() as u64 + read == capacity {
                    huge.give_back(older.pop_front().unwrap());
                }
                random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                let sweep = (random >> 33) % 12;
                let slots = &mut sweeps[sweep as usize];
                let block = (sweep << 32) + slots.len() as u64;
                let position = Position { sequence, block, will_stay: true };
                let (taken, _) = huge.take(Some(position)).unwrap();
                slots.push(taken.slot);
                huge.take_surplus().iter().for_each(|it| huge.handle_freed(it.slot));
                if sequence >= 4 {
                    (new_slots, blocks) = (new_slots + taken.new_slots, blocks + 1);
                }
            }
            older.extend(sweeps.into_iter().flatten());
        }
        f64::from(new_slots) / f64::from(blocks)
    }

    #[test]
    fn twelve_sweeps_into_a_full_cache_reuse_its_pages_on_nodes_of_every_size() {
        let shares = [2, 3, 4, 5, 8, 9, 12, 16, 64].map(|gib| share_of_new_memory(gib << 30));
        assert!(shares.iter().all(|&share| share < 0.02), "{shares:?}");
    }
}
