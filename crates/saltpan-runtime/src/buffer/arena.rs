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
    used_bytes: usize,
}

impl Arena {
    /// Adds addresses that are aligned to huge pages, and have no memory behind them yet.
    pub fn extend(&mut self, addresses: Range<usize>) {
        self.free.insert(addresses);
    }

    pub fn take(&mut self, bytes: usize) -> Option<usize> {
        let start = self.free.iter().find(|run| run.len() >= bytes)?.start;
        self.free.remove(start..start + bytes);
        self.warm.extend((start - start % HUGE_PAGE_BYTES..start + bytes).step_by(HUGE_PAGE_BYTES));
        self.used_bytes += bytes;
        Some(start)
    }

    pub fn give_back(&mut self, addresses: Range<usize>) {
        self.used_bytes -= addresses.len();
        self.free.insert(addresses);
    }

    /// A huge page that is warm and wholly free, if more than `kept_bytes` are idle. The caller
    /// releases its memory before anything else is taken.
    pub fn poll_surplus(&mut self, kept_bytes: usize) -> Option<usize> {
        if self.warm.len() * HUGE_PAGE_BYTES <= self.used_bytes + kept_bytes {
            return None;
        }
        let is_free = |&page: &usize| {
            self.free.get(&page).is_some_and(|run| run.end >= page + HUGE_PAGE_BYTES)
        };
        let page = self.warm.iter().copied().rfind(is_free)?;
        self.warm.take(&page)
    }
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
        assert_eq!(arena.poll_surplus(6 * MIB), None);
        let released: Vec<_> = std::iter::from_fn(|| arena.poll_surplus(0)).collect();
        assert_eq!(released, [4 * MIB, 2 * MIB]);
    }
}
