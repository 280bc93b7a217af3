//! Counts the cached blocks of a view that take no entry of their own in the kernel's list of mappings,
//! because they continue the block before them.

use std::collections::HashSet;

#[derive(Default)]
pub(super) struct Joins {
    /// Each block that is mapped, with its slot.
    mapped: HashSet<(u64, u32)>,
    pub(super) count: u64,
}

impl Joins {
    pub(super) fn insert(&mut self, block: u64, slot: u32) {
        if self.mapped.insert((block, slot)) {
            self.count += self.neighbours(block, slot);
        }
    }

    pub(super) fn remove(&mut self, block: u64, slot: u32) {
        if self.mapped.remove(&(block, slot)) {
            self.count -= self.neighbours(block, slot);
        }
    }

    fn neighbours(&self, block: u64, slot: u32) -> u64 {
        let both =
            [(block.wrapping_sub(1), slot.wrapping_sub(1)), (block + 1, slot.wrapping_add(1))];
        both.iter().filter(|it| self.mapped.contains(it)).count() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_neighbouring_blocks_in_neighbouring_slots_are_joined() {
        let mut joins = Joins::default();
        for (block, slot) in [(0, 0), (2, 2), (1, 1), (3, 9), (5, 10), (1, 1)] {
            joins.insert(block, slot);
        }
        assert_eq!(joins.count, 2);
        joins.remove(3, 3);
        assert_eq!(joins.count, 2);
        joins.remove(1, 1);
        assert_eq!(joins.count, 0);
    }
}
