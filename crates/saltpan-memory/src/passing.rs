//! The slots of *passing* blocks: those that are cached compressed, and decoded only while a program maps them.
//!
//! They go in pairs, each of which is one huge page, and a block shares its pair with its neighbour. A pair
//! that comes back is the next to be used, so a sweep of any length goes round a few of them.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, HashMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use saltpan_proto::local::HUGE_PAGE_BYTES;

use crate::slot_map::Position;

/// No new pair is begun while so many are half empty, beyond a quarter of those in use.
const MOST_HALVES: usize = 4;

/// A sequence, and which two blocks of it.
type Neighbours = (u64, u64);

struct Pair {
    neighbours: Neighbours,
    is_taken: [bool; 2],
}

/// A pair goes by its first slot, whose number is even.
pub struct PassingSlots {
    in_use: HashMap<u32, Pair>,
    by_neighbours: HashMap<Neighbours, u32>,
    /// The pairs of which one slot is in use.
    halves: BTreeSet<u32>,
    /// Free pairs that have their memory, and since when. The latest is last.
    idle: VecDeque<(Duration, u32)>,
    /// Free pairs that have none.
    cold: BinaryHeap<Reverse<u32>>,
    never_used: Range<u32>,
}

impl PassingSlots {
    /// With these slots, which start and end on a pair.
    pub fn new(slots: Range<u32>) -> Self {
        let (in_use, by_neighbours, halves, idle, cold) = Default::default();
        Self { in_use, by_neighbours, halves, idle, cold, never_used: slots }
    }

    /// The memory of the pairs that are in use or idle.
    pub fn bytes(&self) -> u64 {
        (self.in_use.len() + self.idle.len()) as u64 * HUGE_PAGE_BYTES
    }

    /// A block's slot, and whether its pair has no memory yet.
    pub fn take(&mut self, Position { sequence, block, .. }: Position) -> Option<(u32, bool)> {
        let (neighbours, half) = ((sequence, block / 2), (block % 2) as usize);
        let begun = self.by_neighbours.get(&neighbours).copied();
        let may_grow = self.halves.len() < MOST_HALVES + self.in_use.len() / 4;
        let (first, half, is_new) = match begun.filter(|it| !self.in_use[it].is_taken[half]) {
            Some(first) => (first, half, false),
            None if self.idle.is_empty() && !may_grow => {
                let first = *self.halves.first()?;
                (first, usize::from(self.in_use[&first].is_taken[0]), false)
            }
            None => {
                let idle = self.idle.pop_back().map(|(_, first)| first);
                let first = idle.or_else(|| self.take_cold())?;
                self.in_use.insert(first, Pair { neighbours, is_taken: [false; 2] });
                self.by_neighbours.insert(neighbours, first);
                (first, half, idle.is_none())
            }
        };
        self.in_use.get_mut(&first)?.is_taken[half] = true;
        if !self.halves.remove(&first) {
            self.halves.insert(first);
        }
        Some((first + half as u32, is_new))
    }

    fn take_cold(&mut self) -> Option<u32> {
        let unused = || Some(self.never_used.nth(1)? - 1);
        self.cold.pop().map(|Reverse(first)| first).or_else(unused)
    }

    /// Takes back a slot, with its memory.
    pub fn give_back(&mut self, now: Duration, slot: u32) {
        let first = slot - slot % 2;
        let pair = self.in_use.get_mut(&first).expect("a pair is in use while a slot of it is");
        pair.is_taken[slot as usize % 2] = false;
        if self.halves.insert(first) {
            return;
        }
        let neighbours = pair.neighbours;
        self.halves.remove(&first);
        self.in_use.remove(&first);
        if self.by_neighbours.get(&neighbours) == Some(&first) {
            self.by_neighbours.remove(&neighbours);
        }
        self.idle.push_back((now, first));
    }

    /// Hands out the pairs that were idle at a time and have been since, for their memory to be freed.
    pub fn take_idle(&mut self, since: Duration) -> Vec<u32> {
        let count = self.idle.iter().take_while(|&&(at, _)| at <= since).count();
        self.idle.drain(..count).map(|(_, first)| first).collect()
    }

    /// Takes back such a pair, once that is done.
    pub fn handle_freed(&mut self, first: u32) {
        self.cold.push(Reverse(first));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(sequence: u64, block: u64) -> Position {
        Position { sequence, block, will_stay: false }
    }

    #[test]
    fn interleaved_sweeps_go_round_a_few_pairs_and_neighbours_share_one() {
        let (mut slots, mut held) = (PassingSlots::new(10..1000), VecDeque::new());
        for block in (0..400).step_by(2) {
            let taken = [(0, 1), (1, 0), (1, 1), (0, 0)]
                .map(|(sweep, half)| slots.take(at(sweep, block + half)).unwrap().0);
            assert!(taken[3] % 2 == 0 && taken[0] == taken[3] + 1 && taken[2] == taken[1] + 1);
            held.push_back(taken);
            if held.len() > 2 {
                let passed = held.pop_front().unwrap();
                passed.into_iter().for_each(|slot| slots.give_back(Duration::ZERO, slot));
            }
        }
        assert_eq!(slots.bytes(), 6 * HUGE_PAGE_BYTES);
    }

    #[test]
    fn blocks_without_neighbours_leave_few_halves_empty_and_no_slot_is_given_twice() {
        let mut slots = PassingSlots::new(0..1000);
        let taken = BTreeSet::from_iter((0..200).map(|n| slots.take(at(0, n / 2 * 6)).unwrap().0));
        assert_eq!(taken.len(), 200);
        assert!(slots.bytes() <= 118 * HUGE_PAGE_BYTES, "{}", slots.bytes());
    }

    #[test]
    fn only_pairs_that_have_been_idle_for_long_are_freed_and_they_come_back_as_new() {
        let (mut slots, second) = (PassingSlots::new(0..4), Duration::from_secs(1));
        assert_eq!(
            [0, 2, 4].map(|it| slots.take(at(0, it))),
            [Some((0, true)), Some((2, true)), None]
        );
        slots.give_back(second, 0);
        slots.give_back(3 * second, 2);
        assert_eq!(slots.take_idle(2 * second), [0]);
        slots.handle_freed(0);
        assert_eq!([5, 7].map(|it| slots.take(at(0, it))), [Some((3, false)), Some((1, true))]);
    }
}
