//! Which addresses are free, and which huge pages behind them are in memory. Pure.

use std::collections::BTreeSet;
use std::ops::Range;

use rangemap::RangeSet;

pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Hands out the lowest addresses that fit, so that what is in use stays packed into few pages.
#[derive(Default)]
pub(super) struct Arena {
    free: RangeSet<usize>,
    /// The huge pages that have been handed out, in whole or part, since they were last released.
    warm: BTreeSet<usize>,
    /// Those that have been handed out since the last call of [`Self::take_unused`].
    lately_used: BTreeSet<usize>,
    /// Those that have not been seen to be wholly in memory.
    pub unwritten: BTreeSet<usize>,
}

impl Arena {
    /// Adds addresses that are aligned to huge pages, and have no memory behind them yet.
    pub fn extend(&mut self, addresses: Range<usize>) {
        self.free.insert(addresses);
    }

    pub fn take(&mut self, bytes: usize) -> Option<usize> {
        let start = self.free.iter().find(|run| run.len() >= bytes)?.start;
        self.free.remove(start..start + bytes);
        let pages = (start - start % HUGE_PAGE_BYTES..start + bytes).step_by(HUGE_PAGE_BYTES);
        self.unwritten.extend(pages.clone().filter(|&page| self.warm.insert(page)));
        self.lately_used.extend(pages);
        Some(start)
    }

    /// The memory that it takes once all that was handed out has been written.
    pub fn warm_bytes(&self) -> usize {
        self.warm.len() * HUGE_PAGE_BYTES
    }

    /// The memory that [`Self::take_idle`] would free, at least.
    pub fn idle_bytes(&self) -> usize {
        let is_idle = |&&page: &&usize| is_free(&self.free, page);
        self.warm.difference(&self.unwritten).filter(is_idle).count() * HUGE_PAGE_BYTES
    }

    pub fn give_back(&mut self, addresses: Range<usize>) {
        self.free.insert(addresses);
    }

    /// The huge pages that are warm and wholly free. The caller releases their memory before
    /// anything else is taken.
    pub fn take_idle(&mut self) -> Vec<usize> {
        self.lately_used.clear();
        self.take_unused()
    }

    /// Likewise, but only those that have not been handed out since the last call.
    pub fn take_unused(&mut self) -> Vec<usize> {
        let lately_used = std::mem::take(&mut self.lately_used);
        let unused = self
            .warm
            .extract_if(.., |&page| is_free(&self.free, page) && !lately_used.contains(&page));
        unused.inspect(|page| _ = self.unwritten.remove(page)).collect()
    }
}

fn is_free(free: &RangeSet<usize>, page: usize) -> bool {
    free.get(&page).is_some_and(|run| run.end >= page + HUGE_PAGE_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn freed_room_is_reused_and_only_wholly_free_pages_are_released() {
        let mut arena = Arena::default();
        arena.extend(0..16 * MIB);
        assert_eq!(
            [6, 1, 1].map(|mib| arena.take(mib * MIB)),
            [0, 6, 7].map(|mib| Some(mib * MIB))
        );
        assert_eq!(arena.take(9 * MIB), None);

        arena.give_back(0..6 * MIB);
        arena.give_back(6 * MIB..7 * MIB);
        assert_eq!(arena.take(MIB), Some(0));
        assert!(arena.take_unused().is_empty());
        assert_eq!(arena.take(2 * MIB), Some(MIB));
        arena.give_back(MIB..3 * MIB);
        assert_eq!(arena.take_unused(), [4 * MIB]);
        assert_eq!(arena.take_idle(), [2 * MIB]);
    }
}
